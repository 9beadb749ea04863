"""A server whose record of one file is destroyed is no witness for that file, and still one for all others."""

import asyncio

from tenfold.protocol.file.state import FileState
from tests.simulation.test_doubts import written_to
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.world import simulated


def destroy_record(server, file):
    """As the store is left when every copy of the file's row has rotted."""
    store = server.server.store
    server.disks += 1
    store.save(file.cap.index, FileState())
    store.lost.add(file.cap.index)
    server.server.membership.seat(file.cap.index).wake.set()


@simulated()
async def test_the_record_is_taken_from_the_others_before_the_server_counts_again(world):
    other, _ = await stored_everywhere(world, b"other")
    file, holders = await written_to(world, 7)
    near = [holders[0], *holders[7:]]
    world.isolate(*near)
    await holders[0].state(file.cap.index)

    async def damage():
        destroy_record(holders[0], file)

    await holders[0].run(damage())
    await asyncio.sleep(30)
    assert await read_from(world, file, near) is None
    assert not holders[0].standing(file).witness and holders[0].standing(other).witness
    world.calm()
    await world.until(lambda: holders[0].standing(file).witness)
    assert await read_from(world, file, near) in (None, b"v2")
    await asyncio.sleep(30)
    assert await read_from(world, file, near) == b"v2"
