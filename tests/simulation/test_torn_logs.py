"""A server whose log ends in a bad frame may have acknowledged it, so its disk vouches for nothing by itself."""

import asyncio

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Write
from tenfold.store import cells, frames
from tenfold.store.volume import LOG_NAMES
from tests.simulation.machines import outcome
from tests.simulation.test_membership_schedules import stored_everywhere
from tests.simulation.world import simulated


def kill_with_a_bad_last_frame(server, notes=None):
    """Only the first cell of its last frame is left. The key folder goes back to `notes`, as if it had lagged."""
    server.kill()
    folder = server.drive.snapshot()
    found = [(cell, name, at) for name in LOG_NAMES for at, cell in enumerate(cells.scan(folder[name])) if cell]
    last = max(frames.number_of(cell) for cell, _, _ in found) - 1
    name, stop = next((name, (at + 1) * cells.CELL_BYTES) for cell, name, at in found if frames.number_of(cell) == last)
    server.drive.restore(folder | {name: folder[name][:stop].ljust(len(folder[name]), b"\0")})
    if notes:
        server.key_drive.restore(notes)


@simulated(servers=13, group_bits=0)
async def test_a_holder_whose_last_frame_is_bad_does_not_vouch_beside_three_that_missed_it(world):
    file, holders = await stored_everywhere(world, b"old")
    missing, rotten, away = holders[:3], holders[3], holders[4:]
    await file.append(b"er")
    await asyncio.sleep(10)
    world.hold(Write, targets=missing)
    notes = rotten.key_drive.snapshot()
    assert await file.append(b" and new")
    file.device.kill()
    kill_with_a_bad_last_frame(rotten, notes)
    for server in world.servers:
        server.kill()
    for server in [server for server in world.servers if server not in away]:
        server.start()
    await asyncio.sleep(30)
    assert not rotten.server.membership.seat(file.cap.index).witness
    device = world.device()
    assert isinstance(await outcome(device.run(device.grid.file(file.cap).read())), UnavailableError)
    world.calm()
    assert await (await world.device(timeout_s=60).open(file.cap)).read() == b"older and new"


@simulated(group_bits=0)
async def test_a_grid_comes_back_although_the_last_frame_of_every_log_is_bad(world):
    file, holders = await stored_everywhere(world, b"saved")

    async def note_something(store):
        store.put_meta(b"something", b"new")
        await store.sync()

    await asyncio.sleep(10)
    await asyncio.gather(*(server.run(note_something(server.server.store)) for server in holders))
    for server in holders:
        kill_with_a_bad_last_frame(server)
    world.calm()
    assert await (await world.device(timeout_s=60).open(file.cap)).read() == b"saved"
    assert sum("is torn or has rotted" in note for _, note in world.notes) == len(holders)
