"""No cap is given out through whose history its holder could open what lives elsewhere."""

from contextlib import nullcontext, suppress
from functools import partial
from itertools import count
from unittest import mock

import pytest

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import Register
from tenfold.client.directory.renames import pointers
from tenfold.client.directory.stored.btree import scan
from tenfold.client.history import former_keys
from tenfold.errors import BadInputError, DeletedError, RefusedError
from tenfold.protocol.file.keeping import DAY_S
from tests.versions.helpers import contents, moment, on_device, settled, texts, tree
from tests.versions.test_by_name import save


async def keys_in_history(grid, cap):
    """What any holder of a directory's write cap can find."""
    versions = await grid.file(cap).history()
    return {Entry.parse(key, raw, cap).cap for one in versions for key, raw in await scan(one.snapshot)}


@pytest.mark.parametrize("how", ["cap", "move", "link"])
@on_device()
async def test_a_tree_that_a_file_has_left_is_shared_only_once_that_is_forgotten(world, grid, how):
    async def share():
        target = root / "team/project"
        await {"cap": project.cap, "move": lambda: project.rename(target), "link": lambda: target.link(project)}[how]()

    root = await tree(grid, "project/deep/wages", "team/f", *(f"project/deep/{number}" for number in range(40)))
    project, deep, plan = (
        root / "project",
        (await (root / "project/deep").entry()).cap,
        await (root / "project/deep/0").open(),
    )
    await (root / "team").cap()
    await plan.replace(b"later")
    await (project / "deep/wages").rename(root / "wages")
    await settled()
    with pytest.raises(RefusedError, match="'deep/wages' there"):
        await share()
    assert (wages := (await (root / "wages").entry()).cap) in await keys_in_history(grid, deep)
    await project.read_cap()
    await project.forget_history(moved=True)
    await share()
    assert wages not in await keys_in_history(grid, deep) and len(await contents(plan)) == 2


@on_device()
async def test_what_was_saved_removed_or_moved_within_the_tree_stands_in_no_caps_way(world, grid):
    top = await tree(grid, *(f"top/{name}" for name in ("a", "b", "c", "d/e", "d/f", "g/h"))) / "top"
    for text in b"1", b"2", b"3":
        await save(top / "a", text)
    await (top / "d/twin").link(top / "a")
    await (top / "b").remove()
    await (top / "c").remove(final=True)
    await (top / "d/e").rename(top / "e")
    await (top / "g").unshare()
    await (top / "d/f").rename(top.parent / "f")
    await (top.parent / "f").unshare()
    assert await top.cap() == (await top.entry()).cap


@on_device()
async def test_nor_does_a_file_that_is_added_meanwhile_or_cost_any_history(world, grid):
    async def add_and_look(session, place):
        await (top / f"new {next(numbers)}").create(b"new")
        return await look(session, place)

    top, look, numbers = await tree(grid, "top/a") / "top", former_keys._kept_in, count()
    then = await moment(grid)
    with mock.patch.object(former_keys, "_kept_in", add_and_look):
        await top.forget_history(moved=True)
        assert await top.cap()
    await top.restore_to(then)
    assert await texts(top) == {"a": b"top/a"}


@on_device()
async def test_a_read_cap_is_refused_while_it_would_lead_to_a_hard_link_that_has_parted(world, grid):
    note = await tree(grid, "d/note") / "d/note"
    await save(note, b"2")
    await (private := note.parent.parent / "private").link(note)
    await save(note, b"3")
    await private.put(b"secret")
    for path in note, note.parent:
        with pytest.raises(RefusedError, match="'note' there"):
            await path.read_cap()
    await note.forget_history(moved=True)
    assert (await private.entry()).cap not in await grid.file(await note.cap()).past.replaced()
    assert await contents(private) == [b"2", b"secret"]


@pytest.mark.parametrize("beside", ["notice", "other"])
@on_device()
async def test_a_restore_by_a_files_cap_shows_the_cap_of_what_replaced_it_nothing_new(world, grid, beside):
    root = await tree(grid, "salaries", beside)
    cap, then = await (root / "salaries").cap(), await moment(grid)
    await (root / "notice").put(b"notice")
    sams = grid.file(await (root / "notice").read_cap())
    await (root / "notice").rename(root / "salaries")
    with suppress(RefusedError):
        await grid.path(cap).restore_to(then)
    assert await sams.read() == b"notice"


