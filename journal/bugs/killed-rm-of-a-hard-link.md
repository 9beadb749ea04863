# A killed `rm` of a hard link kept caps alive, or filed the link twice

A plain `rm` hides the name's row, stops counting it, files it in the trash, and drops the row. Killing it at each step, on files in memory, showed two bugs.

## Killed before the count changed

**How it showed.** `rm --final` of the file's other name succeeded without a warning and left the caps working. `unshare` refused, and a save by renaming left the caps on the old text.

**Cause.** Only a name that went for good was listed as `ending` ([the earlier bug](ended-hard-link-still-counted.md)), so nobody looked for this row.

| Option | Verdict |
|---|---|
| Mark the token as a final removal does | Not tried. That also takes it out of use, so a kill before the row is hidden would leave a live name that makes no other spare |
| List it as `ending`, and leave it in use until it is filed | Cured `unshare` and the save, but not `rm --final`. That searched after removing its own name, when the link was no longer spare, so the link was filed as counted |
| The same, and `rm --final` also searches first | Chosen. All three pass at every step |

**Cost.** One more save of the register for each `rm` of a hard link, and one more look-up for each `rm --final`. Neither was timed. The mark stays on a name whose `rm` died early,
or that stays counted in the trash, and then causes needless searches.

**Not changed.** A removed link that has pointers is never spare, killed or not, so that their caps work until it expires. `rm --final` of the other name then leaves the caps working, and does not warn.

## Killed before the row was dropped

**How it showed.** In 4 random histories, a hard link was in the trash without its content, after its 30 days.

**Cause.** Expiry by the member's list reaches a trash but not its directory. It deleted the entry and the link's copy, and left the row. The next listing filed that row again, for 30 more days. `restore` then refused it.

**Cure.** An entry deletes its link's copy when it leaves the trash, and servers remember a deletion. So a row whose copy is deleted is dropped without being filed. That costs one look-up for each removed hard link.
Making expiry find the directory was not tried: it would walk the member's trees, which the list is there to avoid.

**Not changed.** The row of a plain file or tree is still filed again in this way. Its file is deleted, so neither `trash list` nor `restore` shows it.

**Tests.** `tests/names/test_finds.py`: `test_a_hard_link_that_a_killed_rm_has_removed_does_not_count` and `test_an_expired_hard_link_is_not_filed_again_from_the_row_of_a_killed_rm`. All five cases failed before the change.
