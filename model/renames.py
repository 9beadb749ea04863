"""A rename over a file, with rivals, in every order of their reads and saves. Run it with `python -m model.renames`.

`note` is the file A, to which the pointers P and Q lead. B and C are drafts beside it, and M is in another directory.
A read or a save of one file is one step. An edit of the directory is a read and a later save, which is begun again if
the rows have changed. The promises are checked after every step, which covers a kill at any moment:

- The name and both pointers lead to one file, which has its content. No draft is that file, or is deleted.
- A file with `once` counts is never replaced, even if it lives on under another name.
- A reader's answer was true at some moment of its call.
"""

from functools import cache
from typing import NamedTuple

RULES = {
    "mark": "the rows are marked before the replaced file is saved",
    "fence": "calling off is a save of the deciding file",
    "counts": "the deciding save itself refuses a file with counts",
    "turn first": "older pointers are turned before the rows are rewritten",
    "turns": "a pointer is only replaced by one of a later turn",
    "gather": "if a pointer decides, the others first lead through it",
    "read again": "a reader who finds the deciding file deleted or turned reads the rows again",
    "announce": "a file announces its heir before the verdict of a move",
    "fence link": "a file that lives on is saved between the read and the save of what decides",
    "confirm": "a first count that meets such a fence saves the row or the pointer that led to it",
    "same fence": "it is then applied only under that fence",
}


class File(NamedTuple):
    leads_to: str = ""
    turn: int = 0
    called_off: int = 0
    announced: str = ""
    has_counts: bool = False
    deleted: bool = False
    fence: int = 0
    touches: int = 0


class Rows(NamedTuple):
    note: str = "A"
    turn: int = 1
    drafts: str = "BC"
    touches: int = 0
    heir: str = ""
    """The mark, with the next two."""
    decider: str = ""
    attempt: int = 0

    def settled(self, done):
        return Rows(self.heir, self.attempt, self.drafts.replace(self.heir, "")) if done else Rows(*self[:4])


class World(NamedTuple):
    rows: Rows = Rows()
    verdict: bool | None = None
    A: File = File()
    B: File = File()
    C: File = File()
    M: File = File()
    P: File = File("A", 1)
    Q: File = File("A", 1)

    def follow(self, name):
        file = getattr(self, name)
        successor = (self.verdict and file.announced) or file.leads_to
        return None if file.deleted else self.follow(successor) if successor else name

    def shown(self):
        rows = self.rows
        if rows.heir == "M":
            return rows.settled(self.verdict)
        return rows.settled(rows.heir and getattr(self, rows.decider).leads_to == rows.heir)


class Setup(NamedTuple):
    without: str
    is_linked: bool
    """A has another name."""
    has_pointers: bool = True
    """Without them, one edit of the rows is the whole rename over such a file."""


# A session is a generator of steps. Each maps the world to the next one and to what the session learns.


def read(name):
    return lambda world: (world, getattr(world, name))


def save(name, change):
    """The session learns the version that stands afterwards."""

    def step(world):
        new = change(old := getattr(world, name))
        new = old if new is None or getattr(old, "deleted", False) else new
        return world._replace(**{name: new}), new

    return step


def save_if(name, seen, new):
    return lambda world: (world._replace(**{name: new}), True) if getattr(world, name) == seen else (world, False)


def save_rows(seen, new):
    return save_if("rows", seen, new)


def is_open(file, turn):
    return max(file.turn, file.called_off) < turn


def turned(setup, name, heir, turn):
    def change(file):
        return (
            file._replace(leads_to=heir, turn=turn, announced="")
            if file.turn < turn or setup.without == "turns"
            else None
        )

    return save(name, change)


def settle(setup, rows):
    if rows.heir == "M":
        if done := (yield save("verdict", bool)):
            yield turned(setup, rows.decider, "M", rows.attempt)
    else:

        def fence(file):
            is_fenced = is_open(file, rows.attempt) and setup.without != "fence"
            return file._replace(called_off=rows.attempt) if is_fenced else None

        done = (yield save(rows.decider, fence)).leads_to == rows.heir
    for name in "PQ" if done and setup.without != "turn first" else "":
        yield turned(setup, name, rows.heir, rows.attempt)
    if (yield save_rows(rows, rows.settled(done))) and done and rows.decider == rows.note:
        yield save(rows.note, lambda _: File(deleted=True))


def fence_link(setup):
    """Returns whether A has no counts."""

    def renew(file):
        return None if file.has_counts or setup.without == "fence link" else file._replace(fence=file.fence + 1)

    return not (yield save("A", renew)).has_counts


def decide_for_link(setup, decide):
    """Returns the version of P that stands afterwards."""
    while (new := decide(seen := (yield read("P")))) and (yield from fence_link(setup)):
        if (yield save_if("P", seen, new)):
            return new
    return seen


def rename_at_once(setup, heir):
    while (rows := (yield read("rows"))).note == "A" and (yield from fence_link(setup)):
        yield save_rows(rows, rows._replace(heir=heir).settled(True))


