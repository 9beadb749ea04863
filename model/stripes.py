"""One honest holder in a large save that is sent as stripes, among coders that lie, stall or leave.

A save needs seven holders' own answers to its commit, as ever, so each holder can be checked by itself. The device may
send any share directly at any time, also while it is being gathered, and may begin a second attempt with other content.
A coder answers at any time or never, with the right records, the other attempt's or rubbish. The holder may restart.
It is also a coder itself, and holders and strangers ask it for shares as often as they like.

| Failure | Meaning |
|---|---|
| invalid | It acknowledges a version with a share that is not that version's |
| refused | It refuses a commit after it has answered for all the parts, although it has not restarted |
| stuck | The device cannot get it to acknowledge without some coder's help |
| amplified | It passes on more than the device would have sent: a share twice, or one of a stripe that it has refused |
| robbed | A holder cannot have its share of a stripe that is kept, because another has taken it |
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound

RULES = {
    "validate": "a gathered share is checked against the header that the device has sent",
    "own-word": "a part counts only by its holder's answer, never by its coder's",
    "no-rewind": "a late share does not turn an upload back to an earlier attempt",
    "no-replacing": "a late share does not replace a part that the holder has",
    "fallback": "the device sends a share itself without waiting for the gathering to end",
    "admitted": "a coder keeps a stripe only if it has taken its own share",
    "once": "a coder gives each share out once",
    "holder-only": "and only to that share's holder",
}
RUBBISH, ATTEMPTS = 0, 2


class Holder(NamedTuple):
    attempt: int = 1
    """The device's."""
    told: frozenset = frozenset()
    sent: frozenset = frozenset()
    answered: frozenset = frozenset()
    """The parts of this attempt that the device has had gathered, has sent, and takes the holder to have."""
    gathering: frozenset = frozenset()
    """As (attempt, part)."""
    aim: int = 0
    staged: frozenset = frozenset()
    """As (part, the attempt whose content it has)."""
    committing: bool = False
    disturbed: bool = False
    restarted: bool = False
    outcome: str = ""


def _staged(state, attempt, part, content):
    others = {one for one in state.staged if one[0] != part and state.aim == attempt}
    return state._replace(aim=attempt, staged=frozenset({*others, (part, content)}), disturbed=state.committing)


def _gathered(state, attempt, part, content, without):
    state = state._replace(gathering=state.gathering - {(attempt, part)})
    if not (state.aim == attempt and part in dict(state.staged)) or without == "no-replacing":
        if (state.aim > attempt and without != "no-rewind") or (content != attempt and without != "validate"):
            return state
        state = _staged(state, attempt, part, content)
    return state._replace(answered=state.answered | {part}) if attempt == state.attempt else state


def _device_steps(state, parts, without):
    for part in sorted(parts - state.answered):
        if part not in state.sent and (without != "fallback" or (state.attempt, part) not in state.gathering):
            after = _staged(state, state.attempt, part, state.attempt)
            yield ("send", part), after._replace(sent=state.sent | {part}, answered=state.answered | {part})
    if state.answered == parts and not state.committing:
        yield ("commit",), state._replace(committing=True)
    if state.committing:
        is_whole = state.aim == state.attempt and len(state.staged) == len(parts) and not state.disturbed
        yield ("answer",), state._replace(outcome="acknowledged" if is_whole else "incomplete")


def _holder_steps(state, parts, without):
    if state.outcome:
        return
    yield from _device_steps(state, parts, without)
    for part in sorted(parts - state.answered - state.told):
        gathering = state.gathering | {(state.attempt, part)}
        yield ("gather", part), state._replace(told=state.told | {part}, gathering=gathering)
    for attempt, part in sorted(state.gathering):
        for content in range(RUBBISH, ATTEMPTS + 1):
            yield ("coder gives", attempt, part, content), _gathered(state, attempt, part, content, without)
        if without == "own-word":
            yield ("coder boasts", part), state._replace(answered=state.answered | {part})
    if state.attempt < ATTEMPTS:
        yield ("again",), Holder(state.attempt + 1, gathering=state.gathering, aim=state.aim, staged=state.staged)
    if not (state.restarted or state.committing):
        yield ("restart",), state._replace(gathering=frozenset(), aim=0, staged=frozenset(), restarted=True)


def _holder_failure(state, parts, without):
    if state.outcome == "acknowledged" and any(content != state.attempt for _, content in state.staged):
        return "invalid"
    if state.outcome == "incomplete" and not state.restarted:
        return "refused"
    # Each of the device's own steps brings the answer nearer.
    return "" if state.outcome or any(_device_steps(state, parts, without)) else "stuck"


class Coder(NamedTuple):
    is_admitted: bool | None = None
    untaken: frozenset = frozenset()
    given: tuple = ()
    """As (share, to whom), sorted. A share's holder has its number."""


def _coder_steps(state, shares, without):
    for is_admitted in (True, False) if state.is_admitted is None else ():
        yield (
            ("stripe", is_admitted),
            Coder(is_admitted, shares if is_admitted or without == "admitted" else frozenset()),
        )
    for share in sorted(state.untaken):
        for asker in (*shares, -1) if without == "holder-only" else (share,):
            untaken = state.untaken if without == "once" else state.untaken - {share}
            given = tuple(sorted((*state.given, (share, asker))))
            yield ("take", share, asker), state._replace(untaken=untaken, given=given)


def _coder_failure(state, shares, without):
    if len(state.given) > len(dict(state.given)) * bool(state.is_admitted):
        return "amplified"
    return "robbed" if any(share != asker for share, asker in state.given) else ""


def exhaust_stripes(parts, without=""):
    """Breadth first. `saves` counts the states in which the holder has acknowledged."""
    count, saves, every = 0, 0, frozenset(range(parts))
    for start, steps, failure_of in (Holder(), _holder_steps, _holder_failure), (Coder(), _coder_steps, _coder_failure):
        visited, queue = {start}, deque([(start, None)])
        while queue:
            state, path = queue.popleft()
            if failure := failure_of(state, every, without):
                return Result(count + len(visited), saves, failure, unwound(path))
            saves += getattr(state, "outcome", "") == "acknowledged"
            for step, after in steps(state, every, without):
                if after not in visited:
                    visited.add(after)
                    queue.append((after, (path, step)))
        count += len(visited)
    return Result(count, saves)
