# Old bugs, upgrades and installs, checked for 0.8.0

A model that wrote none of the code ran these on `14f09b14`, with real processes. The machine had 32 cores, and its load was mostly between 150 and 340.

**No run shows a loss or a wrong answer.**

## Scripts of earlier bugs

Outside testers have left 346 scripts, which are kept outside this repository. Each shows one bug of 0.4.0 to 0.7.0.

| Result, as written | Scripts |
|---|---|
| Pass | 326 |
| Fail on the starved machine, and pass when repeated | 2 |
| Fail for a known issue | 1 |
| Demand or assume what 0.8.0 has changed | 17 |

`returning_server_wedged_full` allows about 95 s, in which the server had repaired 12 of 16 files. `status-hides-lost-files` must first lose 49 of 60 files, but its steps were so slow that
repair saved 12. Each was repeated once, unchanged, and the machine was still busy.

The known issue is `gone-is-not-enough-on-11-to-13`: five servers of twelve do not serve once the other seven are revoked. `status` and `doctor` now say so.
Its `xfail` is `simulation/test_server_limits.py::test_five_of_twelve_read_once_the_other_seven_are_revoked`.

### Outdated scripts

A script that stops at a changed step no longer tests anything, so 15 of the 17 were also run with that step changed. All 15 pass. The other two need a save that is now refused.

| Script | Why it fails | Changed step | Test that replaces it |
|---|---|---|---|
| `save-deletes-its-own-directory` | A save into a trash is refused | None | `members/test_giving_way.py::test_a_save_into_a_removed_directory_at_a_full_quota_is_refused_and_deletes_nothing` |
| `putting-disks-back-loses-new-files` | No new file is taken while eight disks are missing | None | `operations/test_new_disks.py::test_eight_disks_that_are_put_back_lose_nothing_since_nothing_was_saved_without_them` |
| `missing_disks_pass_for_a_deletion` | The same, with ten disks | `server declare-lost` comes first | `simulation/test_replaced_files.py::test_a_successor_that_may_be_on_missing_disks_is_not_called_deleted` |
| `renamed_saves_pass_the_history_allowance` | History may use the quota that files leave | The limit is the ceiling of 30 MB, and 28.1 MB are used | `versions/test_ceiling.py::test_daily_saves_by_renaming_stay_under_the_ceiling` |
| `leavers-take-enrolments-along` | Admitting seven servers needs [approval](approvals.md) | Three trustees approve | `keepers/test_handover.py::test_a_member_who_is_away_stays_one_although_seven_of_ten_servers_leave` |
| `take-over-counts-on-servers-that-have-left` | So does a fourth change of servers | The same | `keepers/test_handover.py::test_servers_that_have_left_are_not_counted_on_to_hold_shares` |

With approval, `leavers-take-enrolments-along` first ran out of its 480 s after four of seven leaves, at a load of about 230. At about 70 it took 230 s.

The other eleven click *Get the code* in the app. That is now a form's second button, with a `formaction`, which the scripts' small browser does not know. One more line teaches it.

| Script | Nearest test |
|---|---|
| `going-back-skips-a-colleagues-folder` | `app/test_true_words.py::test_going_back_leads_on_to_a_colleagues_share` |
| `put-back-merges-into-a-shared-folder` | `members/test_namesakes.py::test_nothing_is_restored_into_a_newer_directory_that_is_shared` |
| `trash-tab-hides-what-left-a-share`, `write-code-stays-read-only-until-restart` | `app/test_true_words.py::test_a_write_code_takes_a_read_codes_place_and_its_trash_can_be_found` |
| `deleting-an-ended-share-erases-the-copy`, `work-in-a-deleted-share-is-called-saved` | `app/test_true_words.py::test_a_deleted_share_is_named_and_its_copy_outlasts_the_link` |
| `inner-folder-stays-shared-after-stop-sharing`, `refused-stop-sharing-leaves-the-list` | `app/test_true_words.py::test_sharing_lists_all_that_a_cap_still_reaches` |
| `quit-during-stop-sharing-leaves-the-list` | The same, but there a refusal interrupts the command, and not *Quit* |
| `read-share-never-gets-its-files-back` | `sync/test_links.py::test_what_is_moved_or_deleted_from_a_read_only_one_is_fetched_again` |
| `owners-trash-blocks-a-colleagues-save` | `test_a_deleted_share_is_named_and_its_copy_outlasts_the_link` empties the trash in the app. No test of the app was found for the colleague's refused save |

