"""What a folder moves out of a share gets fresh keys, and no work is called synced that would land in a trash."""

import os

import pytest

import tenfold
from tenfold.frontends.app.needs import needs_of
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.reporting.status import read_status
from tests.cluster.test_resuming import Uploader
from tests.live_grid import tenfold as run
from tests.sync.test_races import Killed

FILES = {"team/pay/wages": b"wages", "team/pay/deep/bonus": b"bonus", "team/plan": b"plan", "notes": b"notes"}
MOVED = {path.removeprefix("team/") if "pay" in path else path: content for path, content in FILES.items()}


@pytest.fixture
def team(a, root):
    """The cap of a shared directory."""
    a.write(FILES), os.utime(a / "team/pay/wages", (10**9, 10**9)), (a / "team/pay/wages").chmod(0o755), a.once()
    return str((root / "team").cap())


def test_the_members_other_device_follows_with_times_and_modes_and_bins_nothing(a, b, on_grid, team):
    b.once(), a.shell("mv team/pay ."), a.once(), a.once(), b.once()
    assert a.files() == b.files() == on_grid() == MOVED and not a.binned() and not b.binned()
    assert {((found := (one / "pay/wages").stat()).st_mtime, found.st_mode & 0o100) for one in (a, b)} == {(1e9, 0o100)}
    assert found.st_size == 5


@pytest.mark.parametrize("has_edit", [False, True])
def test_a_colleagues_folder_loses_it_but_for_an_unsent_edit(a, b, on_grid, team, has_edit):
    b.cap, edit = team, {"pay/wages": b"theirs"} if has_edit else {}
    b.once(), b.write(edit), a.shell("mv team/pay ."), a.once(), a.write({"pay/wages": b"secret"}), a.once(), b.once()
    assert b.files() == {"plan": b"plan"} | edit
    assert on_grid() == MOVED | {"pay/wages": b"secret"} | {f"team/{path}": text for path, text in edit.items()}


@pytest.mark.parametrize("then", ["true", "printf secret > pay/wages", "rm pay/wages"])
async def test_a_move_that_is_cut_off_before_it_is_recorded_loses_and_leaks_nothing(a, root, on_grid, team, then):
    def die(*_):
        raise Killed

    kept = (root / "team/pay/wages").open()
    a.shell("mv team/pay .")
    with pytest.MonkeyPatch.context() as patches, pytest.raises(Killed):
        patches.setattr(Record, "move", die)
        await a.once_in_process()
    a.shell(then)
    files = a.files()
    a.once()
    assert a.files() == on_grid() == files and kept.read() == b"wages"


def test_while_the_quota_has_no_room_for_the_copy_no_edit_reaches_the_share(a, live, tmp_path):
    member, film = Uploader(live, tmp_path, quota="10 MB"), os.urandom(6_000_000)
    member("alias", "create", "work")
    a.home, a.cap = member.home, "work:"
    a.write({"team/film": film, "notes": b"notes"}), a.once(), member("cap", "read", "work:team")
    a.shell("mv team/film . && echo secret >> film"), a.once(code=4)
    assert member("get", "work:team/film").stdout == film and "quota" in a.status()["hindrances"].values()
    a.shell("mv film team/"), a.once()


def test_a_skipped_directory_stays_off_when_the_one_above_it_leaves_a_share(a, on_grid, team):
    a.once("--skip", "team/pay/deep"), a.shell("mv team/pay ."), a.once(), a.once()
    assert on_grid() == MOVED and "pay/deep/bonus" not in a.files()


@pytest.mark.parametrize("answer", ["rename", "restore"])
@pytest.mark.parametrize("how", ["removed", "moved out of its share"])
def test_an_edit_of_a_linked_file_in_its_owners_trash_waits_for_an_answer(a, live, on_grid, how, answer):
    with tenfold.connect_blocking(live.home) as grid:
        (shared := grid.path(grid.create(directory=True).cap) / "shared").mkdir(), shared.cap()
        (sums := shared / "sums").create(b"sums")
        run("ln", sums.cap(), f"{a.cap}/sums", "--home", a.home), a.once()
        sums.remove() if how == "removed" else sums.rename(shared.parent / "private")
        a.write({"sums": b"mine"}), a.once(code=4)
        assert [need.title for need in needs_of(a.top, read_status(a.top))] == ["“sums” has been deleted by its owner"]
        a.shell("mv sums mine") if answer == "rename" else sums.restore()
        a.once()
        assert on_grid() == {"mine" if answer == "rename" else "sums": b"mine"}
