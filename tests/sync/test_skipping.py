"""`--skip` leaves a directory off one device. Neither it nor the way back deletes anything on the grid."""

import pytest

from tests.live_grid import tenfold as run
from tests.live_grid import wait_for

TREE = {"photos/2026/a.jpg": b"a", "photos/b.jpg": b"b", "photos/c.jpg": b"c", "notes": b"notes"}
REST = {"notes": b"notes"}


def test_it_is_not_fetched_until_it_is_unskipped_and_other_devices_go_on(a, b, on_grid):
    a.write(TREE), a.once(), b.once("--skip", "photos/")
    a.write(new := {"photos/new.jpg": b"new"}), a.once(), b.once()
    assert b.files() == REST and on_grid() == TREE | new and not (b / "photos").exists()
    assert "--unskip" in b.status()["left_out"]["photos"] and b.status()["state"] == "synced"
    b.once("--unskip", b / "photos")
    assert b.files() == on_grid() == TREE | new


def test_one_that_was_synced_sends_its_work_but_no_deletion_and_then_leaves_the_device(a, root, on_grid):
    a.write(TREE), a.once()
    a.write(work := {"photos/b.jpg": b"edited", "photos/new/d.jpg": b"d"}), a.shell("rm photos/c.jpg")
    a.once("--skip", "photos")
    assert not (a / "photos").exists() and on_grid() == TREE | work
    a.once("--unskip", "photos")
    assert a.files() == on_grid() == TREE | work and not root.trash()


def test_what_the_grid_lacks_stays_on_the_device(a, root, on_grid):
    a.write(TREE | {"photos/2026/draft.tmp": b"only here"}), a.once(), a.once("--skip", "photos")
    a.write(later := {"photos/later.jpg": b"later"}), a.once()
    assert a.files() == REST | later | {"photos/2026/draft.tmp": b"only here"} and on_grid() == TREE
    a.once("--unskip", "photos")
    assert on_grid() == TREE | later and not root.trash()


def test_an_edit_that_cannot_be_sent_is_not_evicted(a, b, root):
    a.write(TREE), a.once()
    b.cap = str(root.cap().read_cap())
    b.once(), b.write({"photos/b.jpg": b"only here"}), b.once("--skip", "photos", code=4)
    assert b.files()["photos/b.jpg"] == b"only here"


@pytest.mark.parametrize(("skipped", "removed"), [("photos", "photos"), ("photos/2026", "photos")])
@pytest.mark.parametrize("is_removed_first", [False, True])
def test_removing_it_or_a_directory_above_leaves_it_on_the_grid(a, on_grid, skipped, removed, is_removed_first):
    a.write(TREE), a.once(), a.once(*["--skip", skipped] * (not is_removed_first))
    a.shell(f"rm -rf {removed}"), a.once("--skip", skipped), a.once("--unskip", skipped)
    assert a.files() == on_grid() == REST | {path: TREE[path] for path in TREE if path.startswith(skipped)}


@pytest.mark.parametrize(
    ("old", "new", "then"), [("photos", "pictures", "pictures/2026"), ("photos/2026", "archive", "archive")]
)
def test_it_stays_skipped_under_another_name(a, b, root, on_grid, old, new, then):
    a.write(TREE), a.once(), b.once("--skip", "photos/2026")
    (root / old).rename(root / new), b.once(), b.once()
    assert sorted(b.files().values()) == [b"b", b"c", b"notes"]
    b.once("--unskip", then)
    assert b.files() == on_grid()


def test_a_running_folder_takes_both_up(a, on_grid):
    a.write(TREE), a.start(), a.wait_until_synced(len(TREE))
    run("sync", a.cap, a.top, "--skip", "photos", "--home", a.home), a.wait_until_it_has(REST)
    run("sync", a.cap, a.top, "--unskip", "photos", "--home", a.home), a.wait_until_it_has(TREE)
    assert on_grid() == TREE


@pytest.mark.parametrize("path", ["", "..", "/etc", "notes", ".tenfold-sync"])
def test_only_a_directory_in_the_folder_can_be_skipped(a, path):
    a.write(REST)
    assert "is not a directory" in a.once("--skip", path, code=2)


@pytest.mark.parametrize("where", ["in the folder", "on the grid"])
def test_its_work_is_sent_though_a_directory_above_has_been_renamed(a, root, on_grid, where):
    a.write(TREE), a.once(), a.write({"photos/2026/a.jpg": b"edited"})
    a.shell("mv photos pictures") if where == "in the folder" else (root / "photos").rename(root / "pictures")
    a.once("--skip", "photos/2026")
    assert on_grid()["pictures/2026/a.jpg"] == b"edited" and not (a / "pictures/2026").exists()


def test_what_was_put_there_later_stays_out_when_it_is_renamed_on_the_grid(a, root, on_grid):
    a.write(TREE), a.once(), a.once("--skip", "photos"), a.write(later := {"photos/later.jpg": b"later"}), a.once()
    (root / "photos").rename(root / "pictures"), a.once(), a.once()
    assert a.files() == REST | later and b"later" not in on_grid().values()
    a.once("--unskip", "photos")
    assert a.files() == REST | later and later.items() <= on_grid().items()


def test_a_save_by_an_editor_that_was_open_when_it_was_skipped_is_named_and_can_be_sent(a, on_grid):
    a.write(TREE | {"photos/2026/.~lock.a.jpg#": b"lock"}), a.once()
    a.start("--skip", "photos"), a.wait_until_synced(len(REST))
    a.write({"photos/2026/a.jpg": b"a day's work"})
    wait_for(lambda: "photos/2026/a.jpg" in a.status()["kept_out"].get("photos", ""))
    run("sync", "--release", a / "photos"), a.wait_until_synced(len(TREE) + 1)
    assert b"a day's work" in on_grid().values()


def test_a_file_that_an_editor_holds_open_leaves_only_once_its_last_write_is_saved(a, on_grid):
    a.write(TREE), a.once()
    with (a / "photos/2026/a.jpg").open("r+b", buffering=0) as editor:
        a.start("--skip", "photos")
        wait_for(lambda: a.files().keys() == {*REST, "photos/2026/a.jpg"})
        editor.write(b"a day's work")
    a.wait_until_it_has(REST)
    assert on_grid() == TREE | {"photos/2026/a.jpg": b"a day's work"}


def test_a_file_in_it_that_was_kept_out_is_still_named(a):
    a.write(TREE | {".tenfoldignore": b"log", "log": b"log"}), a.once()
    a.shell("rm log"), a.write({"photos/chapter": b"a day's work"}), a.once(), a.once("--skip", "photos")
    assert "photos/chapter" in a.status()["kept_out"].get("photos", "")


def test_it_keeps_its_path_when_a_copy_replaces_the_directory_above(a, on_grid):
    a.write(TREE), a.once(), a.once("--skip", "photos/2026")
    a.shell("cp -a photos ../copy && rm -r photos && mv ../copy photos"), a.once()
    assert on_grid() == TREE
