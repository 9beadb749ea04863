"""Settling the rarer conflicts, and steps that a colleague's change overtakes."""

import asyncio

import pytest

from tenfold.client.directory.errors import NoSuchEntryError
from tenfold.client.history import rewinding
from tenfold.client.history.applying import Applying
from tenfold.errors import ConflictError, TenfoldError
from tenfold.frontends.app.pages import conflicts
from tenfold.frontends.sync.disk.folder import conflict_name
from tests.app.member import invite
from tests.live_grid import wait_for
from tests.versions.helpers import on_device


@pytest.mark.parametrize("keep", ["file", "folder"])
def test_a_file_against_a_folder_is_settled_unless_something_in_that_has_changed(ann, keep):
    def choose():
        ann.click("Status", "Choose")
        side = ann.page.locator(".sides section", has_text="Download" if keep == "file" else "Look inside")
        side.get_by_role("button").click()
        ann.sees("Keep only", "h1")

    ann.stop()
    ann.cli("mkdir", "home:plans")
    ann.cli("put", "-", "home:plans/beans", stdin=b"theirs")
    (ann.top / "plans").write_bytes(b"mine")
    ann.start()
    wait_for(lambda: "conflict" in ann.cli("ls").text, 120)
    choose()
    ann.cli("put", "-", "home:plans/beans", stdin=b"unseen")
    ann.click("Keep only this one")
    ann.sees("has changed since you looked")
    choose()
    ann.click("Keep only this one")
    ann.has(*(("plans", b"mine") if keep == "file" else ("plans/beans", b"unseen")))
    ann.sees("All is saved", "h1")
    assert "plans" in ann.cli("trash", "list").text


def test_a_conflict_in_a_share_that_is_read_only_says_how_to_settle_it(shared_grid, computer, ann):
    bo = computer("bo", invite(shared_grid, "Bo"))
    bo.cli("mkdir", "home:minutes")
    bo.cli("put", "-", "home:minutes/May", stdin=b"draft")
    ann.cli("ln", bo.cli("cap", "read", "home:minutes").text, "home:minutes")
    ann.has("minutes/May", b"draft")
    ann.stop()
    bo.cli("put", "-", "home:minutes/May", stdin=b"by Bo")
    (ann.top / "minutes/May").write_bytes(b"by Ann")
    ann.start()
    ann.click("Choose")
    ann.sees("may only read", "[role=alert]")
    assert {path.read_bytes() for path in (ann.top / "minutes").iterdir()} == {b"by Bo", b"by Ann"}


@pytest.mark.parametrize("winner", ["original", "copy"])
@on_device()
async def test_a_side_that_is_saved_during_the_settling_keeps_its_name(world, grid, winner):
    root = grid.path((await grid.create(directory=True)).cap)
    for name in ("original", "copy"):
        await (root / name).create(b"seen")
    rivals = await conflicts.Rivals.read(root / "original", root / "copy")
    await (loser := root / ("copy" if winner == "original" else "original")).put(b"unseen")
    with pytest.raises(ConflictError):
        await conflicts.keep_only(root / winner, rivals)
    assert [await (await one.open()).read() for one in (root / winner, loser)] == [b"seen", b"unseen"]


def test_a_conflict_copys_own_conflict_is_settled_against_it(ann):
    mark = " (conflict from Bo on desk 2027-01-09 12.00.00)"
    ann.cli("put", "-", "home:f.txt", stdin=b"original")
    ann.cli("put", "-", f"home:f{mark}.txt", stdin=b"first")
    ann.cli("put", "-", f"home:f{mark * 2}.txt", stdin=b"second")
    ann.has(f"f{mark * 2}.txt", b"second")
    ann.sees(f"two versions of “f{mark}.txt”")
    ann.page.locator("#needs section", has_text=f"two versions of “f{mark}.txt”").get_by_role("link").click()
    ann.page.locator(".sides section").last.get_by_role("button").click()
    ann.click("Keep only this one")
    ann.has(f"f{mark}.txt", b"second")
    assert (ann.top / "f.txt").read_bytes() == b"original"


@on_device()
async def test_so_it_is_if_its_first_mark_was_cut_to_make_room(world, grid, monkeypatch):
    monkeypatch.setattr("socket.gethostname", lambda: "desk")
    root, original = grid.path((await grid.create(directory=True)).cap), "f" * 180 + ".txt"
    second = conflict_name(first := conflict_name(original, "Bo"), "Bo")
    for name in original, first, second:
        await (root / name).create(b"")
    assert (await conflicts._uncut(root / second)).name == first


