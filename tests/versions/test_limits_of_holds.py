"""What holds cost members who have met no thief."""

import asyncio

import pytest

from tenfold.errors import RefusedError, TenfoldError
from tests.versions.helpers import later, on_device, settled
from tests.versions.holding import QUOTA
from tests.versions.test_ceiling import TENTH, home
from tests.versions.test_holds import restart_all
from tests.versions.test_removed_files import two_days_old


@on_device(converges=False)
async def test_temporary_files_that_are_removed_to_the_trash_are_never_refused(world, grid):
    root, _ = await home(world, grid, 8)
    for _ in range(8):
        for _ in range(5):
            await (root / "tmp").create(world.random.randbytes(QUOTA // 20))
            await (root / "tmp").remove()
        await settled()
        await later(world, 1, reviewed=False)


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="only a program that has had to make room sweeps early")
@on_device(converges=False)
async def test_one_large_temporary_file_a_day_is_never_refused(world, grid):
    root, _ = await home(world, grid, 8)
    for _ in range(10):
        await (root / "tmp").create(world.random.randbytes(QUOTA // 7))
        await (root / "tmp").remove()
        await settled()
        await later(world, 1, reviewed=False)


@pytest.mark.xfail(strict=True, reason="any write cap opens what is held, and nothing refuses to give one out")
@on_device(converges=False)
async def test_a_write_cap_that_is_given_out_later_opens_nothing_that_was_erased_before(world, grid):
    root, _, before = await two_days_old(world, grid, ["d/secret"], 5000)
    await (root / "d/secret").remove(final=True)
    await (root / "d").forget_history()
    with pytest.raises(TenfoldError):
        await (await (grid.path(await (root / "d").cap()) / "secret").revision(at=before)).read()


@on_device(converges=False)
async def test_a_hold_that_is_on_the_shelf_and_still_in_the_log_is_charged_once_after_a_restart(world, grid):
    root, texts = await home(world, grid, 4)
    for name in texts:
        await (root / name).put(world.random.randbytes(TENTH))
        await (root / name).forget_history()
    await asyncio.sleep(2)
    held_bytes = (await grid.usage()).held_bytes
    await restart_all(world, power=False)
    assert (await grid.usage()).held_bytes == pytest.approx(held_bytes, rel=0.05)
