"""Whole grids over packets: the faults of that network bite, and the product gets round them."""

import asyncio
from unittest import mock

import pytest

from tenfold.errors import OutcomeUnknownError
from tenfold.net.calls import Calls
from tenfold.net.link import Links
from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.packets import POOR_PATHS, leaks
from tests.simulation.world import simulated


@pytest.mark.parametrize("how", POOR_PATHS)
@simulated(packets=True)
async def test_saves_and_reads_get_round_a_poor_path_for_datagrams(world, how):
    device, records = world.device(), [world.random.randbytes(length) for length in (10, 20_000, 400_000, 10)]
    world.network.poor[device] = POOR_PATHS[how]
    file = await device.create()
    for record in records:
        await file.append(record)
    assert await file.read() == b"".join(records)


@pytest.mark.parametrize("relays", [True, False])
@simulated(packets=True)
async def test_a_device_that_is_cut_off_from_five_holders_saves_only_through_relays(world, relays):
    file = await world.device().create(b"_")
    world.network.partition([file.device], world.holders(file)[:5])
    with mock.patch.object(Links, "find_relay", Links.find_relay if relays else lambda *_: None):
        assert isinstance(await outcome(file.append(b"A")), OutcomeUnknownError) != relays


@simulated(packets=True, converges=False)
async def test_a_large_save_gets_through_relays_whose_volunteers_give_little_bandwidth(world):
    device, content = world.device(), world.random.randbytes(2_000_000)
    for server in world.servers[:6]:
        server.host.uplink.limit(50_000)
    world.network.partition([device], world.servers[6:])
    file = await device.create(content)
    assert await (await world.device().open(file.cap)).read() == content


@pytest.mark.parametrize("holders", [3, 9])
@pytest.mark.parametrize("servers", [11, 13, 21])
def test_relays_also_reach_the_councillors_that_a_save_and_a_read_need(servers, holders):
    @simulated(servers=servers, group_bits=0, packets=True, converges=False)
    async def script(world):
        cap = (file := await world.device().create(b"_")).cap
        cut_off = [server for server in world.servers if server not in world.holders(file)[holders:]]
        writer, reader = world.device(), world.device(name="colleague")  # A relay has 16 tunnels for each member.
        world.network.partition([writer, reader], cut_off)
        await (await writer.open(cap)).append(b"A")
        assert await (await reader.open(cap)).read() == b"_A"

    script()


@simulated(packets=True)
async def test_replayed_datagrams_bring_a_restarted_server_an_early_write_again(world):
    async def restart_all():
        for server in world.servers:
            server.kill()
            server.start()
        await asyncio.sleep(5)

    await (device := world.device()).create(b"A process's first request asks for the time, and is no write.")
    await restart_all()
    file = await device.create(b"_")
    await file.append(b"A")
    await restart_all()
    again = []
    world.hold(Write, where=again.append, sources=[file.device])
    world.network.jitter_s = 0.0  # So that no request overtakes its opening.
    world.network.replay(1000)
    await asyncio.sleep(1)
    assert len(again) >= 7 and await file.read() == b"_A"


@simulated(packets=True, converges=False)
async def test_a_stream_that_is_never_given_back_is_noticed(world):
    with mock.patch.object(Calls, "free_stream"):
        file = await world.device().create(bytes(400_000))
        assert [found.check for found in await leaks(world, [file.device])] == ["leak"]
