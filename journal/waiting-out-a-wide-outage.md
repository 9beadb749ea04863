# Waiting out a wide outage

## The problem

When 36% of [1,000 full servers](a-thousand-full-servers.md) lost power for 10 s, 32,000 saves failed and the grid had not recovered a minute later. About 4,400 slots went to stand-ins, most of them after their holders were back.
[Roll calls](roll-calls.md) had made each replacement quick, and so all of them began in the same second. Every core was busy from then on, and the restarting servers had to compete with their own replacement.
