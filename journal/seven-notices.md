# A save goes on waiting for seven stored notices

Three ways to return sooner were tried on 0.5.0 (`b4b3e7b8`): permits, eight acknowledgements from a named nine, and any nine or all
ten acknowledgements. Each can undo a confirmed save that two rounds do not lose. None is in the product.

Each figure says where it comes from. **Nothing was timed, predicted or simulated again for this entry.** Only the three models
under [What is kept](#what-is-kept) were written and run for it.

| Word | Meaning |
|---|---|
| Measured | Timed in the trials, with a patch. Single runs unless several are given |
| Predicted | The trials' Monte Carlo of the field's lines and disks. It has no rivals or queues, so its tails are short |
| Estimated | Worked out in the trials from the steps of measured saves |
| Simulated | Played in the trials on the patched product, in its simulator |
| Searched | Found by a model of the trials. Where a file of `model/` is named, that shows it today |
| Argued | Reasoning alone |

Times are median / p99 in ms.

## The problem

Since [one round proved too few](bugs/confirmed-in-one-round.md), a save waits for seven acknowledgements of its write, and then until
seven holders have stored a *notice* that it is saved. With one of 15 servers hung, that measured 345 / 714, over a floor of 96 / 121.

| Measured: median (share of saves) | Claim | Write | Notice | Waiting for the last holders | Polling the council |
|---|---|---|---|---|---|
| None hung | 96 (5%) | 97 | 94 | 54 (76%) | 84 (71%) |
| One hung | 98 (5%) | 101 | 97 | 56 (85%) | 87 (83%) |

So the notice is under a third of the wait. The last two columns, which check that the holders have not been replaced, cost more. Sending
that poll along with a round is a separate change, which is not built and is not judged here. It appears below only because the trials
had it switched on. The fair baseline for each design is therefore "two rounds, early poll", and not 0.5.0.

## What one round can prove

A device can be copied at any moment before a call, by a fork, a snapshot or a restored backup. Both copies may then sign a version under
one claim: *twins*. Only a round trip within the call tells the copies apart. If that is the write itself, the next writer has to work out
from the holders' votes which twin was confirmed.

Only holders that two confirming sets share can tell it. Each may be silent, or lie in one story, or lie in the other. So the sets must
share more than twice the liars plus the silent. `model/one_round.py` tries every set of answers, and agrees:

| A save returns on | Sets share | May be silent with no liar | One | Two | Three |
|---|---|---|---|---|---|
| Any seven | 4 | 3 | 1 | unsafe | unsafe |
| Any eight; a named six; seven of a named eight | 6 | 5 | 3 | 1 | unsafe |
| A named seven; eight of a named nine | 7 | 6 | 4 | 2 | 0 |
| Whichever of those two comes first | 6 | 5 | 3 | 1 | unsafe |
| Any nine | 8 | 7 | 5 | 3 | 1 |
| All ten | 10 | 9 | 7 | 5 | 3 |

Only "all ten" lets any seven answers decide. Whatever else there is needs two phases: one to at least four servers, so that one is honest,
and one to seven with a sync (argued). That leaves the three designs below.

## What they gain

Measured with this command and `--away` 0 to 2. For 30 servers it had `--servers 30 --rate 100`.

    python -m bench.field peak --servers 15 --rate 50 --households 30 --files 500 --seconds 30 --visits 1 --seed 41 --away 1

The first trial ran on eight shared cores:

| Measured | None hung | One hung | Two hung | One hung, predicted |
|---|---|---|---|---|
| Floor | 95 / 112 | 96 / 121 | 109 / 261 | 94 / 117 |
| 0.5.0 | 324 / 645 | 345 / 714, 347 / 700 | 358 / 925 | 333 / 615 |
| Permits alone | | 303 / 730 | | |
| **Two rounds, early poll** | 193 / 460 | 204 / 485 | 209 / 763 | 198 / 331 |
| Permits, early poll | 149 / 328 | 165 / 360, 160 / 386, 158 / 328 | 169 / 466 | 149 / 272 |
| The same with a panel of four | | 155 / 370 | | 144 / 265 |
| The same with no permit after a fresh claim (unsafe) | | 158 / 324 | | |
| Eight of nine, early poll | 112 / 356 | 117 / 339, 118 / 373 | 120 / 512 | 113 / 249 |
| One round to seven, early poll (unsafe) | | 106 / 346 | | |

In the second trial, a claim that goes along with a write shared that write's poll. This alone took the baseline's p99 from 485 to 394.
Brackets give the share of saves that returned before their notices were stored.

| Measured: servers, hung, seed | Floor | **Two rounds, early poll** | All ten | Any nine |
|---|---|---|---|---|
| 15, none, 41 | 95 / 113 | 198 / 365 | 192 / 344 (20%) | 130 / 318 (92%) |
| 15, none, 42 | 74 / 120 | 192 / 383 | 192 / 361 (23%) | 145 / 321 (93%) |
| 15, one, 41 | 96 / 119 | 203 / 394 | 206 / 374 (11%) | 184 / 432 (46%) |
| 15, one, 42 | 101 / 132 | 210 / 390 | 211 / 391 (7%) | 180 / 362 (50%) |
| 30, one, 41 | 72 / 133 | 182 / 425 | 173 / 407 (18%) | 142 / 377 (71%) |

No operation failed in these runs. Six others were disturbed by a busy host, and were repeated:

| Disturbed run | Late packets | Save |
|---|---|---|
| 0.5.0, none hung | 8% | 362 / 3,633 |
| One round to seven, one hung | 30% | A median of 12,209, and 30 operations failed |
| Second baseline, none hung, seeds 41 and 42 | 2.6%, 9.4% | 203 / 386, 200 / 739 |
| All ten, one hung, seeds 41 and 42 | 2.9%, 10.8% | 213 / 381, 228 / 879 |

Permits and the named nine were not timed with the shared poll. With it and one hung, the p99 was estimated at 398 for two rounds, 343 for
permits and 316 for the nine. So no design gains more than about a fifth at p99. The wider gaps of the first table, such as 763 against 466,
are against the poorer baseline, and nobody timed the better one with two hung. The load also claims rarely: its files are new, so only 11%
of sittings begin with a claim. If all did, those three estimates would be 432, 392 and 369.

| Predicted: servers, away | Floor | 0.5.0 | Two rounds, early poll | Permits | Named nine |
|---|---|---|---|---|---|
| 15, 5% | 98 / 261 | 312 / 925 | 208 / 534 | 157 / 371 | 120 / 534 |
| 30, 2% | 70 / 127 | 245 / 531 | 160 / 330 | 131 / 274 | 108 / 255 |
| 900, none | 69 / 126 | 214 / 499 | 155 / 320 | 129 / 269 | 106 / 247 |
| 900, 5% | 74 / 257 | 255 / 729 | 174 / 515 | 139 / 325 | 112 / 277 |

For 900 servers with 3% away, the prediction was 166 / 375 for two rounds, 147 / 364 for all ten and 133 / 342 for any nine.

## Option 1: permits

Prevent twins, and seven acknowledgements should do. The device builds and signs its version, but first asks a *panel* of near holders
to reserve the number for it. A panel has 4 + 2k members, of which 4 + k must agree, so two sets of yeses share an honest holder. The
trial asked five of the nearest six. A holder keeps the reservation in a *register* in memory, which it opens when it first grants the
claim. Without a register it refuses, so a restart is harmless and no sync is needed. The panel is fixed before the claim or the
previous version gets its random bytes, so copies cannot ask different ones. The notice is still sent, but nobody waits for it.

**It does end twins.** `model/permits.py` finds none in 623,315 states, and finds them when any of eleven rules is left out. A model
of the trials at full size was safe in 30,000 random schedules, with 294,345 saves and 15,014 replacements. In 30 simulated races of
copies, servers stored twins in 26 on 0.5.0 and in none with permits. Votes, verdicts and conflicts could in the end have been deleted.

A permit measured 50 ms against the notice's 97, and hard disks were 48% busy in the surge in place of 63%. It saved no processor time:
on loopback a save took a server 1.3 to 1.5 ms against 1.4, and the device 3.4 to 4.0 against 3.2 to 3.3.

**But one liar loses a save, with no twin and no lost disk** (simulated; `blind_joins` in `model/early_return.py`). Call the holders A to J.

1. A to F store X. G says so, and does not. H to J miss it. The call returns, and the device dies with its notice unsent.
2. A to D crash, and E and F are cut off for a while.
3. Four stand-ins join from G to J, of which none shows X. So they deny it too.
4. E and F return with X. Eight denials pass it over. Reads give the old version, and the next save drops X for good.

With two rounds E and F have the notice, and one signed notice outweighs any number of denials. The file is unavailable until a third
share is back, and then X is read. Two rounds lose X only if someone saves while E and F are still away, which is the known limit of
joins from four to six sources. No small mend was found, short of waiting for the notice: eight denials look the same whether the
writer died early or the evidence was lost (argued).

| Further faults | Evidence | Mend |
|---|---|---|
| No liar: four of the panel lose their disks, and the old claim is replayed before they catch up. Each grants it "first" and opens a register. With a member that missed X's permit, they permit a rolled-back device's Y | Simulated: Y displaced X in 6 of 8 runs. The rule `witness` in `model/permits.py` | Only a witness opens a register (simulated), and only in an era that it reaches back to (argued) |
| Switching permits on: a copy with the old roster sends Y without one, X returns without its notice, and one liar picks Y | Simulated. The rule `from birth` | A claim needs permits, or not, from birth (argued) |
| Five liars and a lost notice give an old read with no error. On 0.5.0 the call does not return | Simulated; the test is in the patch | None |
| A backup restored after a power cut goes unnoticed and acts as a liar, among further lost disks | Simulated: old reads in 3 of 294 schedules, and in none on 0.5.0. With only noticed losses, in none of 437 | None |
| One liar and four lost disks get the save refuted, as in option 3 | `model/early_return.py` only | None sought |
| Former holders in a panel can make more than three liars | Argued | Claim again when a member is replaced |
| Three old servers and one hung leave only six yeses | Argued | Fall back to a claim without permits |
| The patch's revivals skip the permit, and only a notice keeps a copy from deleting a new file | Argued | Both await their notice |
| The patch's notices wait 5 s in memory | Argued | Count only stored ones |

Without its notice, `watch` may also wait for the next save, and removed text may stay longer. Progress against three liars that refuse,
busy shared files and large uploads were not tested.

Two ideas for hiding the permit's round trip failed as well:

- **Ask for it while the base is fetched.** The version would have to be a function of what is known beforehand, including clocks and
  members' edit functions. Salts from a seed could seal two plaintexts under one key (argued). Estimated gain: 1 ms at p99.
- **Let a fresh claim be its own permit.** A claim does not fix the base. If three holders have an unfinished version, one copy hears them
  and builds on it, and the other hears the seven others: twins with no liar (searched). Writing only when no answer shows anything above
  the saved base mends that, but needs the same determinism. Estimated gain: about 35 ms at p99.

The tail lies elsewhere. Of the 47 slowest of 4,755 measured saves with permits, 27 were overtaken, 9 claimed, 9 waited behind a large
save and 2 were batched. By estimate, the second idea would bring the p99 to 310, an overtaken permit that serves as a claim to 289,
no waiting behind large saves to 276, and no slow rounds at all to 252.

## Option 2: eight of a named nine

Name nine holders beforehand, and return once eight of them acknowledge. Otherwise use the second round. This was the quickest, at 1.1 to
1.2 times the floor's median. **Its timing is of a laxer rule:** the patch picks the nine while it sends, which amounts to the
unsafe "any eight". The trials checked only the design's counting.

- All rules for twins stay, and one is added: a twin is out only on five denials from its nine.
- With three liars, one lost disk can leave four against four, and the file is undecided for good (`model/one_round.py`).
- Two liars mislead a device that lacks the new rule, so all must upgrade first. With two holders that got the twin first, they make the
  four denials on which the product chooses the twin (`four_denials` in `model/early_return.py`).
- The new rule would not be enough. Two liars and the two holders that missed the save are four sources for blind joins, or four voices
  that refute it. Either loses it silently, with no twin. This was found in writing `model/early_return.py`, and has not been simulated.

A named seven was predicted at 103 / 252 with one hung. With three liars it too needs every one of its holders to decide. It was not built.

## Option 3: any nine, or all ten

Send the notice at the seventh acknowledgement, as now. Return on seven stored notices, or sooner if nine holders (or all ten) have
acknowledged the write. No message changes. All ten gained under 10 ms at the median, and any nine 19 to 68 (measured).

Five histories undo such a save if its notice reaches no honest holder in time. `model/early_return.py` has each under its name.

| History | Breaks | Fewest faults (searched) | The save | Simulated: seeds of 5 | 0.5.0, simulated |
|---|---|---|---|---|---|
| **Flipped votes.** A liar stands in for a holder, which on its return takes the liar's votes for its own | Both | A twin, and one liar with three absences, or three with one | Left as a conflict | 3 | Keeps it |
| **Lost votes.** Emptied holders have no votes. Once under four are left against the higher twin, that wins | Both | A twin, and seven liars and lost disks in all. No liar is needed | Left as a conflict | 5 | Keeps it |
| **Four denials.** One holder got the twin first, and three liars say that they did | Nine | Those | Left as a conflict | 5 | Keeps it |
| **Blind joins.** Stand-ins join from three liars and the holder that missed the save | Nine | Those, with six away and three replaced | Silently lost | 5 | Unavailable, then recovers it |
| **Refuted doubts.** The same four deny a save that has only two shares left, so the emptied holders forget it | Nine | Those, and four lost disks | Silently lost | 5 | Stays unavailable |

Reads do not show the edit in a conflict. The first two histories also need repair to be stalled. Their counts are for all ten, and any nine
takes one fault fewer. They were simulated with all ten, the first with four absences. In the second, one more lost disk leaves not even a
conflict (searched). In the last, two rounds cannot bring the bytes back either: they give an error in place of an old version.

With no copied device, the search found no hole in all ten: every honest holder has the save, and three liars never make four denials.
Neither variant promises more than two rounds, since an adversary can force the slow way (argued). A save on nine or ten is harder to hide
from four answers than one on seven, but two rounds get that from the same acknowledgements.

Four rules would close the holes:

| Rule | For | Price (argued) |
|---|---|---|
| A holder never inherits a vote against a version | Both | Hand-overs lose votes |
| The higher twin no longer wins because all ten have answered | Both | With four votes missing, racing copies block a file until it is revived |
| Twins and refutation need five where they need four | Nine | Twins stay undecided more often, and saves by 0.4.0 devices get weaker |
| Whoever joined from under seven sources, or from such holders, denies nothing that another shows | Nine | A stored mark. A dead writer's version can block a file until former holders return |

With the first two the search found no hole in all ten, and each was needed. With all four, any nine took at least as many faults as a save
of 0.5.0 on seven holders. Letting the twin with fewer denials win, in place of the second rule, only raised the lost disks from seven to
ten with no liar, and gained nothing with three. Nor can a conflict replace that rule: with three liars and four lost votes the answers fit
either twin (argued). The search left out repair, eras, lateness, fences and third twins, and none of the rules was built. Every server and
device would need them first.

## Smaller options

| Option | Median, one hung | Why not (argued unless marked) |
|---|---|---|
| Do not sync the notice | 184 against 198, predicted | A power cut erases it, and a liar then displaces the save |
| Reveal a hash preimage as the notice | | It saves a signature, and no round |
| One round, with claims that are short-lived, unstored or wiped at a fork | 106, measured | A machine saves X on four honest holders, loses the notice, is rolled back, and sends Y to the other three. Liars pick Y |
| Fetch the permit beforehand | The same | A later copy shares it: the rule `built first` in `model/permits.py` |
| Permits from seven of all ten | 184, predicted | Little is gained |
| Permits with 1 KiB chunks; a log on flash; councillors in the panel | 1; 10; 8 less, predicted | A new format; few servers have flash; councillors see no claims |
| Permits with the ten nearest councillors as holders | 46 less, predicted | Placement follows the index, and far disks would stay empty |

Four more aimed at the check for replaced holders, and not at the notice:

| Option | Why not (argued unless marked) |
|---|---|
| Fence small replacements at seven, and never poll | Six replaced holders and a liar look like a group with three hung (searched). Forbidding larger replacements strands 5% of groups in the storm |
| Take stamps from the other three holders; send the header to councillors | One hung holder defeats the first, and the second adds state |
| Leases | Safety would rest on clocks, and large replacements would wait |
| Replace a hung holder at once | It gains about 11 ms, for more changes of view |

## The decision, and its cost

A save returns when seven holders have stored its notice. Acknowledgements leave only votes, which liars can forge, disks can lose and
stand-ins never had. The notice is signed, so one honest copy proves the save, and joining servers pass it on. Members trust the grid with
their only copy, and a fifth of the p99 does not pay for a lost save.

The cost is a second synced round trip. With one of 15 hung, the measured median is about 45 ms above that of permits, 85 above the nine's, and 20
to 30 above that of any nine. A small save stays at about twice the floor or more. Had one design been needed, it would have been permits,
which remove rules where the others add them.

A shorter way is worth building only once a model shows that it loses no history that two rounds keep, and someone else has tried to break it.

## Wrong guesses

- **That the notice was what had tripled the wait.** The check for replaced holders costs more. Permits alone gave 303 / 730 against 345 / 714.
- **That the notice is there for twins,** so that ending twins would free it. The first study recommended permits, and said that an old read
  would take more than three liars or lost disks. It takes one liar and no lost disk.
- **That 30,000 safe schedules showed permits to be safe.** That model left out joins from under seven sources, as a known limit, and lost
  disks. Those are where the two worst faults lay. Permits make the known limit wider.
- **That a holder knows when it grants a claim for the first time.** An emptied one does not.
- **That ten acknowledgements are as good as a notice.** The counting allows it, but assumes that holders keep their slots, and that few lose their votes.
- **That the first trial timed a named nine.** It timed any eight.
- **That permits cut the p99 by a quarter,** from 485 to 360. Most of that was a late poll after claims in the baseline, which reached 394 without them.
- **That the predictions would hold.** With one hung, any nine was predicted at a median of 146 and measured 184. Permits were predicted at a
  p99 of 272, and measured 328 to 386.

## What is kept

| Model | Shows | Test in `tests/protocol/` |
|---|---|---|
| `python -m model.one_round` | The table of what one round can prove | `test_one_round_model.py` |
| `python -m model.permits` | No twins, and that each rule is needed. The test lets only one holder restart, which makes 19,974 states | `test_permits_model.py` |
| `python -m model.early_return` | Twelve histories, on the product's own rules, that undo a save which returned early | `test_early_return_model.py` |

The last plays each history again for all 120 sets of seven that may have confirmed the notice, and no writer passes the save over. In eight
histories it builds on the save. In one the file is unavailable until a crashed holder restarts. In the three with refuted doubts only two
shares are left, and it stays unavailable. These are scripts and no search, and their disks are lost one after another.

The patches are in `journal/patches/`. Each applies by itself to `b4b3e7b8` with `git apply`, and the patched saver and server import. They
were made for timing, and never ran the whole test suite. Each includes its trial's early poll, as `TENFOLD_TRIAL=poll`.

| Patch | Switches | Lacks |
|---|---|---|
| [`seven-notices-permits-and-named-nine.patch`](patches/seven-notices-permits-and-named-nine.patch) | `TENFOLD_TRIAL=poll,permit`, with `four` for the small panel or `skip` for no permit after a fresh claim; `poll,named`; `poll,bare` for one round to seven | Claim ids, the register's wait for the disk, stored panels, permits for new files, repeated notices, and a nine that is named beforehand. With permits, three simulator tests failed: two assert the notice, and one's script sticks |
| [`seven-notices-permits-mended.patch`](patches/seven-notices-permits-mended.patch) | The same. With `REVIEW=mend` only witnesses open registers, and with `REVIEW=design` a file's first write opens none | The same. As first saved it omitted its new files and could not be imported, so they are taken from the patch above |
| [`seven-notices-nine-or-ten.patch`](patches/seven-notices-nine-or-ten.patch) | `TENFOLD_TRIAL=poll,nine` or `poll,ten` | All four closing rules |

## The finer rules in 0.8.0

[The design](../docs/design.md) has the outline, and defines the terms.

### Bases and polls

A save that builds on an unconfirmed version confirms that one too. If history is to keep it, each holder fetches its share of it before it takes the new one, even for a whole save. So it has seven shares as well, unless it has rotted or does not fit.

Above ten servers, holders may have been replaced without knowing it. So a claim and a notice also need the other three holders, or else a
[poll with three answers to spare](../docs/design.md#the-view). If those three are far or silent, the nearest councillors are asked together with the claim or the notice. If that round takes over 2 s, a full poll follows it.
If it learns meanwhile that so many of those that stored the version have been replaced that fewer than seven are left, it claims again.
