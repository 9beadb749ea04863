"""A late server does first what somebody waits for, and a few weak servers cost only their files a bounded delay."""

import asyncio
import math
from unittest import mock

import pytest

from tenfold.format.deed import Role
from tenfold.net.link import PUT_OFF
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Announce, Look, Refused, Write
from tenfold.server.serving import queue
from tests.repair.scripts import restored
from tests.simulation import slow_processors
from tests.simulation.machines import SimDevice
from tests.simulation.slow_processors import capacity, offer, slow_down
from tests.simulation.world import identity, simulated

WRITE_S = 0.02


def queue_of(server):
    return server.server.connections.queue


def weaken(world, servers):
    """On real servers, to receive and answer a request costs about a seventh of a write."""
    world.patches.enter_context(mock.patch.object(slow_processors, "RECEIVING", 0.15))
    slow_down(world, servers, WRITE_S)


async def files_of(world, devices, each):
    files = await asyncio.gather(*(device.create(b"first") for device in devices * each))
    await asyncio.sleep(5)
    return files


def count_put_off(world):
    """The replies that say so, which are let through."""
    found = []
    world.hold(Refused, where=lambda reply: reply.detail == PUT_OFF and found.append(reply))
    return found


@simulated(converges=False)
async def test_two_members_who_keep_four_servers_busy_do_not_hold_up_a_third(world):
    async def look(peers, key):
        await asyncio.gather(*(peers.ask(key, Look(0, file.cap.index), 60) for _ in range(500)))

    file = await world.device().create(b"old")
    slow_down(world, busy := world.servers[:4], write_s=0.02)
    loads = []
    for server in busy:
        server.request_cost_s = 0  # No server could avoid that part.
    for name in "ann", "bo":
        greedy = SimDevice(world, name, identity(name, Role.MEMBER))
        loads += [greedy.run(look(greedy.grid.peers, server.key)) for server in busy]
    await asyncio.sleep(0.5)
    began_s = world.clock()
    await file.write(0, b"new")
    took_s = world.clock() - began_s
    await asyncio.gather(*loads)
    assert took_s < 1


@simulated(converges=False)
async def test_a_notice_does_not_wait_behind_its_members_new_work(world):
    file, other = await world.device().create(b"old"), world.device()
    slow_down(world, world.servers, WRITE_S)
    notices = world.hold(Announce)
    saving = file.write(0, b"new")
    await world.until(lambda: notices.caught)
    for server in world.servers:
        server.request_cost_s = 0

    async def look():
        asked = (other.grid.peers.ask(one.key, Look(0, file.cap.index), 60) for one in world.servers * 500)
        await asyncio.gather(*asked)

    looking = other.run(look())
    await asyncio.sleep(0.1)
    began_s = world.clock()
    notices.release()
    await saving
    assert world.clock() - began_s < 0.3 and not looking.done()
    await looking


@simulated(servers=15, group_bits=3, converges=False)
async def test_weak_servers_that_get_half_as_much_again_as_they_can_do_delay_no_save_by_two_seconds(world):
    files = await files_of(world, [world.device() for _ in range(30)], 2)
    weak = max((world.holders(file)[:4] for file in files), key=repr)
    needing = [file for file in files if set(weak) <= set(world.holders(file))]
    busiest = max(sum(server in world.holders(file) for file in files) for server in weak) / len(files)
    assert 0 < len(needing) < len(files) / 2
    weaken(world, weak)
    assert list(await offer(world, files, 1.5 * capacity(WRITE_S) / busiest, 10, prompt_s=2)) == [("Stat", True)]


@simulated()
async def test_what_a_weak_server_has_put_off_is_stored_without_repair_once_it_has_time(world):
    files, weak = await files_of(world, [world.device()], 20), world.servers[0]
    weaken(world, [weak])
    put_off, unrepaired = count_put_off(world), world.hold(Look, sources=[weak])
    assert list(await offer(world, files, 2 * capacity(WRITE_S), 5, prompt_s=0.5)) == [("Stat", True)]
    assert put_off and queue_of(weak).put_off
    await asyncio.sleep(10)
    for file in files:
        assert (await weak.state(file.cap.index)).head == (await world.servers[1].state(file.cap.index)).head
    assert not queue_of(weak).put_off and not queue_of(weak)._room.used and not queue_of(weak)._rounds
    assert not weak.server.connections.request_bytes.used
    unrepaired.release()


@simulated()
async def test_a_weak_server_stores_what_it_has_put_off_as_soon_as_a_save_needs_it(world):
    files, weak = await files_of(world, [world.device()], 20), world.servers[0]
    weaken(world, [weak])
    world.hold(Look, sources=[weak])
    offering = asyncio.create_task(offer(world, files[1:], 2 * capacity(WRITE_S), 8))
    await asyncio.sleep(1)
    needed = files[0]
    while len(queue_of(weak).put_off.get(needed.cap.signer.key, ())) < 3:
        await needed.append(b"!")
        await asyncio.sleep(0.2)
    away = world.hold(Announce, targets=world.servers[1:4], where=lambda one: needed.cap.signer.key in one.notice)
    lost = world.hold(Write, targets=world.servers[1:4], where=lambda one: needed.cap.signer.key in one.header)
    began_s = world.clock()
    await needed.append(b"?")
    assert world.clock() - began_s < 1.5 and not offering.done()
    lost.release()
    away.release()
    await offering


@simulated()
async def test_writes_beyond_the_room_for_putting_off_are_left_to_repair(world):
    files, weak = await files_of(world, [world.device()], 20), world.servers[0]
    queue_of(weak)._room = queue.Pool(40_000)
    weaken(world, [weak])
    assert list(await offer(world, files, 2 * capacity(WRITE_S), 5, prompt_s=0.5)) == [("Stat", True)]
    assert 0 < queue_of(weak)._room.used <= 20_000
    await restored(world, *files)


@simulated(converges=False)
async def test_holders_that_are_equally_late_put_no_write_off(world):
    files = await files_of(world, [world.device() for _ in range(10)], 4)
    weaken(world, world.servers)
    put_off = count_put_off(world)
    await offer(world, files, 1.5 * capacity(WRITE_S), 5)
    assert not put_off


@simulated()
async def test_three_holders_that_refuse_do_not_make_a_device_hold_back(world):
    file = await (device := world.device()).create(b"first")
    for server in world.servers[:3]:
        overload = server.server.connections.overload
        overload.arc, overload._steer = 0.0, lambda now: None
    refusals = world.hold(Refused)
    await file.read()
    assert refusals.caught
    refusals.release()
    await asyncio.sleep(0.1)
    assert not device.grid.peers.window.was_refused()
    for server in world.servers[:3]:
        del server.server.connections.overload._steer


@pytest.mark.parametrize("overloaded", [False, True])
@simulated(servers=21, group_bits=0)
async def test_a_read_waits_for_late_holders_in_place_of_a_poll_only_if_they_are_overloaded(world, overloaded):
    file = await (device := world.device()).create(b"first")
    for number, server in enumerate(world.holders(file)):
        server.latency_s = 0.1 if number < 2 else 0.02
        server.server.connections.overload._behind_until = math.inf if overloaded else 0
    for _ in range(10):
        await file.read()
        await asyncio.sleep(0.3)
    polls = []
    world.hold(Poll, sources=[device], where=polls.append)
    await file.read()
    assert bool(polls) != overloaded
