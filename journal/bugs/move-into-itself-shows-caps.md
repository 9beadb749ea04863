# A move that does not happen can show its caps

**Seen.** A move marks its destination with a row that has the moved entry's caps, and only then is it decided. If it is called off,
whoever could read the destination may have kept the caps. That looked like a matter of dead movers. Going through every way in which a move can end after the mark
found one with no fault at all: `mv private shared:`, where the alias `shared` leads to a directory inside `private`. The path does not show the
nesting, so the move marked `shared`, found the ring, and was refused. Everyone who had `shared` could by then have the cap of `private`.

**Fix.** The mover reads down from a directory before it marks anything. It reads again after the mark, since only that catches rivals.
So moving a directory to another reads its directories twice. `test_a_move_into_a_shared_part_of_itself_writes_nothing_there` failed before.

**What is left** is a move that its member asked for and could have had, and that then fails. Four ways to hide the caps until it is done were worked through.

| Option | Why not |
|---|---|
| Mask the row with a number that the verdict's header shows | A verdict that reaches one or two holders is called off, and they show its header to anyone. The announcement on a replaced file is masked so, and `test_called_off_moves.py` shows that leak |
| Split the number among the holders, so that it takes k pieces | A verdict can be called off when three honest holders have it, and three liars have their pieces too: six, so k ≥ 7. One that is done may be on only four honest holders: k ≤ 4. With f liars this is 3 + f < k ≤ 7 − f, which holds for one liar at most. Even then a reader that hears four holders could not open the row |
| Decide first, and reveal in a later save | A mover that dies between the two leaves a name that nobody in the destination can open or mend, and a colleague's replaced file is already gone. That needs a person, which promise 9 forbids |
| Let whoever meets the mark finish the move, and never call it off | They would have to rule out rings and announce the heir, with caps that a reader lacks. Of two moves that make a ring, one must still lose. The mark's own save can also reach three holders and be dropped |

The last sentence holds for every save: `ln`, or a cap pasted into a file, can be read from three holders and still not be saved. So no design on this grid makes
giving a cap and deciding to give it one step. It stays among the known issues. `unshare` takes the caps back.

A later review proposed the third option again, since any writer of the source could reveal the caps. It was not built. The source is private in just the case that matters, so its only writer is the mover who died, and the colleague's replaced file would stay unavailable until that member returns.
