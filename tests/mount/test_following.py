"""A program that only reads gets every device's appends once and in order, also beside one that appends here."""

import os

import pytest

from tests.live_grid import wait_for
from tests.mount.mounting import needs_fuse
from tests.mount.test_locked_content import STALE, opened  # noqa: F401

LINUX = tuple(map(int, os.uname().release.partition("-")[0].split(".")[:2]))
pytestmark = [needs_fuse, pytest.mark.skipif(LINUX < (6, 6), reason="appends go through the kernel's cache")]


@pytest.fixture(params=[b"", b"start\n"])
def log(request, here, root, opened):  # noqa: F811
    """The file, an appender, and a reader that has read all of it."""
    stored = (root / "log").create(request.param)
    appender, reader = opened(here / "log", "ab"), opened(here / "log", "rb")
    assert reader.read() == request.param
    return stored, appender, reader


def test_a_reader_beside_an_idle_appender_sees_a_colleagues_append(log):
    stored, appender, reader = log
    start = stored.read()
    stored.append(b"theirs\n")
    assert wait_for(reader.read) == b"theirs\n"
    appender.write(b"mine\n")
    assert reader.read() == b"mine\n"
    appender.close()
    stored.append(b"more\n")
    assert wait_for(reader.read) == b"more\n"
    assert stored.read() == start + b"theirs\nmine\nmore\n"


def test_a_reader_gets_both_devices_appends_in_the_order_that_the_file_has(log, here):
    stored, appender, reader = log
    expected, seen = stored.read(), b""
    for number in range(3):
        stored.append(theirs := b"theirs %d\n" % number)
        appender.write(mine := b"mine %d\n" % number)
        seen += reader.read()
        os.fsync(appender.fileno())
        assert (here / "log").read_bytes() == expected + theirs + mine
        seen += reader.read()
        expected += theirs + mine
    assert seen == expected.removeprefix(b"start\n")
    assert stored.read() == (here / "log").read_bytes() == expected


def test_an_appender_cannot_cut_off_a_colleagues_append_that_a_reader_has_seen(log):
    stored, appender, reader = log
    stored.append(b"theirs\n")
    wait_for(reader.read)
    with pytest.raises(OSError, match=STALE):
        appender.truncate(0)
    appender.close()
    assert stored.read().endswith(b"theirs\n")


def test_a_reader_gets_no_part_of_a_file_that_has_been_written_anew(log):
    stored, appender, reader = log
    stored.append(b"theirs\n")
    wait_for(reader.read)
    stored.replace(b"start\nanother and longer text\n")
    appender.write(b"mine\n")
    os.fsync(appender.fileno())
    assert reader.read() == b"mine\n"
