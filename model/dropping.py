"""When may a view drop its old council? A liar can show the drop to anyone, with the oldest bids that it has.

So from the moment at which the drop would be believed, every poll of the new council alone must find each change that
has been published. One server publishes a change, and one honest endorser checks the hand-over, in every order.
"""

from collections import deque
from itertools import combinations
from typing import NamedTuple

RULES = {
    "certificate": "a drop is believed only with an endorser's signature",
    "old-council": "the endorser publishes the new council's name to the old council too",
    "second-publication": "and then publishes whatever it has learned from that",
}
_NOBODY = frozenset()


class State(NamedTuple):
    changed: frozenset = _NOBODY
    """The servers that have the change."""
    named: frozenset = _NOBODY
    """Those that know of the new council."""
    told: frozenset = _NOBODY
    """Those that have answered the change's publisher."""
    publisher_knows: bool = False
    is_published: bool = False
    asked: frozenset = _NOBODY
    """Those that have answered the endorser in its present publication."""
    endorser_knows: bool = False
    is_second: bool = False
    is_signed: bool = False


def _majority(council):
    return len(council) // 2 + 1


def _is_recorded(councils, servers):
    return all(len(servers & council) >= _majority(council) for council in councils)


def _publisher_asks(state, n, old, new):
    told, knows = state.told | {n}, state.publisher_knows or n in state.named
    is_published = _is_recorded((old, new) if knows else (old,), told)
    return state._replace(changed=state.changed | {n}, told=told, publisher_knows=knows, is_published=is_published)


def _endorser_asks(state, n, old, new, without):
    state = state._replace(
        changed=state.changed | {n} if state.is_second else state.changed,
        named=state.named | {n},
        asked=state.asked | {n},
        endorser_knows=state.endorser_knows or n in state.changed,
    )
    if not _is_recorded((new,) if without == "old-council" else (old, new), state.asked):
        return state
    if state.endorser_knows and not state.is_second and without != "second-publication":
        return state._replace(asked=_NOBODY, is_second=True)
    return state._replace(is_signed=True)


def misses_a_change(old, new, without=""):
    """Whether some order lets a poll of the new council miss a published change."""
    old, new = frozenset(old), frozenset(new)
    polls = [set(poll) for poll in combinations(new, len(new) - _majority(new) + 1)]
    seen, queue = {State()}, deque([State()])
    while queue:
        state = queue.popleft()
        is_believed = state.is_signed or without == "certificate"
        if is_believed and state.is_published and any(poll.isdisjoint(state.changed) for poll in polls):
            return True
        following = {_publisher_asks(state, n, old, new) for n in (old | new) - state.told if not state.is_published}
        following |= {
            _endorser_asks(state, n, old, new, without) for n in (old | new) - state.asked if not state.is_signed
        }
        queue += following - seen
        seen |= following
    return False
