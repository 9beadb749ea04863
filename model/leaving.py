"""Leavers that have a saved version, whose successors have only an unconfirmed later one and so cannot take it.

Such a leaver goes once seven holders show that the later version stays, as in `server/repair/surplus.py`. Each honest
slot knew that version in time, or got it late, after a rival's claim, or lacks it. Readers pass it over if seven
did not know it in time, and then need the saved one. Three holders say whatever harms most, and have no shares.
Slots move any number of times. Twins are left to `twins.py`.

| Failure | Meaning |
|---|---|
| lost | Readers may need the saved version, and it has fewer than three honest shares |
| stuck | Every honest slot knew the later version in time, and a leaver still waits |
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound

HONEST, LIARS, NEEDED, QUORUM = 7, 3, 3, 7
LACKING, LATE, IN_TIME = range(3)
RULES = {
    "passing": "a version that stays ends the wait",
    "seven": "it takes seven to show that",
    "in-time": "copies that came after a claim do not count",
    "inherited": "a successor answers as its slot would have",
}


class Slot(NamedTuple):
    knew: int = LACKING
    has_saved: bool = True
    """Its holder does, or else a leaver that waits."""
    is_waiting: bool = False


class State(NamedTuple):
    slots: tuple = (Slot(),) * HONEST
    is_claimed: bool = False

    def count(self, *kinds):
        return sum(slot.knew in kinds for slot in self.slots)


def _steps(state, without):
    showing = LIARS + state.count(IN_TIME, *[LATE] * (without == "in-time"))
    stays = without != "passing" and showing >= QUORUM - (without == "seven")
    yield "claim", state._replace(is_claimed=True)
    for at, slot in enumerate(state.slots):
        changes = {}
        if slot.knew == LACKING:
            changes["deliver"] = slot._replace(knew=LATE if state.is_claimed else IN_TIME)
        elif not slot.is_waiting:
            knew = LATE if without == "inherited" and state.is_claimed else slot.knew
            changes["move"] = slot._replace(knew=knew, is_waiting=slot.has_saved)
        elif stays:
            changes["leave"] = slot._replace(has_saved=False, is_waiting=False)
        for step, after in changes.items():
            yield step, state._replace(slots=tuple(sorted((*state.slots[:at], after, *state.slots[at + 1 :]))))


def exhaust_leaving(without=""):
    """Breadth first. `saves` counts the steps in which a leaver goes."""
    visited, queue, left = {State()}, deque([(State(), None)]), 0
    while queue:
        state, path = queue.popleft()
        steps = list(_steps(state, without))
        left += (leaving := sum(step == "leave" for step, _ in steps))
        if LIARS + state.count(LACKING, LATE) >= QUORUM and sum(slot.has_saved for slot in state.slots) < NEEDED:
            return Result(len(visited), left, "lost", unwound(path))
        if state.count(IN_TIME) == HONEST and any(slot.is_waiting for slot in state.slots) and not leaving:
            return Result(len(visited), left, "stuck", unwound(path))
        for step, after in steps:
            if after not in visited:
                visited.add(after)
                queue.append((after, (path, step)))
    return Result(len(visited), left)
