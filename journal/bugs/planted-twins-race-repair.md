# A test's twins raced with repair

**How it showed.** Once, on a loaded machine, `test_a_twin_outlasts_whatever_gives_its_file_another_key[twins unshare]` found no conflict. 188 further runs passed.

**Likely cause.** The fixture sent five holders the lower twin and five the higher, over new links, and ignored the replies. After a second, repair brings the higher twin to a holder
that has neither, and that holder refuses the lower one. With two such holders, seven deny it. It cannot have been saved, so it is rightly not kept.

| On real servers, one run each | Took the lower twin | Conflicts after `unshare` |
|---|---|---|
| Two of its writes 0 or 0.3 s late | 5 | 1 |
| Two of them 1.5 or 4 s late | 3 | 0 |
| None late, and three of its holders paused for 8 s as `unshare` starts | 5 | 1 |

The last row looked for a fault of the product, and found none. The failed run recorded no replies, so this is not proved to be what happened there.

**Change.** The fixture opens its links first, and fails in its own words if the lower twin is ruled out. A stall of a second between its writes can still do that.

**Later change.** No order of the writes avoids the race, since repair spreads whichever twin first reaches three. So if the lower twin is ruled out, the fixture lets the higher reach all ten, and plants a new pair on that.
