"""The fsspec file system: fsspec's own suite, then what is special here."""

import io
import pickle
import random
import subprocess
import sys
import uuid

import duckdb
import fsspec
import pandas
import pyarrow.parquet
import pytest
from fsspec.tests import abstract

import tenfold
from tenfold.client.directory.directory import Directory

DATA = random.Random(0).randbytes(5_000_000)


@pytest.fixture(scope="module")
def filesystem(shared_grid):
    filesystem = fsspec.filesystem("tenfold", home=str(shared_grid.home))
    yield filesystem
    filesystem.grid.close()
    for protocol in ("tenfold", "simplecache", "filecache"):
        fsspec.get_filesystem_class(protocol).clear_instance_cache()


@pytest.fixture
def top(filesystem):
    return str(filesystem.grid.create(directory=True).cap)


class TestFsspecSuite(
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractPutTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractFixtures,
):
    @pytest.fixture
    def fs(self, filesystem):
        return filesystem

    @pytest.fixture
    def fs_path(self, top):
        return top


def test_pandas_reads_and_writes_through_an_alias(filesystem, top, shared_grid):
    filesystem.grid.aliases.add("frames", filesystem.grid.path(top).cap())
    frame = pandas.DataFrame({"member": ["Ada", "Zoë"] * 30_000, "hours": range(60_000)})
    options = {"storage_options": {"home": str(shared_grid.home)}}
    for url in ("tenfold://frames:2027/hours.csv", "tenfold://frames:hours.csv.gz", f"tenfold://{top}/hours.csv.zip"):
        frame.to_csv(url, index=False, **options)
        pandas.testing.assert_frame_equal(pandas.read_csv(url, **options), frame)
    assert filesystem.glob("frames:**/*.csv") == ["frames:/2027/hours.csv"]
    assert pickle.loads(pickle.dumps(filesystem)).isdir("frames:")


def test_small_changes_send_less_than_a_segment(filesystem, top, sending):
    filesystem.pipe(path := f"{top}/large", DATA)
    filesystem.grid.open(path).truncate(len(DATA))
    with sending() as in_place, filesystem.open(path, "r+b") as file:
        file.seek(1_000_000)
        file.write(b"one")
    expected = DATA[:1_000_000] + b"one" + DATA[1_000_003:]
    assert filesystem.cat(path) == expected
    with sending() as whole, filesystem.open(path, "wb") as file:
        file.write(expected + b"one more line\n")
    assert filesystem.cat_file(path, -16, -1) == DATA[-2:] + b"one more line"
    assert 10_000 < in_place.bytes < 128 * 1024 and 10_000 < whole.bytes < 128 * 1024


@pytest.mark.parametrize("mode", ["rb", "r+b", "w+b", "a+b"])
def test_file_objects_agree_with_local_ones(filesystem, top, tmp_path, mode):
    rng = random.Random(mode)
    filesystem.pipe(path := f"{top}/file", DATA)
    (tmp_path / "file").write_bytes(DATA)
    with filesystem.open(path, mode) as ours, open(tmp_path / "file", mode) as theirs:
        for _ in range(150):
            length = rng.choice([1, 5000, 200_000])
            steps = [("read", length)] * 4 + [("seek", rng.randrange(len(DATA) + 9999)), ("seek", 0, io.SEEK_END)]
            if mode != "rb":
                steps += [("write", rng.randbytes(length)), ("truncate", rng.randrange(len(DATA)))]
            name, *arguments = rng.choice(steps)
            assert getattr(ours, name)(*arguments) == getattr(theirs, name)(*arguments)
            ours.flush(), theirs.flush()
    assert filesystem.cat(path) == (tmp_path / "file").read_bytes()


def test_a_reader_sees_one_version(filesystem, top):
    filesystem.pipe(path := f"{top}/file", DATA)
    with filesystem.open(path) as file:
        start = file.read(10)
        filesystem.pipe(path, b"replaced")
        assert start + b"".join(iter(lambda: file.read(70_000), b"")) == DATA


