"""A copy never succeeds with one content under two names whose sources differ."""

import os
import subprocess

import fsspec
import pytest

from tests.live_grid import wait_for
from tests.mount.mounting import is_mounted, needs_fuse


def contents(root, *names):
    return [(root / name).open().read() for name in names]


@pytest.mark.parametrize("size", [3, 300_000])
def test_hard_links_are_parted_only_where_their_sources_differ(cli, root, tmp_path, size):
    first = (root / "a").create(b"old")
    (root / "sub").mkdir()
    (tmp_path / "sub").mkdir()
    for name in ("b", "sub/c"):
        (root / name).link(root / "a")
    sources = {"a": b"1" * size, "b": b"2" * size, "sub/c": b"1" * size}
    for name, data in sources.items():
        (tmp_path / name).write_bytes(data)
    cli("cp", "-r", f"{tmp_path}/.", root.cap())
    assert contents(root, *sources) == list(sources.values())
    first.truncate(1)
    assert contents(root, *sources) == [b"1", sources["b"], b"1"]


def test_a_file_stays_with_its_real_name_when_a_link_to_it_gets_another_content(cli, root, tmp_path):
    file = (root / "report").create(b"old")
    cli("ln", str(file.cap), f"{root.cap()}/link")
    for name in "link", "report":
        (tmp_path / name).write_text(name)
    cli("cp", "-r", f"{tmp_path}/.", root.cap())
    assert [*contents(root, "link", "report"), file.read()] == [b"link", b"report", b"report"]


def test_a_read_only_link_in_the_target_stops_no_other_file(cli, root, tmp_path):
    theirs = (root / "theirs").mkdir()
    (root / "theirs/f").create(b"theirs")
    cli("ln", str(theirs.read_cap()), f"{root.cap()}/link")
    (tmp_path / "link").mkdir()
    for name in "link/f", "new":
        (tmp_path / name).write_text(name)
    cli("cp", "-r", f"{tmp_path}/.", root.cap(), code=2)
    assert contents(root, "link/f", "new") == [b"theirs", b"new"]


def test_a_database_is_copied_over_its_backup_with_its_log_but_not_alone(cli, root, tmp_path):
    for day in b"monday", b"tuesday":
        (tmp_path / "db").write_bytes(database := b"SQLite format 3\0" + day)
        (tmp_path / "db-wal").write_bytes(day)
        cli("cp", str(tmp_path / "db"), f"{root.cap()}/db", code=0 if day == b"monday" else 4)
        cli("cp", "-r", f"{tmp_path}/.", root.cap())
        assert contents(root, "db", "db-wal") == [database, day]
    (tmp_path / "db").write_bytes(database + day)
    (tmp_path / "db-wal").unlink()
    for source in [str(tmp_path / "db")], ["-r", f"{tmp_path}/."]:
        assert b"has the log 'db-wal'" in cli("cp", *source, root.cap(), code=None).stderr
        assert contents(root, "db", "db-wal") == [database, day]


@pytest.mark.parametrize("options", [["-f"], []])
def test_a_log_is_moved_only_after_its_database(cli, root, options):
    (root / "y").mkdir()
    texts = {"db-wal": b"commits", "db": b"SQLite format 3\0new", "y/db": b"SQLite format 3\0old"}
    for name, text in texts.items():
        (root / name).create(text)
    cli("mv", *options, *(f"{root.cap()}/{name}" for name in ("db-wal", "db", "y")), code=0 if options else 2)
    place = root / "y" if options else root
    assert contents(place, "db-wal", "db") == [texts["db-wal"], texts["db"]]


@pytest.mark.parametrize("place", ["db", "y/db"], ids=["at first", "after a kill"])
def test_a_missing_name_keeps_no_log_from_its_database(cli, root, place):
    (root / "y").mkdir()
    for name in place, "db-wal":
        (root / name).create(b"SQLite format 3\0")
    cli("mv", *(f"{root.cap()}/{name}" for name in ("db", "db-journal", "db-wal", "y")), code=2)
    assert [entry.name for entry in (root / "y").entries()] == ["db", "db-wal"]


def test_a_copy_does_not_change_its_source_through_a_hard_link(cli, root):
    for name in ("from/deep/b", "from/a"):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).create(name.encode())
    (root / "to").mkdir()
    (root / "to/a").link(root / "from/deep/b")
    cli("cp", "-r", f"{root.cap()}/from/.", f"{root.cap()}/to")
    assert contents(root, "to/a", "to/deep/b", "from/deep/b") == [b"from/a", b"from/deep/b", b"from/deep/b"]


def test_fsspec_refuses_a_copy_whose_targets_are_one_file(shared_grid, root, tmp_path):
    filesystem, top = fsspec.filesystem("tenfold", home=str(shared_grid.home)), root.cap()
    filesystem.pipe({f"{top}/from/a": b"1", f"{top}/from/b": b"2", f"{top}/to/a": b"old"})
    (root / "to/b").link(root / "to/a")
    filesystem.get(f"{top}/from/*", f"{tmp_path}/")
    for call, source in [(filesystem.copy, f"{top}/from/*"), (filesystem.put, f"{tmp_path}/*")]:
        with pytest.raises(ValueError, match="'b' is a link to another file"):
            call(source, f"{top}/to/")
    assert contents(root, "to/a", "to/b") == [b"old", b"old"]


def test_two_sources_for_one_name_are_reported(fails, root, tmp_path):
    for name in "ab":
        (tmp_path / name).mkdir()
        (tmp_path / name / "x").write_text(name)
        (root / name).mkdir()
        (root / name / "x").create(name.encode())
    (out := tmp_path / "a" / "out").mkdir()
    assert "same place" in fails(2, "cp", f"{root.cap()}/a/x", f"{root.cap()}/b/x", out)
    assert (out / "x").read_text() == "a"
    (root / "to/a").mkdir(parents=True)
    (root / "to/b").link(root / "to/a")
    assert "same place" in fails(2, "cp", "-r", tmp_path / "a", tmp_path / "b", f"{root.cap()}/to")
    assert contents(root, "to/a/x") == [b"a"]


@pytest.fixture
def caseless(tmp_path):
    """A disk that ignores case, as exFAT does."""
    (stored := tmp_path / "stored").mkdir()
    (disk := tmp_path / "disk").mkdir()
    options = ["--vfs-case-insensitive", "--config", os.devnull, "--cache-dir", tmp_path / "cache"]
    with subprocess.Popen(["setpriv", "--pdeathsig", "TERM", "rclone", "mount", stored, disk, *options]) as process:
        try:
            wait_for(lambda: is_mounted(disk))
            yield disk
        finally:
            process.terminate()


@needs_fuse
def test_names_that_the_local_disk_takes_for_one_are_reported(cli, fails, shared_grid, root, tmp_path, caseless):
    names = ["Notes", "notes", "nötes"]
    for name in names:
        (root / name).create(name.encode())
    cli("cp", "-r", root.cap(), tmp_path / "plain")
    assert {path.name: path.read_text() for path in (tmp_path / "plain").iterdir()} == {name: name for name in names}
    for _ in range(2):
        assert "takes 'notes' for 'Notes'" in fails(2, "cp", "-r", root.cap(), caseless)
        assert {path.name: path.read_text() for path in caseless.iterdir()} == {"Notes": "Notes", "nötes": "nötes"}
    with pytest.raises(OSError, match="takes 'notes' for 'Notes'"):
        fsspec.filesystem("tenfold", home=str(shared_grid.home)).get(str(root.cap()), caseless / "new", recursive=True)
