"""A rename over a file takes effect at one moment, for its name and all of its caps, wherever it is cut off."""

import asyncio
import gc
import itertools

import pytest

import tenfold
from tenfold.client.directory.renames import pointers
from tenfold.errors import OutcomeUnknownError, RefusedError, UnavailableError, UnvouchedError
from tests.members.household import Household, at_each_step, cut_off

GIVEN = ["mkdir d", "put note old", "alias one note"]
TWO_CAPS = [*GIVEN, "put tmp old", "alias two tmp", "mv-f tmp note", "save note old"]
HISTORIES = {
    "first save": GIVEN,
    "later save": [*GIVEN, "save note old"],
    "two caps": TWO_CAPS,
    "a hard link": [*TWO_CAPS, "ln note twin"],
}
SOURCES = ["tmp", "d/tmp"]

each_history = pytest.mark.parametrize("first", HISTORIES.values(), ids=HISTORIES)


@pytest.fixture(autouse=True)
def impatient_rivals(monkeypatch):
    monkeypatch.setattr(pointers, "_PAUSES_S", ())


async def by_read_cap(home):
    """Each name's text. Looking by a read cap finishes nothing."""
    grid, found = home.session(), {}
    async for path, entry in grid.path(home.top.read_cap()).walk():
        if not entry.cap.directory:
            found["/".join(path.names)] = text = await home.shown(entry.cap)
            assert await home.shown(await path.cap()) == text
    return found


async def by_caps(home):
    return {await home.shown(entry.cap) for entry in await home.session().aliases.directory.entries()}


async def assert_nothing_is_left(home):
    home.world.now_s += 10**6
    await home.do("empty .", *(f"final {name}" for name in await home.entries() if "/" not in name), "empty .")
    await (grid := home.session()).directory(home.top).tidy()
    await grid.chores.close()
    assert await by_caps(home) == {None}
    assert not home.world.stored & {*home.world.pointers}
    assert not {home.world.versions[index][0] for index in home.world.stored} & {b"old", b"new", b"old+", b"new+"}


@each_history
@pytest.mark.parametrize("source", SOURCES)
async def test_a_cap_shows_what_its_name_does_after_a_rename_that_died(first, source):
    outcomes = set()
    async for home in cut_off([*first, f"put {source} new"], f"mv-f {source} note"):
        names = await by_read_cap(home)
        outcomes.add(text := names["note"])
        assert (text, names.get(source)) in (("old", "new"), ("new", None))
        assert await by_caps(home) == {text}
        cap = await home.session().aliases.get("one")
        await home.session().file(cap).edit(lambda draft: draft.write(draft.size, b"+"))
        await (grid := home.session()).directory(home.top).tidy()
        await grid.chores.close()
        assert await by_caps(home) == {(await home.files())["note"]} == {text + "+"}
        assert (await home.files()).keys() == names.keys()
        await assert_nothing_is_left(home)
    assert outcomes == {"old", "new"}


@each_history
@pytest.mark.parametrize("source", SOURCES)
async def test_its_error_says_whether_it_may_have_happened(first, source):
    for steps in itertools.count():
        home = await Household.make(*first, f"put {source} new", seed=steps)
        error = await home.run(f"mv-f {source} note", grid := home.session(steps=steps, outage=1))
        assert await by_caps(home) == {text := (await home.files())["note"]}
        assert isinstance(error, OutcomeUnknownError) or text == ("old" if error else "new")
        if grid.steps >= 0:
            return


@each_history
@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize(
    "rival",
    ["save note rival", "final {}", "mv {} aside", "mv note aside", "mv note d/note", "rm note", "ln note link"],
)
async def test_it_and_a_rival_act_as_if_one_came_first(first, source, rival):
    async def result(home, *errors):
        return await home.files(), await by_caps(home), [bool(error) for error in errors]

    first, commands = [*first, f"put {source} new"], [f"mv-f {source} note", rival.format(source)]
    serial = []
    for order in 1, -1:
        home = await Household.make(*first)
        serial.append(await result(home, *[await home.run(command) for command in commands[::order]][::order]))
    async for home, *errors in at_each_step(first, commands[0], lambda home: home.run(commands[1])):
        assert await result(home, *errors) in serial
        await assert_nothing_is_left(home)


