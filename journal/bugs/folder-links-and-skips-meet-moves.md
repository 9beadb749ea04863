# Four faults where links and skipped directories meet moves

They were found by holding [the rules](../folder-links-and-skips.md) against the manual's promises, and trying about 35 short stories on a real grid. None was released.

| Story | What happened | Cause | Cure |
|---|---|---|---|
| A file is moved into a read-only link | The copy was refused, and the original still went to the trash | A move across a link became two unrelated steps | The source is held until the copy is recorded |
| `--skip photos/2026`, while `photos` has been renamed on either side | An edit in it was never sent, under "all synced" | The record moved first. The old path was then not in it, which is the sign that eviction is over | A directory whose identity is in the record is not left off. The record is searched only as a path is about to be |
| A skipped directory is renamed on the grid | What the member had put there later was uploaded | The choice moved to the new name, and the local directory kept the old | The old name stays skipped too, if the folder has it |
| A linked directory is moved into the synced tree, and the link then removed from the folder | Its files were never fetched, under "all synced" | They looked like moves out of a path that is not entered, and such moves wait | The removed link's record is forgotten |

For the third, renaming the local directory too would be neater. But no step touches what is left out, and that rule is worth more.
The cost is that a new directory with the old name is skipped on that device. The status lists it.

In the fourth, the link itself stays on the grid, with a warning. Until it is removed from the folder, the status says that it has failed.

**Tests:** `tests/sync/test_links.py`, `test_skipping.py`.
