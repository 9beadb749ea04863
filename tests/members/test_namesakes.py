"""What has had a name is not lost to, nor shown to the sharers of, what has it next."""

from contextlib import suppress

import msgspec
import pytest

from tenfold.client.directory.entry import Entry
from tenfold.errors import BadInputError, RefusedError, UnavailableError
from tests.members.household import Household
from tests.members.test_skipping_the_trash import one_program


@pytest.mark.parametrize("source", ["", "new", "d/new"], ids=["create", "rename", "move"])
async def test_a_file_that_is_replaced_without_its_caps_goes_to_the_trash(source):
    home = await Household.make("mkdir d", "put f first", "save f old", "put new new", "put d/new new")
    cap, path = await home.cap("f"), home.path(grid := home.session(), "f")
    await (home.path(grid, source).rename(path, keep_cap=False) if source else path.create(b"new", replace=True))
    await grid.chores.close()
    assert ((await home.files())["f"], await home.trash(), await home.shown(cap)) == ("new", ["f"], "old")


async def test_a_file_that_its_maker_removes_at_once_comes_back_by_name_but_not_with_its_directory():
    home = await Household.make("mkdir d", "put d/f text")
    await one_program(home, "put d/brief work", "put d/lock", "rm d/brief", "rm d/lock", "rm d/f", "rm d")
    await home.do("restore d")
    assert (await home.files(), await home.trash()) == ({"d/f": "text"}, ["d/brief"])
    await home.do("restore d/brief")
    assert (await home.files())["d/brief"] == "work"


@pytest.mark.parametrize("asked", ["d", "d/e", "d/e/salaries", "d/e/earlier"])
@pytest.mark.parametrize("shared", ["d", "d/e", "link"])
async def test_nothing_is_restored_into_a_newer_directory_that_is_shared(asked, shared):
    home = await Household.make("mkdir d/e", "put d/e/salaries a", "put d/e/earlier b", "rm d/e/earlier", "rm-r d")
    if shared == "link":
        await home.do("mkdir theirs", "ln theirs d")
    else:
        await home.do("mkdir d/e")
        await home.cap(shared)
    error = await home.run(f"restore {asked}")
    assert isinstance(error, BadInputError | RefusedError) and "shared" in str(error) and not await home.files()
    await home.do("mv d newer", f"restore {asked}")
    assert await home.files()


@pytest.mark.parametrize("last", [["rm-r docs"], []])
async def test_restoring_everything_takes_in_earlier_directories_of_the_name(last):
    home = await Household.make("mkdir docs", "put docs/thesis a", "rm-r docs", "mkdir docs", "put docs/scrap b", *last)
    await home.path(grid := home.session(), "docs").restore(everything=True)
    await grid.chores.close()
    assert await home.files() == {"docs/thesis": "a", "docs/scrap": "b"}


@pytest.mark.parametrize("by", ["pointer", "heir"])
async def test_the_cap_of_a_deleted_file_does_not_open_the_next_of_its_name(by):
    home = await Household.make("mkdir d", "put d/note first", "save d/note second")
    cap, grid = await home.cap("d/note"), home.session()
    await grid.path(cap if by == "pointer" else (await home.entries())["d/note"].cap).remove()
    await home.do(*["unshare d"] * (by == "heir"), "save d/note private")
    assert await home.shown(cap) is None


def test_a_name_whose_file_was_deleted_by_its_cap_takes_a_new_one(cli, root, tmp_path):
    (tmp_path / "new").write_text("new")
    for command in "put", "cp":
        cli("rm", str((root / command).create(b"old").cap))
        cli(command, str(tmp_path / "new"), f"{root.cap()}/{command}")
        assert (root / command).open().read() == b"new"
    cli("rm", str((root / "piped").create(b"old").cap))
    cli("put", "-", f"{root.cap()}/piped", stdin=b"new")
    assert (root / "piped").open().read() == b"new"


@pytest.mark.parametrize("kind", ["cap", "read_cap"])
async def test_no_cap_is_handed_out_unless_that_is_noted(kind):
    for steps in range(12):
        home = await Household.make("mkdir d", seed=steps)
        with suppress(UnavailableError):
            await getattr(home.path(home.session(steps=steps), "d"), kind)()
            assert (await home.entries())["d"].given
    assert (await home.entries())["d"].given


async def test_an_alias_is_not_unshared_from_under_a_linked_directory():
    home = await Household.make("alias home .")
    await home.path(grid := home.session(), "team").link(grid.path(await grid.new_directory()))
    await home.do("mkdir team/minutes", "put team/minutes/may text", "alias minutes team/minutes")
    assert "lives under home:" in str(await home.run("unshare minutes:"))
    assert await home.files() == {"team/minutes/may": "text"}


async def test_an_alias_of_either_hard_link_outlasts_an_unsharing():
    home = await Household.make(
        "mkdir d", "put d/ledger a", "save d/ledger b", "alias it d/ledger", "ln d/ledger d/2027"
    )
    await home.do("unshare d")
    assert await home.shown(await home.cap("it:")) == "b"


@pytest.mark.parametrize("wrong", [{"mtime_ns": 1.8e18}, {"mtime_ns": True}])
async def test_a_value_that_could_not_be_read_back_is_not_stored(wrong):
    home = await Household.make("put f text")
    with pytest.raises(BadInputError):
        await home.path(home.session(), "f").set_attributes(**wrong)
    assert await home.files() == {"f": "text"}


async def test_a_float_that_an_earlier_release_has_stored_as_a_time_is_read():
    home = await Household.make("put f text")
    fields = msgspec.msgpack.decode((await home.entries())["f"].pack(home.top)) | {"w": 1.8e18}
    assert Entry.parse("f", msgspec.msgpack.encode(fields), home.top).mtime_ns == 18 * 10**17
