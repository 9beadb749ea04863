"""One device: a mount behaves as a local folder does."""

import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import sys
import unicodedata

import pytest

from tenfold.client.directory.trash.emptying import SavedInTrashError
from tests.live_grid import wait_for
from tests.mount.mounting import is_deleted, is_mounted, needs_fuse, sh

pytestmark = needs_fuse


def code_of(function, *arguments):
    with pytest.raises(OSError) as caught:
        function(*arguments)
    return errno.errorcode[caught.value.errno]


@pytest.mark.parametrize("seed", range(3))
def test_random_operations_match_a_local_file(here, root, tmp_path, seed):
    dice, paths = random.Random(seed), [tmp_path / "model", here / "file"]

    def opened(flags):
        return [os.open(path, flags | os.O_CREAT | os.O_RDWR) for path in paths]

    plain, appending = opened(0), opened(os.O_APPEND)
    for _ in range(400):
        size = os.fstat(plain[0]).st_size
        offset = dice.choice([dice.randrange(3 << 20), dice.randrange(size + 1), dice.randrange(9) * 4096])
        data = dice.randbytes(dice.choice([1, 100, 4096, 10_000, 10_000, 1_200_000]))
        action = dice.choice(["write"] * 4 + ["read"] * 4 + ["append", "truncate", "map", "sync", "reopen"])
        if action == "read":
            assert os.pread(plain[1], len(data), offset) == os.pread(plain[0], len(data), offset)
        elif action == "sync":
            os.fsync(plain[1])
            assert (root / "file").open().read() == paths[0].read_bytes()
        elif action == "reopen":
            list(map(os.close, plain + appending))
            plain, appending = opened(os.O_TRUNC * (dice.random() < 0.3)), opened(os.O_APPEND)
        for side in (0, 1):
            if action == "write":
                os.pwrite(plain[side], data, offset)
            elif action == "append":
                os.write(appending[side], data)
            elif action == "truncate":
                os.ftruncate(plain[side], offset)
            elif action == "map" and offset < size:
                with mmap.mmap(plain[side], size) as memory:
                    memory[offset : offset + len(data)] = data[: size - offset]
        assert os.fstat(plain[1]).st_size == os.fstat(plain[0]).st_size
    list(map(os.close, plain + appending))
    assert (root / "file").open().read() == paths[0].read_bytes() == paths[1].read_bytes()


def test_writes_between_syncs_are_one_version(here, root):
    file = (root / "file").create(bytes(100_000))
    with open(here / "file", "r+b", buffering=0) as opened:
        before = file.twin.latest.header.id
        os.pwrite(opened.fileno(), b"a", 0)
        os.pwrite(opened.fileno(), b"b", 99_999)
        os.fsync(opened.fileno())
        assert file.read() == b"a" + bytes(99_998) + b"b"
        assert file.twin.latest.header.parent == before


def test_a_program_that_never_syncs_still_gets_saved(here, root):
    with open(here / "log", "ab", buffering=0) as log, open(here / "table", "wb", buffering=0) as table:
        log.write(b"line")
        table.write(b"row")
        wait_for(lambda: (root / "log").open().read() == b"line" and (root / "table").open().read() == b"row")


def test_a_mapping_outlives_its_descriptor(here, root):
    file = (root / "file").create(bytes(10_000))
    with open(here / "file", "r+b") as opened:
        memory = mmap.mmap(opened.fileno(), 0)
    memory[:4] = b"sync"
    memory.flush()
    assert file.read(0, 4) == b"sync"
    memory[9000:9004] = b"late"
    memory.close()
    wait_for(lambda: file.read(9000, 4) == b"late")


