"""Rules that writers have followed since release 0.7.0, and what becomes of the versions that older ones saved."""

import pytest

from tenfold.errors import TenfoldError
from tenfold.format.history import STEP
from tenfold.protocol.file import keeping
from tests.simulation.splicing import created
from tests.simulation.test_follow import LEDGERS, ROW, following
from tests.simulation.world import simulated
from tests.versions.helpers import contents, on_device, settled


@simulated(converges=False)
async def test_follow_notices_a_whole_save_that_leaves_the_end_in_place(world):
    content = LEDGERS["long"]
    file = await created(world, content)
    async with following(world, file, 0) as part:
        assert await part() == content
        await file.replace(b"9" + content[1:] + ROW)
        assert isinstance(await part(), TenfoldError)


@pytest.mark.parametrize("is_old", [False, True])
@on_device()
async def test_an_append_keeps_what_a_redirection_on_a_mount_wrote(world, grid, monkeypatch, is_old):
    async def redirect(draft):
        await draft.write(0, b"written")
        draft.history_flags |= STEP

    file = await grid.create(b"")
    await file.edit(redirect)
    if is_old:
        monkeypatch.setattr(keeping, "STEP", 0)
    await file.append(b"!")
    await settled()
    assert b"written" in await contents(file)


@simulated()
async def test_so_it_does_in_the_minute_of_a_colleagues_edit_and_earlier_steps_still_go(world, monkeypatch):
    async def step(draft):
        await draft.write(draft.size, b"s")
        draft.history_flags |= STEP

    async def write_anew(grid):
        file = await grid.open(str(cap))
        await file.append(b"mine")
        for _ in range(3):
            await file.edit(step)
        monkeypatch.setattr(keeping, "STEP", 0)
        await file.append(b"!")
        await settled()
        assert (await contents(file))[-2:] == [b"theirs+minesss", b"theirs+minesss!"]
        assert b"theirs+miness" not in await contents(file)
        assert {revision.author for revision in (await file.history())[:2]} == {"Ann"}

    async def begin(grid):
        await (file := await grid.create(b"theirs")).append(b"+")
        return file.cap

    colleague, device = world.device("Bo"), world.device("Ann")
    cap = await colleague.run(begin(colleague.grid))
    await device.run(write_anew(device.grid))
