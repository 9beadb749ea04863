"""Known issues of the rules that no key leaves a share, and that no save lands in a trash."""

import itertools
from contextlib import suppress

import pytest

from tenfold.errors import RefusedError
from tests.members.household import Household, cut_off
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


async def test_a_file_that_was_opened_by_name_takes_no_save_in_the_trash():
    home = await Household.make("put log first")
    grid = home.session()
    file = await home.path(grid, "log").open()
    await home.do("rm log")
    with suppress(RefusedError):
        await file.replace(b"late")
    await grid.chores.close()
    assert await home.shown(file.cap) == "first"


@pytest.mark.parametrize(("removal", "name"), [("rm team/d/f", "d/f"), ("rm-r team/d", "d/new")])
async def test_a_colleagues_upload_fails_if_its_place_in_a_share_is_removed_meanwhile(removal, name):
    home = await Household.make("mkdir team/d", "put team/d/f first", "alias team team")
    grid = home.session(member="sam")
    found = (await home.path(grid, "team:d/f" if name == "d/f" else "team:d").entry()).cap  # As an upload begins.
    await home.do(removal)
    with suppress(RefusedError):
        await (grid.file(found).replace(b"late") if name == "d/f" else (grid.path(found) / "new").put(b"late"))
        await grid.chores.close()
        assert (await home.files()).get(f"team/{name}") == "late"


@known("a removal takes the name first, and posts its notices afterwards")
@pytest.mark.parametrize("removal", ["rm d/f", "rm-r d"])
async def test_a_file_takes_no_save_in_the_trash_after_a_killed_removal(removal):
    for steps in itertools.count():
        home = await Household.make("mkdir d", "put d/f first", seed=steps)
        file = await home.path(sam := home.session(member="sam"), "d/f").open()
        await home.run(removal, remover := home.session(steps=steps))
        reader = home.session().path(home.top.read_cap())  # It cannot finish the removal.
        is_named = ("d", "f") in [path.names async for path, _ in reader.walk()]
        with suppress(RefusedError):
            await file.replace(b"late")
        await sam.chores.close()
        assert await home.shown(file.cap) == ("late" if is_named else "first")
        if remover.steps >= 0:
            break


async def test_a_share_takes_no_save_in_the_trash_after_a_killed_restore():
    async for home in cut_off(("mkdir team", "put team/f first", "alias team team", "rm-r team"), "restore team"):
        if not await home.run("put team:f late", member="sam"):
            assert await home.files() == {"team/f": "late"}


async def test_a_killed_move_out_of_a_share_can_be_repeated_with_room_for_one_copy():
    first = "mkdir team/d", "fill team/d/f 500000", "fill team/d/g 500000", "alias team team"
    async for home in cut_off(first, "mv team/d d"):
        if "team/d" in await home.entries():
            home.world.quotas["ann"] = 2_400_000
            assert await home.run("mv team/d d") is None
