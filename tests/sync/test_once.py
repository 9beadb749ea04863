"""`tenfold sync --once`, between two devices and a real grid."""

import os
import re
import shutil
import sqlite3
import unicodedata
from contextlib import closing
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.client.directory.hints.change_log import change_log_cap
from tenfold.frontends.sync import engine
from tenfold.frontends.sync.memory.record import DamagedError, Record
from tests.live_grid import tenfold as run
from tests.lost_disks import declare_lost
from tests.members.test_collisions import caseless, needs_fuse  # noqa: F401

TREE = {"a.txt": b"a", "empty": b"", "été 木/b.txt": b"b", "d/e/large": bytes(range(256)) * 9000}


def sync(*devices):
    for device in devices:
        device.once()


@pytest.fixture
def synced(a, b):
    a.write(TREE)
    sync(a, b)


def test_a_tree_arrives_whole_with_its_links_times_and_execute_bits(a, b, on_grid):
    a.write(TREE)
    (a / "link").symlink_to("/etc")
    (a / "bare").mkdir()
    (a / "a.txt").chmod(0o755)
    os.utime(a / "a.txt", (1e9, 1e9))
    sync(a, b)
    assert b.files() == on_grid() == TREE
    assert (os.readlink(b / "link"), (b / "bare").is_dir(), (b / "a.txt").stat().st_mtime) == ("/etc", True, 1e9)
    assert [bool((b / name).stat().st_mode & 0o100) for name in ("a.txt", "empty")] == [True, False]
    (b / "a.txt").chmod(0o644), (b / "empty").chmod(0o755), (b / "link").unlink(), (b / "link").symlink_to("d")
    sync(b, a)
    assert [bool((a / name).stat().st_mode & 0o100) for name in ("a.txt", "empty")] == [False, True]
    assert os.readlink(a / "link") == "d"


def test_a_save_by_renaming_is_a_change_to_the_same_file(a, b, root, synced):
    file = (root / "a.txt").open()
    (a / "a.txt").rename(a / "a.txt~")
    a.write({"a.txt": b"new"})
    sync(a, b)
    assert file.read() == (b / "a.txt").read_bytes() == b"new"
    assert not (root / "a.txt~").find()


def test_renames_stay_renames_even_with_an_edit(a, b, root, synced):
    caps, inode = [(root / path).entry().cap for path in ("a.txt", "d", "d/e/large")], (b / "d/e/large").stat().st_ino
    (a / "new").mkdir()
    (a / "d").rename(a / "new/D"), (a / "a.txt").rename(a / "new/D/c.txt"), (a / "new/D/e/large").rename(a / "large")
    a.write({"new/D/c.txt": b"edited"})
    sync(a, b)
    assert [(root / path).entry().cap for path in ("new/D/c.txt", "new/D", "large")] == caps
    assert (b / "large").stat().st_ino == inode
    assert b.files() == a.files()


def test_a_new_file_never_gets_the_key_of_one_that_was_deleted(a, root, synced):
    old = (root / "a.txt").open()
    (a / "a.txt").unlink()
    a.write({"private": b"a"})  # It gets the same inode.
    a.once()
    assert (root / "private").cap() != old.cap
    root.empty_trash()
    with pytest.raises(tenfold.NotFoundError):
        old.read()


def test_both_versions_stay_and_the_name_says_whose_and_when(a, b, on_grid, synced):
    a.write({"a.txt": b"from a", "same": b"same"}), b.write({"a.txt": b"from b", "same": b"same"})
    a.once()
    assert "conflict" in b.once()
    a.once()
    (copy,) = a.status()["conflicts"]
    assert re.fullmatch(r"a \(conflict from \S+ on \S+ 20\d\d-\d\d-\d\d \d\d\.\d\d\.\d\d\)\.txt", copy)
    assert a.files() == b.files() == on_grid() == TREE | {"a.txt": b"from a", copy: b"from b", "same": b"same"}


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_an_edit_beats_a_deletion(a, b, on_grid, synced, order):
    shutil.rmtree(a / "d"), (a / "empty").unlink()
    b.write({"d/e/large": b"edited"})
    sync(*[{"a": a, "b": b}[name] for name in order * 2])
    assert a.files() == b.files() == on_grid() == {"a.txt": b"a", "été 木/b.txt": b"b", "d/e/large": b"edited"}


