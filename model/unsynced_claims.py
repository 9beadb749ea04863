"""Could a holder grant a claim without waiting for its disk? Run it with `python -m model.unsynced_claims`.

One writer has a standing claim, and sends version OLD. Another claims a higher number, and builds on OLD only if a
grant shows it. A holder keeps a grant in memory, having recorded earlier a *horizon* above every number that it would
grant so. After a power cut it must behave as if it had granted the horizon: that is its *fence*.

One holder's data folder may also be lost, or go back to before its horizon. If its key folder shows that, it catches up
like a new holder. Losing the key folder alone changes nothing here, unless the log is in it, which is the same case.

The search finds every state of four holders with a quorum of three. It shows that this is safe, and that each of the
rules is needed. It also finds the price, in `is_unsettled`. `journal/one-sync-a-round.md` says why servers still wait
for the disk.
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
    "noted": "a horizon counts only once both folders have it, so that neither can lose it unseen",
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


def restores(state: State, without: str) -> Iterator[State]:
    """A power cut, after which one holder's data folder is from before its horizon. If it sees that, `steps` has it."""
    for at, holder in enumerate(state if without == "noted" else ()):
        if not (holder.synced or holder.fence or holder.has_old):
            yield tuple(sorted((*state[:at], *state[at + 1 :], holder._replace(horizon=False, claim=False))))


def is_unsettled(state: State) -> bool:
    """All have acknowledged OLD and no rival has claimed, yet no reader may take it for settled. Today any would."""
    is_unrivalled = all(holder.acknowledged and not (holder.claim or holder.granted) for holder in state)
    return is_unrivalled and sum(not holder.fence for holder in state) < QUORUM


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


def reachable(without: str = "") -> list[State]:
    states = [(Holder(),) * HOLDERS]
    seen = set(states)
    for state in states:
        new = {*steps(state, without), *restores(state, without)} - seen
        seen |= new
        states += new
    return states


def search(without: str = "") -> tuple[int, list[str]]:
    """How many states there are, and the kinds of fault among them."""
    states = reachable(without)
    return len(states), sorted({fault(state, without) for state in states} - {""})


if __name__ == "__main__":
    for rule in "", *RULES:
        count, faults = search(rule)
        print(f"without {rule:8}" if rule else "with every rule ", f"{count:8,} states:", "; ".join(faults) or "safe")
    print(sum(map(is_unsettled, reachable())), "states leave a version unsettled that is settled today")
