# Checking the promises from outside

The simulator and its checker were written with the product, and see its insides. `tests/audit/` was written from the
manual alone, to catch what both might assume.

## Choices

- **Every edit names itself,** in bytes that follow from the name. So the checker needs no search for an order: a ledger's
  last read is the order, and a cell is a register with unique values.
- **Each command runs on a device that has seen nothing.** A device remembers the newest save that it saw and refuses
  older ones, which would hide a server's fault.
- **Cuts on loopback.** Servers differ only by port, so each runs under a group id that marks its connections for nftables.

Three bugs planted in the product were each caught by the first run: an overtaken session that cannot find its own edit
(5 records twice, in 70 s), a quorum of four (19 stale reads and 2 lost edits), and a restart that counts at once.

## What it found

Random runs found nothing: 10, 14, 22 and 40 servers, 23 minutes in all. Scripts that stand at a limit found three things.

| Script | Result | Cause | Change |
|---|---|---|---|
| Lose all ten first holders of a file on a new grid of 40, repairing in between | Ten shares, and unreadable until the lost returned | Councillors put off their first poll for up to a minute. One that had not polled left 10 of the 11 needed | They poll within 2 s |
| Lose four of ten, add four, `repair` | Exit code 0 with six shares | Newcomers that had bid, but could not be admitted, were neither holders nor stand-ins | They keep spare copies |
| Three miss a save, its writer dies before the notice, and four of the seven return on old disks while six witnesses stay up | The version before the save | Seven disks deny it, which is how an unsaved version is recognised | A joiner keeps a version that still has three shares; the manual had also promised too much |

The last cannot be cured as a whole. Five old disks, three that missed the save and two that have it answer exactly as
an interrupted write on two servers does, after five honest restarts. One of the two must be given up, and the second is
far more common. With exactly four old disks three shares are left, so that one case is kept, by asking that four of
the seven denials come from witnesses that stayed up. Three liars could then block a file whenever four other holders
restart together, so the seven denials count again once repair has had five minutes.

That argument holds for a save of one round trip. A writer that also waited for seven to store its notice would leave the
two survivors able to prove the save, at the price of a second round trip for every save. The five need not all be old disks.
With no notice, and reading for 40 s:

| Old and empty disks | Reads |
|---|---|
| 4 and 0, 2 and 2 | Right |
| 0 and 5, 0 and 6 | Unavailable |
| 5 and 0, 3 and 2, 1 and 4 | The version before the save |

## The second round

All on 56a653a, with new seeds.

| Run | Result |
|---|---|
| 10 servers, 240 s, seed 7101 | Every rule held: 6,697 confirmed edits, 292 faults |
| 40 servers, 240 s, seed 7102 | Every rule held: 6,765 confirmed edits, 252 faults |
| The scripts, seed 7103 | 21 of 22 held. In `four_return_alone` a file had no ten shares 110 s after four servers were paused |
| 20 servers on ten machines, 18 devices on three more, 255 s | 13,433 confirmed edits. Every rule held but *lowered* |

The machines had five partitions (two of them one-way), pauses, and six power cuts that dropped unsynced writes, three of
them on every server at once.

*Lowered* was one server and one file. The server had an old copy of one share, stood in for another, and then showed
the old copy again. Surplus copies were freed in any order, and `check` lists a server's newest; what the server would
accept does not depend on them. They now go oldest first. That fix has a test of its rule, but the run was not repeated.

The script's failure has two possible causes, and both were removed. Holders that were lost together were not always
replaced together (c516fa0). And its second half began while slots were being handed back, so it could pause a former holder:
a save succeeded within 0.2 s. Each half now has a grid of its own, and both held with the same seed.

## The third round

Sessions had begun to send a version before the one ahead was confirmed, but only on links over 8 ms, so no run on
loopback reached that code.

