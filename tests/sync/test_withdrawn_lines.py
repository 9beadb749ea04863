"""A line that someone else takes out of the list still holds on this device, until the member ends it."""

import json
import os
import shutil

import pytest

from tenfold.frontends.sync.planning.planner import Do
from tenfold.frontends.sync.reporting.status import PUT_OFF
from tests.live_grid import tenfold as run
from tests.sync.test_copies import die, restore
from tests.sync.test_left_out import LIST, SECRET, ask_as_release_040_does
from tests.sync.test_races import planned


@pytest.fixture(autouse=True)
def listed(a):
    a.write({LIST: b"*.key\n!public.key\n/private\n", "x": b"x"})
    a.once()


def share(device, root, name):
    """A colleague empties the list and makes a file, and the member lets that in."""
    (root / LIST).put(b""), (root / name).create(b"first")
    device.once()
    run("sync", "--release", device / name)
    device.once()


@pytest.mark.parametrize("change", [b"", b"*.key\n!public.key\n/private\n!*\n", None])
def test_a_colleague_who_removes_a_line_gets_no_file_that_is_made_later(a, root, on_grid, change):
    (root / LIST).remove() if change is None else (root / LIST).put(change)
    a.once()
    a.write({"new.key": SECRET, "private/diary": SECRET, "public.key": b"public"})
    a.once()
    assert on_grid().keys() - {LIST} == {"x", "public.key"}
    assert a.status()["kept_out"] == {"new.key": f"{LIST}, line 1: *.key", "private": f"{LIST}, line 3: /private"}


async def test_nor_does_one_who_renames_the_list_as_the_folder_is_killed(a, root, on_grid):
    (root / LIST).rename(root / "old list")
    async with planned(a, Do.MOVE_LOCAL) as folder:
        folder.record.move = lambda *paths: die()
    a.once()
    a.write({"new.key": SECRET})
    a.once()
    assert on_grid().keys() == {"old list", "x"}


def test_the_colleagues_own_files_arrive_once_one_thing_of_their_line_is_released(a, root, on_grid):
    (root / LIST).put(b"*.key\nprivate/\n"), a.once()
    (root / LIST).put(b""), (root / "private").mkdir()
    (root / "private/theirs").create(b"theirs"), (root / "team.key").create(b"team"), (root / "2.key").create(b"2")
    a.once()
    assert a.files().keys() == {LIST, "x"} and a.status()["kept_out"].keys() == {"private", "team.key", "2.key"}
    run("sync", "--release", a / "private")
    a.once()
    a.write({"private/theirs": b"edited", "private/more": b"more", "private/new.key": SECRET, "d/private/y": b"y"})
    a.once()
    assert "team.key" not in a.files()
    run("sync", "--release", a / "team.key")
    a.once()
    assert on_grid() == {path: content for path, content in a.files().items() if content != SECRET}
    assert on_grid()["private/theirs"] == b"edited" and a.status()["kept_out"].keys() == {"private/new.key"}


@pytest.mark.parametrize("how", ["makes it", "makes it as the member does", "renames another to it"])
def test_a_colleague_who_removes_a_directorys_line_gets_no_file_that_is_put_there(a, root, on_grid, how):
    (root / LIST).put(b""), (root / "other").mkdir()
    a.once()
    (root / "other").rename(root / "private") if how.startswith("renames") else (root / "private").mkdir()
    if not how.endswith("as the member does"):
        a.once(code=None)
    a.write({"private/diary": SECRET})
    a.once(code=None)
    assert SECRET not in on_grid().values() and a.files()["private/diary"] == SECRET
    assert a.status()["kept_out"].keys() == {"private"}


def test_releasing_one_file_ends_its_line_and_no_other(a, root, on_grid):
    (root / LIST).put(b"")
    a.once()
    a.write({"first.key": b"1"})
    a.once()
    run("sync", "--release", a / "first.key")
    a.once()
    a.write({"second.key": b"2", "private/diary": SECRET})
    a.once()
    assert on_grid().keys() == {LIST, "x", "first.key", "second.key"}


@pytest.mark.parametrize("lines", [b"*.key\nreports/*\n", b"reports/*\n*.key\n"])
def test_the_other_line_still_holds_for_a_name_that_both_match(a, root, on_grid, lines):
    a.write({LIST: lines}), a.shell("mkdir reports"), a.once()
    share(a, root, "reports/q1")
    a.write({"reports/bank.key": SECRET, "reports/q2": b"2"})
    a.once()
    assert on_grid().keys() == {LIST, "x", "reports/q1", "reports/q2"}


