"""What a device sends for an edit, given what it remembers. Requests are counted, and nothing is timed."""

import asyncio

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Announce, Fetch, GetHashes, Noticed, Propose, Report, Stored, Write
from tests.simulation.world import simulated

CHUNKS = 400


async def elsewhere(world, chunks=CHUNKS):
    """Another device's file, its content, and this device's handle on it."""
    content = bytearray(world.random.randbytes(chunks * CHUNK_BYTES))
    created = await world.device().create(bytes(content))
    await asyncio.sleep(1)
    return created, content, await world.device().open(created.cap)


async def waited_for(world, file, call):
    """The kinds of request that the device sent until the call's last write left."""
    kinds = []
    listening = world.hold(
        Fetch, GetHashes, Propose, Write, sources=[file.device], where=lambda m: kinds.append(type(m))
    )
    await call()
    listening.lift()
    await asyncio.sleep(1)
    return list(dict.fromkeys(kinds[: len(kinds) - kinds[::-1].index(Write)]))


@simulated()
async def test_an_edit_where_the_device_wrote_a_minute_ago_is_one_write_and_a_later_one_claims(world):
    _, _, file = await elsewhere(world)
    assert await waited_for(world, file, lambda: file.write(50_000, b"first")) == [Propose, Write]
    file.device.skew_s += 60
    assert await waited_for(world, file, lambda: file.write(50_100, b"again")) == [Write]
    file.device.skew_s += 7 * 86400
    assert await waited_for(world, file, lambda: file.write(50_200, b"later")) == [Propose, Write]


@simulated()
async def test_an_expected_edit_where_the_device_has_just_read_is_one_write(world):
    _, _, file = await elsewhere(world)

    async def expect():
        file.recorded.file.expect_edit()

    await file.device.run(expect())
    await file.read(50_000, 1000)
    await asyncio.sleep(1)
    assert await waited_for(world, file, lambda: file.write(50_100, b"edit")) == [Write]


@simulated()
async def test_a_read_leaves_the_writer_its_standing_claim(world):
    created, _, file = await elsewhere(world, 1)
    claims = world.hold(Propose)
    await file.read()
    await asyncio.sleep(1)
    assert (await created.append(b"more")).sequence == 2
    assert not claims.caught


@simulated()
async def test_edits_at_random_soon_stop_fetching_their_neighbours(world):
    _, _, file = await elsewhere(world)
    for chunk in range(0, 100, 20):
        await file.write(chunk * CHUNK_BYTES, b"edit")
    await asyncio.sleep(1)
    fetched = set()
    world.hold(Fetch, where=lambda fetch: fetched.add((fetch.first, fetch.count)))
    await file.write(200 * CHUNK_BYTES, b"edit")
    await asyncio.sleep(1)
    assert fetched == {(200, 1)}


@simulated()
async def test_a_second_edit_gets_its_chunk_while_the_first_claims(world):
    _, _, file = await elsewhere(world)
    claims = world.hold(Propose)
    saves = [file.write(0, b"first"), file.write(200 * CHUNK_BYTES, b"second")]
    await asyncio.sleep(0.5)
    fetches = world.hold(Fetch, GetHashes, where=lambda request: getattr(request, "first", 200) == 200)
    claims.release()
    await asyncio.gather(*saves)
    assert not fetches.caught


@simulated()
async def test_edits_that_wander_find_their_chunks_fetched(world):
    _, _, file = await elsewhere(world)
    places = [chunk * CHUNK_BYTES + 7 for chunk in range(20, 40, 2)]
    sent = [await waited_for(world, file, lambda at=at: file.write(at, b"edit")) for at in places]
    assert sent[1:] == [[Write]] * 9


@simulated()
async def test_a_small_document_is_replaced_with_one_write_of_what_differs(world):
    _, content, file = await elsewhere(world, 10)
    content[5000] ^= 1
    assert await waited_for(world, file, lambda: file.replace(bytes(content))) == [Propose, Write]
    content[30_000] ^= 1
    runs = set()
    world.hold(Write, where=lambda write: runs.update((first, len(records)) for first, records in write.runs))
    await file.replace(bytes(content))
    assert runs == {(7, 1475)}


