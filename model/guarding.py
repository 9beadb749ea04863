"""Which version of a file is guarded, as time passes and all others may give way. It runs the product's own rule.

A day has three steps. In each, the file may be saved, and any versions but the guarded one may go.

| Failure | Meaning |
|---|---|
| exposed | What the file held a day before a save was kept then, and within a day nothing from before it is left |
| unguarded | What the file held a day ago is still kept, and may give way |
| stuck | A version is guarded a day after the last save, or two days after its own end, so waiting ends no refusal |
| unreviewed | The guard moves before the time at which a holder would look again |

`exhaust_renaming` follows a name through the files that saves by renaming give it. Each is guarded by itself.
"""

from collections import deque
from itertools import product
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


def _guarded_only(versions, current_s, now_s, has_heir):
    spared = {keeping.guarded(versions, current_s * 10**6, now_s)}
    spared |= keeping.guarded_for_heir(versions, now_s) if has_heir else set()
    return [one for at, one in enumerate(versions) if at in spared], current_s


def _left_after(saves, burst_s, for_heirs):
    """At each step from the burst on, when all that may give way does. A file is its versions and its last save."""
    files = [([], 0)]
    for now_s, how in zip(range(burst_s - 2 * DAY_S, burst_s + DAY_S, STEP_S), saves, strict=True):
        if how:
            versions, saved_s = files.pop()
            files.append(([*versions, Kept(now_s, b"", 1, keeping.DAYS, saved_s * 10**6, now_s)], now_s))
            files += [([], now_s)] * (how == "rename")
        if now_s >= burst_s:
            files = [_guarded_only(*file, now_s, for_heirs and file is not files[-1]) for file in files]
            yield [one for versions, _ in files for one in versions]


def exhaust_renaming(for_heirs=True):
    """Each way to save in the two days before a burst and the day after. `saves` is the most guarded at once."""
    count = most = 0
    for burst_s in range(4 * DAY_S, 5 * DAY_S, STEP_S):
        for saves in product(("", "in place", "rename"), repeat=3 * DAY_S // STEP_S):
            for left in _left_after(saves, burst_s, for_heirs) if saves[2 * DAY_S // STEP_S] else ():
                count, most = count + 1, max(most, len(left))
                if not any(one.ended_s <= burst_s for one in left):
                    return Result(count, most, "exposed", (burst_s, *saves))
    return Result(count, most)
