"""A move that has had to wait takes only what was moved, and does not wait for ever."""

import random
import shutil

import pytest

from tenfold import Kind
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_planner import Pair


@pytest.mark.parametrize("first", ["the move", "the new directory"])
@pytest.mark.parametrize("old", ["renamed", "deleted"])
def test_a_directory_that_has_taken_the_old_name_is_not_moved(first, old):
    pair = Pair("drafts/", "drafts/flyer", "club/", "club/agenda")
    pair.a.move("drafts", "club/drafts")
    pair.b.move("drafts", "old") if old == "renamed" else pair.b.take("drafts")
    if first == "the new directory":  # Otherwise the grid's directory would stay, and count as the one that was moved.
        pair.world.settle([pair.b], random.Random(0))
    pair.b.add("drafts", pair.b.new(Kind.DIRECTORY))
    pair.b.add("drafts/letter", pair.b.new(Kind.FILE, b"private"))
    pair.world.settle([pair.a if first == "the move" else pair.b], random.Random(0))
    assert [path for path, content in pair.settle().items() if content == b"private"] == ["drafts/letter"]


def test_a_file_that_has_taken_the_old_name_is_not_moved():
    pair = Pair("today", "other")
    pair.a.move("today", "monday")
    pair.b.move("today", "mine")
    pair.b.add("today", pair.b.new(Kind.FILE, b"Tuesday's"))
    assert pair.settle() == {"monday": b"today", "mine": b"today", "today": b"Tuesday's", "other": b"other"}


def test_crossed_moves_do_not_wait_for_a_step_that_has_nothing_to_do_with_them():
    pair = Pair("p/", "p/x", "q/", "q/y")
    pair.a.move("p", "q/p")
    pair.world.settle([pair.a], random.Random(0))
    pair.b.move("q", "p/q")
    pair.b.add("unrelated", pair.b.new(Kind.FILE, b"over quota"))
    assert {step.path for step in pair.b.look() if step.do is not Do.RECORD} > {"unrelated"}


def test_an_unrecorded_save_does_not_bring_back_a_directory_whose_name_a_file_has_taken():
    pair = Pair("report/", "report/parts/", "report/parts/1", "report/deleted", "archive/", "archive/other")
    pair.a.write(pair.a.all()["report/parts/1"], b"edited")
    pair.a.look()
    pair.a.dying = True
    pair.a.step(random.Random(0))
    pair.a.take("report/deleted"), pair.a.move("report", "archive/report")
    pair.a.add("report", pair.a.new(Kind.FILE, b"one file"))
    wanted = {"archive/other": b"archive/other", "archive/report/parts/1": b"edited", "report": b"one file"}
    assert pair.settle() == wanted


def test_a_directory_whose_identity_has_not_lasted_is_moved_whole():
    pair = Pair("team/", "team/doc", on_fat=True)
    pair.a.move("team", "moved")
    pair.world.settle([pair.a], random.Random(0))
    pair.b.add("team/new", pair.b.new(Kind.FILE, b"new"))
    pair.b.all()["team"].identity = "as on FAT after a write"
    assert pair.settle() == {"moved/doc": b"team/doc", "moved/new": b"new"}


def test_where_identities_last_it_is_a_new_directory_and_nothing_in_it_is_moved_or_lost():
    pair = Pair("team/", "team/doc")
    pair.a.move("team", "moved")
    pair.world.settle([pair.a], random.Random(0))
    pair.b.add("team/new", pair.b.new(Kind.FILE, b"new"))
    pair.b.all()["team"].identity = "made anew"
    files = pair.settle()
    assert (files.pop("moved/doc"), files.pop("team/new")) == (b"team/doc", b"new")
    assert all(path.startswith("team/doc") and content == b"team/doc" for path, content in files.items())


def test_a_file_that_has_taken_the_old_name_is_not_moved_once_the_new_directory_is_there(a, root, on_grid):
    a.write({"own/draft": b"for the team", "other": b"other"})
    a.once()
    a.shell("mkdir team && mv own/draft team/")
    (root / "own/draft").remove(), (root / "own/draft").create(b"private")
    a.once()
    assert on_grid() == {"team/draft": b"for the team", "own/draft": b"private", "other": b"other"}


@pytest.mark.parametrize("common", [{}, {"own/proj/__init__.py": b""}])
def test_a_new_directory_with_the_old_name_does_not_follow_a_colleagues_move(a, root, on_grid, common):
    a.write({"own/proj/main.py": b"main", "team/doc": b"doc"} | common)
    a.once()
    (root / "own/proj").rename(root / "team/proj")
    shutil.rmtree(a / "own/proj")
    a.write({"own/proj/private.py": b"private"} | common)
    a.once()
    assert [path for path in on_grid() if "private" in path] == ["own/proj/private.py"]
