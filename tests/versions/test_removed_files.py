"""Removed files outlast the saves that want their room, and a restore brings them back at a full quota."""

import asyncio
import os
from contextlib import nullcontext, suppress
from datetime import UTC, datetime

import pytest

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import HIDDEN, State
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.fingerprints import stamps_under
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import ConflictError, DeletedError, RefusedError
from tenfold.peers.kept import Lists
from tenfold.protocol.file import accounting
from tests.operations.test_cooperative import Member
from tests.versions.helpers import kept_bytes, later, moment, on_device, settled, tree
from tests.versions.holding import days_ago, reviewed
from tests.versions.test_keeping import publish

SIZE = 220_000


async def two_days_old(world, grid, names, size=SIZE, pause_s=5):
    """A home with those files under a quota of 1 MB, what they hold, and a time at which they did."""
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})
    grid = Grid(grid.peers, None, b"secret")
    await grid.aliases.create("home")
    root, texts = grid.path("home:"), {name: world.random.randbytes(size) for name in names}
    await (root / "d").mkdir()
    for name, text in texts.items():
        await (root / name).create(text)
    await later(world, 2, reviewed=False)
    before = await moment(grid)
    await asyncio.sleep(pause_s)  # Holders count in whole seconds.
    return root, texts, before


async def read(root, names):
    return {name: await (await (root / name).open()).read() for name in names}


async def extort(world, root, names, size=SIZE, into=""):
    """Saves each under a new name and removes it, and goes on when it is refused. Returns how often that was."""
    refused = 0
    for name in names:
        try:
            await (root / f"{into}{name}.locked").create(world.random.randbytes(size))
        except RefusedError:
            refused += 1
        await (root / name).remove()
    return refused


@pytest.mark.parametrize("first", ["nothing", "edit", "rename"])
@on_device()
async def test_yesterdays_files_outlast_ransomware_that_saves_under_new_names(world, grid, first):
    root, texts, before = await two_days_old(world, grid, "abc")
    if first == "edit":
        await (await (root / "a").open()).write(0, b"spoilt")
    elif first == "rename":
        await (root / "tmp").create(world.random.randbytes(SIZE))
        await (root / "tmp").rename(root / "a")
        await settled()
    assert await extort(world, root, texts) == 2
    await settled()
    changes = {(change.action, change.path[-1]) for change in await root.restore_to(before)}
    assert changes == {("undelete", "a"), ("undelete", "b"), ("undelete", "c"), ("trash", "d")} | (
        {("revert", "a")} if first != "nothing" else set()
    )
    assert await read(root, texts) == texts


@on_device()
async def test_ransomware_is_undone_at_once_to_the_moment_before_it_began(world, grid):
    root, texts, before = await two_days_old(world, grid, "abc", pause_s=0)
    await extort(world, root, texts)
    await root.restore_to(before)
    assert await read(root, texts) == texts


@on_device()
async def test_the_burst_is_refused_once_the_quota_is_full(world, grid):
    root, texts, before = await two_days_old(world, grid, "abcefgh", 105_000)
    with pytest.raises(RefusedError, match=r"over quota.*tenfold trash empty"):
        for name in texts:
            await (root / name).remove()
            await (root / f"{name}.locked").create(world.random.randbytes(125_000))
    await settled()
    assert {change.action for change in await root.restore_to(before)} == {"undelete", "trash"}
    assert await read(root, texts) == texts


@on_device()
async def test_no_scrap_gives_way_to_a_rewrite_that_a_full_history_refuses(world, grid):
    root, _, _ = await two_days_old(world, grid, "abc")
    await (root / "draft").create(world.random.randbytes(SIZE))
    await (root / "draft").remove()
    for name in "ab":
        await (root / name).put(world.random.randbytes(SIZE))
    await settled()
    with pytest.raises(RefusedError, match="history is full"):
        await (root / "c").put(world.random.randbytes(SIZE + 100_000))
    assert [one.path for one in await root.trash()] == ["draft"]


@on_device()
async def test_yesterdays_files_stay_in_the_trash_for_a_save_that_needs_them_all(world, grid):
    root, _, _ = await two_days_old(world, grid, "a")
    await (root / "b").create(world.random.randbytes(600_000))
    await later(world, 2, reviewed=False)
    for name in "ab":
        await (root / name).remove()
    with pytest.raises(RefusedError):
        await (root / "new").create(world.random.randbytes(4 * SIZE))
    assert len(await root.trash()) == 2


