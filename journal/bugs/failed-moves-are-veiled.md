# A failed move showed its caps to the destination

A known issue (K36); [the earlier entry](move-into-itself-shows-caps.md) has its cause.

**Fix, in part.** The destination's row is encrypted under the ticket's number, which only a verdict of done shows (`moves/veils.py`). The search for rings calls off a veiled move that it cannot follow, which `model/moves.py` checks.

**What cannot be fixed.** Either directory's writers must be able to settle a dead move alone, so one save decides. Before it the destination must lack the cap, and afterwards have it, so that save carries the secret.
A save that reached few holders can be seen and still be dropped. `model/veils.py` lists the deaths for four designs. Two steps leak nothing, but leave a name that only the source's writers can mend. If others may call the second step off, it leaks as the veil does.
Two steps were modelled, and not built. The source's readers also know the number.

Splitting the number among the holders was modelled too (`stuck_deaths`). Suppose that any k of them give it. A mover can die when exactly k have it, and a rival may not hear three of those.
The rival then cannot finish the move, so it must call it off, which leaks, or wait for holders that may be gone for good. That holds for every k, and for any scheme in which holders show a reader all that they store.
What remains is holders that keep a secret until they see seven acknowledgements. Repair could not rebuild such a secret without a key, so it was not built.

**Cost.** 0.6.0 refuses a directory while it has a veiled row, hence the feature `veiled-moves`. If the verdict is lost with its disks, only the mover can open the row.

**Tests.** `simulation/test_called_off_moves.py`, and `members/test_atomic_moves.py::test_a_colleague_who_cannot_lift_a_veil_keeps_the_file_for_its_mover`.
