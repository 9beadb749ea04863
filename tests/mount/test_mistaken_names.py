"""No program loses files because a name looks like a spare one, or a directory looks like a link."""

import os
import sqlite3
import tempfile
from contextlib import closing, nullcontext

import pytest

from tenfold.client.directory.moves import moving
from tenfold.client.directory.register import Register
from tenfold.errors import TenfoldError, UnavailableError
from tests.members.old_moves import add_second_name
from tests.mount.mounting import at_once, needs_fuse, sh
from tests.mount.test_webdav import RCLONES_QUESTION, dav, start_dav  # noqa: F401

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
    assert dav("PROPFIND", COMPOSED, RCLONES_QUESTION, Depth=depth, User_Agent="rclone").status == 207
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


@pytest.fixture
def second_name(grid, root, photos):
    """What `ln live/photos archive/photos` left in older releases."""
    (photos / "sub").mkdir()
    (photos / "sub/deep").create(b"y")
    live, archive = ((root / name).cap() for name in ("live", "archive"))
    grid.thread.run(lambda: add_second_name(grid.twin, live, "photos", archive, "photos"))
    return root / "archive/photos"


def is_whole(directory):
    return [(directory / name).open().read() for name in ("picture", "sub/deep")] == [b"x", b"y"]


@needs_fuse
def test_a_copy_includes_a_directory_that_an_older_release_gave_a_second_name(here, second_name, tmp_path):
    sh(f"cp -a live {tmp_path}/copy", here.path)
    assert not (copy := tmp_path / "copy/photos").is_symlink() and sh("cat picture sub/deep", copy) == "xy"


@needs_fuse
def test_a_move_off_the_mount_includes_it_too_and_leaves_the_second_name_whole(here, second_name, tmp_path):
    assert "not permitted" in sh(f"mv live {tmp_path}/moved", here.path, code=1)
    assert sh("cat picture sub/deep", tmp_path / "moved/photos") == "xy" and is_whole(second_name)


@needs_fuse
@pytest.mark.parametrize("script", ["rm -rf live", "find live -type f -exec rm {} +"])
def test_it_cannot_be_emptied_through_its_first_name(here, second_name, script):
    assert "not permitted" in sh(script, here.path, code=1)
    assert is_whole(second_name) and "'photos' has a second name" in here.log


@needs_fuse
def test_nor_if_the_second_is_not_known_to_be_in_use(here, grid, photos, second_name):
    grid.thread.run(Register(grid.twin, photos.entry()).doubt_all)
    assert "not permitted" in sh("rm -r live", here.path, code=1)
    assert is_whole(second_name)


@needs_fuse
def test_removing_the_second_name_spares_the_files_and_ends_that_refusal(here, there, photos, second_name):
    sh("ls -R live", here.path)
    sh("rm -r archive", there.path)
    assert is_whole(photos)
    assert sh("rm -r live; ls", here.path) == ""


@needs_fuse
def test_it_can_be_emptied_on_purpose_and_then_lose_only_its_first_name(here, second_name):
    sh("rm archive/photos/picture; rm -r live/.linked-photos/sub; rm -r live", here.path)
    assert sh("touch archive/photos/new; ls archive/photos/", here.path) == "new"


@needs_fuse
def test_programs_remove_their_own_temporary_files_there(here, second_name):
    folder = here / "live/photos/sub"
    for mode in ("DELETE", "WAL"):
        with closing(sqlite3.connect(folder / "db")) as database:
            database.executescript(f"PRAGMA journal_mode={mode}; CREATE TABLE in_{mode}(n)")
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        os.symlink("nowhere", f"{scratch}/symlink")
        os.link(folder / "deep", f"{scratch}/link")
    backup = (folder / "deep").rename(folder / "deep~")
    (folder / "deep").write_bytes(b"y")
    backup.unlink()
    assert sorted(os.listdir(folder)) == ["db", "deep"] and is_whole(second_name)
