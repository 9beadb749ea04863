"""A removal goes to the trash unless it is certain that nothing is lost."""

import asyncio
import itertools
from functools import partial

import pytest

import tenfold
from tenfold.client.directory.register import Register
from tenfold.client.directory.removal import unlinking
from tenfold.client.directory.renames.asides import Aside
from tenfold.client.directory.trash.trashed import How
from tests.members.household import Household, cut_off


async def one_program(home, *commands):
    """A number is a pause, in seconds."""
    grid = home.session()
    for command in commands:
        if isinstance(command, int):
            home.world.now_s += command
        else:
            await home.perform(grid, command)
    await grid.chores.close()


@pytest.mark.parametrize("appends", [False, True], ids=["last", "before its maker"])
async def test_a_young_file_that_another_device_has_saved_goes_to_the_trash(shared_grid, appends):
    async with tenfold.connect(shared_grid.home) as grid, tenfold.connect(shared_grid.home) as other:
        grid.chores.births.is_recent = lambda *_: True
        root = grid.path((await grid.create(directory=True)).cap)
        journal, minutes = [await (root / name).create(b"a") for name in ("journal", "minutes")]
        await journal.append(b"b")
        await other.file(minutes.cap).append(b"b")
        if appends:
            await minutes.append(b"c")
        for name in "journal", "minutes":
            await unlinking.remove(grid.directory(root.root), name, how=How.SPENT, wait=True)
        assert [one.path for one in await root.trash()] == ["minutes"]


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("text", ["", "mine"])
async def test_what_a_colleague_saves_during_the_removal_of_a_young_file_is_kept(text):
    for steps in itertools.count():
        home = await Household.make(seed=steps)
        await home.perform(grid := home.session(), f"put f {text}")
        await grid.chores.finished()
        cap, grid.steps, grid.awake = (await home.entries())["f"].cap, steps, asyncio.Event()
        removal = asyncio.ensure_future(home.run("rm f", grid))
        while grid.steps >= 0 and not removal.done():
            await asyncio.sleep(0)
        if await home.shown(cap) is None:
            grid.awake.set()
            assert await removal is None and steps > 2
            break
        was_last = removal.done()
        await home.session(member="sam").file(cap).replace(b"theirs")
        grid.awake.set()
        assert await removal is None
        await home.run("restore f")
        assert [*(await home.files()).values()] == ["theirs"]
        if was_last:
            assert text and steps > 2
            break


async def test_a_tree_that_was_set_aside_goes_to_the_trash():
    home = await Household.make("mkdir photos", "put photos/may old")
    await one_program(home, "mv photos 2026", "mkdir photos", "rm-r 2026")
    await home.do("restore 2026")
    assert await home.files() == {"2026/may": "old"}


async def test_a_file_that_was_set_aside_a_while_ago_goes_to_the_trash_with_its_cap():
    home = await Household.make("put report old")
    cap = await home.cap("report")
    await one_program(home, "mv report 2026", "put report new", 20, "rm 2026")
    assert (await home.trash(), await home.shown(cap)) == (["2026"], "old")


@pytest.mark.parametrize(("size", "pause_s"), [(10, 5), (3_000_000, 30)])
async def test_a_save_by_setting_aside_keeps_the_cap_for_as_long_as_the_new_file_may_take(size, pause_s):
    home = await Household.make("put note old")
    cap = await home.cap("note")
    await one_program(home, "mv note note~", f"fill note {size}", pause_s, "rm note~")
    assert (await home.trash(), len(await home.shown(cap))) == ([], size)


@pytest.mark.parametrize("has_pointer", [False, True], ids=["first save", "later save"])
@pytest.mark.parametrize("is_late", [False, True], ids=["before the new file", "after it"])
@pytest.mark.parametrize("editors", ["S", "P", "SP", "PS"])
async def test_what_another_device_saves_to_a_file_that_is_set_aside_is_kept(
    shared_grid, monkeypatch, has_pointer, is_late, editors
):
    """S is Sam's device, and P is the program that saves."""

    async def edit():
        for editor in editors:
            await (sam if editor == "S" else grid).file(cap).append(editor.encode())

    monkeypatch.setattr(Aside, "is_within_a_save", lambda *_: True)
    async with tenfold.connect(shared_grid.home) as sam:
        top = sam.path((await sam.create(directory=True)).cap)
        cap = (await (top / "note").create(b"old")).cap
        if has_pointer:
            await (top / "draft").create(b"old")
            await (top / "draft").rename(top / "note")
        async with tenfold.connect(shared_grid.home) as grid:
            root = grid.path(await top.cap())
            await (root / "note").rename(root / "note~")
            for step in (edit, partial((root / "note").create, b"new"))[:: -1 if is_late else 1]:
                await step()
            await (root / "note~").remove()
        files = {entry.name: await sam.file(entry.cap).read() for entry in await top.entries()}
        assert files.pop("note") == await sam.file(cap).read() == b"new"
    assert [*files.values()] == [b"old" + editors.encode()] * ("S" in editors)


async def test_a_final_removal_of_what_was_set_aside_ends_its_cap():
    home = await Household.make("put note old")
    cap = await home.cap("note")
    await one_program(home, "mv note note~", "put note new", "final note~")
    assert await home.shown(cap) is None