def test_a_file_and_a_directory_take_each_others_names(a, b, on_grid, synced):
    shutil.rmtree(a / "d"), (a / "a.txt").unlink()
    a.write({"d": b"now a file", "a.txt/x": b"x", "both": b"file"}), b.write({"both/y": b"y"})
    sync(a, b, a)
    assert a.files() == b.files() == on_grid()
    assert sorted(a.files().values()) == [b"", b"b", b"file", b"now a file", b"x", b"y"]


def test_changes_made_in_other_ways_arrive(a, root, on_grid, synced):
    (root / "a.txt").open().append(b"+")
    (root / "empty").create(b"another file", replace=True)
    (root / "d/e").rename(root / "e")
    (root / "été 木").remove(recursive=True)
    a.once()
    assert a.files() == on_grid() == {"a.txt": b"a+", "empty": b"another file", "e/large": TREE["d/e/large"]}


def test_files_that_get_new_caps_are_neither_deleted_nor_in_conflict(a, root, on_grid, synced):
    (root / "d").unshare(), (root / "a.txt").unshare()
    a.write({"a.txt": b"edited meanwhile"})
    a.once()
    assert a.files() == on_grid() == TREE | {"a.txt": b"edited meanwhile"}


def test_a_deletion_that_was_cut_off_before_its_name_went_is_finished(a, root):
    (own := root / "own").mkdir()
    a.cap += "/own"
    a.write(TREE), a.once(), (own / "a.txt").open().delete(), a.once()
    assert not (a / "a.txt").exists() and not (own / "a.txt").find()


def test_a_deletion_by_cap_in_a_share_is_finished_and_the_last_copy_goes_to_the_bin(a, root, synced):
    (root / "a.txt").open().delete()
    assert "cannot give back" in a.once() and a.binned() == {"a.txt": [TREE["a.txt"]]}
    assert not (a / "a.txt").exists() and not (root / "a.txt").find()


@pytest.mark.parametrize("mishap", ["missing", "unmounted", "emptied", "half copied", "database lost"])
def test_a_folder_that_loses_its_files_deletes_nothing(a, on_grid, synced, mishap):
    away = a.top.rename(a.top.with_name("away"))
    if mishap == "unmounted":
        a.top.mkdir()
    elif mishap == "half copied":
        shutil.copytree(away, a.top, ignore=shutil.ignore_patterns("d"))
    elif mishap != "missing":
        away.rename(a.top)
        for name in ("d", "été 木") if mishap == "emptied" else ("d", ".tenfold-sync"):
            shutil.rmtree(a / name)
        for name in ("a.txt", "empty") if mishap == "emptied" else ():
            (a / name).unlink()
    if mishap in ("missing", "unmounted"):
        assert "missing, emptied or not mounted" in a.once(code=1)
        assert not a.top.exists() or not os.listdir(a.top)
        (a / ".tenfold-sync").mkdir(parents=True)
    a.once()
    assert a.files() == on_grid() == TREE


def test_a_damaged_database_is_reported_and_changes_nothing(a, on_grid, synced):
    (database := a / ".tenfold-sync/synced.db").write_bytes(b"x" * 9000)
    assert "damaged" in a.once(code=1)
    database.unlink()
    a.once()
    assert a.files() == on_grid() == TREE


@pytest.mark.parametrize("script", ["ALTER TABLE notes DROP COLUMN value", "REPLACE INTO synced VALUES ('x', 1)"])
def test_a_record_whose_tables_make_no_sense_is_damaged(tmp_path, script):
    Record(path := tmp_path / "synced.db").close()
    with closing(sqlite3.connect(path)) as database:
        database.executescript(script)
    with pytest.raises(DamagedError):
        Record(path).close()


def test_a_programming_error_does_not_pass_for_a_damaged_record(tmp_path):
    with closing(Record(tmp_path / "synced.db")) as record:
        with pytest.raises(sqlite3.ProgrammingError):
            record.note("key", object())
        with pytest.raises(AttributeError):
            record.begin("path", object())
        with pytest.raises(sqlite3.OperationalError), record._explaining():
            record._run("SELECT misspelt FROM notes")
        assert not record.is_replaced


