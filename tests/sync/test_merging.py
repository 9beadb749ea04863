"""A record that was copied, restored or left behind proves no deletion, on either side."""

import os
import shutil

import pytest

import tenfold
from tenfold.frontends.sync.choices import changing_choices
from tenfold.frontends.sync.grid.remote import RemoteTree
from tests.sync.test_copies import restore
from tests.sync.test_races import Killed

FILES = {"Photos/a": b"a", "Photos/b": b"b", "Tax/2026": b"tax", "letter": b"letter", "notes": b"notes"}


@pytest.fixture
def backup(a, tmp_path):
    a.write(FILES), a.once()
    return shutil.copytree(a.top, tmp_path / "backup")


@pytest.mark.parametrize("how", ["in place", "by renaming", "elsewhere"])
def test_files_that_a_backup_brings_back_are_sent_again(a, live, on_grid, backup, how):
    a.shell("rm -r Photos letter"), a.once(), live.cli("trash", "empty", a.cap)
    if how == "elsewhere":
        a.top = backup
    else:
        (a / "Photos").mkdir(), restore(backup, a.top, how)
    a.once()
    assert a.files() == on_grid() == FILES


async def test_a_copy_that_is_killed_before_it_has_read_the_grid_still_follows_no_deletion(
    a, root, on_grid, backup, monkeypatch
):
    def die(*_):
        raise Killed

    (root / "letter").remove(final=True)
    a.top = backup
    monkeypatch.setattr(RemoteTree, "refresh", die)
    with pytest.raises(Killed):
        await a.once_in_process()
    a.once()
    assert a.files() == on_grid() == FILES


def test_a_copy_follows_renames_and_edits_at_once_and_deletions_after_its_first_pass(a, root, on_grid, backup):
    (root / "Photos").rename(root / "Pictures"), (root / "letter").put(b"edited")
    a.top = backup
    a.once(), (root / "notes").remove(), (root / "Pictures/b").remove(), a.once()
    assert a.files() == on_grid() == {"Pictures/a": b"a", "Tax/2026": b"tax", "letter": b"edited"}


def test_a_restored_copy_of_a_share_whose_link_has_gone_is_not_saved_unasked(a, live, root, on_grid, tmp_path):
    with tenfold.connect_blocking(live.home) as grid:
        ((theirs := grid.path(grid.create(directory=True).cap)) / "sums").create(b"sums")
        (root / "ledgers").link(theirs), a.once()
    a.top = shutil.copytree(a.top, tmp_path / "backup")
    (root / "ledgers").remove(recursive=True), a.once()
    assert a.files() == {"ledgers/sums": b"sums"} and not on_grid() and a.status()["kept_out"].keys() == {"ledgers"}


@pytest.mark.parametrize("by", ["a new device", "one that had another folder there", "the app"])
def test_adding_a_folder_that_has_an_old_record_is_a_merge(a, b, root, on_grid, backup, by):
    (root / "Photos").remove(recursive=True, final=True), a.shell("rm -r Tax && printf edited > notes")
    if by == "one that had another folder there":
        away, b.top = a.top.rename(a.top.with_name("away")), a.top
        b.once(), shutil.rmtree(a.top), away.rename(a.top)
    if by != "the app":
        a.home = b.home
    else:
        with changing_choices(a.top) as choices:
            choices.merges = True
    a.once()
    assert a.files() == on_grid() == FILES | {"notes": b"edited"}
    a.shell("rm -r Tax"), a.once()
    assert "Tax/2026" not in on_grid()


def test_a_disk_that_two_devices_take_turns_with_is_merged_only_once(a, b, on_grid, backup):
    b.top = a.top
    b.once(), a.shell("rm letter"), a.once(), a.shell("rm notes"), b.once()
    assert on_grid().keys() == FILES.keys() - {"letter", "notes"}


@pytest.mark.parametrize("is_record_first", [False, True])
def test_a_folder_that_is_moved_slowly_keeps_its_files_and_they_their_caps(a, root, on_grid, tmp_path, is_record_first):
    a.write(FILES | {"draft": b"draft"}), a.once(), a.shell("rm draft"), a.once()
    caps, new = {path: (root / path).entry().cap for path in FILES}, tmp_path / "disk"
    for name in ["letter", "Photos"]:
        if is_record_first and not new.exists():
            shutil.copytree(a / ".tenfold-sync", new / ".tenfold-sync")
        new.mkdir(exist_ok=True), shutil.move(a / name, new), a.once()
    assert on_grid().keys() == {"Tax/2026", "notes"}
    shutil.copytree(a.top, new, dirs_exist_ok=True, ignore=lambda *_: [".tenfold-sync"] * is_record_first)
    shutil.rmtree(a.top)
    a.top = new
    a.once()
    assert a.files() == on_grid() == FILES and caps == {path: (root / path).entry().cap for path in FILES}


GIT = "git -c user.name=Robin -c user.email=robin@example.org"


@pytest.fixture
def repository(a):
    """On the branch `main`, which has no file in common with `pages` or `bare`."""
    a.shell(f"git init -q -b bare --template= && {GIT} commit -q --allow-empty -m bare")
    for branch, files in ("pages", {"index.html": b"index"}), ("main", FILES):
        a.shell(f"git switch -q --orphan {branch}"), a.write(files), a.shell(f"git add . && {GIT} commit -qm text")
    a.once()


def visible(files):
    return {path for path in files if not path.startswith(".")}


@pytest.mark.parametrize(
    ("command", "after"),
    [
        ("git switch -q pages", {"index.html"}),
        ("git switch -q pages && sleep 0.1 && touch new", {"index.html", "new"}),
        ("git switch -q bare", set()),
    ],
)
def test_switching_to_a_branch_with_other_files_is_no_emptying(a, on_grid, repository, command, after):
    a.shell(command), a.once(), a.once()
    assert visible(a.files()) == visible(on_grid()) == after
    a.shell("git switch -q main")


def test_a_repository_whose_files_are_all_deleted_is_filled_again(a, on_grid, repository):
    a.shell("rm -r *"), a.once()
    assert visible(a.files()) == visible(on_grid()) == FILES.keys() and os.listdir(a / "Photos")
