"""A stand-in that has only a large file's edits goes on acknowledging them, however many places they are in."""

import asyncio
from unittest import mock

from tenfold.format import validate
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.peers.possession import gaps
from tenfold.protocol.wire.messages import Announce, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.repair.patch import Patch
from tenfold.server.repair.pull import Pull
from tenfold.store.store import Run
from tests.history.chunks import chunks_in
from tests.history.convergence import eventually
from tests.repair.scripts import head, record, restored
from tests.repair.test_incomplete import Edited
from tests.simulation.world import simulated

PLACES = 2400
CHUNKS = 4 * PLACES


async def scattered(world):
    """A file with four stand-ins that can copy nothing, and the chunks that have been edited since they came."""
    content = bytearray(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    file = await world.device(timeout_s=30).create(bytes(content))
    await restored(world, file)
    holders, only_a_chunk = world.holders(file), world.hold(Supply, where=lambda asked: asked.first != 1)
    for server in holders[:4]:
        server.kill()
    content[CHUNK_BYTES] = 1
    await file.write(CHUNK_BYTES, b"\1")  # It finds the stand-ins, which may have to fetch its first attempt.
    no_copying = world.hold(Supply)
    only_a_chunk.lift()
    places = world.random.sample(range(0, CHUNKS, 4), PLACES)
    for start in range(0, PLACES, 200):
        for at in places[start : start + 200]:
            content[at * CHUNK_BYTES] ^= 1
        await file.replace(bytes(content))
    return file, [server for server in world.holders(file) if server not in holders], set(places), no_copying


@simulated(servers=14, group_bits=0)
async def test_saves_go_on_and_a_stand_in_keeps_and_tells_exactly_what_it_has(world):
    file, stand_ins, places, no_copying = await scattered(world)
    server, device = stand_ins[0], world.device()
    newest = max([(await one.state(file.cap.index)).high for one in stand_ins])

    async def lags():  # A save needs only one of the four.
        return (await server.state(file.cap.index)).high != newest

    assert not await eventually(lags, 2)
    before = (await server.state(file.cap.index)).copies[-1].present()
    assert chunks_in(before) >= places and len(list(before)) > 2048
    await asyncio.sleep(0.5)
    server.kill(power=True)
    server.start()
    await world.until(lambda: server.server and server.standing(file).witness)
    await file.write(CHUNK_BYTES, b"after the restart")
    copy = (await server.state(file.cap.index)).copies[-1]
    assert chunks_in(copy.present()) == chunks_in(before) and await server.is_intact(copy)
    assert await device.run(gaps(device.grid.peers, server.key, copy.header, copy.share)) == list(copy.missing)
    no_copying.release()
    await restored(world, file, limit_s=600)


@simulated(servers=14, group_bits=0)
async def test_one_that_misses_an_edit_takes_its_other_chunks_over_in_a_few_pieces(world):
    file = await world.device(timeout_s=30).create(world.random.randbytes(2000 * CHUNK_BYTES))
    await restored(world, file)
    holders = world.holders(file)
    for server in holders[:2]:
        server.kill()
    await world.until(lambda: not set(holders[:2]) & set(world.holders(file)))
    await asyncio.sleep(5)
    server = world.holders(file)[0]
    for start in range(0, 1800, 120):
        await asyncio.gather(*(file.write(at * CHUNK_BYTES, b"edited") for at in range(start, start + 120, 3)))
    await asyncio.sleep(3)
    before = (await server.state(file.cap.index)).copies[-1].present()
    assert 500 < before.total() <= 600

    store, pieces = server.server.store, []
    save = store.save

    def counting(index, state, delta=None, **options):
        pieces.append(len(delta.kept) if delta else 0)
        save(index, state, delta, **options)

    store.save = counting
    missed = world.hold(Write, Announce, targets=[server])
    await file.write(1901 * CHUNK_BYTES, b"missed")
    await asyncio.sleep(0.1)
    missed.lift()
    await file.write(901 * CHUNK_BYTES, b"taken")

    async def unmerged():
        copies = (await server.state(file.cap.index)).copies
        return [copy.header for copy in copies] != [await head(holders[9], file)]

    assert not await eventually(unmerged, 30)
    [copy] = (await server.state(file.cap.index)).copies
    assert not before - copy.present() and copy.present().touches(901, 1) and await server.is_intact(copy)
    assert max(pieces) < 100


@simulated()
async def test_a_graft_with_gaps_does_not_undo_a_fill_that_overtook_it(world):
    edited = await Edited.of(world)
    server, index, no_repair = edited.holders[0], edited.file.cap.index, edited.stop_repair()
    shares, good = server.server.shares, await record(server, edited.file, 9)
    await asyncio.sleep(15)
    server.rot(good[100:140])
    await server.run(shares.examine(index, 0, (9, 1)))
    await edited.write(160, missed_by=[server])
    await asyncio.sleep(3)
    await edited.write(150)
    older, newest = await edited.copies(server)
    assert (list(older.missing), list(newest.present())) == ([(9, 1)], [(150, 1)])

    def commit(patch):
        return Pull(shares, mock.Mock(), patch, index, 0, mock.Mock()).commit()

    class Overtaken(Patch):
        async def fit(self, *arguments):
            fit = await super().fit(*arguments)
            await commit(fetched)
            return fit

    fetched = Patch(shares)
    await fetched.add(Run(9, good, validate.leaves_of(good, 0)), in_memory=True)
    await server.run(commit(Overtaken(shares)))
    newest = (await edited.copies(server))[-1]
    assert not newest.missing.touches(0, 128) and await server.is_intact(newest)
    no_repair.release()
