"""A save that fails is an error to the program, and never forgotten."""

import contextlib
import ctypes
import errno
import mmap
import os
import random
import resource
import signal
import subprocess
import time

import pytest

from tenfold.peers.peers import DEFAULT_TIMEOUT_S
from tenfold.protocol.wire.messages import PIN_S
from tests.live_grid import LiveGrid, wait_for
from tests.lost_disks import declare_lost
from tests.mount.mounting import at_once, needs_fuse, sh

pytestmark = needs_fuse

HALF = 4 << 20


@pytest.fixture
def servers(make_grid):
    servers = make_grid()
    servers.cli("alias", "create", "home")
    return servers


def test_three_servers_down_cost_nothing(servers, start_mount):
    mount = start_mount(servers.home, "home:")
    with open(mount / "file", "w+b", buffering=0) as file:
        for number in range(30):
            if number in (5, 10, 15):
                (servers.pause if number == 10 else servers.kill)(number // 5)
            file.write(bytes([number]) * 5000)
            os.fsync(file.fileno())
    assert servers.cli("get", "home:file").stdout == b"".join(bytes([number]) * 5000 for number in range(30))
    servers.resume(2)


def test_four_servers_down_fail_sync_close_and_mkdir(servers, start_mount):
    mount = start_mount(servers.home, "home:")
    sh("for name in synced closed retried good; do echo old > $name; done; touch draft", mount.path)
    names = "synced", "closed", "retried", "draft"
    synced, closed, retried, draft = (os.open(mount / name, os.O_WRONLY) for name in names)
    servers.kill(0, 1, 2, 3)
    assert (mount / "good").read_text() == "old\n"

    def fail(calls):
        for function, argument in calls:
            with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                function(argument)

    for descriptor in (synced, closed, retried, draft):
        os.write(descriptor, b"new")
    once = [(os.close, closed)], [(os.close, draft)], [(os.fsync, retried)], [(os.mkdir, mount / "folder")]
    at_once(fail, [(os.fsync, synced), (os.close, synced)], *once)

    servers.start(0, 1, 2, 3)
    wait_for(lambda: servers.cli("append", "home:good", "-", code=None).returncode == 0)
    os.fsync(retried)
    os.close(retried)
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        os.rename(mount / "draft", mount / "good")
    assert sh("cat synced closed retried good", mount.path).split() == ["old", "old", "new", "old"]
    assert "cannot save 'closed'" in mount.log
    assert mount.stop() == 0


def test_a_large_save_outlasts_an_outage_and_its_program(servers, start_mount, tmp_path):
    (tmp_path / "large").write_bytes(data := random.Random(0).randbytes(100_000_000))
    mount = start_mount(servers.home, "home:")
    with subprocess.Popen(["cp", tmp_path / "large", mount / "large"]) as copying:
        wait_for(lambda: sum(path.stat().st_blocks for path in servers.folder.rglob("*") if path.is_file()) > 400_000)
        servers.pause(*range(10))
        try:
            time.sleep(3 * DEFAULT_TIMEOUT_S + 5)
            assert copying.poll() is None
            copying.terminate()
            assert copying.wait(60) == -signal.SIGTERM
        finally:
            servers.resume(*range(10))
        assert (mount / "large").read_bytes() == data
    assert servers.cli("get", "home:large").stdout == data


def test_a_failure_in_the_background_is_reported_by_the_next_close(here, root):
    stored = (root / "file").create(b"old")
    descriptor = os.open(here / "file", os.O_WRONLY)
    stored.write(0, b"O")
    os.write(descriptor, b"new")
    wait_for(lambda: "cannot save" in here.log)
    with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
        os.close(descriptor)


def test_a_loss_that_no_program_can_be_told_of_is_in_the_log_and_the_exit_code(here, root):
    stored = (root / "file").create(b"old")
    descriptor = os.open(here / "file", os.O_RDWR)
    os.write(descriptor, b"new")
    stored.write(0, b"O")
    assert here.stop() == 1
    assert "changes to 'file' are lost" in here.log
    assert stored.read() == b"Old"
    with pytest.raises(OSError):
        os.close(descriptor)


def test_a_mount_that_sleeps_with_a_file_open_keeps_its_version(here, root):
    old = random.Random(0).randbytes(3_000_000)
    stored = (root / "file").create(old)
    with open(here / "file", "rb", buffering=0) as reader:
        assert reader.read(10) == old[:10]
        here.process.send_signal(signal.SIGSTOP)
        try:
            stored.write(2_000_000, b"new")
            time.sleep(PIN_S + 10)
            stored.write(2_500_000, b"newer")
        finally:
            here.process.send_signal(signal.SIGCONT)
        assert reader.readall() == old[10:]


def test_a_full_grid_is_no_space(tmp_path, start_mount):
    with LiveGrid(tmp_path / "grid", disk="16 MB") as servers:
        servers.cli("alias", "create", "home")
        mount = start_mount(servers.home, "home:")
        assert os.strerror(errno.ENOSPC) in sh("head -c 90M /dev/urandom | dd of=large bs=1M", mount.path, code=1)
        assert sh("wc -c < large; rm large", mount.path) == "0"

        def fits():
            """Parts that were still on their way take a moment to be freed. No other error may show meanwhile."""
            said = sh("echo fits | dd of=small status=none && cat small", mount.path, code=None)  # dd checks close.
            assert said == "fits" or said.endswith(os.strerror(errno.ENOSPC))
            return said == "fits"

        wait_for(fits)


def test_a_revived_file_can_be_locked_again(servers, start_mount):
    """Its lease was lost with it, and no directory names that."""
    mount = start_mount(servers.home, "home:")
    sh("echo 1 > count; flock count true", mount.path)
    assert not mount.stop()
    wait_for(lambda: "4 with 10 shares" in servers.cli("status").text)
    servers.kill(*range(7))
    servers.wipe(*range(7))
    servers.start(*range(7))
    declare_lost(servers)
    assert b"'tenfold revive' with no argument" in servers.cli("revive", "-r", "home:", code=3).stderr
    servers.cli("revive")
    servers.cli("revive", "-r", "home:")
    assert sh("flock count cat count", start_mount(servers.home, "home:").path) == "1"


@pytest.fixture
def crowded(here, root):
    """A file of which only the first half fits in the mount's scratch file."""
    stored = (root / "file").create(bytes(2 * HALF))
    resource.prlimit(here.process.pid, resource.RLIMIT_FSIZE, (HALF, resource.RLIM_INFINITY))
    return stored


def test_a_mapping_that_outgrows_the_scratch_file_fails_its_sync_and_saves_no_part(here, crowded):
    file = open(here / "file", "r+b", buffering=0)  # noqa: SIM115
    with contextlib.suppress(OSError), file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"x" * len(mapping)
        with pytest.raises(OSError, match=os.strerror(errno.EFBIG)):
            mapping.flush()
        resource.prlimit(here.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        with pytest.raises(OSError, match=os.strerror(errno.EFBIG)):
            os.fsync(file.fileno())
    assert crowded.read() == (here / "file").read_bytes() == bytes(2 * HALF)


def test_and_the_mount_reports_the_loss_if_its_descriptor_is_closed(here, crowded):
    libc = ctypes.CDLL(None)
    libc.mmap.restype, size = ctypes.c_void_p, ctypes.c_size_t(2 * HALF)
    with open(here / "file", "r+b") as file:
        address = libc.mmap(None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    ctypes.memset(address, 1, size)
    libc.munmap(ctypes.c_void_p(address), size)
    assert crowded.read() == sh("cat file", here.path).encode() == bytes(2 * HALF)
    assert here.stop() == 1 and "changes to 'file' are lost" in here.log


def test_also_if_only_the_mappings_own_descriptor_is_told(here, crowded):
    """Python keeps one for each mapping, and ignores what closing it returns."""
    with open(here / "file", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[:] = b"x" * len(mapping)
    mapping.close()
    assert here.stop() == 1 and f"cannot save 'file': {os.strerror(errno.EFBIG)}" in here.log
