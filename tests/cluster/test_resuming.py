"""Repeating an interrupted command sends only what had not arrived."""

import contextlib
import io
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tenfold import connect_blocking
from tenfold.client.directory.table import Table
from tenfold.client.local.fingerprints import Fingerprinted
from tenfold.format.chunks import RECORD_BYTES
from tenfold.net.host import Host
from tests.live_grid import tenfold, wait_for
from tests.operations.test_cooperative import Member
from tests.operations.test_space import used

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
    def stalled(self, *command, after_mib=ARRIVED_MIB, servers=10):
        (marker := self.folder / "stalled").unlink(missing_ok=True)
        with self._start(servers, after_mib, command) as process:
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
        with self._start(0, 0, command) as process:
            printed = process.communicate()[0].decode().strip()
        assert process.returncode == 0
        return printed, int((self.folder / "sent").read_text()) / (10 * PART_BYTES)

    def has_source_at(self, place):
        return self("get", place).stdout == self.source.read_bytes()

    def _start(self, servers, limit_mib, command):
        runner = [sys.executable, Path(__file__).with_name("metered.py"), self.folder]
        command = [str(servers), str(limit_mib * PART_BYTES), *command]
        with self.source.open("rb") as stdin:
            return subprocess.Popen([*runner, *command, "--home", self.home], stdin=stdin, stdout=subprocess.PIPE)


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


def notes(member):
    return [*member.home.glob("*.ticket"), *member.home.glob("*.unprinted")]


def is_empty(member):
    """Only the list of aliases and the directory are left."""
    return used(member) < 50_000


@pytest.mark.parametrize("by", [signal.SIGKILL, signal.SIGINT])
@pytest.mark.parametrize(("verb", "target"), [("put", ["work:new"]), ("cp", ["work:new"]), ("put", [])])
def test_a_new_file_goes_on_where_it_was(member, verb, target, by):
    member.interrupt(verb, member.source, *target, by=by, after_mib=6)
    member.interrupt(verb, member.source, *target, by=by, after_mib=7)
    assert member("ls", "work:").text == ""
    assert [note.stat().st_mode & 0o777 for note in notes(member)] == [0o600]
    printed, sent_mib = member.finish(verb, member.source, *target)
    assert sent_mib < LEFT_MIB + 0.2
    place = printed or target[0]
    assert member.has_source_at(place)
    assert (member("tidy").text, notes(member)) == ("", [])
    assert member.has_source_at(place)
    member("rm", "--final", place)
    wait_for(lambda: is_empty(member))


def unfinished_keys(member):
    with connect_blocking(member.home) as grid:
        hidden = grid.thread.run(Table(grid.twin, grid.path("work:").cap()).listing).hidden
    return {str(row.cap) for row in hidden} | {note.read_text().split()[0] for note in member.home.glob("*.unprinted")}


@pytest.mark.parametrize("command", ["put -", "put SOURCE", "put - work:new", "cp SOURCE work:new"])
@pytest.mark.parametrize("changed", [False, True])
def test_an_interrupted_upload_leaves_its_key_only_to_the_same_content(member, command, changed):
    """The other content has the same path, size and times, and differs in the part that was never sent."""
    command = [member.source if word == "SOURCE" else word for word in command.split()]
    member.interrupt(*command)
    (key,), times = unfinished_keys(member), member.source.stat()
    if changed:
        member.change_source((SIZE_MIB - 1) * MIB)
        os.utime(member.source, ns=(times.st_atime_ns, times.st_mtime_ns))
    place = member.finish(*command)[0] or "work:new"
    assert (member("cap", "write", place).text != key) == changed
    assert member.has_source_at(place)


async def test_a_source_that_changes_after_it_was_recognised_is_not_read():
    source = io.BytesIO(bytes(3 * MIB))
    await (content := await Fingerprinted.of(Host(), source)).read_through()
    source.getbuffer()[2 * MIB] = 1
    assert content.rewound().read(2 * MIB) == bytes(2 * MIB)
    with pytest.raises(ValueError, match="changed while"):
        content.read(1)


@pytest.mark.parametrize("target", [["work:new"], []])
def test_a_paused_upload_keeps_its_key_to_itself(member, target):
    with member.stalled("put", member.source, *target) as paused:
        paused.send_signal(signal.SIGSTOP)
        printed, sent_mib = member.finish("put", member.source, *target)
        assert sent_mib > 0.7 * SIZE_MIB
        paused.send_signal(signal.SIGCONT)
        paused.send_signal(signal.SIGINT)
        paused.wait()
    assert member.has_source_at(printed or target[0])


def test_a_copy_of_the_device_folder_takes_no_key(member, tmp_path):
    member.interrupt("put", member.source)
    (note,) = notes(member)
    copy = shutil.copytree(member.home, tmp_path / "copy")
    assert tenfold("put", member.source, "--home", copy).text != note.read_text().split()[0]


@pytest.mark.parametrize("committed", [2, 5])
@pytest.mark.parametrize("target", [["work:new"], []])
def test_a_version_that_some_servers_have_does_not_pass_for_the_changed_source(member, target, committed):
    member.interrupt("put", member.source, *target, servers=10 - committed)
    member.change_source(5 * MIB)
    printed, _ = member.finish("put", member.source, *target)
    place = printed or target[0]
    assert member.has_source_at(place)
    member("rm", "--final", place, *(line.split()[0] for line in member("tidy").text.splitlines()))
    wait_for(lambda: is_empty(member))


def test_a_stale_ticket_does_not_lead_to_a_file_that_has_had_a_name(member):
    member.interrupt("put", member.source, "work:new")
    (note,) = notes(member)
    text, first = note.read_text(), member.source.read_bytes()
    member.finish("put", member.source, "work:new")
    member("mv", "work:new", "work:moved")
    note.write_text(text)
    member.change_source(0)
    member.finish("put", member.source, "work:new")
    assert member.has_source_at("work:new")
    assert member("get", "work:moved").stdout == first


def test_tidy_gives_up_an_upload_with_no_name_after_a_day(member):
    member.interrupt("put", member.source, by=signal.SIGINT, servers=8)
    (note,) = notes(member)
    cap = note.read_text().split()[0]
    os.utime(note, (0, 0))
    assert (member("tidy").text, notes(member)) == ("", [])
    assert b"deleted" in member("get", cap, code=3).stderr


@pytest.mark.parametrize("target", [["work:new"], []])
def test_a_refused_upload_leaves_nothing(shared_grid, tmp_path, target):
    member = Uploader(shared_grid, tmp_path, quota="10 MB")
    member("alias", "create", "work")
    member("put", member.source, *target, code=4)
    assert notes(member) == []
    wait_for(lambda: is_empty(member))


def test_an_upload_that_failed_in_an_outage_goes_on(make_grid, tmp_path):
    member = Uploader(grid := make_grid(), tmp_path)
    member("alias", "create", "work")
    with member.stalled("put", member.source, "work:new") as process:
        grid.pause(*range(10))
        assert process.wait() == 3
        grid.resume(*range(10))
    _, sent_mib = member.finish("put", member.source, "work:new")
    assert sent_mib < LEFT_MIB + 0.2
    assert member.has_source_at("work:new")


def test_tidy_forgets_a_cap_whose_file_has_been_removed(member):
    member.interrupt("put", member.source, servers=5)
    member("rm", member("tidy").text.split()[0])
    assert (member("tidy").text, notes(member)) == ("", [])
