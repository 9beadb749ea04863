"""A synced folder follows deletions into the trash, and out of it."""

import shutil
import time

import pytest

from tenfold.client.directory.trash import restoring
from tenfold.frontends.sync.acting.trashing import Trashing
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_planner import Pair
from tests.sync.test_races import Killed, planned

FILES = {"stays": b"0", "album/one": b"1", "album/2026/two": b"2", "album/2027/three": b"3"}


def test_what_one_device_has_deleted_is_restored_on_all(a, b, root):
    files = {"stays": b"0", "gone": b"1", "album/one": b"2", "album/2026/two": b"3"}
    a.write(files)
    a.once()
    b.once()
    (a / "gone").unlink()
    shutil.rmtree(a / "album")
    a.once()
    b.once()
    assert b.files() == {"stays": b"0"}
    for name in ("gone", "album"):
        (root / name).restore()
    a.once()
    b.once()
    assert a.files() == b.files() == files
    assert root.trash() == []


def test_a_tree_leaves_the_grid_in_one_step_so_no_pause_can_part_it():
    pair = Pair("keep", "d/", "d/x", "d/e/", "d/e/y", "d/empty/")
    pair.a.take("d")
    assert pair.settle() == {"keep": b"keep"}
    assert [line for line in pair.world.story if "REMOVE_REMOTE" in line] == ["device 0: REMOVE_REMOTE 'd' ''"]


def test_a_shared_directory_is_restored_whole_and_shared_as_before(a, b, root, on_grid):
    a.write(FILES), a.once()
    caps = {path: (root / path).cap() for path in ("album", "album/2026", "album/one")}
    b.cap = str(caps["album"])
    b.once(), a.shell("rm -r album"), a.once()
    assert [one.path for one in root.trash()] == ["album"]
    (root / "album").restore(), b.write({"new": b"4"}), b.once(), a.once()
    assert a.files() == on_grid() == FILES | {"album/new": b"4"}
    assert caps == {path: (root / path).cap() for path in caps}


@pytest.mark.parametrize("has_slept", [False, True])
async def test_so_is_one_whose_first_files_went_singly(a, root, on_grid, monkeypatch, has_slept):
    """However long the device takes to follow that. What was deleted well before stays in the trash."""
    a.write(FILES | {"album/draft": b"draft"}), a.once()
    now_s = time.time()
    for command, ago_s in {
        "rm album/draft": 99,
        "rm album/2026/two": 40,
        "rm -r album/2027": 20,
        "rm -r album": 0,
    }.items():
        monkeypatch.setattr(LocalTree, "gone_by_s", lambda *_, at=now_s - ago_s: at)
        a.shell(command)
        await a.once_in_process()
    if has_slept:  # Each gap between the steps now counts as a long one.
        monkeypatch.setattr(restoring, "PAUSE_US", 0)
    (root / "album").restore()
    assert on_grid() == FILES


@pytest.mark.parametrize("path", ["album/2026/two", "album/2026/new"])
@pytest.mark.parametrize("when", ["after the plan", "after the comparison", "just before a kill"])
async def test_a_colleagues_unseen_edit_in_the_tree_wins(a, root, on_grid, monkeypatch, path, when):
    async def compare(*arguments):
        if answers and when == "just before a kill":
            raise Killed
        answers.append(await has_changed(*arguments))
        if len(answers) == 1:
            (root / path).put(b"theirs")
        return answers[-1]

    a.write(FILES), a.once(), a.shell("rm -r album")
    has_changed, answers = Trashing._has_changed, []
    async with planned(a, Do.REMOVE_REMOTE):
        if when == "after the plan":
            (root / path).put(b"theirs")
        else:
            monkeypatch.setattr(Trashing, "_has_changed", compare)
    assert (path in on_grid()) == (when != "just before a kill")
    a.once()
    assert a.files() == on_grid() == {"stays": b"0", path: b"theirs"}
