"""What reading through fsspec fetches, and what it waits for in turn."""

import asyncio
import io
import itertools
import random

import fsspec
import pyarrow.parquet
import pytest
from fsspec.asyn import AsyncFileSystem, sync

from tenfold.client.read.snapshot import Snapshot


@pytest.fixture(scope="module")
def fs(shared_grid):
    fs = fsspec.filesystem("tenfold", home=str(shared_grid.home))
    yield fs
    fs.grid.close()
    type(fs).clear_instance_cache()


@pytest.fixture
def top(fs):
    return str(fs.grid.create(directory=True).cap)


@pytest.fixture
def fetched(monkeypatch):
    """The length of each read of a file's content."""
    lengths, read = [], Snapshot.read

    def counted(snapshot, offset=0, length=None):
        if snapshot.size > 10**6:
            lengths.append(length)
        return read(snapshot, offset, length)

    monkeypatch.setattr(Snapshot, "read", counted)
    return lengths


def test_one_parquet_column_fetches_no_other(fs, top, fetched):
    rng, content = random.Random(0), io.BytesIO()
    table = pyarrow.table({name: [rng.randbytes(1000) for _ in range(1200)] for name in "abcd"})
    pyarrow.parquet.write_table(table, content, row_group_size=400, use_dictionary=False, write_statistics=False)
    fs.pipe(path := f"{top}/table.parquet", content.getvalue())
    fetched.clear()
    assert pyarrow.parquet.read_table(path, columns=["b"], filesystem=fs).equals(table.select(["b"]))
    assert 1_200_000 < sum(fetched) < 1_400_000


def test_a_scan_in_long_reads_is_still_fetched_ahead(fs, top, fetched):
    fs.pipe(path := f"{top}/file", data := random.Random(0).randbytes(3_000_000))
    fetched.clear()
    with fs.open(path) as file:
        assert b"".join(iter(lambda: file.read(100_001), b"")) == data
    assert len(fetched) <= 6


def test_find_agrees_with_fsspecs_own(fs, top):
    def lasting(found):
        """Work in the background may still give a directory a new version."""
        return [(path, info["name"], info["type"], info["size"]) for path, info in found.items()]

    fs.pipe({f"{top}/{name}": b"x" for name in ("file", "a/file", "a/b/file", "a.b/file")})
    fs.mkdir(f"{top}/a/empty")
    root = fs.grid.path(top)
    (root / "a/b/up").link(root)
    (root / "a/symlink").symlink("b")
    for name, *options in itertools.product(["", "/a", "/file", "/a/symlink", "/none"], [None, 1, 2], [False, True]):
        theirs = sync(fs.loop, AsyncFileSystem._find, fs, top + name, *options, detail=True)
        assert lasting(fs.find(top + name, *options, detail=True)) == lasting(theirs)
    with pytest.raises(ValueError, match="maxdepth"):
        fs.find(top, maxdepth=0)


def test_find_reads_the_directories_of_a_level_side_by_side(fs, top, monkeypatch):
    fs.pipe(dict.fromkeys(paths := [f"{top}/{name}/file" for name in "abc"], b"x"))
    steps, ls = [], fs._ls

    async def noted(*arguments, **options):
        steps.append(1)
        await asyncio.sleep(0)
        listing = await ls(*arguments, **options)
        steps.append(-1)
        return listing

    monkeypatch.setattr(fs, "_ls", noted)
    assert fs.find(top) == paths
    assert max(itertools.accumulate(steps)) == 3
