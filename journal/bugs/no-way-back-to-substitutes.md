# Eight disks came back together in a group's first era, and there was no way back

**Found by** an independent tester of the servers' fixes.

**How it showed.** Four disks failed to mount, and later four more. Each wave was refilled, and saves went on. When all eight were put back together, every file was unavailable, and the new ones had two shares.
`status` said "Put the disks back, and nothing is lost". Starting the servers on their substitute folders again did not help.

**Cause.** In the first era a substitute logs nothing, so the disk that returns counts as old. Its start also ended the note of a missing folder, and began a later run, which made the substitute old as well. Neither folder then counted.

**Fix.** A disk that returns without a log notes its substitute as the missing folder, until it has caught up in those groups. The substitutes then count when they are put back, and every save is read again with no `revive`.
Files that were made on the old disks in between are carried over, as in any new era. `status` and `doctor` name this way out first, and no longer say that nothing is lost.

**Cost.** None once the disk has caught up. A server that is restarted before that, or has since left one of those groups, keeps the note, as one with a replaced disk does.

**What is left.** The files are unavailable until the volunteers go back, and the saves are gone if they have deleted those folders. Two ways to avoid that were weighed, and neither was built.

| Option | Why not |
|---|---|
| Log and copy in the first era too | The log says "era 0" to mean "nothing follows", so its format would change. Every replaced disk in every grid would then copy its refill beside the keys and [refuse files](replaced-disks-pass-for-substitutes.md) |
| Let the old disks count | Two current holders cannot outvote one liar, and no rule gets three shares from two |

If the disks return in two quick waves, some groups catch up on them and others do not, as a second tester found. Going back then makes the first kind unavailable, since their substitutes are rightly old.
A server has one folder for all its groups, so no one step serves both. Putting back three at a time from there restored every file, and the handbook says so.

**Tests.** In `tests/simulation/test_carried_shares.py`: `test_servers_can_go_back_to_their_substitutes_if_too_many_disks_return_old`, and `test_a_substitute_is_old_once_the_disk_that_returned_has_served` for the other side.
What is left is two expected failures in `tests/simulation/test_server_limits.py`.

## Asking the volunteer

A review proposed that no era begin until the volunteer has said that the old disk is gone. Nothing would then be carried, which would end [the failed copy](failed-copy-is-confirmed.md) and
[the refusals](replaced-disks-pass-for-substitutes.md), but not the two waves above. A trial refused a new era while a missing folder was noted.
Twelve of the 20 tests in `test_eras.py` failed, since the manual promises that new files work unaided after seven lost disks.
So did three of four scripts of earlier bugs on real servers, each of which passes without it: `putting-disks-back-loses-new-files`, `revive-with-copy-as-documented` and `missing_disks_pass_for_a_deletion`.
It was not kept, and all of these stay open.

The advice of `status` and `doctor` now says to delete none of the folders that were used meanwhile, and a server whose disk is back logs the same.

## Logging in the first era (K6)

This was built after all, with no change of format, by logging from sequence 1. The save then outlasted the two waves. But after four disks had simply been replaced, one at a time, with 1 MB free beside the keys, the next file of 1.2 MB was refused.
Any grid would get there whose key folders are smaller than its shares. The two expected failures about going back still failed, and so did five cases of going back that had passed. It was undone.

A substitute and a replacement see the same until the old disk returns. So either both copy every save beside their keys, or neither does.
