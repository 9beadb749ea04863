"""An unsharing that visits each directory once, while members rearrange the tree. Can an old cap reach any of it after?

Something is *exposed* if an old cap leads to its key: all at the start, and whatever is put under something exposed.
The search tries every order of the unsharing's steps and of a few moves, each of which is checked at one moment and
at a later one takes effect, or fails after its destination has shown the key. A directory may be made, and the seal
lifted, at any time. An unsharing that is killed reports nothing, so only its successes are judged.
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound

RULES = {
    "born": "a directory is sealed from its first version on",
    "inherit": "a directory that is made in a sealed one is sealed too",
    "source": "nothing leaves a sealed directory either",
    "to-the-end": "a directory stays sealed until the whole tree is done",
    "list-after": "a directory is listed only once it has its fresh key",
    "still-holds": "an unsharing succeeds only if its seal still holds",
    "rival-lifts": "another unsharing lifts the seal of a directory that it copies",
}
OUTSIDE, TOP, MADE = "O", "T", "N"
TREE = {TOP: OUTSIDE, "A": TOP, "B": TOP, "f": "B", "g": OUTSIDE}
"""What lies where. Directories are capitals."""


class State(NamedTuple):
    parents: frozenset = frozenset(TREE.items())
    exposed: frozenset = frozenset("TABf")
    sealed: frozenset = frozenset()
    holds: bool = True
    tasks: frozenset = frozenset([("copy", TOP, OUTSIDE)])
    moving: tuple = ()
    """A move that has passed its check."""
    moves_left: int = 0

    def children(self, directory):
        return sorted(item for item, parent in self.parents if parent == directory)

    def tree(self, item):
        return frozenset([item]).union(*map(self.tree, self.children(item)))

    def placed(self, item, directory):
        after = self._replace(parents=frozenset((dict(self.parents) | {item: directory}).items()))
        return after._replace(exposed=self.exposed | after.tree(item)) if directory in self.exposed else after

    def copied(self, item):
        """It gets a fresh key, which ends any move of it, into it or out of it."""
        ends = self.moving and item in (*self.moving, dict(self.parents)[self.moving[0]])
        exposed = self.exposed if dict(self.parents)[item] in self.exposed else self.exposed - {item}
        return self._replace(exposed=exposed, moving=() if ends else self.moving)


def _unsharing(state, without):
    for task in sorted(state.tasks):
        (verb, item, parent), after = task, state._replace(tasks=state.tasks - {task})
        below = {("copy", child, item) for child in state.children(item)}
        if verb == "list":
            sealed = after.sealed - {item} if without == "to-the-end" else after.sealed
            yield task, after._replace(tasks=after.tasks | below, sealed=sealed)
        elif verb == "seal":
            yield task, after._replace(tasks=after.tasks | {("list", item, "")}, sealed=after.sealed | {item})
        elif (item, parent) not in state.parents:
            continue  # The unsharing fails aloud.
        elif item.islower():
            yield task, after.copied(item)
        elif without == "born":
            yield task, after.copied(item)._replace(tasks=after.tasks | {("seal", item, "")})
        else:
            then = {("list", item, "")}
            if without == "list-after":
                then = {("copy", child, item) for child in State().children(item)}
            yield task, after.copied(item)._replace(tasks=after.tasks | then, sealed=after.sealed | {item})


def _members(state, without):
    parents = dict(state.parents)
    directories = [OUTSIDE, *sorted(filter(str.isupper, parents))]
    yield ("lift",), state._replace(holds=False)
    if state.moving:
        item, directory = state.moving
        if directory not in state.tree(item):
            moved = state.placed(item, directory)._replace(moving=())
            yield ("move", item, directory), moved
            yield ("fail", item, directory), moved._replace(parents=state.parents)
    for directory in directories:
        is_sealed = state.holds and directory in state.sealed
        if MADE not in parents:
            sealed = state.sealed | {MADE} if is_sealed and without != "inherit" else state.sealed
            yield ("mkdir", directory), state.placed(MADE, directory)._replace(sealed=sealed)
        if is_sealed:
            rival = state.copied(directory)._replace(sealed=state.sealed - {directory}, holds=without == "rival-lifts")
            yield ("unshare", directory), rival
        elif state.moves_left and not state.moving:
            for item in sorted(parents.keys() - {TOP}):
                if state.holds and parents[item] in state.sealed and without != "source":
                    continue
                checked = state._replace(moving=(item, directory), moves_left=state.moves_left - 1)
                yield ("check", item, directory), checked


def exhaust_unsharing(moves, without=""):
    """Breadth first. `saves` counts the states in which the unsharing reports success."""
    start = State(moves_left=moves)
    visited, queue, successes = {start}, deque([(start, None)]), 0
    while queue:
        state, path = queue.popleft()
        if not state.tasks:
            if state.holds or without == "still-holds":
                successes += 1
                if state.exposed & state.tree(TOP):
                    return Result(len(visited), successes, "an old cap works", unwound(path))
            continue
        for step, after in *_unsharing(state, without), *_members(state, without):
            if after not in visited:
                visited.add(after)
                queue.append((after, (path, step)))
    return Result(len(visited), successes)
