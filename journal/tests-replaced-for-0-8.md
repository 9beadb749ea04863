# The older tests that 0.8.0 changed or removed

When a fault test fails, the system is fixed, and the test keeps its limits, timing, workload and seeds. A test that is
wrong, or that demands what a new rule forbids, is replaced by one as strict. This release changed or removed about 175 files
under `tests/` and `model/`, for two reasons: it has new rules, and its simulator now runs with every feature on.

This review was made apart from those changes. It read the whole difference between 0.7.0 and 1f127bea in those files,
and ran the old form of the doubtful tests. It found no loss of data and no wrong answer behind a weakened test.

## Weaker without need, and now restored

The product passes all of these.

| Test | What had been lost | Now |
|---|---|---|
| `simulation/test_long_substitutions.py` | It was deleted with the carrying of shares. But disks still return after reboots, or after newcomers have joined, if nobody declares them lost | Five of its scripts are back, with no new era. New files may be refused, and each confirmed one must read |
| Three scripts of `simulation/test_returning_disks.py` | Disks that return 5 s apart, after a power cut, or only four of seven | They are in the same file, with no new era |
| `simulation/test_undecided.py` | A read could take 1 to 7 s, where it had to take 3 to 4 s | 3 to 4 s again. It takes 3.0 to 3.9 s. Fences go by repair's ticks, so other timings may take longer |
| Five tests of `members/test_move_races.py`, one of `test_keeping_every_name.py` | They ran only with `plain_moves`, which switches the copying out of shares off | They run both ways. Six of 40 random histories failed at first, because the test's generator knew no copied directory |
| `names/test_histories.py` | On simulated servers it ran only with `plain_moves` | The same four seeds also run with copies |
| Two tests of `sync/test_last_copy.py` | They were removed with the guess that they had pinned | The same steps, and each file must be in the folder or its bin |
| A stand-in's copy, in `simulation/test_lost_notices.py` | It ran only on a file without history | It runs on both. With history the copy stays longer, and still goes in the end |
| An unshared file, in `versions/test_hidden_gaps.py` | It passed `partial=True` and did not need it | It passes none |

## Weaker, and the product fails the old form

Each old form is back as a strict `xfail` beside the weaker test, and is a known issue. None is a regression: 0.7.0
fails all three if its simulator has every feature on, as its new grids had.

| Test | Old demand | Measured |
|---|---|---|
| `repair/test_incomplete.py`, stand-ins | Each fetches at most 35.2 MiB for a file of 32 MiB | With history, 36.7 MiB if four holders go, and 47.7 MiB if six do. The weaker test allows 64 |
| `repair/test_catching_up.py`, little in flight | Beside reads that do not queue, a rebuild of 8 MiB has over three narrowest windows in flight | 2.6, exactly as in 0.7.0, with or without history. 12 MiB passes. That is a bound on speed. The bound that protects members is unchanged |
| `simulation/test_giving_up.py`, rivals | Every appender in an outage gets "unavailable" | Of 5 or 20, some get "outcome unknown", having posted their appends. The time limit is unchanged, and writers still get "unavailable" |

One more is new in this release. In `simulation/test_never_older.py`, a reader got a version under a rival's claim in
under 4 s, while its holders could not reach each other. They must now fence it first, so the script lets them talk, and
allows 20 s. The rule on reads forces the fences but not that wait, and the old limit stays as a strict `xfail`.

## Forced by a rule

