"""What is still wrong with councils, quotas, audits and codes. Each test asserts what should hold."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.admin.census import Census
from tenfold.format import chunks
from tenfold.net import packets
from tenfold.net.link import Link
from tenfold.peers.fetch import decoded
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.messages import Fetch, Records
from tests.net.routers import PORT, Machine, routed
from tests.net.test_sessions import ask
from tests.net.wire import request, wired
from tests.simulation.machines import outcome
from tests.simulation.test_audits import accused, audit
from tests.simulation.test_stolen_keys import seizures, view_on
from tests.simulation.test_usurpers import tell
from tests.simulation.world import simulated


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("any eight councillors make a certificate")
@simulated(servers=18, group_bits=0, converges=False)
async def test_eight_councillors_who_hold_nothing_cannot_take_a_group_over(world):
    holders = world.holders(file := await world.device().create(b"precious"))
    liars, view = [server for server in world.servers if server not in holders], view_on(holders[0], file)
    for forged in list(seizures(view, Group(0, 0), liars[0], liars, world.roster.serial))[1:2]:
        await tell(liars[0], holders[0], Group(0, 0), forged)
    assert view_on(holders[0], file).servers == view.servers


@open_bug("a session's secret is sealed to the server's lasting key")
@wired()
async def test_a_servers_key_does_not_open_a_recorded_session(wire):
    await ask(wire, wire.device()[0])
    opening, called = wire.recorded[0]
    assert not packets.unseal_opening(packets.private_key(called.signer), opening)


@open_bug("first requests leave before the server has proved its key")
@routed()
async def test_a_server_cannot_aim_a_devices_requests_at_a_bystander(internet):
    device, bystander = Machine(internet, "public"), Machine(internet, "restricted")
    link = Link(device, device.identity, replace(Machine(internet, "public").entry, address=f"{bystander.ip}:{PORT}"))
    await device.loop.run(link.ask(request(internet.random, 25_000, 100), 10))
    assert internet.received[bystander.ip] < 25_000


@open_bug("any three shares give the rest, so a proof shows only that they are within reach")
@simulated(converges=False)
async def test_a_server_that_codes_its_share_from_three_others_fails_audits(world):
    async def fetch(peer, asked):
        found = [(at, await cheat.peers.ask(holders[at].key, replace(asked, share=at), 5)) for at in (1, 2, 3)]
        records = chunks.records(chunks.encode(decoded([(at, reply.records) for at, reply in found])), 0)
        return Records(asked.first, records, found[0][1].proof)

    holders = world.holders(await world.device().create(world.random.randbytes(50_000)))
    await asyncio.sleep(30)
    (cheat := holders[0].server).handle(Fetch, fetch)
    await audit(world, 20)
    if any(one.server.audits.auditor._debts for one in holders):
        pytest.fail("its proofs were not even taken")
    assert accused(world) == {holders[0]}


@open_bug("a code has nothing but those addresses")
@simulated(packets=True, converges=False)
async def test_a_code_finds_the_grid_although_nobody_is_left_at_its_seven_addresses(world):
    device, contacts = world.device(), world.roster.servers[:7]

    async def join():
        return await Census(device.identity, device.host).fetch_roster(contacts, world.roster.cooperative)

    for server in world.servers[:7]:
        server.kill()
    assert isinstance(await outcome(device.run(join())), AddressBook)
