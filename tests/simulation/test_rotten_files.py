"""A file that is too rotten to read can be saved anew under its cap. One that is only out of reach is left alone."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.format.chunks import CHUNK_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Fetch, Pin, Pinned, Propose, Records, Refused
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.test_leaving import leave, publish, until_left
from tests.simulation.by_hand import Hand
from tests.simulation.machines import SimDevice, outcome
from tests.simulation.taps import kind_of
from tests.simulation.test_eras import unrecorded
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.world import simulated

LATE_CHUNK = 290


async def stored(world):
    content = world.random.randbytes(300 * CHUNK_BYTES)
    file, holders = await stored_everywhere(world, content)
    await asyncio.sleep(10)
    return file, holders, content


async def rot(world, file, servers, chunk):
    hand = Hand(world, file)
    for server in servers:
        head = (await hand.look(server)).head
        reply = await hand.ask(server, Fetch(head.index, head.id, hand.holders.index(server), chunk, 1))
        server.rot(reply.records[:64])


async def rotten_in_different_places(world):
    file, holders, content = await stored(world)
    world.hold(Supply, Fetch, sources=holders)
    for chunk, server in enumerate(holders):
        await rot(world, file, [server], chunk)
    return file, content


class Alarmist:
    """Has a server tell devices that it holds all ten shares, and that each is damaged."""

    def __init__(self, server):
        self._server = server
        server.network.taps.append(self)

    def stop(self):
        self._server.network.taps.remove(self)

    def __call__(self, end, number, body):
        lies = {Pin.__name__: Pinned(list(range(TOTAL_SHARES))), Fetch.__name__: Refused(Reason.DAMAGED)}
        if end.remote is self._server and isinstance(end.local, SimDevice) and (lie := lies.get(kind_of(body))):
            end.peer.inject(number, messages.encode(lie))
            return None
        return body


async def assert_left_alone(world, file, content, naming=""):
    refusal = await unrecorded(world, file, "revive", b"mine")
    assert isinstance(refusal, UnavailableError) and naming in str(refusal)
    world.calm()
    await asyncio.sleep(60)
    assert await unrecorded(world, file, "read") == content


@pytest.mark.parametrize("method", ["revive", "replace"])
@pytest.mark.parametrize("chunk", [0, LATE_CHUNK])
@pytest.mark.parametrize(("emptied", "rotten"), [(0, 8), (0, 10), (5, 3)])
@simulated(servers=12, converges=False, group_bits=0)
async def test_its_owner_saves_it_anew(world, method, chunk, emptied, rotten):
    """Emptied holders can never get the rotten version, so the new one must do without it."""
    file, holders, content = await stored(world)
    await rot(world, file, holders[:rotten], chunk)
    for server in holders[rotten : rotten + emptied]:
        server.wipe()
        server.start()
    await asyncio.sleep(10)
    assert "tenfold revive CAP FILE" in str(await unrecorded(world, file, "read"))
    result = await unrecorded(world, file, method, content)
    assert result and not isinstance(result, Exception), result
    assert await unrecorded(world, file, "read") == content
    await asyncio.sleep(20)
    for server in holders:
        copy = (await server.state(file.cap.index)).copies[-1]
        assert copy.header.parent == min(world.headers.values(), key=lambda header: header.version).id
        assert await server.is_intact(copy)


@simulated(servers=13, converges=False, group_bits=0)
async def test_servers_that_have_left_and_are_switched_off_do_not_stand_in_the_way(world):
    world.retire(*(gone := world.servers[10:]))
    await publish(world)
    await leave(*gone)
    for server in gone:
        await until_left(server)
    await asyncio.sleep(60)
    for server in gone:
        server.kill()
    file, holders, content = await stored(world)
    await rot(world, file, holders, LATE_CHUNK)
    assert await unrecorded(world, file, "revive", content) is True
    assert await unrecorded(world, file, "read") == content


@simulated(converges=False)
async def test_replacing_it_by_the_same_content_does_not_trust_the_two_sound_shares(world):
    file, holders, content = await stored(world)
    await rot(world, file, [server for server in holders if server.standing(file).slot > 1], LATE_CHUNK)
    await unrecorded(world, file, "replace", content)
    assert await unrecorded(world, file, "read") == content


@pytest.mark.parametrize("chunk", [0, LATE_CHUNK])
@simulated(converges=False)
async def test_without_new_content_it_is_not_said_to_need_nothing(world, chunk):
    file, holders, _ = await stored(world)
    await rot(world, file, holders[:8], chunk)
    assert isinstance(await unrecorded(world, file, "revive"), UnavailableError)


@pytest.mark.parametrize(("emptied", "rotten"), [(0, 7), (4, 3)])
@simulated(converges=False)
async def test_it_is_left_alone_while_a_server_that_is_away_may_have_the_third_share(world, emptied, rotten):
    file, holders, content = await stored(world)
    no_repair = world.hold(Supply, Fetch, sources=holders)
    await rot(world, file, holders[:rotten], LATE_CHUNK)
    for server in holders[rotten : rotten + emptied]:
        server.wipe()
        server.start()
    await asyncio.sleep(10)
    holders[9].kill()
    no_repair.release()
    await assert_left_alone(world, file, content, naming=f"do not answer: {holders[9].name}")


@simulated(converges=False)
async def test_it_is_left_alone_if_its_shares_are_rotten_in_different_places(world):
    file, content = await rotten_in_different_places(world)
    assert await unrecorded(world, file, "revive", b"mine") is False
    assert await unrecorded(world, file, "read") == content


@simulated(converges=False)
async def test_three_that_are_rotten_and_others_whose_records_do_not_arrive_prove_nothing(world):
    file, holders, content = await stored(world)
    await rot(world, file, holders[:3], LATE_CHUNK)
    world.hold(Records)
    await assert_left_alone(world, file, content)


@pytest.mark.parametrize("liars", [1, 3])
@simulated(converges=False)
async def test_liars_cannot_speak_for_the_shares_of_holders_that_are_slow(world, liars):
    file, holders, content = await stored(world)
    for server in holders[:liars]:
        Alarmist(server)
    world.hold(Records, Pinned, sources=holders[liars:])
    await assert_left_alone(world, file, content)


@simulated(converges=False)
async def test_a_liar_cannot_speak_for_the_third_share_of_a_holder_that_is_away(world):
    file, holders, content = await stored(world)
    world.hold(Supply, Fetch, sources=holders)
    await rot(world, file, holders[:7], LATE_CHUNK)
    Alarmist(holders[0])
    holders[9].kill()
    await assert_left_alone(world, file, content)


@simulated(converges=False)
async def test_a_read_that_fails_meanwhile_does_not_hide_the_file_from_the_claim(world):
    """A read leaves word not to count on the servers that failed it, and shares that with the open file's saves."""
    file, holders, content = await stored(world)
    world.hold(Supply, Fetch, sources=holders)
    await rot(world, file, holders[:7], 0)
    holders[9].kill()
    device, claims = world.device(), world.hold(Propose)

    async def revive_beside_a_read():
        opened = device.grid.file(file.cap)
        reviving = asyncio.create_task(opened.revive(b"mine"))
        while not claims.caught:
            await asyncio.sleep(0.1)
        claims.lift()
        reading = asyncio.create_task(opened.read())
        while not opened._finder.let_down:
            await asyncio.sleep(0.001)
        reading.cancel()
        return await reviving

    assert isinstance(await outcome(device.run(revive_beside_a_read())), UnavailableError)
    await assert_left_alone(world, file, content)


@pytest.mark.parametrize(("once", "line"), [("job:1", b""), (None, b"line")])
@simulated(converges=False)
async def test_a_replacement_that_kept_a_rotten_chunk_from_its_cache_sends_it_again(world, once, line):
    async def save(own):
        async with asyncio.timeout(60):
            calls = own.replace(new, once=once), *([own.append(line)] if line else [])
            last = (await asyncio.gather(*calls))[-1]
            await own.append(b"!", if_version=last.version)

    world.history.complete = False
    device, old = world.device(), world.random.randbytes(20 * CHUNK_BYTES)
    file, new = await device.run(device.grid.create(old)), b"changed" + old[7:]
    await asyncio.sleep(10)
    await rot(world, file, world.holders(file), 5)
    await device.run(save(file))
    reader = world.device()
    assert await reader.run(reader.grid.file(file.cap).read()) == new + line + b"!"
