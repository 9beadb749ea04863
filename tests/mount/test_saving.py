"""A rename changes only names, and those who were given a file's cap see what an editor saves."""

import errno
import fcntl
import os
import random

import pytest

import tenfold
from tests.live_grid import wait_for
from tests.mount.mounting import at_once, is_deleted, needs_fuse, sh, traffic

pytestmark = needs_fuse

VIM = "vim -u NONE -N -es -c 'set backupskip= {}' -c s/old/new/ -c wq note"
ONE_PROGRAM = """perl -e 'rename "note", "WRL1.tmp"; rename "x", "note"; unlink "WRL1.tmp"'"""
EDITORS = {
    "sed": ("sed -i s/old/new/ note", None),
    "sed with a backup": ("sed -i.bak s/old/new/ note", "note.bak"),
    "perl with a backup": ("perl -pi.orig -e s/old/new/ note", "note.orig"),
    "vim renaming": (VIM.format("backupcopy=no"), None),
    "vim copying": (VIM.format("backupcopy=yes"), None),
    "vim choosing": (VIM.format("backupcopy=auto"), None),
    "vim with a backup": (VIM.format("backupcopy=no backup"), "note~"),
    "rsync": ("sed s/old/new/ note > $LOCAL; rsync -I $LOCAL note", None),
    "rsync with a backup": ("sed s/old/new/ note > $LOCAL; rsync -Ib $LOCAL note", "note~"),
    "jupyter": ("cp -p note .~note; sed s/old/new/ .~note > note; rm .~note", None),
    "by way of another folder": ("mkdir t; cp -p note t/x; sed s/old/new/ note > t/x; mv t/x note; rmdir t", None),
    "old one aside": (f"cp -p note x; sed s/old/new/ note > x; {ONE_PROGRAM}", None),
}


@pytest.mark.parametrize("editor", EDITORS)
def test_a_file_keeps_its_cap(here, there, root, tmp_path, editor):
    script, backup = EDITORS[editor]
    shared = (root / "note").create(b"old old\n", mode=0o640)
    for before, after in (("old old\n", "new old\n"), ("new old\n", "new new\n")):
        sh(f"LOCAL={tmp_path}/local; {script}", here.path)
        assert (here / "note").read_text() == (there / "note").read_text() == after
        assert (root / "note").entry().mode == 0o640
        if not backup:
            assert (shared.read().decode(), (root / "note").cap()) == (after, shared.cap)
        elif before == "old old\n":  # The next save replaces or removes this backup.
            assert (shared.read().decode(), (root / backup).cap()) == (before, shared.cap)
        assert set(os.listdir(there.path)) == {"note", backup} - {None}
        assert not backup or (there / backup).read_text() == before


@pytest.mark.parametrize(("old_size", "new_size"), [(0, 50_000), (3_000_000, 0), (3_000_000, 2_000_001)])
def test_the_saved_file_has_the_drafts_content_mode_and_time(here, there, root, old_size, new_size):
    data = random.Random(0).randbytes(3_000_000)
    shared = (root / "file").create(data[:old_size])
    (here / "draft").write_bytes(data[:new_size])
    draft = (root / "draft").open()
    sh("chmod 600 draft; touch -d @77 draft; mv draft file", here.path)
    assert shared.read() == draft.read() == (here / "file").read_bytes() == data[:new_size]
    assert sh("stat -c '%a %Y' file", here.path) == sh("stat -c '%a %Y' file", there.path) == "600 77"


def test_a_file_that_is_only_moved_takes_its_cap_along(here, root):
    moved, replaced = (root / "a").create(b"a"), (root / "b").create(b"b")
    sh("mv a b; mv b b-2026; echo next > b", here.path)
    assert (root / "b-2026").entry().cap == moved.cap and moved.read() == replaced.read() == b"a"
    sh("rm b-2026", here.path)
    root.empty_trash()
    wait_for(lambda: is_deleted(moved) and is_deleted(replaced))


def test_descriptors_go_on_as_on_a_local_disk(here, root):
    shared = (root / "file").create(b"old" * 100_000)
    with open(here / "file", "r+b", buffering=0) as old, open(here / "draft", "w+b", buffering=0) as new:
        fcntl.flock(old, fcntl.LOCK_EX)
        new.write(b"new")
        os.rename(here / "draft", here / "file")
        assert os.fstat(old.fileno()).st_ino != os.fstat(new.fileno()).st_ino == (here / "file").stat().st_ino
        fcntl.flock(new, fcntl.LOCK_EX)
        for file in (new, old):
            file.write(b"er")
            os.fsync(file.fileno())
        assert os.pread(old.fileno(), 1 << 20, 0) == b"erd" + b"old" * 99_999
    assert shared.read() == (here / "file").read_bytes() == b"newer"


