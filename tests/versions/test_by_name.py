"""History is stored by file and asked for by name. These are the ways in which the two part."""

import asyncio
from contextlib import suppress

import pytest

from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Ids, Kind, mark_of
from tenfold.client.directory.register import Register
from tenfold.client.history import rewinding
from tenfold.errors import RefusedError, TenfoldError
from tenfold.format import pointer
from tenfold.format.sections import Tag
from tenfold.protocol.file import keeping
from tests.versions.helpers import contents, later, moment, on_device, settled, texts, tree
from tests.versions.test_keeping import publish


def note_no_copies(monkeypatch):
    monkeypatch.setattr(Entry, "lineage", ())
    monkeypatch.setattr(Entry, "_ids_of", lambda _, cap: Ids(*[mark_of(cap.index)] * 3))


async def save(path, text):
    """As an editor does."""
    await (path.parent / "tmp").create(text)
    await (path.parent / "tmp").rename(path)


def after_each_move(share, monkeypatch):
    """A list that gets what the share shows."""

    async def rename_and_look(*arguments, **options):
        await rename(*arguments, **options)
        seen.append(await texts(share))

    rename, seen = Directory.rename, []
    monkeypatch.setattr(Directory, "rename", rename_and_look)
    return seen


def lines(changes):
    return [f"{change.action} {change.path.removeprefix('CAP/')}" for change in changes]


@on_device()
async def test_a_time_gives_the_file_that_had_the_path_and_not_the_past_of_the_one_that_has_it(world, grid):
    root = await tree(grid, "prices", "draft")
    then = await moment(grid)
    await (root / "prices").rename(root / "old")
    await (root / "draft").rename(root / "prices")
    assert await (await (root / "prices").revision(at=then)).read() == b"prices"


@on_device()
async def test_history_lists_the_files_that_were_removed_and_made_anew(world, grid):
    path = await tree(grid, "f") / "f"
    for text in b"second", b"third":
        await asyncio.sleep(10)
        await path.remove()
        await path.create(text)
    assert await contents(path) == [b"f", b"second", b"third"]
    await path.restore_version((await path.history())[-1].version)
    assert await texts(path.parent) == {"f": b"f"}


@pytest.mark.parametrize("by", ["tree", "time", "version"])
@on_device()
async def test_undoing_a_forced_move_shows_the_moved_files_cap_nothing_new(world, grid, by):
    root = await tree(grid, "salaries")
    then, version = await moment(grid), (await (root / "salaries").history())[0].version
    await (root / "notice").create(b"notice")
    sams = grid.file((await (root / "notice").cap()).read_cap())
    await (root / "notice").rename(path := root / "salaries")
    await (path.restore_version(version) if by == "version" else (root if by == "tree" else path).restore_to(then))
    assert await texts(root) == {"salaries": b"salaries"} and await sams.read() == b"notice"


@on_device()
async def test_a_version_from_before_an_editors_saves_comes_back_under_the_names_cap(world, grid):
    path = await tree(grid, "f") / "f"
    file = grid.file(await path.cap())
    for text in b"2", b"3", b"4":
        await save(path, text)
    for old in (await path.history())[2:]:
        assert lines(await path.restore_version(old.version)) == ["revert f"]
        assert await file.read() == await old.read()


@on_device()
async def test_a_private_files_version_is_not_saved_through_a_link_that_has_its_name(world, grid):
    path, theirs = await tree(grid, "f") / "f", await grid.create(b"theirs")
    version = (await path.history())[0].version
    await path.remove()
    await path.link(grid.path(theirs.cap))
    await path.restore_version(version)
    assert await theirs.read() == b"theirs" and await texts(path.parent) == {"f": b"f"}


@pytest.mark.parametrize("swapped", ["papers", "papers/f"])
@on_device()
async def test_a_restore_does_not_pass_a_link_that_has_taken_a_real_names_place(world, grid, swapped):
    top = await tree(grid, "home/papers/f", "outside/other")
    root, outside = top / "home", top / "outside"
    path, then = root / "papers/f", await moment(grid)
    version = (await path.history())[0].version
    await later(world, 1)
    await (stolen := await path.file()).replace(b"junk")
    await (root / swapped).rename(outside / "moved")
    await (root / swapped).link(grid.path((await (outside / "moved").entry()).cap))
    for restore in lambda: path.restore_to(then), lambda: path.restore_version(version):
        with pytest.raises(RefusedError, match="remove the link"):
            await restore()
    await (root / swapped).remove(recursive=True)
    await path.restore_to(then)
    assert (await texts(root), await stolen.read()) == ({"papers/f": b"home/papers/f"}, b"junk")


