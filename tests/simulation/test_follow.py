"""`follow` gives what was appended, or an error."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from tenfold.errors import TenfoldError
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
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
