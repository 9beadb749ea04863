"""While a colleague saves a file, fsspec shows its old or its new content, and a query reads one version or fails."""

import pickle
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import duckdb
import pandas
import pyarrow.dataset
import pytest

import tenfold
from tenfold.client.directory.directory import Directory
from tenfold.frontends.fsspec import queries
from tenfold.frontends.fsspec.files import VersionReader
from tests.members.test_fsspec import filesystem, top  # noqa: F401
from tests.members.test_fsspec_saving import fs  # noqa: F401


@pytest.fixture
def replace_after_looking(monkeypatch):
    """The next time that a directory has been read, its entry `notes` is given to a new file, and the old deleted."""

    def arrange():
        def racing(look):
            async def looked(directory, *arguments):
                found = await look(directory, *arguments)
                if any(entry and entry.name == "notes" for entry in found):
                    monkeypatch.undo()
                    await directory.create("notes", b"the new text", replace=True, wait=True)
                    await directory.session.path(directory.cap).empty_trash()
                return found

            return looked

        for name in ("get_each", "entries"):
            monkeypatch.setattr(Directory, name, racing(getattr(Directory, name)))

    return arrange


def test_a_file_that_is_replaced_as_it_is_looked_at_is_the_new_one(fs, top, tmp_path, replace_after_looking):  # noqa: F811
    def read():
        with fs.open(path) as file:
            return file.read()

    path = f"{top}/notes"
    for length in (
        lambda: fs.info(path)["size"],
        lambda: fs.ls(top)[0]["size"],
        lambda: len(fs.cat_file(path)),
        lambda: len(read()),
        lambda: fs.get_file(path, tmp_path / "notes") or len((tmp_path / "notes").read_bytes()),
        lambda: fs.cp_file(path, f"{top}/other") or fs.size(f"{top}/other"),
    ):
        fs.pipe(path, b"old")
        replace_after_looking()
        assert length() == len(b"the new text")


def test_threads_that_share_duckdbs_file_each_read_where_they_have_sought(fs, top):  # noqa: F811
    fs.pipe(path := f"{top}/file", b"ab\ncdef")
    with fs.open(path) as file, ThreadPoolExecutor(1) as other:
        assert fs.size(path) == 7
        file.seek(1)
        other.submit(file.seek, 4).result()
        assert (file.read(1), other.submit(file.read, 2).result()) == (b"b", b"de")
        file.seek(0)
        assert (file.readline(), file.read(2)) == (b"ab\n", b"cd")


def test_duckdb_sums_a_file_of_many_row_groups(fs, top):  # noqa: F811
    fs.pipe(path := f"{top}/ledger.parquet", table(100_000, "parquet"))
    for _ in range(5):
        with duckdb.connect() as database:
            database.register_filesystem(fs)
            [(total,)] = database.execute(f"SELECT sum(amount) FROM 'tenfold://{path}'").fetchall()
        assert total == sum(range(100_000, 200_000))


def table(rows, ending):
    frame = pandas.DataFrame({"amount": range(rows, 2 * rows)})
    if ending == "json":
        return frame.to_json(orient="records", lines=True).encode()
    return frame.to_parquet(row_group_size=10_000)


def test_a_query_does_not_go_by_the_footer_that_a_later_one_has_read(fs, top):  # noqa: F811
    """These are DuckDB's steps. Each query has its own thread, and a third reads the rows."""

    def measured():
        file = fs.open(path)
        fs.size(path)
        return file

    def read_footer():
        with measured() as file:
            file.seek(file.size - 100)
            file.read(100)

    def read_rows():
        with measured() as file:
            file.seek(4)
            return file.read(10)

    fs.pipe(path := f"{top}/ledger.parquet", table(5, "parquet"))
    read_footer()
    fs.grid.path(path).put(table(9, "parquet"))
    with ThreadPoolExecutor(1) as later, ThreadPoolExecutor(1) as worker:
        later.submit(read_footer).result()
        with measured(), pytest.raises(tenfold.ConflictError):
            worker.submit(read_rows).result()
        assert len(worker.submit(read_rows).result()) == 10


@pytest.mark.parametrize("content", [b'{"amount": 1}', b"plain text", b"[12:00] started"])
def test_only_json_is_held_to_the_size_that_an_open_file_was_measured_at(fs, top, content):  # noqa: F811
    fs.pipe(path := f"{top}/export", b"{}")
    with fs.open(path):
        fs.size(path)
        fs.pipe(path, content)
        with fs.open(path) as file, pytest.raises(tenfold.ConflictError) if b"{" in content else nullcontext():
            assert file.read() == content
        with fs.open(path) as file:
            assert file.read() == content


def test_a_reader_that_has_met_another_version_stays_failed(fs, top):  # noqa: F811
    """A query's other threads share it."""
    fs.pipe(path := f"{top}/export.json", b"{}")
    with fs.open(path):
        fs.size(path)
        fs.pipe(path, b'{"amount": 1}')
        with fs.open(path) as file:
            for _ in range(2):
                with pytest.raises(tenfold.ConflictError):
                    file.read(2)


