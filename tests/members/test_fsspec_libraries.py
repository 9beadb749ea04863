"""What fsspec builds on a file system saves its changes, or says why it has not."""

import asyncio
import contextlib
import gc
import gzip
import subprocess
import sys
from functools import partial

import fsspec
import numpy
import pytest
from fsspec.core import OpenFile, OpenFiles
from fsspec.generic import GenericFileSystem, rsync

import tenfold
from tenfold.client.directory.path import GridPath
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs, path, refuse, text_for  # noqa: F401


@pytest.mark.parametrize("place", ["mapped:", "mapped:inner"])
def test_clearing_a_mapping_removes_every_key(fs, shared_grid, cli, top, place):  # noqa: F811
    alias = f"mapped{len(place)}"
    cli("alias", "add", alias, top)
    mapping = fsspec.get_mapper("tenfold://" + place.replace("mapped", alias), home=str(shared_grid.home))
    mapping.update({"a": b"1", "deep/b[1]": b"2"})
    for _ in range(2):
        mapping.clear()
        assert list(mapping) == []


def test_a_mapping_that_cannot_be_cleared_says_so(fs, top, path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(GridPath, "remove", refuse)
    with pytest.raises(tenfold.UnavailableError):
        fs.get_mapper(top).clear()


def test_an_array_is_saved_as_its_bytes(fs, path):  # noqa: F811
    table = numpy.arange(6).reshape(2, 3)
    for array in (table, table.T, table[:0], numpy.ones(2, [("Odd", "i4")])):
        fs.pipe(path, array)
        assert fs.cat(path) == array.tobytes()
    for wrong in (numpy.array([{}]), "text", 5):
        with pytest.raises(tenfold.BadInputError):
            fs.pipe(path, wrong)
    assert fs.cat(path) == array.tobytes()


def test_a_recursive_copy_passes_over_a_missing_source_but_not_a_missing_target(fs, grid, top, path):  # noqa: F811
    fs.copy([f"{top}/vanished", path], [f"{top}/a", f"{top}/b"], recursive=True)
    assert (fs.exists(f"{top}/a"), fs.cat(f"{top}/b")) == (False, b"old")
    with pytest.raises(FileNotFoundError):
        fs.copy(path, "nowhere:copy", recursive=True)


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("by_address", [False, True])
def test_a_file_is_not_saved_if_a_writer_on_top_fails_to_finish(fs, path, shared_grid, by_address, mode, compression):  # noqa: F811
    opener = partial(fsspec.open, home=str(shared_grid.home)) if by_address else fs.open
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        file = stack.enter_context(opener(f"tenfold://{path}", mode, compression=compression))
        stack.callback({}.pop, "the footer")
        file.write(text_for(mode))
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_cached_files_with_a_common_block_are_appended_to(fs, path, shared_grid, cache):  # noqa: F811
    with fsspec.open_files([f"{cache}::tenfold://{path}"], "ab", tenfold={"home": str(shared_grid.home)}) as files:
        files[0].write(b"+")
    assert fs.cat(path) == b"old+"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_cached_files_with_a_common_block_are_edited(fs, path, shared_grid, cache):  # noqa: F811
    with fsspec.open_files([f"{cache}::tenfold://{path}"], "r+b", tenfold={"home": str(shared_grid.home)}) as files:
        files[0].write(b"O")
    assert fs.cat(path) == b"Old"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["wt", "wb"])
def test_a_cached_file_whose_block_fails_is_not_saved(fs, path, shared_grid, cache, mode):  # noqa: F811
    opener = fsspec.open(f"{cache}::tenfold://{path}", mode, tenfold={"home": str(shared_grid.home)})
    for block, half in ((lambda: opener, text_for(mode)), (lambda: opener.fs.open(path, "wb"), b"half")):
        with pytest.raises(KeyError), block() as file:
            file.write(half)
            raise KeyError
        assert (fs.cat(path), opener.fs.cat(path)) == (b"old", b"old")
    with opener as file:
        file.write(text_for(mode))
    assert fs.cat(path) == b"new"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_cached_files_whose_common_block_fails_are_not_saved(fs, top, shared_grid, cache):  # noqa: F811
    fs.pipe(dict.fromkeys(paths := [f"{top}/part0", f"{top}/part1"], b"old"))
    openers = fsspec.open_files(f"{cache}::tenfold://{top}/part*", "wb", num=2, tenfold={"home": str(shared_grid.home)})
    with pytest.raises(KeyError), openers as files:
        files[0].write(b"half")
        raise KeyError
    assert [system.cat(place) for system in (fs, openers.fs) for place in paths] == [b"old"] * 4
    with openers as files:
        for file in files:
            file.write(b"new")
    assert [fs.cat(place) for place in paths] == [b"new"] * 2


def test_cached_files_with_a_common_block_are_never_sent_in_part(fs, path, shared_grid, monkeypatch):  # noqa: F811
    seen, plain_put = set(), GridPath.put

    async def put(place, *arguments, **options):
        saved = await plain_put(place, *arguments, **options)
        seen.add(await asyncio.to_thread(fs.cat, path))
        return saved

    monkeypatch.setattr(GridPath, "put", put)
    with fsspec.open_files([f"simplecache::tenfold://{path}"], "wb", tenfold={"home": str(shared_grid.home)}) as files:
        files[0].write(b"new")
    assert seen == {b"new"}


