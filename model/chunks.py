"""Every way in which a few versions of a file can reach a few servers that keep incomplete copies.

The rules are those of `protocol/file/accept.py` and `server/repair/pull.py`. Three things must hold in every state:

- a version is saved only when each of its chunks has been stored by a quorum, liars aside;
- no server gives up a chunk of the newest saved version;
- while each chunk of that version has enough records, repair alone makes the version readable.

Claims are left out: a version can be saved for as long as every later one descends from it. A chunk's content is
named by the version that wrote it. `python -m model.chunks` searches with all rules, and then without each.
"""

import argparse
from collections import deque
from functools import cache
from typing import NamedTuple

from model.search import Result, unwound

SERVERS, QUORUM, NEEDED, CHUNKS = 4, 3, 2, 2
ALL = frozenset(range(CHUNKS))

RULES = {
    "saved-base": "a server starts an empty copy only of a version that is saved",
    "proved-base": "it checks that what a write leaves out is the base's",
    "fetch-changes": "repair's first copy has every chunk that the saved version does not",
    "keep-older": "an older copy stays while it has a chunk that the saved version's copy lacks",
    "saved-replaces": "only the saved version's copy replaces an older one",
    "other-versions": "a chunk is fetched under whichever version a server has it",
}


class Version(NamedTuple):
    parent: int
    content: tuple
    saved: int
    """The newest that its writer knew to be saved."""


class Server(NamedTuple):
    copies: tuple = ()
    """Each a version's number and the chunks that are present, oldest first."""
    floor: int = 0


class State(NamedTuple):
    versions: tuple
    saved: int
    servers: tuple
    """The honest ones. A liar acknowledges everything and stores nothing."""
    losses: int
    """How many more servers may vanish, each for a stand-in with nothing."""


class Setup(NamedTuple):
    edits: int = 2
    liars: int = 0
    losses: int = 0
    without: str = ""


def held(state, server):
    """The (chunk, content) pairs that it has a record of."""
    return _held(state.versions, server.copies)


@cache
def _held(versions, copies):
    return {(at, versions[number].content[at]) for number, present in copies for at in present}


def descends(state, number, ancestor):
    while number > ancestor:
        number = state.versions[number].parent
    return number == ancestor


def keeping(setup, server, copies, floor):
    """The server with these copies, less those that it may free."""
    floor = max(floor, server.floor)
    newer = dict(copies).get(max(copies)[0] if copies and setup.without == "saved-replaces" else floor)

    def is_replaced(present):
        return newer is not None and (present <= newer or setup.without == "keep-older")

    last = max(copies, default=None)
    return Server(tuple(sorted(c for c in copies if c[0] >= floor or c == last or not is_replaced(c[1]))), floor)


def writes(setup, state, server):
    """Anyone who has a header can send a write, and leave out whatever the server does not check."""
    copies, high = dict(server.copies), max(server.copies, default=(-1,))[0]
    for number in range(max(high, 0) + 1, len(state.versions)):
        version, start = state.versions[number], dict(copies)
        base, changed = version.parent, {at for at in ALL if version.content[at] == number}
        is_saved = base == max(server.floor, version.saved) or setup.without == "saved-base"
        if base not in start and is_saved and base > high:
            start[base] = frozenset()
            if setup.without == "proved-base":
                yield ("forged write", number), keeping(setup, server, [*start.items(), (number, start[base])], base)
        if base in start:
            after = [*start.items(), (number, start[base] | changed)]
            yield ("write", number), keeping(setup, server, after, version.saved)


def can_get(setup, state, server, number, at):
    wanted = at, state.versions[number].content[at]
    if wanted in held(state, server):
        return True
    others = list(state.servers)
    others.remove(server)
    if setup.without == "other-versions":
        return sum(at in dict(other.copies).get(number, ()) for other in others) >= NEEDED
    return sum(wanted in held(state, other) for other in others) >= NEEDED


def repairs(setup, state, server):
    copies, high = dict(server.copies), max(server.copies, default=(-1,))[0]
    if state.saved > server.floor:
        yield ("notice",), keeping(setup, server, server.copies, state.saved)
    for number in range(server.floor, len(state.versions)):
        version = state.versions[number]
        for at in ALL - copies.get(number, ALL):
            if can_get(setup, state, server, number, at):
                yield (
                    ("fill", number, at),
                    keeping(setup, server, (copies | {number: copies[number] | {at}}).items(), 0),
                )
        if number > high and sum(number in dict(other.copies) for other in state.servers) >= NEEDED:
            floor = max(server.floor, version.saved)
            changed = {at for at in ALL if version.content[at] != state.versions[floor].content[at]}
            needed = frozenset() if setup.without == "fetch-changes" else frozenset(changed)
            if all(can_get(setup, state, server, number, at) for at in needed):
                yield ("begin", number), keeping(setup, server, [*server.copies, (number, needed)], floor)


