# What a killed restore left behind

A restore gives a removed hard link a token, counts that, and then moves the entry. Random histories, and kills on real servers, stopped it between those steps.

| What followed | Cause | Cure |
|---|---|---|
| Every `unshare` of the tree failed, or left the link behind, dead | It met a name whose token was not counted, and took that for a race | It counts such tokens before it begins |
| After a save by renaming over the other name, the entry never expired | Its cap led to the new file, which passed for new work, and could not be restored | An entry whose register counts no name is gone |
| After lost disks, `revive -r` exited with 0 and left the file at three shares | A row without a verdict counts as a link, and links in a trash were skipped | The walk takes both sides of every move, and asks no verdict |

**What failed.** Counting the token when the unsharing reached the trash. That is a level below the file's other name, which was being copied at that very moment.

**Tests.** `tests/names/test_finds.py`.
