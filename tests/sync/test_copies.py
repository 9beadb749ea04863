"""The record is believed only if it is this folder's own, and describes this directory."""

import itertools
import os
import shutil
import signal
from contextlib import closing

import pytest

from tenfold import Kind
from tenfold.client.directory.unshare import ancestry
from tenfold.format.caps import WriteCap
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.memory.copies import MissingError, RestoredError
from tenfold.frontends.sync.memory.record import Record
from tenfold.frontends.sync.planning.planner import Do, is_revived
from tenfold.frontends.sync.trees import Local, Remote, Synced
from tests.live_grid import wait_for
from tests.sync.test_races import Killed, planned

OLD = {"plan": b"Monday's", "other": b"other"}
NEW = OLD | {"plan": b"a colleague's week of work", "new": b"new"}


def restore(backup, top, how):
    """Over what is there. Like rsync, it leaves the lock file alone, since that never changes."""
    for place in sorted(backup.rglob("*")):
        target = top / place.relative_to(backup)
        if place.is_file() and place.name != "lock":
            if how == "by renaming":
                target.unlink(missing_ok=True)
            shutil.copy2(place, target)


@pytest.fixture
def backup(a, root, tmp_path):
    """It is taken before a colleague's changes."""
    a.write(OLD)
    a.once()
    shutil.copytree(a.top, tmp_path / "backup")
    (root / "plan").put(NEW["plan"]), (root / "new").create(NEW["new"])
    return tmp_path / "backup"


@pytest.mark.parametrize("how", ["elsewhere", "by renaming", "in place"])
def test_files_that_were_backed_up_before_the_record_overwrite_and_delete_nothing(a, root, on_grid, backup, how):
    (root / "other").set_attributes(mode=0o755)
    a.once()
    shutil.copytree(a / ".tenfold-sync", backup / ".tenfold-sync", dirs_exist_ok=True)
    a.write({"later": b"later"})
    a.once()
    if how == "elsewhere":
        a.top = backup
    else:
        (a / "new").unlink()
        restore(backup, a.top, how)
    a.once()
    assert NEW.items() <= on_grid().items() and OLD["plan"] in on_grid().values()
    assert (root / "other").entry().mode & 0o100


@pytest.mark.parametrize("how", ["by renaming", "in place"])
def test_a_restore_under_a_running_folder_overwrites_and_deletes_nothing(a, on_grid, backup, how):
    a.start()
    a.wait_until_it_has(NEW)
    wait_for(lambda: a.status().get("state") == "synced")
    a.process.send_signal(signal.SIGSTOP)
    (a / "new").unlink()
    restore(backup, a.top, how)
    a.process.send_signal(signal.SIGCONT)
    a.wait_until_it_has(NEW)
    assert on_grid() == NEW


async def test_files_that_are_restored_after_the_record_are_no_edits(a, backup):
    a.once()
    shutil.rmtree(backup), shutil.copytree(a.top, backup)
    with closing(Folder(backup, a.home)) as folder:
        local = LocalTree(backup, folder.record.synced)
        local.scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        assert folder.record.synced.keys() == {"", *NEW}
        (backup / "plan").write_bytes(OLD["plan"]), os.utime(backup / "plan", (10**9, 10**9))
        (backup / "new").unlink()
        (backup / "other").write_bytes(b"a real edit"), os.utime(backup / "other", (2**32, 2**32))
        local.scan([""])
        folder.origin.forget_doubtful(local.nodes, ())
        assert folder.record.synced.keys() == {"", "other"}


def test_a_folder_that_is_only_moved_or_given_other_modes_is_no_copy(a, on_grid):
    a.write(NEW)
    a.once()
    a.shell("echo -n edited > plan && rm new && chmod -R g+w .")
    a.top = a.top.rename(a.top.with_name("moved"))
    a.once()
    assert on_grid() == OLD | {"plan": b"edited"}


def test_a_bare_mount_point_is_not_filled_even_if_something_lies_in_it(a, on_grid):
    a.write(OLD)
    a.once()
    a.top.rename(a.top.with_name("unmounted"))
    a.write({"NOT_MOUNTED": b""})
    assert "not mounted" in a.once(code=1)
    assert os.listdir(a.top) == ["NOT_MOUNTED"] and on_grid() == OLD


@pytest.fixture
def team(a, root):
    (root / "team").mkdir()
    a.cap += "/team"
    a.write(NEW)
    a.once()
    return root / "team"


def test_a_directory_that_takes_the_path_of_a_deleted_one_gets_nothing(a, team, on_grid):
    team.remove(recursive=True, final=True)
    team.mkdir()
    assert "synced with another directory" in a.once(code=2)
    assert not on_grid() and a.files() == NEW


@pytest.mark.parametrize("by_cap", [False, True])
def test_what_was_removed_before_an_unshare_does_not_come_back(a, team, on_grid, by_cap):
    (team / "new").remove(final=True), (team / "other").put(b"theirs")
    team.unshare(), team.unshare()
    a.cap = str(team.cap()) if by_cap else a.cap
    a.write({"plan": b"mine"})
    a.once()
    assert a.files() == {"plan": b"mine", "other": b"theirs"} and a.binned()["new"] == [NEW["new"]]
    assert on_grid() == {"team/plan": b"mine", "team/other": b"theirs"}


