"""What goes wrong while a writer still runs 0.6.0. Each test takes from a writer the one rule that 0.6.0 lacks."""

import pytest

from tenfold.client.write import author
from tenfold.errors import TenfoldError
from tenfold.format.history import STEP
from tenfold.protocol.file import keeping
from tests.simulation.splicing import created
from tests.simulation.test_follow import LEDGERS, ROW, following
from tests.simulation.test_open_limits import known
from tests.simulation.world import simulated
from tests.versions.helpers import contents, on_device, settled


@pytest.mark.parametrize("is_old", [False, pytest.param(True, marks=known("0.6.0 sets no section 149"))])
@simulated(converges=False)
async def test_follow_notices_a_whole_save_that_leaves_the_end_in_place(world, monkeypatch, is_old):
    content = LEDGERS["long"]
    file = await created(world, content)
    if is_old:
        monkeypatch.setattr(author, "TAIL_BYTES", len(content))  # Only a longer content's replacement is marked.
    async with following(world, file, 0) as part:
        assert await part() == content
        await file.replace(b"9" + content[1:] + ROW)
        assert isinstance(await part(), TenfoldError)


@pytest.mark.parametrize("is_old", [False, pytest.param(True, marks=known("0.6.0 does not know the flag STEP"))])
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
