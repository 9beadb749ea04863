"""A folder whose disk comes and goes, one behind a symlink, and files that move from one folder to another."""

import os
import shutil

import pytest

from tests.cluster.test_resuming import Uploader
from tests.live_grid import wait_for

FILES = {"d/x": b"x", "d/y": b"y", "z": b"z"}


@pytest.mark.parametrize("is_linked", [False, True], ids=["by its own path", "through a symlink"])
def test_a_folder_whose_disk_is_pulled_and_returns_loses_nothing(a, root, on_grid, tmp_path, is_linked):
    (disk := tmp_path / "disk").mkdir()
    a.top = a.top.rename(disk / "folder")
    if is_linked:
        (link := tmp_path / "link").symlink_to(a.top)
        a.top = link
    a.write(FILES), a.start(), a.wait_until_synced(3)
    pulled = disk.rename(tmp_path / "pulled")
    disk.mkdir(), wait_for(lambda: "not mounted" in a.said)
    a.kill(), a.start(), wait_for(lambda: a.said.count("not mounted") == 2)
    (root / "z").remove(final=True), (root / "new").create(b"new"), (pulled / "folder/d/x").write_bytes(b"edited")
    assert not os.listdir(disk)
    pulled.rename(disk), a.wait_until_it_has(files := {"d/x": b"edited", "d/y": b"y", "new": b"new"})
    wait_for(lambda: on_grid() == files and a.binned() == {"z": [b"z"]})


@pytest.mark.parametrize("move", [os.rename, lambda old, new: (shutil.copytree(old, new), shutil.rmtree(old))])
def test_a_running_folder_that_is_moved_and_leaves_a_symlink_goes_on(a, root, on_grid, tmp_path, move):
    a.write(FILES), a.start(), a.wait_until_synced(3)
    move(a.top, tmp_path / "disk"), wait_for(lambda: "missing" in a.said)
    a.top.symlink_to(tmp_path / "disk"), a.write({"new": b"new"})
    wait_for(lambda: on_grid() == FILES | {"new": b"new"}), a.wait_until_synced(4)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_file_that_the_quota_holds_only_once_moves_to_another_folder_when_the_trash_is_emptied(
    a, b, live, tmp_path, is_running
):
    member, film = Uploader(live, tmp_path, quota="10 MB"), os.urandom(6_000_000)
    for device, alias in (a, "one"), (b, "two"):
        member("alias", "create", alias)
        device.home, device.cap = member.home, f"{alias}:"
    a.write({"film": film, "notes": b"notes"}), a.once(), b.once()
    (a / "film").rename(b / "film")
    if is_running:
        b.start(), wait_for(lambda: "'tenfold trash empty'" in b.said), a.start()
        wait_for(lambda: "film" in member("trash", "list", "one:").text)
        member("trash", "empty", "one:"), b.wait_until_synced(1)
    else:
        b.once(code=4), a.once(), b.once(code=4), member("trash", "empty", "one:"), b.once()
    assert member("get", "two:film").stdout == film and a.files() == {"notes": b"notes"}
