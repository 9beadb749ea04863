"""A removed hard link and the end of its file, in every order of their saves. Run `python -m model.link_copies`.

One device removes a name, restores it, removes it again and empties the trash. Another ends the file under its other
name, as a rename or an unsharing does. Either may stop for good after any step, so what is checked must hold in every
state. The ender may also lack room or begin again, and the file may be edited.
See `client/directory/links/link_copies.py`.
"""

from typing import NamedTuple

RULES = {
    "list": "the save that stops counting a name also lists it as removed",
    "again": "the save that ends the file looks at the register again",
    "touch": "a restore saves the file after it has counted the name",
    "delete": "an entry that leaves the trash deletes its copy even if that is not made",
    "refuse": "a file does not end if there is no room for a copy",
    "renew": "a copy of an earlier version is made again",
}
REMOVER = "uncount", "file", "count", "touch", "leave", "uncount", "file", "leave"


class State(NamedTuple):
    counted: bool = True
    token: int = 0
    removed: frozenset = frozenset()
    made: frozenset = frozenset()
    stale: frozenset = frozenset()
    """The copies that were made before the file's edit."""
    deleted: frozenset = frozenset()
    edited: bool = False
    has_room: bool = True
    version: int = 0
    ended: bool = False
    remover: int = 0
    ender: tuple = ("plan", 0, frozenset())
    """Its next step, and the version and the removed names that it saw."""


def remover_step(state, without):
    own = {state.token}
    match REMOVER[state.remover :][:1]:
        case ["uncount"]:
            return {"counted": False} | ({} if without == "list" else {"removed": state.removed | own})
        case ["file"]:
            return {"removed": state.removed | own}
        case ["count"]:
            return {"counted": True}
        case ["touch"] if not state.ended:  # Otherwise it takes the copy.
            return {"version": state.version + (without != "touch")}
        case ["leave"]:
            deleted = state.deleted | (own & state.made if without == "delete" else own)
            return {"deleted": deleted, "made": state.made - own, "token": state.token + 1}
    return None


def ender_step(state, without):
    action, version, removed = state.ender
    match action:
        case "plan" if not state.counted:
            return {"ender": ("open", 0, state.removed)}
        case "open":
            return {"ender": ("check", state.version, removed)}
        case "check" if not state.counted:
            return {"ender": ("copy", version, removed if without == "again" else state.removed)}
        case "copy":
            due = removed - state.deleted - (state.made if without == "renew" else state.made - state.stale)
            if state.has_room or not due:
                return {"ender": ("end", version, removed), "made": state.made | due, "stale": state.stale - due}
            if without == "refuse":
                return {"ender": ("end", version, removed)}
        case "end" if version == state.version:
            return {"ended": True}
    return None


def successors(state, without):
    if changes := remover_step(state, without):
        yield state._replace(remover=state.remover + 1, **changes)
    if changes := ender_step(state, without):
        yield state._replace(**changes)
    if not state.ended:
        yield state._replace(ender=State().ender)
        yield state._replace(has_room=not state.has_room)
        if not state.edited:
            yield state._replace(edited=True, stale=state.made, version=state.version + 1)


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen, waiting = {State()}, [State()]
    for state in waiting:
        if state.ended and state.remover < len(REMOVER) and state.token not in state.made - state.stale:
            return len(seen), "a name has lost its content"
        if state.made - {state.token}:
            return len(seen), "a copy has no entry"
        waiting += (new := dict.fromkeys(after for after in successors(state, without) if after not in seen))
        seen.update(new)
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", *exhaust(rule))
