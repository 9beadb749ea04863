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
from fsspec.implementations.zip import ZipFileSystem

import tenfold
from tenfold.client.directory.path import GridPath
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs, path, refuse, text_for  # noqa: F401


@pytest.fixture
def archive(shared_grid):
    def archive(place, mode, cache=""):
        options = {"home": str(shared_grid.home)}
        return ZipFileSystem(
            f"{cache}tenfold://{place}", mode, target_options={"tenfold": options} if cache else options
        )

    return archive


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_closing_an_archive_saves_it(archive, path, cache):  # noqa: F811
    (written := archive(path, "w", cache)).pipe("note", b"new")
    written.close()
    assert archive(path, "r").cat("note") == b"new"


def test_adding_to_an_archive_that_does_not_exist_makes_it(archive, top):  # noqa: F811
    for name in "ab":
        (written := archive(f"{top}/all.zip", "a")).pipe(name, b"x")
        written.close()
    assert archive(f"{top}/all.zip", "r").ls("", detail=False) == ["a", "b"]


def test_closing_an_archive_that_cannot_be_saved_says_so(archive, path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(GridPath, "put", refuse)
    with pytest.raises(tenfold.UnavailableError):
        archive(path, "w").close()


@pytest.mark.parametrize("cache", ["simplecache::", "filecache::"])
def test_a_cached_archive_that_was_abandoned_does_not_replace_a_later_one_at_exit(archive, path, shared_grid, cache):  # noqa: F811
    program = "import fsspec, sys; options = {'zip': {'mode': 'w'}, 'tenfold': {'home': sys.argv[1]}}\n"
    program += f"begin = lambda: fsspec.url_to_fs('zip://::{cache}tenfold://' + sys.argv[2], **options)[0]\n"
    program += "first = begin(); first.pipe('a', b'1')\n"
    program += "second = begin(); second.pipe('a', b'1'); second.pipe('b', b'2'); second.close()"
    subprocess.run([sys.executable, "-c", program, shared_grid.home, path], check=True)
    assert archive(path, "r").ls("", detail=False) == ["a", "b"]


@pytest.mark.parametrize("cache", ["", "simplecache::", "filecache::"])
@pytest.mark.parametrize("crashes", [False, True])
def test_an_archive_that_only_fsspec_holds_is_saved_at_exit_unless_the_program_crashed(
    fs,  # noqa: F811
    path,  # noqa: F811
    shared_grid,
    crashes,
    cache,
):
    program = "import fsspec, sys; options = {'zip': {'mode': 'w'}, 'tenfold': {'home': sys.argv[1]}}\n"
    program += f"opener = fsspec.open('zip://note::{cache}tenfold://' + sys.argv[2], 'wb', **options)\n"
    program += f"with opener as file: file.write(b'new'); assert not {crashes}"
    done = subprocess.run([sys.executable, "-c", program, shared_grid.home, path], capture_output=True)
    assert done.returncode == crashes
    assert fs.cat(path) == b"old" if crashes else fs.cat(path).startswith(b"PK")


def test_an_archive_in_a_file_that_the_program_closes_is_saved(archive, fs, path):  # noqa: F811
    with fs.open(path, "wb") as file:
        ZipFileSystem(file, "w").pipe("note", b"new")
    assert archive(path, "r").cat("note") == b"new"


@pytest.fixture
def zipped(shared_grid):
    return lambda mode: {"zip": {"mode": mode}, "tenfold": {"home": str(shared_grid.home)}}


def test_closing_an_archive_saves_the_members_that_were_only_dropped(archive, path, zipped):  # noqa: F811
    system, _ = fsspec.url_to_fs(f"zip://::tenfold://{path}", **zipped("w"))
    for name in "ab":
        system.open(name, "wb").write(b"new")
    system.close()
    assert archive(path, "r").cat(["a", "b"]) == {"a": b"new", "b": b"new"}


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_an_archive_behind_a_cache_is_saved(archive, path, zipped, cache):  # noqa: F811
    opener = fsspec.open(f"{cache}::zip://note::tenfold://{path}", "wb", skip_instance_cache=True, **zipped("w"))
    with opener as file:
        file.write(b"new")
    del opener, file
    gc.collect()
    assert archive(path, "r").cat("note") == b"new"


@pytest.mark.parametrize("named", [1, 2, 3])
def test_an_archive_gets_the_members_that_were_written_whichever_were_named(archive, path, zipped, named):  # noqa: F811
    system = fsspec.open_files(f"zip://part*::tenfold://{path}", "wb", num=named, **zipped("w")).fs
    for name in ("part0", "part1"):
        with system.open(name, "wb") as file:
            file.write(b"new")
    del system
    assert archive(path, "r").cat(["part0", "part1"]) == {"part0": b"new", "part1": b"new"}


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["wt", "wb"])
def test_a_member_that_outlives_its_opener_is_saved(archive, path, zipped, mode, compression):  # noqa: F811
    file = fsspec.open(f"zip://note::tenfold://{path}", mode, compression, **zipped("w")).open()
    file.write(text_for(mode))
    file.close()
    content = archive(path, "r").cat("note")
    assert (gzip.decompress(content) if compression else content) == b"new"


