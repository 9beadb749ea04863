"""The fsspec file system: fsspec's own suite, then what is special here."""

import io
import pickle
import random
import subprocess
import sys

import fsspec
import pandas
import pytest
from fsspec.tests import abstract

import tenfold

DATA = random.Random(0).randbytes(5_000_000)


@pytest.fixture(scope="module")
def filesystem(shared_grid):
    filesystem = fsspec.filesystem("tenfold", home=str(shared_grid.home))
    yield filesystem
    filesystem.grid.close()
    filesystem.clear_instance_cache()


@pytest.fixture
def top(filesystem):
    return str(filesystem.grid.create(directory=True).cap)


class TestFsspecSuite(
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractPutTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractFixtures,
):
    @pytest.fixture
    def fs(self, filesystem):
        return filesystem

    @pytest.fixture
    def fs_path(self, top):
        return top


def test_pandas_reads_and_writes_through_an_alias(filesystem, top, shared_grid):
    filesystem.grid.aliases.add("frames", filesystem.grid.path(top).cap())
    frame = pandas.DataFrame({"member": ["Ada", "Zoë"] * 30_000, "hours": range(60_000)})
    options = {"storage_options": {"home": str(shared_grid.home)}}
    for url in ("tenfold://frames:2027/hours.csv", "tenfold://frames:hours.csv.gz", f"tenfold://{top}/hours.csv.zip"):
        frame.to_csv(url, index=False, **options)
        pandas.testing.assert_frame_equal(pandas.read_csv(url, **options), frame)
    assert filesystem.glob("frames:**/*.csv") == ["frames:/2027/hours.csv"]
    assert pickle.loads(pickle.dumps(filesystem)).isdir("frames:")


def test_small_changes_send_less_than_a_segment(filesystem, top, sending):
    filesystem.pipe(path := f"{top}/large", DATA)
    filesystem.grid.open(path).truncate(len(DATA))
    with sending() as in_place, filesystem.open(path, "r+b") as file:
        file.seek(1_000_000)
        file.write(b"one")
    expected = DATA[:1_000_000] + b"one" + DATA[1_000_003:]
    assert filesystem.cat(path) == expected
    with sending() as whole, filesystem.open(path, "wb") as file:
        file.write(expected + b"one more line\n")
    assert filesystem.cat_file(path, -16, -1) == DATA[-2:] + b"one more line"
    assert 10_000 < in_place.bytes < 128 * 1024 and 10_000 < whole.bytes < 128 * 1024


@pytest.mark.parametrize("mode", ["rb", "r+b", "w+b", "a+b"])
def test_file_objects_agree_with_local_ones(filesystem, top, tmp_path, mode):
    rng = random.Random(mode)
    filesystem.pipe(path := f"{top}/file", DATA)
    (tmp_path / "file").write_bytes(DATA)
    with filesystem.open(path, mode) as ours, open(tmp_path / "file", mode) as theirs:
        for _ in range(150):
            length = rng.choice([1, 5000, 200_000])
            steps = [("read", length)] * 4 + [("seek", rng.randrange(len(DATA) + 9999)), ("seek", 0, io.SEEK_END)]
            if mode != "rb":
                steps += [("write", rng.randbytes(length)), ("truncate", rng.randrange(len(DATA)))]
            name, *arguments = rng.choice(steps)
            assert getattr(ours, name)(*arguments) == getattr(theirs, name)(*arguments)
            ours.flush(), theirs.flush()
    assert filesystem.cat(path) == (tmp_path / "file").read_bytes()


def test_a_reader_sees_one_version(filesystem, top):
    filesystem.pipe(path := f"{top}/file", DATA)
    with filesystem.open(path) as file:
        start = file.read(10)
        filesystem.pipe(path, b"replaced")
        assert start + b"".join(iter(lambda: file.read(70_000), b"")) == DATA


def test_a_failed_write_or_transaction_leaves_the_old_content(filesystem, top):
    filesystem.pipe(path := f"{top}/file", b"old")
    with pytest.raises(KeyError), filesystem.open(path, "wb") as file:
        file.write(b"half")
        raise KeyError
    with filesystem.transaction:
        filesystem.write_text(path, "new")
        assert filesystem.cat(path) == b"old"
    assert filesystem.cat(path) == b"new"


