"""A removed directory's notice, in every order of the saves. Run it with `python -m model.removal_notices`.

One device removes a shared directory, two restore it, and one empties the trash. Any may stop for good after any step.
See `client/directory/removal/notices.py`.
"""

from typing import NamedTuple

RULES = {
    "same save": "the save that discards the names gives the notice",
    "two kinds": "a restore that has not won yet lifts no notice of a freeing",
    "lift again": "a restore lifts the notice again once the name is back",
    "look again": "a remover that finds the name back lifts its notice",
}


class State(NamedTuple):
    row: str = "named"
    notice: str = ""
    has_names: bool = True
    devices: tuple = ("remove", "lift", "lift", "discard")


def step(state, action, without):
    """The device's next step, and its changes. None if it has nothing to do yet."""
    lifted = {"notice": ""} if state.notice == "trashed" or without == "two kinds" else {}
    match action:
        case "remove":
            return "post", {"row": "trashed"}
        case "post":
            return "" if without == "look again" else "look", {"notice": state.notice or "trashed"}
        case "look":
            return "take back" if state.row == "named" else "", {}
        case "take back":
            return "", lifted
        case "lift" if state.row == "trashed":
            return "lifting", {}
        case "lifting":
            return "move", lifted
        case "move" if state.row == "trashed":
            return "" if without == "lift again" else "lift again", {"row": "named"}
        case "lift again":
            return "", {"notice": ""}
        case "discard" if state.row == "trashed":
            return "free", {"row": "discarded"}
        case "free":
            return "", {"has_names": False} | ({} if without == "same save" else {"notice": "ending"})
    return None


def successors(state, without):
    for at, action in enumerate(state.devices):
        if taken := step(state, action, without):
            yield state._replace(devices=(*state.devices[:at], taken[0], *state.devices[at + 1 :]), **taken[1])


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen = {State(): None}
    for state in (waiting := [State()]):
        after = list(successors(state, without))
        if not (state.has_names or state.notice):
            return len(seen), "a folder takes the freeing for deletions"
        if state.row == "named" and state.notice and not after:
            return len(seen), "a restored directory keeps its notice, though no device has died"
        waiting += (new := dict.fromkeys(one for one in after if one not in seen))
        seen |= new
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:10}" if rule else "with every rule   ", *exhaust(rule))
