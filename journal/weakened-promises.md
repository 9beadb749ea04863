# Promises that had weakened, and documents that disagreed

A review of 0.6.0 found 27 places where the manual promised less than before, and 16 where two documents disagreed.
Our rule: where a promise was narrowed to excuse a loss, a wrong answer or a leak, the system is fixed. A clear refusal that replaced a loss may stay.
"Open" means that the README's known issues have it, with a test.

| | What had changed | Outcome in 0.7.0 |
|---|---|---|
| 1 | Rolling upgrades only from 0.5.0 | A refusal in place of older devices' losses. It stays |
| 2 | A rename is refused that would carry `once` counts | A refusal. A first edit that was applied again after a rotation is now refused too |
| 3 | A directory's second name keeps nothing alive, and blocks removals | A refusal |
| 4 | The trash does not always give way | A refusal, in place of erased history |
| 5 | Folders and mounts cannot both change a database | A refusal, in place of lost commits |
| 6 | No writing through `zip://` or caches' transactions | A refusal, in place of unsaved files |
| 7 | A mount's writers do not keep their version | Their outdated writes are refused, and now their reads to the end too. Cached pages and mappings are open |
| 8 | Caps outlive a symlink over their file, or an empty directory's removal | These now go to the trash, where all caps work. It stays |
| 9 | `unshare` blocks moves and refuses links that lead out | A refusal |
| 10 | An idle folder's bounds, its sweep, and a large one's start | Missed edits in a new share are fixed. The rates are costs, and stay |
| 11 | A refusal for quota is retried after half an hour | The file is shown as unsaved meanwhile. It stays |
| 12 | Calls can fail as overloaded | A refusal, in place of a wait without end |
| 13 | A combined append's version, and a wrong clock | The first is a refusal. The second is fixed |
| 14 | A torn last write, or one that left no trace | The first is a refusal. For the second, see the known issues on holders that lose a save unawares |
| 15 | What under seven holders show can be dropped | Open. The cures hide confirmed files |
| 16 | Servers see which files are directories, and keep closed text | The price of history, stated in the threat model. Pins no longer open removed text |
| 17 | Strangers' sessions, `coop` asking servers, 30,000 revocations, `trash_bytes` | Strangers no longer fill memory or push members out. The others are limits with a clear message |
| 18 | History's exceptions | Young files are guarded, thin versions are repaired, and former holders are told of erasures. What a full allowance takes is open. Files and directories from before history now get it unasked, as far as the known issues say |
| 19 | Five new known issues | A failed move's caps and an unfinished save's shares are fixed. `traffic`, charged copies and long appends are in the known issues, as far as they are open |
| 20 | Four with no test | Stuck leavers and early expiry are fixed. So is the slow `repair`. The storms are open |
| 21 | Promises that were only in the journal | Back in the manual, but for the time in which space returns, which no test bounds |
| 22 | Promises that were gone from the manual | Back, but for "a new address is found in 30 s": its test allows 130 s |
| 23 | A save needs more than seven servers up | A refusal. With fewer, two liars lost a confirmed save. Listed, since the brief asks for seven |
| 24 | `--gone` only up to six lost | A refusal, in place of old versions |
| 25 | Missing disks must return three at a time | Open, as far as the known issues say |
| 26 | Failed saves can hide a file | Fixed for a replaced holder. Four filled disks are in the manual's limits and the known issues |
| 27 | Quota races, Parquet, a left-out file, a slow emptying | Parquet queries and left-out files are fixed but for cases that are listed. Quota races are open. A slow emptying is undone, or is in the trash |

Of the 16 disagreements, two were with the brief. `docs/promises.md` states each point in which the product departs from that: at most three liars, a deletion's
lower number, twins that are decided by what was saved, and the poll. In the others the page with the details was right, and the summary now agrees with it.
The changelog's older sections are left as they were written.

All 43 were compared with the manual once more before the release. Five summaries still lacked an exception that the detailed page had, and have it now:
commands that do the rest and then fail, overload in the API, history's allowance, the order of upgrades from 0.5.0, and failed moves without `veiled-moves`.
