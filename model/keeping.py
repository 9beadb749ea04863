"""How long ten holders keep one earlier version, with liars, wrong clocks and lost disks. Does it end early, or never?

Three holders say whatever harms most: they list the version or not, with any age. That covers wrong clocks on three
holders too. The other seven are honest, each with a clock that is off by any fixed amount, and they lose a few disks.
The writer's clock may be wrong as well. The search tries every order of days passing, holders dropping the version a
little apart, losses, and adoptions.

| Failure | Meaning |
|---|---|
| early | An honest holder drops the version before its days are up |
| invented | An honest holder keeps a version that was never saved |
| unrepaired | Four honest holders have it on its first day, and no other can adopt it |
| prolonged | An honest holder has it after twice its days, though the writer's clock was not ahead |

Liars can make a holder that has lost its disk keep a version for its days afresh. They cannot do that again and again.
"""

from collections import deque
from itertools import combinations_with_replacement
from typing import NamedTuple

from model.search import Result, unwound

DAYS = 3
HONEST, LIARS = 7, 3
RULES = {
    "own-clock": "a version's days are counted by the holder's clock, not from a signed time",
    "ages": "holders tell each other ages, not dates",
    "four": "a version is adopted only if four holders list it, or if three do and a saved header names it",
    "lowest-age": "from three it gets the lowest of their ages, and that only if no holder is silent",
    "fourth-age": "it gets the fourth highest of their ages, not the middle one",
    "lapsing": "one that fewer than seven list is not adopted once its days are up by the signed time",
    "agreement": "unless four give the same age, which leaves it over a day",
}


class State(NamedTuple):
    ages: tuple
    """At each honest holder that has the version, sorted."""
    day: int = 0
    """Since it was really replaced."""
    losses_left: int = 0
    is_named: bool = False


def _adopted_ages(state, writer_ahead, without, liars=LIARS):
    """Each age that a holder which lacks the version can be brought to give it."""
    signed_age = state.day - writer_ahead
    for count in range(liars + 1):
        for lies in combinations_with_replacement((0, DAYS - 1, DAYS), count):
            for heard in {state.ages[:some] for some in range(HONEST)} | {state.ages[some:] for some in range(HONEST)}:
                listed = sorted([*heard, *lies])
                if len(listed) < (1 if without == "four" else LIARS + 1 - state.is_named):
                    continue
                is_agreed = without != "agreement" and any(listed.count(age) > LIARS for age in range(DAYS - 1))
                if without != "lapsing" and len(listed) < HONEST and signed_age >= DAYS and not is_agreed:
                    continue
                age = listed[len(listed) // 2] if without == "fourth-age" else listed[max(0, len(listed) - LIARS - 1)]
                if len(listed) <= LIARS and without != "lowest-age":
                    age *= heard == state.ages
                yield from {age, age + (without == "ages")}


def _steps(state, writer_ahead, without):
    def is_due(age):
        return (state.day - writer_ahead if without == "own-clock" else age) >= DAYS

    for at, age in enumerate(state.ages):
        rest = state._replace(ages=state.ages[:at] + state.ages[at + 1 :])
        if is_due(age):
            yield ("drop",), rest
        if state.losses_left:
            yield ("lose",), rest._replace(losses_left=state.losses_left - 1)
    for age in sorted({*_adopted_ages(state, writer_ahead, without)}) if len(state.ages) < HONEST else ():
        if age < DAYS:
            yield ("adopt", age), state._replace(ages=tuple(sorted((*state.ages, age))))
    if not any(map(is_due, state.ages)) and state.day <= 2 * DAYS:
        yield ("a day passes",), state._replace(ages=tuple(age + 1 for age in state.ages), day=state.day + 1)


def exhaust_keeping(losses, without=""):
    """Breadth first. `saves` counts the adoptions."""
    count = adoptions = 0
    for was_saved in True, False:
        for writer_ahead in 0, -10 * DAYS, 10 * DAYS:
            start = State((0,) * HONEST * was_saved, losses_left=losses, is_named=was_saved)
            visited, queue = {start}, deque([(start, None)])
            while queue:
                state, path = queue.popleft()
                for step, after in _steps(state, writer_ahead, without):
                    adoptions += step[0] == "adopt"
                    failures = {
                        "early": step == ("drop",) and state.day < DAYS,
                        "invented": after.ages and not was_saved,
                        "unrepaired": not after.day
                        and after.ages.count(0) > LIARS
                        and 0 not in _adopted_ages(after, writer_ahead, without, liars=0),
                        "prolonged": after.ages and after.day > 2 * DAYS and writer_ahead <= 0,
                    }
                    for failure in filter(failures.get, failures):
                        return Result(count, adoptions, failure, unwound((path, step)))
                    if after not in visited:
                        visited.add(after)
                        queue.append((after, (path, step)))
            count += len(visited)
    return Result(count, adoptions)
