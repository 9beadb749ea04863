"""Histories that the folder cannot tell from harmless ones."""

import fcntl
import os

import pytest

from tenfold.client.api.file import File
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.system import is_open_for_writing
from tenfold.frontends.sync.planning.planner import Do
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.sync.test_left_out import LIST, SECRET
from tests.sync.test_races import planned


async def test_no_save_follows_a_file_that_is_moved_out_after_the_last_check(a, root, monkeypatch):
    async def move_and_replace(*arguments, **options):
        (root / "team/f").rename(root / "private")
        return await replace(*arguments, **options)

    (root / "team").mkdir()
    a.cap += "/team"
    a.write({"f": b"old"})
    a.once()
    a.write({"f": b"mine"})
    replace = File.replace
    async with planned(a, Do.SEND):
        monkeypatch.setattr(File, "replace", move_and_replace)
    assert (root / "private").open().read() == b"old"


@pytest.mark.parametrize("name", ["settings", "d/settings"])
def test_a_left_out_file_that_gets_new_lines_and_a_new_name_while_stopped_stays_out(a, on_grid, name):
    a.write({LIST: b".env", ".env": SECRET})
    a.once()
    a.shell(f"sed -i s/secret/another/ .env && mkdir d && mv .env {name}")
    a.once()
    assert name not in on_grid() and a.status()["kept_out"].keys() == {name}
    run("sync", "--release", a / name), a.once()
    assert name in on_grid()


def test_a_file_that_is_moved_to_a_left_out_directory_renamed_and_saved_at_once_stays(a, root, on_grid):
    a.write({"f": b"f", "other": b"other"})
    a.once()
    a.shell("mkdir old.tmp && mv f old.tmp/g && sed -i s/f/F/ old.tmp/g")
    a.once(code=None)
    assert "f" in on_grid() and not root.trash() and "--release" in a.once(code=1)
    run("sync", "--release", a / "f"), a.once()
    assert "f" not in on_grid()


def test_a_running_folder_tells_that_from_a_deletion_during_a_build(a, on_grid):
    a.write({"d/f": b"f", "deleted": b"deleted", "other": b"other", "old.tmp/x": b"x"})
    a.start(), a.wait_until_synced(3)
    a.shell(
        f"kill -STOP {a.process.pid}; rm deleted; mv d/f old.tmp/g; rmdir d; sed -i s/f/F/ old.tmp/g;"
        f" kill -CONT {a.process.pid}"
    )
    wait_for(lambda: a.status()["waiting"].keys() == {"d"})
    assert on_grid().keys() == {"d/f", "other"}


def test_such_a_file_stays_though_its_directory_is_removed_while_stopped(a, root, on_grid):
    a.write(files := {"d/f": b"f", "d/e/g": b"g", "d/.git/HEAD": b"main", "other": b"other"}), a.once()
    a.shell("mkdir old.tmp && mv d/f old.tmp/h && sed -i s/f/F/ old.tmp/h && rm -r d"), a.once(code=1)
    assert on_grid() == files and a.status()["waiting"].keys() == {"d"}
    run("sync", "--release", a / "d"), a.once()
    assert on_grid().keys() == {"other"} and len(root.trash()) == 1


@pytest.mark.parametrize("command", ["mv .env settings && echo next > .env", "mkdir ../far && mv .env ../far/settings"])
def test_a_rewritten_left_out_file_stays_out_though_nothing_has_vanished_around_it(a, on_grid, command):
    a.write({LIST: b".env", "d/.env": SECRET}), a.once()
    a.shell(f"cd d && sed -i s/secret/another/ .env && {command}"), a.once()
    assert on_grid().keys() == {LIST}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the disk shows the same as when the member has read the change and replaces it",
)
def test_an_editor_that_has_an_old_version_open_overwrites_no_colleagues_change(a, root, on_grid):
    a.write({"f": b"old"}), a.once()
    in_the_editor = (a / "f").read_bytes()
    (root / "f").put(b"theirs"), a.once()
    a.write({"f": in_the_editor + b", and mine"}), a.once()
    assert b"theirs" in on_grid().values()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux tells of writers only by a lease")
def test_asking_whether_a_file_is_open_fails_no_other_programs_open(tmp_path, monkeypatch):
    def call_and_open(*arguments):
        result = call(*arguments)
        try:
            os.close(os.open(place, os.O_WRONLY | os.O_NONBLOCK))
        except BlockingIOError as error:
            failures.append(error)
        return result

    (place := tmp_path / "f").write_bytes(b"")
    call, failures = fcntl.fcntl, []
    monkeypatch.setattr(fcntl, "fcntl", call_and_open)
    is_open_for_writing(str(place))
    assert not failures


