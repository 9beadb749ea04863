"""What the mount moves and holds."""

import os
import random
import threading

import pytest

from tenfold.client.directory.entry import State
from tests.live_grid import wait_for
from tests.mount.counted import PATIENT
from tests.mount.mounting import needs_fuse, sh, traffic

pytestmark = needs_fuse

SEGMENT_BYTES = 128 * 1024


@pytest.fixture
def patient_mounts(monkeypatch):
    monkeypatch.setenv(PATIENT, "1")


def wait_until_made(top, name):
    """Or the mount would finish its creation too. `entry` gives what a row counts as, so this reads the stored one."""

    async def stored():
        (row,), _ = await (await (top.twin / name).holder()).table.stored_each([name])
        return row

    wait_for(lambda: top.thread.run(stored).state is State.NAMED)


@pytest.mark.usefixtures("patient_mounts")
def test_a_small_change_to_a_large_file_moves_less_than_a_segment(here, root):
    stored = (root / "file").create()
    stored.write(500_000_000, data := random.Random(0).randbytes(8_000_000))
    stored.truncate(10**9)
    wait_until_made(root, "file")
    with traffic(here.process.pid) as moved:
        sh(f"head -c 4096 /dev/zero | dd of='{here.path}/file' bs=4096 seek=504000000B conv=notrunc,fsync", "/")
    assert 4096 * 7 / 3 < moved.sent + moved.received < SEGMENT_BYTES
    assert stored.read(500_000_000, len(data)) == data[:4_000_000] + bytes(4096) + data[4_004_096:]


@pytest.mark.usefixtures("patient_mounts")
def test_a_shell_that_enters_the_mount_adds_little_to_a_small_change(here, root):
    """It moves 129 kB. The rest of the bound is for spare reads from late servers."""
    stored = (root / "file").create()
    stored.write(500_000_000, random.Random(0).randbytes(8_000_000))
    stored.truncate(10**9)
    wait_until_made(root, "file")
    with traffic(here.process.pid) as moved:
        sh("head -c 4096 /dev/zero | dd of=file bs=4096 seek=504000000B conv=notrunc,fsync", here.path)
    assert 4096 * 7 / 3 < moved.sent + moved.received < SEGMENT_BYTES * 5 // 4


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a shell's `cd` and probes take what is to spare")
def test_a_small_change_from_a_shell_inside_the_mount_moves_less_than_a_segment(shared_grid, start_mount, root):
    """It takes the worst of several new mounts. The servers are late for a moment, as they are on a busy machine."""
    for name in "abcdefghij":
        (top := root / name).mkdir()
        mount = start_mount(shared_grid.home, top.cap())
        stored = (top / "file").create()
        stored.write(500_000_000, random.Random(0).randbytes(8_000_000))
        stored.truncate(10**9)
        wait_until_made(top, "file")
        with traffic(mount.process.pid) as moved:
            shared_grid.pause(*range(10))
            (resuming := threading.Timer(1, shared_grid.resume, range(10))).start()
            try:
                sh("head -c 4096 /dev/zero | dd of=file bs=4096 seek=504000000B conv=notrunc,fsync", mount.path)
            finally:
                resuming.join()
        if moved.sent + moved.received >= SEGMENT_BYTES:
            pytest.fail(f"mount {name} moved {moved.sent + moved.received} bytes")


def test_writing_a_file_anew_sends_only_what_changed(here, root, tmp_path):
    data = bytearray(random.Random(0).randbytes(20_000_001))
    stored = (root / "file").create(data)
    data[9_000_000:9_000_005] = b"fresh"
    (tmp_path / "copy").write_bytes(data)
    with traffic(here.process.pid) as moved:
        sh(f"cp {tmp_path}/copy file", here.path)
    assert 4096 * 7 / 3 < moved.sent < SEGMENT_BYTES
    assert stored.read() == data


def test_writing_a_file_anew_with_an_insertion_sends_only_that(here, there, root, tmp_path):
    data = random.Random(0).randbytes(20_000_001)
    (root / "file").create(data)
    (tmp_path / "copy").write_bytes(data := data[:50] + b"inserted" + data[50:])
    with traffic(here.process.pid) as moved:
        sh(f"cp {tmp_path}/copy file", here.path)
    assert 4096 * 7 / 3 < moved.sent < SEGMENT_BYTES
    sh("printf patch | dd of=file bs=1 seek=9000000 conv=notrunc; printf end >> file", there.path)
    assert (here / "file").read_bytes() == data[:9_000_000] + b"patch" + data[9_000_005:] + b"end"


def test_a_large_file_passes_through_in_bounded_memory(here, there, root):
    block = random.Random(0).randbytes(1 << 20)
    with open(here / "file", "wb") as file:
        file.writelines(number.to_bytes(2) + block for number in range(300))
    with open(there / "file", "rb") as file:
        assert all(file.read(len(block) + 2) == number.to_bytes(2) + block for number in range(300))
    assert max(here.peak_memory_bytes, there.peak_memory_bytes) < 200 << 20
    os.unlink(here / "file")
