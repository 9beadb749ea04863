"""A kept version whose holders confirmed its edits while they lacked other chunks. Does repair bring every chunk back?

All ten have a file. Each of its chunks is edited once, in turn, and three holders miss each edit. A holder that takes
an edit without its base gets that chunk alone. A whole save then names the last edit as kept, and three disks are
emptied. Only then does repair begin. The search tries every choice of those sets, but for the holders' order.

The failure is *lost*: repair has ended, and some holder lacks a chunk of that version.
"""

from itertools import combinations

from model.search import Result

HOLDERS, FEW, NEEDED, VOUCHED = 10, 3, 3, 4
RULES = {
    "holding": "a holder that lacks some of a kept version holds its older copies, and takes chunks from them",
    "in part": "it serves those under that version's name even while it lacks others",
}


def _is_repaired(holders, edits, without):
    """A holder is the edits that it took."""
    whole = set(range(edits))
    served = [{chunk for chunk in own if set(own).issuperset(range(chunk, edits))} for own in holders]
    while sum(map(bool, served)) >= VOUCHED:
        in_reach = {chunk for chunk in whole if sum(chunk in own for own in served) >= NEEDED}
        at_hand = (
            served if without == "holding" else [own.union(took) for own, took in zip(served, holders, strict=True)]
        )
        otherwise = served if without == "in part" else at_hand
        after = [whole if own | in_reach == whole else other for own, other in zip(at_hand, otherwise, strict=True)]
        if after == served:
            break
        served = after
    return served == [whole] * HOLDERS


def _after(states, change):
    """`change` is given a holder, and whether it is among the three."""
    trios = list(combinations(range(HOLDERS), FEW))
    return {
        tuple(sorted(change(own, at in trio) for at, own in enumerate(state))) for state in states for trio in trios
    }


def exhaust_lending(edits, without=""):
    states = {((),) * HOLDERS}
    for chunk in range(edits):
        states = _after(states, lambda own, misses, chunk=chunk: own if misses else (*own, chunk))
    saves, states = len(states), _after(states, lambda own, is_emptied: () if is_emptied else own)
    lost = next((state for state in sorted(states) if not _is_repaired(state, edits, without)), ())
    return Result(len(states), saves, "lost" * bool(lost), lost)
