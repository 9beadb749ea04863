# Limits of servers that stay open

**Found** by a review of the known bugs. Each has an expected failure in `tests/versions/test_limits.py`, unless another file is named. Each attempt was built, run and undone.

## Where no fix exists

| Limit | Proof | Attempt |
|---|---|---|
| Five of a save's seven disks are lost before repair (K11) | Two shares have two thirds of the bytes | None |
| A version has under ten shares while a holder's disk is full (K73) | On ten servers the tenth share has nowhere to go. The others could only destroy theirs | History could use the fifth that is kept for repair. The small disk still had 12 versions of 14, and three tests of full disks failed, one of them a deletion |
| `rm` fails once edits have used up four filled disks (K58, `simulation/test_room_on_disks.py`) | Removing a name is a small edit, and servers cannot tell it from another. Whatever reserve admits it admits those, and is finite | Edits could use seven eighths of the ballast, not three. The test passed with its three rounds of edits, and failed with six |
| Four holders have too little `traffic` (K59, `operations/test_traffic.py`) | Each save needs one of the four. If demand exceeds their limits, some save is refused or some limit is broken | A server saved nothing up for later days. It took saves all day until the 17th, and none for the last 14 days |
| A deletion costs room for good (K79) | Old versions stay validly signed, and a disk may return at any time. Only a record of the deletion tells it from a file that the others have lost. A smaller record is possible, and was not built | Holders forgot deletions after a year. Three servers that had been off came back, and the deleted file was read again |
| A file whose move's verdict is lost is not freed with its last name (K79, `members/test_atomic_moves.py`) | A marked row cannot read the other directory. Its row there may have become the file's only real name, or have gone, and the marked row is the same in both cases. Freeing loses the file in the first. A trace on the file itself could be lost with the same disks | The arriving row stayed a real name, and then instead the leaving one. Either way the file was freed with its last name, and in another schedule `rm --final` of one name deleted the file of the other |
| A joiner keeps a file that one of its seven sources has invented (K78, `simulation/test_open_limits.py`) | Three liars, three that missed a confirmed save and one honest holder give the same answers | Six denials were enough. The test passed, and so did those of the models, but that very input is also the confirmed save's |

## Where attempts failed

| Limit | Attempt | Result |
|---|---|---|
| A pack keeps its dead bytes while live ones lie in a bad sector (K79) | The cleaner moved what it could read | The room came back, and an error that passed cost that server the file's chunks |
| A stand-in keeps the headers of a group that it has handed back (K78, `simulation/test_server_limits.py`) | It forgot a file with its last share | Five tests of leaving failed with "sequence lowered", since a former holder still answers for its slot's past. The stand-in ended with the header all the same |
| A long append beside a colleague's sends its shares 2.2 times (K80, `simulation/test_long_appends.py`) | Parts of a quarter the size; a gap eight times as large | 2.4 and 2.2 times |

## What was only rerun

One run each, on real servers.

| Row | Check | Result |
|---|---|---|
| Unready servers with liars, and a version lost as disks were emptied (K90) | The audit with `--faults lies --seed 90611` | Neither came back. Another rule broke once: [a second reader saw less than the first](a-liar-took-back-a-racing-edit.md) |
| Bytes that stayed charged, and former holders' deleted megabytes (K90) | The outside record with churn, seed 13, three times | No violation. It does not measure former holders' disks |

The records of K90's four sightings are lost, so their causes stay inferred. Each symptom was later looked for again, on real servers:

| Symptom | Check | Result |
|---|---|---|
| A version lost as disks were emptied | The audit with `--faults damage --seed 305 --seconds 120` | Every rule held |
| Unready servers with liars | The audit with `--faults lies --seed 90611` | Every rule held |
| Bytes that stayed charged | The outside check with churn, seed 842605 | 17.6 MB were charged, and none once all was deleted |
| Former holders' deleted megabytes | Ten slow servers with 18 MB each handed over. Midway all files were deleted, while two of them were off | They kept at most 121 kB after 45 s, and in a second run 185 kB after 180 s |
