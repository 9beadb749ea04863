"""A local file that changes while it is read for a save is never saved as parts of two contents."""

import gzip
import io
import mmap
import os
import random
import subprocess
import sys
import threading
import zlib

import fsspec
import pytest

import tenfold
from tenfold.client.local.source import Source
from tenfold.client.local.tickets import RESUMABLE_BYTES
from tenfold.net.host import Host

MIB = 1 << 20
OLD, NEW = (random.Random(seed).randbytes(5 * MIB) for seed in (1, 2))


class Disturbed(io.FileIO):
    """Another program acts after each of its reads that has a number in `after`."""

    def __init__(self, path, act, after):
        super().__init__(path)
        self._act, self._after, self.reads = act, after, 0

    def read(self, size=-1):
        if data := super().read(size):
            self.reads += 1
            if self.reads in self._after:
                self._act()
        return data


@pytest.fixture
def source(tmp_path):
    (source := tmp_path / "book").write_bytes(OLD)
    os.utime(source, (1, 1))
    return source


@pytest.fixture(params=["in place", "keeping its time", "through a mapping"])
def rewrite(request, source):
    with open(source, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = OLD  # Only a page's first write sets the time.
        os.utime(source, (1, 1))

        def rewrite():
            if request.param == "through a mapping":
                mapping[:] = NEW
            else:
                source.write_bytes(NEW)
            if request.param == "keeping its time":
                os.utime(source, (1, 1))

        yield rewrite


@pytest.mark.parametrize("after", range(1, 11))
async def test_a_change_after_any_read_gives_one_content_or_fails(source, rewrite, after):
    with Disturbed(source, rewrite, [after]) as file:
        try:
            assert await saved(file) in {OLD, NEW}
        except tenfold.BadInputError as error:
            assert "book' changed while" in str(error) and file.tell() == 0


async def saved(file):
    async with await Source.of(Host(), file, None) as content:
        return b"".join([part async for part in content.windows(0)])


def append(path, data=b"a line\n"):
    with open(path, "ab") as file:
        file.write(data)


@pytest.mark.parametrize("after", range(1, 11))
async def test_a_log_that_grows_is_saved_as_it_was_at_one_moment(source, after):
    with Disturbed(source, lambda: append(source), [after]) as file:
        assert await saved(file) == (OLD + b"a line\n" if after <= 5 else OLD)


async def test_so_is_one_whose_append_has_set_the_time_but_not_yet_the_size(source, monkeypatch):
    monkeypatch.setattr("tenfold.client.local.steady.sleep", lambda _: append(source), raising=False)
    with Disturbed(source, source.touch, [7]) as file:
        assert await saved(file) == OLD


@pytest.mark.parametrize("after", range(1, 11))
@pytest.mark.parametrize(
    "new", [NEW + b"more", OLD[:-9] + NEW, b"header" + OLD[6:] + b"page"], ids=["all", "end", "start"]
)
async def test_a_file_that_changes_as_it_grows_gives_one_whole_content_or_fails(source, new, after):
    """Adding to an archive overwrites its end, and adding to a database its start."""
    with Disturbed(source, lambda: source.write_bytes(new), [after]) as file:
        try:
            assert await saved(file) in {OLD, new}
        except tenfold.BadInputError as error:
            assert "changed while" in str(error)


async def test_reads_at_any_place_give_the_files_bytes(source):
    rng = random.Random(0)
    with open(source, "rb") as file:
        file.seek(7)
        async with await Source.of(Host(), file, None) as content:
            for _ in range(100):
                at = rng.choice([0, MIB, content.size, rng.randrange(content.size)])
                length = min(content.size - at, rng.choice([0, 1, MIB, rng.randrange(3 * MIB)]))
                assert await content.part(at, length) == OLD[7 + at :][:length]


@pytest.mark.parametrize("call", ["create", "put", "replace", "append", "write", "fsspec"])
def test_no_call_saves_a_file_that_is_rewritten(shared_grid, root, source, rewrite, call):
    stored = (root / "book").create(b"stored")
    system = fsspec.filesystem("tenfold", home=str(shared_grid.home))
    calls = {
        "create": (root / "new").create,
        "put": (root / "book").put,
        "replace": stored.replace,
        "append": stored.append,
        "write": lambda file: stored.write(3, file),
        "fsspec": lambda file: system.pipe_file(f"{root.cap()}/new", file),
    }
    with Disturbed(source, rewrite, [2]) as file, pytest.raises(tenfold.BadInputError, match="changed while"):
        calls[call](file)
    assert ([entry.name for entry in root.entries()], stored.read()) == (["book"], b"stored")


def test_nor_one_whose_pages_end_with_their_own_checksums(root, source):
    """Any run of such pages has the same CRC-32, whatever they hold."""

    def paged(content):
        pages = (content[at : at + 4092] for at in range(0, len(content), 4096))
        return b"".join(page + zlib.crc32(page).to_bytes(4, "little") for page in pages)

    def write(content):
        source.write_bytes(paged(content))
        os.utime(source, (1, 1))

    write(OLD)
    with Disturbed(source, lambda: write(NEW), [7]) as file, pytest.raises(tenfold.BadInputError, match="changed"):
        (root / "new").create(file)


def test_nor_one_that_a_slow_writer_changes_behind_both_readings(root, source):
    with open(source, "r+b", buffering=0) as writer:
        writer.write(NEW[:100])
        os.utime(source, (1, 1))
        file = Disturbed(source, lambda: writer.write(NEW[100:200]), [7])
        with file, pytest.raises(tenfold.BadInputError, match="changed while"):
            (root / "new").create(file)


def test_nor_one_that_is_read_through_a_stream_that_cannot_seek(root, source):
    with Disturbed(source, lambda: source.write_bytes(NEW), [2]) as file:
        file.seekable = lambda: False
        with pytest.raises(tenfold.BadInputError, match="changed while"):
            (root / "new").create(file)


def test_a_file_whose_name_is_taken_by_another_is_saved_as_it_was(root, source, tmp_path):
    (new := tmp_path / "new").write_bytes(NEW)
    with Disturbed(source, lambda: new.replace(source), [2]) as file:
        assert (root / "new").create(file).read() == OLD


def test_a_compressed_file_is_saved_as_its_content(root, source):
    source.write_bytes(gzip.compress(b"text" * MIB))
    with gzip.open(source) as file:
        assert (root / "new").create(file).read() == b"text" * MIB


REWRITING = """
import sys
from tenfold.cli.main import main
from tenfold.client.local.source import Source
plain, source = Source.read, sys.argv.pop(1)
def read(self, at, length):
    data = plain(self, at, length)
    if data:
        Source.read = plain
        with open(source, "r+b") as file:
            file.write(bytes(5 << 20))
    return data
Source.read = read
sys.exit(main())
"""


@pytest.mark.parametrize(
    "command",
    [
        "put {source}",
        "put {source} {top}/new",
        "put {source} {top}/book",
        "put - {top}/new",
        "cp {source} {top}/new",
        "cp {source} {top}/book",
        "append {top}/book {source}",
        "write {top}/book {source} --offset 3",
    ],
)
def test_no_command_saves_a_file_that_is_rewritten(shared_grid, root, source, command):
    stored = (root / "book").create(b"stored")
    words = [word.format(source=source, top=root.cap()) for word in command.split()]
    with open(source, "rb") as file:
        program = [sys.executable, "-c", REWRITING, source, *words, "--home", shared_grid.home]
        ended = subprocess.run(program, stdin=file, capture_output=True)
    assert (ended.returncode, ended.stdout) == (2, b"") and b"changed while it was being read" in ended.stderr
    assert ([entry.name for entry in root.entries()], stored.read()) == (["book"], b"stored")


@pytest.mark.parametrize("size", [100, RESUMABLE_BYTES + 1])
@pytest.mark.parametrize("command", ["put {tree}/log {top}/tree/log", "cp -r {tree} {top}"])
def test_a_command_saves_a_live_log_as_far_as_it_has_got(cli, root, tmp_path, command, size):
    def keep_logging():
        while not done.wait(0.0002):
            append(log)

    (tree := tmp_path / "tree").mkdir()
    (root / "tree").mkdir()
    (log := tree / "log").write_bytes(random.Random(0).randbytes(size))
    done = threading.Event()
    (writer := threading.Thread(target=keep_logging)).start()
    try:
        for _ in ("new", "again"):
            before = log.stat().st_size
            cli(*(word.format(tree=tree, top=root.cap()) for word in command.split()))
            stored = (root / "tree/log").open().read()
            assert len(stored) >= before and log.read_bytes().startswith(stored)
    finally:
        done.set()
        writer.join()
