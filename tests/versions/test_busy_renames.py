"""A file that is saved more often than daily must also keep a version from before a burst of rewrites."""

from contextlib import suppress

import pytest

from tenfold.errors import RefusedError
from tests.versions.helpers import later, on_device, settled
from tests.versions.test_removed_files import two_days_old


@pytest.mark.parametrize(
    "ways", ["put put", "put rename", "rename rename", "rename put", "rename rename rename rename", "put put put put"]
)
@on_device()
async def test_a_burst_leaves_an_earlier_version_of_a_file_that_was_saved_twice_yesterday(world, grid, ways):
    root, texts, _ = await two_days_old(world, grid, "f123456", 100_000)
    good = [texts.pop("f")]
    for way, hours in zip(ways.split(), (20, 20, 0.5, 23)[-len(ways.split()) :], strict=True):
        good.append(world.random.randbytes(100_000))
        await (root / ("tmp" if way == "rename" else "f")).put(good[-1])
        if way == "rename":
            await (root / "tmp").rename(root / "f")
        await later(world, hours / 24)
    await (root / "f").put(world.random.randbytes(100_000))
    for _ in range(3):
        for name in texts:
            with suppress(RefusedError):
                await (root / name).put(world.random.randbytes(100_000))
        await settled()
        if not any([await revision.read() in good for revision in await (root / "f").history()]):
            pytest.fail("nothing is left from before the burst")
        await later(world, 2 / 24)
