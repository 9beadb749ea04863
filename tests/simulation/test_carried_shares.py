"""What release 0.7.0 has carried for missing disks is taken in.

The fixture has the folders of a simulated grid of that release. It stored `old` and `before`, started eight servers on
empty folders, revived the second file as `anew`, and made and edited a third.
"""

import asyncio
import lzma
from pathlib import Path

import msgspec
import pytest

from tenfold.format.caps import parse_cap
from tenfold.server.membership import Folder
from tenfold.server.membership.old_disks import DiskCheck
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

FROZEN = msgspec.msgpack.decode(lzma.decompress((Path(__file__).parent / "carried-0.7.0.msgpack.xz").read_bytes()))
CONTENTS = [b"old", b"anew", b"new " * 1250 + b"edit" + b"new " * 1749 + b"!"]
upgraded = simulated(converges=False, group_bits=0, protocol_6=False)


async def put_the_disks_back(world):
    """And leave the servers stopped."""
    for server, folders in zip(world.servers, FROZEN["servers"], strict=True):
        server.revert((folders["missing"] or folders["used"], folders["keys"]))
    await asyncio.sleep(200)


async def read_all(world):
    world.calm()
    await asyncio.sleep(20)
    device = world.device()
    return [await outcome(device.run(device.grid.file(parse_cap(cap)).read())) for cap in FROZEN["caps"]]


def carried(server):
    return [name for name in server.key_drive.files if name.startswith("share-")]


@upgraded
async def test_disks_that_are_back_at_the_upgrade_get_what_was_saved_meanwhile(world):
    await put_the_disks_back(world)
    assert await read_all(world) == CONTENTS
    assert not any(map(carried, world.servers))


@pytest.mark.parametrize("changes", [2, 5, 8, 12, 18, 26])
@upgraded
async def test_a_power_cut_while_the_shares_are_taken_in_loses_none(world, changes):
    await put_the_disks_back(world)
    for server in world.servers[:8]:
        server.start()
        server.kill_after(changes)
    await asyncio.sleep(5)
    assert await read_all(world) == CONTENTS


@upgraded
async def test_a_damaged_copy_is_left_out(world):
    await put_the_disks_back(world)
    for server in world.servers[:3]:
        files = server.key_drive.snapshot()
        server.key_drive.restore(files | {name: files[name][:-100] + bytes(100) for name in carried(server)})
    assert await read_all(world) == CONTENTS


@upgraded
async def test_shares_that_do_not_fit_are_taken_in_once_there_is_room(world, monkeypatch):
    await put_the_disks_back(world)
    with monkeypatch.context() as full:
        full.setattr("tenfold.server.membership.legacy.reserved_bytes", lambda _: 1 << 62)
        assert (await read_all(world))[0] == b"old"
        for server in world.servers[:8]:
            assert (await server.run(server.server.reporter.status())).uncarried_bytes
    await asyncio.sleep(30)
    assert await read_all(world) == CONTENTS
    assert not any(map(carried, world.servers))


@upgraded
async def test_a_server_that_is_still_on_its_substitute_asks_once(world, monkeypatch):
    async def noted(check):
        verdicts.append(await judge(check))

    await put_the_disks_back(world)
    server, verdicts, judge = world.servers[0], [], DiskCheck.judge
    server.restore(FROZEN["servers"][0]["used"])
    monkeypatch.setattr(DiskCheck, "judge", noted)
    for _ in range(2):
        server.start()
        await asyncio.sleep(10)
        server.kill()
    assert verdicts == [Folder.STAND_IN, Folder.LAST_USED] and not carried(server)
    assert await read_all(world) == CONTENTS
