# Checking release 0.6.0 from outside

A model that wrote none of the code listed the promises, recorded what clients sent and got back while servers failed under load, and checked the records.
It did so on `62edaf1a`, and again on `845edd53`, where the source was frozen. The machine had 32 cores, and other work kept its load between 25 and 117.

**No record shows a loss or a wrong answer.** Two runs [failed](#failures): servers stayed behind after heavy churn, and one script was out of date.

## The checks

The first seven use 14 real servers, and kill devices too. *Harsh* and *churn* are a black-box recorder that is kept outside this repository. The next four are `python -m tests.audit run --servers 14`.
A pair of numbers counts the confirmed edits and the reads that were checked.

| Check | Faults | Seeds | `62edaf1a` | `845edd53` |
|---|---|---|---|---|
| Harsh | 90 s of kills, pauses, cuts, blackouts and old disks | 731401, 842601 | Held: 2,986, 2,519 | Held: 3,776, 3,318 |
| Churn | The same without cuts, while servers join and go | 731405, 842605 | Held: 4,109, 3,111 | **Stuck**: 2,766, 2,314 |
| Lies | `--faults lies --seconds 120`, which had [failed before](bugs/history-backlog-on-starved-servers.md) | 90611 | Held: 5,194, 4,554 | Held: 5,493, 5,027 |
| Lies | The same with `--devices 8` | 731403, 842603 | Held: 5,665, 5,260 | Held: 6,791, 5,606 |
| Closed | `--faults any --closed 3 --devices 8 --seconds 120` | 731402, 842602 | Held: 6,273, 5,830 | Held: 6,854, 5,797 |
| Damage | `--faults damage --seconds 90` | 731404, 842604 | Held: 5,121, 5,302 | Held: 4,548, 4,086 |
| Together | [Below](#what-really-occurred) | 731406, 842606 | Held: 11,513, 2,446 | Held: 15,871, 2,422 |
| Simulator | `python -m tests.simulation N --first SEED` | 500 from 731400300; 800 from 842600300, 900 from 953700000 | 649 schedules held | 2,266 held |
| Upgrade | `python -m tests.audit.upgrading`: a loaded 0.5.0 grid, one server at a time, and then the new features | | Held. Longest append 0.1 s | Held. 0.2 s |
| Frozen | `pytest tests/frozen`: what the five earlier releases stored | | 217 passed | 217 passed |
| Install | The x86-64 Linux wheel and a `git+file:` URL, each on Python 3.11.7 and 3.15.1, outside the checkout | | All four worked | All four worked |
| Demo | `make demo` in a fresh clone | | Worked | Worked |

Each installation changed 4 KiB of a 64 MiB file with ten servers and with seven, read it back, and read an earlier version. With six servers the save ended as unavailable.

On `62edaf1a` alone, `python -m tests.audit.timed --seed 731407` also ran the 25 scripts that the table of promises has in italics. All but `killed_commands` held, and none was late.

## What really occurred

The audit's records do not show that an append was combined: no two devices there got the same version. So *together* was written for this check, with a checker of its own, and is not in the repository.
It has 24 far devices that append to one ledger, a device that is copied and restored without pause, a reader, and a writer of whole files that reads their history.
Three of the ledger's holders are closed. Four are killed until others replace them. Then three lie, while two more are paused and two are retired. Its checker caught a dropped and a doubled record that were planted.

| On `845edd53` | In the four audits | In *together* |
|---|---|---|
| Liars | Three in each run of *lies*, set to all six kinds of lie. Single lies are not counted | Three, set to five kinds |
| Copies of a device's folder | 277 copies and restores | 400 pairs that saved at once |
| Replaced holders | `check` saw eight files on more than ten servers | Four stand-ins, and the two retired ones' successors |
| Closed servers | Three, which `status` showed with introducers | The same |
| Combined appends | None seen | 10,801 |
| Versions read through history | 7,787 | 1,310 |

## The promises

These are the project's first four, and those of [the manual](../docs/promises.md) and of [history](../docs/history.md). "Audits" are *lies*, *closed* and *damage*.
"None" means that no recorded check above covers it. [The index](../tests/README.md) names the tests that do.

| Promise | Recorded check |
|---|---|
| No server stores or serves a share that fails validation | Audits, simulator, *rot*, *swapped_disks*. No real server was sent a forged write |
| No server lowers a sequence number | Harsh, churn, audits, simulator |
| Two versions with one number have one winner everywhere | *confirmed_twins*, *unconfirmed_twins*, *twins_and_liars*, simulator |
| Seven acknowledgements are a save; liars and replaced holders confirm none | *three_away*, *four_return_alone*, lies, together. Only the simulator drops what was not synced |
| A read from four is the last save, a newer one, or unavailable | All seven records, *any_four*, *six_down* |
| Repair places only what was signed, and restores ten shares unaided | Harsh, churn, audits, *repair_under_edits*. Its order of danger: none |
| A confirmed edit is applied once, also if combined or from a copied device | All seven records, *copied_devices*. Combined: together |
| A refused or unavailable edit never takes effect; `once` can be repeated | Harsh, churn, *refused_is_true* |
| Edits keep the order of the calls; `if_version` and `update` overwrite nothing unseen | Harsh, churn, audits |
| A second reader never sees less; `watch` and `follow` give only what stays | Audits |
| No cache, old roster or wrong clock makes a read old | Caches: harsh, audits. Rosters: churn. Clocks: none on real processes |
| A deletion is final, and its space comes back | Harsh, churn, *deletion*, *unshared_cap_stays_dead* |
| A small change or an insertion moves little | *insertions_send_little* |
| Servers hold neither contents nor caps; only the admitted connect | *revoked_member*. Audits search the logs for caps. Contents: none |
| A killed, paused or cut-off server costs only time; an old disk does not count | Harsh, closed, *most_acknowledgers_forget* |
| Three sound records give a chunk back; damage costs only what it touched | Damage, *rot* |
| A server that leaves hands over first; former keys take no group over | *retiring*, *revoked_servers*, together, **churn, where two did not finish leaving**. Former keys that sign something false: none |
| Saves resume within 30 s of losing four; all ten have a save within 20 s | *four_return_alone*: 7.4 s. *three_away*: 1.5 s |
| A server that loses shares is named, and liars frame nobody | None |
| Devices that change one directory lose no entry; a moving entry has one name | Harsh, churn, audits. One name: *killed_commands* |
| A weaker cap allows only its part; `unshare` ends every cap and loses nothing | Harsh, churn, *unshare_amid_writes*. Weaker caps: none |
| A later read cap opens no removed text | *removed_text_is_freed*. With all that history keeps: none |
| A removed name can be restored | Upgrade. For 30 days, or under faults: none |
| A command that is cut off leaves no space behind | *killed_commands* |
| A synced folder loses no edit | *synced_folders*. Missing or emptied folders, and what is left out: none |
| On a mount `fsync` and `close` mean saved, `open` sees the last save, and locks hold | Audits, *locks_in_turn* |
| The recovery code brings everything back; a stolen device is shut out | *stolen_laptop* |
| Three trustees can replace the keeper | None |
| What a release stored opens in later ones; a newer format is refused | Frozen, upgrade |
| History has each save of a whole file, in order, and nothing that was not saved, despite liars, rot and moves | Audits, together |
| A file or a tree is restored to a time | Upgrade. A restore that is killed: none |
| History lasts 30 days, keeps to its allowance, names authors, needs the write cap, and is erased at once | None |
| 900 servers, 3,000 edits a second, and a storm of repairs | None here. [Scale](../docs/scale.md) has those runs |

## Failures

**After heavy churn three servers were not ready, and two had not finished leaving, two minutes after the last fault. This is open.** The seed was 842605, on `845edd53`, at a load of 68 to 117.
In 90 s the grid had three emptied disks, a blackout, five new servers, two revocations and three departures. Every file could then be read, none had lost an edit, and all 56 had ten shares when first counted, at 120 to 126 s.

It looks like a stall on one file, and not like a backlog. The last join in any log came within 20 s, and the two that were leaving had handed over every other file.
Each kept an older version of that one. From 17 s to 125 s every `check` of it showed the same: ten shares of the current version on twelve servers, among them the three that were not ready.

The likely cause is that those three could not get some earlier versions, which both readiness and a hand-over wait for. That is inferred: the logs do not say what a server waits for, and the recorder deletes the files at its end.
It is not known whether the wait would have ended, nor whether an earlier version was lost, since that recorder reads no history.
Two runs of the seed with the waits logged did not show it again. A seed does not fix the timing, so that clears nothing.

**`killed_commands` allowed no message from a command that succeeds.** `mkdir` prints its directory's cap, so a later `mv` out of that warns that the cap's holders may have kept keys, as it did in 0.5.0.
The script was wrong. `5dfe9da8` excuses that one line, and was checked by someone who did not write it. With it, the same seed held on `845edd53`.

## Seen, and no violation

- With three closed servers and emptied disks, the slowest `tenfold repair` took 44 s on each commit. The bound of 40 s is tested only on calmer grids.
- One read was unavailable in *lies*. Its device had been paused for 13 s in the middle of it, while the liars restarted and two holders were cut off.

## Tests that others changed

| Test | Verdict |
|---|---|
| `test_a_stand_in_keeps_its_copy_until_the_holder_has_a_saved_version`, in `1c61b8b4` | As strict. Its old assertion catches three bugs that were planted in `recovery.replacement` |
| The test that replaces the case of [two quick servers](bugs/two-servers-keep-replaced-version.md) | As strict. It fails with the fix switched off |
| The one that replaces the case of [a bad sector](bugs/bad-sector-at-catalog-tail.md) | As strict, by reading only. It spoils either mirror, and fails writes of the whole block too |
| Assertions changed from `525ece3a` to `845edd53` | None is weaker |
