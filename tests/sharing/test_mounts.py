"""A mount goes on through a removal."""

import errno
import fcntl
import os
import subprocess
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from pathlib import Path

import pytest

import tenfold
from tests.live_grid import wait_for
from tests.mount.mounting import Mount, needs_fuse
from tests.mount.test_webdav import Dav
from tests.sharing.conftest import link_two_shares, remove_someone_else, share
from tests.sync.conftest import Device, files_under

pytestmark = needs_fuse


def test_open_files_and_directories_follow(member, tmp_path):
    olga, ann, bob = member("olga"), member("ann"), member("bob")
    olga("mkdir", "-p", "home:team/books")
    for name in "log", "sheet", "overtaken":
        olga("put", "-", f"home:team/books/{name}", stdin=b"first\n")
    share(olga, "home:team", ann, "--write")
    share(olga, "home:team", bob, "--write")
    mount = Mount(ann.home, "team:", tmp_path / "mount")
    try:
        books = os.open(mount / "books", os.O_RDONLY)
        log = os.open(mount / "books/log", os.O_WRONLY | os.O_APPEND)
        sheet, overtaken = (os.open(mount / f"books/{name}", os.O_RDWR) for name in ("sheet", "overtaken"))
        olga("share", "remove", "home:team", bob.name)
        for name in "log", "overtaken":
            olga("append", f"home:team/books/{name}", "-", stdin=b"olga\n")

        os.write(log, b"ann\n")
        os.close(log)
        for at, text in enumerate([b"F", b"I"]):
            os.pwrite(sheet, text, at)
            os.fsync(sheet)
        os.close(sheet)
        os.pwrite(overtaken, b"F", 0)
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            os.close(overtaken)
        os.mkdir("new", dir_fd=books)
        assert sorted(os.listdir(books)) == ["log", "new", "overtaken", "sheet"]
        os.close(books)
        (mount / "notes").write_bytes(b"ann")

        expected = {"books/log": "first\nolga\nann", "books/sheet": "FIrst", "books/overtaken": "first\nolga"}
        for path, text in (expected | {"notes": "ann"}).items():
            assert olga("get", f"home:team/{path}").text == (mount / path).read_text().strip() == text
        olga("share", "remove", "home:team", ann.name)
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            (mount / "notes").read_bytes()
    finally:
        mount.stop()


def append(descriptor, text):
    os.write(descriptor, text)
    os.fsync(descriptor)


def test_open_files_follow_although_another_device_has_moved_them(member, tmp_path):
    olga, ann = member("olga"), member("ann")
    moves = {"a.log": "a.log.1", "run": "run-1", "c.log": "archive/c.log"}
    with tenfold.connect_blocking(olga.home) as grid, ExitStack() as stack:
        for name in "run", "archive":
            grid.path(f"home:team/{name}").mkdir(parents=True)
        for name in (logs := ["a.log", "run/b.log", "c.log"]):
            grid.path(f"home:team/{name}").create(b"first\n")
        share(olga, "home:team", ann, "--write")
        stack.callback((mount := Mount(ann.home, "team:", tmp_path / "mount")).stop)
        opened = [stack.enter_context((mount / name).open("ab", buffering=0)) for name in logs]
        for old, new in moves.items():
            grid.path(f"home:team/{old}").rename(grid.path(f"home:team/{new}"))
        grid.path("home:team/a.log").create(b"the next\n")
        for _ in range(2):
            grid.shares.add("home:team", "bob")
            grid.shares.remove("home:team", "bob")
            for file in opened:
                append(file.fileno(), b"ann\n")
        assert files_under(grid.path("home:team")) == {"home:team/a.log": b"the next\n"} | {
            f"home:team/{path}": b"first\nann\nann\n" for path in ("a.log.1", "run-1/b.log", "archive/c.log")
        }


