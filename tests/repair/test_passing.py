"""A file that several holders lack is rebuilt once."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.wire.messages import Commit, Part
from tenfold.protocol.wire.repair_messages import Supply
from tests.repair.scripts import restored
from tests.simulation.planted import swap
from tests.simulation.world import simulated

FILES, CHUNKS = 40, 48
SHARE_BYTES = FILES * CHUNKS * RECORD_BYTES


async def backlog(world):
    """In small: these files count as large, and as many. One has a hole."""
    for target, value in {
        "server.repair.mender.MAX_SUPPLY_CHUNKS": 4,
        "server.repair.jobs.WORKERS": 1,
        "server.repair.jobs.FEW_FILES": 2,
        "protocol.file.danger.FEW_FILES": 2,
    }.items():
        world.patches.enter_context(swap(target, value)())
    device = world.device()
    files = [await device.create(world.random.randbytes(CHUNKS * CHUNK_BYTES)) for _ in range(FILES)]
    await files[0].write(4 * CHUNKS * CHUNK_BYTES, b"end")
    await restored(world, *files)
    for server in world.servers:
        server.latency_s = 0.02
    return files


def empty(world, servers):
    """Returns a list of the sizes of all records that move from now on."""
    moved = []
    world.hold(Supply, where=lambda request: moved.append(request.count * RECORD_BYTES))
    world.hold(Part, where=lambda part: moved.append(len(part.records)))
    for server in servers:
        server.wipe()
        server.start()
    return moved


@simulated()
async def test_three_emptied_holders_cost_about_five_shares_and_not_nine(world):
    files = await backlog(world)
    moved = empty(world, world.servers[:3])
    await restored(world, *files, limit_s=200)
    assert 5 * SHARE_BYTES <= sum(moved) < 6 * SHARE_BYTES


@pytest.mark.parametrize("lost", [Part, Commit])
@simulated()
async def test_a_holder_that_is_let_down_sees_to_its_own_share(world, lost):
    files = await backlog(world)
    never = world.hold(lost)
    empty(world, world.servers[:2])
    await restored(world, *files, limit_s=900)
    assert never.caught


@simulated()
async def test_a_file_that_is_edited_while_it_is_passed_on_ends_with_ten_shares_of_the_edit(world):
    files = await backlog(world)
    late = world.hold(Commit)
    empty(world, world.servers[:3])
    await world.until(lambda: late.caught)
    await asyncio.gather(*(file.write(0, b"edited") for file in files))
    late.release()
    await restored(world, *files, limit_s=200)


@simulated(servers=12, group_bits=0, converges=False)
async def test_nothing_is_passed_to_a_stand_in_that_waits_for_an_absent_holder(world):
    files = await backlog(world)
    away, emptied, *_ = world.holders(files[0])
    away.kill()
    await world.until(lambda: away not in world.holders(files[0]), 200)
    parts = world.hold(Part)
    empty(world, [emptied])
    await world.until(lambda: emptied.server and emptied.server.repair.mender.rebuilt >= FILES, 200)
    assert not parts.caught