@pytest.mark.parametrize("cache", ["", "simplecache::"])
@pytest.mark.parametrize("first_mode", ["w", "a"])
def test_adding_to_an_archive_finishes_the_one_that_is_still_held(archive, top, zipped, first_mode, cache):  # noqa: F811
    for name, mode in zip("abc", (first_mode, "a", "a"), strict=True):
        opener = fsspec.open(f"zip://{name}::{cache}tenfold://{top}/all.zip", "wb", **zipped(mode))
        with opener as file:
            file.write(b"new")
    opener.fs.close()
    assert archive(f"{top}/all.zip", "r").cat(list("abc")) == dict.fromkeys("abc", b"new")


def test_two_archives_never_add_to_one_file_at_once(archive, top):  # noqa: F811
    first, elsewhere = archive(f"{top}/all.zip", "a"), archive(f"{top}/other.zip", "a")
    with first.open("a", "wb"), pytest.raises(ValueError, match="open writing handle"):
        archive(f"{top}/all.zip", "a")
    second = archive(f"{top}/all.zip", "a")
    with pytest.raises(ValueError, match="already closed"):
        first.pipe("late", b"new")
    for system in (second, elsewhere):
        system.pipe("b", b"new")
        system.close()
    assert archive(f"{top}/all.zip", "r").ls("", detail=False) == ["a", "b"]


def test_an_archive_that_was_being_added_to_is_readable_after_a_crash(archive, top, shared_grid):  # noqa: F811
    (written := archive(f"{top}/all.zip", "w")).pipe("first", b"old")
    written.close()
    program = "import fsspec, sys; options = {'zip': {'mode': 'a'}, 'tenfold': {'home': sys.argv[1]}}\n"
    program += "opener = fsspec.open('zip://note::tenfold://' + sys.argv[2], 'wb', **options)\n"
    program += "opener.open().write(bytes(1000)); raise KeyError"
    subprocess.run([sys.executable, "-c", program, shared_grid.home, f"{top}/all.zip"], capture_output=True)
    assert archive(f"{top}/all.zip", "r").cat("first") == b"old"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="more members may follow, so it is saved later")
def test_closing_a_member_whose_archive_cannot_be_saved_says_so(path, zipped, monkeypatch):  # noqa: F811
    monkeypatch.setattr(GridPath, "put", refuse)
    opener = fsspec.open(f"zip://note::tenfold://{path}", "wb", **zipped("w"))
    try:
        with pytest.raises(tenfold.UnavailableError), opener as file:
            file.write(b"new")
    finally:
        with contextlib.suppress(tenfold.UnavailableError):
            opener.fs.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a program that has finished drops it in the same way")
@pytest.mark.parametrize("is_own", [False, True])
def test_an_archive_is_not_saved_after_a_failure_that_is_caught(archive, fs, path, zipped, is_own):  # noqa: F811
    system = archive(path, "w") if is_own else fsspec.url_to_fs(f"zip://::tenfold://{path}", **zipped("w"))[0]
    with contextlib.suppress(KeyError):
        system.pipe("first", b"of many")
        raise KeyError
    del system
    assert fs.cat(path) == b"old"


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


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_an_archive_whose_member_fails_halfway_is_not_saved(fs, path, zipped, cache):  # noqa: F811
    with pytest.raises(KeyError), fsspec.open(f"zip://rows::{cache}tenfold://{path}", "wb", **zipped("w")) as file:
        file.write(b"half")
        raise KeyError
    del file
    gc.collect()
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_an_archive_whose_cached_member_fails_halfway_is_not_saved(fs, path, zipped, cache):  # noqa: F811
    opener = fsspec.open(f"{cache}::zip://rows::tenfold://{path}", "wb", **zipped("w"))
    with pytest.raises(KeyError), opener as file:
        file.write(b"half")
        raise KeyError
    with pytest.raises(tenfold.BadInputError, match="not saved"):
        opener.fs.fs.close()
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
def test_two_cached_files_append_at_once_through_their_descriptors(fs, cached, path, ending):  # noqa: F811
    with cached.open(path + ending, "ab") as first, cached.open(path + ending, "ab") as second:
        numpy.array([ord("1")], "u1").tofile(first)
        numpy.array([ord("2")], "u1").tofile(second)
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


