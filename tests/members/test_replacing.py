"""What `tenfold mv -f` replaces goes to the trash."""

import asyncio
import itertools
import os
from contextlib import nullcontext

import pytest

from tenfold.client.directory.moves import replacing
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import BygoneError, OutcomeUnknownError, RefusedError, UnavailableError, UnvouchedError
from tests.members.household import Household, at_each_step, cut_off
from tests.operations.test_cooperative import Member


def test_the_command_keeps_it(shared_grid):
    cli = shared_grid.cli
    top = cli("mkdir").text
    for name in "old", "new":
        cli("put", "-", f"{top}/{name}", stdin=name.encode())
    cli("mv", "-f", f"{top}/new", f"{top}/old")
    cli("mv", f"{top}/old", f"{top}/new")
    cli("trash", "restore", f"{top}/old")
    assert [cli("get", f"{top}/{name}").text for name in ("old", "new")] == ["old", "new"]


@pytest.mark.parametrize("source", ["new", "d/new"])
async def test_it_can_be_restored_wherever_the_move_is_cut_off_and_its_cap_stays_with_the_name(source):
    async for home in cut_off(
        ["mkdir d", "put old text", "alias old old", f"put {source} other"], f"force {source} old"
    ):
        home.world.now_s += 60
        if (await home.files())["old"] == "other":
            await home.do("mv old moved", "restore old")
            assert await home.shown(await home.session().aliases.get("old")) == "other"
        assert (files := await home.files())["old"] == "text"
        await home.do(*(f"final {name}" for name in await home.entries() if "/" not in name), secret=b"")
        home.world.now_s += 10**6
        await (grid := home.session()).directory(home.top).tidy()
        await grid.chores.close()
        await home.do("empty .")
        lists = {home.top.index, trash_cap(home.top).index, grid.aliases.directory.cap.index, grid.trash.lists[0].index}
        assert home.world.stored <= lists
    assert files == {"old": "text", "moved": "other"}


async def test_it_keeps_its_mode_and_its_time():
    home = await Household.make("put old text", "put new other")
    await home.path(home.session(), "old").set_attributes(mode=0o600, mtime_ns=123)
    await home.do("force new old", "mv old new", "restore old")
    info = await home.path(home.session(), "old").info()
    assert (info.entry.mode, info.mtime_ns) == (0o600, 123)


async def test_two_names_of_a_file_may_be_replaced_at_once():
    home = await Household.make("put a text", "ln a b", "put x one", "put y two")
    await asyncio.gather(home.do("force x a"), home.do("force y b"))
    await home.do("mv a x", "restore a")
    assert await home.files() == {"a": "text", "b": "two", "x": "one"}


async def test_a_link_may_have_the_only_key_of_its_file():
    home = await Household.make("put f text", "alias f f", "ln f: link", "put new other")
    await home.do("force new link", "rm link", "restore link", "final link", "restore link")
    assert await home.files() == {"f": "text", "link": "text"}


def test_a_full_quota_neither_prevents_the_move_nor_costs_any_trash(shared_grid):
    member = Member(shared_grid, "mover", quota="1 MB")
    top = member("mkdir").text
    for name, content in ("old", os.urandom(300_000)), ("new", b"other"), ("thesis", os.urandom(600_000)):
        member("put", "-", f"{top}/{name}", stdin=content)
    member("rm", f"{top}/thesis")
    member("mv", "-f", f"{top}/new", f"{top}/old")
    assert (member("ls", top).text, member("get", f"{top}/old").text) == ("old", "other")
    member("trash", "restore", f"{top}/thesis")
    member("mv", f"{top}/old", f"{top}/new")
    member("trash", "restore", f"{top}/old")
    assert len(member("get", f"{top}/old").stdout) == 300_000
    member("append", f"{top}/old", "-", stdin=os.urandom(300_000), code=4)


async def test_a_large_file_can_be_restored():
    home = await Household.make(f"fill old {17 << 20}", "put new other", "force new old", "mv old new", "restore old")
    assert {name: len(content) for name, content in (await home.files()).items()} == {"old": 17 << 20, "new": 5}


async def test_without_room_for_the_copy_nothing_is_replaced_until_the_target_is_removed():
    home = await Household.make("fill old 2000000", "put new other", "fill thesis 1500000", "rm thesis")
    before, home.world.quotas["ann"] = await home.files(), home.world.used_bytes("ann")
    error = await home.run("force new old")
    assert isinstance(error, RefusedError) and "tenfold rm" in str(error) and "over quota" in str(error)
    assert await home.files() == before
    await home.do("rm old", "mv new old")
    assert await home.trash() == ["thesis", "old"]


