"""fsspec saves only on a real `close` or `commit`, and every failure reaches the program."""

import asyncio
import gc
import gzip
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import fsspec
import pandas
import pytest
from fsspec.generic import GenericFileSystem

import tenfold
from tenfold.client.api import blocking
from tenfold.client.directory.path import GridPath
from tests.members.test_fsspec import filesystem, top  # noqa: F401

COMPRESSIONS = ["gzip", "bz2", "xz", "zip"]


@pytest.fixture
def fs(filesystem):  # noqa: F811
    return filesystem


@pytest.fixture
def path(fs, top):  # noqa: F811
    fs.pipe(f"{top}/ledger", b"old")
    return f"{top}/ledger"


def text_for(mode):
    return b"new" if "b" in mode else "new"


async def refuse(*arguments, **options):
    raise tenfold.UnavailableError("too few servers answered")


@pytest.mark.parametrize("compression", [None, "gzip", "zip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_that_is_only_collected_is_not_saved(fs, path, mode, compression):
    with pytest.warns(RuntimeWarning, match="never closed"):
        fs.open(path, mode, compression=compression).write(text_for(mode))
        gc.collect()
    assert fs.cat(path) == b"old"


@pytest.mark.filterwarnings("ignore:.*never closed")
def test_a_table_that_pyarrow_cannot_write_leaves_the_old_one(fs, path):
    with pytest.raises(NotImplementedError):
        pandas.DataFrame({"a": [{}]}).to_parquet(path, filesystem=fs)
    gc.collect()
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("compression", COMPRESSIONS)
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_compressed_file_is_saved_by_closing_it(fs, path, mode, compression):
    with fs.open(path, mode, compression=compression) as file:
        file.write(text_for(mode))
    with fs.open(path, compression=compression) as saved:
        assert saved.read() == b"new"


@pytest.mark.parametrize("compression", COMPRESSIONS)
def test_a_compressed_file_that_cannot_be_saved_says_so(fs, path, monkeypatch, compression):
    monkeypatch.setattr(GridPath, "put", refuse)
    with pytest.raises(tenfold.UnavailableError), fs.open(path, "wb", compression=compression) as file:
        file.write(b"new")


@pytest.mark.parametrize("compression", COMPRESSIONS)
def test_closing_a_compressor_that_fsspec_has_added_saves_the_file(fs, path, shared_grid, compression):
    options = {"home": str(shared_grid.home), "compression": compression}
    with fsspec.open(f"tenfold://{path}", "wt", **options).open() as file:
        file.write("new")
    with fs.open(path, compression=compression) as saved:
        assert saved.read() == b"new"


def test_a_compressed_file_whose_writer_fails_is_not_saved(fs, path):
    with pytest.raises(KeyError), fs.open(path, "w", compression="gzip") as file:
        file.write("half")
        raise KeyError
    del file
    assert fs.cat(path) == b"old"


def test_compressed_appends_are_whole_even_if_the_program_just_ends(fs, path, shared_grid):
    fs.pipe(path, b"")
    with fs.open(path, "ab", compression="gzip") as file:
        file.write(b"one ")
    program = "import fsspec, sys; fs = fsspec.filesystem('tenfold', home=sys.argv[1]); "
    program += "file = fs.open(sys.argv[2], 'ab', compression='gzip'); file.write(b'two')"
    subprocess.run([sys.executable, "-c", program, shared_grid.home, path], check=True)
    assert gzip.decompress(fs.cat(path)) == b"one two"


@pytest.mark.parametrize(
    "opening", ["fsspec.open(url, 'at', **home).open()", "fs.open(url, 'a')", "fs.open(url, 'r+')"]
)
def test_text_that_is_written_in_place_is_saved_when_the_program_ends(fs, path, shared_grid, opening):
    program = "import fsspec, sys; home, url = {'home': sys.argv[1]}, 'tenfold://' + sys.argv[2]; "
    program += f"fs = fsspec.filesystem('tenfold', **home); file = {opening}; file.write('new')"
    subprocess.run([sys.executable, "-c", program, shared_grid.home, path], check=True)
    assert fs.cat(path).endswith(b"new")


@pytest.mark.parametrize("mode", ["r+b", "a+b"])
def test_two_writes_do_not_send_what_was_read_between_them(fs, path, mode):
    fs.pipe(path, b"........")
    with fs.open(path, mode) as file:
        file.seek(0)
        file.read(1)
        fs.grid.open(path).write(4, b"B")
        for offset in (2, 6):
            file.seek(offset)
            file.write(b"A")
    assert fs.cat(path) == (b"..A.B.A." if mode == "r+b" else b"....B...AA")


def test_a_transaction_with_a_file_that_is_still_open_fails_and_saves_none(fs, path):
    with pytest.raises(tenfold.BadInputError, match="not closed"), fs.transaction:
        with fs.open(f"{path}.other", "w") as other:
            other.write("new")
        file = fs.open(path, "w")
        file.write("new")
    file.close()
    assert (fs.cat(path), fs.exists(f"{path}.other")) == (b"old", False)


def test_closing_after_a_failed_write_fails_too(fs, path):
    file = fs.open(path, "wb")
    file.seek(4 << 30)
    for step in (lambda: file.write(b"x"), file.close, file.commit):
        with pytest.raises(tenfold.BadInputError):
            step()
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("first", ["write", "truncate"])
def test_nothing_is_sent_after_a_change_in_place_has_failed(fs, path, monkeypatch, first):
    def fail(*arguments):
        raise tenfold.UnavailableError("too few servers answered")

    file = fs.open(path, "r+b")
    steps = {"write": lambda: file.write(bytes(1 << 20)), "truncate": file.truncate}
    with monkeypatch.context() as patch, pytest.raises(tenfold.UnavailableError):
        patch.setattr(blocking.File, first, fail)
        steps[first]()
    for step in (file.flush, *steps.values(), file.close):
        with pytest.raises(tenfold.UnavailableError):
            step()
    assert file.closed and fs.cat(path) == b"old"


@pytest.mark.parametrize("call", ["pipe", "put", "copy", "close", "generic pipe", "generic copy"])
def test_an_interrupted_call_does_not_save_later(fs, top, path, tmp_path, monkeypatch, call):  # noqa: F811
    waiting, go_on, plain_put = [], asyncio.Event(), GridPath.put

    async def put(place, *arguments, **options):
        waiting.append(asyncio.current_task())
        if len(waiting) == 1:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        await go_on.wait()
        return await plain_put(place, *arguments, **options)

    async def release():
        go_on.set()
        await asyncio.wait(waiting)

    def write():
        with fs.open(path, "wb") as file:
            file.write(b"abandoned")

    (local := tmp_path / "local").write_bytes(b"abandoned")
    fs.pipe(source := f"{top}/source", b"abandoned")
    generic = GenericFileSystem("options", {"tenfold": fs.storage_options})
    calls = {
        "pipe": lambda: fs.pipe(path, b"abandoned"),
        "put": lambda: fs.put(str(local), path),
        "copy": lambda: fs.copy(source, path),
        "close": write,
        "generic pipe": lambda: generic.pipe_file(f"tenfold://{path}", b"abandoned"),
        "generic copy": lambda: generic.cp([f"file://{local}"], [f"tenfold://{path}"]),
    }
    earlier = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(GridPath, "put", put)
            calls[call]()
    finally:
        signal.signal(signal.SIGUSR1, earlier)
    fs.pipe(path, b"confirmed")
    fs.grid.thread.run(release)
    assert fs.cat(path) == b"confirmed"


def test_other_file_systems_calls_keep_their_options(fs):
    async def echo(**options):
        return options

    assert fsspec.asyn.sync(loop=fs.loop, func=echo, method="put") == {"method": "put"}


def test_a_forked_child_that_ends_does_not_spoil_its_parents_file(fs, path, shared_grid):
    program = """
import fsspec, os, sys
with fsspec.open('tenfold://' + sys.argv[2], 'wb', home=sys.argv[1]).open() as file:
    file.write(b'a' * (4 << 20)), file.write(b'b')
    waiting, go_on = os.pipe()
    if not os.fork():
        os.read(waiting, 1)
        sys.exit(1)
    file.write(b'c' * (1 << 20))
    os.write(go_on, b'.'), os.wait()
"""
    subprocess.run([sys.executable, "-c", program, shared_grid.home, path], check=True)
    assert fs.cat(path)[4 << 20 :].rstrip(b"c") == b"b"


def test_a_transaction_that_cannot_be_saved_holds_back_no_later_file(fs, path):
    own = fsspec.filesystem("tenfold", skip_instance_cache=True, **fs.storage_options)
    with pytest.raises(NotADirectoryError), own.transaction:
        for name in (f"{path}/under a file", path):
            own.open(name, "wb").close()
    assert fs.cat(path) == b"old"
    with own.open(path, "wb") as file:
        file.write(b"later")
    assert fs.cat(path) == b"later"


def test_a_transaction_within_another_is_refused_and_drops_none_of_its_files(fs, path):
    own = fsspec.filesystem("tenfold", skip_instance_cache=True, **fs.storage_options)
    with own.transaction:
        with own.open(path, "wb") as file:
            file.write(b"outer")
        with pytest.raises(tenfold.BadInputError, match="already"), own.transaction:
            pass
    assert fs.cat(path) == b"outer"


def write_half(system, path, mode="wb"):
    with suppress(KeyError), system.open(path, mode) as file:
        file.write(text_for(mode))
        raise KeyError
    return file


def write_whole(system, path):
    with system.open(path, "wb") as file:
        file.write(b"new")


def test_a_commit_after_a_close_that_saved_nothing_fails(fs, path):
    with pytest.raises(tenfold.BadInputError, match="not saved"):
        write_half(fs, path).commit()
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_transaction_in_which_a_writers_failure_was_caught_saves_none(fs, path, mode):
    with pytest.raises(tenfold.BadInputError, match="none was saved"), fs.transaction:
        write_whole(fs, path)
        write_half(fs, f"{path}.other", mode)
    assert (fs.cat(path), fs.exists(f"{path}.other")) == (b"old", False)


def test_a_thread_is_told_that_its_file_would_go_with_anothers_transaction(fs, path):
    with ThreadPoolExecutor(1) as other:
        with suppress(KeyError), fs.transaction:
            with pytest.raises(tenfold.BadInputError, match="another thread"):
                other.submit(write_whole, fs, path).result()
            raise KeyError
        other.submit(write_whole, fs, path).result()
    assert fs.cat(path) == b"new"


def test_a_shared_transaction_takes_its_workers_files(fs, path):
    shared = fsspec.filesystem("tenfold", shared_transaction=True, **fs.storage_options)
    with ThreadPoolExecutor(1) as worker, shared.transaction:
        worker.submit(write_whole, shared, path).result()
        assert fs.cat(path) == b"old"
    assert fs.cat(path) == b"new"


def test_a_second_start_of_a_transaction_drops_none_of_its_files(fs, path):
    own = fsspec.filesystem("tenfold", skip_instance_cache=True, **fs.storage_options)
    own.start_transaction()
    write_whole(own, path)
    with pytest.raises(tenfold.BadInputError, match="already"):
        own.start_transaction()
    own.end_transaction()
    assert fs.cat(path) == b"new"


def test_a_transaction_that_would_take_no_files_is_refused(fs, top):  # noqa: F811
    inside = fsspec.filesystem("dir", path=top, fs=fs)
    with pytest.raises(tenfold.BadInputError, match="no transactions"), inside.transaction:
        write_whole(inside, "new")
    assert not inside.exists("new")


def test_a_generic_change_that_could_not_be_stopped_is_refused(fs, path, shared_grid):
    program = """
import sys
from fsspec.generic import GenericFileSystem
generic, url = GenericFileSystem("options", {"tenfold": {"home": sys.argv[1]}}), "tenfold://" + sys.argv[2]
try:
    generic.pipe_file(url, b"first")
except ValueError as error:
    print(error, generic.cat_file(url))
generic.pipe_file(url, b"second")
"""
    printed = subprocess.check_output([sys.executable, "-c", program, shared_grid.home, path], text=True)
    assert "could not be stopped" in printed and "b'old'" in printed
    assert fs.cat(path) == b"second"


def test_put_keeps_a_symlink_to_a_directory_that_it_does_not_enter(fs, top, tmp_path):  # noqa: F811
    (tmp_path / "tree/real").mkdir(parents=True)
    (tmp_path / "tree/real/file").write_bytes(b"text")
    (tmp_path / "tree/link").symlink_to("real")
    fs.mkdir(f"{top}/tree/link")  # As release 0.6.0 left it.
    fs.put(f"{tmp_path}/tree/", f"{top}/tree", recursive=True)
    fs.put(str(tmp_path / "tree/link"), f"{top}/entered", recursive=True)
    assert fs.info(f"{top}/tree/link").get("destination") == "real"
    assert fs.cat(f"{top}/entered/file") == b"text"


def test_compressed_text_begins_with_its_byte_order_mark(fs, path):
    with fs.open(path, "wt", encoding="utf-16", compression="gzip") as file:
        file.write("new")
    assert gzip.decompress(fs.cat(path)) == "new".encode("utf-16")
