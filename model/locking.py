"""Would a second round among the holders end what `fencing.py` leaves? Run it with `python -m model.locking`.

A holder *locks* the unfinished version once it has seen seven fences, and a read needs seven locks. A later writer
keeps the version on four locks, takes the rival's on seven answers without one, and otherwise waits.

That is safe with three liars and any number of holders that missed the fence, and ten answers always decide. But it
rests on a fenced holder's never taking the rival's version, not even from repair. Honest holders that a race has split
can then show neither version to a read cap, until somebody saves. The product does not use it.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from model.fencing import FENCED, HOLDERS, LIARS, QUORUM, RIVAL, WAIT


class World(NamedTuple):
    """How many honest holders have locked, only fenced, and taken the rival's version, and how many lie."""

    locks: int
    fences: int
    rivals: int
    liars: int

    def required(self) -> set[str]:
        return {one for one, count in ((FENCED, self.locks), (RIVAL, self.rivals)) if count + self.liars >= QUORUM}

    def answers(self) -> Iterator[tuple[int, int]]:
        """With a lock, and without."""
        counts = self.locks, self.fences + self.rivals, self.liars, self.liars
        for locks, others, *lies in product(*(range(count + 1) for count in counts)):
            if sum(lies) <= self.liars and locks + others + sum(lies) >= QUORUM:
                yield locks + lies[0], others + lies[1]


def worlds(*, repair_crosses_fences: bool) -> Iterator[World]:
    for liars, locks, fences in product(range(LIARS + 1), range(HOLDERS + 1), range(HOLDERS + 1)):
        if (rivals := HOLDERS - liars - locks - fences) >= 0 and (not locks or locks + fences + liars >= QUORUM):
            yield World(locks, fences, rivals, liars)
            if repair_crosses_fences and rivals + liars > LIARS:
                yield World(locks, 0, rivals + fences, liars)


def rule(locks: int, others: int) -> str:
    return FENCED if locks > LIARS else RIVAL if others >= QUORUM else WAIT


def unsafe(*, repair_crosses_fences: bool) -> list[World]:
    return [
        world
        for world in worlds(repair_crosses_fences=repair_crosses_fences)
        if any(rule(*heard) != WAIT and world.required() - {rule(*heard)} for heard in world.answers())
    ]


def unreadable(*, repair_crosses_fences: bool) -> list[int]:
    """The numbers of fences among ten honest holders with which neither version ever reaches seven."""
    splits = ((fences, HOLDERS - fences) for fences in range(HOLDERS + 1))
    return [
        fences
        for fences, rivals in splits
        if max(fences, rivals) < QUORUM and not (repair_crosses_fences and rivals > LIARS)
    ]


if __name__ == "__main__":
    for crosses in False, True:
        print(f"repair {'crosses' if crosses else 'respects'} fences:", end=" ")
        print(f"{len(unsafe(repair_crosses_fences=crosses))} unsafe worlds,", end=" ")
        print(f"unreadable with {unreadable(repair_crosses_fences=crosses)} fences")
