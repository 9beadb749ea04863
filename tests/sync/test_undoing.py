"""An emptying or a restore whose first changes have been sent already is undone once it shows."""

import errno
import os
import re
import shutil
import signal
import sqlite3
from contextlib import closing

import pytest

import tenfold
from tenfold.client.api.file import File
from tenfold.frontends.sync.acting import steps, undoing
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.memory import copies, recent
from tenfold.frontends.sync.planning.planner import Do
from tenfold.frontends.sync.trees import Remote, Synced
from tests.cluster.test_resuming import Uploader
from tests.live_grid import wait_for
from tests.sync.test_copies import NEW, OLD, backup, restore
from tests.sync.test_races import Killed, planned

__all__ = ["backup"]

FILES = {"d/e/x": b"x", "d/y": b"y", "z": b"z", "last": b"last"}


def trashed(root):
    return [one.path for one in root.trash()]


@pytest.fixture
def half_emptied(a, on_grid):
    a.write(FILES)
    a.shell("mkdir -m 700 empty && ln -s z link")
    a.once()
    for command in "rm -r d empty link", "rm z":
        a.shell(command)
        a.once()
    assert on_grid() == {"last": b"last"}


@pytest.mark.parametrize("end", ["rm last", "rm -r last .tenfold-sync/*"])
def test_a_folder_that_is_emptied_with_long_pauses_deletes_nothing(a, root, on_grid, half_emptied, end):
    a.shell(end)
    a.once()
    assert a.files() == on_grid() == FILES
    assert os.readlink(a / "link") == "z" and (root / "empty").entry().mode == 0o700


def test_a_running_folder_brings_them_back_for_its_colleagues_too(a, b):
    a.write(FILES)
    a.start(), b.start()
    b.wait_until_it_has(FILES)
    shutil.rmtree(a / "d")
    wait_for(lambda: not (b / "d").exists())
    a.shell("rm z last")
    a.wait_until_it_has(FILES), b.wait_until_it_has(FILES)


def test_what_was_deleted_before_other_work_stays_deleted(a, on_grid, half_emptied):
    a.write({"last": b"edited"})
    a.once()
    a.shell("rm last")
    a.once()
    assert a.files() == on_grid() == {"last": b"edited"}


async def test_what_was_deleted_long_before_stays_deleted(a, on_grid, half_emptied, monkeypatch):
    monkeypatch.setattr(recent, "PAUSE_S", 0)
    a.shell("rm last")
    await a.once_in_process()
    assert a.files() == on_grid() == {"last": b"last"}


def test_what_a_colleague_has_deleted_meanwhile_stays_deleted(a, root, on_grid):
    a.write(FILES)
    a.once()
    (root / "d/y").remove()
    for command in "rm -r d", "rm z last":
        a.shell(command)
        a.once()
    assert a.files() == on_grid() == {"d/e/x": b"x", "z": b"z", "last": b"last"}


async def test_an_outage_only_delays_it(a, on_grid, half_emptied, monkeypatch):
    async def failing(*arguments):
        raise tenfold.UnavailableError("too few servers answered")

    a.shell("rm last")
    monkeypatch.setattr(undoing, "bring_back", failing)
    assert "not back yet" in (await a.once_in_process()).problems[""]
    a.write({"last": b"edited"})
    a.once()
    assert a.files() == on_grid() == FILES | {"last": b"edited"}


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["with its times", "without"])
def test_a_restore_that_reaches_the_record_late_loses_nothing(a, on_grid, backup, copy):
    a.once()
    copy(backup / "plan", a / "plan"), (a / "new").unlink()
    a.once()
    assert on_grid() == OLD
    restore(backup / ".tenfold-sync", a / ".tenfold-sync", "by renaming")
    a.once()
    assert a.files() == on_grid() == NEW


