"""Behind fsspec's caches, an open file is one version, and each mode keeps its meaning."""

import random
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import fsspec
import pytest
from fsspec.core import OpenFile, OpenFiles

from tenfold.errors import BadInputError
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


@pytest.mark.parametrize("in_transaction", [False, True])
def test_an_edit_of_a_cached_file_is_saved_or_refused(fs, cache, path, in_transaction):  # noqa: F811
    with cache.open(path) as file:
        file.read()
    with ExitStack() as stack:
        if in_transaction:
            stack.enter_context(pytest.raises(BadInputError, match="transaction"))
            stack.enter_context(cache.transaction)
        with cache.open(path, "r+b") as file:
            file.write(b"O")
    assert fs.cat(path) == (b"old" if in_transaction else b"Old")
