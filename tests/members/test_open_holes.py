"""Known issues: the ways in which a key still outlives its share, or a save still lands in a trash."""

from contextlib import suppress

import pytest

from tenfold.errors import RefusedError
from tests.members.household import Household
from tests.versions.helpers import moment, on_device, tree


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def kept_by_sam(home, name):
    """The cap that a reader of the directory `shared` finds in it."""
    return (await (home.session(member="sam").path((await home.cap("shared")).read_cap()) / name).entry()).cap


@known("a hard link is the same file, and losing a name gives it no new keys")
async def test_a_file_that_leaves_a_share_by_ln_and_rm_is_closed_to_it():
    home = await Household.make("mkdir shared", "put shared/wages blank")
    kept = await kept_by_sam(home, "wages")
    await home.do("ln shared/wages wages", "rm shared/wages", "put wages secret")
    assert await home.shown(kept) != "secret"


@known("a restore moves an unchanged file back with its keys")
@on_device()
async def test_a_file_that_a_restore_takes_out_of_a_share_is_closed_to_it(world, grid):
    root = await tree(grid, "wages", "shared/notice")
    then = await moment(grid)
    await (root / "wages").rename(root / "shared/wages")
    kept = (await (grid.path(await (root / "shared").read_cap()) / "wages").entry()).cap
    await root.restore_to(then)
    await (root / "wages").put(b"secret")
    assert await grid.file(kept).read() != b"secret"


@known("the replaced file points at the other one for good, whatever name that has")
async def test_a_cap_stops_opening_a_file_that_was_renamed_over_its_own_and_back():
    home = await Household.make("put notice text", "put wages blank")
    kept = (await home.cap("notice")).read_cap()
    await home.do("force wages notice", "mv notice wages", "put wages secret")
    assert await home.shown(kept) != "secret"


@known("only what a handed-out cap leads to is told of its removal")
async def test_a_file_that_was_opened_by_name_takes_no_save_in_the_trash():
    home = await Household.make("put log first")
    grid = home.session()
    file = await home.path(grid, "log").open()
    await home.do("rm log")
    with suppress(RefusedError):
        await file.replace(b"late")
    await grid.chores.close()
    assert await home.shown(file.cap) == "first"
