"""A move on a mount carries no key out of a shared directory, and no former key into one."""

import errno
import os
import shutil
import subprocess

import pytest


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="after EXDEV the copy and the removal are separate steps")
def test_a_colleagues_edit_during_a_move_out_of_a_share_is_in_the_copy_or_refused(root, here):
    (root / "team").mkdir()
    colleagues = (root / "team/log").create(b"first")
    (root / "team").cap()

    def copy_and_append(source, target):
        shutil.copy2(source, target)
        colleagues.append(b" late")

    shutil.move(here / "team/log", here / "log", copy_and_append)
    assert (here / "log").read_bytes() == colleagues.read()
