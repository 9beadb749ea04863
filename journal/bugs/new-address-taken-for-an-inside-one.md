# A server took its new address for an inside one, and never announced it

**Found by** CI, in `tests/operations/test_home_networks.py`. It failed there once in three runs, and once in 40 repeats.

**How it showed.** A server with no router in front of it got a new address, and stayed `down` for good.

**Cause.** Every five seconds a server compares its own address with the one that its peers last saw. If they differ, it concludes that a router stands between,
and publishes its own as the inside address. That also happened when the look fell between the change of address and the fourth peer's report of it.
It was harmless until `048829b5`, which made the server ignore every report of its inside address. From then on the reports that would have corrected it were dropped.

**Wrong guess.** The failing run also showed a false "other servers cannot connect", so the port check was suspected. A second failure had no such line.
In both, the last thing logged was a move with an unchanged address, which is how a change of the inside address looks.

**Fix.** Only the peers that the server has introduced to itself are ignored, which is all that `048829b5` needed.
Forgetting all reports when the server's own address changes would have narrowed the race, but a wrong conclusion would still have lasted for ever.

**Test.** `tests/protocol/test_whereabouts.py`
