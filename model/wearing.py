"""Disks that are swapped one at a time, while saves fail. Run it with `python -m model.wearing`.

Version 0 is saved, and every later one replaces the whole content of a version that could be read when it was signed.
Its writer may die at any moment, so it reaches any servers or none. A disk is swapped only once repair has nothing left
to do. Some version must then always have enough shares. See rules 1 and 7 of `protocol/file/accept.py`.

One more server may lie: it supplies a share of any version or withholds it, and acknowledges anything. Writers can then
build on a version that the honest ones cannot rebuild. Repair goes by what it gets, and not by what is offered.
"""

from typing import NamedTuple

SERVERS, NEEDED, WRITES = 4, 2, 3
RULES = {
    "parent": "a new disk takes a write only once it has caught up",
    "unsaved": "even if the parent is not known to be saved, since the saved one may have been freed for it",
    "repair-first": "a parent is given up only once repair has brought the newest version that can be had",
}
LIARS_RULES = {"fetched": "a version that is only offered does not end the repair of older ones"}


class State(NamedTuple):
    parents: tuple = (None,)
    disks: tuple = ((0,),) * SERVERS
    """The versions on each, oldest first. Disks are alike, so they are kept in order."""

    def can_get(self, version, liars=0):
        return sum(version in disk for disk in self.disks) + liars >= NEEDED

    def newest(self):
        return max(filter(self.can_get, range(len(self.parents))))

    def is_repaired(self, disk):
        return max(disk, default=-1) >= self.newest()

    def with_disk(self, at, disk):
        return self._replace(disks=tuple(sorted((*self.disks[:at], disk, *self.disks[at + 1 :]))))


def takes(state, disk, version, without):
    """A disk that has a version has caught up. It may have missed later ones, but has lost no share of them."""
    parent = state.parents[version]
    is_excused = without == "parent" or (without == "unsaved" and parent)
    is_given_up = not state.can_get(parent) and (state.is_repaired(disk) or without == "repair-first")
    return version > max(disk, default=0) and (disk or is_given_up or is_excused)


def successors(state, without, liars):
    versions, newest = range(len(state.parents)), state.newest()
    offered = [version for version in versions if state.can_get(version, liars)]
    if len(versions) <= WRITES:
        yield from (state._replace(parents=(*state.parents, base)) for base in offered)
    is_repaired = all(map(state.is_repaired, state.disks)) or (without == "fetched" and offered[-1] > newest)
    for at, disk in enumerate(state.disks):
        yield from (state.with_disk(at, (*disk, one)) for one in versions[1:] if takes(state, disk, one, without))
        yield from (state.with_disk(at, (*disk, one)) for one in offered if newest <= one > max(disk, default=-1))
        if newest in disk and sum(other[-1:] == (newest,) for other in state.disks) >= SERVERS - 1:
            yield state.with_disk(at, disk[disk.index(newest) :])
        if is_repaired:
            yield state.with_disk(at, ())


def exhaust(without="", liars=0):
    """How many states were seen, and what went wrong."""
    reached = {State()}
    edge = set(reached)
    while edge := {after for state in edge for after in successors(state, without, liars)} - reached:
        reached |= edge
        if any(not any(map(state.can_get, range(len(state.parents)))) for state in edge):
            return len(reached), "no version has enough shares"
    return len(reached), ""


if __name__ == "__main__":
    print("with every rule", *exhaust(liars=1))
    for rule in RULES | LIARS_RULES:
        print(f"without {rule}", *exhaust(rule, liars=1))
