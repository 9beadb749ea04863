"""What happens between a plan and its step, or in the middle of one."""

import itertools
import os
import subprocess
from contextlib import asynccontextmanager, closing, suppress

import pytest
from msgspec.structs import replace

import tenfold
from tenfold.client.api.file import File
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.disk.content import BLOCK_BYTES, ChangedError, Checked, digest_of
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.planning.planner import Do, plan
from tenfold.frontends.sync.trees import TOP, Attempt, Synced
from tests.live_grid import tenfold as run
from tests.members.old_moves import add_second_name

FILES = {"f": b"old", "other": b"other"}


@pytest.fixture(autouse=True)
def synced(a):
    a.write(FILES)
    a.once()


@asynccontextmanager
async def planned(device, do, folder_kind=Folder):
    """The block runs after a step is planned, and before it is carried out. That may fail."""
    async with tenfold.connect(device.home) as grid:
        with closing(folder_kind(device.top, device.home)) as folder:
            synced, attempts = folder.record.synced, folder.record.attempts
            local = LocalTree(device.top, synced)
            remote = RemoteTree(grid, [await grid.path(device.cap).cap()], synced, attempts)
            local.scan([TOP])
            while not remote.is_current:
                await remote.refresh(local.rules)
            notes = [step for step in plan(local.nodes, remote.nodes, synced, attempts) if step.do is Do.RECORD]
            folder.record.put({step.path: Synced(step.local, step.remote) for step in notes})
            (step,) = (step for step in plan(local.nodes, remote.nodes, synced, attempts) if step.do is do)
            yield folder
            with suppress(ChangedError, tenfold.ConflictError, Killed):
                await Steps(folder, local, remote).run(step)


class Killed(Exception):
    pass


async def die_in_move(device, monkeypatch, saves):
    """After so many saves. Returns whether the move needed more."""

    async def dying(*arguments):
        if next(count) >= saves:
            raise Killed
        return await save(*arguments)

    save, count = File._apply_here, itertools.count()
    with monkeypatch.context() as patch, suppress(Killed):
        async with planned(device, Do.MOVE_REMOTE):
            patch.setattr(File, "_apply_here", dying)
    return next(count) > saves


async def leave_both_names(device, old, new):
    """As a killed move of release 0.5.0 did."""
    async with tenfold.connect(device.home) as grid:
        (source, name), (target, new_name) = map(os.path.split, (old, new))
        top = grid.path(device.cap)
        await add_second_name(grid, await (top / source).cap(), name, await (top / target).cap(), new_name)


@pytest.fixture
def contents(a, on_grid):
    """What the device and the grid end with, apart from the file that nobody touches."""

    def contents():
        a.once()
        assert a.files() == on_grid()
        return sorted(content for path, content in a.files().items() if path != "other")

    return contents


async def test_a_save_does_not_overwrite_one_that_came_after_the_plan(a, root, contents):
    a.write({"f": b"mine"})
    async with planned(a, Do.SEND):
        (root / "f").put(b"theirs")
    assert contents() == [b"mine", b"theirs"]


async def test_a_deletion_does_not_take_a_save_that_came_after_the_plan(a, root, contents):
    (a / "f").unlink()
    async with planned(a, Do.REMOVE_REMOTE):
        (root / "f").put(b"theirs")
    assert contents() == [b"theirs"]


async def test_a_file_that_is_back_after_the_plan_is_not_deleted(a, root, contents):
    cap = (root / "f").cap()
    (a / "f").unlink()
    async with planned(a, Do.REMOVE_REMOTE):
        a.write({"f": b"new"})
    assert contents() == [b"new"] and (root / "f").cap() == cap


async def test_a_save_to_a_file_that_has_lost_its_name_beats_that_deletion(a, root, contents):
    (root / "f.tmp").link(root / "f")  # This keeps the file, as a slow removal would.
    a.write({"f": b"mine"})
    async with planned(a, Do.SEND):
        (root / "f").remove()
    (root / "f.tmp").remove()
    assert contents() == [b"mine"]


@pytest.mark.parametrize("do", [Do.FETCH, Do.REMOVE_LOCAL])
@pytest.mark.parametrize("moment", ["before the check", "after the check", "after the rename"])
async def test_a_write_survives_the_replacing_of_its_file_at_any_moment(a, root, contents, do, moment):
    held = []

    class Meddling(Folder):
        def replace(self, *arguments, **options):
            self.replacing = True
            super().replace(*arguments, **options)

        def check_free(self, place, seen):
            super().check_free(place, seen)
            if getattr(self, "replacing", False):
                held.append(os.open(place, os.O_WRONLY))
                if moment == "after the check":
                    os.write(held[0], b"mine")

    (root / "f").put(b"theirs") if do is Do.FETCH else (root / "f").remove()
    async with planned(a, do, Meddling):
        if moment == "before the check":
            a.write({"f": b"mine"})
    if moment == "after the rename":
        a.once()  # The program still has the old file open.
        os.write(held[0], b"mine")
    for descriptor in held:
        os.close(descriptor)
    assert contents() == [b"mine", b"theirs"][: 1 + (do is Do.FETCH)]


