"""`follow` gives what was appended, or an error."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from tenfold.errors import TenfoldError
from tenfold.protocol.wire.messages import Fetch
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened, random_file
from tests.simulation.world import simulated

LEDGERS = {
    "short": b"".join(b"%d,cake,4500\n" % row for row in range(5)),
    "long": b"".join(b"%d,cake,4500\n" % row for row in range(20_000)),
    "repeating": b"0,cake,4500\n" * 20_000,
}
ROW = b"0,cake,4500\n"


@asynccontextmanager
async def following(world, file, start):
    """Gives a function that awaits the next part, or the error."""
    reader = await opened(world, file.cap.read_cap())
    parts = reader.file.follow(start)
    yield lambda: asyncio.ensure_future(outcome(reader.device.run(anext(parts))))
    await reader.device.run(parts.aclose())


@pytest.mark.parametrize("from_end", [False, True])
@pytest.mark.parametrize("amended", [b"", b"0,tea,1\n", ROW + ROW], ids=["removed", "shortened", "doubled"])
@pytest.mark.parametrize("ledger", LEDGERS)
@simulated(converges=False)
async def test_an_amended_row_ends_it_with_an_error(world, ledger, amended, from_end):
    content = LEDGERS[ledger]
    file = await created(world, content)
    start = len(content) - 1 if from_end else 0
    async with following(world, file, start) as part:
        assert await part() == content[start:]
        await file.splice(0, len(ROW), amended)
        await file.append(ROW * 2)
        assert isinstance(await part(), TenfoldError)


@pytest.mark.parametrize("first", [b"0", b"9"])
@simulated(converges=False)
async def test_after_a_whole_save_it_goes_on_only_if_all_that_it_gave_is_still_there(world, first):
    content = LEDGERS["long"]
    file = await created(world, content)
    async with following(world, file, 0) as part:
        assert await part() == content
        await file.update(lambda old: first + old[1:] + ROW)
        await file.append(ROW)
        given = await part()
        assert given == 2 * ROW if content.startswith(first) else isinstance(given, TenfoldError)


@simulated(converges=False)
async def test_a_replacement_that_leaves_the_end_in_place_ends_it_with_an_error(world):
    content = LEDGERS["long"]
    file = await created(world, content)
    async with following(world, file, len(content) - 1) as part:
        await part()
        await file.replace(b"9" + content[1:] + ROW)
        assert isinstance(await part(), TenfoldError)


@simulated(converges=False)
async def test_it_goes_on_after_edits_that_leave_the_end_in_place(world):
    content = LEDGERS["long"]
    file = await created(world, content)
    await file.splice(100, 0, b"inserted\n")
    async with following(world, file, len(content) + 9) as part:
        for row in range(300):
            coming = part()
            await asyncio.sleep(0.2)
            if row == 5:
                await file.write(0, b"9")
            await file.append(appended := world.random.randbytes(world.random.choice((1, 12, 12, 900))))
            assert await coming == appended


@simulated(converges=False)
async def test_it_may_begin_beyond_the_end(world):
    file = await created(world, b"abc")
    async with following(world, file, 5) as part:
        coming = part()
        await asyncio.sleep(1)
        await file.append(b"defg")
        assert await coming == b"fg"


@simulated(converges=False)
async def test_it_outlasts_an_outage_that_begins_while_it_is_fetching(world):
    file, appended = await created(world, ROW), world.random.randbytes(1 << 20)
    async with following(world, file, 0) as part:
        assert await part() == ROW
        fetches = world.hold(Fetch, sources=[world.devices[-1]])
        coming = part()
        await file.append(appended)
        await world.until(lambda: fetches.caught)
        world.isolate(world.devices[-1])
        await asyncio.sleep(300)
        world.calm()
        assert await coming == appended[: -len(ROW)]


@simulated(converges=False)
async def test_appends_to_a_file_that_is_near_its_limit_on_chunks_do_not_end_it(world):
    file, content = await random_file(world, 1050)
    for step in range(15):
        await file.splice((5 + 10 * step) * 4096, 65_536)
    size = len(content) - 15 * 65_536
    async with following(world, file, size - 1) as part:
        assert await part() == content[-1:]
        for _ in range(10):
            await file.append(b"x" * 3000)
            assert await part() == b"x" * 3000


@simulated(servers=12, converges=False)
async def test_one_devices_followers_all_reach_the_last_save_after_random_faults(world):
    async def follow(file, given):
        async for part in file.follow():
            given += part

    files, device, rng = [await created(world, ROW) for _ in range(5)], world.device(), world.random
    given = [bytearray() for _ in files]
    readers = [await device.run(device.grid.open(file.cap.read_cap())) for file in files]
    tasks = [asyncio.ensure_future(device.run(follow(*pair))) for pair in zip(readers, given, strict=True)]
    await world.until(lambda: all(given))
    for _ in range(8):
        harmed = rng.sample(world.servers, rng.choice((2, 3, 7, 12)))
        for server in harmed:
            rng.choice((server.kill, server.pause))()
        rng.choice((lambda: None, lambda: device.pause(suspend=True), lambda: world.isolate(device)))()
        await asyncio.gather(*(outcome(file.append(ROW)) for file in rng.sample(files, 2)))
        await asyncio.sleep(rng.choice((0.5, 6, 40)))
        world.calm()
        device.resume()
    await asyncio.sleep(20)
    for file in files:
        await file.append(b"end")
    await asyncio.sleep(30)
    assert not any(task.done() for task in tasks) and given == [await file.read() for file in files]
    for task in tasks:
        task.cancel()
