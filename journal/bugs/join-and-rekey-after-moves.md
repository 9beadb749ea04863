# `join` and `rekey` failed after most servers had moved

**Found by** an independent tester of the servers' fixes.

**How it showed.** With seven of ten servers at new addresses, joining with an invitation exited 3: "only 3 of the 10 servers said how much is stored". With all ten moved, `rekey` found none, and advised an option that it lacks.

**Cause.** The check for a used invitation ignored the changes of address that `join` had just fetched. A code from the cooperative has the roster's addresses, and `rekey` asked no others.

**Fix.** The check uses those changes. If nobody in a new key's code answers, `rekey` asks the servers that the device knows, and `join --rekey` those in the recovery code. Only `join` advises `--roster`.

**Test.** `tests/operations/test_addresses.py`: `test_codes_with_the_rosters_addresses_work_after_servers_have_moved`.