### Passes that say less than their names

- `all-is-well-with-a-disk-that-keeps-nothing` passes on a note from `doctor`. `status` still said "All is well" and counted ten shares, where `check` found nine.
  That is [by design](bugs/disk-that-keeps-nothing.md) until mended chunks rot again, and the script asks `status` before the server has seen that.
- `oldest-uvloop-aborts-servers` passes because that release of uvloop is no longer allowed, and `python-3-15-crashes` only imitates 3.15 on 3.11.

## From 0.7.0, one server at a time

Twelve servers were founded with 0.7.0, as volunteers do it, and got 1,000 files, one of 32 MiB, and 160 versions of 40 files. The steps were those of [the guide](../docs/upgrading.md), except that a signal
took the place of `systemctl`. The wheel was installed once, over a 0.7.0 from which a server was running, and the other servers moved to that environment as they restarted.

Four devices of two members kept appending, writing in place, saving whole files, renaming, removing and reading each other's work. Two upgraded midway, one after the last server, and one only after `coop enable`.

| Check | Result |
|---|---|
| Calls | 3,464, of which none failed. The longest took 13 s |
| Reads | None of 1,260 was torn, or older than a save or a read that had ended before it began |
| `coop enable` with 8 of 12 upgraded | Refused, with exit code 4 |
| The device with 0.7.0, after `enable` | Refused with the guide's words, and its append left no trace |
| History | All 580 versions read back, and the 420 that were saved under load name the right member |
| After all twelve were killed and restarted | The same, on a new device. `restore --at` gave the 1,000 files as 0.7.0 had first stored them, and every file had ten shares |

A second run, on `3ee62086`, held with 6,566 calls and 956 versions. The checker named each of four answers that we then falsified in the first record.

`python -m tests.audit.upgrading`, which also takes a copy of the grid back to 0.7.0, held too. Neither run has trustees, closed servers, mounts or synced folders.

## What earlier releases stored

`tests/frozen` opens an archive of each of the seven releases, but by `grid up`, and no old program runs in it. So each old program was installed, and filled a grid of twelve with about 150 names:
sizes around each boundary, edits in place, an insertion, moves, links, and a trash, `once` counts and history where it had them. Half of the servers were killed just after the last save.

The upgrade then followed the guide's steps for a stopped grid, by hand. All seven opened whole: `021cdb1`, `8ae8c8b`, `6204fe5`, `8a8a44b`, `b4b3e7b8`, `386c06a2` and `83fd7d9a`.
Old invitations and recovery codes worked, an overwritten old file was restored after `history --on`, and every file had ten shares.

## Installs and expected failures

| Check | Result |
|---|---|
| `make demo` in a fresh clone | Passes |
| `make wheels` | Builds all three. Only the one for Linux on x86-64 was installed |
| That wheel, and a `git+file` address, each in a new environment | 100 saves of 4 KiB to a file of 64 MiB, while three other devices read it 707 and 647 times. Every read was right |
| Expected failures | 115, in 106 functions. All are strict, and the known issues and limits name exactly those 106 |

`audit/test_known_issues_page.py` compares only files with the pages, so it would miss an unlisted `xfail` in a file that has a listed one. This check compared each function.
On `3ee62086` it found a fixed test that the known issues still named.

## Repeated on the final source

At `0e5e8ddf` the loaded upgrade from 0.7.0, all seven releases' data, the wheel, the git address, `make demo` and the list of expected failures held again.
Of the 346 cases, 320 passed, 15 outdated scripts having been patched first. Two of the 320 had failed at a load of 250 to 430, and passed once it had fallen. Three failed as judged above.
`killed-deletion-beats-an-edit` failed in its preparation, where 150 files must reach a second device in 60 s. It ran beside 44 other cases, and was not repeated.
The other 22 were cut off after three minutes, so they have no result since `14f09b14`.