def test_a_late_write_comes_back_inside_the_folder_even_if_a_symlink_has_taken_its_directorys_place(a, tmp_path):
    a.write({"d/f": b"old"})
    (outside := tmp_path / "outside").mkdir()
    (local := LocalTree(a.top, {})).scan([TOP])
    with closing(Folder(a.top, a.home)) as folder:
        folder.replace(str(a / "d/f"), local.nodes["d/f"])
    (kept,) = (folder.own / "replaced").iterdir()
    kept.write_bytes(b"late")
    (a / "d").rmdir()
    (a / "d").symlink_to(outside)
    a.once()
    assert not os.listdir(outside) and b"late" in a.files().values()


async def die_after(device, do):
    """The step takes effect on the grid, and the device is killed before it records that."""

    def die(*arguments):
        raise Killed

    async with planned(device, do) as folder:
        folder.record.put = folder.record.move = die


def change(device, *commands):
    subprocess.run(" && ".join(commands), shell=True, cwd=device.top, check=True, timeout=30)


def picture(device):
    """Every name, with its mode and its content or target."""
    paths = (path for path in device.top.rglob("*") if ".tenfold-sync" not in path.parts)
    return {
        str(path.relative_to(device.top)): (
            path.lstat().st_mode,
            path.readlink() if path.is_symlink() else path.is_file() and path.read_bytes(),
        )
        for path in paths
    }


EDIT, SAVE, ADD = "echo mine > d/g", "echo mine > d/t && mv d/t d/g", "echo mine > d/new"


@pytest.mark.parametrize(
    ("first", "do", "then"),
    [
        (EDIT, Do.SEND, "echo again > d/g"),
        (EDIT, Do.SEND, "printf old > d/g"),
        (EDIT, Do.SEND, "rm d/g"),
        (EDIT, Do.SEND, "rm -r d"),
        (EDIT, Do.SEND, "mv d e && echo again > e/g"),
        (SAVE, Do.SEND, "mv d/g h"),
        (ADD, Do.ADD_REMOTE, "rm -r d"),
        (ADD, Do.ADD_REMOTE, "mv d/new h"),
        ("mkdir e", Do.ADD_REMOTE, "mv e h"),
        ("ln -s f link", Do.ADD_REMOTE, "rm link"),
        ("mv d/g h", Do.MOVE_REMOTE, "rm h"),
        ("mv d e", Do.MOVE_REMOTE, "rm e/g"),
        ("mv d e", Do.MOVE_REMOTE, "mv e h"),
        ("mv d e", Do.MOVE_REMOTE, "mv e d"),
        ("chmod +x f", Do.MODE_REMOTE, "chmod -x f"),
    ],
)
async def test_an_unrecorded_change_does_not_undo_the_next_one(a, on_grid, first, do, then):
    a.write({"d/g": b"old"})
    a.once()
    change(a, first)
    await die_after(a, do)
    change(a, then)
    wanted = picture(a)
    a.once()
    assert picture(a) == wanted and on_grid() == a.files()


def dying(moment):
    """A folder whose device is killed just before or just after it puts a fetched file in place."""

    def cut_off(method):
        def call(*arguments, **options):
            if moment == "after":
                method(*arguments, **options)
            raise Killed

        return call

    return type("Dying", (Folder,), {"replace": cut_off(Folder.replace), "add": cut_off(Folder.add)})


@pytest.mark.parametrize("name", ["f", "new"])
@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("last", [b"theirs", b"later", b"old", None])
async def test_a_fetch_that_is_cut_off_leaves_nothing_that_passes_for_an_edit(a, root, contents, name, moment, last):
    (root / name).put(b"theirs")
    async with planned(a, Do.FETCH, dying(moment)):
        pass
    (root / name).put(last) if last else (root / name).remove()
    assert contents() == sorted(filter(None, (FILES | {"other": None, name: last}).values()))


@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("mine", [b"mine", b"old"])
async def test_an_edit_after_a_fetch_that_was_cut_off_is_kept(a, root, contents, moment, mine):
    (root / "f").put(b"theirs")
    async with planned(a, Do.FETCH, dying(moment)):
        pass
    (a / "f").write_bytes(mine)
    (root / "f").put(b"later")
    assert contents() == ([b"later"] if (moment, mine) == ("before", b"old") else [b"later", mine])


async def test_a_rename_after_an_unrecorded_save_keeps_the_cap(a, root):
    cap = (root / "f").cap()
    change(a, "echo mine > t", "mv t f")
    await die_after(a, Do.SEND)
    change(a, "mv f g")
    a.once()
    assert (root / "g").cap() == cap


@pytest.mark.parametrize(("name", "do"), [("f", Do.SEND), ("new", Do.ADD_REMOTE)])
@pytest.mark.parametrize("theirs", [b"same", b"another size"])
async def test_a_colleagues_edit_of_an_unrecorded_save_beats_a_deletion(a, root, contents, name, do, theirs):
    a.write({name: b"mine"})
    await die_after(a, do)
    (root / name).put(theirs)
    (a / name).unlink()
    assert theirs in contents()


