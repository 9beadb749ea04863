"""The limits that the manual of the synced folder lists."""

from tenfold.client.api.file import File
from tenfold.frontends.sync.planning.planner import Do
from tests.sync.test_left_out import LIST, SECRET
from tests.sync.test_races import planned


async def test_a_save_follows_a_file_that_is_moved_out_after_the_last_check(a, root, monkeypatch):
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
    assert (root / "private").open().read() == b"mine"


def test_a_left_out_file_that_gets_new_lines_and_a_new_name_while_stopped_is_sent(a, on_grid):
    a.write({LIST: b".env", ".env": SECRET})
    a.once()
    a.shell("sed -i s/secret/another/ .env && mv .env settings")
    a.once()
    assert "settings" in on_grid()


def test_a_file_that_is_moved_to_a_left_out_directory_renamed_and_saved_at_once_is_trashed(a, root, on_grid):
    a.write({"f": b"f", "other": b"other"})
    a.once()
    a.shell("mkdir old.tmp && mv f old.tmp/g && sed -i s/f/F/ old.tmp/g")
    a.once(code=None)
    assert "f" not in on_grid() and [one.path for one in root.trash()] == ["f"]
