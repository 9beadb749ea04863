"""A removed directory's notice, in every order of the saves. Run it with `python -m model.removal_notices`.

Two devices remove a directory, two restore it, and one empties the trash. Any may stop for good after any step, and a
visitor then does what the row says is due. See `client/directory/removal/notices.py`.
"""

from typing import NamedTuple

RULES = {
    "same save": "the save that discards the names gives the notice",
    "name first": "a restore lifts the notice only once the name is back",
    "file last": "a row is filed only once the notice is posted",
    "mark": "a restored row says that its notice is to be lifted",
    "remover looks again": "a remover that finds the name back lifts its notice",
    "restorer looks again": "a restorer that finds the name removed again posts the notice",
}


class State(NamedTuple):
    row: str = "named"
    """Named, hidden on its way to the trash, filed there, reopening, or discarded."""
    turn: int = 0
    """Tells one removal or restore from the next."""
    notice: str = ""
    has_names: bool = True
    devices: tuple = tuple((action, 0) for action in ("remove", "remove", "restore", "restore", "discard", "visit"))


def step(state, action, turn, without):
    """The device's next step, and its changes. None if it has nothing to do yet."""
    is_named, is_own = state.row in ("named", "reopening"), state.turn == turn
    match action:
        case "remove" if is_named:
            return "post", {"row": "filed" if without == "file last" else "hidden", "turn": state.turn + 1}
        case "post":
            return "finish" if without == "remover looks again" else "posted", {"notice": state.notice or "trashed"}
        case "posted":
            return "lift" if is_named else "finish", {}
        case "restore" if state.row == "filed":
            return "move", {"notice": ""} if without == "name first" else {}
        case "move" if state.row == "filed":
            return "lift", {"row": "named" if without == "mark" else "reopening", "turn": state.turn + 1}
        case "lift":
            notice = "" if state.notice == "trashed" else state.notice
            return "finish" if without == "restorer looks again" else "lifted", {"notice": notice}
        case "lifted":
            return "finish" if is_named else "post", {}
        case "finish":
            return "", {"row": {"hidden": "filed", "reopening": "named"}.get(state.row, state.row)} if is_own else {}
        case "visit" if state.row in ("hidden", "reopening"):
            return "lift" if is_named else "post", {}
        case "discard" if state.row == "filed":
            return "free", {"row": "discarded"}
        case "free":
            return "", {"has_names": False} | ({} if without == "same save" else {"notice": "ending"})
    return None


def successors(state, without):
    for at, (action, turn) in enumerate(state.devices):
        if taken := step(state, action, turn, without):
            after = state._replace(**taken[1])
            device = taken[0], (after.turn if action in ("remove", "move", "visit") else turn) * bool(taken[0])
            yield after._replace(devices=tuple(sorted((*state.devices[:at], device, *state.devices[at + 1 :]))))


def fault_in(state):
    """A device that has been overtaken can leave a wrong notice, but only until it has looked again."""
    if not (state.has_names or state.notice):
        return "a folder takes the freeing for deletions"
    busy = [turn for action, turn in state.devices if action in ("post", "posted", "lift", "lifted")]
    is_mended_soon = any(turn != state.turn for turn in busy)
    if state.row == "filed" and not (state.notice or is_mended_soon):
        return "a directory in the trash takes saves, and nobody will see to it"
    if state.row == "named" and state.notice and not is_mended_soon:
        return "a restored directory refuses saves, and nobody will see to it"
    return ""


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen = {State(): None}
    for state in (waiting := [State()]):
        if fault := fault_in(state):
            return len(seen), fault
        waiting += (new := dict.fromkeys(one for one in successors(state, without) if one not in seen))
        seen |= new
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:20}" if rule else f"{'with every rule':28}", *exhaust(rule))
