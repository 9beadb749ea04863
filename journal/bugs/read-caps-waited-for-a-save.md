# After failed saves, readers with the read cap waited for somebody to save (K50, K93)

**Found by** simulated schedules, and left by [the first cure](failed-saves-hide-a-file-until-the-next.md).

**How it showed.** All ten holders were up and had a failed save's version, which seven had got late. Readers passed it over, and met its parent: three shares, six denials and one new disk.
That could be neither shown nor passed over.

**Cause.** "Late" was for good. Yet it only says that a sleeping rival may drop the version, and a fence ends that.

**Fix.** Where readers are stuck, the holders fence the version that a new claim would build on. With its fence, a holder takes back "late" and "ruled out", and says "unsure".
Taking a denial back can make no read older. Behind eight fences the rival cannot reach three holders, and too few deny the version for a later reader to pass it over.
No message or stored format changes, so devices of 0.6.0 read such files too.

Holders also ask again about a version that they have ruled out, when a fellow tells of a change. Otherwise a disk that was lost later hid the file, and nobody looked.

| Option | Outcome |
|---|---|
| Show the parent from three shares, behind fences | Not built. Seven that never had it can still refute it, and a later read would show less |
| Fence the child, and go on calling it late | Readers pass it over before they count fences |
| Fence the child, and take "late" back | Chosen |

**A bug in the first fix.** An independent tester found it on a half-upgraded grid. Servers of 0.6.0 follow the others' fences, but go on ruling the version out. A read showed it behind their fences,
and the next heard four of them and passed it over. Such a fence no longer counts. Readers of 0.6.0 still count it, until the servers are upgraded. Two liars could do the same, as one can in K27.

The tester's case with a reader of 0.6.0 showed that on real processes: the edit, and then the version two before it, for good. It needs an absent holder whose return decides the version beneath.
So until `veiled-moves` shows that a grid has upgraded, holders take a denial back only if all ten have answered. With one away, such a grid then says "unavailable" to read caps, as under 0.6.0.
The test is `test_holders_take_back_no_denial_while_one_is_away_until_the_grid_has_upgraded`.

With all ten, a reader of 0.6.0 can still be shown the edit, and the next be told "unavailable", or get less once a further holder has changed. That is an expected failure, `test_nor_does_a_read_by_an_older_device`.
Withholding those fences too would hide a file whose ten holders are up, which is the worse bug.

**Cost.** An edit of unknown outcome takes effect without another save. It would have with the next one.

**Left.** It takes eight honest holders, and about 10 to 20 s. The rest is K51 and K54: see [the limits](../limits-of-seven-and-four.md).

**Tests.** The model in `tests/protocol/test_staying_model.py` has the child, its fence and an adopted doubt. It checks that ten holders decide, and that no seven then show less, whatever the rival does.
`tests/simulation/test_deciding_reads.py`: `test_a_reader_with_the_read_cap_needs_nobody_to_save`, and the next.
