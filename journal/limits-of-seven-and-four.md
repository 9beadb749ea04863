# What seven of ten, and four, cannot decide

Each entry gives two histories that look the same to whoever must answer, and that need different answers. More rounds do not help, since the servers that know are silent
or lie. The brief counts seven acknowledgements as a save, whether or not the writer lived to send its notice. The expected failures are in `tests/simulation/test_open_limits.py`
and `test_two_grids.py`.

| What is seen | One history | The other | What Tenfold does |
|---|---|---|---|
| Four holders show version 1, and six are silent | 1 is current, and six are down. The brief demands an answer | 2 is saved on those six and on one of the four, which lies | Returns 1 |
| One or two of seven show 2 and three are silent, or two of eight and two are | Its writer died after two messages | It is on those, on the silent ones and on two or three liars, and was saved | Waits. Two shares cannot be read, and 1 may be old |
| Four of ten knew 2 in time, and six got it late | All are honest, and a read must not wait for ever | One of the four lies, so a sleeping rival has seven denials | Returns 2 |
| Six of ten show 2, and four are silent | Four died during the save. 2 will stay, and may have been saved | The four have a twin of 2, which a read on their side shows | Returns 2 |
| Four show 2, and six are silent | 2 was saved | It is only on the four, and one will lose its disk | Returns 2 |
| Eight holders of a large grid answer, with version 1 | The other servers are down | Six are cut off and replaced, two lie, and the others have saved 2 | Returns 1, but confirms no save |
| Two copies of a process each send the same append | It was copied just after the program decided on one call | It was copied just before, and each copy decided on its own | Applies both, unless they have `once`. Naming a call earlier only moves that moment |
| Six sources deny a file, and a seventh shows it | The seventh invented it | Three missed its creation and three lie | A joiner keeps the header |
| A member says that four holders ignore it, and they answer their fellows | They do | The member wants them deposed | Leaves them until they are revoked |

Where Tenfold returns a version, "unavailable" would be safe in both histories. It would also be the answer whenever the first one is true, which takes no liar and
no copied device. For the fourth and fifth rows [that was tried](bugs/shown-edit-dropped-on-ten.md), and hid whole trees when four servers failed. For the sixth,
[saves pay that price](bugs/one_liar_two_grids.md), and reads do not: a small grid with half its servers down could then read nothing.

Each row was later [checked again, and its cures built](attempts-at-the-limits.md).

## Weighed or tried in vain

**Count only a notice as a save.** The second row would then be decided, since a save that has returned shows its notice in any seven answers. But a 0.4.0 device returns without one,
`watch` gives a version on seven acknowledgements, and the brief promises those.

**Fence every version that rests on four.** Eight [fences](bugs/shown-edit-dropped-after-new-holder.md) would not survive one liar among them, and ten would leave the file unreadable with one holder down.

**Build on three shares from two servers.** It was tried. One liar can offer any share of an edit that needs no data, so it could then spread an edit that every other holder had refused:
three cases of `test_refused_edits.py` failed. A save that has returned has its notice, and then any three shares do.

**Drop headers when unconfirmed versions pile up.** A holder would deny what it may have acknowledged. The pile blocks saves only while the holders also cannot fetch from each other. With repair running,
the first save after it succeeded at once, also with three holders down (`test_staying.py`).

## Leads that led nowhere

These were read in the code, and not run.

| Lead | Why it loses nothing |
|---|---|
| A losing twin is never repaired | A save that has returned cannot lose. One from a 0.4.0 device loses only to a liar, and then has seven shares less the liars', so it takes five faults to leave it two |
| A stand-in inherits a liar's votes | Votes decide only where no notice does. It could add one denial of a 0.4.0 device's twin |
| A joiner with a floor takes a late write below it | It does not acknowledge that version, and its floor keeps every reader from it |
| No holder knows the former ones after two moves | A former holder that has shares [tells the present ones](bugs/retired-shares-out-of-sight.md) |
| One liar lists four shares, and counts as four overloaded servers | `Gathering` counts servers |
| `delete(missing_ok=True)` returns from an unfinished deletion | [It saves its own](bugs/returned-deletion-undone.md) |
| A power cut takes `device.db` back | That is a [restored folder](bugs/copy_passes_for_successor.md). Each row has a checksum |

## Rarer cases, as of 0.8.0

[The manual](../docs/limits.md#beyond-three-liars-or-seven-answers) lists the ways to an older version. If five of a save's seven lie or are gone, and no honest holder of its notice is left, nobody can tell: every honest disk is exactly as after an interrupted write.
While a group has lost seven disks, a liar can also get a certificate for a further era and use it later, after which the holders' disks still vouch for their files.

A file can be blocked until its next save. Three holders can do that by withholding a fence that an unfinished save needs, and one by showing an edit of unknown outcome while fewer than seven can deny it.
Four holders that answer heartbeats and ignore requests block their whole group's saves. Each of these ends when the absent holders are back, or the faulty ones are revoked.

No other rule on signers would both stop eight councillors and outlast a storm on more than 14 servers (`python -m model.councillors`). The slot of a holder that is away is renewed when that holder returns or is replaced.
