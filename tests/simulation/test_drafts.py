"""A draft takes calls that are made together, and an edit that has ended leaves no trace on it."""

import asyncio
import io
import os
from array import array

import pytest

from tenfold.errors import BadInputError, UnavailableError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Write
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened, random_file, splice
from tests.simulation.world import simulated


@pytest.mark.parametrize(("count", "stride"), [(100, 8), (260, CHUNK_BYTES)])
@simulated()
async def test_writes_that_are_started_together_are_all_saved(world, count, stride):
    first, content = await random_file(world, 270)
    file, cells = await opened(world, first.cap), [(at * stride + 1, b"%04d" % at) for at in range(count)]

    async def fill(draft):
        before, *_, after = await asyncio.gather(draft.read(0, 8), *(draft.write(*c) for c in cells), draft.read(0, 8))
        return before, after

    old_start = bytes(content[:8])
    for offset, data in cells:
        splice(content, offset, len(data), data)
    assert await file.edit(fill) == (old_start, content[:8])
    assert await first.read() == content


@simulated()
async def test_a_draft_can_be_read_after_a_large_insertion(world):
    file, content = await random_file(world, 70)
    data = world.random.randbytes(3 << 20)

    async def insert(draft):
        await draft.splice(100_000, 0, data)
        return await draft.read()

    splice(content, 100_000, 0, data)
    assert await file.edit(insert) == content == await file.read()


@pytest.mark.parametrize("how", ["write", "splice"])
@simulated()
async def test_a_buffer_of_wide_items_is_stored_whole(world, how):
    file, numbers = await created(world, b"ab"), memoryview(array("d", [20.5, 21.25, 19.0]))
    await file.edit(lambda draft: draft.write(2, numbers) if how == "write" else draft.splice(2, 0, numbers))
    assert await file.read() == b"ab" + numbers.tobytes()


@simulated()
async def test_calls_that_outlive_a_failed_edit_do_not_reach_the_save_that_it_shared(world):
    file, late = await created(world, b"head"), []

    async def failing(draft):
        async def write_later():
            await asyncio.sleep(0.1)
            await draft.write(0, b"LATE")

        late.append(asyncio.create_task(outcome(write_later())))
        raise KeyError

    async def slow(draft):
        await asyncio.sleep(0.2)
        await draft.write(draft.size, b"!")

    results = await asyncio.gather(file.append(b"1"), file.edit(failing), file.edit(slow), return_exceptions=True)
    assert isinstance(results[1], KeyError)
    assert await file.read() == b"head1!"
    assert isinstance(late[-1].result(), BadInputError)


@simulated()
async def test_a_cancelled_edit_does_not_hold_up_those_that_share_its_save(world):
    file = await created(world, b"")

    async def stuck(draft):
        await draft.write(draft.size, b"never")
        await asyncio.Event().wait()

    async def give_up():
        async with asyncio.timeout(2):
            await file.file.edit(stuck)

    calls = file.append(b"1"), file.device.run(give_up()), file.append(b"2")
    results = await asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), 60)
    assert isinstance(results[1], TimeoutError)
    assert await file.read() == b"12"


@simulated()
async def test_replace_in_keeps_the_counts_of_the_edits_that_share_its_save(world):
    file = await created(world, b"b")

    async def sort(draft):
        await file.file.replace_in(draft, bytes(sorted(await draft.read())))

    await asyncio.gather(file.append(b"c"), file.append(b"a", once="till:1"), file.edit(sort))
    assert (await file.append(b"a", once="till:1")).repeated
    assert await file.read() == b"abc"


def pipe_of(data):
    reading, writing = os.pipe()
    os.write(writing, data)
    os.close(writing)
    return open(reading, "rb")


@simulated()
async def test_replace_in_reads_its_file_object_again_when_a_rival_got_in_first(world):
    file, data = await created(world, b"old"), io.BytesIO(b"new text")
    await (await opened(world, file.cap)).append(b" rival")
    await file.commit(lambda draft: file.file.replace_in(draft, data))
    assert await file.read() == b"new text"

    await (await opened(world, file.cap)).append(b" rival")
    with pipe_of(b"piped") as pipe, pytest.raises(BadInputError, match="cannot seek"):
        await file.commit(lambda draft: file.file.replace_in(draft, pipe))
    assert await file.read() in (b"new text rival", b"piped")


@pytest.mark.parametrize("how", ["replace", "append"])
@simulated()
async def test_a_failed_call_can_be_repeated_with_its_file_object_and_refuses_its_pipe(world, how):
    file, data = await opened(world, (await created(world, b"")).cap), io.BytesIO(b"skipped: text")
    data.seek(9)
    with pipe_of(b"piped") as pipe:
        for server in world.servers[:7]:
            server.kill()
        await asyncio.sleep(5)
        for given in data, pipe:
            assert isinstance(await outcome(getattr(file, how)(given, once="report:1")), UnavailableError)
        world.calm()
        await asyncio.sleep(30)
        with pytest.raises(BadInputError, match="cannot seek"):
            await getattr(file, how)(pipe, once="report:1")
    await getattr(file, how)(data, once="report:1")
    assert await file.read() == b"text"
    assert data.read() == b""


@simulated(converges=False)
async def test_a_creation_that_fails_at_its_name_can_be_repeated_with_its_file_object(world):
    device, data = world.device(), io.BytesIO(b"text")
    top = await device.run(device.grid.create(directory=True))
    path, rival = device.grid.path(top.cap) / "name", world.device()
    uploads = world.hold(Write, sources=[device], where=lambda write: Header.parse(write.header).index != top.cap.index)
    creating = device.run(path.create(data))
    await world.until(lambda: uploads.caught)
    await rival.run((rival.grid.path(top.cap) / "name").create(b"rival"))
    uploads.release()
    assert isinstance(await outcome(creating), FileExistsError)
    assert await device.run((await device.run(path.put(data))).read()) == b"text"
