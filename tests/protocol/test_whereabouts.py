"""A server takes a new address only on the word, and the proof, of more peers than could be lying."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest

from tenfold.net import names
from tenfold.protocol.membership.addresses import Ways
from tenfold.protocol.wire.status_messages import Reached
from tenfold.server.membership.whereabouts import Whereabouts
from tests.net.wire import wired

HOME, NEW, FALSE = "192.0.2.1:7", "192.0.2.2:7", "192.0.2.66:7"


class Peers:
    """Nine, of which three claim to reach only the false address."""

    def __init__(self, working):
        self.working, self.asked = working, 0

    async def ask_all(self, keys, request, kind, timeout_s):
        self.asked += 1
        reached = {key: request.address in ({FALSE} if key[0] < 3 else self.working) for key in keys}
        return {key: Reached(request.address, works, works) for key, works in reached.items()}


@pytest.mark.parametrize(
    ("origin", "working", "expected"),
    [
        ("192.0.2.2", {NEW}, NEW),
        ("::ffff:192.0.2.2", {NEW}, NEW),
        ("2001:db8::2", {"[2001:db8::2]:7"}, "[2001:db8::2]:7"),
        ("192.0.2.2", {HOME, NEW}, HOME),
        ("192.0.2.2", set(), HOME),
        ("192.0.2.66", set(), HOME),
        ("not an address", {NEW}, HOME),
    ],
)
@wired()
async def test_a_server_moves_only_to_where_honest_peers_reach_it_and_returns(wire, origin, working, expected):
    peers, moves = Peers(working), []
    whereabouts = Whereabouts(peers, HOME, lambda: moves.append(whereabouts.address))
    running = asyncio.create_task(whereabouts.run())
    for number in [*range(3, 9), *[0, 1, 2] * 20]:
        whereabouts.hear(bytes([number]), "192.0.2.66" if number < 3 else origin)
    await asyncio.sleep(3600)
    assert whereabouts.address == expected and peers.asked < 50
    peers.working = {HOME, *working}
    await asyncio.sleep(310)
    assert moves == ([] if expected == HOME else [expected, HOME])
    running.cancel()


class BusyPeers:
    """They always reach the new address. For the first, each try takes the next of the `outcomes`."""

    def __init__(self, outcomes):
        self.outcomes, self.asked = itertools.cycle(outcomes), 0

    async def ask_all(self, keys, request, kind, timeout_s):
        self.asked += 1
        works = request.address == NEW or next(self.outcomes)
        return {} if works is None else dict.fromkeys(keys, Reached(request.address, works, works))


async def moves_in_an_hour(peers, configured):
    moves = []
    whereabouts = Whereabouts(peers, configured, lambda: moves.append(whereabouts.address))
    running = asyncio.create_task(whereabouts.run())
    for number in range(9):
        whereabouts.hear(bytes([number]), "192.0.2.2")
    await asyncio.sleep(3600)
    running.cancel()
    return moves


@pytest.mark.parametrize("outcomes", [[None], [False, True], [False, False, True], [False, None]])
@wired()
async def test_tries_that_time_out_or_fail_now_and_then_move_nobody(wire, outcomes):
    assert await moves_in_an_hour(BusyPeers(outcomes), HOME) == []


@pytest.mark.parametrize(("named", "expected"), [("192.0.2.2", []), ("192.0.2.1", [NEW])])
@wired()
async def test_a_name_for_the_address_that_peers_see_is_kept_untried(wire, monkeypatch, named, expected):
    async def resolve(address):
        return [names.numeric(f"{named}:7")]

    monkeypatch.setattr(names, "resolve", resolve)
    assert await moves_in_an_hour(peers := BusyPeers([False]), "home.example:7") == expected
    assert bool(peers.asked) == bool(expected)


@pytest.mark.parametrize(("introducer", "expected"), [(b"another", NEW), (b"this", HOME)])
@wired()
async def test_its_inside_address_is_news_unless_it_has_introduced_the_peer(wire, introducer, expected):
    peers = Peers({NEW})
    peers.key, peers.book = b"this", SimpleNamespace(ways=lambda _: Ways(introducers=(introducer,)))
    whereabouts = Whereabouts(peers, HOME, lambda: None)
    whereabouts.set_ways(Ways(outside=HOME, inside=NEW))
    running = asyncio.create_task(whereabouts.run())
    for origin, number in itertools.product(["192.0.2.1", "192.0.2.2"], range(9)):
        whereabouts.hear(bytes([number]), origin)
    await asyncio.sleep(60)
    assert whereabouts.address == whereabouts.public_address() == expected
    running.cancel()
