"""No program loses files because a name looks like a spare one, or a directory looks like a link."""

import os
import sqlite3
from contextlib import closing

import pytest

from tenfold.client.directory import moving
from tenfold.client.directory.register import Register
from tenfold.errors import BygoneError, TenfoldError, UnavailableError
from tenfold.frontends.mount.namesakes import Namesakes
from tests.members.household import Household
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


@needs_fuse
def test_a_directory_whose_move_did_not_get_to_its_new_name_is_still_a_directory(here, grid, root, photos, monkeypatch):
    monkeypatch.setattr(moving, "_receive", cut_off)
    monkeypatch.setattr(Register, "remove", cut_off)
    with pytest.raises(TenfoldError):
        photos.rename(root / "archive/photos")
    assert len(grid.thread.run(Register(grid.twin, photos.entry()).tokens)) == 2
    assert sh("find live -type f", here.path) == "live/photos/picture"


@needs_fuse
def test_removing_one_of_the_two_names_that_a_move_has_left_spares_the_files(here, root, photos, monkeypatch):
    monkeypatch.setattr(moving, "_drop", cut_off)
    with pytest.raises(TenfoldError):
        photos.rename(root / "archive/photos")
    assert sh("ls archive; rm -r live/photos; ls live", here.path) == "photos"
    assert (root / "archive/photos/picture").open().read() == b"x"


@needs_fuse
@pytest.mark.parametrize(("removed", "kept"), [("live", "archive"), ("archive", "live")])
def test_removing_either_name_spares_the_files_before_the_mount_has_seen_the_other(
    here, root, photos, monkeypatch, removed, kept
):
    monkeypatch.setattr(moving, "_drop", cut_off)
    with pytest.raises(TenfoldError):
        photos.rename(root / "archive/photos")
    sh(f"rm -r {removed}/photos", here.path)
    assert (root / kept / "photos/picture").open().read() == b"x"


@needs_fuse
def test_a_second_name_that_a_move_has_left_is_found_again_after_it_is_renamed(here, root, photos, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(TenfoldError):
        patch.setattr(moving, "_drop", cut_off)
        photos.rename(root / "archive/photos")
    assert (here / "live/photos").is_symlink()
    (root / "archive/photos").rename(root / "archive/pictures")
    sh("rm -r live", here.path)
    assert (root / "archive/pictures/picture").open().read() == b"x"


@needs_fuse
@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="nothing records where a killed move's other name is")
def test_removing_the_old_name_spares_the_files_if_the_new_one_is_out_of_reach(here, grid, photos, monkeypatch):
    elsewhere = grid.path(grid.create(directory=True).cap) / "photos"
    monkeypatch.setattr(moving, "_drop", cut_off)
    with pytest.raises(TenfoldError):
        photos.rename(elsewhere)
    sh("rm -r live/photos", here.path)
    assert (elsewhere / "picture").open().read() == b"x"


@pytest.mark.parametrize("failure", [UnavailableError, BygoneError])
async def test_a_search_that_too_few_servers_answer_does_not_pass_for_one_that_found_no_name(monkeypatch, failure):
    async def fail(_):
        raise failure

    home = await Household.make("mkdir live/photos", "mkdir archive", "alias top .")
    monkeypatch.setattr(moving, "_drop", cut_off)
    await home.run("mv live/photos archive/photos")
    grid, live, entry = home.session(), await home.cap("live"), (await home.entries())["live/photos"]
    namesakes = Namesakes(grid)
    with monkeypatch.context() as patch:
        patch.setattr(grid.file(await home.cap("archive")), "look", fail)
        if failure is BygoneError:  # That may never end, and must not make the directory above unavailable.
            assert not await namesakes.has_any(live, entry)
            return
        with pytest.raises(UnavailableError):
            await namesakes.has_any(live, entry)
    assert await namesakes.has_any(live, entry)
    await grid.chores.close()