def test_a_cache_does_not_send_a_failed_file_with_its_transaction(fs, path):  # noqa: F811
    cached = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True)
    with pytest.raises(OSError), cached.transaction, contextlib.suppress(KeyError), cached.open(path, "wb") as file:
        file.write(b"half")
        raise KeyError
    assert fs.cat(path) == b"old"


def test_a_failure_in_a_common_block_leaves_an_archive_as_it_was(fs, path, shared_grid):  # noqa: F811
    options = {"zip": {"mode": "w"}, "tenfold": {"home": str(shared_grid.home)}}
    with pytest.raises(KeyError), fsspec.open_files([f"zip://new::tenfold://{path}"], "wb", **options) as files:
        files[0].write(b"half")
        raise KeyError
    del files
    gc.collect()
    assert fs.cat(path) == b"old"


def test_so_does_a_member_that_cannot_be_opened(fs, path, shared_grid):  # noqa: F811
    options = {"zip": {"mode": "w"}, "tenfold": {"home": str(shared_grid.home)}}
    with pytest.raises(LookupError), fsspec.open(f"zip://new::tenfold://{path}", "w", encoding="utf-9", **options):
        pass
    gc.collect()
    assert fs.cat(path) == b"old"


_AT_ONCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it sends each file as that is closed")


@pytest.mark.parametrize("cached", ["simplecache", pytest.param("filecache", marks=_AT_ONCE)], indirect=True)
def test_a_caches_transaction_that_fails_leaves_no_trace(fs, cached, path):  # noqa: F811
    with pytest.raises(KeyError), cached.transaction:
        with cached.open(path, "wb") as file:
            file.write(b"abandoned")
        raise KeyError
    assert (fs.cat(path), cached.cat(path)) == (b"old", b"old")
    with cached.transaction, cached.open(path, "wb") as file:
        file.write(b"new")
    assert fs.cat(path) == b"new"


def test_a_cache_sends_files_again_after_a_transaction_was_refused(fs, cached, top, path):  # noqa: F811
    with pytest.raises(OSError), cached.transaction, cached.open(f"{path}/under a file", "wb") as file:
        file.write(b"refused")
    with cached.open(path, "wb") as file:
        file.write(b"new")
    assert fs.cat(path) == b"new"


def test_a_file_can_be_read_back_in_a_caches_transaction(fs, cached, path):  # noqa: F811
    with cached.transaction:
        with cached.open(path, "wb") as file:
            file.write(b"new")
        with cached.open(path) as file:
            assert file.read() == b"new"
    assert fs.cat(path) == b"new"


@pytest.mark.parametrize("mode", ["wb", "wt"])
@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_cache_saves_a_compressed_file(fs, cached, path, mode, in_transaction):  # noqa: F811
    around = cached.transaction if in_transaction else contextlib.nullcontext()
    with around, cached.open(path, mode, compression="gzip") as file:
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


def test_a_caches_transaction_sends_no_file_that_is_still_open(fs, path):  # noqa: F811
    cache = fsspec.filesystem("simplecache", fs=fs, skip_instance_cache=True)
    with pytest.raises(tenfold.BadInputError, match="not closed"), cache.transaction:
        cache.open(path, "wb").write(b"half")
    assert fs.cat(path) == b"old"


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


def test_a_generic_copy_takes_directories_and_fsspecs_options(fs, top, tmp_path):  # noqa: F811
    (tmp_path / "d").mkdir(), (tmp_path / "f").write_bytes(b"new")
    sources, targets = ([f"{folder}/{name}" for name in "df"] for folder in (tmp_path, top))
    local = fsspec.filesystem("file")
    fsspec.asyn.sync(fs.loop, fsspec.generic.copy_file_op, fs1=local, url1=sources, fs2=fs, url2=targets, batch_size=1)
    assert fs.isdir(targets[0]) and fs.cat(targets[1]) == b"new"


def test_rsync_deletes_nothing_after_a_copy_has_failed(fs, top, tmp_path):  # noqa: F811
    (tmp_path / "new").write_bytes(b"new")
    fs.pipe({f"{top}/new/in the way": b"", f"{top}/old": b"old"})
    generic = GenericFileSystem("options", {"tenfold": fs.storage_options})
    with pytest.raises(OSError):
        rsync(str(tmp_path), f"tenfold://{top}", delete_missing=True, fs=generic)
    assert fs.cat(f"{top}/old") == b"old"
