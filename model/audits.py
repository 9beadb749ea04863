"""Fellow holders audit a server, and three of them lie. Run it with `python -m model.audits`.

Liars complain of everyone, so one honest complaint is enough to name a server. An honest auditor must therefore never
blame a holder that has lost nothing. The search goes through every state of one auditor, one holder and one file.
Between any two messages the file may be saved or deleted, the slot handed over, the holder stopped or refilled, the
other shares put out of reach, and the auditor cut off.

Two things are assumed of time. An auditor that is connected hears within an hour of a save or a move. And a holder that
is reminded while there are shares to rebuild from has its own with a reminder to spare. That is false of a
version that was coded wrongly, which `tests/simulation/test_audits.py` tries instead.

A second search has a holder that has lost the share, and answers whatever it likes. It must always be blamed.
"""

from collections.abc import Iterator
from typing import NamedTuple

from model.introductions import reachable

RULES = {
    "four": "a server is named only when four complain of it",
    "claim": "the holder is first asked whether it has the chunks",
    "again": "if it then denies having them, it fails only if it claims them again",
    "grace": "a share that it admits to lacking counts only after many reminders",
    "debt": "it does count then",
    "newer": "a signed newer version ends the debt",
    "slot": "so does a move of the slot",
    "present": "a reminder counts only while the holder is present",
    "steady": "nor if it stopped, or the auditor was cut off, at any moment of that audit",
    "others": "it counts only if most other holders prove the same chunks at the same time",
}
FRAMED, ESCAPED = "an honest server is named", "a lost share is never counted"
LIARS, REMINDERS = 3, 3
WHOLE, PART, NOTHING, NEWER = "whole", "part", "nothing", "newer"
"""What the holder has. A deletion is a newer version, and so is one that its writer never finished."""
CLAIMS, DAMAGED, DENIES, SILENT, PROVES = "claims", "damaged", "denies", "silent", "proves"
ASK, FETCH, ASK_AGAIN, OWED, BLAMED = "ask", "fetch", "ask again", "owed", "blamed"


class State(NamedTuple):
    has: str = WHOLE
    is_up: bool = True
    has_slot: bool = True
    is_superseded: bool = False
    has_sources: bool = True
    is_cut_off: bool = False
    phase: str = ASK
    reminders: int = -1
    """-1 until the auditor has noted a debt."""
    counts: bool = False
    """What the auditor found of the holder's presence and of the others, as it began this audit."""


def events(state: State, without: str) -> Iterator[State]:
    counts = state.counts and without == "steady"
    yield state._replace(has=NEWER)
    yield state._replace(is_superseded=True)
    yield state._replace(has_slot=False)
    yield state._replace(is_up=not state.is_up, counts=counts)
    yield state._replace(has_sources=not state.has_sources)
    yield state._replace(is_cut_off=not state.is_cut_off, counts=counts)
    # Before an audit, it may have missed a save, taken the slot over, or got a new disk.
    if not state.has_slot or (state.phase == ASK and state.reminders < 0):
        yield state._replace(has=NOTHING)
    if state.has_slot and state.has in (NOTHING, PART):
        yield state._replace(has=PART if state.has == NOTHING else WHOLE)


def honest_answer(state: State) -> str:
    if state.is_cut_off or not state.is_up:
        return SILENT
    if state.phase == FETCH:
        return {WHOLE: PROVES, PART: DAMAGED}.get(state.has, DENIES)
    return CLAIMS if state.has == WHOLE else DENIES


def an_hour_later(state: State, without: str) -> State:
    """The auditor goes back to a debt. Its reminder and its questions to all the holders leave together."""
    is_reached = state.is_up and not state.is_cut_off
    is_moot = state.is_superseded or (not state.has_slot and without != "slot")
    if (is_moot and not state.is_cut_off) or (is_reached and state.has == NEWER and without != "newer"):
        return state._replace(phase=ASK, reminders=-1, counts=False)
    others_prove = state.has_sources and not state.is_cut_off
    counts = (state.is_up or without == "present") and (others_prove or without == "others")
    return state._replace(phase=ASK, counts=counts)


def on_answer(state: State, answer: str, without: str) -> State:
    if state.phase == ASK and (answer == CLAIMS or without == "claim"):
        return state._replace(phase=FETCH)
    if state.phase == FETCH and answer == PROVES:
        return state._replace(phase=ASK, reminders=-1, counts=False)
    if state.phase == FETCH and answer in (DAMAGED, DENIES):
        return state._replace(phase=BLAMED if answer == DAMAGED or without == "again" else ASK_AGAIN)
    if (state.phase == ASK_AGAIN and answer == CLAIMS) or without == "grace":
        return state._replace(phase=BLAMED)
    reminders = max(state.reminders, 0) + (state.counts and without != "debt")
    return state._replace(phase=BLAMED if reminders >= REMINDERS else OWED, reminders=reminders, counts=False)


def honest_steps(state: State, without: str) -> Iterator[State]:
    yield from events(state, without)
    if state.phase == OWED:
        can_rebuild = state.has_slot and state.has_sources and state.is_up and not state.is_cut_off
        if can_rebuild and state.has in (NOTHING, PART) and state.reminders >= REMINDERS - 2:
            state = state._replace(has=WHOLE)
        yield an_hour_later(state, without)
    elif state.phase != BLAMED:
        yield on_answer(state, honest_answer(state), without)


def cheating_steps(state: State, without: str) -> set[State]:
    if state.phase == OWED:
        return {an_hour_later(state, without)}
    return {on_answer(state, answer, without) for answer in (CLAIMS, DAMAGED, DENIES, SILENT)}


def any_failure(without: str = "") -> str:
    is_blamed = any(one.phase == BLAMED for one in reachable(State(), lambda one: honest_steps(one, without)))
    if LIARS + is_blamed >= (LIARS if without == "four" else LIARS + 1):
        return FRAMED
    free = {State(NOTHING)}
    for _ in range(4 * (REMINDERS + 1)):
        free = {after for one in free for after in cheating_steps(one, without) if after.phase != BLAMED}
    return ESCAPED if free else ""


if __name__ == "__main__":
    print("with every rule:", any_failure() or "safe")
    for rule, meaning in RULES.items():
        print(f"unless {meaning}: {any_failure(rule) or 'safe'}")
