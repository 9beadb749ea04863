"""A liar bids for two slots, and asks to hold both. Run it with `python -m model.endorsers`.

An honest endorser publishes its view, merges the answers into its own, and signs only if the bid is the liar's only one
in both. It may keep a publication, and sign on its strength at any later time (`server/membership/endorsing.py`).
Lying councillors say that they have recorded whatever they are sent, and show each bid to whom they like.
"""

from typing import NamedTuple

HONEST, ENDORSERS = 4, 2
BIDS = 1, 2
"""A view is the sum of the bids that it has."""
TWO_SLOTS, UNPUBLISHED = "the liar holds two slots", "a bid is held that was never published"


class Setup(NamedTuple):
    majority: int
    liars: int = 3
    reuses: bool = True
    checks_publication: bool = True
    checks_own_view: bool = True


class State(NamedTuple):
    views: tuple = (0,) * HONEST
    rounds: tuple = (None,) * ENDORSERS
    """The view that each endorser has last sent, and the honest councillors that have answered."""
    signed: int = 0


def _set(items, at, item):
    return tuple(item if number == at else old for number, old in enumerate(items))


def successors(setup, state):
    views = state.views
    yield from (state._replace(views=_set(views, at, views[at] | bid)) for at in range(HONEST) for bid in BIDS)
    for own, last in enumerate(state.rounds):
        yield state._replace(rounds=_set(state.rounds, own, (views[own], frozenset([own]))))
        if not last:
            continue
        sent, heard = last
        if len(heard) + setup.liars < setup.majority:
            for other in set(range(HONEST)) - heard:
                merged = _set(_set(views, other, views[other] | sent), own, views[own] | views[other])
                yield State(merged, _set(state.rounds, own, (sent, heard | {other})), state.signed)
            continue
        for bid in BIDS:
            if (sent == bid or not setup.checks_publication) and (views[own] == bid or not setup.checks_own_view):
                yield State(views, _set(state.rounds, own, last if setup.reuses else None), state.signed | bid)


def outcomes(setup):
    """Each pair of the honest councillors' views and the bids that have been signed."""
    states, stack = {State()}, [State()]
    while stack:
        stack += (fresh := set(successors(setup, stack.pop())) - states)
        states |= fresh
    return {(state.views, state.signed) for state in states}


def failures(setup):
    found = set()
    for views, signed in outcomes(setup):
        if signed == sum(BIDS):
            found.add(TWO_SLOTS)
        if any(sum(bool(view & bid) for view in views) + setup.liars < setup.majority for bid in BIDS if signed & bid):
            found.add(UNPUBLISHED)
    return found


if __name__ == "__main__":
    for majority in 6, 5:
        print(f"two majorities share {2 * majority - HONEST - 3}:", ", ".join(failures(Setup(majority))) or "ok")
