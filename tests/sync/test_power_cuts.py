"""The record never says more than the disk would show after a power cut."""

import os
import shutil
from contextlib import closing

import pytest

from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_races import Killed, planned

FILES = {"d/f": b"old", "e/g": b"g", "other": b"other"}


@pytest.fixture
def on_disk_when_recorded(a, monkeypatch):
    """By path, the inodes that had been synced when its agreement was last changed."""
    synced, found, fsync, write = set(), {}, os.fsync, Record._write

    def noting_fsync(descriptor):
        fsync(descriptor)
        synced.add(os.fstat(descriptor).st_ino)

    def noting_write(record, nodes, attempts):
        for path in nodes:
            found.setdefault(path, []).append(set(synced))
        write(record, nodes, attempts)

    a.write(FILES)
    a.once()
    monkeypatch.setattr(os, "fsync", noting_fsync)
    monkeypatch.setattr(Record, "_write", noting_write)
    return found


@pytest.mark.parametrize(
    ("here", "there", "path", "needed"),
    [
        ("printf same > d/new", lambda root: (root / "d/new").create(b"same"), "d/new", ["d/new", "d"]),
        ("printf old > d/t && mv d/t d/f", None, "d/f", ["d/f", "d"]),
        ("printf new > d/t && mv d/t d/f", None, "d/f", ["d/f", "d"]),
        ("printf new > d/new", None, "d/new", ["d/new", "d"]),
        ("mkdir d/new", None, "d/new", ["d"]),
        ("mv d/f e/f", None, "e/f", ["d", "e"]),
        ("chmod +x d/f", None, "d/f", ["d/f"]),
        ("true", lambda root: (root / "d/f").set_attributes(mode=0o755), "d/f", ["d/f"]),
        ("true", lambda root: (root / "d/f").rename(root / "e/f"), "e/f", ["d", "e"]),
    ],
)
async def test_a_change_is_on_disk_before_it_is_recorded(a, root, on_disk_when_recorded, here, there, path, needed):
    a.shell(here)
    if there:
        there(root)
    await a.once_in_process()
    assert {(a / at).stat().st_ino for at in needed} <= on_disk_when_recorded[path][0]


@pytest.mark.parametrize("whose", ["mine", "a colleague's"])
async def test_a_deletion_is_on_disk_before_the_file_is_forgotten(a, root, on_disk_when_recorded, whose):
    (a / "d/f").unlink() if whose == "mine" else (root / "d/f").remove()
    await a.once_in_process()
    assert (a / "d").stat().st_ino in on_disk_when_recorded["d/f"][-1]


def test_a_replaced_file_whose_note_was_lost_is_not_taken_for_new_work(a, root, on_grid):
    a.write(FILES)
    a.once()
    (root / "d/f").remove()
    (local := LocalTree(a.top, {})).scan([""])
    with closing(Folder(a.top, a.home)) as folder:
        before = set(folder.record.notes)
        folder.replace(str(a / "d/f"), local.nodes["d/f"])
        for key in folder.record.notes.keys() - before:
            folder.record.note(key, None)
    a.once()
    assert a.files() == on_grid() == {"e/g": b"g", "other": b"other"}


async def test_a_file_that_is_deleted_after_a_power_cut_during_its_save_stays_deleted(a, on_grid, tmp_path):
    def cut(*arguments):
        shutil.copy(a / ".tenfold-sync/synced.db", tmp_path / "on disk")  # Its log has not been synced.
        raise Killed

    a.write({"f": b"old", "other": b"other"})
    a.once()
    a.write({"f": b"new"})
    async with planned(a, Do.SEND) as folder:
        folder.record.put = cut
    shutil.copy(tmp_path / "on disk", a / ".tenfold-sync/synced.db")
    (a / "f").unlink()
    a.once()
    assert on_grid() == {"other": b"other"}
