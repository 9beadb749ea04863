"""Every way in which a network can drop, reorder and replay the packets between one caller and one server.

The rules are those of `net/` and docs/design.md. The network keeps every packet, and may deliver any of them at
any time, or never. The server may lose its sessions, fill and free its disk, and bar the caller's key or admit it
again. A rival may claim and save, and the caller may be forked between two requests. These must hold in every state:

- a read is not older than a save that ended before it began;
- a claim is not granted if a rival had overtaken it before it was asked for;
- a write that was confirmed is stored, and one that was reported as refused never is, before or after;
- nothing is carried out while the caller's key is barred;
- a server's heartbeat is carried out at most once for each session that it was sent in.

Sealing is taken to be perfect, a random value never repeats, and a message is one packet. A server that is restored
from a snapshot of its memory is left out: it counts as a liar. `python -m model.replays` searches with all rules,
which takes minutes. The tests leave out each in turn.
"""

import argparse
from collections import deque
from typing import NamedTuple

from model.protocol import put
from model.search import Result, unwound

READ, CLAIM, WRITE, BEAT = "read", "claim", "write", "beat"

RULES = {
    "random-tag": "a reply counts only if it has the tag that the caller drew for its request",
    "epoch": "a server takes a request that has an epoch only if it is the session's own",
    "numbers": "a session remembers which numbers it has had",
    "servers-wait": "a server sends no request before the welcome",
    "highest-claim": "a claim is granted only if no higher one has been",
    "roster": "the server checks the roster at each request",
    "no-refusals": "a refusal is never reported as one",
}


class Setup(NamedTuple):
    kind: str
    """What the caller asks. One that sends heartbeats is a server, and any other is a member."""
    requests: int = 2
    forks: int = 0
    reopenings: int = 1
    losses: int = 1
    """How often the server restarts, or forgets its sessions. To a caller the two look the same."""
    rosters: int = 1
    """The first new roster bars the caller's key, and the second admits it."""
    without: str = ""


class Packet(NamedTuple):
    kind: str
    session: int
    epoch: int = 0
    number: int = 0
    tag: int = 0
    body: str = ""


class Asked(NamedTuple):
    tag: int
    after_rival: bool


class Caller(NamedTuple):
    session: int = 0
    epoch: int = 0
    number: int = 0
    asked: Asked | None = None


class State(NamedTuple):
    left: Setup
    """Its counts go down as they are used."""
    callers: tuple = (Caller(),)
    network: frozenset = frozenset({Packet("opening", 0)})
    epoch: int = 1
    """The server accepts an opening only once between two losses, so a count of those can stand for a random epoch."""
    sessions: frozenset = frozenset()
    numbers: frozenset = frozenset()
    """Each with its session."""
    barred: bool = False
    full: bool = False
    rival: bool = False
    """Another device has claimed a higher number, and saved."""
    done: frozenset = frozenset()
    """The tags of the writes that are stored, and the sessions and tags of the heartbeats that were heard."""
    refused: frozenset = frozenset()
    """The tags of the writes that the caller has reported as refused."""


def follows(state, rule):
    return state.left.without != rule


def spend(state, count):
    return state._replace(left=state.left._replace(**{count: getattr(state.left, count) - 1}))


def say(state, *fields):
    return state._replace(network=state.network | {Packet(*fields)})


def change(state, n, **fields):
    return state._replace(callers=put(state.callers, n, state.callers[n]._replace(**fields)))


def ask(state, n):
    asked = Asked(state.left.requests, state.rival)
    return change(spend(state, "requests"), n, number=state.callers[n].number + 1, asked=asked)


def send(state, n):
    """A request may wait for the uplink until the welcome has come, and a probe sends it again."""
    session, epoch, number, asked = state.callers[n]
    return say(state, "request", session, epoch, number, asked.tag)


def reopen(state, n):
    """Anyone can forge the packet that says that a session is unknown, so this may happen at any time."""
    session, asked = state.left.reopenings, state.callers[n].asked
    state = say(spend(state, "reopenings"), "opening", session)
    return change(state, n, session=session, epoch=0, number=1 if asked else 0)


def accept(state, opening):
    if opening.session not in state.sessions and state.barred:
        return say(state, "rejected", opening.session)
    return say(state._replace(sessions=state.sessions | {opening.session}), "welcome", opening.session, state.epoch)


def serve(state, request):
    """The next state, and what has gone wrong."""
    number = request.session, request.number
    if request.session not in state.sessions or (number in state.numbers and follows(state, "numbers")):
        return state, ""
    if request.epoch not in (0, state.epoch) and follows(state, "epoch"):
        return state, ""
    state, failure = state._replace(numbers=state.numbers | {number}), ""
    if state.barred and follows(state, "roster"):
        body = "refused"
    else:
        state, body, failure = carry_out(state, request)
    return say(state, "reply", request.session, state.epoch, request.number, request.tag, body), failure


