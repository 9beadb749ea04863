"""When may the poll leave that shows a request's holders to be the current ones?

One request races one replacement. An honest councillor can answer the poll, and can hear of the joiner's bid, after
which nothing that it says helps the old view. An honest holder can also take the request. Liars help both sides, and
hide the request from the joiner. Servers that are alike are counted, not named.

A *history* is the order of four events: the call begins; the request has arrived at seven; the joiner takes over, with
or without knowing of it; the call returns. A timing of the poll is as safe as `AFTER` if it adds no history to those.

    python -m model.early_polls [COUNCIL]
"""

import sys
from functools import cache
from itertools import product
from typing import NamedTuple

HOLDERS, QUORUM, SOURCES, LIARS = 10, 7, 4, 3

AFTER = "after the notice"
WITH_NOTICE = "with the notice"
COUNTING_WRITES = "with the notice, and the answers to the write are added to it"
WITH_REQUEST = "with the request"
BEFORE_CALL = "before the call"


class State(NamedTuple):
    """Counts of servers. The liars are among those that have done everything."""

    took: int
    noticed: int
    polled: int
    may_take: int
    may_notice: int
    may_answer: int
    history: tuple = ()


@cache
def histories(timing, council, lying_holders, lying_others, spare=LIARS):
    majority = max(QUORUM, council // 2 + 1)

    def joins(state):
        """To hear of the bid before the join only keeps a server from helping, so here all hear of it at once."""
        for idle, busy in product(range(state.may_take + 1), range(state.may_notice + 1)):
            sources = idle + busy + state.noticed
            if (others := max(0, majority - sources - state.polled)) <= state.may_answer:
                after = changed(state, may_take=-idle, may_notice=-busy, may_answer=-others)
                for asked in (count for count in (SOURCES, QUORUM) if count <= sources):
                    yield noted(after, f"joins from {asked} {'with' if idle + lying_holders < asked else 'without'} it")

    def steps(state):
        began, has_arrived, is_noticed = "begins" in state.history, state.took >= QUORUM, state.noticed >= QUORUM
        if has_arrived and "arrives" not in state.history:
            yield noted(state, "arrives")
            return
        if not began:
            yield noted(state, "begins")
        if began and state.may_take:
            yield changed(state, may_take=-1, took=1, may_notice=1)
        if has_arrived and state.may_notice:
            yield changed(state, may_notice=-1, noticed=1)
        may_poll = {AFTER: is_noticed, WITH_REQUEST: began, BEFORE_CALL: True}.get(timing, has_arrived)
        if may_poll and state.may_answer:
            yield changed(state, may_answer=-1, polled=1)
        answers = state.polled + (state.took if timing == COUNTING_WRITES else state.noticed)
        is_current = state.took == HOLDERS or answers > council - majority + spare
        if is_noticed and is_current and "returns" not in state.history:
            yield noted(state, "returns")
        if not any("joins" in event for event in state.history):
            yield from joins(state)

    honest = HOLDERS - lying_holders, 0, council - HOLDERS - lying_others
    visited = {start := State(lying_holders, lying_holders, lying_others, *honest)}
    queue = [start]
    while queue:
        fresh = set(steps(queue.pop())) - visited
        visited |= fresh
        queue += fresh
    return {state.history for state in visited if len(state.history) == 4}


def changed(state, **by):
    return state._replace(**{name: getattr(state, name) + step for name, step in by.items()})


def noted(state, event):
    return state._replace(history=(*state.history, event))


def added(timing, council=21, spare=LIARS, *, seen_by_members=False):
    """The histories that `AFTER` forbids, wherever the liars are. Members cannot see when a request arrives."""

    def found(*arguments):
        hidden = "arrives" if seen_by_members else None
        return {tuple(event for event in history if event != hidden) for history in histories(*arguments)}

    placings = [(holders, others) for holders in range(LIARS + 1) for others in range(LIARS + 1 - holders)]
    placings = [(holders, others) for holders, others in placings if others <= council - HOLDERS]
    return set().union(*(found(timing, council, *at, spare) - found(AFTER, council, *at) for at in placings))


if __name__ == "__main__":
    for timing, spare in (WITH_NOTICE, LIARS), (WITH_NOTICE, LIARS - 1), (WITH_REQUEST, LIARS), (BEFORE_CALL, LIARS):
        print(
            f"{timing}, {spare} to spare:", sorted(added(timing, *map(int, sys.argv[1:]), spare=spare)) or "none added"
        )
