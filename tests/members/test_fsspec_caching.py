"""Behind fsspec's caches, an open file is one version, and each mode keeps its meaning."""

import os
import random
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle
from pathlib import Path

import fsspec
import pytest
from fsspec.core import OpenFile, OpenFiles

from tenfold.errors import BadInputError
from tenfold.frontends.fsspec import local_copies
from tenfold.frontends.fsspec.files import VersionReader
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs, path  # noqa: F401

BLOCK = 1 << 16
OLD, NEW = b"a" * 8 * BLOCK, b"b" * 8 * BLOCK


@pytest.mark.parametrize("chained", [False, True])
def test_a_save_does_not_reach_a_file_that_is_open(fs, path, chained):  # noqa: F811
    fs.pipe(path, OLD)
    system = fsspec.filesystem("blockcache", fs=fs, skip_instance_cache=True) if chained else fs
    with system.open(path, block_size=BLOCK, **({} if chained else {"cache_type": "blockcache"})) as file:
        start = file.read(100)
        fs.pipe(path, NEW)
        assert set(start + file.read()) == set(OLD)


@pytest.mark.parametrize("check_files", [False, True])
def test_blocks_of_an_earlier_version_do_not_reach_a_later_one(fs, path, check_files):  # noqa: F811
    fs.pipe(path, OLD)
    cache = fsspec.filesystem("blockcache", fs=fs, check_files=check_files, skip_instance_cache=True)
    with cache.open(path, block_size=BLOCK) as file:
        file.read(100)
    fs.pipe(path, NEW)
    with cache.open(path, block_size=BLOCK) as file:
        assert set(file.read()) == set(NEW)


def test_a_block_cache_does_not_pass_over_its_compression(fs, path):  # noqa: F811
    with pytest.raises(BadInputError, match="compression"):
        fsspec.filesystem("blockcache", fs=fs, compression="gzip", skip_instance_cache=True).open(path)


def test_a_range_through_a_block_cache_fetches_no_whole_block(fs, path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(VersionReader, "read", None)
    assert fsspec.filesystem("blockcache", fs=fs, skip_instance_cache=True).cat_file(path, 1, 2) == b"l"


def test_a_cache_may_fetch_from_several_threads(fs, path, monkeypatch):  # noqa: F811
    """The one called `adaptive` does."""

    def seek(reader, offset):
        plain_seek(reader, offset)
        if not offset:
            second.append(pool.submit(file.cache.fetcher, 100, 200))
            wait(second, timeout=1)  # A sound reader keeps it out.

    fs.pipe(path, data := random.Random(0).randbytes(1000))
    second, plain_seek = [], VersionReader.seek
    with fs.open(path, cache_type="none") as file, ThreadPoolExecutor() as pool:
        monkeypatch.setattr(VersionReader, "seek", seek)
        assert [file.cache.fetcher(0, 100), second[0].result()] == [data[:100], data[100:200]]


@pytest.fixture(params=["simplecache", "filecache", "blockcache"])
def cache(request, fs):  # noqa: F811
    return fsspec.filesystem(request.param, fs=fs, skip_instance_cache=True)


def test_a_file_that_must_be_new_replaces_none(fs, cache, path):  # noqa: F811
    with pytest.raises(FileExistsError), cache.open(path, "xb") as file:
        file.write(b"new")
    with pytest.raises(FileExistsError):
        cache.pipe_file(path, b"new", mode="create")
    with pytest.raises(FileExistsError), OpenFiles([OpenFile(cache, path, "xb")], mode="xb", fs=cache):
        pass
    assert (fs.cat(path), cache.cat(path)) == (b"old", b"old")


def test_of_two_who_make_one_file_through_a_cache_one_succeeds(fs, cache, top):  # noqa: F811
    with ExitStack() as second, cache.open(f"{top}/new", "xb") as first:
        first.write(b"first")
        second.enter_context(suppress(FileExistsError))
        with suppress(FileExistsError):
            second.enter_context(cache.open(f"{top}/new", "xb"))
    assert fs.cat(f"{top}/new") == b"first"


def test_nor_one_that_is_made_while_it_is_open(fs, cache, top):  # noqa: F811
    with pytest.raises(FileExistsError), cache.open(f"{top}/late", "xb") as file:
        file.write(b"mine")
        fs.pipe(f"{top}/late", b"theirs")
    assert (fs.cat(f"{top}/late"), cache.cat(f"{top}/late")) == (b"theirs", b"theirs")


@pytest.mark.parametrize(("mode", "saved"), [("wb", b"O"), ("r+b", b"Old"), ("ab", b"oldO")])
def test_a_cache_shows_what_was_written_through_it(fs, cache, path, mode, saved):  # noqa: F811
    with cache.open(path, mode) as file:
        file.write(b"O")
        assert cache.cat_file(path) == b"old"
    assert fs.cat(path) == cache.cat_file(path) == saved


@pytest.mark.parametrize("start", [lambda one: one.transaction.__enter__(), lambda one: one.start_transaction()])
def test_a_caches_transaction_is_refused_and_holds_back_no_later_file(fs, cache, path, start):  # noqa: F811
    with pytest.raises(BadInputError, match="no transactions"):
        start(cache)
    cache.pipe(path, b"new")
    assert fs.cat(path) == b"new"


def test_the_transaction_behind_a_cache_takes_what_is_written_through_it(fs, cache, path):  # noqa: F811
    with pytest.raises(KeyError), fs.transaction:
        cache.pipe(path, b"abandoned")
        raise KeyError
    with fs.transaction:
        cache.pipe(path, b"new")
        assert fs.cat(path) == cache.cat_file(path) == b"old"
    assert fs.cat(path) == cache.cat_file(path) == b"new"


def test_a_cache_in_front_of_another_file_system_is_as_it_was(fs, tmp_path):  # noqa: F811
    cache = fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)
    with cache.transaction:
        with cache.open(str(tmp_path / "file"), "wb") as file:
            os.write(file.fileno(), b"new")
        assert not (tmp_path / "file").exists()
    assert (tmp_path / "file").read_bytes() == b"new"


