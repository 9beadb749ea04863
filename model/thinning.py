"""The repair of a file's earlier versions while some of them give way. Do all holders end with the right list?

A file is saved a few times, and keeps only two earlier versions. Ten holders act in four blocks of 4, 3, 2 and 1. Up to
three holders miss each save. A holder thins its list whenever it likes, by the ranks that follow from what it has, and
adopts versions that four others list. Up to three disks are emptied at once, after a repair has ended. Three of those
who answer may also claim to have any saved version, which they then do not send. The search tries every order of that.

| Failure | Meaning |
|---|---|
| dropped | A holder drops a version that one who had missed nothing would keep |
| thin | All work has ended, and some holder lacks such a version |
| chased | A holder fetches a version that it would drop at once, so that its repair need never end |
| unreadable | A reader lists a version that fewer than three holders have |
"""

from collections import deque
from functools import cache
from itertools import combinations, pairwise
from typing import NamedTuple

from model.search import Result, unwound

MOST = 2
BLOCKS = 4, 3, 2, 1
FEW = (), (1,), (2,), (3,), (2, 3)
"""The sets of blocks that have at most three holders."""
NEEDED, VOUCHED, QUORUM = 3, 4, 7
RULES = {
    "periods": "a version ranks by the longest period whose end it saw, not by how long it lasted",
    "displacing": "a holder adopts a version even if its list is full",
    "staying": "it adopts none that is too many among all that it knows of",
    "remnants": "a reader passes over a version that is too many, if fewer than seven list it",
}


class State(NamedTuple):
    lists: tuple = (frozenset(),) * len(BLOCKS)
    """A version is the time of its save."""
    saves: int = 1
    losses_left: int = 0

    def count(self, version):
        return sum(size for size, own in zip(BLOCKS, self.lists, strict=True) if version in own)

    def having(self, blocks, versions):
        return self._replace(lists=tuple(versions if at in blocks else own for at, own in enumerate(self.lists)))


@cache
def _surplus(versions, current, without):
    spans = pairwise([*sorted(versions), current])
    ranks = sorted((end - start if without == "periods" else (start ^ end).bit_length(), start) for start, end in spans)
    return frozenset(version for _, version in ranks[:-MOST])


def _upkeep(state, saved, current, without):
    vouched = frozenset(version for version in saved if state.count(version) >= VOUCHED)
    claimable = [version for version in saved - vouched if state.count(version)]
    for block, own in enumerate(state.lists):
        if surplus := _surplus(own, current, without):
            yield ("drop", block, surplus), state.having([block], own - surplus)
        if without == "displacing" and len(own) >= MOST:
            continue
        for version in sorted(vouched - own):
            # More claims only make more versions too many, so the liars make them all.
            if without == "staying" or version not in _surplus(own.union(vouched, claimable), current, without):
                yield ("adopt", block, version), state.having([block], own | {version})


def _steps(state, times, without):
    """Each with the failure that it shows, if any."""
    saved, current = frozenset(times[: state.saves - 1]), times[state.saves - 1]
    due, listed = saved - _surplus(saved, current, without), frozenset(filter(state.count, saved))
    if without != "remnants":
        listed -= {version for version in _surplus(listed, current, without) if state.count(version) < QUORUM}
    yield ("list",), state, "unreadable" * any(state.count(version) < NEEDED for version in listed)
    for step, after in (upkeep := list(_upkeep(state, saved, current, without))):
        kind, block, what = step
        if kind == "drop":
            yield step, after, "dropped" * bool(what & due)
        else:
            yield step, after, "chased" * (what in _surplus(after.lists[block], current, without))
    if not upkeep:
        yield ("rest",), state, "thin" * any(own != due for own in state.lists)
    if state.losses_left and all(step[0] != "adopt" for step, _ in upkeep):
        for blocks in FEW[1:]:
            yield ("empty", blocks), state.having(blocks, frozenset())._replace(losses_left=state.losses_left - 1), ""
    for blocks in FEW if state.saves < len(times) else ():
        lists = tuple(own if at in blocks else own | {current} for at, own in enumerate(state.lists))
        yield ("save over a version that these missed", blocks), State(lists, state.saves + 1, state.losses_left), ""


def exhaust_thinning(saves, moments, losses, without=""):
    """Breadth first, for every choice of the saves' times among so many moments. The result counts the adoptions."""
    count = adoptions = 0
    for times in combinations(range(moments), saves):
        visited, queue = {start := State(losses_left=losses)}, deque([(start, None)])
        while queue:
            state, path = queue.popleft()
            for step, after, failure in _steps(state, times, without):
                adoptions += step[0] == "adopt"
                if failure:
                    return Result(count, adoptions, failure, (times, *unwound((path, step))))
                if after not in visited:
                    visited.add(after)
                    queue.append((after, (path, step)))
        count += len(visited)
    return Result(count, adoptions)
