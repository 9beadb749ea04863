"""A closed server is still reached when its introducers have moved, live next door or have died."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import astuple, replace

from model.keepers import NAMED, signer
from tenfold.protocol.membership.addresses import NO_WAYS, AddressBook, Located, Move, Ways
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Reached
from tenfold.server.membership.introducers import Introducers
from tests.net.routers import PORT, Machine, routed
from tests.net.test_introducers import LARGE


def nowhere(internet):
    return f"{Machine(internet, 'restricted').ip}:{PORT}"


@routed()
async def test_a_router_that_lets_anyone_in_needs_no_introducer(internet):
    server, _ = await internet.closed_server("cone")
    moved = tuple(replace(one, address=nowhere(internet)) for one in server.entry.introducers)
    server.entry = replace(server.entry, introducers=moved)
    assert await Machine(internet, "restricted").link(server)() < 3


@pytest.mark.parametrize("is_next_door", [True, False])
@routed()
async def test_an_introducer_at_the_callers_own_address_is_tried_inside_and_outside(internet, is_next_door):
    server, (introducer, _) = await internet.closed_server("symmetric")
    outside, inside = (nowhere(internet), introducer.entry.address)[:: 1 if is_next_door else -1]
    located = Located(*astuple(replace(introducer.entry, address=outside)), outside, inside)
    server.entry, caller = replace(server.entry, introducers=(located,)), Machine(internet, "restricted")
    caller.calls.own_hosts.append(outside.partition(":")[0].encode())
    ask = caller.link(server)
    assert await ask() < 3 and await ask(LARGE, LARGE) < 8


def test_a_closed_servers_entry_has_its_introducers_inside_address():
    closed, introducer = signer("closed"), signer("introducer")
    book = AddressBook(
        replace(NAMED, servers=tuple(ServerEntry(one.key, "a:1", 1, "") for one in (closed, introducer)))
    )
    book.take_moves([Move.sign(closed, 1, "a:1", "a:1", Ways("198.18.0.1:1", "", (introducer.key,)))])
    book.take_moves([Move.sign(introducer, 1, "a:1", "a:1", Ways("198.18.0.2:1", "192.168.1.2:1"))])
    assert book.find(closed.key).introducers[0].inside == "192.168.1.2:1"


def searching(internet, count, ask_all=None):
    """A closed server's choice among so many open ones, and those by their keys."""

    async def nobody_tries(*_):
        return {}

    server, others = (
        Machine(internet, "restricted").serve(),
        [Machine(internet, "public").serve() for _ in range(count)],
    )
    entries = {one.entry.key: one.entry for one in others}
    book = SimpleNamespace(roster=SimpleNamespace(by_key=entries, ends={}), find=entries.get, ways=lambda _: NO_WAYS)
    local = SimpleNamespace(key=server.entry.key, host=server, book=book, ask_all=ask_all or nobody_tries)
    server.loop.create_task((introducers := Introducers(local, server.flows, tuple, lambda: None)).run())

    async def tell(key):
        introducers.note_return(key)

    return introducers, {one.entry.key: one for one in others}, lambda key: server.loop.run(tell(key))


@routed()
async def test_two_introducers_that_die_together_are_replaced_within_ten_seconds(internet):
    introducers, others, _ = searching(internet, 4)
    await asyncio.sleep(0.5)
    first = set(introducers.chosen)
    for key, one in others.items():
        one.is_up = key not in first
    await asyncio.sleep(10)
    assert set(introducers.chosen) == others.keys() - first


@pytest.mark.parametrize("alone_s", [30, 3000])
@routed()
async def test_the_last_introducer_is_taken_again_soon_after_a_short_silence(internet, alone_s):
    introducers, others, _ = searching(internet, 2)
    first, last = others.values()
    first.is_up = False
    await asyncio.sleep(alone_s)
    last.is_up = False
    while introducers.chosen:
        await asyncio.sleep(0.1)
    last.is_up = True
    await asyncio.sleep(7)
    assert [*introducers.chosen] == [last.entry.key]


@pytest.mark.parametrize("away_s", [8, 22, 64, 99, 3000])
@pytest.mark.parametrize("returning", [0, 1])
@routed()
async def test_a_server_without_introducers_takes_an_open_one_once_heartbeats_show_it_back(internet, away_s, returning):
    introducers, others, tell = searching(internet, 2)
    for pause_s, one in zip((100, away_s), others.values(), strict=True):
        one.is_up = False
        await asyncio.sleep(pause_s)
    back = [*others.values()][returning]
    back.serve().is_up = True
    await tell(back.entry.key)
    await asyncio.sleep(9)
    assert back.entry.key in introducers.chosen and back.relay.introducer.introduces(introducers._local.key)


@routed()
async def test_introducers_that_pass_no_calls_cannot_keep_their_places_by_seeming_to_restart(internet):
    async def try_through(peers, request, *_):
        works = request.through not in liars
        return {key: Reached("", works, works, request.through) for key in peers}

    liars = set()
    introducers, _, tell = searching(internet, 6, try_through)
    await asyncio.sleep(0.5)
    liars.update(introducers.chosen)
    for _ in range(100):
        for key in liars:
            await tell(key)
        await asyncio.sleep(0.1)
    assert len(introducers.chosen) == 2 and liars.isdisjoint(introducers.chosen)
