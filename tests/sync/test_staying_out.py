"""Nothing is sent until the current list allows it, and what was left out is known again under any name."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from tenfold.frontends.app.needs import needs_of
from tenfold.frontends.sync.disk import system
from tenfold.frontends.sync.disk.content import Checked
from tenfold.frontends.sync.disk.notifiers import Inotify, WholeTree
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.leaving_out import exclusions
from tenfold.frontends.sync.reporting.status import read_status
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.sync.test_copies import restore
from tests.sync.test_left_out import LIST, SECRET, Scanned, save
from tests.sync.test_watching import until, watched


def test_a_list_that_has_changed_since_the_last_run_comes_first(a, root, on_grid):
    a.write({LIST: b"nothing\n", "own.conf": b"own", "x": b"x"})
    a.once()
    (root / LIST).put(b".env\nown.conf\n"), (root / "own.conf").remove()
    a.write({".env": SECRET})
    a.once()
    assert on_grid().keys() == {LIST, "x"} and (a / "own.conf").exists()


@pytest.mark.parametrize("had", [{}, {LIST: b"nothing\n"}])
def test_a_running_folder_asks_for_the_list_before_it_sends(a, root, on_grid, had):
    a.write(had | {"x": b"x"})
    a.start()
    wait_for(lambda: a.status().get("state") == "synced" and "x" in on_grid())
    (root / LIST).put(b".env\n")
    a.write({".env": SECRET, "y": b"y"})
    wait_for(lambda: "y" in on_grid() and a.status().get("state") == "synced")
    assert on_grid().keys() == {LIST, "x", "y"}


def test_a_list_that_cannot_be_fetched_holds_back_new_files(a, root, on_grid):
    a.write({LIST: b"nothing\n", "x": b"x"})
    a.once()
    (root / LIST).put(b".env\n")
    a.write({".env": SECRET, "x": b"edited"})
    with (a / LIST).open("ab"):
        assert "open for writing" in a.once(code=1)
    assert on_grid() == {LIST: b".env\n", "x": b"edited"}


def test_a_list_that_is_a_symlink_on_the_grid_holds_back_a_new_devices_files(a, b, on_grid):
    (b / LIST).symlink_to(".gitignore")
    b.once(code=1)
    a.write({".env": SECRET})
    a.once(code=1)
    assert not on_grid()


@pytest.mark.parametrize("order", ["together", "the old name first", "with a restart between"])
def test_what_is_renamed_stays_out_although_its_name_is_used_again(tmp_path, order):
    folder, names = Scanned(tmp_path), [f"{number}.env" for number in range(20)]
    (tmp_path / LIST).write_text("*.env")
    for name in names:
        (tmp_path / name).write_bytes(SECRET)
    (tmp_path / "d").mkdir()
    folder.offered()
    for name in names:
        (tmp_path / name).rename(tmp_path / (f"{name}.bak" if order == "together" else f"d/{name}.bak"))
        (tmp_path / name).write_bytes(b"another secret")
    if order != "together":
        folder.offered(*names)
    if order == "with a restart between":
        folder.restart()
    assert not folder.offered()


def test_the_devices_folder_stays_out_when_it_is_renamed_and_when_another_takes_its_place(tmp_path):
    folder, home = Scanned(tmp_path), tmp_path / "config/tenfold"
    home.mkdir(parents=True), (home / "keys.json").write_bytes(SECRET)
    folder.tree = LocalTree(tmp_path, {}, home)
    folder.offered()
    os.rename(tmp_path / "config", tmp_path / "settings")
    assert not folder.offered()
    os.rename(tmp_path / "settings/tenfold", tmp_path / "old")
    folder.restart()
    assert not folder.offered()


def test_the_persisted_journal_of_a_deleted_database_stays_out(tmp_path):
    folder = Scanned(tmp_path)
    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.executescript("PRAGMA journal_mode = PERSIST; CREATE TABLE t(x); INSERT INTO t VALUES (1)")
    (tmp_path / "db").unlink()
    assert (tmp_path / "db-journal").stat().st_size and not folder.offered()


@pytest.mark.parametrize("is_new", [False, True])
async def test_an_upload_ends_when_its_file_is_left_out(a, on_grid, monkeypatch, is_new):
    def listing(file, number):
        a.write({LIST: b"film"})
        return read(file, number)

    a.write({"x": b"x"} if is_new else {"film": b"old"})
    a.once()
    before, read = on_grid().get("film"), Checked._read_block
    a.write({"film": os.urandom(3 << 20)})
    monkeypatch.setattr(Checked, "_read_block", listing)
    await a.once_in_process()
    assert on_grid().get("film") == before


@pytest.fixture(params=["no times of birth", "copied", "overlaid"])
def fickle(request, tmp_path, monkeypatch):
    """A scanned folder whose identities do not last."""
    if request.param == "no times of birth":
        monkeypatch.setattr(system, "_LIBC", None)
    if request.param == "overlaid":

        def birth(place, found):
            """Whatever the test gives the time 1 has been copied up by that."""
            return (5, system._MOUNT_ROOT) if place == str(tmp_path) else (9 if found.st_mtime == 1 else 2, 0)

        monkeypatch.setattr(system, "_birth", birth)
    (top := tmp_path / "folder").mkdir()
    for path in "private/diary", "project/.env":
        (top / path).parent.mkdir(), (top / path).write_bytes(SECRET)
    (top / LIST).write_text("/private\n/project/.env\n")
    (folder := Scanned(top)).offered()
    if request.param == "copied":
        folder.top = shutil.copytree(top, tmp_path / "copy")
        folder.restart()
    return folder


@pytest.mark.parametrize("path", ["private/diary", "project/.env"])
def test_what_is_written_to_and_renamed_stays_out_where_identities_do_not_last(fickle, path):
    (place := fickle.top / path).write_bytes(b"a new secret")
    os.utime(place, (1, 1)), os.utime(place.parent, (1, 1))
    place.parent.rename(fickle.top / "renamed")
    assert not fickle.offered()


def test_what_is_new_is_sent_there_once_nothing_left_out_has_just_vanished(fickle):
    (fickle.top / "private").rename(fickle.top.with_name("outside"))
    fickle.offered()
    (fickle.top / "new").mkdir(), (fickle.top / "new/.env").write_bytes(b"new")
    assert fickle.offered() == {b"new"}


def test_what_is_rotated_stays_out_where_identities_do_not_last(tmp_path, monkeypatch):
    monkeypatch.setattr(system, "_LIBC", None)
    (tmp_path / "private").mkdir(), (tmp_path / "private/diary").write_bytes(SECRET)
    (tmp_path / LIST).write_text("private/")
    os.utime(tmp_path / "private", (1, 1))
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / "private/more").touch(), (tmp_path / "private").rename(tmp_path / "old"), (tmp_path / "private").mkdir()
    folder.restart()
    assert not folder.offered()


def test_a_file_that_is_saved_and_then_given_a_longer_name_stays_out(tmp_path):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(SECRET)
    (folder := Scanned(tmp_path)).offered()
    save(tmp_path / ".env", b"a new secret")
    (tmp_path / ".env").rename(tmp_path / ".env.old"), (tmp_path / "other").write_bytes(b"other")
    assert folder.offered() == {b"other"}
    (tmp_path / ".env.example").write_bytes(b"made later")
    assert folder.offered() == {b"other", b"made later"}


def test_what_is_kept_out_stays_out_when_an_older_backup_is_restored(a, root, on_grid, tmp_path):
    a.write({"x": b"x"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    a.write({LIST: b".env", ".env": SECRET})
    a.once()
    (root / LIST).put(b"")
    a.once()
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert SECRET not in on_grid().values() and ".env" in a.status()["kept_out"]


def test_a_new_file_that_gets_a_left_out_ones_inode_number_at_the_next_mount_is_sent(tmp_path, monkeypatch):
    monkeypatch.setattr(system, "_LIBC", None)
    (tmp_path / LIST).write_text("*.log"), (tmp_path / "app.log").write_bytes(b"log")
    os.utime(tmp_path / "app.log", (1, 1))
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / "app.log").rename(tmp_path / "photo")  # This only hands the number on, as a mount does.
    (tmp_path / "photo").write_bytes(b"photo"), (tmp_path / "app.log").write_bytes(b"log, and more")
    folder.restart()
    assert folder.offered() == {b"photo"}


def test_a_new_file_beside_a_left_out_one_is_sent_after_their_directory_is_renamed(a, root, on_grid):
    a.write({LIST: b"app", "proj/main.go": b"main", "proj/app": b"program"})
    a.once()
    a.write({"proj/app_test.go": b"work"})
    (root / "proj").rename(root / "renamed")
    a.once()
    assert on_grid() == {LIST: b"app", "renamed/main.go": b"main", "renamed/app_test.go": b"work"}


@pytest.mark.parametrize(("command", "name"), [("mv draft log.txt", "log.txt"), ("echo new > blog.md", "blog.md")])
def test_an_unrelated_file_is_not_taken_for_a_left_out_one_that_was_seen_to_go(a, root, command, name):
    a.write({LIST: b"log", "log": b"log", "draft": b"draft", "other": b"other"})
    a.start(), a.wait_until_synced(3)
    a.shell(f"rm log && {command}")
    wait_for((root / name).find)


def test_one_that_was_deleted_unseen_holds_back_only_new_files(a, on_grid):
    a.write({LIST: b"log", "d/log": b"log", "d/draft": b"draft", "far/other": b"other"}), a.once()
    a.shell("rm d/log && mv d/draft d/log.txt && echo new > d/blog.md && echo new > far/blog.md"), a.once()
    assert "d/log.txt" in on_grid() and a.status()["kept_out"].keys() == {"d/blog.md", "far/blog.md"}


@pytest.mark.parametrize("copied", [0, 20_000])
def test_a_copy_stays_out_although_a_scan_sees_it_unfinished(tmp_path, copied):
    (tmp_path / LIST).write_text("dump"), (tmp_path / "dump").write_bytes(secret := SECRET * 20_000)
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / "copy").write_bytes(secret[:copied])
    assert folder.offered("copy") <= {b""}
    (tmp_path / "copy").write_bytes(secret)
    assert not folder.offered("copy")


def test_so_does_one_that_is_first_seen_with_its_original(tmp_path):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(SECRET)
    shutil.copy2(tmp_path / ".env", tmp_path / "settings")
    assert not Scanned(tmp_path).offered()


def test_a_file_is_not_taken_for_a_copy_of_its_left_out_backup(a, on_grid):
    a.write({LIST: b"*.bak", "thesis": b"thesis"})
    wait_for(lambda: (a / "..").touch() or (a / "..").stat().st_mtime_ns > (a / "thesis").stat().st_mtime_ns)
    a.shell("cp -p thesis thesis.bak"), a.once()
    assert on_grid().keys() == {LIST, "thesis"}


def test_releasing_a_directory_lets_those_in_and_nothing_else(a, on_grid):
    a.write({LIST: b"log\n.env", "log": b"log", ".env": SECRET}), a.once()
    a.write({"d/one": b"1", "d/e/two": b"2", "three": b"3"}), a.shell("rm log && mv .env d/settings"), a.once()
    assert "2 new files in “d” are not being saved" in [need.title for need in needs_of(a.top, read_status(a.top))]
    run("sync", "--release", a / "d"), a.once()
    assert on_grid().keys() == {LIST, "d/one", "d/e/two"}


@pytest.mark.parametrize("was_empty", [False, True])
def test_a_recovery_code_stays_out_until_it_is_released(a, b, live, on_grid, was_empty):
    a.write({"other": b"other"} | {"code.txt": b""} if was_empty else {}), a.once()
    a.write({"code.txt": (code := live.cli("recovery-code").stdout)})
    assert "recovery code" in a.once(code=1) and code not in on_grid().values()
    run("sync", "--release", a / "code.txt"), a.once(), b.once(), b.once()
    assert b.files()["code.txt"] == code


def test_a_new_folder_in_the_place_of_a_removed_one_keeps_nothing_out(a, root):
    (root / "old").mkdir(), (root / "new").mkdir(), (root / "new/data").create(b"theirs")
    cap, a.cap = a.cap, f"{a.cap}/old"
    a.write({LIST: b"data\n*.pdf", "data": b"old", "report.pdf": b"old"})
    a.once()
    shutil.rmtree(a.top)
    (a / ".tenfold-sync").mkdir(parents=True)
    a.cap = f"{cap}/new"
    a.write({"report.pdf": b"mine"})
    a.once()
    assert a.files() == {"data": b"theirs", "report.pdf": b"mine"} and not a.status()["kept_out"]


def test_what_is_kept_out_stays_out_when_the_folder_is_restored_without_its_record(a, root, on_grid):
    a.write({LIST: b".env", ".env": SECRET})
    a.once()
    (root / LIST).put(b"")
    a.once()
    shutil.rmtree(a.top)
    (a / ".tenfold-sync").mkdir(parents=True)
    a.write({LIST: b"", ".env": SECRET})
    a.once()
    assert on_grid() == {LIST: b""}


@pytest.mark.parametrize(("old", "new"), [(".env", ".envbak"), ("keys", "old_keys2")])
def test_a_longer_name_needs_no_dot(tmp_path, old, new):
    (tmp_path / LIST).write_text(old), (tmp_path / old).write_bytes(SECRET)
    (folder := Scanned(tmp_path)).offered()
    save(tmp_path / old, b"a new secret")
    (tmp_path / old).rename(tmp_path / new)
    assert not folder.offered()


def rotated_while_stopped(top, monkeypatch, name, how):
    """What is offered once a left-out file has been renamed and made anew, on a disk with no times of birth."""
    monkeypatch.setattr(system, "_LIBC", None)
    (top / LIST).write_text("*.log"), (log := top / "app.log").write_bytes(SECRET)
    os.utime(log, (1, 1))
    (folder := Scanned(top)).offered()
    if how == "written to":
        log.write_bytes(b"a new secret")
    else:
        shutil.copy2(log.rename(top / ".tenfold-sync/holds the old number"), log)
    if how.startswith("appended to"):
        log.write_bytes(SECRET + b"\nand more")
    log.rename(top / name), log.write_bytes(b"the next")
    folder.restart()
    return folder.offered()


@pytest.mark.parametrize(("name", "how"), [("app.old", "written to"), ("yesterday", "mounted again")])
def test_a_file_that_is_rotated_between_two_runs_stays_out(tmp_path, monkeypatch, name, how):
    assert not rotated_while_stopped(tmp_path, monkeypatch, name, how)


def test_a_file_on_fat_that_is_rewritten_and_rotated_to_any_name_stays_out_within_one_mount(tmp_path, monkeypatch):
    monkeypatch.setattr(exclusions, "mount_of", lambda place: "the same")
    assert not rotated_while_stopped(tmp_path, monkeypatch, "yesterday", "written to")


def test_and_one_that_is_appended_to_stays_out_after_a_new_mount(tmp_path, monkeypatch):
    assert not rotated_while_stopped(tmp_path, monkeypatch, "yesterday", "appended to and mounted again")


@pytest.mark.parametrize("made_anew", [False, True])
def test_a_file_that_is_edited_and_given_any_name_between_two_runs_stays_out(tmp_path, made_anew):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(b"user=sam\nkey=1\n")
    (folder := Scanned(tmp_path)).offered()
    save(tmp_path / ".env", b"user=sam\nkey=2\n")
    (tmp_path / "d").mkdir(), (tmp_path / ".env").rename(tmp_path / "d/settings")
    (tmp_path / "other").write_bytes(b"user=\nkey=\n")
    if made_anew:
        (tmp_path / ".env").write_bytes(b"the next")
    folder.restart()
    assert not folder.offered()


@pytest.mark.parametrize("kind", [Inotify, WholeTree])
async def test_a_watched_file_that_is_replaced_and_given_any_name_between_two_scans_stays_out(tmp_path, kind):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(SECRET)
    async with watched(tmp_path, kind) as (tree, _):
        save(tmp_path / ".env", b"nothing like it")
        (tmp_path / ".env").rename(tmp_path / "first").rename(tmp_path / "second")
        (tmp_path / "new.tmp").write_bytes(b"new"), (tmp_path / "new.tmp").rename(tmp_path / "other")
        await until(lambda: "other" in tree.nodes and "second" in tree.nodes and tree.nodes["second"].skip)
        assert not tree.nodes["other"].skip


@pytest.mark.parametrize("name", [".tenfold-0123456789ab", ".payroll.db.a8Xk2p", ".env.a8Xk2p"])
def test_an_unfinished_copy_of_a_left_out_file_stays_out(tmp_path, name):
    (tmp_path / LIST).write_text("payroll.db\n.env\nenv"), (tmp_path / name).write_bytes(SECRET)
    (tmp_path / ".env.sample").write_bytes(b"sample"), (tmp_path / ".notes.backup").write_bytes(b"notes")
    assert Scanned(tmp_path).offered() == {b"sample", b"notes"}


def test_a_shared_licence_does_not_keep_a_new_file_out(tmp_path):
    licence = b"".join(b"# Line %d of the licence\n" % number for number in range(20))
    (tmp_path / LIST).write_text("version.py"), (tmp_path / "version.py").write_bytes(licence + b"VERSION = 1\n")
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / "version.py").unlink(), (tmp_path / "new.py").write_bytes(licence + b"import os\n")
    assert folder.offered() == {licence + b"import os\n"}


def test_what_the_member_moves_out_of_a_left_out_directory_is_synced(a, on_grid):
    a.write({LIST: b"/drafts", "drafts/report": b"finished", "drafts/diary": SECRET})
    a.once()
    (a / "drafts/report").rename(a / "report")
    a.once()
    assert on_grid() == {LIST: b"/drafts", "report": b"finished"}


def test_a_scan_that_is_ahead_of_the_notices_is_put_right(tmp_path):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(SECRET)
    (folder := Scanned(tmp_path)).offered()
    save(tmp_path / ".env", b"nothing like it")
    (tmp_path / ".env").rename(tmp_path / "first").rename(tmp_path / "second")
    for old, new in (".env", "first"), ("first", "second"):
        folder.offered(old)
        folder.tree._watcher._on_rename(old, new)
    assert not folder.offered("second")


def test_a_lower_layer_that_is_younger_than_the_overlays_root_stays_out_too(tmp_path, monkeypatch):
    def birth(place, found):
        return (7 if place.endswith("/work") else 9 if "renamed" in place else 5), 0

    monkeypatch.setattr(system, "_birth", birth)
    monkeypatch.setattr(system, "disks_of", lambda place: [["overlay", "overlay", f"rw,workdir={tmp_path}"]])
    (tmp_path / "work").mkdir(), (top := tmp_path / "folder").mkdir(), (top / "private").mkdir()
    (top / LIST).write_text("/private"), (top / "private/diary").write_bytes(SECRET)
    (folder := Scanned(top)).offered()
    (top / "private").rename(top / "renamed")
    assert not folder.offered()


def test_a_shared_heading_does_not_keep_a_new_file_out(tmp_path):
    (tmp_path / LIST).write_text("scratch.csv"), (tmp_path / "scratch.csv").write_bytes(b"date,amount\n1,222\n")
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / "scratch.csv").unlink(), (tmp_path / "results.csv").write_bytes(new := b"date,amount\n2,333\n3,444\n")
    assert folder.offered() == {new}


def test_what_rsync_has_written_is_sent_under_a_name_that_is_not_left_out(tmp_path):
    (tmp_path / LIST).write_text(".cache"), (tmp_path / ".cache.a8Xk2p").write_bytes(b"whole")
    (folder := Scanned(tmp_path)).offered()
    (tmp_path / ".cache.a8Xk2p").rename(tmp_path / "cache")
    assert folder.offered() == {b"whole"}


def test_a_short_file_that_gains_lines_and_is_given_any_name_stays_out(tmp_path):
    (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(old := b"user=sam\nkey=1\n")
    (folder := Scanned(tmp_path)).offered()
    save(tmp_path / ".env", old + b"host=here\nport=80\nname=club\n")
    (tmp_path / ".env").rename(tmp_path / "settings")
    assert not folder.offered()


@pytest.mark.parametrize(
    "data",
    [
        "one\r\n".encode("utf-16") + "Hasła\n".encode(),
        "one\r\n".encode("utf-16") + "Hasła\r\n".encode(),
        b"one\n" + "Hasła\r\n".encode("utf-16-le"),
        b"one\n" + "Hasła\n".encode("utf-8-sig"),
        "one\rHasła\r\r\n".encode(),
    ],
    ids=range(5),
)
def test_a_line_that_another_shell_has_appended_lets_nothing_out(tmp_path, data):
    (tmp_path / LIST).write_bytes(data), (tmp_path / "Hasła").write_bytes(SECRET)
    assert SECRET not in Scanned(tmp_path).offered()
