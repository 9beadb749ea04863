# A file could lose every version from before a burst of rewrites

**Seen.** By reading the rule, and then in a script with no fault. A file is saved, and 23 hours later ransomware rewrites it and fills the allowance.
The 23-hour-old version is not guarded, and gives way. An hour later the one before it is no longer what the file held a day ago, and gives way too. The manual had promised a day to restore in.
One of 15 random seeds also ended with a file that had no day-old version.

**Cause.** Where the version of a day ago was gone, the guard moved on to the *next* one, which is the ransomware's.

**Cure.** It stays on the one *before*, until a later kept one is a day old, and for two days after its own end at most. Without that bound, a file that is saved daily at a full allowance would have others' rewrites refused for 30 days.
`model/guarding.py`, which went with this guard, ran the rule itself. It refuted our first claim, that every file over a day old is safe: the version of a day ago must still have been there at the burst.

## Saves by renaming

Each such save makes a new file, and holders cannot tell which files have had one name.

| Option | Result |
|---|---|
| Guard every renamed-over file for a second day | Not built. An editor's 50 saves would count 50 times |
| Only those that had lasted a day (`71d04ea4`) | A name that is saved twice a day was still exposed |
| Guard what was current at the last two midnights | Not built. It misses a young file that is rewritten in place, and guards versions that never fitted |
| Guard what was current at the last two midnights that are a day ago, and count it towards refusals | Never exposed in the model, with at most three versions of a name. But four existing tests had an ordinary save refused two days after a rename |
| **The same, without counting it** | Chosen. No new refusal. History can pass its allowance for two days: by reasoning, up to three times, for a member who renames over half a quota daily |

Tests: `tests/versions/test_keeping.py`, `test_hidden_gaps.py`, `test_busy_renames.py` and `test_rules.py`.

An independent tester measured the excess: 28.3 MB of an allowance of 10 MB, renewed by each day's save. **That is open.**
A trial let the midnights' versions give way, last of all. History then kept to its allowance, and both cases of `test_busy_renames.py` that only rename lost every version from before the burst.
Having devices erase older heirs was not built: one wrong clock could then erase guarded versions. The expected failure is in `tests/versions/test_limits.py`.

## Young files

A review of the known bugs pointed out that a burst could take every version of a file under a day old. Its first version now gives way only after all others that may, of any file.

Guarding it outright was weighed and not built: a member could then not save a new file of over half the quota twice in a day. So if the first versions themselves pass the allowance, the oldest of them still go.
The cost is that first versions can push older, unguarded history out for a day.
An independent tester of the fix found that they did so even if they could not stay themselves. Versions that fit once such a one has gone now stay.

Tests: `tests/versions/test_young_files.py`.

## Why a burst can still take the last day's versions (K4)

If saves replace more than the allowance, then a save is refused, or a version goes, or the allowance is passed. The manual promises that saves go on and that the allowance holds, so a version must go.
That covers uploads in the app too: holders cannot tell them from ransomware, nor either from a busy editor.

A trial refused rewrites for young files' first versions, as for those of a day ago. Its results, in `tests/versions`:

| Test | Result |
|---|---|
| First versions that alone pass the allowance | They all stayed |
| Uploads of over half the quota | Two of four contents still went, since they were second versions |
| A new file of over half the quota | Its second save was refused |
| `test_yesterdays_files_outlast_ransomware_that_saves_under_new_names` | Failed with a refusal: yesterday's files could no longer give way from the trash into history |

It was undone.

A second trial spared what each file's last save had replaced, for an hour, and refused a rewrite only if *other* files' such versions would go. So one file could be saved at any rate.
The uploads and the first versions then all stayed. But `test_nothing_gives_way_to_a_first_version_that_cannot_stay` and `test_a_burst_of_rewrites_is_refused_before_yesterdays_versions_give_way` each had a save refused that the manual says goes on. It was undone.

A copy in the trash is no way out for the app: files that take over half the quota leave less than half for their copies.

## Why holders cannot hold saves by renaming to the allowance (K72)

A second trial let the midnights' versions give way by when they had ended, so that a name's needless older ones would go first. History kept to its allowance, and all four cases of `test_busy_renames.py` with a rename lost every version from before the burst. It was undone.

No rule on holders alone can do better. Take a renamed-over file whose version ended over a day ago, and a second file that is now replaced, where only one fits.
If the second had the first's name, the first is needless and the save must pass. If not, the first may be all that is left of its name, and the save must be refused. Names are sealed, so holders see the same in both cases.

A device could tell them, by signing a release for an older heir once it has seen a newer one listed that is a day old. That takes a new flag and further saves for a rename, and was not built. A name that is not saved again would still keep its excess.

A third trial needed no flag. After a rename that would pass the allowance, the device erased the heirs before the newest that was a day old. `test_busy_renames.py` passed, but the daily saves still took 872 kB of 500.
Each such rename also asked every server for the member's usage, and an estimate that was too high would have erased versions for good. It was undone.
