# Busy servers took themselves for closed (K89)

**Found by** the run on [1,000 servers](../a-thousand-servers.md).

**How it showed.** After a power cut, 58 servers took introducers for about a minute.

**Cause.** Probably their answers came too late for a knock, while their timers were not late enough to void the verdict.

**Fix.** A server counts the connections that it accepts. If one came in for each peer that tried, failures count for nothing.

**Checked on real processes,** on a busy machine:

| Fault | 0.6.0 | Now |
|---|---|---|
| A proxy holds back one server's first answer on each TCP connection for 3 s, without end. One run each | Closed after 98 s | Open through the six excused tries, and closed after 213 s |
| All of 40 servers are killed under 40 writers, and started together on one core. Two runs each, of 190 to 250 s | None closed. 3,186 and 284 saves were confirmed, and 131 and 209 failed | None closed. 1,319 and 267 were confirmed, and 155 and 242 failed |

So late answers do cause the symptom, and the fix rides out about three minutes of them. Starving all servers did not cause it even in 0.6.0. Other programs shared those cores, so the counts of saves do not compare the releases.

**Not checked.** The run on 1,000 servers was not repeated, so that late answers were the cause there is still inferred.

**A second tester** found that a firewall which passes only handshakes was then never noticed. The excuse now holds for six tries in a row.

**Test.** `tests/protocol/test_port_check.py`