- **Far devices** go through a relay that gives each connection its own round trip of 20 to 60 ms. nftables redirects them by
  group id, so the cuts still apply; `netem` is not in every kernel. They start up to 60 edits to one file without waiting,
  mostly alone, since a rival ends the following. The report counts versions that were confirmed within 8 ms of the one
  before, which shows from outside that it happened: 450 to 1,300 in a full run.
- **Out-of-turn** is the new rule. Two bugs planted together in the product were caught by the first run of 90 s: a retry that
  forgets which followers its base contains, and a queue that swaps waiting edits (13 *twice*, 802 *out-of-turn*).
- **Eleven new scripts** cover `revive` and new files after seven lost disks, revoked, retired and recalled servers, a
  revoked member, a follower behind dead claimants, repair under edits, and repair's bytes as the kernel counts them.

It found two faults.

| Fault | How | Change |
|---|---|---|
| An edit whose data was a pipe or an empty file object was overtaken by later calls on the same open file. A `replace` with an empty file could so erase a later append | By reading the code for what the new rule's workload left out. The runs used only bytes and seekable files, and passed. Eight new tests failed | fc6c0ca: every edit waits for streams that earlier calls are still copying. Far devices now use streams too |
| `check` showed one server 0.26 s lower than before | *Lowered*, once, on 13 machines. That check ran for 22 s across a one-way partition. The server had not lowered anything: when the proof of its newest copy failed, `check` listed the next one. The record does not show whether the reply was lost or the copy freed | 1db9877: it lists a server's newest copy or none |

The second round's *lowered* had the same symptom. Freeing oldest first removed one way to it and left this one, which only
repeating the run could show.

| Run | Commit | Seed | Confirmed edits | Result |
|---|---|---|---|---|
| The 23 older scripts; 10 new ones | b76ab8b | 8101; 8102 | | All held |
| 10 servers, 30 s; 240 s | b76ab8b | 8100; 8103 | 2,199; 13,112 | Held |
| 40 servers, 240 s | 13acbcc | 8104 | 16,846 | Held |
| 14 servers; 22 servers, 400 s | 4829c2a | 8106; 8107 | 19,300; 20,959 | Held |
| `recalled` | after bb6c92b | 8108 | | Held |
| 13 machines, 275 s | 8406e9a | 8110 | 24,282 | ***Lowered* once** |
| 10 servers, 240 s | 1db9877 | 8201 | 14,846 | Held |
| 40 servers, 240 s | 1db9877 | 8202 | 17,378 | Held |
| All 34 scripts | 1db9877 | 8203 | | All held, none late |
| `python -m tests.chaos 300` | 1db9877 | 8204 | 78,483 | No violation |
| 13 machines, 275 s | 1db9877 | 8210 | 14,791 | Held. One log had a traceback, from the audit's own way of exiting when a mount was unavailable |

The machines ran 20 servers on ten and 24 devices on three, 28 to 78 ms away, with 1% loss to three of the ten. Both runs had
the same faults: five partitions (two one-way), a pause of eight servers, six old or empty disks on three servers, and six
power cuts that dropped unsynced writes, three of them everywhere. The fault was seen once in one run, so a clean second
run is weak evidence for its fix; the test in `repair/test_versions.py` is the stronger.

In the last run of the scripts, saves resumed 7.9 s after four of a file's holders were killed on 40 servers, and 9.4 s after they
were paused. Rebuilding a share of 32 MiB took 1.087 times the file on the wire, and a server that had missed five small
saves fetched 101 KB, heartbeats and handshakes included.

The audit cannot make a key sign something false, so lying servers and stolen keys are checked only by the other tests.

## Servers that never became ready

`seven_lost_of_forty` failed in some runs after `3f52c30`: every read was right, but not all servers became ready. Of four
more runs on d12f138, with the wait cut to 25 s, two failed. Polling all 64 groups then showed five bereft ones in each. The script's 80
new files had reopened three, and the servers that were not ready were exactly the waiting holders of the other two.

A new era still begins only on demand, since until then the disks can be put back. But a holder with nobody to catch up from
now counts as ready, and names the group, so that every report can say what is wrong. It had also published its bid again every five seconds for
ever, and held members' requests for a second after each start. The script is unchanged.

