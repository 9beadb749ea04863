# A read showed a twin, and a writer that had claimed earlier built on the other

**Found by** an independent tester of the core, on real processes, with a copied device folder and no server fault.

**How it showed.** One copy gave up its own attempt for the other's, and paused. The holders judged its attempt the winner, and reads showed it. Its write then dropped it.

**Cause.** A rival chooses once, from the answers to its claim, and may write at any later time. Readers trusted verdicts that came after it. A random search with such a rival
dropped a shown version in 96 of 1,000 schedules, half of them with a rival that was no copy. There the higher twin won on the denials of holders that knew neither, and that later backed the lower.

**Fix.** A denial decides between twins only if its holder had another twin first. Demanding the very twin that would win blocked four racing copies while three holders were away. A verdict counts for a reader only if its holder has no rival's claim, or eight have
[fenced](shown-edit-dropped-after-new-holder.md) the winner. Holders ask about twins after 3 s, not 10.

That hid a confirmed file from readers when three liars put up no fence, which the audit's `twins_and_liars` caught. So a writer now waits for every holder before it gives
up its own attempt, and keeps it if the holders would choose it. The highest twin, if four had it first, then needs no fence.

**What is left.** A copy that cannot reach three holders still gives up a twin that it finds on fewer than four. If those three are dead, waiting would block the file. If they are
only cut off and have the twin, readers may show it. The answers are the same, and the readers need never see the other twin.

**Cost.** A twin that won narrowly, and whose rival has claimed and stopped, is unavailable for some seconds, and while fewer than eight holders are up.

**Tests.** `tests/protocol/test_three_twins.py`, with `model/triplets.py`. The case that is left is an expected failure there.