def test_the_end_of_a_program_loses_no_write_silently(filesystem, top, shared_grid):
    filesystem.pipe(f"{top}/whole", b"old")
    program = """if True:
        import sys, threading, fsspec
        fs, top = fsspec.filesystem("tenfold", home=sys.argv[1]), sys.argv[2]
        log, whole = fs.open(f"{top}/log", "ab"), fs.open(f"{top}/whole", "wb")
        log.write(b"line"), whole.write(b"half")
        threading.Thread(target=lambda: (threading.main_thread().join(), fs.pipe(f"{top}/late", b"x" * 2**21))).start()
    """
    done = subprocess.run([sys.executable, "-c", program, shared_grid.home, top], capture_output=True, check=True)
    assert b"never closed" in done.stderr and b"Traceback" not in done.stderr
    assert [filesystem.cat(f"{top}/{name}") for name in ("log", "whole", "late")] == [b"line", b"old", b"x" * 2**21]


def test_mv_renames_and_rm_stays_out_of_linked_directories(filesystem, top):
    filesystem.pipe({f"{top}/kept/file": b"x", f"{top}/doomed/file": b"y"})
    root = filesystem.grid.path(top)
    cap = (root / "doomed/file").cap()
    filesystem.mv(f"{top}/doomed/file", f"{top}/kept/moved")
    (root / "doomed/up").link(root)
    assert len(filesystem.find(top)) == 3
    filesystem.rm(f"{top}/doomed", recursive=True)
    assert filesystem.find(top) == [f"{top}/kept/file", f"{top}/kept/moved"]
    assert (root / "kept/moved").cap() == cap


async def test_it_can_be_awaited_from_another_loop(filesystem, top):
    await filesystem._pipe_file(f"{top}/a", b"x")
    assert await filesystem._cat_file(f"{top}/a") == b"x"


def test_errors_never_show_the_cap(filesystem, top):
    for operation in (filesystem.cat, filesystem.open, filesystem.info, filesystem.ls, filesystem.rm):
        for path in (f"{top}/missing", f"{top}/missing/*.csv"):
            with pytest.raises(FileNotFoundError) as caught:
                operation(path)
            assert top[6:] not in str(caught.value)


def test_an_outage_is_not_reported_as_a_missing_file(make_grid):
    live = make_grid()
    top = live.cli("mkdir").text
    live.kill(*range(7))
    filesystem = fsspec.filesystem("tenfold", home=str(live.home), timeout_s=0.2, skip_instance_cache=True)
    with filesystem.grid:
        for question in (filesystem.exists, filesystem.isfile, filesystem.isdir, filesystem.find):
            with pytest.raises(tenfold.UnavailableError):
                question(f"{top}/file")


class Unprintable:
    def __str__(self):
        raise KeyboardInterrupt


@pytest.mark.parametrize("name", ["table.csv", "table.csv.gz"])
def test_a_writer_that_fails_leaves_the_old_content(filesystem, shared_grid, top, name):
    url, options = f"tenfold://{top}/{name}", {"home": str(shared_grid.home)}
    filesystem.pipe(url, b"good")
    with pytest.raises(KeyboardInterrupt):
        pandas.DataFrame({"n": [1, 2, Unprintable()]}).to_csv(url, chunksize=1, storage_options=options)
    for mode, part in (("wb", b"part"), ("w", "part")):
        with pytest.raises(ZeroDivisionError), fsspec.open(url, mode, compression="infer", **options) as file:
            file.write(part)
            raise ZeroDivisionError
    assert filesystem.cat(url) == b"good"


def test_writing_inside_a_handler_or_before_an_orderly_exit_is_saved(filesystem, top):
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with filesystem.open(f"{top}/report", "w") as file:
            file.write("it failed")
    with pytest.raises(SystemExit), filesystem.open(f"{top}/result", "wb") as file:
        file.write(b"done")
        sys.exit(0)
    assert (filesystem.cat(f"{top}/report"), filesystem.cat(f"{top}/result")) == (b"it failed", b"done")
