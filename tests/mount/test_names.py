"""Links, Unicode forms and times, as programs that copy and remove trees need them."""

import fcntl
import os
import signal
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from tenfold.client.directory.names import fold
from tenfold.frontends.mount import spellings
from tenfold.frontends.mount.spellings import may_have_two_forms
from tests.live_grid import wait_for
from tests.mount.mounting import at_once, is_deleted, needs_fuse, sh

pytestmark = needs_fuse

COMPOSED, DECOMPOSED = "caf\u00e9.txt", "cafe\u0301.txt"


@pytest.mark.parametrize("by", ["cap", "path"])
@pytest.mark.parametrize("script", ["rm -r folder", "find folder -delete", "mkdir e; rsync -a --delete e/ folder"])
def test_nothing_is_deleted_through_a_linked_directory(here, grid, root, by, script):
    top = grid.path(grid.create(directory=True).cap)
    (top / "theirs/sub").mkdir(parents=True)
    file = (top / "theirs/sub/file").create(b"theirs")
    (root / "folder").mkdir()
    (root / "folder/share").link(top / "theirs" if by == "path" else grid.path((top / "theirs").cap()))
    assert sh("echo mine > folder/share/note; cat folder/share/sub/file; ls -A folder", here.path) == "theirsshare"
    sh(script, here.path)
    assert not (root / "folder/share").find()
    assert (file.read(), (top / "theirs/note").open().read()) == (b"theirs", b"mine\n")


def test_a_directory_that_is_linked_inside_itself_can_be_copied(here, root, tmp_path):
    (root / "a").mkdir()
    (root / "a/file").create(b"x")
    (root / "a/loop").link(root / "a")
    assert sh(f"rsync -a a {tmp_path}/copy; cat a/loop/loop/file; find . | wc -l", here.path) == "x4"


def test_a_directory_that_was_moved_is_still_a_directory(here, there):
    sh("mkdir -p a/b c; mv a/b c", here.path)
    assert sh("sleep 1.1; stat -c %F c/b", here.path) == sh("stat -c %F c/b", there.path) == "directory"


def test_a_tar_with_hard_links_unpacks_and_the_last_name_frees_the_file(here, there, root, tmp_path):
    sh("mkdir -p t/sub; echo one > t/a; ln t/a t/sub/b; tar cf t.tar t", tmp_path)
    sh(f"tar xf {tmp_path}/t.tar; echo two >> t/sub/b", here.path)
    assert sh("cat t/a; stat -c %h t/a; test t/a -ef t/sub/b", there.path) == "one\ntwo\n2"
    file = (root / "t/a").open()
    with open(here / "t/a", "ab", buffering=0) as opened:
        os.unlink(here / "t/a")
        opened.write(b"three")
    assert file.read() == b"one\ntwo\nthree"
    sh("rm -r t", there.path)
    root.empty_trash()
    wait_for(lambda: is_deleted(file))


def test_rsync_keeps_a_name_that_is_not_in_the_usual_unicode_form(here, there, tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / DECOMPOSED).write_text("x")
    sh(f"rsync -a --delete-after {source}/ .", here.path)
    assert os.listdir(there.path) == [DECOMPOSED] and (there / COMPOSED).read_text() == "x"


@pytest.mark.parametrize(
    "forms", [(COMPOSED, DECOMPOSED), ("\u03a9", "\u2126"), ("\u674e", "\uf9e1"), ("K", "\u212a")], ids=ascii
)
@pytest.mark.parametrize(
    "script", ["rsync -a {}/ .", "rsync -a --inplace {}/ .", "cp -r {}/. .", "tar cC {} . | tar x"]
)
def test_two_names_that_differ_only_in_their_form_are_reported(here, tmp_path, script, forms):
    (source := tmp_path / "source").mkdir()
    (source / forms[0]).write_text("composed")
    (source / forms[1]).write_text("decomposed")
    assert "File exists" in sh(f"! ({script.format(source)})", here.path)
    (name,) = os.listdir(here.path)
    assert (here / name).read_text() == (source / name).read_text()