def test_a_sparse_file_and_the_size_limit(here, root):
    with open(here / "sparse", "w+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"end", (4 << 30) - 3)
        assert code_of(os.pwrite, file.fileno(), b"x", 4 << 30) == code_of(file.truncate, 5 << 30) == "EFBIG"
    assert (root / "sparse").open().read((4 << 30) - 6) == b"\0\0\0end"
    os.truncate(here / "sparse", 5)
    assert (root / "sparse").open().read() == bytes(5)


@pytest.mark.parametrize("lose_name", [os.unlink, lambda path: os.rename(path.with_name("other"), path)])
def test_an_open_file_outlives_its_name_and_is_freed_on_closing(here, root, lose_name):
    stored = (root / "file").create(b"old" * 100_000)
    (root / "other").create(b"other")
    with open(here / "file", "r+b", buffering=0) as file:
        lose_name(here / "file")
        assert set(os.listdir(here.path)) < {"file", "other"}
        file.write(b"new")
        os.fsync(file.fileno())
        os.fchmod(file.fileno(), 0o600)
        assert os.pread(file.fileno(), 1 << 20, 0) == b"new" + b"old" * 99_999
        assert os.fstat(file.fileno()).st_nlink == 0
    if (here / "file").exists():
        assert stored.read() == b"other"
        os.unlink(here / "file")
    else:  # Whoever empties the trash cannot know of that save.
        with pytest.raises(SavedInTrashError):
            root.empty_trash()
        assert (root / "file").open().read(0, 6) == b"newold"
        (root / "file").remove()
    root.empty_trash()
    wait_for(lambda: is_deleted(stored))


def test_an_open_file_follows_renames_and_is_saved_before_each(here, root):
    sh("mkdir a b", here.path)
    with open(here / "a/file", "wb", buffering=0) as file:
        file.write(b"one")
        os.rename(here / "a/file", here / "b/new")
        assert (root / "b/new").open().read() == b"one"
        os.rename(here / "b", here / "a/b")
        file.write(b"two")
        os.fchmod(file.fileno(), 0o600)
    assert (root / "a/b/new").open().read() == b"onetwo"
    assert (root / "a/b/new").entry().mode == 0o600


def test_errors_are_the_usual_ones(here):
    sh("mkdir -p full/sub empty; touch file", here.path)
    assert code_of(os.stat, here / "missing") == "ENOENT"
    assert code_of(os.rmdir, here / "full") == code_of(os.rename, here / "empty", here / "full") == "ENOTEMPTY"
    assert code_of(os.open, here / "file", os.O_CREAT | os.O_EXCL) == "EEXIST"
    assert code_of(os.mkdir, here / ("x" * 256)) == "ENAMETOOLONG"
    assert code_of(os.mkdir, bytes(here.path) + b"/\xff") == "EINVAL"
    assert code_of(os.mkfifo, here / "pipe") == "EPERM"
    assert code_of(os.chown, here / "file", os.getuid() + 1, -1) == "EPERM"
    os.rename(here / "full", here / "empty")
    assert sh("find . | sort", here.path).split() == [".", "./empty", "./empty/sub", "./file"]


def test_either_unicode_form_finds_a_name(here):
    (here / unicodedata.normalize("NFD", "été")).write_text("x")
    assert (here / "été").read_text() == "x"
    assert os.listdir(here.path) == [unicodedata.normalize("NFD", "été")]


def test_a_listing_longer_than_one_reply(here):
    names = {f"{number:0200}" for number in range(200)}
    for name in names:
        os.symlink("x", here / name)
    assert sorted(os.listdir(here.path)) == sorted(names)


def test_a_long_listing_shows_each_files_own_size(here, root):
    for size in range(100):
        (root / f"{size:03}").create(bytes(size))
    names = os.listdir(here.path)
    (root / "050").remove(final=True)
    sizes = [(here / name).stat().st_size for name in names if (here / name).exists()]
    assert sizes == [size for size in range(100) if size != 50]


def test_locks_between_programs(here):
    def try_lock(start):
        script = f"import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, {start})"
        return subprocess.run([sys.executable, "-c", script, here / "file"], capture_output=True).returncode == 0

    with open(here / "file", "w+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 30)
        fcntl.lockf(file, fcntl.LOCK_UN, 10, 10)
        assert [try_lock(start) for start in (9, 10, 19, 20, 30)] == [False, True, True, False, True]
        (here / "file").open().close()  # Closing any descriptor drops a process's fcntl locks.
        assert try_lock(0)
        fcntl.flock(file, fcntl.LOCK_SH)
        sh("flock -sn file true", here.path)
        sh("timeout 0.5 flock file true", here.path, code=124)
        waiting = subprocess.Popen(["flock", here / "file", "true"])
    assert waiting.wait(60) == 0


def test_a_read_cap_mounts_read_only(start_mount, shared_grid, root):
    (root / "sub").mkdir()
    (root / "sub/file").create(b"words")
    mount = start_mount(shared_grid.home, root.cap().read_cap())
    assert sh("cat sub/file", mount.path) == "words"
    for script in ("echo x >> sub/file", "touch new", "rm sub/file", "chmod 600 sub/file", "mv sub other"):
        assert "Read-only file system" in sh(script, mount.path, code=1)


def test_what_was_linked_by_its_read_cap_stays_read_only(here, grid, root):
    shared = grid.create(b"theirs")
    (root / "shared").link(grid.path(shared.cap.read_cap()))
    assert code_of(os.open, here / "shared", os.O_WRONLY) in ("EROFS", "EACCES")
    assert sh("stat -c %a shared; cat shared; rm shared", here.path) == "444\ntheirs"
    assert shared.read() == b"theirs"


def test_a_name_whose_file_was_deleted_can_be_listed_and_removed(here, root):
    (root / "gone").create(b"x").delete()
    sh("cat gone", here.path, code=1)
    sh("ls -l; rm gone", here.path)
    assert root.entries() == []


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_a_signal_saves_what_is_open_and_unmounts(here, root, number):
    descriptor = os.open(here / "file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"unsynced")
    memory = mmap.mmap(descriptor, 0)
    memory[:1] = b"U"
    assert here.stop(number) == 0
    assert not is_mounted(here.path)
    assert (root / "file").open().read() == b"Unsynced"
    assert code_of(os.write, descriptor, b"late") == "ENOTCONN"
    memory.close()
    code_of(os.close, descriptor)


def test_stopping_straight_after_a_program_gives_its_lock_back(here, there):
    sh("sqlite3 db 'CREATE TABLE t(n)'", here.path)
    with open(here / "db", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    assert (here.stop(), here.log) == (0, "")
    sh("flock -n db true", there.path)


def test_fusermount_ends_the_command_and_a_kill_leaves_no_mount(here, there):
    subprocess.run(["fusermount3", "-u", here.path], check=True)
    here.path.rmdir()  # A mount namespace that another test has just made keeps a copy of the mount until then.
    assert here.process.wait(60) == 0
    there.stop(signal.SIGKILL)
    wait_for(lambda: not is_mounted(there.path))


def test_wrong_arguments_get_one_line(fails, grid, root, here, tmp_path):
    (tmp_path / "empty").mkdir()
    assert "only a directory" in fails(2, "mount", grid.create().cap, tmp_path / "empty")
    assert "No such file" in fails(2, "mount", root.cap(), tmp_path / "missing")
    assert "not empty" in fails(2, "mount", root.cap(), tmp_path)
    assert "already mounted" in fails(2, "mount", root.cap(), here.path)
    fails(4, "mount", root.cap().verify_cap(), tmp_path / "empty")
