"""The second round among the holders, which ends what `fencing.py` leaves. Run it with `python -m model.locking`.

An unfinished version lies beneath a rival's claim, and the rival's write leaves it out. The search tries every order
of the honest holders' steps. Up to three liars tell each asker whatever suits, and acknowledge everything.

A holder fences the version or takes the rival's write. It locks on seven fences unless it has heard of that write, and
on four locks in any case. Once all ten have heard of the write and none has locked, a fenced holder may take it too.
A read shows the version on seven locks, and seven acknowledgements save the rival's. A later writer keeps the version
on four locks, may take the rival's on seven answers without one, and otherwise waits.

During an upgrade a writer may be of release 0.7.0, which heeds no lock and builds on any write that three offer. So the
first lock needs eight fences, or seven and four holders that knew the version in time. That survives no liar, as in
that release, and it leaves ten honest holders undecided if exactly three have taken the rival's write.
"""

from collections.abc import Iterator
from typing import NamedTuple

from model.fencing import HOLDERS, LIARS, NEEDED_SHARES, QUORUM

BUGS = "six locks show it", "four copies cross a fence", "nine may cross", "hearsay bars no lock", "fences never move"
UPGRADE_BUGS = "seven fences do", "three sure holders do"
OLD_WRITER_DROPS = "a writer of release 0.7.0 drops what a read has shown"
UNDECIDED = "ten honest holders do not decide"


class World(NamedTuple):
    """How many honest holders are in each state. `heard` have fenced, and know of the rival's write."""

    idle: int
    fenced: int = 0
    heard: int = 0
    locked: int = 0
    rivals: int = 0
    may_cross: bool = False
    """Some holder has had the answers that let it move its fence, and may act on them at any time."""
    sure: int = 0
    """So many knew the version in time. The rival writes only if seven have denied it."""
    is_upgrading: bool = False

    @property
    def has_rival(self) -> bool:
        return HOLDERS - self.sure >= QUORUM

    def step(self, before: str, after: str) -> Iterator["World"]:
        if getattr(self, before):
            yield self._replace(**{before: getattr(self, before) - 1, after: getattr(self, after) + 1})


def steps(world: World, liars: int, bug: str) -> Iterator[World]:
    yield from world.step("idle", "fenced")
    if world.has_rival:
        yield from world.step("idle", "rivals")
    if world.rivals + liars > LIARS:
        yield from world.step("fenced", "heard")
    # Answers may be old, so a fence counts although its holder has since moved it.
    fences = world.fenced + world.heard + world.locked + world.rivals * world.may_cross + liars
    has_seven, is_sure = fences >= QUORUM, world.sure + liars > LIARS - (bug == "three sure holders do")
    binds_old_writers = is_sure or fences > HOLDERS - NEEDED_SHARES or bug == "seven fences do"
    if has_seven and (binds_old_writers or not world.is_upgrading):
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
    if is_shown and world.is_upgrading and world.has_rival and world.rivals + liars >= NEEDED_SHARES:
        return OLD_WRITER_DROPS
    is_last = all(after == world for after in steps(world, liars, bug))
    return UNDECIDED if is_last and not (liars or is_shown or is_saved) else ""


def faults(liars: int, bug: str = "", *, is_upgrading: bool = False) -> Iterator[tuple[str, World]]:
    seen = set()
    left = [World(HOLDERS - liars, sure=sure, is_upgrading=is_upgrading) for sure in range(HOLDERS - liars + 1)]
    while left:
        if (world := left.pop()) not in seen:
            seen.add(world)
            if found := fault(world, liars, bug):
                yield found, world
            left += steps(world, liars, bug)


def failure(bug: str = "") -> str:
    found = (f"{one}, with {liars} liars: {world}" for liars in range(LIARS + 1) for one, world in faults(liars, bug))
    return next(found, "")


if __name__ == "__main__":
    for one in "", *BUGS:
        print(f"{one or 'the rules':26} {failure(one) or 'ok'}")
    for one, liars in ("", 0), ("", 1), *((bug, 0) for bug in UPGRADE_BUGS):
        print(f"upgrading, {one or f'{liars} liars'}:", sorted(dict(faults(liars, one, is_upgrading=True))))
