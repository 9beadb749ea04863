# An edit was admitted although its copy beside the keys could not fit

**Found by** an independent tester of the servers' fixes. It came with [keeping the older copy until the new one is durable](failed-copy-is-confirmed.md).

**How it showed.** Eight disks were missing, and another program had left 1.5 MB beside the keys. An append to a 6 MB file ended as unknown. Once the disks were back, the file had two shares.

**Cause.** Admission counted the file's present copy as free room. It also left out the versions before the new one, which a fresh copy needs too, so a truncation did the same.

**Fix.** A version is refused, before it is stored, unless a fresh copy with those versions fits in the room that is free now.

**Cost.** Such a file can be deleted, but not edited, until there is room beside the keys.

**Test.** `tests/simulation/test_carried_shares.py`: `test_an_edit_is_refused_if_its_copy_would_not_fit_beside_the_one_that_it_replaces`.