@pytest.mark.parametrize(
    "first",
    [
        ["mkdir old/monday", "ln ledger old/monday/ledger", "rm-r old"],
        [
            "mkdir old",
            "save ledger text",
            "ln ledger old/ledger",
            "mv ledger spare",
            "mv old/ledger ledger",
            "rm spare",
        ],
        ["mkdir d/old", "mv ledger d/f", "ln d/f d/old/x", "rm-r d/old", "unshare d", "mv d/f ledger"],
    ],
    ids=["in a tree", "with a pointer", "unshared"],
)
async def test_the_last_name_in_use_goes_to_the_trash_though_another_lies_there(first):
    home = await Household.make("put ledger text", *first, "rm ledger", "restore ledger")
    assert await home.files() == {"ledger": "text"}


async def test_also_if_that_one_was_the_last_in_use_when_it_went_there():
    home = await Household.make("put f text", "mkdir old", "ln f old/f", "rm-r old", "rm f", "restore old", "rm old/f")
    assert await home.trash() == ["f", "old/f"]


@pytest.mark.usefixtures("no_notices")
@pytest.mark.parametrize("first", [["put old/f text", "ln gone:f f"], ["put f text", "ln f gone:f"]], ids=["out", "in"])
async def test_also_if_the_link_was_made_through_an_alias_of_a_removed_tree(first):
    home = await Household.make("mkdir old", "alias gone old", first[0], "rm-r old", first[1], "rm f")
    assert await home.trash() == ["old", "f"]


async def test_a_link_between_two_aliases_of_their_own_reads_no_other_directory():
    home = await Household.make()
    grid = home.session()
    for alias in "home", "work":
        await grid.aliases.create(alias)
    await grid.chores.close()
    await home.do("mkdir home:unrelated", "put home:f text")
    unrelated, grid = await home.cap("home:unrelated"), home.session()
    assert await home.run("ln home:f work:f", grid) is None
    assert grid.file(unrelated).last_seen is None


async def test_tidying_mends_the_marks_that_an_older_release_left_in_the_trash():
    home = await Household.make("put ledger text", "mkdir old", "ln ledger old/ledger")
    entry = (await home.entries())["old/ledger"]
    await home.do("rm-r old")
    await Register(grid := home.session(), entry).confirm()
    grid.path(home.top)
    await grid.trash.expire_everywhere()
    await home.do("rm ledger")
    assert await home.trash() == ["old", "ledger"]


async def test_so_does_the_last_name_of_a_directory():
    home = await Household.make("mkdir d", "put d/f text", "ln d e", "rm-r d", "rm-r e", "restore e")
    assert await home.files() == {"e/f": "text"}


@pytest.mark.parametrize(
    "command", ["final old", "final old/may/twin", "mv-f old/may/new old/may/twin", "mv-f new old/may/twin"]
)
async def test_a_link_whose_end_was_cut_off_makes_no_other_name_spare(command):
    first = [
        "mkdir old/may",
        "mkdir docs",
        "put docs/f text",
        "ln docs/f old/may/twin",
        "put old/may/new x",
        "put new x",
    ]
    async for home in cut_off(first, command):
        grid, docs = home.session(), home.session().path(home.top.read_cap())
        if (twin := await (docs / "old/may/twin").find()) and await home.shown(twin.cap) == "text":
            continue
        await home.run("rm docs/f", grid)
        home.world.now_s += 60
        await home.entries()
        await home.do("restore docs/f")
        assert (await home.files())["docs/f"] == "text"


@pytest.mark.parametrize("seed", range(20))
async def test_two_names_that_are_removed_for_good_at_once_cause_no_warning(seed, caplog):
    home = await Household.make("mkdir d", "put f text", "ln f d/f", seed=seed)
    cap = await home.cap("f")
    await asyncio.gather(home.do("final f"), home.do("final d/f"))
    assert (await home.shown(cap), caplog.messages) == (None, [])


async def test_a_name_goes_to_the_trash_though_a_colleague_has_linked_its_file():
    for then in ([], ["rm sams/f"], ["final sams/f"]):
        home = await Household.make("mkdir team", "mkdir sams", "put team/f text")
        cap = await home.cap("team/f")
        await home.do("ln team/f sams/f", member="sam")
        await home.do("rm team/f")
        assert await home.trash() == ["team/f"]
        for command in then:
            error = await home.run(command, member="sam")
            assert "hard link in the trash: 'team/f'" in str(error) if "final" in command else not error
        await home.do("restore team/f")
        await home.do("final sams", member="sam")
        assert await home.files() == {"team/f": "text"}
        assert await home.shown(cap) == "text"


@pytest.mark.parametrize(("name", "other"), ["fg", "gf"])
@pytest.mark.parametrize("ending", ["unshare", "final"])
async def test_a_colleague_who_links_and_unlinks_does_not_keep_the_caps_alive(name, other, ending):
    home = await Household.make("put f text")
    cap = await home.cap("f")
    await home.do("ln f g", f"rm {name}", member="sam")
    assert f"hard link in the trash: {name!r}" in str(await home.run(f"{ending} {other}"))
    await home.do("empty .", f"{ending} {other}")
    assert await home.shown(cap) is None
