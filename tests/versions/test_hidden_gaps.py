"""Earlier versions where a file returns to a content, is saved by renaming, or has been unshared."""

from contextlib import suppress

import pytest

from tenfold.errors import RefusedError
from tests.versions.helpers import later, on_device, settled
from tests.versions.test_gaps import steps
from tests.versions.test_removed_files import read, two_days_old


@pytest.mark.parametrize("size", [0, 100, 4096])
@on_device()
async def test_an_append_that_was_cut_off_again_is_told_of_as_a_gap(world, grid, size):
    file = await grid.create(text := world.random.randbytes(size))
    times = await steps(grid, file.stat(), file.append(b"a line"), file.truncate(size))
    revision = await file.revision(at=times[1], partial=True)
    assert revision.doubt or await revision.read() == text + b"a line"


@pytest.mark.parametrize("days", [2, 0.5])
@pytest.mark.parametrize("by_renaming", [False, True])
@on_device()
async def test_a_burst_of_rewrites_leaves_a_version_from_before_it_however_that_was_saved(
    world, grid, by_renaming, days
):
    async def save():
        await (root / ("tmp" if by_renaming else "f")).put(text := world.random.randbytes(100_000))
        if by_renaming:
            await (root / "tmp").rename(root / "f")
        return text

    root, texts, _ = await two_days_old(world, grid, "f123456", 100_000)
    good = [texts.pop("f"), await save()]
    for _ in range(int(2 / days)):
        await later(world, days)
        good.append(await save())
    await later(world, 23 / 24)
    await (root / "f").put(world.random.randbytes(100_000))
    for _ in range(3):
        for name in texts:
            with suppress(RefusedError):
                await (root / name).put(world.random.randbytes(100_000))
        await settled()
        assert any([await revision.read() in good for revision in await (root / "f").history()]), _
        await later(world, 2 / 24)


@pytest.mark.parametrize("name", ["d", "b"])
@on_device()
async def test_a_restore_leaves_what_has_been_unshared_since_in_its_place(world, grid, name):
    root, texts, before = await two_days_old(world, grid, ["d/a", "b"], 100)
    await (root / name).unshare()
    await root.restore_to(before)
    assert await read(root, texts) == texts
