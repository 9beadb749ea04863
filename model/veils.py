"""Can a move that is called off show its file's cap to the destination, and can a dead mover be in anyone's way?

The mover sends a verdict of done to one holder at a time, and may die at any step. A rival calls the move off after
hearing any seven holders, unless three of them have that verdict. A reader of the destination sees its row, and every
header that has reached any holder. Each design differs in what the cap can be read from.
"""

from itertools import product

HOLDERS, QUORUM, NEEDED = 10, 7, 3
DESIGNS = {
    "plain": "the marked row",
    "veiled": "the row together with the verdict's header",
    "two steps": "the row together with a later save, which only the source's writers can make",
    "two steps, or off": "the same, but the destination's writers may call that later save off",
}


def _may_be_dropped(reached):
    return max(0, reached - (HOLDERS - QUORUM)) < NEEDED


def flaws(design):
    """For each, the deaths that have it: how many holders the verdict has reached, and how many the later save."""
    found = {}
    for first, second in product(range(HOLDERS + 1), repeat=2):
        if second and (first < QUORUM or not design.startswith("two")):
            continue
        is_shown = {"plain": True, "veiled": first}.get(design, second)
        may_be_off = _may_be_dropped(first) or (design.endswith("off") and _may_be_dropped(second))
        if is_shown and may_be_off:
            found.setdefault("a leak", set()).add((first, second))
        if not (is_shown or may_be_off):
            found.setdefault("a name that the destination can neither open nor mend", set()).add((first, second))
    return found


def stuck_deaths(threshold):
    """If the number is split so that any `threshold` holders give it: how many the verdict has reached in each death
    after which all ten give the number, and some seven do not. A rival who hears those can only leak it or wait."""
    return [reached for reached in range(threshold, HOLDERS + 1) if reached - (HOLDERS - QUORUM) < threshold]
