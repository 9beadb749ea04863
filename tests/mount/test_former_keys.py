"""A move on a mount carries no key out of a shared directory, and no former key into one."""

import errno
import os
import shutil
import subprocess
from contextlib import nullcontext

import pytest

from tenfold.client.directory.errors import InTrashError


def test_a_directory_that_a_file_has_left_is_copied_into_a_share(here, root):
    project, _ = [(root / name).mkdir() for name in ("project", "team")]
    for name in "wages", "plan":
        (root / "project" / name).create(name.encode())
    (root / "project/wages").rename(root / "wages")
    (root / "team").cap()
    subprocess.run(["mv", here / "project", here / "team"], check=True)
    assert (root / "team/project").entry().cap != project and (here / "team/project/plan").read_text() == "plan"


def test_a_rename_out_of_a_share_is_refused_so_that_mv_gives_the_file_new_keys(here, root):
    (root / "team").mkdir()
    kept = (root / "team/wages").create(b"blank")
    assert (here / "team/wages").exists()
    (root / "team").cap()
    with pytest.raises(OSError, match=os.strerror(errno.EXDEV)):
        os.rename(here / "team/wages", here / "wages")
    subprocess.run(["mv", here / "team/wages", here / "wages"], check=True)
    (here / "wages").write_bytes(b"secret")
    assert kept.read() == b"blank"


def test_a_directory_that_its_member_has_only_mounted_is_no_share(shared_grid, start_mount, here, root):
    (root / "films").mkdir()
    film = (root / "films/film").create(b"long")
    start_mount(shared_grid.home, f"{root.cap()}/films")
    os.rename(here / "films/film", here / "film")
    assert (root / "film").entry().cap == film.cap


@pytest.mark.parametrize("change", ["append", "save by renaming", "add a file"])
@pytest.mark.parametrize("moved", ["d", "d/log"])
def test_a_colleagues_save_during_a_move_out_of_a_share_keeps_its_name(root, here, moved, change):
    (root / "team/d").mkdir(parents=True)
    (root / "team/d/log").create(b"first")
    (root / "team").cap()
    late = root / (name := "team/d/new" if change == "add a file" else "team/d/log")

    def copy_and_change(source, target):
        shutil.copy2(source, target)
        if change == "append":
            late.open().append(b" late")
        else:
            (root / "team/d/tmp").create(b"first late")
            (root / "team/d/tmp").rename(late)

    is_apart = (moved, change) == ("d/log", "add a file")
    with nullcontext() if is_apart else pytest.raises(OSError, match=os.strerror(errno.EBUSY)):
        shutil.move(here / "team" / moved, here / "moved", copy_and_change)
    late.open().append(b" later")
    assert late.open().read() == b"first late later"
    os.remove(here / name)


def test_a_colleagues_save_after_a_move_out_of_a_share_is_refused(root, here):
    (root / "team").mkdir()
    colleagues = (root / "team/log").create(b"first")
    (root / "team").cap()
    subprocess.run(["mv", here / "team/log", here / "log"], check=True)
    with pytest.raises(InTrashError):
        colleagues.append(b" late")
    assert (here / "log").read_bytes() == b"first"
