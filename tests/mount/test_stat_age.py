"""`--stat-age` lets `stat` be old, and nothing else."""

import os
import time

import pytest

from tests.mount.mounting import needs_fuse

pytestmark = needs_fuse
NAMES = [f"d/{number}" for number in range(12)]


def sizes(mount):
    return [os.lstat(mount / name).st_size for name in NAMES]


@pytest.fixture
def start(start_mount, shared_grid, root):
    """Gives a mount that has heard of every file."""

    def start(age_s):
        (root / "d").mkdir()
        for name in NAMES:
            (root / name).create(b"old")
        mount = start_mount(shared_grid.home, root.cap(), "--stat-age", str(age_s))
        assert sizes(mount) == sizes(mount) == [3] * len(NAMES)
        return mount

    return start


def test_stat_may_miss_another_devices_save_but_an_open_does_not(start, root):
    mount = start(600)
    (root / "d/5").open().replace(b"much newer")
    assert os.lstat(mount / "d/5").st_size == 3
    assert (mount / "d/5").read_bytes() == b"much newer"
    assert os.lstat(mount / "d/5").st_size == 10


def test_stat_is_no_older_than_that(start, root):
    mount = start(2)
    (root / "d/5").open().replace(b"newer")
    time.sleep(2)
    assert sizes(mount)[5] == 5


def test_opens_and_listings_show_the_names_as_they_are(start, root):
    mount = start(600)
    (root / "d/1").rename(root / "d/2", keep_cap=False)
    (root / "d/2").open().replace(b"moved")
    (root / "d/new").create(b"new")
    assert os.lstat(mount / "d/1").st_size == 3
    assert (mount / "d/2").read_bytes() == b"moved" and (mount / "d/new").read_bytes() == b"new"
    with pytest.raises(FileNotFoundError):
        (mount / "d/1").read_bytes()
    assert not os.path.lexists(mount / "d/1") and "1" not in os.listdir(mount / "d")


@pytest.mark.parametrize("name", ["d/3", "d/made"])
def test_a_write_goes_to_the_directory_that_has_the_name_now(start, root, name):
    mount = start(600)
    (root / "d").rename(root / "moved")
    (root / "d").mkdir()
    (mount / name).write_bytes(b"written")
    assert (root / name).open().read() == b"written"
    assert [(root / "moved" / entry.name).open().read() for entry in (root / "moved").entries()] == [b"old"] * 12


def test_its_own_changes_show_at_once(start):
    mount = start(600)
    with open(mount / "d/1", "ab", buffering=0) as file:
        file.write(b"+")
        assert sizes(mount)[1] == 4
    assert sizes(mount)[1] == 4
    os.chmod(mount / "d/2", 0o600)
    assert os.lstat(mount / "d/2").st_mode & 0o777 == 0o600
    os.truncate(mount / "d/3", 1)
    assert sizes(mount)[3] == 1
    os.rename(mount / "d/4", mount / "d/5")
    assert not os.path.lexists(mount / "d/4")
    sizes_left = [os.lstat(mount / name).st_size for name in NAMES[5:]]
    os.unlink(mount / "d/6")
    assert sizes_left == [3] * 7 and not os.path.lexists(mount / "d/6")


@pytest.mark.xfail(strict=True, raises=NotADirectoryError, reason="the kernel goes no further than a file's node")
def test_an_open_goes_through_a_directory_that_has_replaced_a_file(start, root):
    mount = start(600)
    (root / "d/1").remove()
    (root / "d/1").mkdir()
    (root / "d/1/new").create(b"new")
    assert (mount / "d/1/new").read_bytes() == b"new"