@pytest.mark.parametrize("has_junk", [False, True])
@on_device()
async def test_at_the_ceiling_only_todays_scraps_give_way(world, grid, has_junk):
    root, _, _ = await two_days_old(world, grid, "ab", 400_000)
    await (root / "a").remove()
    await later(world, 2, reviewed=False)
    await (root / "b").put(world.random.randbytes(400_000))
    await (root / "junk").create(world.random.randbytes(150_000))
    if has_junk:
        await (root / "junk").remove()
        await (root / "new").create(world.random.randbytes(120_000))
    else:
        with pytest.raises(RefusedError, match="tenfold trash empty"):
            await (root / "new").create(world.random.randbytes(150_000))
    assert [one.path for one in await root.trash()] == ["a"]


async def check_erased(world, grid, files):
    """At once no history is listed, and nothing is left once the holds have ended."""
    for file in files:
        await (lists := Lists(grid.peers, file.cap.index)).ask_all(lists.holders.servers)
        assert lists.has_all and not lists.offers
    await later(world, 8, reviewed=False)
    await reviewed(world)
    assert not any(server.server.store.archive.card(file.cap.index) for server in world.servers for file in files)


async def fill_quota(path):
    """To the last few bytes."""
    file = await path.create(b"")
    await settled()
    for bits in range(19, 3, -1):
        with suppress(RefusedError):
            await file.append(b"x" * (1 << bits))
    await settled()


@pytest.mark.parametrize("into", ["", "new/"])
@on_device()
async def test_a_restore_at_a_full_quota_leaves_what_was_added_in_the_trash(world, grid, into):
    root, texts, before = await two_days_old(world, grid, "abcefgh", 105_000)
    if into:
        await (root / "new").mkdir()
        await (root / "h").rename(root / "new/h")
    for name in "abce":
        await (root / name).remove(final=True)
        await (root / f"{into}{name}.locked").create(world.random.randbytes(100_000))
    await settled()
    await fill_quota(root / f"{into}note")
    await root.restore_to(before)
    assert await read(root, texts) == texts
    assert sum(one.size for one in await root.trash()) > 500_000


@pytest.mark.parametrize("more", [0, 12], ids=["one", "more than the overdraft covers"])
@on_device()
async def test_a_restore_at_a_full_quota_makes_a_directory_before_what_was_added_can_go(world, grid, more, monkeypatch):
    root, texts, before = await two_days_old(world, grid, ["d/a", "b"])
    if more:
        monkeypatch.setattr(accounting, "OVERDRAFT_BYTES", 40_000)
        for number in range(more):
            await (root / f"d/{number}").mkdir()
        before = await moment(root.grid)
    await (root / "new").mkdir()
    await (root / "d/a").rename(root / "new/a")
    await root.grid.aliases.create("away")
    await (root / "d").rename(root.grid.path("away:d"))
    await fill_quota(root / "new/note")
    await root.restore_to(before)
    assert await read(root, texts) == texts
    assert [entry.name for entry in await root.entries()] == ["b", "d"]
    assert len(await (root / "d").entries()) == 1 + more


@on_device()
async def test_what_a_restore_needs_does_not_give_way_to_it(world, grid):
    """No hold covers a file of today, so it would be gone for good."""
    root, texts, _ = await two_days_old(world, grid, "a")
    texts["z"] = world.random.randbytes(SIZE)
    await (root / "z").create(texts["z"])
    await asyncio.sleep(600)
    before = await moment(root.grid)
    await asyncio.sleep(5)
    await root.grid.aliases.create("away")
    await (root / "d").rename(root.grid.path("away:d"))  # Making it again needs room before "z" is back.
    await (root / "a").remove(final=True)
    await (root / "locked").create(world.random.randbytes(3 * SIZE))
    await (root / "z").remove()
    await settled()
    await fill_quota(root / "note")
    await root.restore_to(before)
    assert await read(root, texts) == texts


async def begin_giving_way(directory):
    """As release 0.8.0 did with the only entry of a trash, before it deleted the file and kept its history."""

    async def begin(rows):
        await rows.set(entry.name, None)
        name = f"{entry.name}{HIDDEN}history00c0de"
        await rows.set(name, entry.but(name=name, state=State.DISCARDED))

    await directory.grid.chores.finished()
    trash = Table(directory.grid, trash_cap((await directory.entry()).write_cap))
    (entry,) = (await trash.listing()).entries
    assert entry.trash.fingerprint
    await trash.edit(begin)
    return directory.grid.file(entry.write_cap)


