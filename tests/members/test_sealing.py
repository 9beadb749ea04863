"""While a tree is being unshared, nothing with old caps can be moved to where the unsharing has already been."""

import errno
import itertools

import pytest

from tenfold.client.directory.errors import SealedError
from tenfold.client.directory.unshare import sealing
from tenfold.errors import DeletedError, OutcomeUnknownError
from tenfold.format.sections import Tag
from tests.members.household import Household, cut_off


async def moved(home, *commands):
    """Whether they all took effect. Only a seal may stop one."""
    try:
        await home.do(*commands)
    except SealedError:
        return False
    return True


async def until_fresh(home, unsharing, name):
    path = home.session().path(home.top.read_cap()) / name
    old = (await path.entry()).cap
    while (await path.entry()).cap == old:
        await unsharing.advance(1)


@pytest.mark.parametrize(
    ("moves", "path"),
    [
        (["mv d/a/b/f d/f"], "d/f"),
        (["mv d/a/b d/b"], "d/b/f"),
        (["mkdir d/new/deep", "mv d/a/b/f d/new/deep/f"], "d/new/deep/f"),
        (["ln d/a/b/f d/f", "final d/a/b/f"], "d/f"),
        (["mv d/a/b/f d/f", "save d/f text"], "d/f"),
        (["put d/f other", "mv-f d/a/b/f d/f"], "d/f"),
        (["mv d/a/b/f d/f", "rm d/f"], "d/f"),
        (["mv d/a/b/f d/a/b/g"], "d/a/b/g"),
        (["rm d/a/b/f"], "d/a/b/f"),
    ],
)
@pytest.mark.parametrize("is_young", [False, True])
async def test_a_file_that_is_moved_up_meanwhile_loses_its_caps_too(moves, path, is_young):
    for steps in itertools.count(0, 3):
        home = await Household.make("mkdir d/a/b", *["put d/a/b/f text"] * (not is_young), seed=steps)
        shared = home.session().directory((await home.cap("d/a/b")).read_cap())
        cap = None if is_young else (await shared.get("f")).cap
        async with home.asleep("unshare d", steps) as unsharing:
            if not unsharing.slept:
                break
            try:
                await home.do(*["put d/a/b/f text"] * is_young)
                cap = cap or (await shared.get("f")).cap
            except DeletedError:
                break
            for move in moves:
                if refused := await home.run(move):
                    break
        assert not (refused and unsharing.error)
        if not unsharing.error:
            await home.run(f"restore {path}")
            assert (await home.shown(cap), (await home.files())["d/a/b/f" if refused else path]) == (None, "text")


@pytest.mark.parametrize(
    "arrival",
    [
        ["put d/a/b/g text", "mv d/a/b/g d/a/b/f"],
        ["put d/a/g text", "mv d/a/g d/a/b/f"],
        ["mkdir d/a/b/c", "put d/a/b/c/g text", "mv d/a/b/c/g d/a/b/f"],
        ["put g text", "mv g d/a/b/f"],
    ],
)
async def test_so_does_one_that_passes_through_an_old_directory(arrival):
    paths = set()
    for steps in itertools.count(0, 3):
        home = await Household.make("mkdir d/a/b", seed=steps)
        above = home.session().directory((await home.cap("d/a")).read_cap())
        async with home.asleep("unshare d", steps) as unsharing:
            try:
                await above.get("b")
            except DeletedError:
                break
            await home.do(*arrival)
            cap = (await home.session().directory((await above.get("b")).cap).get("f")).cap
            paths.add(path := "d/f" if await moved(home, "mv d/a/b/f d/f") else "d/a/b/f")
        assert (unsharing.error, await home.shown(cap), await home.files()) == (None, None, {path: "text"})
    assert len(paths) == 2


async def test_a_file_that_was_made_in_a_directory_that_is_gone_again_loses_its_caps():
    for steps in itertools.count(0, 3):
        home = await Household.make("mkdir d/a/b", seed=steps)
        shared = home.session().path((await home.cap("d/a/b")).read_cap())
        async with home.asleep("unshare d", steps) as unsharing:
            try:
                await home.do("mkdir d/a/b/stage", "put d/a/b/stage/f text")
                cap = (await (shared / "stage/f").entry()).cap
            except DeletedError:
                break
            await moved(home, "mv d/a/b/stage/f d/f", "rm d/a/b/stage")
        assert (unsharing.error, await home.shown(cap), [*(await home.files()).values()]) == (None, None, ["text"])


@pytest.mark.parametrize("move", ["mv d/a/f d/f", "mv-f d/a/f d/g", "ln d/a/f d/f"])
async def test_a_move_that_began_before_the_seal_does_not_slip_through(move):
    for begun, steps in itertools.product(range(0, 36, 2), range(0, 48, 8)):
        home = await Household.make("mkdir d/a", "put d/a/f text", "put d/g other")
        cap = await home.cap("d/a/f")
        async with home.asleep("unshare d", 0) as unsharing, home.asleep(move, begun):
            await until_fresh(home, unsharing, "d")
            await unsharing.advance(steps)
        assert "text" in (await home.files()).values()
        assert unsharing.error or await home.shown(cap) is None