@on_device()
async def test_a_first_version_is_not_restored_through_a_link_that_took_its_name_that_day(world, grid):
    top = await tree(grid, "home/draft", "outside/other")
    path, outside = top / "home/draft", top / "outside"
    readers = grid.path((await outside.cap()).read_cap())
    first = (await path.history())[0].version
    await (await path.file()).replace(b"redacted")
    await path.rename(outside / "moved")
    await path.link(grid.path((await (outside / "moved").entry()).cap))
    assert await contents(readers / "moved") == [b"redacted"]
    with suppress(RefusedError):
        await path.restore_version(first)
    if (await texts(readers))["moved"] == b"home/draft":
        pytest.fail("the readers of the other directory see the first version")


@pytest.mark.parametrize("is_newer", [False, True])
@on_device()
async def test_a_restore_passes_a_link_whose_name_was_never_a_real_one(world, grid, is_newer):
    root, theirs = await tree(grid, "own"), await tree(grid, "ledger")
    before = await moment(grid)
    await (root / "team").link(theirs)
    then = before if is_newer else await moment(grid)
    await (await (theirs / "ledger").file()).replace(b"junk")
    await (root / "team/ledger").restore_to(then)
    assert await texts(theirs) == {"ledger": b"ledger"}


@on_device()
async def test_a_newer_shared_directory_is_not_filled(world, grid):
    root = await tree(grid, "work/project/salaries")
    then = await moment(grid)
    await (root / "work/project").rename(root / "archive")
    await (root / "work/project").mkdir()
    sams = grid.path((await (root / "work/project").cap()).read_cap())
    with pytest.raises(RefusedError, match="shared"):
        await (root / "work/project/salaries").restore_to(then)
    await (root / "work").restore_to(then)
    assert await sams.entries() == [] and "project/salaries" in await texts(root / "work")


@on_device()
async def test_a_hard_link_that_has_parted_keeps_its_saves_and_its_history_to_itself(world, grid):
    note = await tree(grid, "note") / "note"
    await save(note, b"2")
    await (private := note.parent / "private").link(note)
    await save(note, b"3")
    await asyncio.sleep(2)
    await private.put(b"secret")
    await save(private, b"later")
    assert await contents(note) == [b"note", b"2", b"3"]
    await note.remove(final=True)
    assert await contents(private) == [b"2", b"secret", b"later"]


@pytest.mark.parametrize(("name", "is_noted"), [("d", True), ("f", True), ("d", False)])
@on_device()
async def test_what_was_unshared_and_renamed_gets_its_name_back(world, grid, name, is_noted, monkeypatch):
    if not is_noted:  # As by release 0.6.0.
        note_no_copies(monkeypatch)
    before = await texts(root := await tree(grid, "d/a", "f"))
    then = await moment(grid)
    for _ in range(2):
        await (root / name).unshare()
    await (root / name).rename(root / "renamed")
    assert lines(await root.restore_to(then, partial=True)) == [f"move {name}", f"skip {name}"]
    assert await texts(root) == before


@pytest.mark.parametrize("was", ["unshared", "read-only", "still shared"])
@on_device()
async def test_a_shares_new_cap_stays_unless_the_old_one_was_as_good(world, grid, was):
    root, theirs = await tree(grid), await tree(grid, "team/plan", "other/plan")
    old = await (theirs / "team").cap()
    await (root / "team").link(grid.path(old.read_cap() if was == "read-only" else old))
    then = await moment(grid)
    if was == "unshared":
        await (theirs / "team").unshare()
    await (root / "team").remove(recursive=True)
    await (root / "team").link(grid.path(new := await (theirs / ("other" if was == "still shared" else "team")).cap()))
    await root.restore_to(then)
    assert (await (root / "team").entry()).cap == (old if was == "still shared" else new)


@on_device()
async def test_files_that_shrink_make_room_for_the_others(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 3_000_000})
    root = await tree(grid, "year")
    await (root / "other").create(world.random.randbytes(1_500_000))
    for number in range(10):
        await (root / f"log{number}").create(world.random.randbytes(120_000))
    before, then = await texts(root), await moment(grid)
    for number in range(10):
        await (root / f"log{number}").put(b"")
    await asyncio.sleep(30)
    await (root / "year").put(world.random.randbytes(1_400_000))
    await asyncio.sleep(30)
    await root.restore_to(then)
    assert await texts(root) == before