@pytest.mark.parametrize(("saver", "offset"), [("program", 4), ("program", -8), ("colleague", -8)])
def test_a_finished_query_does_not_fail_a_later_read(fs, top, saver, offset):  # noqa: F811
    fs.pipe(path := f"{top}/ledger.parquet", table(5, "parquet"))
    pandas.read_parquet(path, filesystem=fs)
    newer = table(9, "parquet")
    fs.pipe(path, newer) if saver == "program" else fs.grid.path(path).put(newer)
    with fs.open(path) as file:
        file.seek(offset % len(newer))
        assert file.read(4) == newer[offset:][:4]


@pytest.mark.parametrize("rows", [(5, 9), (20_000, 23_000), (23_000, 20_000)])
@pytest.mark.parametrize(("reader", "ending"), [("pandas", "parquet"), ("duckdb", "parquet"), ("duckdb", "json")])
def test_a_query_reads_one_version_or_fails(fs, top, monkeypatch, reader, ending, rows):  # noqa: F811
    """The file changes before each of the query's opens in turn."""
    path, plain_open = f"{top}/ledger.{ending}", VersionReader.__init__
    totals = [sum(range(count, 2 * count)) for count in rows]

    def total():
        if reader == "pandas":
            return pandas.read_parquet(path, filesystem=fs).amount.sum()
        with duckdb.connect() as database:
            database.register_filesystem(fs)
            return database.sql(f"SELECT sum(amount) FROM 'tenfold://{path}'").fetchall()[0][0]

    def change_and_open(*arguments):
        if next(opens, None) == 0:
            fs.grid.path(path).put(table(rows[1], ending))
        plain_open(*arguments)

    monkeypatch.setattr(VersionReader, "__init__", change_and_open)
    for earlier in range(3):
        fs.pipe(path, table(rows[0], ending))
        opens = iter(range(earlier, -1, -1))
        try:
            assert total() in totals
        except (tenfold.ConflictError, duckdb.Error) as error:
            assert "run the query again" in str(error) or "bytes outside file" in str(error)
            assert total() == totals[1]


@pytest.fixture
def pause(monkeypatch):
    """Lets a day go by, should the checks on queries ever look at a clock."""
    later = SimpleNamespace(monotonic=lambda: time.monotonic() + 86_400)
    return lambda: monkeypatch.setattr(queries, "time", later, raising=False)


@pytest.mark.parametrize(("reader", "ending"), [("pandas", "parquet"), ("duckdb", "parquet"), ("duckdb", "json")])
def test_a_query_that_pauses_while_the_file_changes_fails(fs, top, pause, reader, ending):  # noqa: F811
    """The pause comes before the first read that goes by what an earlier reader has found."""
    fs.pipe(path := f"{top}/ledger.{ending}", table(20_000, ending))
    with fs.open(path) as first:
        if reader == "duckdb":
            fs.size(path)
        if ending == "parquet":
            first.seek(-100, 2)
            first.read(100)
        fs.grid.path(path).put(table(23_000, ending))
        pause()
        with fs.open(path) as second:
            second.seek(4)
            for _ in range(2):  # The query's other threads must not read on.
                with pytest.raises(tenfold.ConflictError):
                    second.read(10)


def test_a_pyarrow_dataset_never_goes_by_its_old_footer_whatever_other_queries_have_read(fs, top):  # noqa: F811
    def amounts(first):
        return pandas.DataFrame({"amount": range(first, first + 4)}).to_parquet(row_group_size=2, compression=None)

    fs.pipe(path := f"{top}/ledger.parquet", amounts(10))
    paused = pyarrow.dataset.dataset(path, filesystem=fs)
    with ThreadPoolExecutor(1) as other:
        other.submit(next(paused.get_fragments()).ensure_complete_metadata).result()
        fs.grid.path(path).put(amounts(20))
        for _ in range(3):
            with suppress(tenfold.ConflictError):
                assert list(pandas.read_parquet(path, filesystem=fs).amount) == [20, 21, 22, 23]
            with pytest.raises(tenfold.ConflictError):
                paused.to_table(filter=pyarrow.dataset.field("amount") > 11)


ANOTHER_THREAD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing names a reader's query")


@ANOTHER_THREAD
def test_row_groups_that_were_chosen_by_an_old_footer_are_not_read_by_a_new_one(fs, top):  # noqa: F811
    """Dask plans a query so."""
    fs.pipe(path := f"{top}/ledger.parquet", table(20_000, "parquet"))
    whole = next(pyarrow.dataset.dataset(path, filesystem=fs).get_fragments())
    plan = pickle.dumps(whole.subset(pyarrow.dataset.field("amount") >= 30_000))
    fs.grid.path(path).put(table(30_000, "parquet"))
    with pytest.raises(tenfold.ConflictError):
        pickle.loads(plan).count_rows()


@pytest.mark.parametrize("rows_by", ["the same thread", pytest.param("another thread", marks=ANOTHER_THREAD)])
def test_a_query_that_pauses_while_another_reads_the_new_footer_fails(fs, top, pause, rows_by):  # noqa: F811
    """These are pyarrow's steps."""

    def read(offset):
        with fs.open(path) as file:
            file.seek(offset % file.size)
            file.read(100)

    fs.pipe(path := f"{top}/ledger.parquet", table(5, "parquet"))
    read(-100)
    fs.grid.path(path).put(table(9, "parquet"))
    pause()
    with ThreadPoolExecutor(1) as later, ThreadPoolExecutor(1) as worker:
        later.submit(read, -100).result()
        with pytest.raises(tenfold.ConflictError):
            read(4) if rows_by == "the same thread" else worker.submit(read, 4).result()