@pytest.mark.parametrize("is_renamed", [False, True], ids=["plain", "saved by renaming"])
@pytest.mark.parametrize("how", ["empty", "forget", "final", "expiry"])
@on_device()
async def test_a_file_that_gave_way_into_history_in_0_8_0_can_still_be_read_and_erased(world, grid, how, is_renamed):
    root, texts, before = await two_days_old(world, grid, ["d/a", "d/b"], 420_000)
    files = [file := await (root / "d/a").open()]
    if is_renamed:
        await file.replace(b"a draft")
        for text in b"another", texts["d/a"]:
            files.append(file := await (root / "d/tmp").create(text))
            await (root / "d/tmp").rename(root / "d/a")
        await settled()
        await later(world, 9)
        before = await moment(grid)
    await (root / "d/a").remove()
    await (await begin_giving_way(root / "d")).delete(itself=True, keep_history=True)
    await root.grid.directory(trash_cap((await (root / "d").entry()).write_cap)).tidy()
    await (root / "new").create(world.random.randbytes(420_000))
    await settled()
    assert not await root.trash()
    assert await (await file.past.at(int(before.timestamp() * 10**6), if_replaced=True)).read() == texts["d/a"]
    if how == "expiry":
        await later(world, 31)
    elif how == "final":
        await (root / "d").remove(recursive=True, final=True)
    else:
        await (root.empty_trash if how == "empty" else root.forget_history)()
    await asyncio.sleep(2)
    await check_erased(world, grid, files)


@pytest.mark.parametrize("then", ["restore", "empty", "wait"])
@pytest.mark.parametrize("removed", ["d", "d/a"], ids=["a tree", "a file"])
@on_device()
async def test_a_large_removal_stays_in_the_trash_until_that_is_emptied_or_a_week_is_over(world, grid, removed, then):
    root, texts, before = await two_days_old(world, grid, ["d/a"], 700_000)
    await (root / removed).remove(recursive=True)
    await (root / "junk").create(world.random.randbytes(SIZE))
    await (root / "junk").remove()
    with pytest.raises(RefusedError, match="tenfold trash empty"):
        await (root / "new").create(world.random.randbytes(600_000))
    assert [one.path for one in await root.trash()] == [removed, "junk"]
    await (root / "small").create(world.random.randbytes(SIZE))
    assert [one.path for one in await root.trash()] == [removed]
    await root.grid.chores.finished()
    if then == "restore":
        await root.restore_to(before)
        assert await read(root, texts) == texts
    else:
        if then == "wait":
            await later(world, 7.01, reviewed=False)
        await (root.empty_trash() if then == "empty" else root.grid.trash.expire_early())
        await (root / "new").create(world.random.randbytes(400_000))  # What was removed is held.
        await later(world, 8, reviewed=False)
        await reviewed(world)
        assert all(kept_bytes(server) < 100_000 for server in world.servers)


@on_device()
async def test_a_session_of_0_8_0_that_sleeps_before_deleting_is_overtaken(world, grid):
    async def check_and_sleep(draft):
        if asleep.is_set():
            raise ConflictError("its row has been called off")
        asleep.set()
        await woken.wait()

    root, texts, before = await two_days_old(world, grid, "ab", 420_000)
    asleep, woken = asyncio.Event(), asyncio.Event()
    await (root / "a").remove()
    file = await begin_giving_way(root)
    deleting = asyncio.create_task(file.delete(itself=True, before=check_and_sleep, keep_history=True))
    await asleep.wait()
    other = Grid(grid.peers, None, b"secret").path("home:")
    with pytest.raises(RefusedError, match="tenfold trash empty"):
        await (other / "more").create(world.random.randbytes(420_000))
    assert [change.action for change in await other.restore_to(before)] == ["undelete"]
    woken.set()
    with pytest.raises(ConflictError):
        await deleting
    assert await read(other, texts) == texts


@pytest.mark.parametrize("then", ["save", "empty"])
@pytest.mark.parametrize("is_deleted", [False, True], ids=["before", "after"])
@on_device()
async def test_another_device_goes_on_from_a_kill_of_0_8_0_around_the_deletion(world, grid, is_deleted, then):
    root, texts, before = await two_days_old(world, grid, "ab", 420_000)
    await (root / "a").remove()
    file = await begin_giving_way(root)
    if is_deleted:
        await file.delete(itself=True, keep_history=True)
    root = Grid(grid.peers, None, b"secret").path("home:")
    if then == "empty":
        await root.empty_trash()
        await check_erased(world, grid, [file])
    else:
        with nullcontext() if is_deleted else pytest.raises(RefusedError, match="tenfold trash empty"):
            await (root / "new").create(world.random.randbytes(420_000))
        await root.restore_to(before)
        assert await read(root, texts) == texts