@pytest.mark.parametrize("junk", ["junk", "keep"])
@on_device()
async def test_a_removed_tree_from_which_a_restore_took_a_file_still_expires(world, grid, junk):
    root = await tree(grid, "keep")
    then = await moment(grid)
    await (root / "junk").mkdir()
    await (root / "junk/big").create(b"big")
    await (root / "keep").rename(root / "junk/keep")
    await ((root / "junk").remove(recursive=True) if junk == "junk" else (root / "junk").rename(root / "keep"))
    await root.restore_to(then)
    await grid.chores.finished()
    await later(world, 31)
    assert await root.trash() == [] and await texts(root) == {"keep": b"keep"}


@on_device()
async def test_taking_a_directory_from_the_trash_in_two_steps_keeps_its_history(world, grid):
    before = await texts(root := await tree(grid, "docs/plan", "docs/urgent"))
    then = await moment(grid)
    await (root / "docs/plan").put(b"spoilt")
    await (root / "docs").remove(recursive=True)
    await (root / "docs/urgent").restore()
    await (root / "docs").restore()
    await root.restore_to(then)
    assert await texts(root) == before


@on_device()
async def test_a_file_that_is_made_again_is_never_empty(world, grid):
    root = await tree(grid, "d/f")
    then = await moment(grid)
    await (root / "d/f").rename(root / "f")
    assert lines(await (root / "d").restore_to(then)) == ["create d/f"]
    assert await contents(await (root / "d/f").open()) == [b"d/f"]


@on_device()
async def test_a_preview_names_the_links_that_it_does_not_follow(world, grid):
    root, theirs = await tree(grid, "own/f"), await tree(grid, "ledger")
    for name, source in ("theirs", theirs), ("inner", root / "own"), ("seen", grid.path(theirs.root.read_cap())):
        assert (await (root / name).link(source)).kind is Kind.DIRECTORY
    assert (await rewinding.preview(root, grid.peers.host.wall_us())).links == (root / "theirs",)


@on_device()
async def test_an_unsharing_beyond_two_quotas_deletes_no_trash_and_goes_on_once_that_is_emptied(world, grid):
    await publish(world, grid, quotas={grid.peers.key: 2_000_000})
    shared = await tree(grid, "shared/f") / "shared"
    for name in (f"{kind}{number}" for kind in ("live", "old") for number in range(9)):
        await (shared / name).create(world.random.randbytes(100_000))
    await asyncio.sleep(30)
    for number in range(9):
        await (shared / f"old{number}").remove()
    before = await texts(shared)
    await publish(world, grid, quotas={grid.peers.key: 1_000_000})  # An unsharing may use two quotas.
    with pytest.raises(TenfoldError, match="tenfold trash empty"):
        await shared.unshare()
    assert await texts(shared) == before and len(await shared.trash()) == 9
    await shared.empty_trash()
    await shared.unshare()
    assert await texts(shared) == before


@pytest.mark.usefixtures("plain_moves")
@pytest.mark.parametrize("is_noted", [True, False])
@on_device()
async def test_what_was_moved_out_and_unshared_is_not_moved_back_into_the_share(world, grid, is_noted, monkeypatch):
    if not is_noted:  # As by release 0.6.0.
        note_no_copies(monkeypatch)
    root = await tree(grid, "shared/wages")
    sams, then = grid.path(await (root / "shared").read_cap()), await moment(grid)
    await (root / "private").mkdir()
    await (root / "shared/wages").rename(root / "private/wages")
    await (root / "private/wages").unshare()
    await (root / "private/wages").put(b"secret")
    await root.restore_to(then, partial=True)
    assert await texts(sams) == {}
    if not is_noted:
        await (root / "private").restore()
    assert await texts(root) == {"private/wages": b"secret"}


@on_device()
async def test_it_goes_to_the_trash_if_it_has_a_name_that_another_is_to_get_back(world, grid):
    root = await tree(grid, "shared/wages", "notes")
    then = await moment(grid)
    await (root / "notes").remove()
    await (root / "shared/wages").rename(root / "notes")
    await (root / "notes").unshare()
    await root.restore_to(then, partial=True)
    assert await texts(root) == {"notes": b"notes"} and [one.path for one in await root.trash()] == ["notes"]