@pytest.mark.parametrize("kept_by", ["a colleague", "a hard link"])
async def test_a_large_copy_gets_no_overdraft_if_the_move_does_not_pay_it_back(kept_by):
    home = await Household.make("put new other")
    await home.do("fill old 900000", member="bob" if kept_by == "a colleague" else "ann")
    await home.do(*["ln old twin"] * (kept_by == "a hard link"))
    home.world.quotas["ann"] = home.world.used_bytes("ann") + 100_000
    assert isinstance(await home.run("force new old"), RefusedError)
    assert home.world.used_bytes("ann") <= home.world.quotas["ann"]
    assert len((await home.files())["old"]) == 900_000


async def test_nor_if_half_of_it_is_used_already():
    home = await Household.make("put new other", "put old text", "fill thesis 3000000")
    home.world.quotas["ann"] = home.world.used_bytes("ann") - 600_000
    assert isinstance(await home.run("force new old"), RefusedError)
    await home.do("rm old", "mv new old")


async def full_of_trash(kept_by, size):
    home = await Household.make("put new other", "fill thesis 3000000", "rm thesis")
    await home.do(f"fill old {size}", member="bob" if kept_by == "a colleague" else "ann")
    await home.do(*{"a hard link": ["ln old twin"], "a former link": ["ln old twin", "final twin"]}.get(kept_by, []))
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    return home


@pytest.mark.parametrize("kept_by", ["a colleague", "a hard link", "a former link"])
async def test_any_small_file_is_replaced_when_the_quota_is_full_of_trash(kept_by):
    home = await full_of_trash(kept_by, 100_000)
    await home.do("force new old")
    assert (await home.files())["old"] == "other"
    assert await home.trash() == ["thesis", "old"]


@pytest.mark.parametrize(("kept_by", "size"), [("a colleague", 900_000), ("a hard link", 900_000), ("", 2_000_000)])
async def test_a_large_file_is_replaced_only_once_the_trash_has_been_emptied(kept_by, size):
    home = await full_of_trash(kept_by, size)
    assert isinstance(await home.run("force new old"), RefusedError) and await home.trash() == ["thesis"]
    await home.do("empty .", "force new old", "mv old new", "restore old")
    assert len((await home.files())["old"]) == size


async def test_only_the_oldest_scraps_give_way_to_the_copy():
    home = await Household.make("fill old 2000000", "put new other")
    for name in "abc":
        await home.do(f"scrap {name} 1500000")
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    await home.do("force new old")
    assert await home.trash() == ["c", "old"]


async def test_no_copy_gives_way_to_another_of_the_same_command():
    home = await Household.make("put new1 other", "put new2 other", "scrap tmp 2500000")
    await home.do("fill old1 2000000", "fill old2 2000000", member="bob")
    home.world.quotas["ann"], grid = home.world.used_bytes("ann"), home.session()
    await home.perform(grid, "force new1 old1")
    assert isinstance(await home.run("force new2 old2", grid), RefusedError)
    assert await home.trash() == ["old1"]


async def test_large_copies_are_sent_one_at_a_time(monkeypatch):
    """Servers would let each have the same free room, and then refuse the moves."""

    async def slowly(*arguments):
        under_way.append(arguments)
        for _ in range(500):
            await asyncio.sleep(0)
        await send(*arguments)
        assert under_way.pop() is arguments and not under_way

    home = await Household.make("put new1 other", "put new2 other", "fill old1 2000000", "fill old2 2000000")
    grid, under_way, send = home.session(), [], replacing._trash_content
    monkeypatch.setattr(replacing, "_trash_content", slowly)
    await asyncio.gather(*(home.perform(grid, f"force new{n} old{n}") for n in (1, 2)))
    await grid.chores.close()


async def test_the_removed_tree_that_has_the_source_does_not_give_way():
    home = await Household.make("mkdir d", "fill d/new 3000000", "fill old 2000000")
    grid, cap = home.session(), await home.cap("d")
    await home.do("rm-r d")
    home.world.quotas["ann"] = home.world.used_bytes("ann")
    with pytest.raises(RefusedError):
        await replacing.force(grid.path(cap) / "new", home.path(grid, "old"), nullcontext())
    await grid.chores.close()
    assert await home.trash() == ["d"]


