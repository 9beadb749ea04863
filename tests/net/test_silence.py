"""A connection that says nothing is replaced when a new one works, and only then. In virtual time."""

import asyncio

import pytest

from tenfold.net.link import Link
from tenfold.protocol.wire.messages import Announce, Fetch, Look, Refused, Report, Write
from tests.simulation.world import simulated


async def connected_file(world):
    for server in world.servers:
        server.latency_s = world.random.uniform(0.01, 0.125)
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    return file


def connections(device):
    return {end for end in device.host.ends if end.dialed}


def forget(device):
    """As a router does that has lost its table, or a new network: nothing passes, and neither end is told."""
    for end in connections(device):
        end.transmit = end.peer.transmit = lambda *_: None


@simulated(seeds=range(5))
async def test_a_save_is_confirmed_within_three_seconds_of_a_change_of_network(world):
    file = await connected_file(world)
    forget(file.device)
    began_at = world.scheduler.now
    await file.append(b"A")
    assert world.scheduler.now - began_at < 3
    assert await file.read() == b"_A"


@simulated(seeds=range(5))
async def test_an_edit_whose_acknowledgements_go_with_the_network_is_applied_once(world):
    file = await connected_file(world)
    saving = file.append(b"A")
    world.hold(Write, sources=[file.device], where=lambda write: write.share == 0 and lose_replies())
    old = connections(file.device)

    def lose_replies():
        for end in old:
            end.peer.transmit = lambda *_: None

    await saving
    assert await file.read() == b"_A"


@simulated(seeds=range(3), servers=20)
async def test_idle_connections_go_with_those_that_were_found_dead(world):
    files = [await connected_file(world)]
    files += [await files[0].device.create(b"_") for _ in range(8)]
    await asyncio.sleep(5)
    dead = connections(files[0].device)
    assert len(dead) > 10
    forget(files[0].device)
    await files[0].append(b"A")
    await asyncio.sleep(2)
    assert not dead & connections(files[0].device)


@pytest.mark.parametrize("patient", [False, True])
@simulated()
async def test_requests_are_repeated_on_the_new_connection_where_a_refused_change_proves_nothing(world, patient):
    file = await connected_file(world)
    link = Link(file.device.host, file.device.identity, world.roster.servers[0])
    requests = Look(0, bytes(32)), Fetch(bytes(32), bytes(32), 0, 0, 1), Announce(b"no notice")

    async def kinds():
        replies = await asyncio.gather(*(link.ask(request, 60, patient=patient) for request in requests))
        return [type(reply) for reply in replies]

    assert await file.device.run(kinds()) == [Report, Refused, Refused]
    forget(file.device)
    assert await file.device.run(kinds()) == [Report, Refused, type(None)]


@simulated(seeds=range(3))
async def test_slow_answers_cost_no_new_connection(world):
    file = await connected_file(world)
    before = connections(file.device)
    writes = world.hold(Write, sources=[file.device])
    saving = file.append(b"A")
    for _ in range(20):
        await asyncio.sleep(0.1)
        assert connections(file.device) == before
    writes.release()
    await saving


@simulated(seeds=range(3))
async def test_a_paused_server_keeps_its_connection(world):
    file = await connected_file(world)
    before = connections(file.device)
    world.servers[0].pause()
    await file.append(b"A")
    await asyncio.sleep(5)
    world.servers[0].resume()
    await asyncio.sleep(2)
    assert connections(file.device) == before
