"""ZIP archives that fsspec finishes when it sees fit. The README lists the expected failures."""

import contextlib
import gc
import subprocess
import sys

import fsspec
import pytest

import tenfold
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_libraries import archive, zipped  # noqa: F401
from tests.members.test_fsspec_saving import fs, path  # noqa: F401

PRELUDE = """
import contextlib, fsspec, gc, sys
url, options = 'tenfold://' + sys.argv[2], {'zip': {'mode': sys.argv[3]}, 'tenfold': {'home': sys.argv[1]}}
"""
CLEAN = {
    "collected on the loop's thread": """
system, _ = fsspec.url_to_fs('zip://::' + url, **options)
system.pipe('note', b'new')
held, loop = [system], system.of.fs.loop
del system
async def drop():
    held.clear(), gc.collect()
fsspec.asyn.sync(loop, drop)
""",
    "collected in an unrelated handler": """
opener = fsspec.open('zip://note::' + url, 'wb', **options)
with opener as file:
    file.write(b'new')
try:
    raise KeyError
except KeyError:
    del opener
    gc.collect()
""",
    "closed after its last member has failed": """
whole, failed = fsspec.open_files(['zip://note::' + url, 'zip://other::' + url], 'wb', **options)
with whole as file:
    file.write(b'new')
with contextlib.suppress(KeyError), failed:
    raise KeyError
failed.fs.close()
""",
}

AMBIGUOUS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may have failed, so it becomes a copy")


@pytest.fixture
def run(shared_grid):
    def run(program, place, mode="w"):
        return subprocess.run([sys.executable, "-c", PRELUDE + program, shared_grid.home, place, mode]).returncode

    return run


@pytest.mark.parametrize("fate", [pytest.param(fate, marks=[AMBIGUOUS] * ("handler" in fate)) for fate in CLEAN])
def test_a_program_that_ends_well_has_saved_its_archive(run, fs, path, fate):  # noqa: F811
    assert run(CLEAN[fate], path) or fs.cat(path).startswith(b"PK")


def test_a_text_member_that_is_left_open_is_not_added_empty(run, archive, top):  # noqa: F811
    program = "file = fsspec.open('zip://note::' + url, 'wt', **options).open(); file.write('new')"
    run(program, f"{top}/all.zip", "a")
    assert archive(f"{top}/all.zip", "r").cat("note") == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an exit handler cannot see the exit code")
def test_an_archive_that_is_left_open_by_a_program_that_exits_with_an_error_is_not_saved(run, fs, path):  # noqa: F811
    run(
        "system, _ = fsspec.url_to_fs('zip://::' + url, **options); system.pipe('first', b'of many'); sys.exit(1)", path
    )
    assert fs.cat(path) == b"old"


@pytest.mark.parametrize("mode", ["w", "a"])
def test_an_archive_behind_an_address_gets_only_whole_members(archive, top, zipped, mode):  # noqa: F811
    for name in ("whole", "half"):
        system, _ = fsspec.url_to_fs(f"zip://::tenfold://{top}/all.zip", **zipped(mode))
        with contextlib.suppress(KeyError), system.open(name, "wb") as file:
            file.write(b"x")
            if name == "half":
                raise KeyError
        del system, file
        gc.collect()
    assert archive(f"{top}/all.zip", "r").ls("", detail=False) == ["whole"]


def test_two_programs_that_add_to_one_archive_at_once_keep_its_members(run, archive, top):  # noqa: F811
    place = f"{top}/all.zip"
    for name in ("old", "first"):
        (held := archive(place, "a")).pipe(name, b"x" * 1000)
        if name == "first":
            run("fsspec.url_to_fs('zip://::' + url, **options)[0].pipe('second', b'x')", place, "a")
        held.close()
    assert archive(place, "r").ls("", detail=False) == ["first", "old", "second"]


def test_an_abandoned_archive_does_not_replace_a_later_one(run, archive, path):  # noqa: F811
    program = "first, second = (fsspec.url_to_fs('zip://::' + url, **options)[0] for _ in range(2))\n"
    program += "first.pipe('a', b'1'); second.pipe('a', b'1'); second.pipe('b', b'2'); second.close()"
    run(program, path)
    assert archive(path, "r").ls("", detail=False) == ["a", "b"]


BEGIN = """
def begin(*names, cache=''):
    system, _ = fsspec.url_to_fs('zip://::' + cache + url, **options)
    system.pipe(dict.fromkeys(names, b'new'))
    return system
"""


