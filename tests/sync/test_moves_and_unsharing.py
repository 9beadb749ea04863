"""A change that was cut off, and a directory that then gets fresh keys."""

import pytest

from tenfold.client.api.file import File
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_races import Killed, planned


def die(*arguments):
    raise Killed


@pytest.mark.parametrize("is_unshared", [False, True])
async def test_a_file_whose_rename_was_cut_off_stays_deleted(a, root, on_grid, monkeypatch, is_unshared):
    (root / "team").mkdir()
    a.cap += "/team"
    a.write({"f": b"f", "other": b"other"}), a.once()
    a.shell("mv f g")
    async with planned(a, Do.MOVE_REMOTE):
        monkeypatch.setattr(Record, "move", die)
    if is_unshared:
        (root / "team").unshare()
    a.shell("rm g"), a.once()
    assert a.files().keys() == {"other"} and on_grid().keys() == {"team/other"}


@pytest.mark.parametrize("is_unshared", [False, True])
async def test_a_save_that_was_cut_off_before_it_arrived_makes_no_conflict(a, root, monkeypatch, is_unshared):
    (root / "team").mkdir()
    a.cap += "/team"
    a.write({"f": b"first"}), a.once()
    a.write({"f": b"second"})
    with monkeypatch.context() as patch:
        async with planned(a, Do.SEND):
            patch.setattr(File, "replace", lambda *arguments, **options: die())
    if is_unshared:
        (root / "team").unshare()
    a.once()
    assert a.files() == {"f": b"second"}