@each_history
async def test_a_slow_reader_never_lists_a_draft_that_was_renamed_before_it_began(first):
    for begun, steps in itertools.product(range(16), range(1, 4)):
        home = await Household.make(*first, "put tmp new")
        reader = home.session(steps=steps)
        reader.awake = asyncio.Event()
        async with home.asleep("mv-f tmp note", begun):
            before = await by_read_cap(home)
            listing = asyncio.ensure_future(reader.path(home.top.read_cap()).entries())
            while reader.steps >= 0 and not listing.done():
                await asyncio.sleep(0)
        await home.do("put draft newer", "mv-f draft note")
        reader.awake.set()
        assert {"note"} <= {entry.name for entry in await listing} <= {*before, "d"}


@each_history
async def test_a_save_by_setting_aside_hands_the_caps_on_as_the_old_file_goes(first):
    for steps in itertools.count():
        home = await Household.make(*first, seed=steps)
        grid = home.session()
        for command in "mv note note~", "put note new":
            await home.perform(grid, command)
        await grid.chores.finished()
        grid.steps = steps
        await home.run("rm note~", grid)
        names = await by_read_cap(home)
        assert (names["note"], await by_caps(home)) == ("new", {names.get("note~", "new")})
        await assert_nothing_is_left(home)
        if grid.steps >= 0:
            break
    assert "note~" not in names


@pytest.mark.parametrize("failure", [UnavailableError, UnvouchedError, RefusedError])
async def test_a_pointer_that_cannot_be_turned_still_leads_to_every_later_save(failure):
    async def fail(_):
        raise failure

    home = await Household.make(*GIVEN, "save note second")
    for text in "third", "fourth":
        grid = home.session()
        grid.file(await grid.aliases.get("one")).point = fail
        assert await home.run(f"save note {text}", grid) is None
        assert await by_caps(home) == {text}
    await assert_nothing_is_left(home)


async def test_a_name_whose_file_was_deleted_by_its_cap_can_be_saved_and_keeps_its_pointer():
    home = await Household.make(*GIVEN, "save note second")
    await home.session().file(await home.cap("note")).delete()
    await home.do("save note new")
    assert (await home.files(), await by_caps(home)) == ({"note": "new"}, {"new"})


async def test_many_renames_of_one_session_onto_one_name_all_succeed():
    home = await Household.make(*GIVEN, *(f"put {number} {number}" for number in range(12)))
    grid = home.session()
    await asyncio.gather(*(home.perform(grid, f"mv-f {number} note") for number in range(12)))
    await grid.chores.close()
    assert [*(await home.files()).values()] == [*await by_caps(home)]


async def test_the_last_other_name_of_a_replaced_hard_link_can_be_restored():
    async for home in cut_off([*HISTORIES["a hard link"], "put tmp new"], "mv-f tmp note"):
        if (await by_read_cap(home))["note"] == "new":
            await home.do("rm twin", "put other text", "mv-f other note", "restore twin")
        assert (await home.files())["twin"] == "old"


async def test_a_programs_own_edit_of_what_it_has_set_aside_is_no_conflict_however_many_files_it_opens(shared_grid):
    async with tenfold.connect(shared_grid.home) as grid:
        root = grid.path((await grid.create(directory=True)).cap)
        cap = (await (root / "note").create(b"old")).cap
        await (root / "note").rename(root / "note~")
        await grid.file(cap).append(b"+")
        await (root / "note").create(b"new")
        await grid.chores.finished()
        grid._recent.clear()
        gc.collect()
        await (root / "note~").remove()
        assert [entry.name for entry in await root.entries()] == ["note"]


@pytest.mark.parametrize("source", SOURCES)
async def test_the_same_cap_is_given_out_wherever_the_rename_died(source):
    async for home in cut_off([*GIVEN, f"put {source} new"], f"mv-f {source} note"):
        assert await home.cap("note") == await home.session().aliases.get("one")
