# Transfers that could not fit were repeated for ever, and interrupted ones stayed charged

**How it showed.** With 27 photos over its quota, an idle folder sent 112 MB every two minutes. With a file of 63 MB and a disk of 52 MB, it fetched 452 MB in 45 s, and filled the disk each time.
After Ctrl-C in `cp -r` and `rm -r` of the copy, 20 to 100 MB stayed charged, and did not count as trash.

**Causes.** Each path was retried by itself, and learnt of the lack only by running into it. An interrupted upload keeps a hidden row, for a repeat or because the command had only a second to clear up. Whoever next lists
the directory frees it, but nobody lists a removed one.

**Fixes.** A fetch compares its size with the disk first. `rm -r` frees the uploads that are discarded, have run out, or were left by an ended process of this device. For the quota:

| Option | Verdict |
|---|---|
| Start only what fits in the free bytes | Wrong: the trash gives way, so a file can fit with nothing free |
| Ask for the trash's size too | That walks all of the member's trees |
| Refuse locally what is as large as something that was refused, until more is free or something is removed (**chosen**) | One cheap question a minute. What is trashed outside the folder is noticed only by a try every half hour |

**Tests:** `tests/sync/test_pace.py`, `tests/members/test_abandoned_uploads.py`.
