# Busy servers took themselves for closed (K89)

**Found by** the run on [1,000 servers](../a-thousand-servers.md).

**How it showed.** After a power cut, 58 servers took introducers for about a minute.

**Cause.** Probably their answers came too late for a knock, while their timers were not late enough to void the verdict.

**Fix.** A server counts the connections that it accepts. If one came in for each peer that tried, failures count for nothing.

**Not checked.** The run on 1,000 servers was not repeated, and neither was a power cut of all of them under load.

**A second tester** found that a firewall which passes only handshakes was then never noticed. The excuse now holds for six tries in a row.

**Test.** `tests/protocol/test_port_check.py`