| Rule | Tests | Why the replacement is enough |
|---|---|---|
| Too few cannot change holders | `test_pacing` (21 servers for 14), `test_staying` (14 for 13), `test_stolen_keys` (eight keys for four), `test_two_grids` | With the old sizes no slot may move, and four keys forge nothing. The old cut of 14 servers is back, and asserts that no slot moves |
| A read shows only what stays | `test_staying`, `test_never_older`, `test_fences`, `test_refused_edits`, `test_reading`, `test_staying_model`, `test_three_twins`, `cluster/test_quorums.py` | They demand "unavailable" first, and mostly the content once seven answer. Two old demands stay as `xfail`. `simulation/staying.py` excuses less |
| The same | One script each of `test_twins` and `test_undecided`, `model/triplets.py`, the planted bug `no-record-of-grants` | They withhold or assume fences, which would otherwise hide the rule under test. New scripts run with fences |
| An era begins on a person's word | `test_carried_shares`, `test_eras`, `test_repeated_losses`, `test_server_limits`, the error that a planted bug gives in `test_early_votes`, the audit's `disks_return` | Nothing is saved while the disks are missing. After a declaration an old file is unavailable, and never old |
| Nothing is saved into a trash | The tests with `no_notices`, `mount/test_trash.py` | Without the fixture, those that fail do so because the save is refused. With it they test the fallback, with unchanged assertions. `members/test_leaving_shares.py` tests the refusal |
| No key leaves a share | The other tests with `plain_moves` | They are about moves that keep keys, which private moves still do |
| What cannot be shown right fails | The added `partial=True` | It gives the old behaviour, and the assertions stay. Of 46 cases run without it, 41 failed. Three others share a function with a case that needs it, and two are restored above |
| Holds, and one ceiling | `test_keeping`, `test_removed_files`, `test_small_disks`, `test_full_lists`, `model/guarding.py` | Room returns after eight days, and `test_ceiling.py` checks the ceiling after each day of saves by renaming. The save that went from 600 to 400 kB would pass the ceiling of 1,500 kB by 20 kB, and is refused |
| A folder never erases a last copy | `sync/test_last_copy.py`, `test_once.py`, `test_copies.py`, `test_undoing.py` | The copy must be in the bin, where it had to stay in place |
| Record a fact, and delete the guess | `versions/test_by_name.py`, `test_databases.py` | What was guessed now goes to the trash or stays there, and the tests restore it by name |
| Protocol 4 is gone, and four features are required | The tests of grids without them, and of devices of 0.6.0 | No such grid serves |

## As strict

- The three `xfail`s about small changes to files and directories from before history. Two demanded a section in a
  header, and their replacements read the old content back. The third passes `partial=True`, but no longer ignores an
  error of the restore, and compares the whole tree.
- `simulation/taps.py` still checks every served share. It only knows that a held version without history has other leaves.
- The burst in `store/test_shared_disks.py` began to pass at its old sizes by chance. Those stay as a passing case, and
  new sizes keep the bug as a strict `xfail`.
- `test_stripes` waits for seven coders and not ten, but demands that one that had failed is used again.
- `test_crowded_out`, `test_combining`, the idle messages in `test_catching_up` and the audits in `repair/scripts.py`
  allow for what history and combined appends send. These were judged by reading alone.

## Four outside scripts that now fail on purpose

