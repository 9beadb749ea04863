"""What a thief with all the keys has erased is listed, read and restored from what holders hold."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.base.times import date_of
from tenfold.client.api.usage import own_usage
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.filing import file_and_drop
from tenfold.client.directory.trash.trashed import is_bound_for_trash
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.client.history.held import DAY_US
from tenfold.client.history.revision import UnlistedError
from tenfold.errors import DeletedError, RefusedError
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag
from tenfold.protocol.file.holding import Nights
from tenfold.protocol.wire.history_messages import GetKept
from tests.simulation.test_meddling_servers import answer
from tests.versions.helpers import contents, later, moment, on_device, settled, texts, tree
from tests.versions.holding import today
from tests.versions.test_by_name import lines, save
from tests.versions.test_holds import ERASURES, SIZE, delete_by_a_lower_number
from tests.versions.test_removed_files import two_days_old

NAMES = "a", "b", "d/c", "d/e"


async def old_file(world, grid, **options):
    file = await grid.create(text := world.random.randbytes(SIZE), **options)
    await later(world, 2, reviewed=False)
    before = await moment(grid)
    await asyncio.sleep(5)
    return file, text, before


def midnight(grid):
    return date_of(today(grid) * DAY_US)


@pytest.mark.parametrize("erase", ERASURES)
@on_device(converges=False)
async def test_an_erased_version_is_listed_and_read_by_time_and_by_name(world, grid, erase):
    file, text, before = await old_file(world, grid)
    version, world.history.siblings = file.last_seen.version, True  # One of these signs a number again.
    await erase(world, grid, file)
    is_unseen = erase is delete_by_a_lower_number  # No child came, so holders cannot tell what they have missed.
    for _ in range(2):
        assert text in await contents(file)
        for which in {"at": before, "partial": is_unseen}, {"at": midnight(grid)}, {"version": version}:
            assert await (await file.revision(**which)).read() == text
        if is_unseen:
            with pytest.raises(UnlistedError) as error:
                await file.revision(at=before)
            assert error.value.nearest[0] == midnight(grid)
        await settled()


@on_device()
async def test_a_held_version_says_when_it_goes_and_no_read_cap_shows_it(world, grid):
    file, _, before = await old_file(world, grid)
    await file.replace(b"noise")
    await file.forget_history()
    current, held = await file.history()
    assert current.held_until is None and (held.held_until - midnight(grid)).days == 8
    reader = grid.file(file.cap.read_cap())
    assert await contents(reader) == [b"noise"]
    with pytest.raises(RefusedError):
        await reader.revision(at=before)
    await later(world, 9)
    assert await contents(file) == [b"noise"]


@on_device()
async def test_a_held_version_that_reads_as_the_next_is_not_listed_twice(world, grid):
    file, text, _ = await old_file(world, grid)
    await file.touch()
    assert [(one.author, await one.read()) for one in await file.history()] == [("member", text)]
    await file.forget_history()
    assert await contents(file) == [text]


@on_device()
async def test_a_deleted_files_cap_gives_nothing_for_a_time_after_its_deletion(world, grid):
    file, _, _ = await old_file(world, grid)
    await file.delete()
    await asyncio.sleep(5)
    with pytest.raises(DeletedError):
        await file.revision(at=await moment(grid))


@on_device()
async def test_a_file_without_history_gets_back_what_a_small_edit_overwrote(world, grid):
    file, text, before = await old_file(world, grid, cap=WriteCap(world.random.randbytes(32)), history=False)
    await file.write(0, b"noise")
    assert not (await file.own_header()).history
    assert lines(await grid.path(file.cap).restore_to(before)) == ["revert CAP"]
    assert await file.read() == text


@pytest.mark.parametrize("days", [-400, -1, 400])
@on_device()
async def test_a_false_date_does_not_put_a_thiefs_version_before_the_theft(world, grid, days):
    file, text, before = await old_file(world, grid)
    world.devices[0].skew_s += days * 86400
    for _ in range(2):
        await file.replace(b"noise")
    await file.forget_history()
    world.devices[0].skew_s -= days * 86400
    await settled()
    assert [await (await file.revision(at=time)).read() for time in (midnight(grid), before)] == [text] * 2


@on_device()
async def test_three_liars_cannot_pass_a_thiefs_version_off_as_midnights(world, grid):
    def lie(request, reply):
        current = tuple(replace(one, day=1) for one in reply.current)
        return replace(reply, versions=[replace(one, nights=Nights()) for one in reply.versions], current=current)

    file, text, _ = await old_file(world, grid)
    await file.replace(b"noise")
    await file.forget_history()
    for server in world.servers[:3]:
        answer(server, GetKept, lie)
    assert await (await file.revision(at=midnight(grid))).read() == text


async def overwrite_all(world, root):
    for name in NAMES:
        await (root / name).put(b"noise")
    await root.forget_history()


async def rename_over_all(world, root):
    for name in NAMES:
        await save(root / name, b"noise")
    await root.empty_trash()
    await root.forget_history()


async def remove_all(world, root):
    for name in "abd":
        await (root / name).remove(recursive=True, final=True)
    await root.forget_history()


async def delete_by_caps(world, root):
    for name in "a", "d/c", "d":
        await root.grid.file((await (root / name).entry()).cap).delete()


async def delete_home(world, root):
    top = await root.entry()
    await remove_all(world, root)
    await root.grid.file(top.cap).delete()


async def delete_home_and_its_alias(world, root):
    await delete_home(world, root)
    await root.grid.aliases.remove("home")
    await root.grid.aliases.directory.file.forget_history()


async def make_another_home(world, root):
    await delete_home_and_its_alias(world, root)
    await root.grid.aliases.create("home")
    await (root / "ransom").create(b"pay")


async def overwrite_and_unshare(world, root):
    await overwrite_all(world, root)
    await root.unshare()


THEFTS = [
    overwrite_all,
    rename_over_all,
    remove_all,
    delete_by_caps,
    delete_home,
    delete_home_and_its_alias,
    make_another_home,
    overwrite_and_unshare,
]


@pytest.mark.parametrize("at_midnight", [False, True])
@pytest.mark.parametrize("theft", THEFTS)
@on_device()
async def test_one_restore_brings_a_tree_back(world, grid, theft, at_midnight):
    root, good, before = await two_days_old(world, grid, NAMES, 5000)
    time = midnight(grid) if at_midnight else before
    await theft(world, root)
    await later(world, 6 * at_midnight, reviewed=False)
    assert await (await (root / "d/c").revision(at=time)).read() == good["d/c"]
    planned = await root.restore_to(time, dry_run=True)
    assert await root.restore_to(time) == planned
    assert await texts(root) == good
    assert await root.restore_to(time) == [] and [*await root.grid.aliases.all()] == ["home"]


@pytest.mark.parametrize("theft", THEFTS)
@on_device()
async def test_one_file_of_it_comes_back_by_its_path(world, grid, theft):
    root, good, before = await two_days_old(world, grid, NAMES, 5000)
    await theft(world, root)
    assert good["d/c"] in await contents(root / "d/c")
    await (root / "d/c").restore_to(before)
    assert await (await (root / "d/c").open()).read() == good["d/c"]


@pytest.mark.parametrize("theft", THEFTS)
@on_device()
async def test_if_the_days_work_is_erased_the_error_names_a_time_that_is_held(world, grid, theft):
    root, good, _ = await two_days_old(world, grid, NAMES, 5000)
    await (root / "a").put(b"the morning's work")
    await (root / "new").create(b"new")
    await asyncio.sleep(3600)
    before = await moment(grid)
    await asyncio.sleep(5)
    await theft(world, root)
    with pytest.raises(UnlistedError, match="the nearest time") as caught:
        await root.restore_to(before)
    assert midnight(grid) <= caught.value.nearest[0] < before
    await root.restore_to(caught.value.nearest[0])
    assert await texts(root) == good


@on_device()
async def test_an_alias_that_leads_to_a_share_now_gets_a_directory_of_its_own_and_no_cap_is_lost(world, grid):
    root, good, before = await two_days_old(world, grid, NAMES, 5000)
    aliases, theirs = root.grid.aliases, await tree(grid, "theirs")
    old = await aliases.remove("home")
    await aliases.add("home", theirs.root)
    assert [one.action for one in await root.restore_to(before)][:3] == ["move", "move", "create"]
    assert await texts(root) == good and await texts(theirs) == {"theirs": b"theirs"}
    assert {*(await aliases.all()).values()} == {old, theirs.root, await aliases.get("home")}
    assert await aliases.get("home") not in (old, theirs.root)


@on_device()
async def test_a_removed_alias_of_a_share_is_named_and_comes_back_by_its_own_restore(world, grid, monkeypatch):
    monkeypatch.setattr("tenfold.client.history.rewinding.log.warning", lambda *what: warned.append(what))
    (root, _, _), theirs, warned = await two_days_old(world, grid, ""), await tree(grid, "f"), []
    await root.grid.aliases.add("team", theirs.root)
    await later(world, 1, reviewed=False)
    before = await moment(grid)
    await asyncio.sleep(5)
    await (theirs / "f").remove(final=True)
    await root.grid.aliases.remove("team")
    await root.restore_to(before)
    assert [what[1] for what in warned] == ["team"]
    assert lines(await root.grid.path("team:").restore_to(before)) == ["undelete team:", "create team:f"]
    assert await texts(theirs) == {"f": b"f"}


@on_device()
async def test_a_tree_whose_present_cannot_be_read_comes_back_once_its_alias_is_removed(world, grid):
    async def spoil(draft):
        draft.sections[Tag.HISTORY + 50] = b"no program knows this"

    root, good, before = await two_days_old(world, grid, NAMES, 5000)
    await grid.file(WriteCap((await (root / "d").entry()).cap.body)).replace(b"no directory")
    await (await (root / "a").open()).edit(spoil)
    assert await (await (root / "d/c").revision(at=midnight(grid))).read() == good["d/c"]
    await root.grid.aliases.remove("home")
    await root.restore_to(before)
    assert await texts(root) == good


@on_device()
async def test_a_file_that_was_moved_out_and_unshared_comes_back_to_the_share_as_a_copy(world, grid):
    root = await tree(grid, "shared/wages")
    sams = grid.path(await (root / "shared").cap())
    await later(world, 2, reviewed=False)
    before = await moment(grid)
    await asyncio.sleep(5)
    await (root / "shared/wages").rename(path := root / "wages")
    await path.unshare()
    await path.put(b"secret")
    await root.restore_to(before)
    assert await contents(await (sams / "wages").open()) == [b"shared/wages"]


@on_device()
async def test_no_write_cap_is_given_while_a_held_version_has_the_key_of_what_was_moved_out(world, grid):
    root = await tree(grid, "team/wages")
    await later(world, 1, reviewed=False)
    await (root / "team/wages").rename(root / "wages")
    await (root / "team").forget_history(moved=True)
    with pytest.raises(FormerKeysError, match="only 'unshare' helps"):
        await (root / "team").cap()
    await (root / "team").read_cap()
    await (root / "wages").unshare()
    await (root / "team").cap()


@on_device()
async def test_usage_shows_what_is_held_and_tells_a_jump_from_daily_work(world, grid):
    root, _, _ = await two_days_old(world, grid, names := "abcefghijklm", 40_000)
    for _ in range(3):
        await (root / "a").put(world.random.randbytes(40_000))
        await settled()
        usage = await own_usage(grid.peers)
        assert usage.held_bytes > 40_000 and not usage.held_has_jumped
        await later(world, 1)
    for name in names:
        await (root / name).remove(final=True)
    await settled()
    usage = await own_usage(grid.peers)
    assert usage.held_bytes > 12 * 40_000 and usage.held_has_jumped
    await later(world, 2)
    assert not (await own_usage(grid.peers)).held_has_jumped


@pytest.mark.parametrize("is_filed", [False, True])
@pytest.mark.parametrize("name", ["a", "d"])
@on_device()
async def test_what_was_in_a_trash_that_has_been_emptied_comes_back_by_its_path(world, grid, name, is_filed):
    root, good, _ = await two_days_old(world, grid, NAMES, 5000)
    await (root / name).remove(recursive=True)
    if is_filed:
        top = (await root.entry()).write_cap
        rows = (await Table(root.grid, top).listing()).hidden
        await file_and_drop(root.grid, top, [*filter(is_bound_for_trash, rows)])
    await later(world, 9)
    before = await moment(grid) if is_filed else midnight(grid)  # The device files the rest as its clock jumps.
    await asyncio.sleep(5)
    await root.empty_trash()
    await root.forget_history()
    with pytest.raises(UnlistedError, match="it was in the trash then; --partial"):
        await (root / name).restore_to(before)
    await (root / name).restore_to(before, partial=True)
    assert await texts(root) == good
