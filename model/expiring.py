"""A removed directory that expires while its caps are in use. Run it with `python -m model.expiring`.

Its row is discarded, and it has one file. Two devices free the row. Meanwhile a member saves the file, and adds a name
and may take that away again. Any device may stop for good after any step, so what is checked must hold in every state.
See `client/directory/trash/unchanged.py`.
"""

from typing import NamedTuple

RULES = {
    "stamp": "a file is deleted only on the version that was judged",
    "judged": "only the names that were judged are discarded",
    "empty": "a directory is deleted only on the version that was seen empty",
    "row": "each save of the directory first reads its row",
    "void": "whoever keeps a directory first voids its row's fingerprint",
    "touch": "and then saves the directory, before giving the name back",
    "trace": "a directory on missing disks is not deleted unread",
}
NAMED, DISCARDED, VOID, GONE = "named", "discarded", "void", "gone"
OLD, SAVED = "old", "saved"


class State(NamedTuple):
    row: str = DISCARDED
    """The directory's. Once it is named, it may be restored at any moment."""
    version: int | None = 0
    """The directory's, or None once it is deleted."""
    is_missing: bool = False
    file_row: str = NAMED
    file: str = OLD
    new_name: bool | None = None
    """None until it has been added."""
    devices: tuple = (("list", 0), ("list", 0))
    """Each one's next step, and the version that it saw."""
    fault: str = ""


def step(state, device, without):
    """The device's next step, what it has seen by then, and its changes. None if it has nothing to do."""
    action, seen = state.devices[device]
    if not action or state.version is None:
        return None
    if state.is_missing:
        return ("", 0, {"version": None}) if without == "trace" else None
    saved, is_current = {"version": state.version + 1}, state.row == DISCARDED or without == "row"
    match action:
        case "list":
            matches = (state.file_row, state.file) == (NAMED, OLD) and not state.new_name
            return "begin" if matches else "look", 0, {}
        case "begin":
            return "check", state.version, {}
        case "check":
            return ("discard", seen, {}) if is_current else ("look", 0, {})
        case "discard" if seen != state.version:
            return "begin", 0, {}
        case "discard":
            fault = "a directory that has come back is emptied" * (state.row == NAMED)
            fault = "a new name is lost" if state.new_name and without == "judged" else fault
            return "look", 0, saved | {"file_row": DISCARDED, "fault": fault}
        case "look" if state.file_row == DISCARDED and state.file != GONE:
            return "free", 0, {}
        case "look":
            return ("void", 0, {}) if state.file_row == NAMED or state.new_name else ("last check", state.version, {})
        case "free" if state.file == SAVED and without != "stamp":
            return "name file", 0, {}
        case "free":
            return "look", 0, {"file": GONE, "fault": "a confirmed save is lost" * (state.file == SAVED)}
        case "name file":
            return "look", 0, saved | {"file_row": NAMED}
        case "last check":
            return ("delete", seen, {}) if is_current else ("void", 0, {})
        case "delete":
            return ("", 0, {"version": None}) if seen == state.version or without == "empty" else ("list", 0, {})
        case "void":
            return "touch", 0, {"row": VOID} if state.row == DISCARDED and without != "void" else {}
        case "touch":
            return "name", 0, {} if without == "touch" else saved
    return "", 0, {"row": NAMED}


def successors(state, without):
    yield state._replace(is_missing=not state.is_missing)
    if state.file == OLD:
        yield state._replace(file=SAVED)
    if state.version is not None and state.new_name is not False:
        yield state._replace(new_name=not state.new_name, version=state.version + 1)
    for device in range(len(state.devices)):
        if taken := step(state, device, without):
            devices = (*state.devices[:device], taken[:2], *state.devices[device + 1 :])
            yield state._replace(devices=devices, **taken[2])


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen, waiting = {State()}, [State()]
    for state in waiting:
        if state.fault:
            return len(seen), state.fault
        if state.version is None and (state.new_name or state.file != GONE or state.row == NAMED):
            return len(seen), "a directory is deleted that has a name, or leads to a file"
        waiting += (new := dict.fromkeys(after for after in successors(state, without) if after not in seen))
        seen.update(new)
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:8}" if rule else "with every rule ", *exhaust(rule))