def with_server(state, server, changed):
    """Servers are alike, so they are kept in order."""
    servers = list(state.servers)
    servers[servers.index(server)] = changed
    return state._replace(servers=tuple(sorted(servers, key=_order)))


@cache
def _order(server):
    return server.floor, [(number, sorted(present)) for number, present in server.copies]


def steps(setup, state):
    """Each step, the state after it, and what is wrong with it."""
    count, saved = len(state.versions), set(enumerate(state.versions[state.saved].content))
    for base in range(state.saved, count if count <= setup.edits else 0):
        for at in ALL if descends(state, base, state.saved) else ():
            content = tuple(count if chunk == at else old for chunk, old in enumerate(state.versions[base].content))
            for known in {state.versions[base].saved, state.saved}:
                yield ("sign", base, at), state._replace(versions=(*state.versions, Version(base, content, known))), ""
    for number in range(state.saved + 1, count):
        holders = [server for server in state.servers if number in dict(server.copies)]
        if len(holders) + setup.liars >= QUORUM and all(descends(state, n, number) for n in range(number, count)):
            changed = set(enumerate(state.versions[number].content)) - saved
            sound = all(changed <= held(state, holder) for holder in holders)
            yield ("save", number), state._replace(saved=number), "" if sound else "a changed chunk is on too few"
    for server in dict.fromkeys(state.servers):
        for step, changed in (*writes(setup, state, server), *repairs(setup, state, server)):
            kept = held(state, server) & saved <= held(state, changed)
            yield (server, *step), with_server(state, server, changed), "" if kept else "a saved chunk is given up"
        if state.losses:
            yield (server, "vanish"), with_server(state, server, Server())._replace(losses=state.losses - 1), ""


def is_unreadable(state):
    """Whether a chunk has enough records, but too few under the saved version's number, which enough servers list."""
    copies = [copy for server in state.servers if (copy := dict(server.copies).get(state.saved)) is not None]
    return len(copies) >= NEEDED and any(
        sum(at in copy for copy in copies) < NEEDED <= sum((at, content) in held(state, s) for s in state.servers)
        for at, content in enumerate(state.versions[state.saved].content)
    )


def stays_unreadable(setup, state):
    while is_unreadable(state):
        step = next(((server, after) for server in state.servers for _, after in repairs(setup, state, server)), None)
        if not step:
            return True
        state = with_server(state, *step)
    return False


def exhaust(setup):
    """Breadth first, so a trace is a shortest one. The first version is saved, and one server may have missed it."""
    whole, honest = Server(((0, ALL),)), SERVERS - setup.liars
    first = (Version(-1, (0,) * CHUNKS, 0),)
    starts = [State(first, 0, (other, *[whole] * (honest - 1)), setup.losses) for other in (whole, Server())]
    visited, queue, saves = set(map(hash, starts)), deque((start, None) for start in starts), 0
    while queue:
        state, path = queue.popleft()
        for step, after, failure in steps(setup, state):
            if not failure and (name := hash(after)) not in visited:
                visited.add(name)
                saves += bool(after.saved)
                queue.append((after, (path, step)))
                failure = "a saved chunk stays out of reach" if stays_unreadable(setup, after) else ""
            if failure:
                return Result(len(visited), saves, failure, unwound((path, step)))
    return Result(len(visited), saves)


def main():
    parser = argparse.ArgumentParser(prog="python -m model.chunks", description=__doc__.partition("\n")[0])
    parser.add_argument("--edits", type=int, default=2)
    edits = parser.parse_args().edits
    setups = [Setup(edits, liars=1), Setup(edits, liars=1, losses=1), Setup(edits), Setup(edits, losses=1)]
    failed = False
    for setup in setups:
        result = exhaust(setup)
        print(
            f"{setup.liars} liars, {setup.losses} losses: {result.count:,} states, {result.failure or 'ok'}", flush=True
        )
        print(*(f"    {step}\n" for step in result.trace), sep="", end="")
        failed |= bool(result.failure)
    for rule in RULES:
        results = (exhaust(setup._replace(without=rule)) for setup in setups)
        print(f"without {rule:16}", next((r.failure for r in results if r.failure), "nothing breaks"), flush=True)
    return int(failed)


if __name__ == "__main__":
    raise SystemExit(main())
