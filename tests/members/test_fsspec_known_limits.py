"""ZIP archives that fsspec finishes when it sees fit. The README lists these under its known issues."""

import contextlib
import gc
import subprocess
import sys

import fsspec
import pytest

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


@pytest.fixture
def run(shared_grid):
    def run(program, place, mode="w"):
        return subprocess.run([sys.executable, "-c", PRELUDE + program, shared_grid.home, place, mode]).returncode

    return run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the save is dropped, and nothing can be raised")
@pytest.mark.parametrize("fate", CLEAN)
def test_a_program_that_ends_well_has_saved_its_archive(run, fs, path, fate):  # noqa: F811
    assert run(CLEAN[fate], path) or fs.cat(path).startswith(b"PK")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text is still in its buffer as the member is closed")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="zipfile keeps a member as far as it got")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no index while a program adds to it")
def test_two_programs_that_add_to_one_archive_at_once_keep_its_members(run, archive, top):  # noqa: F811
    place = f"{top}/all.zip"
    for name in ("old", "first"):
        (held := archive(place, "a")).pipe(name, b"x" * 1000)
        if name == "first":
            run("fsspec.url_to_fs('zip://::' + url, **options)[0].pipe('second', b'x')", place, "a")
        held.close()
    assert archive(place, "r").ls("", detail=False) == ["first", "old", "second"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every archive that is still held is finished at exit")
def test_an_abandoned_archive_does_not_replace_a_later_one(run, archive, path):  # noqa: F811
    program = "first, second = (fsspec.url_to_fs('zip://::' + url, **options)[0] for _ in range(2))\n"
    program += "first.pipe('a', b'1'); second.pipe('a', b'1'); second.pipe('b', b'2'); second.close()"
    run(program, path)
    assert archive(path, "r").ls("", detail=False) == ["a", "b"]
