"""Which acknowledgements could confirm a save with no second round? Run it with `python -m model.one_round`.

Two copies of a device send the twins X and Y, and die. An honest holder acknowledges the first that it gets, and a liar
both. The next writer asks each holder which came first, and must build on the twin that was confirmed. A rule lists the
sets of holders whose acknowledgements confirm. It is ambiguous if some answers fit a save of X and also one of Y.

Only the holders that two such sets share can tell the two saves apart. Each of those is silent, or lies in one story,
or lies in the other. So the sets must share more than twice the liars plus the silent: seven, if all ten answer among
three liars. The search tries all answers and does not use this bound, so that a test can compare the two.

`fast_path.py` counts the same where holders are alike. Here a rule may name them. To pass is necessary and not enough:
`early_return.py` also lets holders be replaced. `journal/seven-notices.md` has the decision.
"""

from functools import cache
from itertools import combinations, product

HOLDERS = frozenset(range(10))


def _any(count, among):
    return tuple(map(frozenset, combinations(among, count)))


RULES = {
    "any seven": _any(7, HOLDERS),
    "any eight": _any(8, HOLDERS),
    "any nine": _any(9, HOLDERS),
    "all ten": _any(10, HOLDERS),
    "a named six": _any(6, range(6)),
    "a named seven": _any(7, range(7)),
    "seven of a named eight": _any(7, range(8)),
    "eight of a named nine": _any(8, range(9)),
    "a named seven, or eight of a named nine": _any(7, range(7)) + _any(8, range(9)),
}


def confirms(rule, acknowledging):
    return any(needed <= acknowledging for needed in RULES[rule])


def overlap(rule):
    """The fewest holders that two confirming sets share."""
    return min(len(one & other) for one, other in product(RULES[rule], repeat=2))


@cache
def _lies_needed(rule, deniers):
    """How many of a twin's deniers must be lying if it was confirmed."""
    return min(len(needed & deniers) for needed in RULES[rule])


def ambiguity(rule, liars, silent):
    """The holders that name X and those that name Y, in answers that fit a save of either. None if there are none."""
    for heard in _any(len(HOLDERS) - silent, HOLDERS):
        for count in range(len(heard) // 2 + 1):
            for for_x in _any(count, heard):
                for_y = heard - for_x
                if max(_lies_needed(rule, for_x), _lies_needed(rule, for_y)) <= liars:
                    return for_x, for_y
    return None


def most_silent(rule, liars):
    """How many holders may be silent, or have lost their disks, while the rest always decide. -1 if ten may not."""
    return next(silent for silent in range(len(HOLDERS) + 1) if ambiguity(rule, liars, silent)) - 1


if __name__ == "__main__":
    print("The most holders that may be silent, with 0, 1, 2 and 3 liars")
    for rule in RULES:
        limits = (most_silent(rule, liars) for liars in range(4))
        print(f"{rule:40} share {overlap(rule):2}:", *(f"{'unsafe' if most < 0 else most:>7}" for most in limits))
