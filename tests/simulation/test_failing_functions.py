"""What an edit's function raises reaches its caller only from a version that was current, and that stays."""

import asyncio

import pytest

from tenfold.errors import UnavailableError
from tenfold.protocol.wire.messages import Fetch, Report, Write
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


def needing(wanted, failure, seen):
    async def apply(draft):
        seen.append(await draft.read())
        if wanted not in seen[-1]:
            raise failure
        await draft.write(draft.size, b" mine")

    return apply


@pytest.mark.parametrize("failure", [AssertionError, FileNotFoundError, SystemExit, pytest.fail.Exception])
@pytest.mark.parametrize("place", ["alone", "beside another edit", "behind another edit"])
@simulated()
async def test_a_failure_on_an_outdated_base_is_dropped(world, failure, place):
    file, seen = await created(world, b"old"), []
    await file.append(b"er")
    await (await opened(world, file.cap)).append(b" theirs")
    other = [] if place == "alone" else [file.write(0, b"O")]
    if place == "behind another edit":
        await asyncio.sleep(0.0001)
    await asyncio.gather(*other, file.edit(needing(b"theirs", failure, seen)))
    assert b"theirs" not in seen[0]
    assert (await file.read()).lower() == b"older theirs mine"


@simulated(seeds=range(3))
async def test_a_failure_on_an_unfinished_save_makes_that_save_stay(world):
    """Three holders have it, so the next reader, who hears all ten, would pass it over."""
    file, seen = await created(world, b"old"), []
    holders = world.holders(file)
    lost = world.hold(Write, targets=holders[3:])
    saving = file.append(b" unfinished")
    await asyncio.sleep(0.5)
    file.device.kill()
    await outcome(saving)
    lost.lift()
    other = await opened(world, file.cap)
    slow = world.hold(Report, sources=holders[7:], targets=[other.device])
    with pytest.raises(LookupError):
        await other.edit(needing(b"missing", LookupError, seen))
    slow.release()
    assert await (await opened(world, file.cap)).read() == seen[-1] == b"old unfinished"


@pytest.mark.parametrize("place", ["beside", "behind"])
@simulated()
async def test_another_files_trouble_fails_only_the_edit_that_reads_it(world, place):
    file, source = await created(world, b"old"), await created(world, world.random.randbytes(1 << 20))
    other = await file.device.run(file.device.grid.open(source.cap))
    await asyncio.sleep(5)

    async def copy(draft):
        async with other.snapshot() as snapshot:
            await draft.write(0, await snapshot.read())

    world.hold(Fetch, sources=[file.device], where=lambda fetch: fetch.index == source.cap.index)
    copying = file.edit(copy)
    await asyncio.sleep(0.1 * (place == "behind"))
    failure, _ = await asyncio.gather(outcome(copying), file.append(b"er"))
    assert isinstance(failure, UnavailableError)
    assert await file.read() == b"older"
