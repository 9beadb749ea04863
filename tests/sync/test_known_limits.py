"""What a synced folder still gets wrong. The README lists each of these."""

import pytest

from tenfold.client.api.file import File
from tenfold.frontends.sync.planner import Do
from tests.sync.test_left_out import LIST, SECRET
from tests.sync.test_races import planned


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("servers cannot make a save depend on the file's names")
async def test_a_move_out_after_the_last_check_stops_the_save(a, root, monkeypatch):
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


@known("what is inside a left-out directory is not noted")
def test_a_file_that_is_moved_out_of_a_left_out_directory_stays_out(a, on_grid):
    a.write({LIST: b"/private", "private/diary": SECRET})
    a.once()
    (a / "private/diary").rename(a / "diary")
    a.once()
    assert SECRET not in on_grid().values()