Two guesses were wrong. One was that the script might have to reach every group: `grid up` could not return on such a grid
either. The other was that it is enough to look at holders that are catching up. When seven are revoked, the three that are left stay
witnesses, so they had shown nothing at all.

| Scripts | Commit | Seeds | Result |
|---|---|---|---|
| `seven_lost_of_forty`, before the fix | d12f138 | 1 to 4 | 2 and 3 failed |
| `seven_lost_of_forty` | 37baeab | 9101 to 9106, 2, 3 | All held |
| `seven_lost`, `seven_put_back`, `seven_revoked`, `recalled`, `revoked_servers`, `retiring` | 37baeab | 9107 | All held |
| `seven_lost_of_forty` | e32465c | 9201 to 9206 | All held |
| `seven_lost`, `seven_put_back`, `seven_revoked`, `recalled` | e32465c | 9207 | All held |

A seed does not fix the files' keys, so it does not fix which groups they reach.

## The fourth round

Every run is of the product at 2ccece9. None gave a wrong answer or lost an edit.

| Run | Seed | Confirmed edits | Result |
|---|---|---|---|
| The 34 older scripts | 10101 | | All held, none late |
| 10 servers, 240 s | 10102 | 17,003 | Held |
| 40 servers, 240 s | 10103 | 19,176 | Held |
| `python -m tests.chaos 300` | 10104 | 105,021 | No violation |
| 13 new scripts, as first written | 10105 | | 9 held. **4 failed** by a mistake of their own, below |
| Those four, and `revive_amid_faults` rewritten | 10106 | | All held |
| `locks_in_turn` rewritten | 10109 | | Held |
| The 13 new scripts as they now are | 10110 | 4,963 by sharers | All held, none late |
| 13 machines, 290 s, clocks taken to agree within 50 ms | 10210 to 10212; sharers 10310 to 10312 | 36,780 | Held. No traceback or cap in any log |

The machines ran 20 servers on ten and 30 devices on three, 28 to 78 ms away, with 1% loss to three of the ten. They had five
partitions (two one-way), a pause of eight servers, four old and two empty disks on three servers, and six power cuts that
dropped unsynced writes, three of them everywhere. The servers had no added delay among themselves.

The new scripts cover rot, bereft groups, a deleted data folder, locks, scratch files, and *sharers*: far devices that keep
the same four files open, and save a megabyte now and then among their small edits. Six of the 30 devices were sharers.
A copy of the product that counted its steps replaced 404 connections and claimed early 478 times in one `far_sharers`, so
the script reaches that code. Both runs on such a copy held (seeds 10108 and 10109).

The four that failed paused the servers and then waited for them to move a share into a pack, so they never got to flip
a bit. They now wait first, and assert what they did before. Two others passed and were made stricter: no `revive` in the first
`revive_amid_faults` had found the file unavailable, and the first `locks_in_turn` missed a planted bug.

| Planted in a copy of the product | Caught by |
|---|---|
| `revive` hopes for no share from a silent server | `out_of_reach` |
| `put` gives up on rotten content | `rotten_put` |
| Scratch files in plaintext | `no_plaintext` |
| 9c1e022 undone: locks out of turn | `locks_in_turn`, once its programs kept the file open |
| fb36703 undone: a failed read hides the version from `revive` | **Not** by `revive_amid_faults`, in one run, which had the first bug too. Only `simulation/test_rotten_files.py` guards it |

One message misled. `revive CAP` without `FILE` read only the first byte, so for a file that was rotten further on it exited
with 0 and said "it can be read, and was left as it is", while `get` exited with 3. It changed nothing.

Not shown from outside: that a group renews within 20 s, or that a bereft one is quiet; the round trips that early claims
and new connections save; scratch files of WebDAV, fsspec and `cp`; a lock whose mount dies; rot on several machines; and
each row of [the promises](../docs/promises.md) whose last column is empty, lying servers among them.

## The fifth round