def test_on_real_servers_removed_files_make_no_room_and_all_come_back(make_grid, tmp_path):
    texts = {name: os.urandom(600_000) for name in "abc"}
    with days_ago(2, tmp_path):
        member = Member(grid := make_grid(), "extorted", quota="2 MB")
        member("alias", "create", "mine")
        for name, text in texts.items():
            member("put", "-", f"mine:{name}", stdin=text)
    grid.stop()
    grid.start(*range(10))
    before = datetime.now(UTC).isoformat()
    for name, size, code in ("a", 100_000, 0), ("b", 600_000, 4):
        member("rm", f"mine:{name}")
        said = member("put", "-", f"mine:{name}.locked", stdin=os.urandom(size), code=code).stderr
    assert "tenfold trash empty" in str(said)
    member("restore", "mine:", "--at", before)
    assert {name: member("get", f"mine:{name}").stdout for name in member("ls", "mine:").text.split()} == texts


@on_device()
async def test_a_directory_that_was_emptied_today_keeps_yesterdays_names(world, grid):
    root, texts, _ = await two_days_old(world, grid, ["d/a", "d/b", "d/c"])
    await (root / "empty").mkdir()
    await later(world, 2, reviewed=False)
    before = await moment(root.grid)
    await asyncio.sleep(5)
    for name in "abc":
        await (root / "d" / name).rename(root / name)
    for name in "empty", "d":
        await (root / name).remove()
    await extort(world, root, "abc")
    await settled()
    assert ("undelete", "home:empty", "") in await root.restore_to(before)
    assert await read(root, texts) == texts


@on_device()
async def test_a_file_that_a_fast_clock_made_does_not_give_way(world, grid):
    (root, _, _), text = await two_days_old(world, grid, ""), world.random.randbytes(SIZE)
    world.devices[0].skew_s += 8 * 3600
    await (root / "thesis").create(text)
    world.devices[0].skew_s -= 8 * 3600
    await settled()
    await later(world, 1.25)
    before = await moment(root.grid)
    await asyncio.sleep(5)
    await (root / "thesis").remove()
    await settled()
    with pytest.raises(RefusedError, match="tenfold trash empty"):
        await (root / "noise").create(world.random.randbytes(4 * SIZE))
    await root.restore_to(before)
    assert await read(root, ["thesis"]) == {"thesis": text}


@pytest.mark.parametrize("is_worked_in", [False, True])
@on_device()
async def test_a_deletion_by_cap_is_no_work_in_a_removed_tree_and_hides_none(world, grid, is_worked_in):
    root = await tree(grid, "junk/a", "junk/b")
    one, other = [await (root / "junk" / name).open() for name in "ab"]
    await (root / "junk").remove(recursive=True)
    await one.delete()
    if is_worked_in:
        other.saves_in_trash = True  # As on the mount through which it was removed.
        await other.replace(b"work")
    await root.trash()
    await later(world, 31)
    assert (await root.trash(), await (root / "junk").find() is not None) == ([], is_worked_in)


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("link", ["p/top", "p/deep/top"])
@on_device()
async def test_a_link_that_lay_in_its_own_target_is_restored(world, grid, link, is_moved):
    root = await tree(grid, "p/deep/f")
    await (root / link).link(root / "p")
    then = await moment(grid)
    await ((root / link).rename(root / "top") if is_moved else (root / link).remove(recursive=True))
    await root.restore_to(then)
    assert await (root / link).find() and not await root.restore_to(then)


@on_device()
async def test_a_file_that_is_deleted_already_has_the_stamp_that_older_releases_give_it(world, grid):
    root = await tree(grid, "junk/a")
    await (await (root / "junk/a").open()).delete()
    assert not any(stamp.size for stamp in await stamps_under(grid, await (root / "junk").entry()))
    await (root / "junk").remove(recursive=True)
    await root.trash()
    await later(world, 31)
    assert (await root.trash(), await root.entries()) == ([], [])


@on_device()
async def test_a_tree_expires_with_files_that_were_deleted_before_and_after_its_removal(world, grid):
    root = await tree(grid, "junk/a", "junk/b", "junk/d/c")
    one, other, alive = [await (root / "junk" / name).open() for name in ("a", "b", "d/c")]
    await one.delete()
    await (root / "junk").remove(recursive=True)
    await other.delete()
    await root.trash()
    await later(world, 31)
    assert (await root.trash(), await root.entries()) == ([], [])
    with pytest.raises(DeletedError):
        await alive.read()


@pytest.mark.parametrize("clock_s", [-3600, 3600])
@on_device()
async def test_a_tree_expires_whatever_the_clock_that_deleted_its_files(world, grid, clock_s):
    root, deleter = await tree(grid, "junk/a", "junk/b", "junk/c"), world.device()
    one, other = [(await (root / "junk" / name).entry()).cap for name in "ab"]
    deleter.skew_s = clock_s
    await deleter.run(deleter.grid.file(one).delete())
    await (root / "junk").remove(recursive=True)
    await deleter.run(deleter.grid.file(other).delete())
    await root.trash()
    await later(world, 31)
    assert (await root.trash(), await root.entries()) == ([], [])