@on_device()
async def test_so_does_one_that_may_have_been_in_a_directory_that_is_gone(world, grid):
    root = await tree(grid, "a", "c", "d/f")
    then = await moment(grid)
    await (root / "d").remove(recursive=True, final=True)
    await (root / "a").rename(root / "c")
    assert lines(await root.restore_to(then, partial=True)) == ["create a", "create c", "skip d", "trash c"]
    assert await texts(root) == {"a": b"a", "c": b"c"}


@on_device()
async def test_a_file_has_its_old_content_before_it_is_moved_back(world, grid, monkeypatch):
    root = await tree(grid, "d/wages")
    then = await moment(grid)
    await (root / "d/wages").rename(root / "wages")
    await (root / "wages").put(b"a longer secret")
    seen = after_each_move(grid.path(await (root / "d").read_cap()), monkeypatch)
    await root.restore_to(then)
    assert seen == [{"wages": b"d/wages"}]


@pytest.mark.parametrize("path", ["", "made", "saved", "d/f"])
@on_device()
async def test_what_a_fast_clock_made_is_dated_by_when_it_got_its_name(world, grid, path):
    async def work(root):
        await (root / "made").create(b"made")
        await save(root / "saved", b"later")
        await (root / "d").mkdir()
        await (root / "d/f").create(b"f")

    root, fast = await tree(grid, "saved"), world.device()
    fast.skew_s += 86_400
    await fast.run(work(fast.grid.path(root.root)))
    await asyncio.sleep(30)
    before, then = await texts(root / path), await moment(grid)
    await asyncio.sleep(30)
    for name in "made", "saved", "d/f":
        await (root / name).put(b"spoilt")
    await (root / path).restore_to(then, partial=True)
    assert await texts(root / path) == before


@pytest.mark.parametrize("first_days", [2, 0])
@on_device()
async def test_a_final_removal_also_erases_the_files_whose_turns_have_given_way(world, grid, first_days, monkeypatch):
    monkeypatch.setattr(keeping, "MAX_VERSIONS", 3)
    path, caps = await tree(grid, "f") / "f", []
    for number in range(8):
        await save(path, b"%d" % number)
        caps.append((await path.entry()).cap)
        await later(world, 0 if number else first_days, reviewed=False)
        await asyncio.sleep(5)
    await settled()
    await path.remove(final=True)
    assert not [one for cap in caps for one in await grid.file(cap).past.own() if one.has_content]


@pytest.mark.parametrize("source", ["tmp", "d/tmp"])
@pytest.mark.parametrize("linked", [None, 0, 2, 5])
@on_device()
async def test_forgetting_erases_unlisted_turns_and_spares_a_file_that_lives_on(
    world, grid, source, linked, monkeypatch
):
    monkeypatch.setattr(keeping, "MAX_VERSIONS", 3)
    root, caps = await tree(grid, "f", "d/other"), []
    for number in range(9):
        await (root / source).create(b"%d" % number)
        await (root / source).rename(root / "f")
        if number == linked:
            await (root / "link").link(root / "f")
        else:
            caps.append((await (root / "f").entry()).cap)
        await asyncio.sleep(5)
    if linked is not None:
        await (root / "link").put(b"edited")
    await settled()
    await (await (root / "f").open()).forget_history()
    assert not [one for cap in caps[:-1] for one in await grid.file(cap).past.own() if one.has_content]
    assert (await texts(root))["f"] == b"8"
    if linked is not None:
        assert await contents(await (root / "link").open()) == [b"%d" % linked, b"edited"]


@on_device()
async def test_only_the_names_cap_opens_a_replaced_files_predecessor(world, grid):
    path, caps = await tree(grid, "f") / "f", []
    for number in range(3):
        await save(path, b"%d" % number)
        caps.append((await path.entry()).cap)
    (name,) = (await path.entry()).pointers
    (header,) = [one.header for one in await grid.file(caps[1]).past.own() if one.header.section(Tag.PREDECESSOR)]
    assert [pointer.predecessor(header, cap) for cap in (name, *caps[1:])] == [caps[0], None, None]


@on_device()
async def test_the_copy_of_a_link_keeps_its_once_counts(world, grid):
    root, ledger = await tree(grid, "d/f"), await grid.create(b"")
    await ledger.append(b"paid", once="till:1")
    await (root / "d/ledger").link(grid.path(ledger.cap))
    await (root / "d").unshare(links="copy")
    await (await (root / "d/ledger").open()).append(b"paid", once="till:1")
    assert (await texts(root))["d/ledger"] == b"paid"