def test_parts_that_were_fetched_by_name_do_not_reach_an_open_file(fs, path):  # noqa: F811
    """`fsspec.parquet` fetches them before it opens the file."""
    parts = {(0, 1): fs.cat_file(path, 0, 1)}
    fs.pipe(path, b"new")
    with fs.open(path, cache_type="parts", cache_options={"data": parts}) as file:
        assert file.read(1) + file.read() == b"new"


@pytest.mark.parametrize("release", ["2027.2.0", "2031.1.0rc1"])
def test_an_untested_release_reads_one_version_and_writes_through_a_cache(fs, cache, path, monkeypatch, release):  # noqa: F811
    monkeypatch.setattr(fsspec, "__version__", release)
    plain = fsspec.filesystem("tenfold", skip_instance_cache=True, **fs.storage_options)
    with plain.open(path, "wb") as file:
        file.write(OLD)
    with cache.open(path, block_size=BLOCK) as file:
        start = file.read(100)
        plain.pipe(path, NEW)
        assert start + file.read() == OLD
    with cache.open(path, "ab") as file:
        file.write(b"end")
    assert plain.cat(path) == cache.cat(path) == NEW + b"end"


def test_a_cached_file_in_append_mode_can_be_emptied_and_written_anew(fs, cache, path):  # noqa: F811
    with cache.open(path, "a+b") as file:
        file.truncate(0)
        file.write(b"no")
    assert fs.cat(path) == cache.cat_file(path) == b"no"


def test_the_garbage_collector_may_close_a_file_on_the_connections_thread(fs, path):  # noqa: F811
    """A file and its cache refer to each other, so a dropped one is closed by whichever thread collects next."""

    async def collect():
        file.close()

    file = fs.open(path, cache_type="blockcache")
    fs.grid.thread.run(collect)
    assert file.closed and fs.cat(path) == b"old"


def readings(cache, path):  # noqa: F811
    with cache.open(path) as file, OpenFiles([OpenFile(cache, path)], fs=cache) as (other,):
        return {file.read(), other.read(), cache.cat(path), cache.cat_file(path), *cache.cat_ranges([path], [0], [9])}


@pytest.mark.parametrize("change", ["put", "copy", "mv", "touch", "a colleague's save"])
def test_a_cache_never_gives_old_content(fs, cache, top, path, tmp_path, change):  # noqa: F811
    (local := tmp_path / "local").write_bytes(b"new")
    fs.pipe(source := f"{top}/source", b"new")
    changes = {
        "put": lambda: cache.put(str(local), path),
        "copy": lambda: cache.copy(source, path),
        "mv": lambda: cache.mv(source, path),
        "touch": lambda: cache.touch(path),
        "a colleague's save": lambda: fs.grid.path(path).put(b"new"),
    }
    assert readings(cache, path) == {b"old"}
    changes[change]()
    assert readings(cache, path) == {b"" if change == "touch" else b"new"}


def test_nor_that_of_a_removed_file(cache, path):  # noqa: F811
    cache.cat(path)
    cache.rm(path)
    with pytest.raises(FileNotFoundError):
        cache.open(path)


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_local_copy_is_fetched_once_for_each_version(fs, path, tmp_path, kind):  # noqa: F811
    def fetch():
        copy = Path(fsspec.open_local(f"{kind}::tenfold://{path}", **options))
        return copy.read_bytes(), copy.stat().st_ino, copy.stat().st_mtime_ns

    options = {kind: {"cache_storage": str(tmp_path / "cache")}, "tenfold": fs.storage_options}
    assert fetch() == fetch() and fetch()[0] == b"old"
    fs.pipe(path, b"new")
    assert fetch()[0] == b"new"
    fsspec.url_to_fs(f"{kind}::tenfold://{path}", **options)[0].pop_from_cache(path)
    assert not os.listdir(tmp_path / "cache")


def test_a_rival_that_keeps_fetching_the_same_version_fails_no_reader(fs, path, monkeypatch):  # noqa: F811
    """Each of its copies takes the place of the reader's, and it gets no further before the reader looks."""

    @contextmanager
    def overtaken(place):
        with plain_output(place) as file:
            yield file
        if next(is_rivals):
            raise InterruptedError
        os.unlink(place)
        with suppress(InterruptedError):
            cache.cat_file(path)

    cache, is_rivals = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True), cycle([False, True])
    plain_output = local_copies.open_output
    monkeypatch.setattr(local_copies, "open_output", overtaken)
    assert cache.cat_file(path) == b"old"