@pytest.mark.parametrize(
    ("lines", "theirs", "mine"),
    [
        (b"private*/\n*.pdf\n", "private.pdf", "private/diary"),
        (b"*\n!*/\n!x\nbuild/\n", "build/x", "id.key"),
    ],
    ids=["a file", "a directory"],
)
def test_releasing_what_only_the_grid_has_ends_no_line_for_the_other_kind(a, root, on_grid, lines, theirs, mine):
    a.write({LIST: lines}), a.once()
    (root / LIST).put(b""), (root / "build").mkdir(), (root / theirs).create(b"theirs")
    a.once()
    run("sync", "--release", a / theirs.partition("/")[0])
    a.once()
    a.write({mine: SECRET})
    a.once()
    assert a.files()[theirs] == b"theirs" and SECRET not in on_grid().values()


def test_nor_does_releasing_a_symlink_to_a_directory(a, root, on_grid):
    a.write({LIST: b"private*/\n*.lnk\n"}), a.shell("mkdir d"), a.once()
    (root / LIST).put(b""), a.once()
    a.shell("ln -s d private.lnk"), a.once()
    run("sync", "--release", a / "private.lnk")
    a.once()
    a.write({"private/diary": SECRET})
    a.once()
    assert a.status()["kept_out"].keys() == {"private"}


@pytest.mark.parametrize("released", ["theirs.key", "mine.key"])
def test_a_release_sends_no_other_file_that_no_pass_has_seen_yet(a, root, on_grid, released):
    (root / LIST).put(b""), (root / "theirs.key").create(b"theirs")
    a.once()
    a.write({"mine.key": b"mine", "d/bank.key": SECRET})
    run("sync", "--release", a / released)
    a.once()
    assert on_grid().keys() == {LIST, "x", "theirs.key", released} and "theirs.key" in a.files()


def test_nor_one_in_a_directory_that_is_released_with_it(a, root, on_grid):
    a.write({"private/notes": b"notes", "private/bank.key": SECRET}), a.once()
    (root / LIST).put(b""), (root / "theirs.key").create(b"theirs")
    a.once()
    run("sync", "--release", a / "theirs.key", a / "private")
    a.once()
    assert on_grid().keys() == {LIST, "x", "theirs.key", "private/notes"} and "theirs.key" in a.files()


def test_a_line_does_not_end_while_the_list_holds_back_new_directories(a, root, on_grid):
    (root / LIST).put(b""), (root / "theirs.key").create(b"theirs")
    a.once()
    a.write({"d/bank.key": SECRET}), a.shell(f"ln -sf x {LIST}")
    run("sync", "--release", a / "theirs.key")
    assert PUT_OFF in a.once(code=1)
    (a / LIST).unlink()
    assert PUT_OFF not in a.once()
    assert SECRET not in on_grid().values() and "theirs.key" in a.files()


@pytest.mark.parametrize("name", [os.fsdecode(b"caf\xe9"), "cafe\u0301"], ids=["not UTF-8", "a twin"])
def test_nor_while_a_directory_is_passed_over_for_its_name(a, root, on_grid, name):
    (root / LIST).put(b""), (root / "theirs.key").create(b"theirs")
    a.once()
    a.write({"caf\xe9/x": b"x", f"{name}/bank.key": SECRET})
    run("sync", "--release", a / "theirs.key")
    a.once(code=1)
    (a / name).rename(a / "mended")
    a.once()
    assert SECRET not in on_grid().values() and "theirs.key" in a.files()


def test_listing_a_file_again_ends_its_waiting_release(a, root, on_grid):
    a.write({"mine.key": b"harmless"}), a.once()
    (root / LIST).put(b""), a.once()
    (unseen := a / os.fsdecode(b"\xe9")).mkdir()
    run("sync", "--release", a / "mine.key")
    assert PUT_OFF in a.once(code=1)
    a.write({LIST: b"*.key\n", "mine.key": SECRET}), a.once(code=1)
    (root / LIST).put(b"#"), a.once(code=1)
    unseen.rmdir()
    a.once()
    assert "mine.key" not in on_grid()


def test_a_directory_is_released_as_one_with_the_status_and_the_request_of_release_040(a, root, on_grid):
    a.write({LIST: b"*\n!*/\n!x\none/\ntwo/\n", "one/x": b"1", "two/x": b"2"}), a.once()
    (root / LIST).put(b"*\n!*/\n!x\n"), a.once()
    status = json.loads((file := a / ".tenfold-sync/status.json").read_bytes())
    del status["kept_directories"]
    file.write_text(json.dumps(status))
    run("sync", "--release", a / "one")
    (root / LIST).put(b""), a.once()
    ask_as_release_040_does(a.top, "two"), a.once()
    a.write({"id.key": SECRET})
    a.once()
    assert on_grid().keys() == {LIST, "x", "one/x", "two/x"}


