# `revive` rolled back a confirmed save whose servers were only switched off

Found by an independent tester of devices.

**How it showed.** Five holders were off and stand-ins had their slots. `revive` saved the version before, and the last save was
gone when they returned.

**Cause.** With no base it started from nothing, whatever the reason. Only the lack of seven witnesses had protected such a file.

**Fix.** Before that it asks every server that may have a share. It refuses, and names the silent ones, if with them a saved
version would have three shares, or another would have been on seven.

**Cost.** A file that really is lost cannot be revived while three of its group's servers are silent and not revoked.

**Test.** `tests/simulation/test_revivals.py`: `test_it_leaves_a_save_alone_whose_servers_are_only_switched_off`. Its first draft
let the stand-ins get empty copies, which takes the other path, and failed on the old code only for its message.