@pytest.fixture
def members(archive, fs, top):  # noqa: F811
    """Of the archive, and then of each conflict copy."""

    def members(place):
        return [archive(one, "r").ls("", detail=False) for one in (place, *fs.glob(f"{top}/*conflict*"))]

    return members


@pytest.mark.parametrize("cache", ["", "simplecache::", "filecache::"])
def test_an_abandoned_archive_does_not_spoil_a_retry_while_another_file_is_open(run, members, path, cache):  # noqa: F811
    program = f"first = begin('a', cache='{cache}'); begin('a', 'b', cache='{cache}').close()\n"
    program += "log = fsspec.open(url + '.log', 'ab', **options['tenfold']).open()"
    assert not run(BEGIN + program, path)
    assert members(path) == [["a", "b"]]


@pytest.mark.parametrize("ending", ["del first, second", "del second, first", "del first", "del second", ""])
def test_of_two_archives_that_are_never_closed_the_one_written_last_stays(run, members, path, ending):  # noqa: F811
    assert not run(BEGIN + "second, first = begin(), begin('a'); second.pipe('b', b'new')\n" + ending, path)
    assert members(path) == [["b"]]


@pytest.mark.parametrize("mode", ["w", "a"])
def test_an_abandoned_archive_becomes_a_copy_if_another_program_has_saved(run, archive, members, top, mode):  # noqa: F811
    (held := archive(place := f"{top}/all.zip", mode)).pipe("a", b"half")
    run(BEGIN + "begin('a', 'b').close()", place)
    with pytest.warns(RuntimeWarning, match="was saved as"):
        del held
    assert members(place) == [["a", "b"], ["a"]]
    assert archive(place, "r").cat("a") == b"new"


def test_an_archive_that_is_collected_in_a_handler_is_kept_beside_the_old_one(run, members, top):  # noqa: F811
    run(BEGIN + "begin('old').close()\n" + CLEAN["collected in an unrelated handler"], place := f"{top}/all.zip")
    assert members(place) == [["old"], ["note"]]


def test_closing_an_archive_fails_if_another_program_has_added_the_same_member(run, archive, members, top):  # noqa: F811
    (held := archive(place := f"{top}/all.zip", "a")).pipe("a", b"ours")
    run(BEGIN + "begin('a').close()", place, "a")
    with pytest.raises(tenfold.ConflictError):
        held.close()
    assert (members(place), archive(place, "r").cat("a")) == ([["a"]], b"new")


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_a_program_that_is_killed_while_it_adds_leaves_the_old_archive(run, members, top, cache):  # noqa: F811
    program = f"begin('old').close(); held = begin(cache='{cache}'); held.pipe('big', bytes(1 << 20))\n"
    run(BEGIN + program + "import os; os._exit(1)", place := f"{top}/all.zip", "a")
    assert members(place) == [["old"]]


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("is_closed", [False, True])
def test_a_program_may_go_on_after_a_member_has_failed(archive, members, top, mode, is_closed):  # noqa: F811
    archive(place := f"{top}/all.zip", "w").close()
    system = archive(place, mode)
    for name in "abc" + "d" * is_closed:
        with contextlib.suppress(KeyError), system.open(name, "w") as file:
            file.write("x" * 100_000)
            file.write({"a": "end", "c": "end"}[name])
    if is_closed:
        system.close()
    del system
    assert members(place) == [["a", "c"]]


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("cache", ["simplecache::", "filecache::"])
def test_a_cache_shows_the_archive_that_was_written_through_it(archive, top, cache, mode):  # noqa: F811
    for name in "ab":
        (written := archive(f"{top}/all.zip", mode, cache)).pipe(name, b"new")
        written.close()
        assert archive(f"{top}/all.zip", "r", cache).cat(name) == b"new"


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_new_archive_is_saved_as_soon_as_it_is_dropped(archive, members, top, mode):  # noqa: F811
    gc.disable()
    try:
        archive(place := f"{top}/all.zip", mode).pipe("a", b"new")
        assert members(place) == [["a"]]
    finally:
        gc.enable()


