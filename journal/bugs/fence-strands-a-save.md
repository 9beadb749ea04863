# A fence left a rival's write on two holders, which blocked the file

**Found by** an independent tester of [the fences](shown-edit-dropped-after-new-holder.md), on real processes.

**How it showed.** With two of ten servers down, a slow edit to a fenced file ended as unknown, and the file could be neither read nor saved until one returned.
In a second case, two dead rivals had left their writes on three holders, and the file was never fenced.

**Cause.** Fencing stopped at eight, so the last two took the write. Six denials could not pass it over, and the fences refused it when it was sent again. And a holder that had any rival's version put up no fence.

**Fix.** Once four have fenced, the rest follow. A fence's refusal has a reason of its own, and four of those let the writer give its attempt up, as a full quota does.
Every holder may fence, and a reader discounts only those that hold one and the same rival version.

**Cost.** One more reason for a refusal, which release 0.4.0 takes for a passing failure.

**Tests.** The last three in `tests/simulation/test_fences.py`.
