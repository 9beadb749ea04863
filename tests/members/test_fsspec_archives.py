"""fsspec reads ZIP archives on the grid, and `zipfile` writes them. fsspec's own writing is refused as it begins."""

import gc
import subprocess
import sys
from zipfile import ZipFile

import fsspec
import pandas
import pytest
from fsspec.implementations.zip import ZipFileSystem

import tenfold
from tenfold.client.directory.path import GridPath
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs, path, refuse  # noqa: F401


def refused():
    return pytest.raises(tenfold.BadInputError, match=r"zipfile\.ZipFile")


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize(
    "chain", ["zip://note::", "zip://note::simplecache::", "zip://note::filecache::", "simplecache::zip://note::"]
)
def test_an_address_in_an_archive_is_refused_for_writing(fs, top, path, chain, mode):  # noqa: F811
    options = {"zip": {"mode": mode}, "tenfold": fs.storage_options}
    for url in (f"{chain}tenfold://{path}", f"{chain}tenfold://{top}/new.zip"):
        with refused():
            fsspec.open(url, "wb", **options)
        with refused():
            pandas.DataFrame({"a": [1]}).to_csv(url, storage_options=options)
    gc.collect()
    assert fs.cat(top, recursive=True) == {path: b"old"}


@pytest.mark.filterwarnings("ignore:.*never closed")
@pytest.mark.parametrize(("mode", "file_mode"), [("w", "wb"), ("a", "r+b")])
def test_an_archive_is_refused_an_open_file_for_writing(fs, path, mode, file_mode):  # noqa: F811
    with refused():
        ZipFileSystem(fs.open(path, file_mode), mode)
    gc.collect()
    assert fs.cat(path) == b"old"


def test_an_archive_that_is_a_programs_first_use_of_the_grid_is_refused(fs, path, shared_grid):  # noqa: F811
    program = "import fsspec, sys; options = {'zip': {'mode': 'w'}, 'tenfold': {'home': sys.argv[1]}}\n"
    program += "with fsspec.open('zip://note::tenfold://' + sys.argv[2], 'wb', **options) as file: file.write(b'new')"
    ended = subprocess.run([sys.executable, "-c", program, shared_grid.home, path], capture_output=True, text=True)
    assert ended.returncode and "zipfile.ZipFile" in ended.stderr and path[:20] not in ended.stderr
    assert fs.cat(path) == b"old"


def test_zipfile_saves_a_whole_archive_or_says_why_not(fs, path, monkeypatch):  # noqa: F811
    def write(*members):
        with fs.open(path, "wb") as file, ZipFile(file, "w") as archive:
            for name in members:
                archive.writestr(name, {"a": "1", "b": "2"}[name])

    write("a")
    with pytest.raises(KeyError):
        write("b", "bad")
    monkeypatch.setattr(GridPath, "put", refuse)
    with pytest.raises(tenfold.UnavailableError):
        write("b")
    assert ZipFileSystem(f"tenfold://{path}", target_options=fs.storage_options).cat("*") == {"a": b"1"}


@pytest.mark.parametrize("mode", ["ab", "a+b"])
def test_zipfile_is_refused_a_file_that_only_appends(fs, path, mode):  # noqa: F811
    with refused(), fs.open(path, mode) as file, ZipFile(file, "a") as archive:
        archive.writestr("a", "1")
    gc.collect()
    assert fs.cat(path) == b"old"


@pytest.mark.filterwarnings("ignore:zip and tar do not support")
def test_so_is_pandas_which_would_hide_the_earlier_members(fs, path):  # noqa: F811
    def write(name, mode):
        options = {"compression": {"method": "zip", "archive_name": name}, "storage_options": fs.storage_options}
        pandas.DataFrame({"a": [1]}).to_csv(f"tenfold://{path}", mode=mode, **options)

    write("first", "w")
    before = fs.cat(path)
    with refused():
        write("second", "a")
    gc.collect()
    assert fs.cat(path) == before
