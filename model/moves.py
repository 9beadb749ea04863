"""Moves between directories that race each other, removals and readers. Has everything exactly one name, always?

A command is a generator, each step of which reads or saves one file. The search tries every order of those steps. It
checks every state on the way, and a command may take no further step from any, so that covers a kill at each step.
"""

from collections import deque
from functools import cache, partial
from typing import NamedTuple

from model.search import Result

RULES = {
    "both-rows": "the verdict is given only once both rows have the ticket",
    "call-off": "whoever changes a row with a ticket first gives a verdict",
    "first-stands": "the first verdict stands",
    "kept": "a verdict outlasts its rows",
    "mark-first": "a directory's move looks for a ring only after it has marked the destination",
    "rivals": "that search also follows the rows of open moves, or calls off those that are veiled",
    "lost": "a verdict that may be on lost disks does not pass for an open one",
    "number": "a verdict counts only for the ticket whose number it shows",
}
TOP = "/"
OPEN, DONE, OFF, LOST = "open", "done", "off", "lost"


class Row(NamedTuple):
    """Without a ticket, it counts as `before`. An empty string stands for no name."""

    before: str = ""
    after: str = ""
    ticket: tuple = ()
    """The key of the verdict's file, and a number."""
    is_veiled: bool = False
    """Until the move is done, it shows only whether `after` is a directory."""


class Case(NamedTuple):
    names: dict
    """What each path leads to. A path is a directory and a name, of one letter each. Directories are capitals."""
    commands: tuple
    loses_verdicts: bool = False
    reuses_keys: bool = False
    """As a revived directory may: every move's key has been used before, by one that was done."""


_FILES = {"/a": "A", "/b": "B", "/c": "C", "Ax": "f", "By": "g"}
CASES = {
    "rivals for a source": Case(_FILES, ("mv Ax Bx", "mv Ax Cx", "get Ax")),
    "rivals for a name": Case(_FILES, ("mv Ax Cz", "mv By Cz", "get Cz")),
    "onto each other": Case(_FILES, ("mv Ax By", "mv By Ax", "get By")),
    "there and back": Case(_FILES, ("mv Ax Bx", "mv Bx Ax", "get Ax")),
    "removals": Case(_FILES, ("mv Ax By", "rm Ax", "rm By")),
    "a ring of two": Case(_FILES, ("mv /a Ba", "mv /b Ab")),
    "a veiled ring": Case(_FILES, ("veiled /a Ba", "veiled /b Ab")),
    "a ring that is half veiled": Case(_FILES, ("veiled /a Ba", "mv /b Ab")),
    "a ring of three": Case(_FILES, ("mv /a Ba", "mv /b Cb", "mv /c Ac")),
    "a destination on the move": Case({"/a": "A", "Ab": "B", "Bc": "C"}, ("mv /a Ca", "mv Bc Ac")),
    "lost disks": Case(_FILES, ("mv Ax Bx", "rm Ax", "get Bx"), loses_verdicts=True),
    "a revived source": Case(_FILES, ("mv Ax Bx", "get Ax"), reuses_keys=True),
}


class World:
    """One state, unpacked. Each method is one read or one save."""

    def __init__(self, state, without):
        rows, verdicts, freed = state
        self.rows, self.verdicts, self.freed, self.without = dict(rows), dict(verdicts), set(freed), without

    def packed(self):
        return frozenset(self.rows.items()), frozenset(self.verdicts.items()), frozenset(self.freed)

    def read(self, path):
        return self.rows.get(path, Row())

    def scan(self, directory):
        return tuple(row for path, row in sorted(self.rows.items()) if path[0] == directory)

    def save(self, path, seen, row, discarded=""):
        if self.read(path) != seen:
            return False
        self.rows[path] = row
        self.freed |= {*discarded}
        return True

    def ask(self, ticket):
        key, number = ticket
        shown = self.verdicts.get(key, OPEN)
        if shown in (OPEN, OFF, LOST):
            return OPEN if (shown, self.without) == (LOST, "lost") else shown
        return DONE if shown == number or self.without == "number" else OFF

    def decide(self, ticket, done):
        if self.ask(ticket) == OPEN or self.without == "first-stands":
            self.verdicts[ticket[0]] = ticket[1] if done else OFF
        return self.ask(ticket)

    def forget(self, ticket):
        self.verdicts.pop(ticket[0], None)

    def names(self, truth):
        """What each path leads to. `truth` has the verdicts as they were given, for those that are lost."""
        known = {key: truth[key] if self.ask((key, 0)) == LOST else shown for key, shown in self.verdicts.items()}
        judge = World(((), known.items(), ()), self.without)
        return {path: _counts_as(row, row.ticket and judge.ask(row.ticket)) for path, row in self.rows.items()}


def _counts_as(row, verdict):
    return row.after if verdict == DONE else row.before


# ---- Commands ----


def _edit(path, change, without):
    """Puts the row of `change(item)` in the place of the settled one. Returns the item, or None if that is refused."""
    while True:
        seen = yield "read", path
        verdict = OFF
        if seen.ticket:
            verdict = yield ("ask", seen.ticket) if without == "call-off" else ("decide", seen.ticket, False)
        item = _counts_as(seen, verdict)
        if verdict == LOST or not (changed := change(item)):
            return None
        row, discarded = changed
        replaced = seen.before if verdict == DONE and seen.after else ""
        if (yield "save", path, seen, row, discarded + replaced):
            return item