def test_a_failed_write_or_transaction_leaves_the_old_content(filesystem, top):
    filesystem.pipe(path := f"{top}/file", b"old")
    with pytest.raises(KeyError), filesystem.open(path, "wb") as file:
        file.write(b"half")
        raise KeyError
    with filesystem.transaction:
        filesystem.write_text(path, "new")
        assert filesystem.cat(path) == b"old"
    assert filesystem.cat(path) == b"new"


def test_the_end_of_a_program_loses_no_write_silently(filesystem, top, shared_grid):
    filesystem.pipe(f"{top}/whole", b"old")
    program = """if True:
        import sys, threading, fsspec
        fs, top = fsspec.filesystem("tenfold", home=sys.argv[1]), sys.argv[2]
        log, whole = fs.open(f"{top}/log", "ab"), fs.open(f"{top}/whole", "wb")
        log.write(b"line"), whole.write(b"half")
        threading.Thread(target=lambda: (threading.main_thread().join(), fs.pipe(f"{top}/late", b"x" * 2**21))).start()
    """
    done = subprocess.run([sys.executable, "-c", program, shared_grid.home, top], capture_output=True, check=True)
    assert b"never closed" in done.stderr and b"Traceback" not in done.stderr
    assert [filesystem.cat(f"{top}/{name}") for name in ("log", "whole", "late")] == [b"line", b"old", b"x" * 2**21]


def test_mv_renames_and_rm_stays_out_of_linked_directories(filesystem, top):
    filesystem.pipe({f"{top}/kept/file": b"x", f"{top}/doomed/file": b"y"})
    root = filesystem.grid.path(top)
    cap = (root / "doomed/file").cap()
    filesystem.mv(f"{top}/doomed/file", f"{top}/kept/moved")
    (root / "doomed/up").link(root)
    assert len(filesystem.find(top)) == 3
    filesystem.rm(f"{top}/doomed", recursive=True)
    assert filesystem.find(top) == [f"{top}/kept/file", f"{top}/kept/moved"]
    assert (root / "kept/moved").cap() == cap
    filesystem.mv(f"{top}/kept/file", f"{top}/kept/moved")  # Saving by renaming.
    assert filesystem.grid.open(cap).read() == b"x"


TREE = ["s/2025/x.csv", "s/2026/x.csv", "s/2026/deep/y.csv", "s/z.csv", "d/2026/old.csv"]


def plant(filesystem, top, names=TREE):
    filesystem.pipe({f"{top}/{name}": name.encode() for name in names})


def contents(filesystem, top):
    return {path.removeprefix(f"{top}/"): filesystem.cat_file(path).decode() for path in filesystem.find(top)}


@pytest.mark.parametrize("target", ["d", "d/", "new", "new/"])
@pytest.mark.parametrize(
    ("source", "recursive"),
    [
        *[(pattern, False) for pattern in ("s/*/x.csv", "s/**/*.csv", "s/z.csv", "s/*.csv")],
        *[(pattern, True) for pattern in ("s", "s/", "s/*", "s/**", "s/2026", "s/202?")],
    ],
)
def test_mv_puts_files_where_fsspec_would_copy_them(filesystem, top, tmp_path, source, recursive, target):
    local = fsspec.filesystem("file", auto_mkdir=True)
    plant(filesystem, top), plant(local, tmp_path)
    local.copy(f"{tmp_path}/{source}", f"{tmp_path}/{target}", recursive=recursive)
    copied = contents(local, tmp_path)
    moved = {origin for path, origin in copied.items() if path != origin}
    filesystem.mv(f"{top}/{source}", f"{top}/{target}", recursive=recursive)
    assert moved and contents(filesystem, top) == {path: copied[path] for path in copied.keys() - moved}