def test_a_newer_database_is_refused_untouched(a, synced):
    with closing(sqlite3.connect(path := a / ".tenfold-sync/synced.db")) as database:
        database.execute("PRAGMA user_version = 4")
    before = path.read_bytes()
    assert "newer release" in a.once(code=2)
    assert path.read_bytes() == before


def test_temporary_files_and_listed_ones_are_left_out_and_never_deleted(a, b, on_grid, synced):
    litter = ["a.txt~", ".a.txt.swp", ".~lock.x.odt#", "~$x.docx", "#x#", ".ipynb_checkpoints/x", ".git/index.lock"]
    listed = {".tenfoldignore": b"\xef\xbb\xbfbuild/\r\n/d\r\n!keep.tmp\r\n", "keep.tmp": b"", "Cargo.lock": b""}
    a.write(dict.fromkeys([*litter, "build/x"], b"x") | listed)
    b.write({"build/y": b"y"})
    shutil.rmtree(a / "d")
    sync(a, b)
    assert on_grid() == TREE | listed
    (a / ".tenfoldignore").write_text("build/")
    a.once()
    assert (a / "d/e/large").read_bytes() == TREE["d/e/large"]


def test_a_deleted_directory_stays_where_it_holds_something_left_out(a, b, root, synced):
    b.write({"d/e/draft.tmp": b"only here"})
    shutil.rmtree(a / "d")
    sync(a, b, a)
    assert os.listdir(b / "d/e") == ["draft.tmp"] and not (root / "d").find()


def test_names_that_cannot_be_held_or_told_apart_are_reported_and_the_rest_is_synced(a, root, on_grid):
    composed, apart = "é", unicodedata.normalize("NFD", "é")
    a.write({composed: b"1", apart: b"2", os.fsdecode(b"\xff"): b"3", f"x{apart}": b"4"})
    (root / ("\u0958" * 2)).create(b"5")
    said = a.once(code=1)
    assert "differ only in their Unicode form" in said and "not valid UTF-8" in said
    assert on_grid() == {f"x{apart}": b"4", "\u0958" * 2: b"5"}
    assert len(a.files()) == 5 and len(a.status()["problems"]) == 2


def test_a_file_that_is_renamed_to_the_other_form_of_a_synced_name_is_not_deleted(a, on_grid):
    a.write(files := {"é": b"1", "draft": b"2"}), a.once()
    (a / "draft").rename(a / (apart := unicodedata.normalize("NFD", "é")))
    for _ in range(2):
        assert "may have been moved" in a.once(code=1) and on_grid() == files
    (a / apart).rename(a / "final"), a.once()
    assert on_grid() == {"é": b"1", "final": b"2"}


def test_the_devices_keys_are_never_synced(a, on_grid):
    a.home = a.home.rename(a / "keys")
    a.write({"x": b"x"})
    a.once()
    assert on_grid() == {"x": b"x"}


@pytest.mark.parametrize("how", ["renamed", "in conflict"])
def test_whoever_writes_the_directory_cannot_move_the_devices_keys_into_what_is_synced(a, root, on_grid, how):
    a.write({"settings/x": b"x"})
    a.home = a.home.rename(a / "settings/keys")
    a.once()
    if how == "renamed":
        (root / "settings").rename(root / "moved")
    else:
        (root / "settings").remove(recursive=True)
        (root / "settings").create(b"x")
    said = a.once(code=1)
    assert list(on_grid().values()) == [b"x"]
    assert (a.home / "keys.json").exists() and "holds this device's own folder" in said


def test_a_read_cap_fetches_and_says_why_it_cannot_send(a, b, root, on_grid):
    a.write(TREE)
    b.cap = str(root.cap().read_cap())
    sync(a, b)
    b.write({"a.txt": b"mine"}), (b / "empty").unlink()
    assert "read-only" in b.once(code=4)
    assert on_grid() == TREE and (b / "a.txt").read_bytes() == b"mine"


def test_a_file_that_a_program_has_open_for_writing_is_not_replaced(a, b, on_grid, synced):
    a.write({"a.txt": b"from a"})
    a.once()
    with (b / "a.txt").open("ab") as held:
        assert "open for writing" in b.once(code=1)
        held.write(b" and a late write")
    b.once()
    assert {b"from a", b"a and a late write"} <= set(on_grid().values())


