"""What a folder removes or replaces for the grid's sake goes to its bin, unless the grid can give it back."""

import os
import shutil
import time
from types import SimpleNamespace

import pytest

import tenfold
from tenfold.frontends.sync.acting import binning, following
from tenfold.frontends.sync.disk import bin as bins
from tenfold.frontends.sync.disk import folder
from tenfold.frontends.sync.disk.replaced import Replaced
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for

FILES = {"d/e/photo": b"photo", "letter": b"letter", "other": b"other"}


@pytest.fixture
def synced(a):
    a.write(FILES), a.once()


def test_files_that_were_deleted_for_good_go_to_the_bin_and_the_status_says_so(a, root, synced):
    (root / "d").remove(recursive=True, final=True), (root / "letter").remove(final=True)
    said = a.once()
    assert a.files().keys() == {"other"} and a.binned() == {"d/e/photo": [b"photo"], "letter": [b"letter"]}
    assert str(a / ".tenfold-sync/bin") in said and "8 days" in said and "/d/e/photo" in said
    assert (a.status()["bin"]["files"], a.status()["bin"]["size_bytes"]) == (2, 11)
    assert "/letter" in run("sync", "--status", a.top).text


def test_a_file_goes_to_the_bin_if_the_trash_was_emptied_before_the_folder_looked(a, live, root, synced):
    (root / "letter").remove(), live.cli("trash", "empty", a.cap), a.once()
    assert a.binned() == {"letter": [b"letter"]}


def test_a_namesake_does_not_stand_for_a_file_that_was_deleted_for_good(a, root, synced):
    (root / "letter").put(b"second"), (root / "letter").remove(final=True), (root / "letter").create(b"another")
    a.once()
    assert a.files()["letter"] == b"another" and a.binned() == {"letter": [b"letter"]}


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_file_that_was_moved_away_goes_to_the_bin_unless_a_shares_trash_has_the_original(b, root, synced, is_shared):
    b.cap = str((root / "d").cap()) if is_shared else f"{b.cap}/d"
    b.once(), (root / "d/e/photo").rename(root / "private"), b.once()
    assert not b.files() and b.binned() == ({} if is_shared else {"e/photo": [b"photo"]})
    if is_shared:
        run("trash", "restore", f"{b.cap}/e/photo", "--home", b.home), b.once()
        assert b.files() == {"e/photo": b"photo"}


@pytest.mark.parametrize("how", ["whole", "from the bottom up", "after an edit", "for a namesake"])
def test_what_a_trash_has_takes_no_room_in_the_bin(a, root, synced, how):
    if how == "from the bottom up":
        (root / "d/e/photo").remove(), (root / "d/e").remove()
    elif how == "after an edit":
        (root / "d/e/photo").put(b"edited")
    (root / "d").remove(recursive=True), (root / "letter").remove()
    if how == "for a namesake":
        (root / "letter").create(b"another")
    assert not a.once() and not a.binned()
    assert a.files() == {"other": b"other"} | ({"letter": b"another"} if how == "for a namesake" else {})


@pytest.mark.parametrize("how", ["put", "renamed over"])
def test_what_history_has_takes_no_room_in_the_bin(a, live, root, synced, how):
    for content in b"second", b"third", b"fourth":
        (root / ("letter" if how == "put" else "new")).put(content)
        if how != "put":
            live.cli("mv", "-f", f"{a.cap}/new", f"{a.cap}/letter")
        a.once()
        assert a.files()["letter"] == content and not a.binned()


def test_each_replaced_version_that_history_has_lost_goes_to_the_bin(a, live, root, synced):
    for content in b"second", b"third":
        (root / "letter").put(content), live.cli("history", f"{a.cap}/letter", "--forget"), a.once()
    assert a.files()["letter"] == b"third" and a.binned() == {"letter": [b"letter", b"second"]}


def test_a_read_cap_opens_neither_trash_nor_history_so_its_folder_bins_all_but_what_only_grew(b, root, synced):
    b.cap = str(root.read_cap())
    b.once(), (root / "letter").put(b"second"), (root / "other").put(b"other, and more"), (root / "d/e/photo").remove()
    b.once()
    assert b.binned() == {"d/e/photo": [b"photo"], "letter": [b"letter"]}