def test_a_name_that_exists_is_never_a_pattern(filesystem, top, tmp_path):
    plant(filesystem, top, ["scan1.txt", "scan[1].txt", "b1/f.txt", "b[1]/f.txt"])
    assert filesystem.cat(f"{top}/scan[1].txt") == b"scan[1].txt"
    filesystem.get(f"{top}/b[1]", f"{tmp_path}/b[1]", recursive=True)
    (tmp_path / "b1").mkdir()
    filesystem.put(f"{tmp_path}/b[1]/*.txt", f"{top}/put/")
    filesystem.copy(f"{top}/scan[1].txt", f"{top}/copied")
    filesystem.mv(f"{top}/scan[1].txt", f"{top}/moved")
    filesystem.rm(f"{top}/b[1]", recursive=True)
    kept = {"scan1.txt": "scan1.txt", "b1/f.txt": "b1/f.txt"}
    made = {"put/f.txt": "b[1]/f.txt", "copied": "scan[1].txt", "moved": "scan[1].txt"}
    assert contents(filesystem, top) == kept | made


def test_a_call_that_would_lose_a_file_changes_nothing(filesystem, top, tmp_path):
    plant(filesystem, top), plant(fsspec.filesystem("file", auto_mkdir=True), tmp_path)
    twins, first, second = ["s/2025/x.csv", "s/2026/x.csv"], f"{top}/s/z.csv", f"{top}/s/2025/x.csv"
    for call, source, target in [
        (filesystem.mv, top, top),
        (filesystem.copy, top, top),
        (filesystem.get, top, tmp_path),
        (filesystem.put, tmp_path, top),
    ]:
        with pytest.raises(ValueError, match=r"both become 'x\.csv'"):
            call([f"{source}/{name}" for name in twins], f"{target}/d/")
    for call in (filesystem.mv, filesystem.copy):
        with pytest.raises(ValueError, match="both a source and a target"):
            call([first, second], [second, first])
    with pytest.raises(FileNotFoundError):
        filesystem.mv([first, f"{top}/missing"], f"{top}/d/")
    with pytest.raises(ValueError, match="into itself"):
        filesystem.mv(f"{top}/s/", f"{top}/s/2026", recursive=True)
    assert contents(filesystem, top) == {name: name for name in TREE}


@pytest.mark.parametrize(("pattern", "recursive"), [("**", True), ("*", True), ("**/*.csv", False)])
def test_wildcards_take_nothing_out_of_a_linked_directory(filesystem, top, pattern, recursive):
    plant(filesystem, top, ["theirs/x.csv", "mine/y.csv", "other/y.csv"])
    root = filesystem.grid.path(top)
    for name in ("mine", "other"):
        (root / name / "shared").link(root / "theirs")
    filesystem.rm(f"{top}/mine/{pattern}", recursive=recursive)
    filesystem.mv(f"{top}/other/{pattern}", f"{top}/new/", recursive=recursive)
    assert filesystem.exists(f"{top}/theirs/x.csv") and not filesystem.exists(f"{top}/mine/y.csv")


@pytest.fixture
def alias(filesystem, top):
    filesystem.grid.aliases.add(name := f"a{uuid.uuid4().hex}", filesystem.grid.path(top).cap())
    return f"{name}:"


@pytest.mark.parametrize("place", ["shifts", "/shifts", "a/shifts", ""])
def test_pyarrow_reads_back_a_dataset_in_any_spelling(filesystem, alias, place):
    table = pyarrow.table({"hours": [1, 2, 3], "day": ["mon", "mon", "tue"]})
    pyarrow.parquet.write_to_dataset(table, alias + place, ["day"], filesystem=filesystem)
    read = pyarrow.parquet.read_table(alias + place, filesystem=filesystem)
    assert read.sort_by("hours").to_pydict() == table.to_pydict()


@pytest.mark.parametrize("slash", ["", "/"])
def test_duckdb_replaces_what_it_has_written(filesystem, alias, slash):
    url = f"tenfold://{alias}{slash}totals.parquet"
    with duckdb.connect() as database:
        database.register_filesystem(filesystem)
        for total in (1, 2):
            database.sql(f"COPY (SELECT {total} AS total) TO '{url}'")
            assert database.sql(f"SELECT total FROM '{url}'").fetchall() == [(total,)]
    assert filesystem.ls(alias, detail=False) == [f"{alias}/totals.parquet"]