async def test_an_attempt_that_never_arrived_has_no_claim_on_a_later_file(a, root, contents):
    with closing(Folder(a.top, a.home)) as folder:
        folder.record.begin("new", Attempt(sent=replace(folder.record.synced["f"].local, stamp="")))
    a.once()
    (root / "new").put(FILES["f"])
    assert contents() == [b"old", b"old"]


async def test_an_emptied_folder_gets_an_unrecorded_file_back_too(a, contents):
    a.write({"new": b"mine"})
    await die_after(a, Do.ADD_REMOTE)
    change(a, "rm f other new")
    assert contents() == [b"mine", b"old"]


async def test_a_file_that_changes_while_it_is_read_is_not_saved(a, root, live):
    a.write({"f": bytes(3 * BLOCK_BYTES)})
    digest = digest_of(str(a / "f"), 3 * BLOCK_BYTES)
    with (a / "f").open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x", 3 * BLOCK_BYTES - 1)
        with pytest.raises(ChangedError):
            (root / "f").open().replace(Checked(file, 3 * BLOCK_BYTES, digest))
    assert (root / "f").open().read() == b"old"


def test_an_edit_that_keeps_the_size_and_the_time_is_seen(a, contents):
    before = (a / "f").stat()
    a.write({"f": b"new"})
    os.utime(a / "f", ns=(before.st_atime_ns, before.st_mtime_ns))
    assert contents() == [b"new"]


@pytest.mark.parametrize("moved", ["d", "d/f", "d/s"])
async def test_a_move_that_0_5_0_left_with_both_names_is_finished(a, root, on_grid, moved):
    change(a, "mkdir d e && echo 1 > d/f && echo 2 > d/g && ln -s g d/s")
    a.once()
    change(a, f"mv {moved} e/new")
    (root / "e/new").symlink("g") if moved == "d/s" else await leave_both_names(a, moved, "e/new")
    assert (root / moved).entry().names_same((root / "e/new").entry())
    a.once()
    assert not (root / moved).find() and on_grid() == a.files() and not root.trash()
    change(a, "rm -r e/new")
    a.once()
    assert on_grid() == a.files()


@pytest.mark.parametrize("theirs", ["e/new", "e/renamed", "g/renamed", "renamed"])
async def test_a_killed_move_leaves_one_name_although_the_new_one_is_renamed(a, root, on_grid, monkeypatch, theirs):
    for saves in itertools.count():
        top, inside = root / str(saves), f"cd {saves} &&"
        change(a, f"mkdir {saves} && {inside} mkdir d e g && echo 1 > d/f && echo 2 > d/kept")
        a.once()
        change(a, f"{inside} mv d e/new")
        has_died = await die_in_move(a, monkeypatch, saves)
        (name,) = (name for name in ("d", "e/new") if (top / name).find())
        (top / name / "kept").put(b"theirs"), a.write({f"{saves}/e/new/mine": b"mine %d" % saves})
        if (final := theirs if name == "e/new" else "e/new") != "e/new":
            (top / name).rename(top / final)
        a.once()
        assert not (top / "d").find() and on_grid() == a.files() and b"mine %d" % saves in on_grid().values()
        change(a, f"{inside} rm {final}/f")
        a.once()
        assert on_grid() == a.files() and on_grid()[f"{saves}/{final}/kept"] == b"theirs"
        assert not (top / final / "f").find()
        if not has_died:
            break
    assert saves > 3


async def test_a_deleted_directory_whose_old_name_is_in_the_trash_can_be_had_whole(a, b, on_grid):
    change(a, "mkdir d e && echo 1 > d/f && echo 2 > e/kept")
    a.once()
    change(a, "mv d e/new")
    await leave_both_names(a, "d", "e/new")
    run("rm", "-r", f"{b.cap}/d", "--home", b.home)
    b.once(), change(b, "rm -r e/new"), b.once(code=None)
    run("trash", "restore", f"{b.cap}/e/new", "--home", b.home, code=None)
    assert "e/new/f" in on_grid()


async def test_emptying_the_trash_lets_deletions_in_such_a_directory_through(a, b, on_grid):
    change(a, "mkdir -p x/d e && echo 1 > x/d/f && echo 2 > x/d/kept")
    a.once()
    change(a, "mv x/d e/new")
    await leave_both_names(a, "x/d", "e/new")
    run("rm", "-r", f"{b.cap}/x", "--home", b.home)
    b.once(), change(b, "rm e/new/f")
    assert "has another name" in b.once(code=1)
    run("trash", "empty", b.cap, "--home", b.home), b.once()
    assert on_grid().keys() - FILES.keys() == {"e/new/kept"}


async def test_a_rename_that_was_followed_just_before_a_kill_is_not_taken_for_the_members(
    a, root, on_grid, monkeypatch
):
    def die(*_):
        raise Killed

    (root / "f").rename(root / "g")
    async with planned(a, Do.MOVE_LOCAL) as folder:
        monkeypatch.setattr(folder.record, "move", die)
    (root / "g").rename(root / "h"), a.once()
    assert a.files().keys() == on_grid().keys() == {"h", "other"}
