"""An unsharing cannot take back a link that leads out of its tree, so the member chooses what becomes of it."""

import itertools

import pytest

from tenfold.client.directory.unshare.outward_links import OutwardLinksError
from tenfold.errors import BadInputError, NotFoundError, TenfoldError
from tests.members.household import Household

LINKED = "mkdir d/sub", "put d/inner text", "alias inner d/inner", "ln inner: d/shortcut", "put f text", "alias f f"
LINKED += ("ln f: d/sub/f",)


async def unshare(home, links, grid=None):
    grid = grid or home.session()
    try:
        await home.path(grid, "d").unshare(links=links)
    finally:
        await grid.chores.close()


async def make_a_link_of(home, directory, name):
    holder = home.session(member="sam").directory(directory)
    await holder.edit(lambda rows: rows.swap(name, lambda entry: entry.but(owned=False)))


async def test_without_a_choice_it_is_refused_before_anything_changes():
    home = await Household.make(*LINKED)
    before, error = await home.entries(), await home.run("unshare d")
    assert isinstance(error, OutwardLinksError) and "work: 'sub/f';" in str(error)
    with pytest.raises(BadInputError):
        await unshare(home, "drop")
    assert await home.entries() == before
    await home.do("rm d/sub/f", "unshare d")


async def test_links_that_are_kept_are_named(caplog):
    home = await Household.make(*LINKED)
    caplog.clear()
    await unshare(home, "keep")
    assert caplog.messages == ["these links lead out of the tree, and their caps still work: 'sub/f'"]
    await home.do("put d/sub/f later")
    assert (await home.files())["f"] == "later"


async def test_a_link_that_is_dead_or_only_reads_needs_no_choice():
    home = await Household.make(*LINKED, "put g more", "final f")
    await home.path(grid := home.session(), "d/g").link(grid.path((await home.cap("g")).read_cap()))
    await home.do("unshare d")


async def test_unsharing_takes_back_the_cap_of_a_file_whose_entry_a_writer_has_changed():
    home = await Household.make("mkdir d", "put d/f text")
    cap = await home.cap("d/f")
    await make_a_link_of(home, await home.cap("d"), "f")
    assert isinstance(await home.run("unshare d"), OutwardLinksError)
    await unshare(home, "copy")
    assert await home.files() == {"d/f": "text"}
    await home.do("put d/f private")
    assert await home.shown(cap) == "text"


async def test_nor_can_the_writer_do_that_unnoticed_while_it_runs():
    for steps in itertools.count():
        home = await Household.make("mkdir d/a", "put d/a/f text", seed=steps)
        old = await home.cap("d/a")
        async with home.asleep("unshare d", steps) as unsharing:
            try:
                await make_a_link_of(home, old, "f")
            except NotFoundError:
                break
        assert "'a/f'" in str(unsharing.error)
    assert steps > 10


async def test_a_hard_link_that_lay_in_the_trash_comes_back_as_a_file_of_its_own():
    home = await Household.make("mkdir d/sub", "put f text", "ln f d/sub/f", "rm d/sub/f", "unshare d")
    await home.do("restore d/sub/f")
    assert await home.files() == {"f": "text", "d/sub/f": "text"}
    await home.do("put d/sub/f secret")
    assert await home.files() == {"f": "text", "d/sub/f": "secret"}


@pytest.mark.parametrize("planted", [["ln f: d/sub/f", "rm d/sub/f"], ["ln f: d/sub/f", "rm-r d/sub"]])
async def test_such_a_link_that_lay_in_the_trash_only_reads_afterwards(planted, caplog):
    home = await Household.make("mkdir d/sub", "put f text", "alias f f", *planted, "unshare d", "restore d/sub/f")
    assert "now only read: 'sub/f'" in caplog.text and await home.shown(await home.cap("d/sub/f")) == "text"
    assert await home.cap("d/sub/f") == (await home.cap("f")).read_cap()


TREE = "mkdir d", "put d/own mine", "mkdir other/sub", "put other/sub/f text", "put far more", "alias other other"
TREE += "alias far far", "alias d d", "ln other: d/other", "ln far: other/far", "ln other: other/sub/up"


async def test_a_linked_tree_is_copied_with_all_that_its_own_links_lead_to():
    home = await Household.make(*TREE)
    await home.path(home.session(), "other/sub/f").set_attributes(mode=0o600, mtime_ns=12345)
    await unshare(home, "copy")
    grid = home.session()
    entry = await home.path(grid, "d/other/sub/f").entry()
    assert (entry.mode, entry.modified_ns(await grid.file(entry.cap).stat())) == (0o600, 12345)
    assert await home.shown(await home.cap("d/other/far")) == "more"
    await home.do("put d/other/sub/up/sub/f private", "put d/other/far private", "unshare d")
    files = await home.files()
    assert [files[name] for name in ("other/sub/f", "far", "d/other/sub/f")] == ["text", "more", "private"]


async def test_so_is_a_link_to_a_directory_above_the_tree():
    home = await Household.make("mkdir d", "put d/own mine", "put f text")
    await home.path(grid := home.session(), "d/up").link(grid.path(home.top))
    await unshare(home, "copy")
    await home.do("put d/up/f private", "put d/up/d/own changed")
    files = await home.files()
    assert (files["f"], files["d/own"]) == ("text", "changed")


async def test_a_copy_that_is_cut_off_leaves_the_link_and_can_be_repeated():
    for steps in itertools.count(0, 2):
        home = await Household.make(*TREE, seed=steps)
        try:
            await unshare(home, "copy", home.session(steps=steps))
            break
        except TenfoldError:
            assert await home.shown(await home.cap("d/other/sub/f")) == "text"
        await unshare(home, "copy")
        await home.do("put d/other/sub/f private")
        assert await home.shown(await home.cap("other/sub/f")) == "text"
