"""An earlier version whose successor some of its holders missed, when three other disks are lost before repair."""

import asyncio
from unittest import mock

import pytest

from tenfold.format.chunks import RECORD_BYTES
from tenfold.protocol.file.keeping import DAYS
from tenfold.protocol.wire.history_messages import GetKept
from tenfold.protocol.wire.messages import Look, Write
from tenfold.server.history.space import Space
from tenfold.store.store import Store
from tests.versions.helpers import contents, later, on_device, settled, shelved
from tests.versions.test_full_lists import give_way
from tests.versions.test_mending import empty_and_wait


async def save(world, saving, missing):
    missed = world.hold(Write, targets=missing)
    await saving
    await asyncio.sleep(0.3)
    missed.lift()


async def restart(world, servers):
    for server in servers:
        server.kill()
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in servers))


def holds(servers, file):
    return [len({copy for copy, _ in server.server.store.holds(file.cap.index)}) for server in servers]


@pytest.mark.parametrize("plot", ["plain", "restart before", "restart after", "late lists"])
@pytest.mark.parametrize("change", ["edit", "whole"])
@on_device()
async def test_a_version_outlasts_three_lost_disks_although_three_others_missed_its_successor(
    world, grid, change, plot
):
    file = await grid.create(b"0")
    await asyncio.sleep(5)
    holders, unrepaired = world.holders(file), world.hold(Look, sources=world.servers)
    unlisted = world.hold(GetKept, sources=world.servers)
    await save(world, file.write(0, b"1") if change == "edit" else file.replace(b"1"), holders[7:])
    await save(world, file.replace(b"2"), holders[4:7])
    if plot == "restart before":
        await restart(world, holders[4:7])
    await save(world, file.replace(b"3"), holders[:1])
    await asyncio.sleep(1)
    unrepaired.release()
    if plot == "restart after":
        await restart(world, holders[4:7])
    if plot == "late lists":
        await settled()
    unlisted.release()
    await empty_and_wait(grid, holders[:3])
    await settled()
    assert await contents(file) == [b"0", b"1", b"2", b"3"]
    await settled()
    assert [await shelved(server, file) for server in holders] == [3] * 10


async def with_unnamed_edit(world, grid):
    """Three holders have had "1", which is not kept, and have missed the two saves that would tell them so."""
    file = await grid.create(b"0")
    await file.write(0, b"1")
    await settled()
    holders, unrepaired = world.holders(file), world.hold(Look, sources=world.servers)
    await save(world, file.write(0, b"2"), holders[:3])
    await save(world, file.replace(b"3"), holders[:3])
    await file.replace(b"4")
    unrepaired.release()
    return file, holders


@on_device()
async def test_a_copy_that_the_missed_saves_did_not_name_is_freed(world, grid):
    file, holders = await with_unnamed_edit(world, grid)
    await settled()
    await settled()
    assert await contents(file) == [b"0", b"2", b"3", b"4"]
    assert [await shelved(server, file) for server in holders] == [3] * 10
    assert holds(holders, file) == [0] * 10


@pytest.mark.parametrize("pressure", ["hours", "room"])
@on_device()
async def test_an_undecided_copy_outlasts_hours_without_lists_and_a_save_that_wants_room(world, grid, pressure):
    async def want_room(store):
        store.ask_for_room(store.free_bytes + 1, False)

    file = await grid.create(b"0")
    await asyncio.sleep(5)
    holders, cut_off = world.holders(file), world.hold(Look, GetKept, sources=world.servers)
    await save(world, file.write(0, b"1"), holders[7:])
    await save(world, file.replace(b"2"), holders[4:7])
    await save(world, file.replace(b"3"), holders[4:7])
    await file.replace(b"4")
    await asyncio.sleep(1)
    assert all(server.server.history.keeper.holds.undecided for server in holders[4:7])
    if pressure == "hours":
        await later(world, 0.2)
    else:
        for server in holders:
            await server.run(want_room(server.server.store))
    await settled()
    cut_off.release()
    await empty_and_wait(grid, holders[:3])
    await settled()
    assert await contents(file) == [b"0", b"1", b"2", b"3", b"4"]


@pytest.mark.parametrize("end", ["erased", "expired"])
@on_device()
async def test_an_undecided_copy_does_not_stay_for_ever(world, grid, end):
    world.hold(GetKept, sources=world.servers)
    file, holders = await with_unnamed_edit(world, grid)
    await settled()
    assert holds(holders[:3], file) == [1] * 3
    if end == "erased":
        await file.delete()
        await asyncio.sleep(5)
    else:
        await later(world, DAYS)
        await settled()
    assert holds(holders, file) == [0] * 10


UNHEARD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the absent holder might know that it is kept")


@pytest.mark.parametrize("absent", [0, pytest.param(1, marks=UNHEARD)])
@on_device()
async def test_nor_for_much_over_an_hour_if_the_version_that_would_tell_has_given_way(world, grid, absent):
    unlisted = world.hold(GetKept, sources=world.servers)
    file, holders = await with_unnamed_edit(world, grid)
    await settled()
    await give_way(holders, file, (await file.history())[1])
    for _ in range(absent):
        holders.pop().kill()
    unlisted.release()
    await settled()
    assert holds(holders[:3], file) == [1] * 3
    await later(world, 1 / 24)
    await settled()
    assert holds(holders, file) == [0] * (10 - absent)


@on_device()
async def test_nor_on_a_former_holder_which_would_never_hear_that_it_is_erased(world, grid):
    world.hold(GetKept, sources=(old := world.servers.copy()))
    file, holders = await with_unnamed_edit(world, grid)
    await settled()
    assert holds(holders[:3], file) == [1] * 3
    world.retire(*holders[:3])
    await world.add_servers(3, wait=False)
    await world.until(lambda: not any(holds(old, file)), 600)


@pytest.mark.parametrize(("short_bytes", "left"), [(RECORD_BYTES, [0, 1]), (1 << 30, [1, 1])])
@on_device(converges=False)
async def test_repair_that_wants_room_takes_only_the_undecided_copies_that_help(world, grid, short_bytes, left):
    async def want_room(store):
        store.ask_for_room(store.free_bytes + short_bytes, True)

    world.hold(GetKept, sources=world.servers)
    server, files = world.servers[0], [await grid.create(b"0") for _ in range(2)]
    for file in files:
        await file.write(0, b"1")
        await settled()
        unrepaired = world.hold(Look, sources=world.servers)
        await save(world, file.write(0, b"2"), [server])
        await save(world, file.replace(b"3"), [server])
        await file.replace(b"4")
        unrepaired.release()
    await settled()
    with mock.patch.object(Space, "want", return_value=False), mock.patch.object(Store, "reclaim", return_value=False):
        await server.run(want_room(server.server.store))
        await settled()
    assert [holds([server], file)[0] for file in files] == left
