"""Shares must not wear away unseen: behind a closed port, on a disk that keeps nothing, or for want of a refill."""

import asyncio
from unittest import mock

import pytest

from tenfold.admin.doctor import _problem, _unfit
from tenfold.protocol.wire.messages import Fetch
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.store.errors import DiskFullError
from tests.operations.test_verdicts import reports
from tests.repair.scripts import KIB, Traffic, head, record, restored
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


async def stored(world):
    file = await world.device().create(world.random.randbytes(64 * KIB))
    await restored(world, file)
    return file


async def publish(world):
    device = world.device()
    await device.create(b"brings the roster")
    running = [server for server in world.servers if server.server]
    await world.until(lambda: all(one.server.membership.roster.serial == world.roster.serial for one in running))


@simulated(servers=10, group_bits=0)
async def test_an_emptied_holder_is_refilled_though_servers_that_never_ran_outrank_it(world):
    file = await stored(world)
    for server in await world.add_servers(2, wait=False):
        server.kill()
    await publish(world)
    membership = world.servers[0].server.membership
    preferred = [entry.key for entry in world.roster.placement.preferred(membership.seat(file.cap.index).group)]
    outranked = next(server for server in world.holders(file) if server.key not in preferred)
    outranked.wipe()
    outranked.start()
    await world.until(lambda: outranked.server and outranked.standing(file).witness)
    await restored(world, file, limit_s=40)


@pytest.mark.parametrize("slot", [0, 1])
@simulated(servers=13, group_bits=0)
async def test_nobody_waits_for_a_server_that_has_left_when_its_successor_or_another_is_revoked(world, slot):
    file = await stored(world)
    leaver = world.holders(file)[0]
    await leaver.run(leaver.server.membership.leave())
    await world.until(lambda: leaver not in world.holders(file))
    await asyncio.sleep(60)
    assert not await head(leaver, file)
    gone = world.holders(file)[slot]
    gone.kill()
    world.amend(revoked=(gone.key,))
    await publish(world)
    await restored(world, file, limit_s=40)


@pytest.mark.parametrize("pick", [min, max])
@simulated(servers=12, group_bits=0)
async def test_a_holder_that_can_only_call_out_is_replaced_and_returns_with_its_port(world, pick):
    file = await stored(world)
    closed = pick(world.holders(file), key=lambda server: server.key)  # The lower key of a pair sends the beats.
    handlers = closed.server.connections.handlers
    before = dict(handlers)
    handlers.clear()  # No request gets its answer, while its own requests do.
    traffic = Traffic(world)
    await asyncio.sleep(100)
    assert closed in world.holders(file)
    await world.until(lambda: closed not in world.holders(file), 100)
    handlers.update(before)
    await world.until(lambda: closed in world.holders(file), 120)
    assert not traffic.records_in


@pytest.mark.parametrize("relapses", [False, True])
@simulated(servers=12, group_bits=0)
async def test_a_holder_is_replaced_if_its_disk_loses_the_same_chunks_again(world, relapses):
    files = [await stored(world) for _ in range(3)]
    server = world.holders(files[0])[0]
    for chunk in 5, 5 if relapses else 6:
        await asyncio.sleep(15)
        for file in files:
            server.rot((await record(server, file, chunk))[100:140])
            await Hand(world, file).ask(server, Fetch(file.cap.index, (await head(server, file)).id, 0, chunk, 1))
        await restored(world, *files)
    status = await server.run(server.server.reporter.status())
    assert (status.damage_found, status.failing_disk) == (6, relapses)
    assert (await reports(world))[1] == ("1 server with a failing disk" if relapses else "All is well")
    [finding] = _unfit({world.roster.by_key[server.key]: status})
    assert server.name in finding.text and (finding == _problem(finding.text)) == relapses
    await asyncio.sleep(400)
    assert (server not in world.holders(files[0])) == relapses
    await restored(world, *files)


@pytest.mark.parametrize("cause", ["full disk", "loose cable"])
@simulated()
async def test_rot_that_is_found_twice_but_was_never_mended_condemns_no_disk(world, cause):
    files = [await stored(world) for _ in range(3)]
    server = world.servers[0]
    world.hold(Supply)
    await asyncio.sleep(15)
    shares, pieces = server.server.shares, [(await record(server, file, 5))[100:140] for file in files]

    async def flip_and_examine(flips):
        for at, file in enumerate(files):
            if flips:
                server.rot(pieces[at])
                pieces[at] = bytes([pieces[at][0] ^ 1]) + pieces[at][1:]
            await server.run(shares.examine(file.cap.index, server.standing(file).slot, (5, 1)))

    if cause == "full disk":
        with mock.patch.object(shares.store, "save", side_effect=DiskFullError("full")):
            await flip_and_examine(flips=True)
        await flip_and_examine(flips=False)
    else:
        for _ in range(3):
            await flip_and_examine(flips=True)
    assert shares.rotten_chunks >= 6 and not shares.disk_health.is_failing
