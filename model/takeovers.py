"""A stand-in takes a slot, while three councillors lie. Can a reader's poll miss that? `python -m model.takeovers`

Councillors differ only in what they have recorded, so a state counts them. Liars tell endorsers and the writer
that they have recorded everything, and tell the reader that they know of nothing. The sizes are the product's.
"""

from typing import NamedTuple

from model.search import Result
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.view import Council

RULES = {
    "ten-record": "an endorser signs that a stand-in holds a slot only once ten councillors have recorded its bid",
    "certified": "a writer counts the stand-in only with that certificate",
    "by-bids": "a reader counts no witness whose slot has a later bid, even if the poll names no new holder",
}
SIZES = range(TOTAL_SHARES + 1, 22)


class State(NamedTuple):
    bid: int = 0
    held: int = 0
    """How many honest councillors have recorded the bid, and that the stand-in holds the slot."""
    is_certified: bool = False
    is_saved: bool = False


def _successors(council, state, without):
    """The stand-in may be one of the liars, and so asks and votes whenever it likes."""
    if state.bid + LIARS < len(council.members):
        yield state._replace(bid=state.bid + 1)
    if state.bid + LIARS >= (quorum.majority if without == "ten-record" else quorum.takeover_size)(council):
        yield state._replace(is_certified=True)
    if state.is_certified:
        yield state._replace(held=min(state.held + 1, state.bid))
    if state.bid + LIARS >= WRITE_QUORUM and (state.is_certified or without == "certified"):
        yield state._replace(is_saved=True)


def exhaust_takeovers(size, without=""):
    council = Council(0, tuple(bytes([n]) for n in range(size)))
    states, stack = {State()}, [State()]
    while stack:
        stack += (fresh := set(_successors(council, stack.pop(), without)) - states)
        states |= fresh
    telling = [state.held if without == "by-bids" else state.bid for state in states if state.is_saved]
    is_missed = size - min(telling) >= quorum.poll_size(council) + quorum.read_spare(council)
    return Result(len(states), len(telling), "stale read" * is_missed)


if __name__ == "__main__":
    for rule in "", *RULES:
        failing = [size for size in SIZES if exhaust_takeovers(size, rule).failure]
        print(f"without {rule or 'nothing'}, councils that fail: {failing}")
