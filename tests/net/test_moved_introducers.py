"""A closed server is still reached when its introducers have moved, live next door or have died."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import astuple, replace

from model.keepers import NAMED, signer
from tenfold.protocol.membership.addresses import NO_WAYS, AddressBook, Located, Move, Ways
from tenfold.protocol.membership.roster import ServerEntry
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


@routed()
async def test_two_introducers_that_die_together_are_replaced_within_ten_seconds(internet):
    async def nobody_tries(*_):
        return {}

    server, others = Machine(internet, "restricted").serve(), [Machine(internet, "public").serve() for _ in range(4)]
    entries = {one.entry.key: one.entry for one in others}
    book = SimpleNamespace(roster=SimpleNamespace(by_key=entries, ends={}), find=entries.get, ways=lambda _: NO_WAYS)
    local = SimpleNamespace(key=server.entry.key, host=server, book=book, ask_all=nobody_tries)
    server.loop.create_task((introducers := Introducers(local, server.flows, tuple, lambda: None)).run())
    await asyncio.sleep(0.5)
    first = set(introducers.chosen)
    for one in others:
        one.is_up = one.entry.key not in first
    await asyncio.sleep(10)
    assert set(introducers.chosen) == entries.keys() - first
