"""Whom a roll call gives up, over every mix of prompt, slow and lost servers. It runs the product's own rule.

A slow server is either *far*, so that the caller knows how long it takes, or *stalled*, so that it does not. The whole
group, or the caller alone, may also be slowed by any factor. The verdict is looked at just before each answer comes.

| Failure | Meaning |
|---|---|
| saves go through | A holder is given up although those that have answered are enough for a save |
| merely slow | A holder is given up that is no slower than the others, or than it always is |
| cut off | A holder is given up although no majority of the council has answered |
| missed | Lost holders block saves, a majority is there, and they are not given up in time |
"""

import math
from itertools import product

from model.search import Result
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.roll_call import LEAST_S, RollCall
from tenfold.protocol.membership.view import Council, Tenure, Term, View

PROMPT, FAR, STALLED, LOST = "prompt", "far", "stalled", "lost"
_TAKES_S = {PROMPT: 0.05, FAR: 0.7, STALLED: 1.3, LOST: math.inf}


def _judge(view, kinds, factor):
    """`factor` slows the prompt ones, of which the caller knows nothing beforehand."""
    council, roll_call = view.councils[0], RollCall()
    takes_s = {key: _TAKES_S[kind] * (factor if kind == PROMPT else 1) for key, kind in kinds.items()}
    for key, kind in kinds.items():
        roll_call.note_question(key, _TAKES_S[FAR if kind == FAR else PROMPT], 0.0)
    end_s = 2 * max(0.0, *(one_s for one_s in takes_s.values() if one_s < math.inf), _TAKES_S[PROMPT]) + LEAST_S
    answered, given_up, can_save = set(), set(), False
    for now in sorted({*takes_s.values(), end_s} - {math.inf}):
        given_up = roll_call.blockers(view, now)
        holders = len(answered.intersection(view.servers))
        can_save = holders == 10 or (holders >= 7 and len(answered) >= quorum.save_size(council))
        if given_up and can_save:
            return "saves go through"
        if any(kinds[key] in (PROMPT, FAR) for key in given_up) and len(answered) >= quorum.majority(council):
            return "merely slow"
        if given_up and len(answered) < quorum.majority(council):
            return "cut off"
        for key in (key for key in kinds if takes_s[key] == now):
            answered.add(key)
            roll_call.note_answer(key, now)
    lost = {key for key in view.servers if kinds[key] == LOST}
    return "missed" if len(answered) >= quorum.majority(council) and not can_save and given_up != lost else ""


def exhaust_roll_calls(size):
    """`size` is the council's."""
    keys = [bytes([n]) * 32 for n in range(size)]
    tenures = tuple(Tenure(0, key) for key in keys[:10])
    view, count = View(tuple(map(Term, tenures)), tenures, (Council(0, tuple(keys)),)), 0
    for far, stalled, lost, others_lost, factor in product(*[range(7)] * 3, range(size - 9), (1, 7)):
        if far + stalled + lost <= 10:
            holders = [FAR] * far + [STALLED] * stalled + [LOST] * lost + [PROMPT] * (10 - far - stalled - lost)
            others = [LOST] * others_lost + [PROMPT] * (size - 10 - others_lost)
            count += 1
            if failure := _judge(view, dict(zip(keys, holders + others, strict=True)), factor):
                return Result(count, 0, failure, (far, stalled, lost, others_lost, factor))
    return Result(count, 0)