def test_the_conflict_copy_of_a_file_that_the_member_has_taken_in_is_sent(a, root, on_grid):
    (root / LIST).put(b""), a.once()
    a.write({LIST: b"!team.key\n"}), a.once()
    a.write({"team.key": b"first"}), a.once()
    (root / "team.key").put(b"theirs"), a.write({"team.key": b"mine", "bank (conflict 01234567).key": SECRET})
    a.once()
    assert {b"mine", b"theirs"} <= set(on_grid().values()) and SECRET not in on_grid().values()


def test_releasing_such_a_name_ends_both(a, root, on_grid):
    a.write({LIST: b"*.key\nreports/*\n"}), a.shell("mkdir reports"), a.once()
    share(a, root, "reports/team.key")
    assert a.files() == on_grid()


@pytest.mark.parametrize("command", [f"echo /private > {LIST}", f"rm {LIST}", f"echo '!new.key' >> {LIST}"])
@pytest.mark.parametrize("theirs", [b"*.log\n", b"!keep.log\n"])
def test_a_line_that_the_member_removes_ends_at_once(a, root, on_grid, command, theirs):
    (root / LIST).open().append(theirs)
    a.once()
    a.shell(command)
    a.once()
    a.write({"new.key": b"new"})
    a.once()
    assert "new.key" in on_grid()


@pytest.mark.parametrize("how", ["edited there too", "deleted there"])
def test_an_edit_of_a_synced_file_that_the_line_named_is_sent(a, root, on_grid, how):
    share(a, root, "team.key")
    (root / "team.key").remove() if how == "deleted there" else (root / "team.key").put(b"theirs")
    a.write({"team.key": b"mine", "private/diary": SECRET})
    a.once()
    assert b"mine" in on_grid().values() and SECRET not in on_grid().values()


def test_a_new_file_stays_out_when_a_colleagues_takes_its_name(a, root, on_grid):
    (root / LIST).put(b"")
    a.once()
    (root / "new.key").create(b"theirs"), a.write({"new.key": SECRET})
    a.once(), a.once()
    assert on_grid() == {LIST: b"", "x": b"x", "new.key": b"theirs"} and a.files()["new.key"] == SECRET
    run("sync", "--release", a / "new.key")
    a.once()
    assert {SECRET, b"theirs"} <= set(a.files().values()) and on_grid() == a.files()


@pytest.mark.parametrize("how", ["makes it", "renames another to it", "makes it a symlink", "the member renames"])
def test_a_colleague_who_removes_a_line_and_makes_its_file_gets_nothing_that_is_written_there(a, root, on_grid, how):
    a.write({"draft": b""}), a.once()
    (root / LIST).put(b"")
    if how == "makes it":
        (root / "bank.key").create(b"")
    elif how == "renames another to it":
        (root / "draft").rename(root / "bank.key")
    elif how == "makes it a symlink":
        (root / "bank.key").symlink("draft")
    else:
        a.once(), a.shell("mv draft bank.key")
    a.once(code=None)
    a.write({"bank.key": SECRET})
    a.once(code=None)
    assert SECRET not in on_grid().values() and a.files()["bank.key"] == SECRET


def test_nor_does_one_who_renames_a_directory_so_that_the_line_names_a_file_in_it(a, root, on_grid):
    a.write({LIST: b"/keys/bank", "other/bank": b""}), a.once()
    (root / LIST).put(b""), a.once()
    (root / "other").rename(root / "keys"), a.once(code=None)
    a.write({"keys/bank": SECRET})
    a.once(code=None)
    assert SECRET not in on_grid().values()


@pytest.mark.parametrize("theirs", [False, True], ids=["alone", "a colleague removes the rest"])
def test_a_restore_does_not_withdraw_a_line_that_the_member_has_removed(a, root, on_grid, tmp_path, theirs):
    shutil.copytree(a.top, tmp_path / "backup")
    a.write({LIST: b"/private\n"}), a.once()
    a.write({"mine.key": b"mine"}), a.once()
    if theirs:
        (root / LIST).put(b""), a.once()
    shutil.rmtree(a.top), shutil.copytree(tmp_path / "backup", a.top)
    a.once()
    a.write({"private/diary": SECRET})
    a.once()
    assert a.files()["mine.key"] == b"mine" and SECRET not in on_grid().values()


def test_a_restore_does_not_bring_back_a_line_that_was_ended(a, root, on_grid, tmp_path):
    (root / LIST).put(b""), a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    share(a, root, "team.key")
    restore(tmp_path / "backup", a.top, "by renaming")
    a.once()
    assert a.files() == on_grid() and not a.status()["kept_out"]