def test_the_normal_form_of_every_character_that_has_another_is_watched():
    changed = [one for one in map(chr, range(sys.maxunicode + 1)) if fold(one) != one]
    assert changed and all(may_have_two_forms(fold(one)) for one in changed)


def test_so_are_two_forms_that_different_threads_write(here):
    at_once((here / COMPOSED).write_text, "composed")
    with pytest.raises(FileExistsError):
        (here / DECOMPOSED).write_text("decomposed")
    assert (here / COMPOSED).read_text() == "composed"


def test_and_a_directory_that_one_thread_has_made_and_another_fills_by_its_other_form(here):
    at_once(os.mkdir, here / COMPOSED)
    with pytest.raises(FileExistsError):
        (here / DECOMPOSED / "file").touch()


def test_and_one_file_that_two_threads_write_by_both_forms_of_an_older_directory(here, root):
    (root / DECOMPOSED).mkdir()
    at_once((here / COMPOSED / "menu").write_text, "first")
    with pytest.raises(FileExistsError):
        (here / DECOMPOSED / "menu").write_text("second")
    assert (here / COMPOSED / "menu").read_text() == "first"


def test_a_directorys_new_name_is_not_another_form_of_its_old_one(here, root):
    (root / "Kunden").mkdir()
    (here / "Kunden/list").write_text("first")
    (here / "Kunden").rename(here / "Kunden 2")
    (here / "Kunden 2/list").write_text("second")
    assert (root / "Kunden 2/list").open().read() == b"second"


def test_plain_names_do_not_push_a_form_out_of_memory(monkeypatch):
    monkeypatch.setattr(spellings, "_NAMES", 8)
    top = SimpleNamespace(cap="top", entry=SimpleNamespace(name=""))
    folder = SimpleNamespace(cap="folder", entry=SimpleNamespace(name="Küche"), upwards=lambda: [folder, top])
    seen, caller = spellings.Spellings(), os.getpid()

    def change(name):
        seen.note_lookup(caller, top, "Küche"), seen.note_lookup(caller, folder, name)
        seen.check_change(caller, folder, name)

    for name in [COMPOSED, *map(str, range(20))]:
        change(name)
    with pytest.raises(FileExistsError):
        change(DECOMPOSED)


@pytest.mark.xfail(strict=True, raises=FileExistsError, reason="a copy of two directories makes the same calls")
def test_one_thread_can_fill_an_older_directory_by_both_forms(here, root):
    (root / DECOMPOSED).mkdir()
    (here / DECOMPOSED / "updated").touch()
    (here / COMPOSED / "added").touch()
    assert len(os.listdir(here / COMPOSED)) == 2


def test_threads_can_fill_an_older_directory_each_by_its_own_form(here, root):
    """rclone updates files by the target's form, and adds them by the source's."""
    (root / DECOMPOSED).mkdir()
    at_once(Path.touch, here / DECOMPOSED / "a")
    (here / COMPOSED / "b").touch()
    sh(f'cd {COMPOSED}; echo text | tee -a c "$PWD/d"', here.path)
    assert sorted(os.listdir(here / COMPOSED)) == list("abcd")


def test_threads_can_fill_a_directory_that_one_of_them_has_opened_by_its_other_form(here, root):
    (root / DECOMPOSED).mkdir()
    folder = os.open(here / COMPOSED, os.O_RDONLY)
    try:
        os.mkdir("a", dir_fd=folder)
        at_once(lambda name: os.mkdir(name, dir_fd=folder), "b", "c")
    finally:
        os.close(folder)
    assert sorted(os.listdir(here / COMPOSED)) == ["a", "b", "c"]