@pytest.mark.parametrize("mode", ["WAL", "DELETE", "PERSIST"])
def test_a_live_database_waits_until_it_is_whole(a, b, on_grid, mode):
    a.write({"my-journal": b"dear diary"})
    with closing(sqlite3.connect(a / "db", isolation_level=None)) as database:
        database.executescript(f"PRAGMA journal_mode = {mode}; PRAGMA cache_size = 1; CREATE TABLE t(x); BEGIN")
        database.executemany("INSERT INTO t VALUES (?)", [(bytes(3000),)] * 100)
        assert "SQLite database in use" in a.once(code=1)
        assert on_grid().keys() == {"my-journal"}
        database.execute("COMMIT")
    sync(a, b)
    assert b.files().keys() == {"db", "my-journal"}
    with closing(sqlite3.connect(b / "db")) as database:
        assert database.execute("SELECT count(*) FROM t").fetchall() == [(100,)]


def test_wrong_usage_changes_nothing(a, root, live, synced, tmp_path):
    other = live.cli("mkdir").text
    for arguments, message in [
        ([other, a.top], "synced with another directory"),
        ([(root / "a.txt").cap(), tmp_path / "new"], "not a directory"),
        ([f"{a.cap}/typo", tmp_path / "new"], "does not exist"),
        ([a.cap, a / "a.txt"], "not a folder"),
        ([a.cap, ""], "empty"),
        ([a.cap, a.home], "has its keys"),
        ([a.cap], "give either"),
    ]:
        assert message in run("sync", *arguments, "--once", "--home", a.home, code=2).stderr.decode()
    assert a.files() == TREE and not (tmp_path / "new").exists()


async def test_folders_that_sync_a_directory_above_or_below_are_told_of_their_files_and_no_others(a, b, root):
    def hint(path):
        return (root / path).cap().index[:8]

    a.write(TREE)
    a.once()
    b.cap += "/d"
    b.once()
    b.write({"e/large": b"from below"})
    b.once()
    async with tenfold.connect(a.home) as grid:
        above, below = (grid.file(change_log_cap(path.entry().cap)) for path in (root, root / "d"))
        assert (await above.read()).endswith(hint("d/e/large"))
        a.once()
        before = await below.read()
        a.write({"d/e/large": b"from above", "a.txt": b"private"})
        a.once()
        added = (await below.read())[len(before) :]
    assert hint("d/e/large") in added and hint("a.txt") not in added


class TestOnAGridOfItsOwn:
    @pytest.fixture
    def live(self, make_grid):
        return make_grid()

    def test_what_a_revived_tree_lacks_is_kept_and_sent_again(self, a, live, on_grid):
        a.write({"f": b"older"})
        a.once()
        live.cli("repair", "-r", a.cap)
        live.kill(7, 8, 9)
        a.write({"f": b"newer", "d/new": b"new"})
        a.once()
        live.kill(*range(7))
        live.wipe(*range(7))
        live.start(*range(10))
        declare_lost(live)
        assert "unavailable" in a.once(code=3)
        live.cli("revive", "-r", a.cap)
        live.cli("put", "-", f"{a.cap}/later", stdin=b"later")
        a.once()
        assert a.files() == on_grid()
        assert sorted(a.files().values()) == [b"later", b"new", b"newer", b"older"]


@pytest.fixture
def seekable(monkeypatch):
    """Without a cache, rclone's disk cannot be written in place, as a database needs."""
    monkeypatch.setenv("RCLONE_VFS_CACHE_MODE", "full")


@needs_fuse
def test_names_that_a_disk_takes_for_one_are_reported_and_never_merged(a, b, on_grid, seekable, caseless):  # noqa: F811
    files = {"Notes": b"1", "notes": b"2", "D/x": b"3", "d/y": b"4"}
    a.write(files)
    a.once()
    b.top = caseless / "folder"
    for _ in range(2):
        assert b.once(code=1).count("cannot tell it from another name") == 2
        assert len(b.files()) == 2 and b.files().items() <= files.items()
    assert on_grid() == files


async def test_on_windows_a_files_mode_is_no_change(a, root, monkeypatch):
    (root / "setup.bat").create(b"echo", mode=0o644), a.once()
    (a / "setup.bat").chmod(0o755)  # As Python reports it there.
    monkeypatch.setattr(engine, "sys", SimpleNamespace(platform="win32"), raising=False)
    await a.once_in_process()
    assert (root / "setup.bat").entry().mode == 0o644