def rename(setup, heir):
    """One attempt. A repeat is like a rival's."""

    def decide(file):
        if not is_open(file, turn) or (file.has_counts and setup.without != "counts"):
            return None
        if heir == "M":
            return file._replace(announced=heir)
        return file._replace(leads_to=heir, turn=turn, announced="")

    while True:
        if (rows := (yield read("rows"))).heir:
            yield from settle(setup, rows)
            continue
        decider = "P" if setup.is_linked and rows.note == "A" else rows.note
        file = yield read(decider)
        turn = max(rows.turn, file.turn, file.called_off) + 2
        if file.has_counts:
            return
        marked = rows._replace(heir=heir, decider=decider, attempt=turn)
        if setup.without == "mark" or (yield save_rows(rows, marked)):
            break
    if decider == "P" and setup.without != "gather":
        yield turned(setup, "Q", "P", turn - 1)
    if not (is_silent := heir == "M" and setup.without == "announce"):
        file = (yield from decide_for_link(setup, decide)) if decider == "P" else (yield save(decider, decide))
    if is_silent or file.announced == heir:
        yield save("verdict", lambda verdict: verdict is not False)
    yield from tidy(setup)


def tidy(setup):
    if (rows := (yield read("rows"))).heir:
        yield from settle(setup, rows)


def confirm(setup, name, file):
    """Saves the rows or a pointer. Returns whether that still leads to the file."""
    while setup.without != "confirm":
        seen = yield read(name)
        new = seen._replace(touches=seen.touches + 1)
        if name != "rows":
            if seen.announced and (yield save("verdict", bool)):
                return False
            new = new._replace(announced="")
        if (seen.note if name == "rows" else seen.leads_to) != file:
            return False
        if (yield save_if(name, seen, new)):
            break
    return True


def count(setup):
    """A first edit with `once`, through a cap or else by name. It calls off a move that the file announces."""

    def edit(now):
        return now._replace(has_counts=True, announced="") if now == file else None

    before, name, fence = "rows", "Q" if setup.has_pointers else (yield read("rows")).note, 0
    attempts = 3  # It and a rename could start each other again for ever.
    while attempts:
        file = yield read(name)
        if file.announced and (yield save("verdict", bool)):
            before, name = name, file.announced
        elif file.deleted or file.leads_to:
            before, name = name, file.leads_to or "Q"
        elif file.fence not in (0, fence) and not (fence and setup.without == "same fence"):
            attempts -= 1
            if attempts and (yield from confirm(setup, before, name)):
                fence = file.fence
            elif before == "rows":
                return
            name = "Q" if setup.has_pointers else name
        elif (yield save(name, edit)).has_counts:
            return


def look(setup):
    """Lists the directory by its read cap. A draft that was gone before the call must not be listed."""
    rows, before = yield lambda world: (world, (world.rows, world.shown()))
    done = False
    while rows.heir:
        file = yield read(rows.decider)
        done = file.leads_to == rows.heir
        if done or not (file.deleted or file.leads_to) or setup.without == "read again":
            break
        if rows == (rows := (yield read("rows"))):
            break
    if not {*rows.settled(done).drafts} <= {*before.drafts}:
        yield "a listing has a name that was gone"


RACES = {
    "rivals": ((rename, "B"), (rename, "C")),
    "an edit": ((rename, "B"), (count,), (tidy,)),
    "a reader": ((rename, "B"), (look,), (tidy,)),
    "a move and a rename": ((rename, "M"), (rename, "B")),
    "a move and an edit": ((rename, "M"), (count,), (tidy,)),
}
RACE_WITHOUT_POINTERS = (rename_at_once, "B"), (rename_at_once, "C"), (count,)


def broken(world, setup):
    rows = world.shown()
    if any(world.follow(name) != name for name in (rows.note, *rows.drafts)):
        return "a name has lost its file"
    if setup.has_pointers and {world.follow("P"), world.follow("Q")} != {rows.note}:
        return "a cap does not show what the name does"
    if any(getattr(world, name).has_counts for name in "ABCM" if name != rows.note):
        return "a file with counts is replaced"
    return ""


def search(sessions, setup):
    """Returns a promise that can be broken, or nothing, and the number of states."""

    @cache
    def next_step(number, learnt):
        function, *arguments = sessions[number]
        session, step = function(setup, *arguments), None
        try:
            for answer in None, *learnt:
                step = session.send(answer)
        except StopIteration:
            return None
        return step

    seen = {start := (World(), ((),) * len(sessions))}
    stack = [start]
    while stack:
        world, pasts = stack.pop()
        for number, learnt in enumerate(pasts):
            if isinstance(step := next_step(number, learnt), str):
                return step, len(seen)
            if step:
                after, answer = step(world)
                if failure := broken(after, setup):
                    return failure, len(seen)
                if (state := (after, (*pasts[:number], (*learnt, answer), *pasts[number + 1 :]))) not in seen:
                    seen.add(state)
                    stack.append(state)
    return "", len(seen)


def any_failure(without=""):
    states = 0
    races = [(sessions, Setup(without, is_linked)) for sessions in RACES.values() for is_linked in (False, True)]
    for sessions, setup in *races, (RACE_WITHOUT_POINTERS, Setup(without, is_linked=True, has_pointers=False)):
        failure, more = search(sessions, setup)
        states += more
        if failure:
            return failure, states
    return "", states


if __name__ == "__main__":
    for rule in "", *RULES:
        failure, states = any_failure(rule)
        print(f"without {rule:10}" if rule else "with every rule   ", failure or "safe", f"({states:,} states)")