def test_a_log_that_is_rotated_while_it_is_written_is_not_taken_for_a_save(here, root):
    with open(here / "log", "ab", buffering=0) as log:
        log.write(b"one ")
        sh("mv log log.old; echo fresh > log", here.path)
        log.write(b"two")
    assert sh("cat log log.old", here.path) == "fresh\none two"


def test_a_save_leaves_a_files_other_names_alone(here):
    assert sh("echo old > note; ln note snapshot; sed -i s/old/new/ note; cat note snapshot", here.path) == "new\nold"


def test_a_save_does_not_follow_a_file_that_another_device_has_moved(here, root):
    stored = (root / "note").create(b"old")
    sh("echo new > draft; cat note", here.path)
    (root / "note").rename(root / "archive")
    os.rename(here / "draft", here / "note")
    assert (stored.read(), (root / "note").open().read()) == (b"old", b"new\n")


def test_two_devices_that_save_by_renaming_leave_one_whole_version(here, there, root):
    shared = (root / "note").create(b"start")

    def save(mount):
        mark = b"h" if mount is here else b"t"
        for number in range(1, 15):
            (draft := mount / f"note.{mark.decode()}").write_bytes(mark * 5000 * number)
            os.rename(draft, mount / "note")
            assert len(set(shared.read())) == 1

    at_once(save, here, there)
    assert len(shared.read()) == 70_000 and os.listdir(here.path) == ["note"]


def test_a_rename_that_must_not_replace_does_not(here, root):
    stored = (root / "note").create(b"old")
    sh("echo new > draft; mv -n draft note || true", here.path)
    with pytest.raises(OSError, match=os.strerror(errno.EEXIST)):
        (here / "note").touch(exist_ok=False)
    assert stored.read() == b"old"


def test_a_name_that_was_moved_aside_starts_afresh(here):
    assert sh("echo old > n; mv n n.bak; echo new > n; cat n n.bak", here.path) == "new\nold"
    assert sh("mv n n.bak; cat < n.bak > n; cat n n.bak", here.path) == "new\nnew"


def test_an_old_descriptor_outlives_the_name_and_its_pointer(here, root):
    shared = (root / "note").create(data := random.Random(0).randbytes(600_000))
    with open(here / "note", "rb", buffering=0) as old:
        sh("echo new > draft; mv draft note", here.path)
        assert shared.read() == b"new\n"
        sh("rm note; sleep 2", here.path)
        assert old.read() == data
    root.empty_trash()
    wait_for(lambda: is_deleted(shared))


def test_a_link_to_a_cap_goes_on_to_the_new_file(here, grid, root):
    shared = (root / "note").create(b"old\n")
    (root / "link").link(grid.path(shared.cap))
    with open(here / "note", "rb"):
        assert sh("cat link; sed -i s/old/new/ note; echo more >> link; cat link", here.path) == "old\nnew\nmore"
    assert sh("flock -n note flock -n link true || echo locked; cat note", here.path) == "locked\nnew\nmore"


def test_a_log_that_is_rotated_loses_no_append_of_another_device(here, there, root):
    (root / "log").create()
    (root / "log.1").create(b"older ")

    def work(mount):
        if mount is here:
            wait_for(lambda: (root / "log").info().size > 20)
            return os.rename(here / "log", here / "log.1")
        with open(there / "log", "ab", buffering=0) as log:
            for number in range(60):
                log.write(b"%d " % number)
                os.fsync(log.fileno())

    at_once(work, here, there)
    assert (here / "log.1").read_text().split() == list(map(str, range(60)))


def test_a_rename_sends_no_content(here, root):
    data = random.Random(0).randbytes(3_000_000)
    (root / "d").mkdir()
    (root / "d/book").create(data[::-1])
    (here / "book").write_bytes(data)
    with traffic(here.process.pid) as moved:
        sh("mv book book.bak; touch book; mv book.bak book; mv book d/book", here.path)
    assert moved.sent + moved.received < 1_000_000
    assert (here / "d/book").read_bytes() == data


@pytest.mark.parametrize("name", ["book.tmp", ".book.Xa81bQ", "copy"])
def test_a_new_file_is_sealed_under_its_own_key_only(here, shared_grid, grid, root, name):
    book = (root / "book").create(data := random.Random(0).randbytes(1_000_000))
    (here / name).write_bytes(data + b"private")
    entry = (root / name).entry()
    assert grid.open(root.cap()).read().count(book.cap.read_cap().read_key) == 1
    with tenfold.connect_blocking(shared_grid.home) as fresh:
        assert fresh.open(entry.cap.read_cap()).read() == data + b"private"
