"""Lists below the top of a folder, and one synced folder inside another."""

import shutil

import pytest

from tenfold.frontends.sync.planning.planner import Do
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.sync.test_left_out import LIST, SECRET
from tests.sync.test_races import planned

SITE = {f"site/{LIST}": b".env\n/build\n", "site/index": b"hello", "other": b"other"}


def test_a_list_applies_to_the_directory_that_holds_it(a, b, root, on_grid):
    (root / "site").mkdir()
    b.cap += "/site"
    b.write({LIST: SITE[f"site/{LIST}"]}), b.once()
    sent = {".env": b"1", "build": b"2", "site/deep/build": b"3", "site2/.env": b"4"}
    a.write(sent | dict.fromkeys(["site/.env", "site/deep/.env", "site/build/x"], SECRET)), a.once()
    assert on_grid().keys() == {*sent, f"site/{LIST}"}
    assert a.status()["left_out"]["site/.env"] == f"site/{LIST}, line 1: .env" and a.status()["state"] == "synced"


def test_a_deeper_list_takes_nothing_in_that_one_above_leaves_out(a, on_grid):
    a.write({LIST: b".env", f"site/{LIST}": b"!.env\n!*.tmp", "site/.env": SECRET, "site/x.tmp": b"", "x.tmp": b""})
    a.once()
    assert on_grid().keys() == {LIST, f"site/{LIST}", "site/x.tmp"}


def test_a_running_folder_asks_the_grid_for_each_list_above_a_new_file(a, root, on_grid):
    a.write({"site/deep/index": b""}), a.start()
    wait_for(lambda: a.status().get("state") == "synced")
    (root / "site" / LIST).put(b".env")
    a.write({"site/deep/.env": SECRET, "site/deep/new": b""})
    wait_for(lambda: "site/deep/new" in on_grid() and a.status()["state"] == "synced")
    assert SECRET not in on_grid().values()


@pytest.mark.parametrize("made", [f"site/{LIST}", "site/.tenfold-sync/lock"])
async def test_what_is_left_out_after_the_plan_is_not_sent(a, on_grid, made):
    a.write({"site/index": b""}), a.once(), a.write({"site/.env": SECRET})
    async with planned(a, Do.ADD_REMOTE):
        a.write({made: b".env"})
    assert SECRET not in on_grid().values()


@pytest.mark.parametrize("name", ["site", "renamed: site"])
def test_a_line_that_a_colleague_takes_out_still_holds_there(a, root, on_grid, name):
    a.write(SITE), a.once()
    (root / "site" / LIST).put(b""), a.once()
    if name != "site":
        (root / "site").rename(root / name), a.once()
    a.write({LIST: b".env"}), a.once(), a.write({LIST: b""}), a.once()  # The same line, in another list.
    a.write({f"{name}/.env": SECRET}), a.once()
    assert SECRET not in on_grid().values() and a.status()["kept_out"].keys() == {f"{name}/.env"}
    run("sync", "--release", a / name / ".env"), a.once(), a.write({f"{name}/deep/.env": b""}), a.once()
    assert {f"{name}/.env", f"{name}/deep/.env"} <= on_grid().keys()


@pytest.mark.parametrize("by", ["the member", "a colleague"])
def test_a_list_moves_with_its_directory(a, root, on_grid, by):
    a.write(SITE), a.once()
    a.shell("mv site web") if by == "the member" else (root / "site").rename(root / "web")
    a.once(), a.write({"web/.env": SECRET, "site/.env": b"sent"}), a.once()
    assert SECRET not in on_grid().values() and on_grid()["site/.env"] == b"sent"
    assert b"still left out" in run("sync", "--release", a / "web/.env", code=2).stderr


def test_a_list_that_cannot_be_used_holds_back_only_its_directory(a, on_grid):
    a.write({"site/new": SECRET, "other": b""}), (a / "site" / LIST).symlink_to("elsewhere")
    assert f"site/{LIST}: it is a symlink" in a.once(code=1)
    assert on_grid().keys() == {"other"}


@pytest.fixture
def inner(a, b, root):
    """`b` syncs a private directory, in a folder inside `a`'s."""
    (root / "club").mkdir(), (root / "private").mkdir(), (root / "private/diary").put(SECRET)
    a.cap, b.cap, b.top = f"{a.cap}/club", f"{b.cap}/private", a / "Mine"
    a.write({"minutes": b""}), b.top.mkdir()
    return lambda: {str(path).partition("club/")[2] for path, _ in (root / "club").walk()} - {"", "Mine"}


@pytest.mark.parametrize("is_running", [False, True])
def test_a_synced_folder_inside_another_is_not_entered(a, b, inner, is_running):
    if is_running:
        a.start(), wait_for(lambda: a.status().get("state") == "synced")
    b.once()
    wait_for(lambda: a.status()["warnings"]) if is_running else a.once()
    assert inner() == {"minutes"} and "a synced folder of its own" in a.status()["left_out"]["Mine"]


def test_and_stays_out_when_it_is_no_longer_synced_until_it_is_released(a, b, inner):
    b.once(), a.once(), shutil.rmtree(b / ".tenfold-sync"), a.shell("mv Mine Old"), a.once()
    assert inner() == {"minutes"} and a.status()["kept_out"].keys() == {"Old"}
    run("sync", "--release", a / "Old"), a.once()
    assert inner() == {"minutes", "Old", "Old/diary"}


def test_one_that_still_has_its_record_is_released_only_once_it_has_stopped(a, b, inner):
    b.start(), b.wait_until_synced(1), a.once()
    run("sync", "--release", a / "Mine", code=2), b.kill()
    run("sync", "--release", a / "Mine"), a.once()
    assert inner() == {"minutes", "Mine/diary"}


def test_nor_while_it_has_something_that_it_would_keep_out(a, b, inner):
    b.write({LIST: b".env", ".env": SECRET}), b.once(), a.once(), b.shell("mv .env .env.old")
    assert b".env.old" in run("sync", "--release", a / "Mine", code=2).stderr