@pytest.fixture(params=["simplecache", "filecache"])
def cached(request, fs):  # noqa: F811
    return fsspec.filesystem(request.param, fs=fs, skip_instance_cache=True)


def test_appending_behind_a_cache_keeps_what_others_have_appended(fs, cached, path):  # noqa: F811
    assert cached.cat(path) == b"old"
    fs.grid.open(path).append(b" theirs")
    with cached.open(path, "a") as file:
        cached.cat(path)
        file.write(" ours")
    assert fs.cat(path) == cached.cat(path) == b"old theirs ours"


@pytest.mark.parametrize("ending", ["", ".new"])
def test_two_cached_files_append_at_once(fs, cached, path, ending):  # noqa: F811
    with cached.open(path + ending, "ab") as first, cached.open(path + ending, "ab") as second:
        first.write(b"1")
        second.write(b"2")
    assert fs.cat(path + ending) == (b"21" if ending else b"old21")


@pytest.mark.parametrize("mode", ["wt", "wb"])
def test_a_cached_file_that_is_closed_during_a_failure_is_not_saved(fs, cached, path, mode):  # noqa: F811
    with pytest.raises(KeyError), contextlib.closing(cached.open(path, mode)) as file:
        file.write(text_for(mode))
        raise KeyError
    assert (fs.cat(path), cached.cat(path)) == (b"old", b"old")


def test_a_handler_saves_a_cached_file_that_it_opens_and_hears_of_one_that_it_only_closes(fs, cached, path):  # noqa: F811
    earlier = cached.open(path, "wb")
    try:
        raise KeyError
    except KeyError:
        with pytest.raises(KeyError):
            earlier.close()
        with cached.open(path, "w") as file:
            file.write("new")
    assert fs.cat(path) == b"new"


@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_a_cache_saves_a_compressed_file(fs, cached, path, mode):  # noqa: F811
    with cached.open(path, mode, compression="gzip") as file:
        file.write(text_for(mode))
    assert gzip.decompress(fs.cat(path)) == b"new"


def test_but_not_one_that_fails_or_is_dropped(fs, cached, path):  # noqa: F811
    with pytest.raises(KeyError), cached.open(path, "wb", compression="gzip") as file:
        file.write(b"half")
        raise KeyError
    cached.open(path, "wb", compression="gzip").write(b"half")
    gc.collect()
    assert fs.cat(path) == b"old"


def test_cached_files_with_a_common_block_are_compressed(fs, cached, path):  # noqa: F811
    with OpenFiles([OpenFile(cached, path, "wb", compression="gzip")], mode="wb", fs=cached) as files:
        files[0].write(b"new")
    assert gzip.decompress(fs.cat(path)) == b"new"


def test_nor_is_compressed_text_saved_that_is_open_at_a_crash(fs, path, shared_grid):  # noqa: F811
    program = """
import fsspec, sys
opener = fsspec.open('simplecache::tenfold://' + sys.argv[2], 'wt', compression='gzip', tenfold={'home': sys.argv[1]})
opener.open().write('half')
raise KeyError
"""
    crash = subprocess.run([sys.executable, "-c", program, shared_grid.home, path], capture_output=True, check=False)
    assert b"KeyError" in crash.stderr and fs.cat(path) == b"old"


def test_or_that_an_exit_handler_closes_after_it_has_been_given_up(fs, path, shared_grid):  # noqa: F811
    program = """
import atexit, fsspec, sys
opener = fsspec.open('simplecache::tenfold://' + sys.argv[2], 'wt', compression='gzip', tenfold={'home': sys.argv[1]})
opener.open().write('new')
atexit.register(opener.close)
opener.fs.fs.open(sys.argv[2]).close()
"""
    ended = subprocess.run([sys.executable, "-c", program, shared_grid.home, path], capture_output=True, check=False)
    assert fs.cat(path) == b"old" and b"not saved" in ended.stderr


def test_rsync_deletes_nothing_after_a_copy_has_failed(fs, top, tmp_path):  # noqa: F811
    (tmp_path / "new").write_bytes(b"new")
    fs.pipe({f"{top}/new/in the way": b"", f"{top}/old": b"old"})
    generic = GenericFileSystem("options", {"tenfold": fs.storage_options})
    with pytest.raises(OSError):
        rsync(str(tmp_path), f"tenfold://{top}", delete_missing=True, fs=generic)
    assert fs.cat(f"{top}/old") == b"old"


def test_cat_of_a_tree_gives_its_files(fs, top):  # noqa: F811
    fs.pipe(files := {f"{top}/a": b"1", f"{top}/deep/b": b"2"})
    assert fs.cat(top, recursive=True) == files


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_no_file_of_a_common_block_is_saved_if_a_writer_on_top_fails_to_finish(fs, path, shared_grid, cache):  # noqa: F811
    openers = fsspec.open_files([f"{cache}tenfold://{path}"], "wb", tenfold={"home": str(shared_grid.home)})
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(openers)[0].write(b"half")
        stack.callback({}.pop, "the footer")
    assert fs.cat(path) == b"old"
