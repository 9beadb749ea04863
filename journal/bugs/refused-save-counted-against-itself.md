# A new file was refused although the trash would have made room

**Found by** an independent check of the release.

**Seen.** On twelve servers, with 781 kB in the trash and about 550 kB lacking, 5 of 12 `put` were refused. Repeating them succeeded.

**Cause.** Up to six holders accept a new file by an outdated count, and keep it while the others refuse. Whoever then added up all servers' counts had up to six tenths of the file in the sum, and added its size again.
The device did so since [trash-gave-way-in-vain](trash-gave-way-in-vain.md). The servers' audits did so in 0.6.0 too: on 16 servers, that release refused 13 of 48 such saves.

**Fix.** Both first ask the file's holders what they have of it, and take that off those servers' counts. A server asks only if the file waits for its audit.

| Real processes, refused of all saves | 12 or 13 servers | 16 or 24 servers |
|---|---|---|
| The device's half alone | 1 of 96 | 14 of 48 |
| Both halves | 0 of 24 | 2 of 72 |

With the device's half alone, a server could still refuse the second try, after the trash had gone. That was seen twice, and not with both halves.
A save that cannot fit still leaves the trash alone (48 runs).

**Cost.** One more question to ten holders, near a full quota.

**Still open.** A server that has counted for another save within the last second uses that count, which may have the file in it. Its refusal then overstates the shortage, and the trash stays.
The device cannot tell that from a true refusal by the server's own count. Going by its own lower count would let trash go in vain, and an audit for each file would starve saves that run side by side. Neither was built.

**Tests.** `simulation/test_giving_way.py::test_what_some_holders_have_taken_of_a_new_file_does_not_count_against_it` fails without either half. The `xfail` after it shows the rest.
