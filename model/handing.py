"""One earlier version while a group's slots move. Does a former holder free it, or leave, too soon or never?

Each slot that moves has a giver, which has its share, and a new holder, which fetches that from any three that are in
reach. Some givers leave for good as soon as nothing is owed. Others have swapped slots, and can fetch only once they
have freed their old share. Any of the leavers may be out of reach at any time. Up to three new holders lie: they store
nothing, and say that they have it whole. The search uses the product's own rule, `handing.fate`.

| Failure | Meaning |
|---|---|
| lost | Fewer than four honest servers have shares, so nobody could vouch for the version |
| stuck | With every server in reach, some giver waits for ever |

A new holder may first have its share as a current version, which an unconfirmed save replaces without keeping it. One
that says that the version has given way is like a liar, since the allowance is a reason to lose it. But an honest one
says so too if it has not heard of a lowered quota, which the giver remembers.
"""

from collections import deque
from functools import cache
from itertools import product
from typing import NamedTuple

from model.search import Result, unwound
from tenfold.protocol.file.handing import Custody, Fate, Spread, fate, firm_shares, understood

SLOTS, LIARS, NEEDED = 10, 3, 3

MISTAKES = {
    "done": lambda *_, **__: Fate.FREED,
    "six": lambda custody, spread, **more: fate(custody, spread._replace(firm=spread.firm + 1), **more),
    "silence": lambda custody, spread, **more: fate(custody, spread._replace(silent=0), **more),
    "never": lambda custody, spread, **more: fate(custody, spread._replace(firm=0), **more),
    "current": lambda custody, spread, **more: fate(custody, spread, **more | {"is_current": True}),
    "early": lambda custody, spread, **more: Fate.FREED if custody is Custody.EARLY else fate(custody, spread, **more),
}
MISCOUNTS = {
    "only seated": lambda giver, holders, whole: firm_shares(b"\xff", holders, whole),
    "each other": lambda giver, holders, whole: firm_shares(b"", holders, whole),
}


class State(NamedTuple):
    seated: int
    """The honest holders that have their own shares."""
    waiting: int
    """The leavers whose honest successors lack theirs."""
    swapping: int
    deceived: int
    """The leavers whose successors lie."""
    covered: int = 0
    """Those whose successors have fetched theirs."""
    empty: int = 0
    """The honest holders that lack theirs, and have no giver."""
    freeing: int = 0
    """The swappers that have their proof, and still list the version."""

    def plus(self, **changes):
        return self._replace(**{name: getattr(self, name) + change for name, change in changes.items()})


@cache
def _firm(count, seated, swapping, freeing):
    """What the lowest swapper without a proof counts. Higher ones count no more, so they get theirs in this order."""
    holders, ring = [bytes([slot]) for slot in range(SLOTS)], swapping + freeing
    whole = {holders[slot]: (slot + 1) % ring if slot < ring else slot for slot in range(ring + seated)}
    del whole[holders[freeing]]
    return count(holders[freeing], holders, whole)


def _steps(state, liars, rule, count, remembers):
    leavers = state.waiting + state.deceived + state.covered
    for silent in range(leavers + 1):
        spread = Spread(state.seated + liars, state.seated + state.swapping + state.freeing + leavers - silent, silent)
        if spread.listed - state.covered >= NEEDED:
            yield "fetch", state.plus(waiting=-1, covered=1, seated=1)
            yield "fetch", state.plus(empty=-1, seated=1)
        for custody, after in (
            (Custody.WHOLE, state.plus(covered=-1)),
            (Custody.WHOLE, state.plus(deceived=-1)),
            (Custody.GAVE_WAY, state.plus(deceived=-1)),
            (Custody.CURRENT, state.plus(waiting=-1, empty=1)),
            (Custody.EARLY, state.plus(waiting=-1, empty=1)),
            (Custody.LACKING, state.plus(waiting=-1, empty=1)),
            (Custody.NO_ROOM, state.plus(waiting=-1, empty=1)),
            (understood(Custody.GAVE_WAY, has_former_quota=remembers), state.plus(waiting=-1, empty=1)),
        ):
            if silent < leavers and rule(custody, spread, is_current=False, has_other_slot=False) is not Fate.OWED:
                yield "leave", after
        if state.swapping:
            spread = spread._replace(firm=_firm(count, spread.firm, state.swapping, state.freeing))
            if rule(Custody.SWAPPING, spread, is_current=False, has_other_slot=True) is Fate.FREED:
                yield "prove", state.plus(swapping=-1, freeing=1)
    yield "free", state.plus(freeing=-1, empty=1)


def exhaust_handing(rule=fate, counting=firm_shares, *, remembers=True):
    """Breadth first. `saves` counts the steps in which a giver is done."""
    count = done = 0
    for liars, waiting, swapping in product(range(LIARS + 1), range(SLOTS + 1), range(SLOTS + 1)):
        start = State(SLOTS - liars - waiting - swapping, waiting, swapping, liars)
        visited, queue = {start}, deque([(start, None)] * (start.seated >= 0))
        while queue:
            state, path = queue.popleft()
            steps = [one for one in _steps(state, liars, rule, counting, remembers) if min(one[1]) >= 0]
            if state.seated + state.waiting + state.swapping + state.deceived <= LIARS:
                return Result(count, done, "lost", unwound(path))
            if not steps and state.seated + liars < SLOTS:
                return Result(count, done, "stuck", unwound(path))
            done += sum(step != "fetch" for step, _ in steps)
            queue += ((after, (path, step)) for step, after in dict.fromkeys(steps) if after not in visited)
            visited.update(after for _, after in steps)
        count += len(visited)
    return Result(count, done)
