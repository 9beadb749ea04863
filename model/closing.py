"""Removing an empty directory and restoring it, in every order of their saves. Run it with `python -m model.closing`.

Two devices remove the directory, two restore it, and one adds a name to it and may take that away again. Any of them
may stop for good after any step, so what is checked must hold in every state. See
`client/directory/removal/closing.py`.
"""

from typing import NamedTuple

RULES = {
    "version": "the mark is saved only on the version that was seen empty",
    "refusal": "a marked directory refuses new names",
    "reopen": "a restore takes the mark off before it gives the name back",
    "stop": "a remover that gives up saves the directory before it takes its note off the entry",
}
NAMED, TRASHED = "named", "trashed"


class State(NamedTuple):
    row: object = NAMED
    """While it is closing, the number of the device that said so."""
    removals: int = 0
    """How often it has reached the trash, which stands for its label."""
    version: int = 0
    marked: bool = False
    has_name: bool = False
    devices: tuple = (("list", 0), ("list", 0), ("find", 0), ("find", 0), ("add", 0))
    """Each one's next step, and the version or label that it saw."""


def step(state, device, without):
    """The device's next step, what it has seen by then, and its changes. None if it has nothing to do yet."""
    action, seen = state.devices[device]
    saved = {"version": state.version + 1}
    match action:
        case "list" if not state.has_name:
            return "note", state.version, {}
        case "note" if state.row != TRASHED and not state.marked:
            return "mark", seen, {"row": device}
        case "mark" if not state.marked:
            if seen == state.version or without == "version":
                return "", 0, saved | {"marked": True}
            return "take off" if without == "stop" else "stop", 0, {}
        case "stop" if not state.marked:
            return "take off", 0, saved
        case "take off":
            return "", 0, {"row": NAMED} if state.row == device else {}
        case "find" if state.row == TRASHED:
            return "move" if without == "reopen" else "reopen", state.removals, {}
        case "reopen":
            return "move", seen, saved | {"marked": False} if state.marked else {}
        case "move" if (state.row, state.removals) == (TRASHED, seen):
            return "", 0, {"row": NAMED}
        case "add" if not state.marked or without == "refusal":
            return "take away", 0, saved | {"has_name": True}
        case "take away":
            return "", 0, saved | {"has_name": False}
    return None


def successors(state, without):
    if state.marked and state.row not in (NAMED, TRASHED):
        yield state._replace(row=TRASHED, removals=state.removals + 1)
    for device in range(len(state.devices)):
        if taken := step(state, device, without):
            devices = (*state.devices[:device], taken[:2], *state.devices[device + 1 :])
            yield state._replace(devices=devices, **taken[2])


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen, waiting = {State()}, [State()]
    for state in waiting:
        if state.marked and state.has_name:
            return len(seen), "a removal and a new name have both succeeded"
        if state.marked and state.row == NAMED:
            return len(seen), "a directory that has its name refuses new names"
        waiting += (new := dict.fromkeys(after for after in successors(state, without) if after not in seen))
        seen.update(new)
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", *exhaust(rule))
