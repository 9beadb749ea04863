"""A line that someone else takes out of the list still holds for this device's new files."""

import pytest

from tenfold.frontends.sync.folder import Folder
from tenfold.frontends.sync.planner import Do
from tests.live_grid import tenfold as run
from tests.sync.test_copies import die
from tests.sync.test_left_out import LIST, SECRET
from tests.sync.test_races import Killed, planned


@pytest.fixture(autouse=True)
def listed(a):
    a.write({LIST: b"*.key\n!public.key\n/private\n", "x": b"x"})
    a.once()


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


def test_the_colleagues_own_files_arrive_and_their_directory_once_it_is_released(a, root, on_grid):
    (root / LIST).put(b"*.key\nprivate/\n"), a.once()
    (root / LIST).put(b""), (root / "private").mkdir()
    (root / "private/theirs").create(b"theirs"), (root / "team.key").create(b"team")
    a.once()
    assert a.files().keys() == {LIST, "x", "team.key"} and a.status()["kept_out"].keys() == {"private"}
    run("sync", "--release", a / "private")
    a.once()
    a.write({"private/theirs": b"edited", "private/more": b"more", "private/new.key": SECRET, "d/private/y": b"y"})
    a.once()
    assert on_grid() == {path: content for path, content in a.files().items() if content != SECRET}
    assert on_grid()["private/theirs"] == b"edited"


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
    (root / LIST).put(b""), (root / "team.key").create(b"first")
    a.once()
    (root / "team.key").remove() if how == "deleted there" else (root / "team.key").put(b"theirs")
    a.write({"team.key": b"mine", "private/diary": SECRET})
    a.once()
    assert b"mine" in on_grid().values() and SECRET not in on_grid().values()


@pytest.mark.parametrize(
    ("path", "content"),
    [("d/bank.key", SECRET), ("bank.key", SECRET * 500), ("bank.key", SECRET)],
    ids=["far", "large", "alike"],
)
def test_deleting_a_synced_file_of_the_line_lets_no_new_one_through(a, root, on_grid, path, content):
    (root / LIST).put(b""), (root / "sample.key").create(b"sample")
    a.once()
    (a / "sample.key").unlink(), a.write({path: content})
    a.once()
    assert on_grid().keys() == {LIST, "x"}


def test_a_new_file_stays_out_when_a_colleagues_takes_its_name(a, root, on_grid):
    (root / LIST).put(b"")
    a.once()
    (root / "new.key").create(b"theirs"), a.write({"new.key": SECRET})
    a.once(), a.once()
    assert SECRET not in on_grid().values() and {SECRET, b"theirs"} <= set(a.files().values())


async def test_and_also_if_the_folder_is_killed_once_it_has_its_conflict_name(a, root, on_grid, monkeypatch):
    (root / LIST).put(b"")
    a.once()
    (root / "new.key").create(b"theirs"), a.write({"new.key": SECRET})
    monkeypatch.setattr(Folder, "add", lambda *arguments: die())
    with pytest.raises(Killed):
        await a.once_in_process()
    assert "new.key" not in a.files()
    a.once()
    assert SECRET not in on_grid().values() and {SECRET, b"theirs"} <= set(a.files().values())


def test_a_synced_file_of_the_line_that_is_renamed_and_saved_at_once_is_sent_when_it_is_released(a, root, on_grid):
    (root / LIST).put(b""), (root / "team.key").create(b"first")
    a.once()
    a.shell("mv team.key final.key && sed -i s/first/mine/ final.key")
    a.once()
    assert a.status()["kept_out"].keys() == {"final.key"}
    run("sync", "--release", a / "final.key")
    a.once()
    assert on_grid()["final.key"] == b"mine"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an edit of a synced file is sent, whatever once named it"
)
def test_a_colleague_who_removes_a_line_and_makes_its_file_gets_nothing_that_is_written_there(a, root, on_grid):
    (root / LIST).put(b""), (root / "bank.key").create(b"")
    a.once()
    a.write({"bank.key": SECRET})
    a.once(code=None)
    assert SECRET not in on_grid().values()