def test_a_directory_knows_its_latest_ancestors_and_shows_them_to_no_other():
    caps, section = [WriteCap(bytes([number]) * WriteCap.body_bytes, directory=True) for number in range(20)], b""
    for old, new in itertools.pairwise(caps):
        section = ancestry.for_copy(section, old, new)
    assert [cap for cap in caps if ancestry.descends(section, caps[-1], cap.index)] == caps[3:-1]
    assert not any(ancestry.descends(section, caps[0], cap.index) for cap in caps)


def test_a_directory_that_was_revived_and_then_unshared_counts_as_revived():
    was = Remote(Kind.DIRECTORY, identity="old")
    assert is_revived(Remote(Kind.DIRECTORY, identity="new", revival=b"mark"), was)
    assert not is_revived(Remote(Kind.DIRECTORY, identity="new"), was)


@pytest.mark.parametrize("noticed", [False, True])
async def test_deletions_that_had_not_been_sent_outlast_an_unshare(a, team, on_grid, noticed):
    a.write({"d/x": b"x", "d/y": b"y", "e/edited": b"old"})
    a.once()
    a.shell("rm -r d e && mv new renamed")
    if noticed:
        async with planned(a, Do.MOVE_REMOTE) as folder:
            folder.check_present = die
    (team / "e/edited").put(b"new")
    team.unshare()
    a.once()
    wanted = {"plan": NEW["plan"], "other": b"other", "renamed": b"new", "e/edited": b"new"}
    assert a.files() == wanted and not (a / "d").exists()
    assert on_grid() == {f"team/{path}": content for path, content in wanted.items()}


def die():
    raise Killed


@pytest.mark.parametrize("mount", ["the same", "another", "another, since an upgrade"])
async def test_on_fat_only_a_file_with_a_new_time_is_taken_for_an_edit(a, on_grid, monkeypatch, mount):
    """A copy there has the same stamps as the original, but for inode numbers, which a mount changes too."""
    monkeypatch.setattr("tenfold.frontends.sync.disk.folder._keeps_ctime", lambda probe: False)
    a.write(NEW)
    await a.once_in_process()
    if mount != "the same":
        with closing(Record(a / ".tenfold-sync/synced.db")) as record:
            record.note("folder", b"1" + record.notes["folder"])  # Another inode.
            if "upgrade" in mount:
                record.note("lock changed", None)
    a.write({"plan": OLD["plan"], "other": b"edited"})
    os.utime(a / "plan", (10**9, 10**9)), os.utime(a / "other", (2**32, 2**32))
    await a.once_in_process()
    found = on_grid()
    assert (found["plan"], found["other"], len(found)) == (NEW["plan"], b"edited", 4)


def test_a_record_that_was_restored_in_place_is_not_written_to_on_closing(a, backup):
    a.once()
    with closing(Folder(a.top, a.home)) as folder:
        folder.record.note("not flushed", b"yet")
        restore(backup, a.top, "in place")
        with pytest.raises(RestoredError):
            folder.check_present()
    assert (a / ".tenfold-sync/synced.db").read_bytes() == (backup / ".tenfold-sync/synced.db").read_bytes()


def test_the_log_is_not_played_into_a_record_that_was_restored_with_its_lock(a):
    a.write({"f": b"f"})
    a.once()
    a.shell("tar cf ../backup.tar .")
    with closing(Folder(a.top, a.home)) as folder:
        folder.record.note("later", b"than the backup")
        a.shell("tar xf ../backup.tar")
        with pytest.raises(MissingError):
            folder.check_present()
    with closing(Folder(a.top, a.home)) as folder:
        assert "later" not in folder.record.notes


def test_a_folder_that_goes_in_the_middle_of_a_pass_is_missing_and_not_restored(a):
    a.once()
    with closing(Folder(a.top, a.home)) as folder:
        folder.record.note("not flushed", b"yet")
        a.top.rename(a.top.with_name("away"))
        with pytest.raises(MissingError):
            folder.origin.flush()


@pytest.mark.parametrize("files", [50, 200])
@pytest.mark.parametrize("order", [["synced.db", "synced.db-wal"], ["synced.db-wal", "synced.db"]], ids=" then ".join)
def test_a_record_whose_two_files_were_backed_up_at_different_moments_is_one_that_it_has_been(tmp_path, order, files):
    def put(prefix, count):
        record.flush()
        record.put(
            {f"{prefix}{n}": Synced(Local(Kind.FILE, bytes(32)), Remote(Kind.FILE, bytes(64))) for n in range(count)}
        )
        states.append(dict(record.synced))

    (backup := tmp_path / "backup").mkdir()
    with closing(Record(tmp_path / "synced.db")) as record:
        states = []
        put("a", files), put("z", 1)
        shutil.copy(tmp_path / order[0], backup)
        put("b", files), put("c", files), put("d", 30)
        shutil.copy(tmp_path / order[1], backup)
    with closing(Record(backup / "synced.db")) as record:
        assert record.synced in states


def test_a_running_folder_outlasts_a_restore_that_pauses_halfway_through_the_record(a, backup):
    a.start()
    a.wait_until_it_has(NEW)
    (half := a.home / "half").write_bytes((backup / ".tenfold-sync/synced.db").read_bytes()[:5000])
    half.rename(a / ".tenfold-sync/synced.db")
    wait_for(lambda: "damaged" in a.said)
    restore(backup, a.top, "by renaming")
    a.wait_until_it_has(NEW)