@simulated()
async def test_a_second_read_fetches_nothing_unless_the_file_has_changed(world):
    created, content, file = await elsewhere(world)
    await file.read(0, 20_000)
    await asyncio.sleep(1)
    carried = []
    world.hold(Report, Fetch, where=lambda message: getattr(message, "data", True) and carried.append(message))
    assert await file.read(0, 20_000) == content[:20_000]
    assert not carried
    await created.write(10_000, b"changed")
    assert await file.read(9_990, 20) == content[9_990:10_000] + b"changed" + content[10_007:10_010]


@simulated(seeds=range(3))
async def test_a_write_that_was_overtaken_brings_the_next_claim_back_with_it(world):
    created, content, file = await elsewhere(world)
    await file.write(50_000, b"first")
    await created.write(50_005, b"rival")
    await asyncio.sleep(80)
    assert await waited_for(world, file, lambda: file.write(50_010, b"again")) == [Write]
    assert await created.read(49_999, 17) == content[49_999:50_000] + b"firstrivalagain" + content[50_015:50_016]


@simulated()
async def test_a_save_carries_a_claim_only_after_a_pause(world):
    created, _, file = await elsewhere(world)

    async def carries_claim(pause_s):
        await asyncio.sleep(pause_s)
        claims = []
        listening = world.hold(Write, sources=[file.device], where=lambda write: claims.append(write.fallback))
        await file.write(50_000, b"own")
        listening.lift()
        return any(claims)

    await file.write(50_000, b"first")
    assert [await carries_claim(pause_s) for pause_s in (0, 0.5, 0.05)] == [False, True, False]
    await created.write(50_005, b"rival")
    await file.write(50_000, b"meets")
    assert [await carries_claim(pause_s) for pause_s in (0.5, 0)] == [True, False]


@pytest.mark.parametrize("pause_s", [0.11, 0.5, 2])
@simulated()
async def test_the_first_rival_that_a_device_meets_in_a_pause_costs_it_no_round_for_a_claim(world, pause_s):
    created, _, file = await elsewhere(world)
    await file.write(50_000, b"first")
    await asyncio.gather(asyncio.sleep(pause_s), created.write(50_005, b"rival"))
    assert await waited_for(world, file, lambda: file.write(50_010, b"again")) == [Write]
    assert await created.read(50_000, 15) == b"firstrivalagain"


@simulated()
async def test_a_notice_reaches_all_ten_once(world):
    _, _, file = await elsewhere(world)
    await file.write(0, b"first")
    await asyncio.sleep(1)
    kinds = []
    for way in "sources", "targets":
        world.hold(Announce, Noticed, **{way: [file.device]}, where=lambda message: kinds.append(type(message)))
    for call in lambda: file.write(0, b"second"), file.delete:
        kinds.clear()
        await call()
        await asyncio.sleep(1)
        assert (kinds.count(Announce), kinds.count(Noticed)) == (10, 10)


@simulated()
async def test_an_edit_follows_a_first_save_that_is_not_yet_confirmed(world):
    _, _, file = await elsewhere(world)
    writes = world.hold(Write, sources=[file.device])
    saves = [file.append(b"A")]
    await asyncio.sleep(0.5)
    saves.append(file.append(b"B"))
    await asyncio.sleep(0.5)
    assert len(writes.caught) == 20
    writes.release()
    first, second = await asyncio.gather(*saves)
    assert second.sequence == first.sequence + 1


@simulated()
async def test_a_producer_that_drains_waits_for_the_grid(world):
    device, started = world.device(), []
    file = await device.run(device.grid.create())

    async def produce():
        for _ in range(2000):
            started.append(asyncio.create_task(file.append(b"x")))
            await file.drain()
        await asyncio.gather(*started)
        return await file.stat()

    writes = world.hold(Write)
    producing = device.run(produce())
    await asyncio.sleep(1)
    assert len(started) < 600
    writes.release()
    assert (await producing).size == 2000


@simulated()
async def test_a_small_edit_follows_one_of_hundreds_of_kilobytes(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    acknowledgements = world.hold(Stored, targets=[file.device])
    sequences = set()
    world.hold(Write, where=lambda write: sequences.add(Header.parse(write.header).sequence))
    saves = [file.append(bytes(range(256)) * 1500)]
    await asyncio.sleep(0.2)
    saves.append(file.append(b"small"))
    await asyncio.sleep(0.2)
    assert sequences == {2, 3}
    acknowledgements.release()
    await asyncio.gather(*saves)