def test_an_archive_that_a_handler_has_made_is_saved_when_its_cycle_is_freed(run, members, top):  # noqa: F811
    program = """
def fall_back():
    try:
        raise KeyError
    except KeyError:
        held = begin('a')
begin('old').close(), gc.disable(), fall_back()
try:
    raise OSError
except OSError:
    gc.collect()
import os; os._exit(0)
"""
    run(BEGIN + program, place := f"{top}/all.zip")
    assert members(place) == [["a"]]


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_forked_child_that_ends_does_not_spoil_its_parents_archive(run, archive, top, mode):  # noqa: F811
    program = """
import os
held = begin()
held.pipe('a', bytes(4 << 20))
waiting, go_on = os.pipe()
if not os.fork():
    os.read(waiting, 1)
    sys.exit()
held.pipe('b', bytes(4 << 20))
os.write(go_on, b'.'), os.wait(), held.close()
"""
    assert not run(BEGIN + program, place := f"{top}/all.zip", mode)
    assert archive(place, "r").cat(["a", "b"]) == dict.fromkeys("ab", bytes(4 << 20))


@pytest.mark.parametrize("first", ["w", "a"])
def test_an_archive_that_one_program_builds_twice_has_the_second_members(members, top, zipped, first):  # noqa: F811
    for name, mode in zip("abcd", (first, "a", "w", "a") if first == "w" else "awaa", strict=True):
        opener = fsspec.open(f"zip://{name}::tenfold://{top}/all.zip", "wb", **zipped(mode))
        with opener as file:
            file.write(b"new")
    opener.fs.close()
    assert members(f"{top}/all.zip") == [list("cd" if first == "w" else "bcd")]


@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_member_that_a_handler_closes_is_kept(archive, top, mode):  # noqa: F811
    system = archive(f"{top}/all.zip", mode)
    (file := system.open("a", "w")).write("all")
    try:
        raise EOFError
    except EOFError:
        file.close()
    system.close()
    assert archive(f"{top}/all.zip", "r").cat("a") == b"all"


def test_members_are_added_to_an_archive_that_has_been_moved(archive, members, fs, top):  # noqa: F811
    archive(f"{top}/all.zip", "a").pipe("old", b"x")
    (held := archive(f"{top}/all.zip", "a")).pipe("new", b"x")
    fs.mv(f"{top}/all.zip", f"{top}/moved.zip")
    held.close()
    assert (members(f"{top}/moved.zip"), fs.exists(f"{top}/all.zip")) == ([["new", "old"]], False)


def test_an_archive_at_a_bare_cap_is_saved_although_the_file_has_changed(archive, members, fs, path):  # noqa: F811
    (held := archive(fs.grid.path(path).cap(), "w")).pipe("a", b"x")
    fs.pipe(path, b"theirs")
    del held
    assert members(path) == [["a"]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bare cap has no place for a conflict copy")
def test_and_keeps_that_change_too(archive, fs, path):  # noqa: F811
    (held := archive(fs.grid.path(path).cap(), "w")).pipe("a", b"x")
    fs.pipe(path, b"theirs")
    del held
    assert fs.cat(path) == b"theirs"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a handler may close a whole member in the same way")
@pytest.mark.parametrize("by", ["a call", "a compressor", "an opener's text"])
def test_a_member_that_is_closed_because_its_writer_has_failed_is_left_out(archive, members, top, by):  # noqa: F811
    system = archive(place := f"{top}/all.zip", "a")
    system.pipe("whole", b"x")
    ways = {
        "a call": lambda: contextlib.closing(system.open("half", "w")),
        "a compressor": lambda: system.open("half", "w", compression="gzip"),
        "an opener's text": fsspec.core.OpenFile(system, "half", "w").open,
    }
    with contextlib.suppress(KeyError), ways[by]() as file:
        file.write("ha")
        raise KeyError
    system.close()
    assert members(place) == [["whole"]]


@pytest.mark.parametrize("who", ["this program", "the other"])
def test_a_new_comment_outlasts_adding_at_once(run, archive, top, who):  # noqa: F811
    (old := archive(place := f"{top}/all.zip", "w")).zip.comment = b"old"
    old.close()
    held = archive(place, "a")
    held.pipe("a", b"x")
    if who == "this program":
        held.zip.comment = b"new"
    comment = b"old" if who == "this program" else b"new"
    assert not run(BEGIN + f"other = begin('b'); other.zip.comment = {comment}; other.close()", place, "a")
    held.close()
    assert archive(place, "r").zip.comment == b"new"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("new", [b"no", b"new", b"newer"])
def test_a_cached_file_in_append_mode_can_be_emptied_and_written_anew(fs, path, tmp_path, cache, new):  # noqa: F811
    cached = fsspec.filesystem(cache, fs=fs, cache_storage=str(tmp_path))
    with (opened := cached.open(path, "a+b", autocommit=False)) as file:
        file.truncate(0)
        file.write(new)
    assert fs.cat(path) == new
    opened.commit()
