"""Repeating an interrupted command sends only what had not arrived."""

import contextlib
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tenfold.format.chunks import RECORD_BYTES
from tests.live_grid import wait_for
from tests.operations.test_cooperative import Member

MIB = 1 << 20
PART_BYTES = 256 * RECORD_BYTES
"""What one server is sent for one MiB."""
SIZE_MIB, ARRIVED_MIB = 16, 12
LEFT_MIB = SIZE_MIB - ARRIVED_MIB + 1
"""The first part is sent again, since it is the reply to it that tells of the others."""


class Uploader(Member):
    def __init__(self, grid, folder, **options):
        super().__init__(grid, folder.name[-20:] + str(len(list(grid.folder.iterdir()))), **options)
        self.folder, self.source, self.random = folder, folder / "source", random.Random(0)
        self.source.write_bytes(self.random.randbytes(SIZE_MIB * MIB - 5))

    def change_source(self, *offsets):
        with self.source.open("r+b") as file:
            for offset in offsets:
                file.seek(offset)
                file.write(self.random.randbytes(10))

    @contextlib.contextmanager
    def stalled(self, *command, after_mib=ARRIVED_MIB):
        (marker := self.folder / "stalled").unlink(missing_ok=True)
        with self._start(after_mib, command) as process:
            try:
                wait_for(lambda: marker.exists() or process.poll() is not None)
                assert marker.exists()
                yield process
            finally:
                process.kill()

    def interrupt(self, *command, by=signal.SIGKILL, **options):
        with self.stalled(*command, **options) as process:
            process.send_signal(by)
            assert process.wait()

    def finish(self, *command):
        """What it printed, and for how many MiB of the file it sent records."""
        with self._start(1 << 20, command) as process:
            printed = process.communicate()[0].decode().strip()
        assert process.returncode == 0
        return printed, int((self.folder / "sent").read_text()) / (10 * PART_BYTES)

    def has_source_at(self, place):
        return self("get", place).stdout == self.source.read_bytes()

    def _start(self, limit_mib, command):
        runner = [sys.executable, Path(__file__).with_name("metered.py"), self.folder, str(limit_mib * PART_BYTES)]
        return subprocess.Popen([*runner, *command, "--home", self.home], stdout=subprocess.PIPE)


@pytest.fixture
def member(shared_grid, tmp_path):
    member = Uploader(shared_grid, tmp_path)
    member("alias", "create", "work")
    return member


@pytest.mark.parametrize(("verb", "by"), [("put", signal.SIGKILL), ("cp", signal.SIGINT)])
def test_a_replacement_goes_on_where_it_was(member, verb, by):
    member("put", "-", "work:file", stdin=(old := member.random.randbytes(3 * MIB)))
    member.interrupt(verb, member.source, "work:file", by=by)
    assert member("get", "work:file").stdout == old
    _, sent_mib = member.finish(verb, member.source, "work:file")
    assert sent_mib < LEFT_MIB + 0.2
    assert member.has_source_at("work:file")


def test_only_the_changed_parts_of_a_source_are_sent_again(member):
    member("put", "-", "work:file", stdin=b"old")
    member.interrupt("put", member.source, "work:file")
    member.change_source(3 * MIB, 7 * MIB + 5000)
    _, sent_mib = member.finish("put", member.source, "work:file")
    assert sent_mib < LEFT_MIB + 2.2
    assert member.has_source_at("work:file")


def test_a_replacement_is_right_if_the_file_has_changed_meanwhile(member):
    member("put", "-", "work:file", stdin=b"old")
    member.interrupt("put", member.source, "work:file")
    member("append", "work:file", "-", stdin=b"er")
    member.finish("put", member.source, "work:file")
    assert member.has_source_at("work:file")
