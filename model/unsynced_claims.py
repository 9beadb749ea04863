"""Could a holder grant a claim without waiting for its disk? Run it with `python -m model.unsynced_claims`.

One writer has a standing claim, and sends version OLD. Another claims a higher number, and builds on OLD only if a
grant shows it. A holder keeps a grant in memory, having recorded earlier a *horizon* above every number that it would
grant so. After a power cut it must behave as if it had granted the horizon: that is its *fence*.

The search finds every state of four holders with a quorum of three. It shows that this is safe, and that each of the
rules is needed. `journal/half-the-work.md` says why servers still wait for the disk.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

HOLDERS, QUORUM = 4, 3

RULES = {
    "horizon": "a holder grants without a sync only below a horizon that is on its disk",
    "fence": "after a power cut, it acknowledges no version below its horizon, of any file",
    "report": "it tells readers so, who then do not count its copy as an acknowledgement",
    "inherit": "a server that takes over a slot takes over its sources' fences",
}


class Holder(NamedTuple):
    horizon: bool = False
    claim: bool = False
    """It has the claim, in memory at least."""
    synced: bool = False
    fence: bool = False
    has_old: bool = False
    acknowledged: bool = False
    granted: bool = False
    """The claimant has a grant from it that does not show OLD. This and `acknowledged` are messages already sent."""


State = tuple[Holder, ...]


def steps(state: State, without: str) -> Iterator[State]:
    for at, holder in enumerate(state):
        others = state[:at] + state[at + 1 :]
        changes = [holder._replace(horizon=True), holder._replace(synced=holder.claim)]
        if not holder.fence and (holder.horizon or without == "horizon"):
            changes.append(holder._replace(claim=True, granted=holder.granted or not holder.has_old))
        promised = holder.claim or (holder.fence and without != "fence")
        changes.append(holder._replace(has_old=True, acknowledged=holder.acknowledged or not promised))
        changes.append(holder._replace(claim=holder.synced, fence=holder.fence or holder.horizon))
        yield from (tuple(sorted((*others, changed))) for changed in changes)
        # The slot's earlier grant counts only if its writer had a quorum before the view changed.
        if sum(holder.granted for holder in state) >= QUORUM and not holder.acknowledged:
            claim, fence = any(h.claim for h in others), any(h.fence for h in others) and without != "inherit"
            yield tuple(sorted((*others, Holder(False, claim, claim, fence, granted=holder.granted))))


def fault(state: State, without: str) -> str:
    if sum(holder.granted for holder in state) < QUORUM:
        return ""
    # The claimant has built on the version before OLD, so its own will replace that.
    if sum(holder.acknowledged for holder in state) >= QUORUM:
        return "a confirmed version is dropped"
    for heard in combinations(state, QUORUM):
        if all(h.has_old and not h.claim and not (h.fence and without != "report") for h in heard):
            return "a version that was read as settled is dropped"
    return ""


def search(without: str = "") -> tuple[int, list[str]]:
    """How many states there are, and the kinds of fault among them."""
    states = [(Holder(),) * HOLDERS]
    seen = set(states)
    for state in states:
        new = set(steps(state, without)) - seen
        seen |= new
        states += new
    return len(states), sorted({fault(state, without) for state in states} - {""})


if __name__ == "__main__":
    for rule in "", *RULES:
        count, faults = search(rule)
        print(f"without {rule:8}" if rule else "with every rule ", f"{count:8,} states:", "; ".join(faults) or "safe")