def test_no_question_lets_half_of_a_change_through(a, on_grid):
    a.write({LIST: b"*.o\nbuild/", "x.o": b"x", "draft": b"draft", ".git/refs/main": b"1", "other": b"other"}), a.once()
    a.shell("rm x.o && mv draft final && sed -i s/draft/final/ final"), a.write({".git/objects/new": b"new"})
    a.once(code=1)
    assert {"draft", ".git/objects/new"} <= on_grid().keys()
    run("sync", "--release", a / "final"), a.once()
    a.shell("rm .git/refs/main"), a.write({"build/new": b"new"}), a.once()
    assert on_grid().keys() == {LIST, "final", ".git/objects/new", "other"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the disk shows the same as if it had been moved there and saved"
)
def test_a_new_file_in_a_left_out_directory_holds_up_no_deletion(a, on_grid):
    a.write({"f": b"f", "other": b"other"}), a.once()
    (a / "f").unlink(), a.write({"old.tmp/f": bytes(9999)}), a.once(code=None)
    assert "f" not in on_grid()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the disk shows the same as if that had been rewritten and renamed"
)
def test_an_unrelated_file_is_not_taken_for_a_left_out_one_that_was_deleted(a, on_grid):
    a.write({LIST: b"log", "log": b"log", "other": b"other"}), a.once()
    a.shell("rm log && echo new > blog.md"), a.once()
    assert "blog.md" in on_grid()


@pytest.mark.parametrize("then", ["true", "echo NEW=1 >> .env", "echo NEW=1 > .env"])
def test_a_plain_copy_of_a_left_out_file_stays_out(a, on_grid, then):
    a.write({LIST: b".env", ".env": SECRET}), a.once()
    a.shell(f"cp .env .env.old && {then}"), a.once(code=None)
    assert SECRET not in on_grid().values()
    run("sync", "--release", a / ".env.old"), a.once()
    assert on_grid() == {LIST: b".env", ".env.old": SECRET}


def test_so_does_one_whose_original_has_changed_too_little_for_its_sample_to_show(a, on_grid):
    a.write({LIST: b".env", ".env": SECRET + b"\n"}), a.once()
    a.shell("cp .env .env.old && echo '# a comment' >> .env"), a.once(code=None)
    assert ".env.old" not in on_grid()


def test_and_one_whose_original_changes_during_the_scan(tmp_path):
    (tmp_path / ".tenfold-sync").mkdir(), (tmp_path / LIST).write_text(".env"), (tmp_path / ".env").write_bytes(SECRET)
    (local := LocalTree(tmp_path, {})).scan([""])
    (tmp_path / "copy").write_bytes(SECRET)
    marked_ns = (tmp_path / ".env").stat().st_ctime_ns
    while (tmp_path / ".env").stat().st_ctime_ns == marked_ns:  # The disk's clock is coarse.
        (tmp_path / ".env").write_text("NEW=1")
    local.scan(["copy"])
    assert local.nodes["copy"].skip


def test_so_does_a_copy_of_a_version_that_no_scan_has_seen(a, on_grid):
    a.write({LIST: b"state", "state": b"ready\n"}), a.once()
    a.shell("echo '# Plan' >> state && cp state plan.md && echo done > state"), a.once()
    assert "plan.md" not in on_grid()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disk shows the same as in the test above")
def test_an_unrelated_file_with_the_same_longer_lines_is_no_copy(a, on_grid):
    a.write({LIST: b"state", "state": b"ready\n"}), a.once()
    a.write({"plan.md": b"ready\n# Plan\n", "state": b"done\n"}), a.once()
    assert "plan.md" in on_grid()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the files in a left-out directory are never read")
def test_a_copy_of_a_left_out_directory_stays_out(a, on_grid):
    a.write({LIST: b"secrets/", "secrets/key": SECRET}), a.once()
    a.shell("cp -r secrets secrets.bak"), a.once(code=None)
    assert SECRET not in on_grid().values()


def test_a_conflict_copy_is_sent_although_it_has_a_left_out_backup(a, root, on_grid):
    a.write({LIST: b"*.bak", "doc": b"old", "doc.bak": b"older"}), a.once(), (root / "doc").put(b"theirs")
    a.shell("sed -i s/old/mine/ doc && cp doc doc.bak"), a.once()
    assert {b"mine", b"theirs"} <= {*on_grid().values()} and a.status()["conflicts"]


def test_files_stay_while_their_later_saves_are_kept_out_elsewhere(a, on_grid):
    files = {LIST: b"log", "drafts/one": b"old 1", "drafts/two": b"old 2", "final/other": b"other"}
    a.write(files | {"log": b"log"}), a.once()
    a.shell("rm log && mv drafts/* final && sed -i s/old/new/ final/one final/two")
    a.once(code=1), a.write({"drafts/later": b"later"}), a.once(code=1), a.once(code=1)
    assert on_grid() == files | {"drafts/later": b"later"}
    run("sync", "--release", a / "final"), a.once()
    assert on_grid() == a.files()
