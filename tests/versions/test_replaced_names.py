"""What loses its name to something that cannot take its versions over goes to the trash with them."""

import pytest

from tests.versions.helpers import on_device
from tests.versions.test_removed_files import read, two_days_old


@pytest.mark.parametrize("source", ["tmp", "d/tmp", None])
@on_device()
async def test_a_file_outlasts_a_symlink_that_takes_its_name(world, grid, source):
    root, texts, before = await two_days_old(world, grid, "a", 100)
    await (root / "a").put(b"spoilt")
    await (root / (source or "a")).symlink("elsewhere", replace=True)
    if source:
        await (root / source).rename(root / "a")
    assert [one.path for one in await root.trash()] == ["a"]
    await root.restore_to(before)
    assert await read(root, texts) == texts


@on_device()
async def test_an_emptied_directory_outlasts_another_that_takes_its_name(world, grid):
    root, texts, before = await two_days_old(world, grid, ["d/a"], 100)
    await (root / "d/a").rename(root / "b")
    await (root / "new").mkdir()
    await (root / "new").rename(root / "d")
    await root.restore_to(before)
    assert await read(root, texts) == texts
