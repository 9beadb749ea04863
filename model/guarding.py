"""Which version of a file is guarded, as time passes and all others may give way. It runs the product's own rule.

A day has three steps. In each, the file may be saved, and any versions but the guarded one may go.

| Failure | Meaning |
|---|---|
| exposed | What the file held a day before a save was kept then, and within a day nothing from before it is left |
| unguarded | What the file held a day ago is still kept, and may give way |
| stuck | A version is guarded a day after the last save, or two days after its own end, so waiting ends no refusal |
| unreviewed | The guard moves before the time at which a holder would look again |
"""

from collections import deque
from typing import NamedTuple

from model.search import Result, unwound
from tenfold.protocol.file import keeping
from tenfold.protocol.file.keeping import DAY_S, Kept

STEP_S = DAY_S // 3
END_S = 3 * DAY_S + STEP_S


class State(NamedTuple):
    versions: tuple = ()
    saved_s: int = 0
    now_s: int = 0
    promised_s: tuple = ()
    """The saves of the last day at which what the file had held a day before was kept."""


def _of_a_day_ago(versions, now_s):
    return [one for one in versions if one.time_us // 10**6 <= now_s - DAY_S < one.ended_s]


def _failure(versions, saved_s, now_s, promised_s, spared):
    ago_s = now_s - DAY_S
    if promised_s and not any(one.ended_s <= promised_s[0] for one in versions):
        return "exposed"
    if any(one != spared for one in _of_a_day_ago(versions, now_s)):
        return "unguarded"
    return "stuck" * bool(spared and (saved_s <= ago_s or spared.ended_s <= ago_s - DAY_S))


def _steps(state, guarded):
    """Each with the failure that it shows, if any."""
    versions, saved_s, now_s, promised_s = state
    current_us, next_s = saved_s * 10**6, now_s + STEP_S
    spared = guarded(versions, current_us, now_s)
    yield "look", state, _failure(*state, None if spared is None else versions[spared])
    for at in range(len(versions)):
        if at != spared:
            yield f"drop {at}", state._replace(versions=versions[:at] + versions[at + 1 :]), ""
    if now_s < END_S:
        has_moved = guarded(versions, current_us, next_s) != spared
        is_late = has_moved and keeping.next_review_s(versions, current_us, now_s) > next_s
        promised_s = tuple(at_s for at_s in promised_s if at_s > next_s - DAY_S)
        yield "wait", State(versions, saved_s, next_s, promised_s), "unreviewed" * is_late
        versions += (Kept(next_s, b"", 1, keeping.DAYS, current_us, next_s),)
        promised_s += (next_s,) * len(_of_a_day_ago(versions, next_s))
        yield "save", State(versions, next_s, next_s, promised_s), ""


def exhaust_guarding(guarded=keeping.guarded):
    """Breadth first."""
    visited, queue, saves = {start := State()}, deque([(start, None)]), 0
    while queue:
        state, path = queue.popleft()
        for step, after, failure in _steps(state, guarded):
            saves += step == "save"
            if failure:
                return Result(len(visited), saves, failure, unwound((path, step)))
            if after not in visited:
                visited.add(after)
                queue.append((after, (path, step)))
    return Result(len(visited), saves)