@pytest.mark.parametrize("seed", range(10))
async def test_copies_that_are_made_together_leave_half_of_the_overdraft(seed):
    home = await Household.make(*(f"put new{n} other" for n in range(4)), seed=seed)
    await home.do(*(f"fill old{n} 300000" for n in range(4)), member="bob")
    quota = home.world.quotas["ann"] = home.world.used_bytes("ann")
    grid = home.session()
    await asyncio.gather(*(home.run(f"force new{n} old{n}", grid) for n in range(4)))
    assert 300_000 < home.world.used_bytes("ann") - quota <= 1 << 19


async def test_a_later_version_that_is_removed_meanwhile_is_restored_before_the_copy():
    home = await Household.make("put old text", "put new other")
    grid = home.session()
    file = grid.file(await home.cap("old"))
    look = file.look

    async def slowly(function):
        result, file.look = await look(function), look
        await home.do("put old later", "rm old")
        home.world.now_s += 1
        return result

    file.look = slowly
    assert await home.run("force new old", grid) is None
    await home.do("mv old new", "restore old")
    assert await home.files() == {"old": "later", "new": "other"}


@pytest.mark.parametrize("failure", [UnavailableError, BygoneError, UnvouchedError])
async def test_nor_is_a_file_that_cannot_be_read_just_now(failure):
    async def fail(_):
        raise failure

    home = await Household.make("put old text", "put new other")
    grid = home.session()
    grid.file(await home.cap("old")).look = fail
    assert isinstance(await home.run("force new old", grid), failure)
    assert await home.files() == {"old": "text", "new": "other"}


@pytest.mark.parametrize("meanwhile", ["put", "save"])
async def test_what_is_saved_while_the_copy_is_made_is_kept_too(meanwhile):
    home = await Household.make("put old text", "put new other")
    grid, changes = home.session(), [f"{meanwhile} old later"]
    file = grid.file(await home.cap("old"))
    look = file.look

    async def slowly(function):
        stat = await look(function)
        await home.do(*changes)
        changes.clear()
        return stat

    file.look = slowly
    assert await home.run("force new old", grid) is None
    assert await kept(home) == {"later", "other", "text"}


@pytest.mark.parametrize("link", ["link", "d/link"])
@pytest.mark.parametrize("then", [[], ["save f text"]], ids=["plain", "through a pointer"])
async def test_a_link_that_is_moved_onto_its_own_file_just_goes(link, then):
    home = await Household.make("mkdir d", "put f text", "alias f f", f"ln f: {link}", *then, f"force {link} f")
    assert (await home.files(), await home.trash()) == ({"f": "text"}, [])
    assert (await home.entries())["f"].counted


@pytest.mark.parametrize("first", [[], ["put old text"]], ids=["no target yet", "a target"])
@pytest.mark.parametrize("source", ["new", "d/new"])
async def test_a_file_that_takes_the_name_at_any_moment_is_kept(first, source):
    async def rival(home):
        return await home.run("force third old")

    first = ["mkdir d", f"put {source} other", "put third later", *first]
    async for home, error, _ in at_each_step(first, f"force {source} old", rival):
        assert await kept(home) == {"other", "later", *["text"] * (len(first) > 3)}
        assert not error or isinstance(error, OutcomeUnknownError)


async def test_so_is_a_save_to_a_file_that_a_link_replaces():
    first = ["put f other", "alias f f", "ln f: link", "put old text", "alias old old"]
    async for home, _, refused in at_each_step(first, "force link old", lambda home: home.run("put old: later")):
        assert refused or "later" in await kept(home)


async def kept(home):
    items = (await Walk(home.session()).through([Place.of(home.top)])).items
    return {await home.shown(item.entry.cap) for item in items if not item.inside}


@pytest.mark.parametrize("source", ["new", "d/new"])
@pytest.mark.parametrize("is_resumed", [False, True])
async def test_a_save_to_a_file_whose_unsharing_has_stopped_is_kept_too(source, is_resumed):
    for begun in itertools.count(4, 5):
        for steps in itertools.count(0, 3):
            home = await Household.make("mkdir d", "put old text", f"put {source} other", seed=steps)
            async with home.asleep("unshare old", begun) as unsharing:
                if not unsharing.slept:
                    return
                async with home.asleep(f"force {source} old", steps) as move:
                    is_old = (await home.files())["old"] == "text"
                    await home.do(*["put old later"] * is_old)
                    await move.advance(steps % 4 * 5)
                    await unsharing.advance(1000 * is_resumed)
                unsharing.dies_after(0)
            if not is_old:
                break
            assert {"later", "other"} <= await kept(home)