@pytest.mark.parametrize("saves", [0, 2])
@pytest.mark.parametrize("source", ["notice", "d/notice"])
@on_device()
async def test_nor_does_one_by_an_open_file_but_its_own_versions_come_back(world, grid, source, saves):
    root = await tree(grid, "salaries", "d/f")
    file, before = await (root / "salaries").open(), await moment(grid)
    await (root / source).put(b"notice")
    await (root / source).read_cap()
    await (root / source).rename(root / "salaries")
    after = await moment(grid)
    for _ in range(saves):
        await save(root / "salaries", b"edited")
    await file.replace(b"later")
    with pytest.raises(RefusedError, match="caps of its own"):
        await file.restore(at=before)
    await file.restore(at=after)
    assert await file.read() == b"notice"


@on_device()
async def test_a_restore_puts_nothing_into_a_directory_that_comes_back_from_a_share(world, grid):
    root = await tree(grid, "work/draft", "work/deep/pay", "work/logo", "shared/f")
    before, then = await texts(root), await moment(grid)
    await (root / "work/draft").put(b"cleaned")
    await (root / "work/deep/pay").remove()
    await (root / "work").rename(root / "shared/work")
    sams = grid.path((await (grid.path(await (root / "shared").read_cap()) / "work").entry()).cap)
    await root.restore_to(then)
    assert await texts(root) == before and not await root.restore_to(then)
    assert {*(await texts(sams)).values()} <= {b"cleaned", b"work/logo"}


@on_device()
async def test_nor_into_a_file_that_a_shares_writer_passes_off_as_a_copy(world, grid):
    root = await tree(grid, "pay", "shared/bait")
    shared, mark, then = await (root / "shared").cap(), (await (root / "pay").entry()).mark, await moment(grid)
    await (root / "pay").rename(await tree(grid) / "pay")
    bait = await (root / "shared/new").create(b"bait")
    await grid.directory(shared).edit(lambda rows: rows.swap("new", lambda entry: entry.but(was=(mark,))))
    await root.restore_to(then)
    assert (await bait.read(), (await texts(root))["pay"]) == (b"bait", b"pay")


@on_device()
async def test_a_removed_link_gets_back_the_recorded_content_of_a_copy_that_was_overwritten(world, grid):
    root, other = (top := await tree(grid, "d/f")) / "d", top / "e"
    await other.mkdir()
    entry = await (other / "g").link(root / "f")
    await (other / "g").remove()
    (copy,), colleague = await Register(grid, entry).copies(), world.device()
    await colleague.run((colleague.grid.path(await root.cap()) / "f").remove(final=True))
    await grid.file(copy).replace(b"forged")
    await (other / "g").restore()
    assert await texts(other) == {"g": b"d/f"}


@pytest.mark.parametrize("has_copy", [False, True])
@on_device()
async def test_no_old_key_opens_or_spoils_a_removed_link_in_a_tree_that_is_unshared(world, grid, has_copy):
    root = await tree(grid, "d/f") / "d"
    entry = await (root / "g").link(root / "f")
    await (root / "g").remove()
    old_caps = [entry.cap, *await Register(grid, entry).copies()]
    if has_copy:
        await (root / "new").create(b"new")
        await (root / "new").rename(root / "f")
    await root.unshare()
    for cap in old_caps:
        with pytest.raises(DeletedError):
            await grid.file(cap).read()
        with pytest.raises(DeletedError):
            await grid.file(cap).replace(b"forged")
    await (root / "g").restore()
    assert await texts(root) == {"f": b"new" if has_copy else b"d/f", "g": b"d/f"}


async def move_unnoted(path, target, leaves_share=None):
    """As release 0.6.0 does, or with `leaves_share` as 0.7.0 does."""
    holder = await path.holder()
    await holder.rename(path.name, await target.holder(), target.name, leaves_share=leaves_share, wait=True)


@pytest.mark.parametrize("is_noted", [True, False])
@pytest.mark.parametrize("moved", ["d/form", "d"])
@on_device()
async def test_a_restore_puts_nothing_under_the_key_of_a_file_that_came_from_a_share(world, grid, is_noted, moved):
    root = await tree(grid, "pay", "shared/d/f")
    then, name = await moment(grid), await (root / "pay").open()
    await (root / "shared/d/form").create(b"form")
    sams = await (grid.path(await (root / "shared").read_cap()) / "d/form").open()
    await (root / "d").mkdir()
    await move_unnoted(root / "shared" / moved, root / moved, is_noted or None)
    await (root / "d/form").rename(root / "pay")  # Out of a directory that has left a share, this is a copy.
    with nullcontext() if moved == "d" else pytest.raises(RefusedError, match="caps of its own"):
        await name.restore(at=then)
    await (root / "pay").restore_to(then)
    assert (await sams.read(), (await texts(root))["pay"]) == (b"form", b"pay")


