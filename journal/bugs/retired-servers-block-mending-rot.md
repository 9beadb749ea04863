# Three servers that had left kept `revive` from mending a rotten file

**Found by** an independent tester of the servers' fixes.

**How it showed.** Three retired servers had handed everything over and were off. `revive CAP FILE` of a rotten file exited 3, named no server, and advised running itself.

**Cause.** Since [an earlier fix](revive-forgets-retired-servers.md), each silent retired server was hoped to have one more share of the chunk.

**Fix.** Unless a holder names it as having shares that have yet to move, a retired server counts only for a share that its holder does not list. When silent servers are the reason for a refusal, it names them.

**Test.** `tests/simulation/test_rotten_files.py`: `test_servers_that_have_left_and_are_switched_off_do_not_stand_in_the_way`, and the refusal's text in the test of a server that is away.