async def test_a_version_goes_to_the_bin_if_the_grid_does_not_say_whether_it_has_it(a, root, synced, monkeypatch):
    async def fail(*_):
        raise tenfold.UnavailableError("too few servers answered")

    monkeypatch.setattr(following, "_is_listed", fail)
    (root / "letter").put(b"second")
    await a.once_in_process()
    assert a.files()["letter"] == b"second" and a.binned() == {"letter": [b"letter"]}


async def test_a_last_copy_reaches_the_bin_although_the_process_ends_just_after_removing_it(
    a, root, synced, monkeypatch
):
    async def nothing(_):
        return []

    monkeypatch.setattr(Replaced, "clear", nothing)
    (root / "letter").remove(final=True)
    await a.once_in_process()
    assert "letter" not in a.files() and not a.binned()
    a.once()
    assert a.binned() == {"letter": [b"letter"]}


async def test_a_last_copy_reaches_the_bin_once_where_nothing_tells_whether_it_is_open(a, root, synced, monkeypatch):
    monkeypatch.setattr(folder, "is_open_for_writing", lambda _: None)
    (root / "letter").remove(final=True)
    await a.once_in_process(), await a.once_in_process()
    assert a.binned() == {"letter": [b"letter"]} and len(os.listdir(a / ".tenfold-sync/replaced")) == 1


def test_taking_a_directory_off_the_device_fills_no_bin(a, synced):
    a.once("--skip", "d")
    assert "d/e/photo" not in a.files() and not a.binned()


def test_a_running_folder_reports_its_bin_until_the_member_takes_the_file_back(a, live, on_grid, synced):
    a.start(), a.wait_until_synced(3), live.cli("rm", "--final", f"{a.cap}/letter")
    wait_for(lambda: "cannot give back" in a.said)
    a.shell("mv .tenfold-sync/bin/*/letter .")
    wait_for(lambda: on_grid() == FILES and not a.status()["bin"]["files"])


def spare_copies(device):
    return sorted(file.read_bytes() for file in (device / ".tenfold-sync/spare").glob("*"))


@pytest.fixture
def trashed(a, root, synced):
    (root / "d").remove(recursive=True), (root / "letter").remove(), a.once()
    assert a.files().keys() == {"other"} and not a.binned() and spare_copies(a) == [b"letter", b"photo"]


def test_a_file_goes_to_the_bin_if_its_trash_is_emptied_after_the_folder_has_removed_it(a, live, trashed):
    a.once()
    assert not a.binned()
    live.cli("trash", "empty", a.cap)
    assert "/letter" in a.once()
    assert a.binned() == {"d/e/photo": [b"photo"], "letter": [b"letter"]} and not spare_copies(a)


def test_a_running_folder_bins_what_an_emptied_trash_had(a, live, trashed):
    live.cli("trash", "empty", a.cap), a.start()
    wait_for(lambda: a.binned().keys() == {"d/e/photo", "letter"})


async def test_the_spare_copy_of_what_a_trash_has_is_erased_after_a_week(a, trashed, monkeypatch):
    monkeypatch.setattr(binning, "HIDDEN_S", -1)
    await a.once_in_process()
    assert not spare_copies(a) and not a.binned()


async def test_a_week_old_spare_copy_goes_to_the_bin_if_its_trash_has_been_emptied(a, live, trashed, monkeypatch):
    monkeypatch.setattr(binning, "HIDDEN_S", -1), live.cli("trash", "empty", a.cap)
    await a.once_in_process()
    assert a.binned() == {"d/e/photo": [b"photo"], "letter": [b"letter"]}


def test_a_spare_copy_whose_note_is_lost_goes_to_the_bin(a, trashed):
    a.write({".tenfold-sync/spare/0123": b"unknown"}), a.once()
    assert a.binned() == {"recovered": [b"unknown"]}


def shrink_disk(monkeypatch, device, total):
    """Only old copies take room on it."""

    def usage(_):
        files = (file for place in ("bin", "spare") for file in (device / ".tenfold-sync" / place).rglob("*"))
        return SimpleNamespace(total=total, free=total - sum(file.stat().st_size for file in files if file.is_file()))

    monkeypatch.setattr(shutil, "disk_usage", usage)


