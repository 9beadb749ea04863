"""Which disks `server join` puts the log on."""

import os
from pathlib import Path

import pytest

from tenfold.config import flash


def drive(root, name, *, removable=0, rotational=0, is_virtual=False):
    (folder := root / name / "queue").mkdir(parents=True)
    (folder / "rotational").write_text(f"{rotational}\n")
    (root / name / "removable").write_text(f"{removable}\n")
    if not is_virtual:
        (root / name / "device").mkdir()
    return root / name


SSD, HARD = ({"name": "nvme0n1"}, 0.0005), ({"name": "sdb", "rotational": 1}, 0.008)


@pytest.mark.parametrize(
    ("keys", "data", "is_chosen"),
    [
        (SSD, HARD, True),
        (SSD, ({"name": "sdb", "rotational": 1}, 0.0005), True),
        (SSD, ({"name": "sdb"}, 0.008), True),
        (SSD, ({"name": "loop0", "is_virtual": True}, 0.0005), True),
        (SSD, None, True),
        (SSD, ({"name": "sdb"}, 0.0005), False),
        (({"name": "sda"}, 0.008), HARD, False),
        (({"name": "mmcblk0"}, 0.0005), HARD, False),
        (({"name": "sda", "removable": 1}, 0.0005), HARD, False),
        (None, HARD, False),
    ],
)
def test_the_log_goes_only_on_lasting_flash_beside_a_slower_disk(tmp_path, monkeypatch, keys, data, is_chosen):
    folders = {tmp_path / "keys": keys, tmp_path / "data": data}
    drives = {folder: {drive(folder, **kind[0])} if kind else set() for folder, kind in folders.items()}
    for folder in folders:
        folder.mkdir(exist_ok=True)
    monkeypatch.setattr(flash, "drives_under", drives.get)
    monkeypatch.setattr(flash, "sync_s", lambda folder: folders[folder][1])
    assert flash.suits_log(tmp_path / "keys/new", tmp_path / "data/new") is is_chosen


def test_two_folders_on_one_drive_keep_the_log_with_the_data(tmp_path):
    assert not flash.suits_log(tmp_path / "keys", tmp_path / "data")


def test_a_card_is_found_under_a_partition_and_the_device_mapper(tmp_path, monkeypatch):
    card, mapped = drive(tmp_path, "mmcblk0"), drive(tmp_path, "dm-0")
    (card / "mmcblk0p2").mkdir()
    (card / "mmcblk0p2/partition").write_text("2\n")
    (mapped / "slaves").mkdir()
    (mapped / "slaves/mmcblk0p2").symlink_to(card / "mmcblk0p2")
    (tmp_path / "253:0").symlink_to(mapped)

    class Folder:
        def stat(self):
            return os.stat_result((0, 0, os.makedev(253, 0), *[0] * 7))

    monkeypatch.setattr(flash, "_DEVICES", tmp_path)
    assert flash.drives_under(Folder()) == {card}


def test_a_folder_in_memory_has_no_drive():
    assert flash.drives_under(Path("/proc")) == set()


def test_timing_syncs_leaves_nothing_behind(tmp_path):
    assert flash.sync_s(tmp_path) > 0
    assert not any(tmp_path.iterdir())