@pytest.mark.parametrize("command", ["mv d/f", "ln d/f", "mv d/e", "ln d/e", "ln f:"])
async def test_a_fresh_key_is_not_shown_in_a_directory_that_old_caps_still_read(command):
    home = await Household.make("mkdir d/a/b/c", "mkdir d/e", "put d/f text", "alias f d/f")
    former = home.session().directory((await home.cap("d/a/b/c")).read_cap())
    async with home.asleep("unshare d", 0) as unsharing:
        await until_fresh(home, unsharing, "d/a/b")
        before = await former.file.stat()
        is_shown = await moved(home, f"{command} d/a/b/c/x")
        assert is_shown == (command == "ln f:") == (await former.file.stat() != before)
    assert bool(unsharing.error) == is_shown


@pytest.mark.parametrize("arrival", [["put m{} mail"], ["mkdir m{}", "put m{}/f mail"]])
@pytest.mark.parametrize("every", [16, 20])
async def test_it_ends_though_mail_or_whole_folders_go_on_arriving(arrival, every):
    home = await Household.make("mkdir d/a", "mkdir d/b")
    async with home.asleep("unshare d", 0) as unsharing:
        for count in range(200):
            await moved(home, *(line.format(count) for line in arrival), f"mv m{count} d/{'ab'[count % 2]}/m{count}")
            if await unsharing.advance(every):
                break
    assert not unsharing.error and count < 199 and len(await home.files()) == count + 1


async def test_every_directory_is_open_afterwards_even_one_that_was_made_meanwhile():
    home = await Household.make("mkdir d/a", "put f text")
    async with home.asleep("unshare d", 0) as unsharing:
        await until_fresh(home, unsharing, "d/a")
        await home.do("mkdir d/new")
        assert (await home.run("mv f d/new/f")).errno == errno.EBUSY
    await home.do("mv f d/new/f", "mv d/new/f d/a/f", "ln d/a/f d/f")
    assert not unsharing.error
    assert not any([await sealing.seal_of(home.session(), await home.cap(name)) for name in ("d/a", "d/new", "d")])


async def test_after_a_kill_the_tree_is_opened_by_a_repeat():
    refusals = 0
    async for home in cut_off(["mkdir d/a", "put f text", "put g more"], "unshare d"):
        refusals += not await moved(home, "mv f d/f")
        await home.do("unshare d", "mv g d/g", "mv d/g d/a/g")
    assert refusals


async def test_or_once_another_session_has_freed_the_seal():
    async for home in cut_off(["mkdir d/a", "put f text"], "unshare d"):
        home.world.now_s += 1000
        await home.session().directory(home.top).tidy()
        await home.do("mv f d/f", "mv d/f d/a/f")


async def test_an_unsharing_that_fails_leaves_the_tree_open():
    home = await Household.make("mkdir d", "fill d/film 2000000", "put f text")
    home.world.quotas["ann"] = 3_000_000
    assert await home.run("unshare d")
    await home.do("mv f d/f")


async def test_a_restore_is_never_refused_and_the_unsharing_then_asks_for_a_repeat():
    first, repeats = ["mkdir d/a", "put d/f text", "alias f d/f", "rm d/f"], 0
    for steps in itertools.count():
        home = await Household.make(*first, seed=steps)
        cap = await home.session().aliases.get("f")
        async with home.asleep("unshare d", steps) as unsharing:
            if not unsharing.slept:
                break
            await home.do("restore d/f")
        if unsharing.error:
            repeats += isinstance(unsharing.error, OutcomeUnknownError)
            await home.do("unshare d")
        assert (await home.shown(cap), await home.files()) == (None, {"d/f": "text"})
    assert repeats


async def test_unsharing_a_finished_part_meanwhile_opens_no_way_in():
    home = await Household.make("mkdir d/done", "mkdir d/a/b/c", "put d/a/b/c/f text")
    cap = await home.cap("d/a/b/c/f")
    async with home.asleep("unshare d", 0) as unsharing:
        await until_fresh(home, unsharing, "d/a/b")
        await home.do("unshare d/done", "mv d/a/b/c/f d/done/f")
    assert isinstance(unsharing.error, OutcomeUnknownError)
    await home.do("unshare d")
    assert await home.shown(cap) is None


async def test_a_seal_that_a_former_writer_has_forged_neither_stays_nor_deletes_a_file():
    async def forge(draft):
        draft.sections[Tag.SEAL] = sealing.Seal(victim.body).section_for(cap)

    home = await Household.make("mkdir d", "put d/g more", "put f text")
    cap, victim, grid = await home.cap("d"), await home.cap("f"), home.session(member="sam")
    await grid.file(sealing.Seal(victim.body).cap).create(b"", None, new_key=True)
    await grid.file(cap).edit(forge)
    assert not await moved(home, "mv f d/f")
    await home.do("unshare d", "mv f d/f")
    assert await home.files() == {"d/f": "text", "d/g": "more"}