def test_an_edit_of_the_older_file_meanwhile_stays_and_the_newer_comes_back_beside_it(a, root, on_grid, backup):
    a.once()
    shutil.copy2(backup / "plan", a / "plan")
    a.once()
    (root / "plan").put(b"edited")
    restore(backup, a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() and on_grid()["plan"] == b"edited" and NEW["plan"] in on_grid().values()


async def test_nor_does_one_that_pauses_halfway_through_a_file(a, on_grid, backup, monkeypatch):
    monkeypatch.setattr(steps, "WRITER_S", 0)
    a.once()
    with (a / "plan").open("wb", buffering=0) as file:
        file.write(b"Mon")
        await a.once_in_process()
    restore(backup, a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() == NEW


def test_a_deleted_file_that_a_restore_brings_back_leaves_the_trash_with_its_cap(a, root, on_grid, backup):
    cap = (root / "other").entry().cap
    a.shell("rm other")
    a.once()
    restore(backup, a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() == NEW and (root / "other").entry().cap == cap and not trashed(root)


def test_a_copy_of_the_folder_as_it_is_brings_back_nothing(a, on_grid, half_emptied):
    shutil.copytree(old := a.top.rename(a.top.with_name("old")), a.top)
    a.once()
    assert on_grid() == {"last": b"last"} and old.exists()


def test_an_older_file_that_the_member_puts_back_is_sent_and_the_newer_goes_to_the_trash(a, root, on_grid, backup):
    a.once()
    cap = (root / "plan").cap()
    shutil.copy2(backup / "plan", a / "plan")
    a.once()
    assert a.files() == on_grid() == NEW | OLD and (root / "plan").cap() == cap
    (name,) = trashed(root)
    (root / name).restore()
    assert on_grid()[name] == NEW["plan"]


async def test_edits_and_growing_logs_put_nothing_in_the_trash(a, root, monkeypatch):
    monkeypatch.setattr(steps, "WRITER_S", 0)
    with (a / "log").open("ab", buffering=0) as log:
        for number in range(3):
            log.write(b"line\n"), a.write({"f": b"%d" % number})
            await a.once_in_process()
    assert not trashed(root)


async def test_a_restore_that_goes_on_long_after_the_record_deletes_nothing(a, backup, monkeypatch):
    a.once()
    monkeypatch.setattr(copies, "MISSING_S", 0)
    shutil.copytree(a.top, backup, dirs_exist_ok=True)
    a.write({"later": b"later"})
    a.once()
    restore(backup / ".tenfold-sync", a / ".tenfold-sync", "by renaming")
    with closing(Folder(a.top, a.home)) as folder:
        (local := LocalTree(a.top, folder.record.synced)).scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        folder.record.put({"later": Synced(local.nodes["later"], Remote(tenfold.Kind.FILE, b"version", "identity"))})
        a.shell("rm later other")
        local.scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        assert folder.record.synced.keys() == {"", *NEW}  # So only the deletion of what the backup has is followed.


@pytest.mark.parametrize("whose", ["a colleague's", "the member's"])
def test_after_a_restore_the_backups_content_is_no_edit_of_a_colleagues_version(a, backup, whose):
    a.top = backup
    with closing(Folder(a.top, a.home)) as folder:
        local = LocalTree(a.top, folder.record.synced)
        for content in OLD["plan"], NEW["plan"], OLD["plan"]:
            a.write({"plan": content}), os.utime(a / "plan", (2**32, 2**32)), local.scan([""])
            was = folder.record.synced["plan"]
            is_fetch = content == NEW["plan"] and whose == "a colleague's"
            folder.origin.forget_doubtful(local.nodes, {"plan"} if is_fetch else ())
            if content == NEW["plan"]:
                folder.record.put({"plan": Synced(local.nodes["plan"], was.remote)})
        assert ("plan" in folder.record.synced) == (whose == "the member's")


def test_a_file_that_the_restore_adds_is_no_sign_of_the_member_at_work(a, on_grid, backup):
    (backup / "deleted since").write_bytes(b"old")
    a.once()
    (a / "new").unlink()
    a.once()
    shutil.copy2(backup / "deleted since", a / "deleted since")
    a.once()
    restore(backup / ".tenfold-sync", a / ".tenfold-sync", "by renaming")
    a.once()
    assert on_grid() == NEW | {"deleted since": b"old"}


@pytest.mark.parametrize("by", ["mv", "put"])
def test_what_was_deleted_from_an_inbox_before_the_last_file_arrived_stays_deleted(a, root, on_grid, half_emptied, by):
    if by == "mv":
        a.write({"scan": b"scan"}), os.utime(a / "scan", (10**9, 10**9))
    else:
        (root / "scan").create(b"scan")
    a.once()
    a.shell("rm last scan")
    a.once()
    assert on_grid() == {"last": b"last", "scan": b"scan"}


def test_an_undo_that_the_quota_has_no_room_for_is_refused_and_costs_no_trash(member_with_quota, tmp_path):
    (top := tmp_path / "folder").mkdir()
    (top / "thesis").write_bytes(os.urandom(4_000_000))
    for content in (first := b"A" + os.urandom(3_500_000)), b"X" + first[1:]:
        (top / "big").write_bytes(content)
        member_with_quota("sync", "work:", top, "--once")
        (top / "thesis").unlink(missing_ok=True)
    (top / "big").write_bytes(first)
    assert b"'tenfold put'" in member_with_quota("sync", "work:", top, "--once", code=4).stderr
    member_with_quota("trash", "restore", "work:thesis")
    member_with_quota("put", top / "big", "work:big"), member_with_quota("sync", "work:", top, "--once")
    assert member_with_quota("get", "work:big").stdout == first and not list(top.glob("*conflict*"))


def test_the_copies_for_earlier_undos_give_way_to_that_for_the_next(member_with_quota, tmp_path):
    (top := tmp_path / "folder").mkdir()
    for content in b"first", os.urandom(4_000_000), b"first", (last := os.urandom(3_500_000)), b"first":
        (top / "big").write_bytes(content)
        member_with_quota("sync", "work:", top, "--once")
    (kept,) = member_with_quota("trash", "list", "work:").text.splitlines()
    assert f"{len(last)} big (conflict" in kept


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["with its times", "without"])
@pytest.mark.parametrize(
    ("old_bytes", "new_bytes"),
    [([8], [6_000_000]), ([2_000_000, 2_000_000], [3_000_000, 3_000_000]), ([7_000_000], [4_000_000])],
    ids=["no room for a copy", "room for one of two", "no room for the save"],
)
def test_a_slow_restore_at_a_full_quota_loses_nothing(member_with_quota, tmp_path, copy, old_bytes, new_bytes):
    member, top = member_with_quota, tmp_path / "folder"
    newer = {f"plan{number}": os.urandom(size) for number, size in enumerate(new_bytes)}
    for name, size in zip(newer, old_bytes, strict=True):
        member("put", "-", f"work:{name}", stdin=os.urandom(size))
    member("sync", "work:", top, "--once")
    shutil.copytree(top, tmp_path / "backup")
    for name, content in newer.items():
        member("put", "-", f"work:{name}", stdin=content)
    member("sync", "work:", top, "--once")
    for name in newer:
        copy(tmp_path / "backup" / name, top / name), member("sync", "work:", top, "--once", code=None)
    restore(tmp_path / "backup", top, "by renaming"), member("sync", "work:", top, "--once")
    assert {*newer.values()} <= {place.read_bytes() for place in top.glob("plan*")}


@pytest.fixture
def member_with_quota(live, tmp_path):
    member = Uploader(live, tmp_path, quota="10 MB")
    member("alias", "create", "work")
    return member


def test_an_old_file_that_arrives_after_a_copy_was_made_can_be_deleted(a, backup, monkeypatch):
    monkeypatch.setattr(copies, "MISSING_S", 0)
    with closing(Folder(backup, a.home)) as folder:
        (local := LocalTree(backup, folder.record.synced)).scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        (backup / "photo").write_bytes(b"photo"), os.utime(backup / "photo", (10**9, 10**9)), local.scan([""])
        folder.record.put({"photo": Synced(local.nodes["photo"], Remote(tenfold.Kind.FILE, b"version", "identity"))})
        (backup / "photo").unlink(), local.scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        assert "photo" in folder.record.synced


def test_an_edit_that_was_undone_before_other_work_comes_back_only_as_a_conflict_copy(a, on_grid, backup):
    a.once()
    for files in OLD, {"other": b"later work"}:
        a.write({path: content for path, content in files.items() if a.files()[path] != content})
        a.once()
    restore(backup, a.top, "by renaming")
    a.once()
    assert on_grid()["plan"] == OLD["plan"] and NEW["plan"] in on_grid().values()


def test_an_edit_after_a_deletion_counts_even_if_one_pass_sends_both(a, on_grid):
    a.write({"draft": b"draft", "notes": b"notes"})
    a.once()
    a.shell("rm draft && sleep 0.1 && printf edited > notes")
    a.once()
    a.shell("rm notes")
    a.once()
    assert on_grid() == {"notes": b"edited"}


def test_a_kept_version_gives_way_before_a_file_that_was_deleted_earlier(member_with_quota, tmp_path):
    (top := tmp_path / "folder").mkdir()
    (top / "thesis").write_bytes(os.urandom(2_000_000))
    for content in (first := b"A" + os.urandom(3_000_000)), b"X" + first[1:], first:
        (top / "big").write_bytes(content)
        member_with_quota("sync", "work:", top, "--once")
        (top / "thesis").unlink(missing_ok=True)
    assert "conflict" in member_with_quota("trash", "list", "work:").text
    member_with_quota("put", "-", "work:photo", stdin=os.urandom(3_000_000))
    member_with_quota("trash", "restore", "work:thesis")


def test_what_an_older_file_replaces_is_kept_once_the_trash_has_been_emptied(member_with_quota, tmp_path):
    (top := tmp_path / "folder").mkdir()
    (top / "junk").write_bytes(os.urandom(5_000_000)), (top / "plan").write_bytes(os.urandom(3_000_000))
    member_with_quota("sync", "work:", top, "--once")
    member_with_quota("rm", "work:junk")
    (top / "plan").write_bytes(b"Monday's"), os.utime(top / "plan", (10**9, 10**9))
    assert b"'tenfold trash empty'" in member_with_quota("sync", "work:", top, "--once", code=4).stderr
    assert "5000000 junk" in member_with_quota("trash", "list", "work:").text
    member_with_quota("trash", "empty", "work:"), member_with_quota("sync", "work:", top, "--once")
    assert "3000000 plan (conflict" in member_with_quota("trash", "list", "work:").text


async def test_a_save_that_may_be_a_restores_waits_for_room_on_the_disk(a, on_grid, backup, monkeypatch):
    def full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    a.once()
    a.write(OLD)
    monkeypatch.setattr(steps, "_finish", full)
    assert "No space" in (await a.once_in_process()).problems["plan"] and on_grid() == NEW
    a.once()
    assert on_grid() == NEW | OLD


async def test_a_file_that_a_copy_has_sent_itself_can_be_deleted(a, on_grid, backup, monkeypatch):
    async def deleting(self, step):
        await add(self, step)
        (a / "mine").unlink()

    a.top, add = backup, steps.Steps._add_remote
    a.write({"mine": b"mine"})
    monkeypatch.setattr(copies, "MISSING_S", 0), monkeypatch.setattr(steps.Steps, "_add_remote", deleting)
    await a.once_in_process()
    assert a.files() == on_grid() == NEW


async def test_a_slow_copy_by_rsync_is_not_sent_before_it_is_whole(a, on_grid, monkeypatch):
    monkeypatch.setattr(steps, "WRITER_S", 0)
    with (a / ".film.a8Xk2p").open("wb"):
        assert "still writing" in (await a.once_in_process()).waiting[".film.a8Xk2p"]
    assert not on_grid()


async def test_a_slow_copy_into_a_copied_folder_keeps_its_name(a, on_grid, backup, monkeypatch):
    async def finishing(self, step):
        await add(self, step)
        if step.path == "film":
            a.write({"film": b"half, and the rest"}), os.utime(a / "film", (10**9, 10**9))

    a.top, add = backup, steps.Steps._add_remote
    a.write({"film": b"half"})
    monkeypatch.setattr(steps.Steps, "_add_remote", finishing)
    await a.once_in_process()
    assert a.files() == on_grid() == NEW | {"film": b"half, and the rest"}


def test_a_slow_rewrite_costs_no_deleted_file(member_with_quota, tmp_path):
    (top := tmp_path / "folder").mkdir()
    (top / "thesis").write_bytes(os.urandom(5_000_000)), (top / "dump").write_bytes(os.urandom(3_000_000))
    member_with_quota("sync", "work:", top, "--once")
    member_with_quota("rm", "work:thesis")
    with (top / "dump").open("wb", buffering=0) as dump:
        dump.write(b"its start")
        member_with_quota("sync", "work:", top, "--once", code=4)
    member_with_quota("sync", "work:", top, "--once")
    member_with_quota("trash", "restore", "work:thesis")
    assert member_with_quota("get", "work:dump").stdout == b"its start"


@pytest.mark.parametrize("since", ["filled", "made anew"])
def test_a_restore_with_new_times_loses_no_version_of_a_path(a, root, on_grid, tmp_path, since):
    a.write({"plan": b"" if since == "filled" else b"Monday's", "other": b"other"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    if since == "made anew":
        (root / "plan").remove()
    (root / "plan").put(b"newer")
    a.once()
    shutil.copy(tmp_path / "backup/plan", a / "plan")
    a.once()
    restore(tmp_path / "backup", a.top, "in place")
    a.once()
    assert b"newer" in on_grid().values()


def test_a_file_that_a_restore_brings_back_with_a_new_time_is_no_sign_of_the_member_at_work(a, on_grid, backup):
    a.once()
    a.shell("rm plan new")
    a.once()
    shutil.copy(backup / "plan", a / "plan")
    a.once()
    restore(backup, a.top, "in place")
    a.once()
    assert "new" in on_grid()


@pytest.mark.parametrize(("was_synced", "parts", "theirs"), [(True, 1, None), (False, 2, None), (False, 1, b"Mo")])
def test_a_slow_restore_leaves_no_deleted_file_cut_short(a, root, on_grid, tmp_path, was_synced, parts, theirs):
    a.write({"other": b"other"} | ({"plan": b"Monday's"} if was_synced else {}))
    a.once()
    a.write({"plan": b"Monday's"})
    shutil.copytree(a.top, tmp_path / "backup")
    (a / "plan").unlink()
    a.once()
    with (a / "plan").open("wb", buffering=0) as file:
        for part in [b"Mon", b"day"][:parts]:
            file.write(part)
            a.once()
    assert on_grid()["plan"] == b"Monday"[: 3 * parts]
    if theirs:
        (root / "plan").put(theirs)
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() and on_grid()["plan"] == (theirs or b"Monday's")
    assert b"Monday's" in on_grid().values()


def test_a_colleague_can_cut_short_a_log_that_was_added_while_it_was_open(a, root):
    with (a / "log").open("wb", buffering=0) as log:
        log.write(b"one, two")
        a.once()
    (root / "log").put(b"one")
    a.once()
    assert a.files() == {"log": b"one"}


@pytest.mark.parametrize("is_sent_open", [False, True])
def test_a_colleague_can_rotate_a_log_that_was_added_while_it_was_open_and_empty(a, root, on_grid, is_sent_open):
    with (a / "log").open("wb", buffering=0) as log:
        a.once()
        log.write(b"one")
        if is_sent_open:
            a.once()
    a.once()
    (root / "log").rename(root / "old"), (root / "log").create(b"")
    a.once()
    assert a.files() == on_grid() == {"old": b"one", "log": b""}


@pytest.mark.parametrize("half", [b"", b"Mon"])
def test_a_restore_leaves_the_name_to_a_colleagues_start_of_a_deleted_file(a, root, on_grid, tmp_path, half):
    a.write({"other": b"other", "plan": half}), a.once()
    a.write({"plan": b"Monday's"}), a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    (a / "plan").unlink(), a.once()
    (root / "plan").create(half), a.once()
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() and on_grid()["plan"] == half
    assert [on_grid()[copy] for copy in a.status()["conflicts"]] == [b"Monday's"]


@pytest.mark.parametrize("halves", [[b""], [b"Mon"], [b"Mon", b"Monday"]])
def test_a_restore_that_was_killed_and_run_again_leaves_no_deleted_file_cut_short(a, root, on_grid, tmp_path, halves):
    a.write({"other": b"other", "plan": b"Monday's"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    (a / "plan").unlink(), a.once()
    for half in halves:
        a.write({"plan": half}), a.once()
    restore(tmp_path / "backup", a.top, "by renaming")
    mtime_ns = (a / "plan").stat().st_mtime_ns
    a.once()
    assert a.files() == on_grid() and on_grid()["plan"] == b"Monday's"
    assert [on_grid()[copy] for copy in a.status()["conflicts"]] == [half] * bool(half)
    assert (root / "plan").info().mtime_ns // 1000 == (a / "plan").stat().st_mtime_ns // 1000 == mtime_ns // 1000


def test_a_log_that_is_rotated_once_a_restored_folder_is_synced_leaves_no_copy(a, root, on_grid, tmp_path):
    a.write({"other": b"other", "log": b"Monday's"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    restore(tmp_path / "backup", a.top, "by renaming")
    (root / "news").create(b"news")
    a.start(), a.wait_until_it_has(on_grid())
    a.process.send_signal(signal.SIGSTOP)
    (root / "log").remove(), (root / "log").create(b"")
    a.process.send_signal(signal.SIGCONT)
    a.wait_until_it_has({"other": b"other", "news": b"news", "log": b""})


def test_but_a_file_that_was_made_anew_since_the_backup_replaces_the_restored_one(a, root, tmp_path):
    a.write({"other": b"other", "plan": b"Monday's"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    (root / "plan").remove(), (root / "plan").create(b"Tue"), a.once()
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert a.files() == {"other": b"other", "plan": b"Tue"}


@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_log_that_was_once_empty_can_be_emptied_to_make_room(a, member_with_quota, monkeypatch, is_killed):
    async def replace_and_die(*arguments, **options):
        await replace(*arguments, **options)
        raise Killed

    a.home, a.cap, replace = member_with_quota.home, "work:", File.replace
    for content in b"", os.urandom(6_000_000):
        a.write({"log": content}), a.once()
    a.write({"log": b""})
    if is_killed:
        async with planned(a, Do.SEND):
            monkeypatch.setattr(File, "replace", replace_and_die)
    a.once()
    assert member_with_quota("get", "work:log").stdout == b""
    if is_killed:
        assert content in a.files().values()
    else:
        assert a.files() == {"log": b""} and "log (conflict" in member_with_quota("trash", "list", "work:").text
        a.write({"film": os.urandom(6_000_000)}), a.once()


AS_0_5_0 = "DROP TABLE unknown_past; PRAGMA user_version = 1;"
SINCE_0_4_0 = f"{AS_0_5_0} DELETE FROM past; REPLACE INTO notes VALUES ('path', CAST('home' AS BLOB))"


@pytest.mark.parametrize("script", ["DROP TABLE past", SINCE_0_4_0], ids=["0.4.0", "0.5.0"])
def test_a_slow_restore_that_gives_new_times_to_contents_from_before_the_upgrade_loses_nothing(
    a, root, tmp_path, script
):
    a.write({"plan": b"Monday's"})
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    (root / "plan").put(b"newer")
    a.once()
    with closing(sqlite3.connect(a / ".tenfold-sync/synced.db")) as record:
        record.executescript(script)  # As that release leaves a record that 0.4.0 began.
    shutil.copy(tmp_path / "backup/plan", a / "plan")
    a.once()
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert b"newer" in a.files().values()


@pytest.mark.parametrize("is_edited", [False, True])
def test_newer_work_does_not_give_way_to_the_upload_of_a_directory_that_is_restored_whole(
    a, member_with_quota, is_edited
):
    """The quota has room for only one film. So the backup's waits."""
    a.home, a.cap, film = member_with_quota.home, "work:", os.urandom(6_000_000)
    a.write({"site/film": film, "site/plan": b"Monday's", "other": b""}), a.once(), a.shell("cp -a site ../backup")
    newer = {"site/plan": b"Tuesday's", "site/new": b"new"} | ({"site/film": b"cut" + film} if is_edited else {})
    a.write(newer), a.once()
    a.shell("rm -r site && cp -a ../backup site")
    a.once(code=None)  # The upload may begin before the old film is in the trash.
    a.once(code=4)
    a.shell("rm site/film")
    (name,) = set(re.findall(r"site \(replaced \w+\)", member_with_quota("trash", "list", "work:").text))
    member_with_quota("trash", "restore", f"work:{name}"), a.once()
    assert {*newer.values(), b"Monday's"} <= {*a.files().values()}


def test_a_folder_that_0_5_0_began_knows_its_past_so_a_save_needs_no_room_for_a_copy(a, member_with_quota):
    a.home, a.cap, image = member_with_quota.home, "work:", os.urandom(6_000_000)
    a.write({"image": b"old" + image}), a.once()
    with closing(sqlite3.connect(a / ".tenfold-sync/synced.db")) as record:
        record.executescript(AS_0_5_0)
    a.write({"image": b"new" + image}), a.once()
    assert member_with_quota("get", "work:image").stdout == b"new" + image
    assert "image" not in member_with_quota("trash", "list", "work:").text


def test_in_one_that_0_4_0_began_only_the_first_rewrite_since_the_upgrade_keeps_a_copy(a, root):
    a.write({"plan": b"one"}), a.once()
    with closing(sqlite3.connect(a / ".tenfold-sync/synced.db")) as record:
        record.executescript(SINCE_0_4_0)
    for content, kept in (b"one, appended to", 0), (b"two", 1), (b"three", 1):
        a.write({"plan": content, "new": content}), a.once()
        assert len(root.trash()) == kept


def test_a_journal_that_went_to_the_trash_in_another_way_is_not_brought_back(a, root, on_grid):
    a.write(FILES)
    a.once()
    (root / "d/y-journal").create(bytes.fromhex("d9d505f920a163d7"), mtime_ns=1)
    a.once()
    (root / "d/y-journal").remove()
    for command in "rm -r d", "rm z", "rm last":
        a.once()
        a.shell(command)
    a.once()
    assert a.files() == on_grid() == FILES
    assert "d/y-journal" in trashed(root)


async def test_a_name_whose_file_the_quota_has_refused_is_no_problem(a, member_with_quota):
    async with tenfold.connect(member_with_quota.home) as grid:
        top = grid.directory(await grid.aliases.get("work"))
        await top.symlink("link", "nowhere")
        with pytest.raises(tenfold.RefusedError):
            while True:
                await grid.create(os.urandom(max(0, await grid.free_bytes() - 100_000)))
        await top.add_empty("refused")
    a.home, a.cap = member_with_quota.home, "work:"
    a.once()