def test_keeping_both_renames_nothing_else_that_has_taken_the_name(ann):
    ann.stop()
    ann.cli("put", "-", "home:plans", stdin=b"theirs")
    ann.cli("put", "-", "home:other", stdin=b"other")
    (ann.top / "plans").write_bytes(b"mine")
    ann.start()
    (copy,) = wait_for(lambda: [name for name in ann.cli("ls").text.splitlines() if "conflict" in name], 120)
    ann.click("Choose")
    ann.cli("mv", f"home:{copy}", "home:settled")
    ann.cli("mv", "home:other", f"home:{copy}")
    ann.click("Keep both")
    assert copy in ann.cli("ls").text
    ann.sees("has changed since you looked")


@pytest.mark.parametrize("loser_is_tree", [False, True])
@pytest.mark.parametrize(("winner", "loser"), [("original", "copy"), ("copy", "original")])
@on_device()
async def test_nothing_loses_to_what_takes_the_winners_name_during_the_settling(
    world, grid, winner, loser, loser_is_tree
):
    root = grid.path((await grid.create(directory=True)).cap)
    await (root / winner).create(b"seen")
    await ((root / loser).mkdir() if loser_is_tree else (root / loser).create(b"seen"))
    rivals = await conflicts.Rivals.read(root / "original", root / "copy")
    await (root / winner).rename(root / "elsewhere")
    await (root / winner).create(b"unseen")
    before = [(entry.name, entry.cap) for entry in await root.entries()]
    with pytest.raises(ConflictError):
        await conflicts.keep_only(root / winner, rivals)
    assert [(entry.name, entry.cap) for entry in await root.entries()] == before


@pytest.mark.parametrize("target", ["renamed", "inner/moved"])
@on_device()
async def test_a_pinned_name_is_not_renamed_once_something_else_has_it(world, grid, target):
    root = grid.path((await grid.create(directory=True)).cap)
    await (root / "inner").mkdir()
    await (root / "plans").create(b"seen")
    plans = (root / "plans").pinned((await (root / "plans").entry()).mark)
    await plans.rename(root / "old plans")
    await (root / "plans").create(b"unseen")
    with pytest.raises(ConflictError):
        await plans.rename(root / target)
    assert not await (root / target).find()


@pytest.mark.parametrize("name", ["spoilt", "added/file", "added/another"])
@on_device()
async def test_going_back_spares_what_is_saved_while_it_runs(world, grid, name, monkeypatch):
    async def overtaken(self):
        await (root / name).put(b"new work")
        await apply(self)

    root = grid.path((await grid.create(directory=True)).cap)
    await (root / "spoilt").create(b"good")
    await asyncio.sleep(100)
    then_us = grid.peers.host.wall_us()
    await asyncio.sleep(100)
    await (root / "added").mkdir()
    for listed in ("spoilt", "added/file"):
        await (root / listed).put(b"bad")
    seen, apply = await rewinding.preview(root, then_us), Applying._apply
    monkeypatch.setattr(Applying, "_apply", overtaken)
    with pytest.raises(TenfoldError, match=r"changed|version"):
        await rewinding.rewind(root, then_us, seen=seen.mark)
    assert await (await (root / name).open()).read() == b"new work"


@pytest.mark.parametrize("step", ["remove", "create"])
@on_device()
async def test_a_pinned_step_spares_what_takes_the_name_just_after_its_check(world, grid, step, monkeypatch):
    async def swapping_after(path):
        trail = await known_trail(path)
        if path.pin and not swapped.is_set():
            swapped.set()
            await (root / "plans").rename(root / "old plans")
            await (root / "other").rename(root / "plans")
        return trail

    root = grid.path((await grid.create(directory=True)).cap)
    for name in ("plans", "other"):
        await (root / name).mkdir()
    plans = (root / "plans").pinned((await (root / "plans").entry()).mark)
    known_trail, swapped = type(root).known_trail, asyncio.Event()
    monkeypatch.setattr(type(root), "known_trail", swapping_after)
    if step == "create":
        await (plans / "new").create(b"new")
        assert await (root / "old plans/new").find()
    else:
        with pytest.raises(NoSuchEntryError):
            await plans.remove(recursive=True)
    assert await (root / "plans").entries() == []