def _is_clear(directory, destination, without):
    """Whether the destination does not lie under the directory. Calls off the moves that would put it there."""
    waiting, entered = [(directory, ())], {directory}
    for holder, rivals in waiting:
        if holder == destination:
            if not rivals:
                return False
            yield "decide", rivals[0], False
            return (yield from _is_clear(directory, destination, without))
        for row in (yield "scan", holder):
            verdict = row.ticket and (yield "ask", row.ticket)
            if verdict == OPEN and row.is_veiled and row.after.isupper() and without != "rivals":
                verdict = yield "decide", row.ticket, False
            ways = [(_counts_as(row, verdict), rivals)]
            if verdict == OPEN and without != "rivals":
                ways.append((row.after, (*rivals, row.ticket)))
            waiting += [way for way in ways if way[0].isupper() and way[0] not in entered]
            entered.update(item for item, _ in ways if item.isupper())
    return True


def _move(number, without, source, target, is_veiled=False):
    ticket = number, number
    item = yield from _edit(source, lambda item: item and (Row(item, "", ticket), ""), without)
    if not item:
        return
    may_go = True
    if item.isupper() and without == "mark-first":
        may_go = yield from _is_clear(item, target[0], without)
    if without == "both-rows":
        yield "decide", ticket, True
    may_go &= (yield from _edit(target, lambda old: (Row(old, item, ticket, is_veiled), ""), without)) is not None
    if item.isupper() and without != "mark-first":
        may_go &= yield from _is_clear(item, target[0], without)
    verdict = yield "decide", ticket, may_go
    for path in (target, source) * (verdict != LOST):
        if (row := (yield "read", path)).ticket == ticket:
            replaced = row.before if verdict == DONE and row.after else ""
            yield "save", path, row, Row(_counts_as(row, verdict)), replaced
    if without == "kept":
        yield "forget", ticket


def _remove(number, without, path):
    yield from _edit(path, lambda item: (Row(), item), without)


def _get(number, without, path):
    """With a read cap, so it saves nothing."""
    row = yield "read", path
    verdict = row.ticket and (yield "ask", row.ticket)
    return None if verdict == LOST else _counts_as(row, verdict)


# ---- The search ----


@cache
def _resumed(command, number, without, answers):
    """A command's next step after these answers, or else None and its result."""
    verb, *paths = command.split()
    commands = {"mv": _move, "veiled": partial(_move, is_veiled=True), "rm": _remove, "get": _get}
    steps = commands[verb](number, without, *paths)
    try:
        step = next(steps)
        for answer in answers:
            step = steps.send(answer)
    except StopIteration as end:
        return None, end.value
    return step, None


def _failure(case, names, freed):
    found = sorted(filter(None, names.values()))
    if len(found) > len({*found}):
        return "two names"
    if freed & {*found}:
        return "a name leads to a freed file"
    if {*case.names.values()} - {*found} - freed:
        return "no name"
    reached = [TOP]
    for directory in reached:
        reached += [item for path, item in names.items() if path[0] == directory and item]
    return "" if len(reached) > len(found) else "a ring"


def exhaust_moves(case, without=""):
    """Breadth first. A command's state is the answers that it has had, and what its path has led to since it began."""
    numbers = range(1, len(case.commands) + 1)
    verdicts = frozenset((number, -1) for number in numbers if case.reuses_keys)
    state = frozenset((path, Row(item)) for path, item in case.names.items()), verdicts, frozenset()
    start = state, verdicts, tuple(((), frozenset()) for _ in numbers)
    visited, queue, moved = {start}, deque([(start, ())]), 0
    while queue:
        (state, given, runs), trace = queue.popleft()
        turns = [(at, run[0]) for at, run in enumerate(runs) if run]
        for at, answers in turns + [(None, ())] * case.loses_verdicts:
            world, after, result = World(state, without), list(runs), None
            if at is None:
                step, world.verdicts = ("lose",), dict.fromkeys(world.verdicts, LOST)
            else:
                step, _ = _resumed(case.commands[at], at + 1, without, answers)
                answers += (getattr(world, step[0])(*step[1:]),)
                more, result = _resumed(case.commands[at], at + 1, without, answers)
                after[at] = more and (answers, runs[at][1])
            truth = dict(given) | {key: shown for key, shown in world.verdicts.items() if shown != LOST}
            names, way = world.names(truth), (*trace, (at, *step))
            shown = [{names.get(command[-2:], "")} if command[:3] == "get" else set() for command in case.commands]
            replaced = {row.before for path, row in world.rows.items() if row.after and names[path] == row.after}
            failure = _failure(case, names, world.freed | replaced)
            if failure or (result is not None and result not in runs[at][1] | shown[at]):
                return Result(len(visited), moved, failure or "a wrong answer", way)
            after = [
                run and (run[0], run[1] | now if run[0] else run[1]) for run, now in zip(after, shown, strict=True)
            ]
            if (node := (world.packed(), frozenset(truth.items()), tuple(after))) not in visited:
                visited.add(node)
                moved += any(number == shown for number, shown in truth.items())
                queue.append((node, way))
    return Result(len(visited), moved)


if __name__ == "__main__":
    for name, one in CASES.items():
        print(f"{name:28} {(found := exhaust_moves(one)).count:10,} states: {found.failure or 'ok'}", flush=True)
