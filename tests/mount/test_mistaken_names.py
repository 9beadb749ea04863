"""No program loses files because a name looks like a spare one, or a directory looks like a link."""

import os
import sqlite3
from contextlib import closing, nullcontext

import pytest

from tenfold.client.directory import moving
from tenfold.errors import TenfoldError, UnavailableError
from tests.members.old_moves import add_second_name
from tests.mount.mounting import at_once, needs_fuse, sh
from tests.mount.test_webdav import dav, start_dav  # noqa: F401

COMPOSED, DECOMPOSED = "caf\u00e9", "cafe\u0301"


@needs_fuse
@pytest.mark.parametrize("below", ["", "/menu"])
def test_rsync_does_not_remove_a_file_whose_name_has_only_changed_its_form(here, tmp_path, below):
    for top, name in ((here.path, DECOMPOSED), (tmp_path / "source", COMPOSED)):
        (file := top / (name + below)).parent.mkdir(parents=True, exist_ok=True)
        file.write_text("text")
        os.utime(file, (1, 1))
    assert "File exists" in sh(f"rsync -rt --delete-after source/ '{here.path}'", tmp_path, code=23)
    assert sh(f"cat {COMPOSED}{below}; rm -r {DECOMPOSED}; ls", here.path) == "text"


@needs_fuse
@pytest.mark.parametrize("when", ["after", "delay"])
def test_rsync_keeps_every_file_of_a_directory_whose_name_has_only_changed_its_form(here, tmp_path, when):
    script = f"""
        mkdir -p source/{DECOMPOSED}/sub; touch source/{DECOMPOSED}/{{b,c,sub/d}}; rsync -rt source/ '{here.path}'
        mv source/{DECOMPOSED} source/{COMPOSED}; touch source/{COMPOSED}/a
        rsync -rt --delete-{when} source/ '{here.path}'
    """
    assert "File exists" in sh(script, tmp_path, code=23)
    assert sorted(sh("find -type f -printf '%f '", here.path).split()) == list("abcd")


@needs_fuse
def test_a_program_that_looks_in_one_thread_and_removes_in_another_is_refused_too(here, root):
    (root / DECOMPOSED).mkdir()
    stored = (root / DECOMPOSED / "menu").create(b"text")
    at_once(os.stat, here / COMPOSED / "menu")
    with pytest.raises(FileExistsError):
        os.unlink(here / DECOMPOSED / "menu")
    assert stored.read() == (root / DECOMPOSED / "menu").open().read()


@needs_fuse
def test_a_program_that_has_seen_a_directory_in_both_forms_removes_its_journal_and_other_files(here, root):
    (root / DECOMPOSED).mkdir()
    with closing(sqlite3.connect(here / COMPOSED / "db")) as database:
        database.executescript("CREATE TABLE t(n); BEGIN; INSERT INTO t VALUES (1)")
        assert (here / DECOMPOSED / "db-journal").exists()
        database.commit()
    (root / DECOMPOSED / "old").create(b"x")
    os.unlink(here / COMPOSED / "old")
    assert os.listdir(here / DECOMPOSED) == ["db"]


def test_a_webdav_client_deletes_in_the_listed_form_what_it_has_uploaded_in_its_own(dav, root):  # noqa: F811
    (root / DECOMPOSED).mkdir()
    assert dav("PUT", f"{COMPOSED}/menu", b"text").status == 201
    assert dav("PROPFIND", f"{COMPOSED}/menu", Depth="0").status == 207
    assert dav("DELETE", f"{DECOMPOSED}/menu").status == 204


@pytest.mark.parametrize(("below", "depth"), [("", "0"), ("/menu", "1")])
def test_a_webdav_client_cannot_delete_a_file_that_it_has_found_under_the_other_form(dav, root, below, depth):  # noqa: F811
    if below:
        (root / DECOMPOSED).mkdir()
    (root / (DECOMPOSED + below)).create(b"text")
    assert dav("PROPFIND", COMPOSED, Depth=depth, User_Agent="rclone").status == 207
    assert dav("DELETE", DECOMPOSED + below, User_Agent="rclone").status == 409
    assert dav("PROPFIND", DECOMPOSED, Depth=depth, User_Agent="another").status == 207
    assert dav("DELETE", DECOMPOSED + below, User_Agent="another").status == 204


@pytest.fixture
def photos(root):
    for name in ("live/photos", "archive"):
        (root / name).mkdir(parents=True)
    (root / "live/photos/picture").create(b"x")
    return root / "live/photos"


async def cut_off(*arguments):
    raise UnavailableError("cut off")


def move_and_die(source, target, monkeypatch, *, decided):
    async def nothing(_):
        pass

    with monkeypatch.context() as patch, nullcontext() if decided else pytest.raises(TenfoldError):
        patch.setattr(moving.Change, "_rewrite", nothing)
        if not decided:
            patch.setattr(moving.Change, "_commit", cut_off)
        source.rename(target)


@needs_fuse
@pytest.mark.parametrize("decided", [False, True])
def test_a_directory_whose_move_died_is_a_directory_under_one_name(here, root, photos, monkeypatch, decided):
    move_and_die(photos, root / "archive/photos", monkeypatch, decided=decided)
    kept, other = ("archive", "live") if decided else ("live", "archive")
    assert sh("find * -mindepth 1", here.path).split() == [f"{kept}/photos", f"{kept}/photos/picture"]
    assert sh(f"rm -r {other}; cd {kept}/photos; echo y >new; cat picture new", here.path) == "xy"


@needs_fuse
def test_removing_the_old_name_spares_the_files_if_the_new_one_is_out_of_reach(here, grid, photos, monkeypatch):
    elsewhere = grid.path(grid.create(directory=True).cap) / "photos"
    move_and_die(photos, elsewhere, monkeypatch, decided=True)
    assert "No such file" in sh("rm -r live/photos", here.path, code=1)
    sh("rm -r live", here.path)
    assert (elsewhere / "picture").open().read() == b"x"


@needs_fuse
@pytest.mark.parametrize(("removed", "kept"), [("live", "archive"), ("archive", "live")])
def test_removing_either_of_two_names_from_an_older_release_spares_the_files(here, grid, root, photos, removed, kept):
    live, archive = ((root / name).cap() for name in ("live", "archive"))
    grid.thread.run(lambda: add_second_name(grid.twin, live, "photos", archive, "photos"))
    sh(f"rm -r {removed}", here.path)
    assert (root / kept / "photos/picture").open().read() == b"x"


@needs_fuse
@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="both names are symlinks, so that rm -r stays out")
def test_a_copy_includes_a_directory_that_an_older_release_gave_a_second_name(here, grid, root, photos, tmp_path):
    live, archive = ((root / name).cap() for name in ("live", "archive"))
    grid.thread.run(lambda: add_second_name(grid.twin, live, "photos", archive, "photos"))
    sh(f"cp -a live {tmp_path}/copy", here.path)
    assert (tmp_path / "copy/photos/picture").read_bytes() == b"x"