@on_device()
async def test_nor_into_a_directory_that_came_from_one(world, grid):
    root = await tree(grid, "d/pay", "shared/f")
    then = await moment(grid)
    await (root / "d").remove(recursive=True)
    await (root / "shared/d").mkdir()
    await (root / "shared").read_cap()
    await move_unnoted(root / "shared/d", root / "d")
    for restore in (root / "d/pay").restore, partial((root / "d/pay").restore_to, then):
        with pytest.raises(RefusedError, match="another directory"):
            await restore()


@on_device()
async def test_a_save_from_another_private_directory_is_restored_under_the_names_cap(world, grid):
    root = await tree(grid, "pay", "scratch/f")
    cap, then = await (root / "pay").cap(), await moment(grid)
    await (root / "scratch/new").create(b"new")
    await (root / "scratch/new").rename(root / "pay")
    await (root / "pay").remove()
    await (root / "pay").restore()
    await (root / "pay").restore_to(then)
    assert await grid.file(cap).read() == b"pay"


@pytest.mark.parametrize("is_shared", [False, True])
@on_device()
async def test_so_is_one_that_has_come_out_of_a_removed_directory_unless_that_was_shared(world, grid, is_shared):
    root = await tree(grid, "d/e/pay")
    cap, then = await (path := root / "d/e/pay").cap(), await moment(grid)
    await save(path, b"later")
    younger = grid.file((await path.entry()).cap)
    if is_shared:
        await (root / "d").cap()
    await (root / "d").remove(recursive=True)
    await (root / "d/e").mkdir(parents=True)
    await path.restore()
    await path.restore_to(then)
    assert await (younger if is_shared else grid.file(cap)).read() == (b"later" if is_shared else b"d/e/pay")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cap has no entry, and nothing marks the file")
@on_device()
async def test_nor_does_a_restore_by_cap_fill_a_file_that_an_older_release_has_moved_over(world, grid, monkeypatch):
    monkeypatch.setattr(pointers, "_note_own_caps", mock.AsyncMock())
    root = await tree(grid, "pay")
    then, name = await moment(grid), await (root / "pay").open()
    await (root / "form").create(b"form")
    sams = grid.file(await (root / "form").read_cap())
    await (root / "form").rename(root / "pay")
    with suppress(RefusedError):
        await name.restore(at=then)
    assert await sams.read() == b"form"


@on_device()
async def test_forgetting_what_was_moved_lifts_the_refusal_for_a_link_too(world, grid):
    root = await tree(grid, "photos/f", "share/g")
    await (root / "share/photos").link(root / "photos")
    await (root / "photos/f").rename(root / "f")
    await (root / "share").forget_history(moved=True)
    assert await (root / "share").cap()


@on_device()
async def test_it_erases_nothing_of_a_colleagues_behind_a_link(world, grid):
    root, sam = await tree(grid, "f"), world.device("sam")
    photos = grid.path((await sam.run(tree(sam.grid, "f"))).root)
    await (root / "photos").link(photos)
    then = await moment(grid)
    await (photos / "f").rename(await tree(grid) / "f")
    await root.forget_history(moved=True)
    assert await (await (photos / "f").revision(at=then)).read() == b"f"


@on_device()
async def test_a_wrong_date_on_the_holders_hides_no_key_from_being_forgotten(world, grid):
    root = await tree(grid, "pub/s", "priv/other")
    before = await moment(grid)
    await (root / "pub/s").rename(root / "priv/s")
    await settled()
    for server in world.servers:
        server.skew_s += 40 * DAY_S
    await former_keys.forget(grid, await (root / "pub").entry())
    for server in world.servers:
        server.skew_s -= 40 * DAY_S
    with pytest.raises(BadInputError):
        await grid.file((await (root / "pub").entry()).cap).revision(at=before)


@pytest.mark.parametrize("is_final", [False, True])
@on_device()
async def test_nor_any_replaced_file_from_being_erased(world, grid, is_final):
    path, caps = await tree(grid, "f") / "f", []
    for text in b"1", b"2", b"3":
        await save(path, text)
        caps.append((await path.entry()).cap)
        await settled()
    for server in world.servers:
        server.skew_s += 40 * DAY_S
    await (path.remove(final=True) if is_final else path.forget_history())
    for server in world.servers:
        server.skew_s -= 40 * DAY_S
    assert not [one for cap in caps[:-1] for one in await grid.file(cap).past.own() if one.has_content]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only `cap` and `read_cap` note that a cap is given out")
@on_device()
async def test_a_restore_puts_nothing_into_a_newer_directory_whose_maker_has_given_its_cap_away(world, grid):
    root = await tree(grid, "d/pay")
    then = await moment(grid)
    await (root / "d").remove(recursive=True)
    sams = grid.path((await (root / "d").mkdir()).read_cap())
    with suppress(RefusedError):
        await (root / "d/pay").restore_to(then)
    assert await texts(sams) == {}