async def test_on_a_full_disk_a_spare_copy_goes_only_if_the_trash_still_has_it(a, root, trashed, monkeypatch):
    (root / "letter").restore(), (root / "letter").remove(final=True), shrink_disk(monkeypatch, a, 11)
    await a.once_in_process()
    assert a.binned() == {"letter": [b"letter"]} and not spare_copies(a)


async def test_a_spare_copy_stays_while_the_grid_does_not_say_whether_it_has_it(a, trashed, monkeypatch):
    async def fail(*_):
        raise tenfold.UnavailableError("too few servers answered")

    monkeypatch.setattr(binning, "has_version", fail), shrink_disk(monkeypatch, a, 11)
    await a.once_in_process()
    assert spare_copies(a) == [b"letter", b"photo"]


async def test_no_spare_copy_gives_way_to_a_file_that_cannot_fit_anyway(a, root, trashed, monkeypatch):
    (root / "film").put(bytes(2000)), shrink_disk(monkeypatch, a, 1000)
    assert "film" in (await a.once_in_process()).problems and spare_copies(a) == [b"letter", b"photo"]


def drafts(count):
    return [bytes([number]) * 10_000 for number in range(count)]


@pytest.mark.parametrize(("free_part", "disk_bytes", "kept"), [(binning.FREE_PART, 245_000, 2), (1000, 45_000, 4)])
async def test_a_readers_bin_gives_up_the_versions_that_history_has(b, root, monkeypatch, free_part, disk_bytes, kept):
    """To keep to its part of the disk, or else for a fetch."""
    b.cap, texts = str(root.read_cap()), drafts(7)
    monkeypatch.setattr(binning, "FREE_PART", free_part), shrink_disk(monkeypatch, b, disk_bytes)
    for text in texts:
        (root / "model").put(text)
        assert not (await b.once_in_process()).problems and b.files() == {"model": text}
    assert sorted(b.binned()["model"]) == texts[-kept - 1 : -1]


async def test_a_bin_that_fills_the_disk_with_last_copies_keeps_them_and_is_named(b, live, root, monkeypatch):
    b.cap, texts = str(root.read_cap()), drafts(5)
    shrink_disk(monkeypatch, b, 35_000)
    for text in texts:
        (root / "model").put(text), live.cli("history", f"{root.cap()}/model", "--forget")
        status = await b.once_in_process()
    assert sorted(b.binned()["model"]) == texts[:3] and str(b / ".tenfold-sync/bin") in status.problems["model"]


def take(bin, path, content, **options):
    (file := bin.place.parent / "file").parent.mkdir(exist_ok=True)
    file.write_bytes(content), bin.take(file, path, **options)


def test_the_bin_keeps_a_file_for_eight_days_and_not_much_longer(tmp_path, monkeypatch):
    take(bins.Bin(tmp_path), "d/f", b"last", was_replaced=False)
    (bins.bin_of(tmp_path) / "mine").mkdir()
    began_s = time.time()
    for hours, files in (8 * 24, 1), (8 * 24 + 3, 0):
        monkeypatch.setattr(time, "time", lambda hours=hours: began_s + hours * 3600)
        (bin := bins.Bin(tmp_path)).tidy()
        assert bin.contents.files == files and (bin.place / "mine").exists()


@pytest.fixture
def one_hour(monkeypatch):
    monkeypatch.setattr(bins, "_HOUR", time.strftime(bins._HOUR))


def test_files_and_directories_of_one_name_all_fit_in_the_bin(tmp_path, one_hour):
    bin, paths = bins.Bin(tmp_path), ["x", "x/y/z", "x/y", "x", "n" * 255, "n" * 255]
    for path in paths:
        take(bin, path, b"last", was_replaced=False)
    assert bin.contents.files == bins.count_binned(tmp_path).files == len(paths)


@pytest.mark.parametrize("was_replaced", [False, True])
def test_of_a_large_file_that_is_replaced_all_the_time_the_first_and_the_latest_stay(
    tmp_path, monkeypatch, one_hour, was_replaced
):
    monkeypatch.setattr(bins, "MOST_VERSIONS_BYTES", 3)
    bin = bins.Bin(tmp_path)
    for number in range(6):
        take(bin, "db", b"%d" % number, was_replaced=was_replaced)
    kept = b"".join(sorted(file.read_bytes() for file in bin.place.glob("*/db")))
    assert kept == (b"015" if was_replaced else b"012345") and bin.contents.files == len(kept)
