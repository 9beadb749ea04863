"""Files and directories keep their times, also when nothing else changes."""

import os

import pytest

from tenfold.client.directory.directory import Directory
from tests.live_grid import wait_for
from tests.sync.test_left_out import sync

THEN, LATER = 10**9, 10**9 + 1000
FILES = {"d/e/x": b"x", "d/y": b"y", "f": b"f"}


def touch(device, time_s, *paths):
    for path in paths:
        os.utime(device / path, (time_s, time_s))


def times(device, *paths):
    return {(device / path).stat().st_mtime for path in paths}


def test_a_directory_keeps_its_time(a, b):
    a.write(FILES), (a / "empty").mkdir()
    touch(a, THEN, "d/e/x", "d/e", "d", "empty")
    sync(a, b, a)
    assert times(a, "d/e/x", "d/e", "d", "empty") == times(b, "d/e/x", "d/e", "d", "empty") == {THEN}


@pytest.mark.parametrize("path", ["f", "d", "d/e"])
def test_a_change_of_time_alone_is_synced_both_ways(a, b, root, path):
    a.write(FILES)
    sync(a, b)
    version = (root / "f").open().stat().version
    for first, second, time_s in (a, b, THEN), (b, a, LATER):
        touch(first, time_s, path)
        sync(first, second, first)
        assert times(a, path) == times(b, path) == {time_s}
    assert (root / "f").open().stat().version == version and a.files() == b.files() == FILES


def test_a_directory_whose_time_is_put_back_after_a_change_keeps_it(a, b):
    a.write(FILES), touch(a, THEN, "d")
    sync(a, b)
    a.write({"d/new": b"new"}), touch(a, THEN, "d")
    sync(a, b)
    assert times(b, "d") == {THEN}


def test_a_time_follows_a_rename(a, b):
    a.write(FILES)
    sync(a, b)
    a.shell("mv d moved"), touch(a, THEN, "moved/y")
    sync(a, b)
    assert times(b, "moved/y") == {THEN}


def test_an_edit_beats_a_time_and_makes_no_conflict(a, b):
    a.write(FILES)
    sync(a, b)
    touch(a, THEN, "f"), b.write({"f": b"edited"}), touch(b, LATER, "f")
    sync(a, b, a)
    assert a.files() == b.files() == FILES | {"f": b"edited"} and times(a, "f") == times(b, "f") == {LATER}


def test_of_two_times_the_first_on_the_grid_holds(a, b):
    a.write(FILES)
    sync(a, b)
    touch(a, THEN, "f", "d"), touch(b, LATER, "f", "d")
    sync(a, b, a)
    assert times(a, "f", "d") == times(b, "f", "d") == {THEN}


async def test_saves_and_new_files_set_no_time(a, b, monkeypatch):
    a.write(FILES)
    sync(a, b)
    monkeypatch.delattr(Directory, "set_attributes")
    a.shell("sed -i s/y/Y/ d/y && echo new > d/new && rm d/e/x")
    for device in a, b, a:
        assert not (await device.once_in_process()).waiting
    assert a.files() == b.files()


def test_a_read_cap_takes_times_and_sends_none(a, b, root):
    a.write(FILES), touch(a, THEN, "d")
    b.cap = str(root.cap().read_cap())
    sync(a, b)
    touch(b, LATER, "f")
    sync(b)
    assert times(b, "d") == {THEN}


def test_running_folders_follow_times(a, b):
    a.start(), b.start()
    a.write(FILES), touch(a, THEN, *FILES, "d/e", "d")
    b.wait_until_it_has(FILES)
    wait_for(lambda: times(b, *FILES, "d/e", "d") == {THEN})
    touch(b, LATER, "f", "d/e")
    wait_for(lambda: times(a, "f", "d/e") == {LATER})


def test_an_unshare_changes_no_time(a, root):
    (root / "team").mkdir()
    a.cap += "/team"
    a.write(FILES), touch(a, THEN, *FILES, "d/e", "d")
    sync(a)
    a.write({"f": b"edited"}), touch(a, LATER, "f")
    sync(a)
    (root / "team").unshare()
    sync(a)
    assert times(a, "d/e/x", "d/y", "d/e", "d") == {THEN} and times(a, "f") == {LATER}


def test_a_time_that_the_grid_cannot_hold_keeps_no_other_file_back(a, on_grid):
    a.write(files := {f"f{number}": b"x" for number in range(10)}), a.write({"odd": b"odd"})
    os.utime(a / "odd", (11e9, 11e9)), a.once(code=None)
    assert files.items() <= on_grid().items() and a.status()["problems"].keys() <= {"odd"}


def test_an_edit_keeps_a_time_before_1970(a, b):
    a.write({"scan": b"old"}), a.once(), a.write({"scan": b"new"}), os.utime(a / "scan", (-1e9, -1e9))
    a.once(), b.once()
    assert (b / "scan").stat().st_mtime == -1e9