@pytest.mark.parametrize("change", ["rm w/a/f", "rm w/a", "rm w/b", "final w/a", "final w/b", "mv w/a a, mv w/b b"])
@on_device()
async def test_a_directory_to_which_an_earlier_release_gave_a_second_name_is_restored_once(world, grid, change):
    root = await tree(grid, "w/a/f")
    holder, first = await (root / "w/a").holder(), (await (root / "w/a").entry()).but(register=5)
    await Register(grid, first).add(7)
    await holder.edit(lambda rows: rows.set("a", first))
    await holder.edit(lambda rows: rows.set("b", first.but(owned=False, token=7)))
    then = await moment(grid)
    for name in "w/a/f", "w/a/new":
        await (root / name).put(b"spoilt")
    for verb, name, *target in map(str.split, change.split(", ")):
        path = root / name
        await (path.rename(root / target[0]) if target else path.remove(recursive=True, final=verb == "final"))
    await (root / "w").restore_to(then)
    assert await texts(root / "w/a") == await texts(root / "w/b") == {"f": b"w/a/f"}
    assert await (root / "w").restore_to(then) == []


@on_device()
async def test_a_file_that_has_entered_a_share_does_not_get_its_private_draft_back(world, grid):
    root = await tree(grid, "draft", "shared/f")
    then = await moment(grid)
    await (root / "draft").put(b"redacted")
    await (root / "draft").rename(root / "shared/report")
    sams = await (grid.path(await (root / "shared").read_cap()) / "report").open()
    await root.restore_to(then)
    assert await sams.read() == b"redacted" and (await texts(root))["draft"] == b"draft"
    assert await root.restore_to(then) == []


@on_device()
async def test_a_directory_returns_to_a_share_only_once_private_files_have_left_it(world, grid, monkeypatch):
    root = await tree(grid, "a/box/f", "private/deep/pay")
    before, then = await texts(root), await moment(grid)
    await (root / "a/box").rename(root / "private/box")
    await (root / "private/deep/pay").rename(root / "private/box/pay")
    seen = after_each_move(grid.path(await (root / "a").read_cap()), monkeypatch)
    await root.restore_to(then)
    assert {name for one in seen for name in one} == {"box/f"} and await texts(root) == before


@on_device()
async def test_hard_links_that_an_editor_has_parted_are_restored_once(world, grid):
    root = await tree(grid, "a")
    await (root / "b").link(root / "a")
    then = await moment(grid)
    await (root / "a").remove(final=True)
    await save(root / "b", b"later")
    await root.restore_to(then)
    assert await texts(root) == {"a": b"a", "b": b"a"} and await root.restore_to(then) == []


@on_device()
async def test_a_link_that_is_made_again_leads_to_the_copy_of_what_has_left(world, grid):
    top = await tree(grid, "top/2026/f") / "top"
    await (top / "latest").link(top / "2026")
    then = await moment(grid)
    await (top / "latest").remove(recursive=True)
    await (top / "2026").rename(top.parent / "private")
    await top.restore_to(then)
    assert len({entry.cap for entry in await top.entries()}) == 1 and await top.restore_to(then) == []


@pytest.mark.parametrize("is_moved_in", [False, True])
@on_device()
async def test_a_new_file_whose_history_is_forgotten_goes_to_the_trash_although_an_old_one_is_gone(
    world, grid, is_moved_in
):
    root = await tree(grid, "old")
    then, new = await moment(grid), (await tree(grid) if is_moved_in else root) / "new"
    await (root / "old").remove(final=True)
    await (await new.create(b"first")).replace(b"second")
    await new.forget_history()
    if is_moved_in:
        await new.rename(root / "new")
    assert lines(await root.restore_to(then, partial=True)) == ["skip old", "trash new"]


@pytest.mark.parametrize("names", [["x"], ["x", "y"]])
@on_device()
async def test_an_unmarked_copy_goes_to_the_trash_and_can_be_restored(world, grid, monkeypatch, names):
    note_no_copies(monkeypatch)
    root = await tree(grid, "old")
    then = await moment(grid)
    await (root / "old").rename(root / "x")
    await (root / "x").unshare()
    for name in names[1:]:
        await (root / "x").rename(root / name)
    assert lines(await root.restore_to(then, partial=True)) == ["skip old", f"trash {names[-1]}"]
    await (root / names[-1]).restore()
    assert await texts(root) == {names[-1]: b"old"}
