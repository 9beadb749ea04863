# Rivals kept each other trying while too few of the council answered

**Found by** `python -m tests.simulation --seed 90611023 --kind plain`: over 200 polls from one device to one server in 5 s.

**There was no burst.** The server had been paused, and the simulator counts requests as they are taken in. The 235 polls had been sent over 743 s, by one append with a timeout of 25 s.

**The cause.** Eight of 14 servers were up. Seven holders granted each claim, and its poll then fell short. Meanwhile rivals overtook it, and a loss that seven holders report
[renews a save's patience](../giving-up-in-an-outage.md). So all went on for 30 timeouts, and most then blamed "other devices".

**The cure.** After a short poll, losses renew nothing until a claim is granted. That append now ends after 88 s. Eight rivals with a timeout of 10 s end after 38 to 76 s instead of 301 to 306, and name the missing servers.
The simulator's count was left as it is.