@pytest.mark.parametrize("amended", [b"1,tea,5\n", b"1,a larger cake,9000\n"])
def test_duckdb_sums_one_version_of_a_ledger_that_changes_as_it_is_opened(filesystem, top, monkeypatch, amended):
    rows = b"".join(b"%d,cake,4500\n" % row for row in range(2, 100))
    filesystem.pipe(path := f"{top}/ledger.csv", b"id,item,amount\n1,cake,4500\n" + rows)
    plain_open = filesystem._open

    def open_and_amend(*arguments, **options):
        file = plain_open(*arguments, **options)
        filesystem.pipe(path, b"id,item,amount\n" + amended + rows)
        return file

    monkeypatch.setattr(filesystem, "_open", open_and_amend)
    with duckdb.connect() as database:
        database.register_filesystem(filesystem)
        [(total,)] = database.sql(f"SELECT sum(amount) FROM 'tenfold://{path}'").fetchall()
    assert total - 98 * 4500 in (4500, int(amended.rpartition(b",")[2]))


def test_duckdb_reads_the_version_of_an_open_file_that_it_is_given(filesystem, top):
    def save(count):
        with filesystem.open(f"{top}/ledger.parquet", "wb") as file:
            pandas.DataFrame({"amount": [4500] * count}).to_parquet(file)

    save(100)
    with duckdb.connect() as database, filesystem.open(f"{top}/ledger.parquet") as file:
        save(3)
        assert database.read_parquet(file).sum("amount").fetchall() == [(450_000,)]


def test_the_size_is_current_and_a_file_that_has_been_touched_keeps_its_version(filesystem, top):
    for touch in lambda file: file.peek(1), lambda file: file.size, lambda file: file.version:
        filesystem.pipe(path := f"{top}/file", b"old")
        with filesystem.open(path) as file:
            touch(file)
            filesystem.pipe(path, b"longer")
            assert (filesystem.size(path), file.read()) == (6, b"old")


def test_an_alias_that_looks_like_duckdbs_address_is_still_itself(filesystem, alias):
    own = filesystem.grid.aliases.create(f"tmp_{alias}")
    filesystem.pipe(f"tmp_{alias}file", b"x")
    assert (filesystem.cat(f"{own}/file"), filesystem.ls(alias)) == (b"x", [])


@pytest.mark.parametrize("options", [{}, {"cache_type": "readahead"}])
def test_a_file_that_is_open_for_reading_can_be_sent_to_a_worker(filesystem, top, options):
    filesystem.pipe(path := f"{top}/file", DATA)
    with filesystem.open(path, **options) as file:
        file.read(10)
        pickled = pickle.dumps(file)
    worker = [sys.executable, "-c", "import pickle, sys; sys.stdout.buffer.write(pickle.load(sys.stdin.buffer).read())"]
    assert subprocess.run(worker, input=pickled, capture_output=True, check=True).stdout == DATA[10:]
    filesystem.pipe(path, DATA[::-1])
    with pytest.raises(tenfold.ConflictError, match="has changed"):
        pickle.loads(pickled)


@pytest.mark.parametrize("cache", ["blockcache", "filecache", "simplecache"])
def test_the_caching_file_systems(filesystem, alias, shared_grid, tmp_path, cache):
    url = f"{cache}::tenfold://{alias}sub/file"
    options = {cache: {"cache_storage": str(tmp_path)}, "tenfold": {"home": str(shared_grid.home)}}
    with fsspec.open(url, "wb", **options) as file:
        file.write(DATA)
    for start in (4_000_000, 0, 4_999_990):
        with fsspec.open(url, **options) as file:
            file.seek(start)
            assert file.read(100) == DATA[start : start + 100]
    assert filesystem.cat(f"{alias}sub/file") == DATA


def test_too_old_a_release_of_fsspec_is_refused(shared_grid, monkeypatch):
    monkeypatch.setattr(fsspec, "__version__", "2026.12.0")
    with pytest.raises(tenfold.TenfoldError, match="can lose changes"):
        fsspec.filesystem("tenfold", home=str(shared_grid.home), skip_instance_cache=True)