Every run is of c7dedbe, after slots, onlookers and vain repairs were slowed down and fetches began to share a search. Each
was made once, and the first four ran side by side on one machine.

| Run | Seed | Confirmed edits | Result |
|---|---|---|---|
| All 47 scripts | 11101 | 6,095 by sharers | All held, none late |
| 10 servers, 240 s | 11102 | 13,440 | Held |
| 40 servers, 240 s | 11103 | 17,760 | Held |
| `python -m tests.chaos 300` | 11104 | 60,402 | No violation |
| 13 machines, 290 s, clocks taken to agree within 50 ms | 11210 to 11212; sharers 11310 to 11312 | 42,375 | Held. No traceback or cap in any log |

The machines had the fourth round's layout, delays and numbers of each fault, on a schedule written anew.

Four retiring holders handed over in 10.0 s, against 4.8 s in the fourth round and a bound of 60 s. Saves resumed 8.8 s after four
holders were killed and 12.8 s after they were paused, against 9.6 and 9.3 s and a bound of 30 s. These are single runs on a busy machine.

`revive CAP` now reads the whole file (06f54ab). With the middle of a file rotten on eight servers it exits with 3, as `get` does,
and changes nothing (seed 11105). That was tried once from outside: no script asserts the exit code.

`rotten_in_different_places` passed with no flips until it was made to check them (b5c6c72), so its earlier passes show little. With the flips
left out, the old script holds and the new one fails with "the flips missed" (seed 11106).

The new pacing and the shared search are measured only by `simulation/test_pacing.py`. The audit shows that answers and time
bounds hold with them.

## The sixth round

The store, reading, saving and directories had been rewritten, and the manual promised more. The audit grew to match.

| Addition | How it tells right from wrong |
|---|---|
| Rules *fleeting* and *less* | The injector records every spell in which it may harm more than three servers. A read outside those that took under 3 s must be of a version that stays, and no later read may show less |
| Lying servers | `liar.py` builds the product's server and wraps its handlers. It is the one file that imports the product's insides |
| Damage everywhere | Sectors of every file on every disk become zeros, noise or a copy of another sector, or lose a bit. The rates stop at 2%, where damaged records alone should lose a chunk in about one run in a thousand. The kernel counts what repair then fetches |
| Warm devices | Processes share three device folders, which are backed up, restored (also into the same inodes), copied and damaged |
| Killed commands | The tree is listed through its read cap after every command, since a write cap would finish the dead command's work. At the end `rm -r` must leave a usage of 0 |

Two checks of the checks. The first release, under `--faults three` for 100 s (seed 12013), breaks *fleeting* four times and
*less* once in 12,205 reads; the new code broke neither in 10,592. And with four denials planted in place of seven,
both cases of `test_liars.py` read the old version.