@pytest.mark.parametrize(
    ("script", "modifies"), [("chmod 600 stamp", False), (": > stamp", True), ("truncate -s 0 stamp", True)]
)
def test_times_move(here, there, script, modifies):
    sh("touch -d @5 stamp", here.path)
    before = (here / "stamp").stat()
    sh(script, here.path)
    for after in (here / "stamp").stat(), (there / "stamp").stat():
        assert after.st_ctime_ns > before.st_ctime_ns
        assert (after.st_mtime_ns > before.st_mtime_ns) == modifies


@pytest.mark.usefixtures("unhurried")
def test_a_journals_cap_never_shows_a_later_file(here, root):
    journals = []
    with closing(sqlite3.connect(here / "db", isolation_level=None)) as database:
        database.execute("CREATE TABLE t(n)")
        for number in range(6):
            database.executescript(f"BEGIN; INSERT INTO t VALUES({number})")
            journals.append((root / "db-journal").open())
            database.execute("COMMIT" if number % 2 else "ROLLBACK")
            assert os.listdir(here.path) == ["db"]
        assert database.execute("SELECT sum(n) FROM t").fetchall() == [(9,)]
        wait_for(lambda: all(map(is_deleted, journals)))


def test_df_shows_usage_and_a_killed_mount_leaves_none_behind(make_grid, start_mount):
    def used_bytes(mount):
        space = os.statvfs(mount.path)
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    servers = make_grid()
    servers.cli("alias", "create", "home")
    for words in (["put", "-", "home:first"], ["rm", "home:first"], ["trash", "empty", "home:"]):
        servers.cli(*words)  # The empty trash, and the list that has it, stay.
    mount, other = (start_mount(servers.home, "home:") for _ in range(2))
    before = used_bytes(other)
    sh("head -c 5M /dev/urandom > file; cp file copy; sqlite3 db 'CREATE TABLE t(n)'; touch late", mount.path)
    wait_for(lambda: 10 << 20 < used_bytes(other) - before < 11 << 20)
    with open(mount / "late") as late:
        os.unlink(other / "late")
        servers.cli("trash", "empty", "home:")
        time.sleep(1)
        with pytest.raises(OSError):
            fcntl.flock(late, fcntl.LOCK_EX)
    sh("rm db; sleep 1; rm file copy", mount.path)
    mount.stop(signal.SIGKILL)
    servers.cli("trash", "empty", "home:")
    servers.cli("tidy")
    wait_for(lambda: used_bytes(other) - before <= 4096)


def test_a_lock_does_not_hide_a_file_for_its_names_ending(here, root):
    with open(here / "db", "w") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        (root / "db-journal").create(b"text")
        assert (here / "db-journal").read_text() == "text"


@pytest.mark.parametrize("script", ["rsync -a {}/ .", "cp -r {}/. .", "tar cC {} . | tar x"])
def test_two_directories_that_differ_only_in_their_form_are_reported(here, tmp_path, script):
    for name, inside in ((COMPOSED, "composed"), (DECOMPOSED, "decomposed")):
        (tmp_path / "source" / name).mkdir(parents=True)
        (tmp_path / "source" / name / inside).write_text(inside)
    assert "File exists" in sh(f"! ({script.format(tmp_path / 'source')})", here.path)
    (name,) = os.listdir(here.path)
    assert len(os.listdir(here / name)) == 1


def test_a_directory_can_be_filled_by_the_other_form_of_its_name(here):
    sh(f"mkdir {DECOMPOSED}; touch {DECOMPOSED}/a; touch {COMPOSED}/b; echo c > {COMPOSED}/c", here.path)
    assert sorted(os.listdir(here / COMPOSED)) == ["a", "b", "c"]


def test_equal_symlinks_are_different_files_and_keep_their_inodes(here, there):
    sh("mkdir a b; ln -s target a/link; ln -s target b/link", here.path)
    first, second = ((there / name).lstat().st_ino for name in ("a/link", "b/link"))
    sh("mv a/link b/link; mv b/link b/moved", here.path)
    assert second != first == (here / "b/moved").lstat().st_ino == (there / "b/moved").lstat().st_ino