def test_get_file_takes_a_file_object(filesystem, top):
    filesystem.pipe(f"{top}/file", DATA)
    filesystem.get_file(f"{top}/file", memory := io.BytesIO())
    with filesystem.open(f"{top}/copy", "ab") as copy:
        filesystem.get_file(f"{top}/file", outfile=copy)
    assert memory.getvalue() == filesystem.cat(f"{top}/copy") == DATA


def test_uncached_instances_share_a_connection(filesystem, top, shared_grid):
    for _ in range(5):
        another = fsspec.filesystem("tenfold", home=str(shared_grid.home), skip_instance_cache=True)
        assert another is not filesystem and another.grid.thread is filesystem.grid.thread and another.isdir(top)


async def test_it_can_be_awaited_from_another_loop(filesystem, top):
    await filesystem._pipe_file(f"{top}/a", b"x")
    assert await filesystem._cat_file(f"{top}/a") == b"x"


def test_errors_never_show_the_cap(filesystem, top):
    for operation in (filesystem.cat, filesystem.open, filesystem.info, filesystem.ls, filesystem.rm):
        for path in (f"{top}/missing", f"{top}/missing/*.csv"):
            with pytest.raises(FileNotFoundError) as caught:
                operation(path)
            assert top[6:] not in str(caught.value)


def test_an_outage_is_not_reported_as_a_missing_file(make_grid):
    live = make_grid()
    top = live.cli("mkdir").text
    live.kill(*range(7))
    filesystem = fsspec.filesystem("tenfold", home=str(live.home), timeout_s=0.2, skip_instance_cache=True)
    with filesystem.grid:
        for question in (filesystem.exists, filesystem.isfile, filesystem.isdir, filesystem.find):
            with pytest.raises(tenfold.UnavailableError):
                question(f"{top}/file")


class Unprintable:
    def __str__(self):
        raise KeyboardInterrupt


@pytest.mark.parametrize("name", ["table.csv", "table.csv.gz"])
def test_a_writer_that_fails_leaves_the_old_content(filesystem, shared_grid, top, name):
    url, options = f"tenfold://{top}/{name}", {"home": str(shared_grid.home)}
    filesystem.pipe(url, b"good")
    with pytest.raises(KeyboardInterrupt):
        pandas.DataFrame({"n": [1, 2, Unprintable()]}).to_csv(url, chunksize=1, storage_options=options)
    for mode, part in (("wb", b"part"), ("w", "part")):
        with pytest.raises(ZeroDivisionError), fsspec.open(url, mode, compression="infer", **options) as file:
            file.write(part)
            raise ZeroDivisionError
    assert filesystem.cat(url) == b"good"


def test_writing_inside_a_handler_or_before_an_orderly_exit_is_saved(filesystem, top):
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with filesystem.open(f"{top}/report", "w") as file:
            file.write("it failed")
    with pytest.raises(SystemExit), filesystem.open(f"{top}/result", "wb") as file:
        file.write(b"done")
        sys.exit(0)
    assert (filesystem.cat(f"{top}/report"), filesystem.cat(f"{top}/result")) == (b"it failed", b"done")


def test_many_small_files_are_put_in_batches(filesystem, top, tmp_path, monkeypatch):
    async def counted(directory, uploads, **options):
        batches.append(len(uploads))
        return await create_each(directory, uploads, **options)

    files = {f"{number}": DATA[: 100 * number] for number in range(40)} | {"large": DATA[:300_000]}
    for name, data in files.items():
        (tmp_path / name).write_bytes(data)
    filesystem.pipe(f"{top}/new/7", b"old")
    old, batches, create_each = filesystem.grid.open(f"{top}/new/7"), [], Directory.create_each
    monkeypatch.setattr(Directory, "create_each", counted)
    filesystem.put(f"{tmp_path}/", f"{top}/new", recursive=True)
    assert {name: filesystem.cat(f"{top}/new/{name}") for name in files} == files
    assert old.read() == files["7"]
    assert sum(batches) == 40 > len(batches)
