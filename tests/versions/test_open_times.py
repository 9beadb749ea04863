"""What is still wrong about times and holds. `docs/known-issues.md` describes each."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.client.history.revision import UnlistedError
from tenfold.protocol.wire.messages import Part
from tests.simulation.test_twins import LARGE
from tests.versions.helpers import moment, on_device, settled
from tests.versions.holding import reviewed
from tests.versions.test_dates_after_outages import step_clocks
from tests.versions.test_restoring_held import midnight
from tests.versions.test_unrepaired_holds import edited_on_four


def known(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@known("a doubt whenever four are away would refuse many midnights in a storm")
@on_device(servers=14, converges=False)
async def test_a_midnight_is_in_doubt_while_all_seven_that_took_its_save_lie_or_are_away(world, grid):
    file, four = await edited_on_four(world, grid)
    for server in four:
        server.kill()
    await world.until(lambda: set(four).isdisjoint(world.holders(file)), 300)
    await settled()
    with suppress(UnlistedError):
        if await (await file.revision(at=midnight(grid))).read() != b"edited":
            pytest.fail("midnight gives the version before")


@known("an upload is signed before its first part leaves")
@on_device(converges=False)
async def test_a_time_during_an_upload_gives_what_reads_gave_then(world, grid):
    file, parts = await grid.create(b"old"), world.hold(Part)
    uploading = asyncio.ensure_future(file.replace(world.random.randbytes(LARGE)))
    await asyncio.sleep(4)
    then = await moment(grid)
    await asyncio.sleep(4)
    parts.release()
    await uploading
    with suppress(UnlistedError):
        if await (await file.revision(at=then)).read() != b"old":
            pytest.fail("it gives the upload")


@known("a server's first reading of its clock has nothing to be compared with")
@on_device(converges=False)
async def test_a_wrong_date_at_the_first_start_of_eight_holders_erases_no_version(world, grid):
    async def forget_the_calendar(server):
        server.history.keeper.timekeeper.read_clock = lambda: None
        server.store.put_meta(b"history/calendar", None)
        await server.store.sync()

    file = await grid.create(b"old")
    await file.replace(b"new")
    await settled()
    for server in world.servers[:8]:
        await server.run(forget_the_calendar(server.server))
    await step_clocks(world.servers[:8], 40, restarts=True)
    await reviewed(world)
    await step_clocks(world.servers[:8], -40, restarts=True)
    if len(await file.history()) < 2:
        pytest.fail("the earlier version is gone")
