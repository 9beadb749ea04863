"""What saves waited for, going by the steps that their devices logged.

Release 0.5.0 logs no NOTICE, so its WRITE has both rounds and the poll.
"""

import itertools
import math
from collections import Counter

_A_WAIT_S = 0.02
"""No round trip is shorter."""


def spans_s(save):
    """The time in each step. Before the first comes the wait behind earlier edits, or for a directory's look."""
    marks = [("QUEUED", 0.0), *(mark for mark in save.steps if mark[1] <= save.wait_s), ("", save.wait_s)]
    spent = Counter()
    for (step, began), (_, ended) in itertools.pairwise(marks):
        spent[step] += ended - began
    return spent


def cause_of(save):
    """The gravest reason why it took more than its two rounds."""
    spent = spans_s(save)
    reasons = {
        "outage": "PAUSE" in spent,
        "rival": "YIELD" in spent,
        "queue": spent["QUEUED"] > _A_WAIT_S,
        "claim": "CLAIM" in spent,
        "fetch": spent["BEGIN"] + spent["BUILD"] > _A_WAIT_S,
    }
    return next((reason for reason, holds in reasons.items() if holds), "none")


def percentages(saves):
    return {cause: round(100 * count / len(saves)) for cause, count in Counter(map(cause_of, saves)).most_common()}


def steps_ms(saves):
    """The mean time in each step."""
    spent = sum(map(spans_s, saves), Counter())
    return {step: ms for step, total_s in spent.most_common() if (ms := round(1e3 * total_s / len(saves)))}


def groups_of(saves):
    ranked = sorted((save for save in saves if save.wait_s < math.inf), key=lambda save: save.wait_s)
    return {
        "first of a sitting": [save for save in ranked if save.first],
        "middle tenth": ranked[len(ranked) * 45 // 100 : len(ranked) * 55 // 100],
        "slowest 1%": ranked[-len(ranked) // 100 :],
    }