def test_a_file_that_stayed_open_can_be_written_timed_and_locked_afterwards(member, tmp_path):
    """It was locked once before, and a link that only reads is the first to show its fresh key."""
    olga = member("olga")
    with tenfold.connect_blocking(olga.home) as grid, ExitStack() as stack:
        grid.path("home:team").mkdir()
        for text in b"a", b"b", b"first\n":
            grid.path("home:team/log").put(text)
        grid.path("home:view").link(grid.path(grid.path("home:team/log").read_cap()))
        here, there = (Mount(olga.home, "home:", tmp_path / name) for name in ("here", "there"))
        stack.callback(here.stop), stack.callback(there.stop)
        file = stack.enter_context((here / "team/log").open("ab", buffering=0))
        stack.enter_context((here / "view").open("rb"))
        for step in range(3):
            fcntl.flock(file, fcntl.LOCK_EX)
            assert subprocess.run(["flock", "-n", there / "team/log", "true"], check=False).returncode == 1
            fcntl.flock(file, fcntl.LOCK_UN)
            subprocess.run(["flock", there / "team/log", "true"], check=True)  # The lease has gone back.
            grid.shares.add("home:team", "bob")
            grid.shares.remove("home:team", "bob")
            if step == 0:
                assert (here / "view").stat().st_size == 6
                append(file.fileno(), b"more\n")
            elif step == 2:
                os.utime(here / "team/log", (10**9, 10**9))
        assert grid.path("home:team/log").info().mtime_ns == 10**18
        assert grid.path("home:team/log").open().read() == b"first\nmore\n"


def test_an_open_file_does_not_take_a_restored_copy_for_itself(member, tmp_path):
    olga = member("olga")
    with tenfold.connect_blocking(olga.home) as grid, ExitStack() as stack:
        for name in "work", "archive":
            grid.path(f"home:{name}").mkdir()
        grid.path("home:work/ledger").create(b"first\n")
        then = datetime.now(UTC)
        grid.path("home:work/ledger").rename(grid.path("home:archive/ledger"))
        stack.callback((mount := Mount(olga.home, "home:", tmp_path / "mount")).stop)
        file = stack.enter_context((mount / "archive/ledger").open("ab", buffering=0))
        assert [change.action for change in grid.path("home:work").restore_to(then)] == ["create"]
        assert (mount / "work/ledger").stat().st_size == 6
        append(file.fileno(), b"more\n")
        assert files_under(grid.path("home:")) == {
            "home:archive/ledger": b"first\nmore\n",
            "home:work/ledger": b"first\n",
        }


@pytest.mark.parametrize(("place", "at"), [("pay:", ""), ("home:", "pay/")])
def test_running_programs_follow_a_share_that_is_moved_out_of_another(member, tmp_path, port, place, at):
    olga, ann = member("olga"), member("ann")
    with tenfold.connect_blocking(olga.home) as grid, ExitStack() as stack:
        grid.path("home:team/pay").mkdir(parents=True)
        grid.path("home:team/pay/plan").create(b"old")
        grid.shares.add("home:team", "bob")
        share(olga, "home:team/pay", ann, "--write")
        ann("ln", "pay:", "home:pay")
        stack.callback((mount := Mount(ann.home, place, tmp_path / "mount")).stop)
        dav = stack.enter_context(closing(Dav(ann.home, place, port)))
        (device := Device(tmp_path / "laptop", ann("recovery-code").stdout, place, stack)).start()
        device.wait_until_it_has({f"{at}plan": b"old"})
        assert (mount / f"{at}plan").read_bytes() == dav("GET", f"{at}plan").body == b"old"

        grid.path("home:team/pay").rename(grid.path("home:pay"))
        grid.path("home:pay/plan").put(b"new")
        assert dav("GET", f"{at}plan").body == b"new"
        wait_for(lambda: (mount / f"{at}plan").read_bytes() == b"new")
        device.write({f"{at}notes": b"ann"})
        wait_for(lambda: grid.path("home:pay/notes").find(), 240, poll_s=1)
        device.wait_until_it_has({f"{at}plan": b"new", f"{at}notes": b"ann"})


def test_a_link_to_a_shared_file_follows(member, tmp_path):
    olga, ann = member("olga"), member("ann")
    with tenfold.connect_blocking(olga.home) as grid:
        link_two_shares(grid, ann)
        mount = Mount(ann.home, "home:", tmp_path / "mount")
        try:
            for look, expected in (os.path.getsize, 4), (Path.read_bytes, b"olga"):
                remove_someone_else(grid)
                assert look(mount / "work/minutes") == expected
        finally:
            mount.stop()
