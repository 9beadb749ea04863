"""The second round among the holders, which ends what `fencing.py` leaves. Run it with `python -m model.locking`.

An unfinished version lies beneath a rival's claim, and the rival's write leaves it out. The search tries every order
of the honest holders' steps. Up to three liars tell each asker whatever suits, and acknowledge everything.

A holder fences the version or takes the rival's write. It locks on seven fences unless it has heard of that write, and
on four locks in any case. Once all ten have heard of the write and none has locked, a fenced holder may take it too.
A read shows the version on seven locks, and seven acknowledgements save the rival's. A later writer keeps the version
on four locks, may take the rival's on seven answers without one, and otherwise waits.
"""

from collections.abc import Iterator
from typing import NamedTuple

from model.fencing import HOLDERS, LIARS, QUORUM

BUGS = "six locks show it", "four copies cross a fence", "nine may cross", "hearsay bars no lock", "fences never move"


class World(NamedTuple):
    """How many honest holders are in each state. `heard` have fenced, and know of the rival's write."""

    idle: int
    fenced: int = 0
    heard: int = 0
    locked: int = 0
    rivals: int = 0
    may_cross: bool = False
    """Some holder has had the answers that let it move its fence, and may act on them at any time."""

    def step(self, before: str, after: str) -> Iterator["World"]:
        if getattr(self, before):
            yield self._replace(**{before: getattr(self, before) - 1, after: getattr(self, after) + 1})


def steps(world: World, liars: int, bug: str) -> Iterator[World]:
    yield from world.step("idle", "fenced")
    yield from world.step("idle", "rivals")
    if world.rivals + liars > LIARS:
        yield from world.step("fenced", "heard")
    # Answers may be old, so a fence counts although its holder has since moved it.
    has_seven = world.fenced + world.heard + world.locked + world.rivals * world.may_cross + liars >= QUORUM
    if has_seven:
        yield from world.step("fenced", "locked")
    if world.locked + liars > LIARS or (has_seven and bug == "hearsay bars no lock"):
        for state in "idle", "fenced", "heard":
            yield from world.step(state, "locked")
    needed = {"four copies cross a fence": LIARS + 1, "nine may cross": HOLDERS - 1, "fences never move": HOLDERS + 1}
    if world.heard + world.rivals + liars >= needed.get(bug, HOLDERS):
        yield world._replace(may_cross=True)
    if world.may_cross:
        yield from world.step("heard", "rivals")


def fault(world: World, liars: int, bug: str) -> str:
    is_shown = world.locked + liars >= QUORUM - (bug == "six locks show it")
    is_saved = world.rivals + liars >= QUORUM
    if is_shown and HOLDERS - world.locked >= QUORUM:
        return "a writer drops what a read has shown"
    if is_saved and world.locked + liars > LIARS:
        return "a writer drops the rival's save"
    is_last = all(after == world for after in steps(world, liars, bug))
    return "ten honest holders do not decide" if is_last and not (liars or is_shown or is_saved) else ""


def failure(bug: str = "") -> str:
    for liars in range(LIARS + 1):
        seen, left = set(), [World(HOLDERS - liars)]
        while left:
            if (world := left.pop()) not in seen:
                seen.add(world)
                if found := fault(world, liars, bug):
                    return f"{found}, with {liars} liars: {world}"
                left += steps(world, liars, bug)
    return ""


if __name__ == "__main__":
    for one in "", *BUGS:
        print(f"{one or 'the rules':26} {failure(one) or 'ok'}")