It found four faults in the product that have been fixed, and in [the last check](#the-last-check) one more.

| Fault | How | Cause |
|---|---|---|
| One misplaced sector on each disk made every file unavailable for good | `--faults damage` at 0.3%, in all three runs. Zeros and flipped bits, which the store's own tests use, do not show it. Nor did `damage_while_down` | A catalog cell with a right checksum was believed wherever it lay, so the sound mirror was never read. The stray split a frame, recovery saw a gap, and the store came up fresh. `misplaced_sector` is the smallest case |
| A killed `mv`, `ln` or `rm` left 9.8 kB charged for good | `killed_commands`, twice in 800 commands | The device died between deleting a register and the notice, so holders kept the older copy. The next device saw "deleted" and did no more |
| After that fix, a killed mount or `mv` still left a file charged for good | `killed_mounts` and `killed_commands`, seed 12081 | A deletion within 50 ms of the file's last save had its notice held back, and the row with the only key was dropped meanwhile. `remover_dies` leaked in 8 tries of 10 |
| `cp -r` that was cut off midway exited with 3, "not applied", with folders made | `cut_off_commands` | Its message was true, and its exit code was not |

My first account of the leak was wrong. I took it to hit any deleted file, and said so before the smallest case had run. That
case, `deleter_dies`, passes: ordinary files are deleted anew by whoever comes next. They leaked only by the second way.

Five times the audit was wrong or out of date.

| Check | Why it failed | Now |
|---|---|---|
| `any_four` | Devices now reach holders through other servers, so three in reach were enough | The other seven are cut off from those three too |
| `recalled` | It required "unavailable" where six current disks now give the right version | It requires that read |
| `revoked_member` | A standing claim sends the first edit at once. Seven refusals are not eight, so exit code 5 is the true answer | 4 or 5, then 4 for the next edit; the content is still checked |
| *miscounted* | `check` names servers with incomplete shares under `damaged` | Those count as servers too |
| Caps in logs | It had always looked for `tf1w` and `tf1r`, and a file's cap starts with `tf1fw` or `tf1fr`. So the earlier rounds' "no cap in any log" covered only directories | It looks for the right prefixes |

| Run, on the code of that hour | Seed | Result |
|---|---|---|
| The older checker, 10 servers for 150 s and 40 for 200 s; `python -m tests.chaos 200` | 12001, 12003 | Held |
| The 47 older scripts | 12002 | 44 held, and the three above held once mended (seed 12030) |
| `--faults three`; `lies` on 10 and on 22 servers | 12013; 12011, 12033 | Held |
| `--faults damage` | 12012, 12031, 12032 | **Stuck** |
| The field, 14 servers, 150 s | 12022 | Held |
| Damage at rising rates, backups, returning disks, stand-ins | 12021 | Held. With 0.1, 0.3, 1 and 2% of the sectors spoilt, servers fetched 0.9, 2.0, 6.1 and 11.9% of a full rebuild |
| `killed_commands`; `cut_off_commands`; `killed_mounts` | 12030; 12020; 12030 | **Leaked**; **false exit code**; held |
| `--faults damage` after the catalog's fix, on 10, 14 and 10 servers | 12061, 12062, 12012 | Held |
| 13 machines, as below | 12070 | Held |

A trial of the scripts with seven at once on eight cores, at a load of 80, was stopped part of the way. In it `revoked_servers` was late,
and in `damage_while_running` one of 103 simultaneous edits ended as unavailable. That was not traced, and did not recur in four
runs with less load. `stand_ins_with_only_changes` found no incomplete share to test, so it now limits repair to 1 MB/s.

### The last check

Every run is of the product at 4fc8e80. None gave a wrong answer or left a member charged. One lost six chunks to damage.

| Run | Seed | Confirmed edits | Reads that had to stay | Result |
|---|---|---|---|---|
| 10 servers, 150 s; 40 servers | 13101; 13103 | 6,725; 6,176 | 1,855; 1,313 | Held |
| `--faults lies`; `damage`; `three` | 13102; 13104; 13105 | 5,055; 6,720; 6,563 | 3,410; 2,945; 4,774 | Held |
| The field, 14 servers, 180 s | 13106 | 9,066 | 493 | Held |
| 13 machines, 175 s | 13170 | 6,539 | 1,726 | Held. No traceback or cap in any log |
| `python -m tests.chaos 100` | | 19,996 | | No violation |
| All 61 scripts | 13100 | | | 58 held, **one late, two failed** |
| Those three again, two of them mended, and `damage_while_down` | 13100 | | | The three held. **`damage_while_down` failed** |
| `killed_commands`, `killed_mounts` | 13107 | | | Held |

The machines ran 24 servers on twelve, and 16 devices on one more, 25 to 35 ms away. They had three partitions (one of them one-way), two
old disks and an empty one, and seven power cuts that dropped unsynced writes, three of them everywhere and one of those amid a partition.

`seven_lost_of_forty` took 31.1 s of 30 for its new files beside three other scripts, and 4.8 s alone. Both failures were the scripts' own:

- `damage_to_each_kind` deleted the second mirror of every catalog 3 s after the first, before any checkpoint had written that again.
  It now requires the mirror to be back within 20 s, which took 10 s, and then holds.
- `damage_while_running` ends with a restart and a read from four servers, which was unavailable. Records that wait in a log are
  served from memory, so damage to the log shows only when it is replayed, and `repair` cannot see it before. After one round of damage and repair, a
  restart turned up no rotten chunk; after two rounds in a row, about 30 on each server. The script now reads from all ten after
  the restart, repairs, and then reads from four. It then holds.

The failure of `damage_while_down` is the product's, and is **not fixed**. With 2% of the sectors spoilt, six chunks of the 40 MiB file
were missing on eight servers each, and stayed so. Four of those servers had reported thousands of rotten chunks in its first 32 MiB,
where the others reported hundreds. A map is lost whole if one cell is bad in both mirrors, and after the earlier rounds' refills that
map had about 550 cells. So a server should lose it with a chance of 20% at that rate, 5% at 1% and 0.5% at 0.3%. The sizes were measured
on the kept disks; that the four lost their maps is inferred. It failed once in nine runs of the two scripts that reached that rate. They
are left as they are, so they will fail now and then until a map can be read in part.

Seen and left: a `mkdir` without a name that is killed when its first version has reached two servers stays on those two, though
`usage` shows nothing of it. Ctrl-C in a command's first moments prints a Python warning.

Not shown from outside: lies about membership, which `liar.py` does not tell; liars in the field or on several machines; killed WebDAV
and fsspec programs; a device rolled back while running; and each row of [the promises](../docs/promises.md) whose last column is empty.

## The seventh round

Small messages had moved to UDP, which the audit's cuts, meters and far links did not touch. They now act on packets of either kind.
This kernel has no `netem`, so nftables hands packets to a relay through a tun device. Most rounds of faults also lose, double, delay or
block datagrams. `probes.py` shows with plain sockets that each fault does what it says.

Sixteen new scripts cover renames, given caps, `unshare`, copied devices, refusals, a stolen laptop, returning servers, splices and the
synced folder. Three sheets of the random runs now have a table of extents. Some of the new scripts were checked against known faults:

| Run against | Fails, as it should |
|---|---|
| Release 0.2.0 | `renames_move_nothing`, `refused_is_true` (3 refused edits applied), `returning_servers`, `stolen_laptop` |
| Release 0.2.0 | `rotated_logs` (13 confirmed appends lost), but only once it also renamed over existing files |
| A copy with the rule for twins taken out | `copied_devices` (16 confirmed edits lost). It passes on 0.2.0, whose plain copies have no claim |

It found four faults in the product. None lost a confirmed edit or gave an old read.

| Fault | Found by | Fixed in |
|---|---|---|
| `server status --json` always ended in a traceback | The field, which reads the servers' ids from it | bea164f |
| On a busy file with three late holders, `check` gave 0 shares, and `repair` said that no server had the file, or never ended | `far_sharers` with UDP blocked. `busy_file_is_healthy` is the smallest case | eedc9ab |
| Small replies starved a 5 Mbit/s server's streams, so its shares could not be fetched for minutes. One had megabytes waiting and no echo for 85 s | The field, in both runs that got that far, and in a traced third | eb37830 |
| A file that was deleted from a synced folder came back, if its last save had been applied but not recorded | `synced_folders`, in three runs of three. `sync_knows_its_own_save` is the smallest case | bff9f2b |

Five times the audit was wrong. `rotated_logs` read a directory as a log. `refused_is_true` asked for a quota that is too small, and
`true_reports` for an option that `doctor` lacks. `revive_amid_faults` had no relay for its stray datagrams. And `put_repeated` ran as a
shell's background job, which ignores Ctrl-C, so its `put` was never stopped. That also weakened the first run of `killed_commands`.

The machine was shared, with a load of up to 100 on 32 cores. No script was late.

| Run | Commit | Seeds | Confirmed edits | Result |
|---|---|---|---|---|
| `any` for 60 s; `three`, `lies` and `damage` for 90 s | 5ad3888 | 14001; 14003 to 14005 | 3,919; 6,980, 6,483, 4,532 | Held |
| The 61 older scripts and two new ones | bb3189a | 14006 | | 60 held. **`far_sharers` failed**, and two by the audit's mistakes |
| The field, 14 servers, 150 s | 50c6b16; 5a3fc6e | 14012 | not counted; 6,749 | **Repair never ended; not restored** |
| `any` on 22 servers, `lies`, `damage`, and `three` on 14, each for 120 s | 4f58696 | 14021 to 14024 | 11,376, 11,523, 10,621, 8,751 | Held |
| The field, `any` and `three` | eb37830 | 14012, 14031 | 3,650, 5,516 | Held |
| `python -m tests.chaos 100` | eb37830 | | 22,715 | No violation |
| All 77 scripts | eb37830 | 14030 | | 74 held. **Both of the synced folder's failed.** `returning_servers` was stopped, see below |
| `any`, `lies` and `damage` for 100 s | 1ccf137 | 14041 to 14043 | 5,910, 8,588, 8,405 | Held |
| The synced folder's two; `synced_folders` again | bff9f2b | 14011; 14030 | | Held |

`returning_servers` held on 5ad3888, in two minutes. Since then `bandwidth` also limits members' large reads, so each of its reads takes
three minutes. On eb37830 it was stopped after 16, with three of its four turns read back right and its last part not reached.

Not shown from outside: several machines and real power loss; renames through WebDAV; a device that is forked or rolled back while it runs;
a device that floods its own line; blocked or doubled datagrams in the field; a synced folder that goes missing; and each row of
[the promises](../docs/promises.md) whose last column is empty.

### Repeated on new seeds

No run gave a wrong answer or lost a confirmed edit. Three scripts and two schedules failed.

| Run | Commit | Seeds | Confirmed edits | Result |
|---|---|---|---|---|
| 76 scripts | 5a806f5 to 42051fe | 15010 | | 74 held. **`synced_folders` and `killed_commands` failed** |
| `returning_servers`, at 4 Mbit/s | 0e9bcfe | 15001 | | Held, in 17 minutes |
| `synced_folders` after its fix; both of the synced folder's | a33af82; c64bed5 | 15010; 15011 | | Held |
| The 48 other scripts that had run before the fixes | 42051fe | 15040 | | 47 held. **`caps_follow_editors` failed** |
| `any`; the field; `lies` | 5a806f5; d17c9e3; d17c9e3 | 15021 to 15023 | 7,377; 5,705; 8,841 | Held |
| `three`; `damage`; `outages` on 22 servers | c64bed5; 42051fe; 42051fe | 15024 to 15026 | 10,167; 10,151; 8,271 | Held |
| `python -m tests.chaos 100` | 42051fe | | 18,631 | No violation |
| 5,000, 4,000 and 2,000 schedules | 7d4cfe1; d17c9e3; 42051fe | From 31000000; 32000000; 33000000 | | **One failed in each of the first two** |

| Failure | Cause | Change |
|---|---|---|
| `synced_folders`: a conflict copy of a file that one device alone had changed | Another device was killed during a fetch, after it had forgotten the path's record and before it replaced the file | a33af82 |
| Seed 31004472: over 200 claims to one server at once | A new session repeated four minutes of unanswered requests | 2ae6577 |
| `killed_commands`: a move seemed to leave neither name | The script's. An interrupted move had left the target directory with two names, and `ls -r` enters it once. This is inferred from the log of commands, and shown on a fresh grid | c64bed5: it also lists the parent |
| `caps_follow_editors`: 9,783 bytes stayed charged | One file had its deletion on all ten servers and the notice on none. All ten were killed 0.3 s after the deletion was numbered | **Not fixed.** A directory would have to keep the row until seven have the notice on disk |
| Seed 32002549: a move left a chunk on nine servers | `recovery.replacement` accepts a version above the floor from a holder that lacks the floor's own | **Not fixed.** Requiring that copy might keep a retiring server from handing over a file whose writer died before its notice |
