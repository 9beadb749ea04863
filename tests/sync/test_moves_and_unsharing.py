"""A move that has reached the grid but not the record, and a directory that then gets fresh keys."""

import pytest

from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_races import Killed, planned

KNOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the folder knows its own move by an identity that unsharing changes"
)


def die(*arguments):
    raise Killed


@pytest.mark.parametrize("is_unshared", [False, pytest.param(True, marks=KNOWN)])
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