def carry_out(state, request):
    failure = "a barred key is served" if state.barred else ""
    if state.left.kind == READ:
        return state, "new" if state.rival else "old", failure
    if state.left.kind == CLAIM:
        return state, "refused" if state.rival and follows(state, "highest-claim") else "granted", failure
    if state.left.kind == BEAT:
        beat = request.session, request.tag
        failure = "a heartbeat is heard twice" if beat in state.done else failure
        return state._replace(done=state.done | {beat}), "done", failure
    if state.full:
        return state, "refused", failure
    return state._replace(done=state.done | {request.tag}), "done", failure


def hear(state, n, packet):
    """The next state, and what has gone wrong."""
    caller = state.callers[n]
    asked = caller.asked
    if packet.kind == "rejected":
        if not asked or caller.epoch:
            return state, ""
        return report(state, n, "refused")
    if not caller.epoch:
        state = change(state, n, epoch=packet.epoch)
    if not asked or packet.epoch != state.callers[n].epoch or packet.number != caller.number:
        return state, ""
    if packet.tag != asked.tag and follows(state, "random-tag"):
        return state, ""
    return report(state, n, packet.body)


def report(state, n, body):
    """The caller tells its program the outcome."""
    asked = state.callers[n].asked
    state = change(state, n, asked=None)
    if (state.left.kind, body) == (WRITE, "refused") and not follows(state, "no-refusals"):
        state = state._replace(refused=state.refused | {asked.tag})
    if (state.left.kind, body) == (WRITE, "done") and asked.tag not in state.done:
        return state, "a confirmed write is not stored"
    failures = {(READ, "old"): "a read is old", (CLAIM, "granted"): "a claim is revived"}
    return state, failures.get((state.left.kind, body), "") if asked.after_rival else ""


def deliveries(state):
    for packet in sorted(state.network):
        if packet.kind == "opening":
            yield ("deliver", packet), accept(state, packet), ""
        elif packet.kind == "request":
            yield ("deliver", packet), *serve(state, packet)
        else:
            for n, caller in enumerate(state.callers):
                if caller.session == packet.session:
                    yield ("hear", n, packet), *hear(state, n, packet)


def events(state):
    left = state.left
    for n, caller in enumerate(state.callers):
        if left.requests and not caller.asked:
            yield ("ask", n), ask(state, n)
        if caller.asked and (caller.epoch or left.kind != BEAT or not follows(state, "servers-wait")):
            yield ("send", n), send(state, n)
        if left.reopenings:
            yield ("reopen", n), reopen(state, n)
        if left.forks and not caller.asked:
            yield ("fork", n), spend(state, "forks")._replace(callers=(*state.callers, caller))
    if left.losses:
        lost = state._replace(epoch=state.epoch + 1, sessions=frozenset(), numbers=frozenset())
        yield ("lose sessions",), spend(lost, "losses")
    if left.rosters:
        yield ("admit" if state.barred else "bar",), spend(state, "rosters")._replace(barred=not state.barred)
    if left.kind == WRITE:
        yield ("free disk" if state.full else "fill disk",), state._replace(full=not state.full)
    if left.kind in (READ, CLAIM):
        yield ("rival saves",), state._replace(rival=True)


def exhaust(setup):
    """Breadth first, so a trace is a shortest one."""
    start = State(setup)
    visited, queue, saves = {hash(start)}, deque([(start, None)]), 0
    while queue:
        state, path = queue.popleft()
        for step, after, failure in (*deliveries(state), *((*event, "") for event in events(state))):
            if failure := failure or ("a refused write is stored" if after.refused & after.done else ""):
                return Result(len(visited), saves, failure, unwound((path, step)))
            if (name := hash(after)) not in visited:
                visited.add(name)
                saves += bool(after.done)
                queue.append((after, (path, step)))
    return Result(len(visited), saves)


def main():
    parser = argparse.ArgumentParser(prog="python -m model.replays", description=__doc__.partition("\n")[0])
    parser.add_argument("--requests", type=int, default=2)
    requests = parser.parse_args().requests
    faults = [(1, 0), (0, 2)]
    kinds = READ, CLAIM, WRITE, BEAT
    setups = [Setup(kind, requests, forks, rosters=rosters) for kind in kinds for forks, rosters in faults]
    failed = False
    for setup in setups:
        result = exhaust(setup)
        name = f"{setup.kind}, {setup.forks} forks, {setup.rosters} rosters"
        print(f"{name}: {result.count:,} states, {result.failure or 'ok'}", flush=True)
        print(*(f"    {step}\n" for step in result.trace), sep="", end="")
        failed |= bool(result.failure)
    return int(failed)


if __name__ == "__main__":
    raise SystemExit(main())