| Script | Why it fails | What replaces it |
|---|---|---|
| `save-deletes-its-own-directory` | It saves into a removed directory, which is refused | `members/test_giving_way.py`: `test_a_removed_directory_that_has_an_alias_does_not_give_way` has its steps, with `no_notices`. No test had the refusal at a full quota, so `test_a_save_into_a_removed_directory_at_a_full_quota_is_refused_and_deletes_nothing` is new. Both run in memory, where the script had real servers |
| `putting-disks-back-loses-new-files` | It needs a new file while eight disks are missing, which is refused | `simulation/test_returning_disks.py::test_nothing_is_saved_until_the_disks_are_back_and_then_nothing_is_lost`. On real processes only the audit did that, with seven disks, so `operations/test_new_disks.py::test_eight_disks_that_are_put_back_lose_nothing_since_nothing_was_saved_without_them` is new |
| `leavers-take-enrolments-along` | It stops at `coop admit` of seven servers, which splits the groups and so needs [the trustees' approval](approvals.md). It no longer reaches what it tests | `keepers/test_handover.py::test_a_member_who_is_away_stays_one_although_seven_of_ten_servers_leave`, which is simulated |
| `take-over-counts-on-servers-that-have-left` | It stops at its second `coop retire`, the fourth change of servers since the trustees signed. It no longer reaches what it tests | `keepers/test_handover.py::test_servers_that_have_left_are_not_counted_on_to_hold_shares`, which is simulated |

## Changes after that review

A second review read those, the restored tests included, and ran none. It found no test weaker without need, and two gaps.

- In `members/test_against_disk.py` every directory that the commands make is now a share. So only fsspec and WebDAV still show there that a move out of a private directory keeps hard links.
- The added run with copies of the "whole or gone" test in `members/test_move_races.py` would pass even if no move ever succeeded.

## The changes after c074a357

A third review, also made apart from the changes, read every change to an older file under `tests/` and `model/` up to 03f81679, and ran the old form
of the doubtful ones. It found no loss of data and no wrong answer behind a weakened test.

### Weaker, and now restored

| Test | What had been lost | Now |
|---|---|---|
| The recorder in `simulation/machines.py` | To end a false alarm, it gave a repeated save chunks of its own. The checker then no longer saw that the repeat needs its first attempt's | Reverted. The narrower cure in `history/chunks.py` ends the same alarm, and the twins and planted bugs still pass |
| `members/test_link_copies.py` | Unsharing a whole tree was dropped from the ways to end a file, and two tests had other endings | Back, with `--links copy`. All pass |
| What fences show, in `protocol/test_staying_model.py` | It left out the cases in which few holders knew the version in time, and its old assertion | All cases run for up to three faults, and the old assertion for up to two, as before. All pass |
| A miscoded held version, in `versions/test_open_holds.py` | The `xfail` went when the thief's header was changed. With the old header the leaver still waits | The old case is a strict `xfail` again. The new one does fail without its fix |
| A small change, in `mount/test_costs.py` | Its shell no longer enters the mount, which spares two `stat`s of 6 kB each | The old command moves 133 to 139 kB of the 131 allowed, so it is a strict `xfail` and a known issue. It is the price of a current `stat`. It passed once in about 50 runs, so the test takes the worst of ten |

### As strict

| Change | Why |
|---|---|
| `history/chunks.py` | It excuses only a server that has yet to hear of the repeat, and only for chunks that the newest saved version known to it lacks. `history/test_chunks.py` pins both sides |
| `simulation/slow_processors.py` shows a server's queue the simulated processor's time | With the old fixture, 49 older tests of load still pass. Only the former `xfail` of two busy members needs the new one, and it still fails with the queue switched off |
| The waits in one test of `simulation/test_overload.py` grew by 0.5 s | They follow the threshold, which went from 0.1 to 0.6 s on purpose. A new case pins the side below it. The tests of whole grids are unchanged |
| A pause of 0.1 s before the clocks jump, in `versions/test_holds.py` | The jump stands for seven minutes passing, which no reply in flight survives. Without the pause the holders still agree, on the next version |
| A wait for the debt to be paid, in `simulation/test_churn.py` | Holders now return before that, so the stand-in never became the former holder that the test is about. Without the wait it gives the cautious answer, and reads are the same |
| The slow start in `repair/test_catching_up.py` uses 6 MiB for 8 | The old `xfail` began to pass by chance. A smaller file is the harder demand |
| More seeds for the `xfail`s of `test_giving_way` and `test_long_appends` | The bounds are the same, and must now hold on each seed |
| The seeds in `test_planted` and `test_holding_model` | They are only tried first. The full range follows |
| A test of `test_power_cuts` became one of `test_two_disks` | It restores either folder to every instant, in three layouts. It watches one server, where the old one watched seven |
| `no_notices`, `saves_in_trash` and EACCES in the tests of the trash | Nothing is saved into a trash. The old assertions stay for a remover that was killed |
| Round trips in `test_directories_simulated`: 20 for 7 to remove a tree, 15 for 14 to move | The counts are still exact. They are the price of notices, and of a `once` edit that follows its file |
| `repair/test_budget.py` | Votes now go before shares. While votes use the budget, repair is only required not to stop |
| `tests/conftest.py` keeps a test's own connections from handing edits to each other | They stand for separate devices, and so still race |
| `test_long_appends`, where a rival empties the file after 5 s and the first part is not short | It is looser: the append may now land without a gap, as it did in 2 of 8 seeds before these changes and does in 4 now. No promise requires a gap. The content and either layout are still checked |
| The other removed `xfail`s, the models, `test_handbook`, `test_strangers`, `test_audits` and renamed patches | The assertions are the same or stronger |

The shut-out writer's `xfail` in `versions/test_former_keys.py` is rightly gone, since that `unshare` is now refused. After a rename over the file or
`rm --final`, its former writers can still overwrite a removed link's copy and erase its history. They can do just that to a link that is in use, which was tried beside it, so it has no `xfail`.

### New tests that had not been seen to fail

- The four cases of a restore under fresh keys fail on the source from before their fix.
- Of the twelve cases in `repair/test_storms.py`, six fail on the earlier source, two of them only for a missing name. Five more fail once their own change or guard is taken out.
- The twelfth, of a returning holder, passed without its change, because the holder was refilled before the others compared lists. It now stays behind until they have. They then send 162 requests without the change, and none with it.
- The test of edits beside waiting stand-ins does not notice if a summary loses its flag for a file of which only a notice is known.

## Not judged

- The new test files, but for the few that are named here.
- Whether `model/holding.py` covers all that `model/guarding.py` did.
- Asking former holders back after an era. It still serves disks that 0.7.0 carried shares for, and only
  `model/recalls.py` tests it. The script with one holder that denies having its disk back is gone too.
- No test on real processes spans midnight UTC, since `tests/conftest.py` waits it out.
- The restored tests were not run against planted faults.
