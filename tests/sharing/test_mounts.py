"""A mount goes on through a removal."""

import errno
import os
from pathlib import Path

import pytest

import tenfold
from tests.mount.mounting import Mount, needs_fuse
from tests.sharing.conftest import link_two_shares, remove_someone_else, share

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
