"""A move out of a share beside a colleague's edits, in every order. Run it with `python -m model.copying_out`.

The mover makes up to two attempts, and may stop for good after any step. An edit reads the file, asks for the verdict
if the file is closed, and saves only onto the version that it read. See `client/directory/moves/copying_out.py`.
"""

from typing import NamedTuple

RULES = {
    "close first": "the original is closed before it is copied for the last time",
    "call off": "an edit calls an open move off",
    "refuse": "an edit is refused once the move is done",
    "new ticket": "each attempt closes the original again",
}


class State(NamedTuple):
    edits: int = 0
    """How many the original has. Each was confirmed."""
    version: int = 0
    closed_by: int | None = None
    copied: int = 0
    verdicts: tuple = ("open", "open")
    mover: tuple = (0, 0)
    """Its attempt and its step."""
    editors: tuple = (("read", 0, None),) * 2


def decided(state, attempt, verdict):
    verdicts = [verdict if at == attempt and one == "open" else one for at, one in enumerate(state.verdicts)]
    return state._replace(verdicts=tuple(verdicts))


def mover_steps(state, without):
    attempt, at = state.mover
    steps = ("copy", "close", "decide") if without == "close first" else ("close", "copy", "decide")
    if attempt == len(state.verdicts) or "done" in state.verdicts:
        return
    state = state._replace(mover=(attempt, at + 1) if steps[at] != "decide" else (attempt + 1, 0))
    match steps[at]:
        case "close" if not (attempt and without == "new ticket"):
            state = state._replace(closed_by=attempt, version=state.version + 1)
        case "copy":
            state = state._replace(copied=state.edits)
        case "decide":
            state = decided(state, attempt, "done")
    yield state


def editor_steps(state, without):
    for number, (step, version, ticket) in enumerate(state.editors):
        after, editor = state, ("read", 0, None)
        if step == "read":
            editor = "save" if state.closed_by is None else "ask", state.version, state.closed_by
        elif step == "ask":
            after = state if without == "call off" else decided(state, ticket, "off")
            is_refused = after.verdicts[ticket] == "done" and without != "refuse"
            editor = "" if is_refused else "save", version, None
        elif step == "save" and version == state.version:
            after, editor = state._replace(edits=state.edits + 1, version=version + 1, closed_by=None), ("", 0, None)
        if step:
            yield after._replace(editors=(*state.editors[:number], editor, *state.editors[number + 1 :]))


def exhaust(without=""):
    """How many states were seen, and what went wrong."""
    seen = {State(): None}
    for state in (waiting := [State()]):
        if "done" in state.verdicts and state.copied != state.edits:
            return len(seen), "a confirmed edit stays behind in the trash"
        after = [*mover_steps(state, without), *editor_steps(state, without)]
        waiting += (new := dict.fromkeys(one for one in after if one not in seen))
        seen |= new
    return len(seen), ""


if __name__ == "__main__":
    for rule in "", *RULES:
        print(f"without {rule:12}" if rule else "with every rule     ", *exhaust(rule))
