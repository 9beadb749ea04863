"""A folder touches only what is in the share now, although it knows the caps of what has left."""

import mmap
import os
import shutil
import time

import pytest

import tenfold
from tenfold.client.write.multipart import MultipartUpload
from tenfold.frontends.sync.disk.scanning import SETTLED_NS
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.leaving_out.ignoring import Rules
from tenfold.frontends.sync.planning.planner import Do
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.sync.test_races import change, die_after, planned

FILES = {"drafts/deep/f": b"old", "drafts/g": b"old too", "other": b"other"}


def tree(top):
    return {
        str(path): (entry.mode, entry.kind is tenfold.Kind.FILE and path.open().read()) for path, entry in top.walk()
    }


@pytest.fixture
def team(a, root):
    (root / "team").mkdir(), (root / "private").mkdir()
    a.cap += "/team"
    a.write(FILES)
    a.once()
    return root / "team"


@pytest.mark.parametrize("what", ["drafts", "drafts/deep"])
@pytest.mark.parametrize(
    ("command", "do"),
    [
        ("echo mine > drafts/deep/f", Do.SEND),
        ("echo mine > drafts/deep/new", Do.ADD_REMOTE),
        ("rm drafts/deep/f", Do.REMOVE_REMOTE),
        ("mv drafts/deep/f f", Do.MOVE_REMOTE),
        ("echo mine > other && mv drafts/g drafts/deep/g", Do.MOVE_REMOTE),
        ("chmod +x drafts/deep/f", Do.MODE_REMOTE),
    ],
)
async def test_a_stale_device_changes_nothing_that_was_moved_out(a, root, team, what, command, do):
    change(a, command)
    async with planned(a, do):
        (team / what).rename(root / "private/moved")
        left = tree(root / "private")
    a.once()
    assert tree(root / "private") == left
    assert ("mine" in command) == any(content == b"mine\n" for _, content in tree(team).values())


@pytest.mark.parametrize(("name", "do"), [("drafts/g", Do.SEND), ("drafts/new", Do.ADD_REMOTE)])
async def test_a_move_out_during_a_long_upload_stops_the_save(a, root, team, monkeypatch, name, do):
    send_part, left = MultipartUpload._send_part, {}

    async def move_and_send_part(*arguments):
        if not left:
            (team / "drafts").rename(root / "private/moved")
            left.update(tree(root / "private"))
        return await send_part(*arguments)

    a.write({name: (mine := os.urandom(3_000_000))})
    async with planned(a, do):
        monkeypatch.setattr(MultipartUpload, "_send_part", move_and_send_part)
    a.once()
    assert tree(root / "private") == left
    assert (team / name).open().read() == mine


@pytest.mark.parametrize("editor", ["", "this device", "a colleague"])
def test_a_move_out_of_a_shared_directory_in_the_folder_gives_new_keys_and_no_conflict(a, root, team, editor):
    (team / "drafts").cap()
    kept, inode = (team / "drafts/deep/f").open(), (a / "drafts/deep/f").stat().st_ino
    if editor == "a colleague":
        kept.replace(b"theirs\n")
    change(a, "mv drafts/deep mine" + " && echo mine > mine/f" * (editor == "this device"))
    a.once(), a.once()
    text = {"": b"old", "this device": b"mine\n", "a colleague": b"theirs\n"}[editor]
    assert a.files() == {"mine/f": text, "drafts/g": b"old too", "other": b"other"}
    assert (team / "mine/f").open().read() == text
    assert editor or (a / "mine/f").stat().st_ino == inode
    a.write({"mine/f": b"secret"}), a.once()
    assert kept.read() == (text if editor == "a colleague" else b"old")


async def test_what_is_written_after_a_move_out_is_not_fetched(a, root, team):
    (team / "drafts/deep/f").put(b"shared")
    async with planned(a, Do.FETCH):
        (team / "drafts").rename(root / "private/drafts")
        (root / "private/drafts/deep/f").put(b"secret")
    assert a.files() == FILES


async def test_names_that_are_added_after_a_move_out_are_not_learnt(a, root, team):
    async with tenfold.connect(a.home) as grid:
        remote, rules = RemoteTree(grid, [team.cap()], {}, {}), Rules()
        await remote.refresh(rules)
        (team / "drafts").rename(root / "private/drafts")
        (root / "private/drafts/deep/secret").put(b"")
        remote.suspect(remote.nodes["drafts/deep"].identity, unannounced=True)  # As the sweep does.
        await remote.refresh(rules)
    assert remote.nodes.keys() == {"", "other"}


def test_a_running_folder_that_deletes_its_stale_copy_deletes_nothing_private(a, root, team):
    a.start()
    wait_for(lambda: (status := a.status()).get("running") and not status["waiting"])
    (team / "drafts").rename(root / "private/drafts")
    left = tree(root / "private")
    shutil.rmtree(a / "drafts")
    a.write({"other": b"seen"})
    wait_for(lambda: (team / "other").open().read() == b"seen" and not a.status()["waiting"])
    assert tree(root / "private") == left


@pytest.mark.parametrize("edit", [False, True])
@pytest.mark.parametrize("replaced", [False, True])
def test_a_folder_whose_path_leads_elsewhere_stops_and_sends_nothing_to_either(a, root, team, edit, replaced):
    a.start()
    wait_for(lambda: (status := a.status()).get("running") and not status["waiting"])
    team.rename(root / "private/team")
    if replaced:
        team.mkdir()
    left = tree(root)
    a.write(edits := {"other": b"mine"} if edit else {})
    assert a.process.wait(60) == 2 and "no longer leads to it" in a.said
    assert tree(root) == left and a.files() == FILES | edits


def test_a_folder_notices_that_its_alias_is_given_to_another_directory(a, root, team):
    def alias(*arguments):
        run("alias", *arguments, "--home", a.home)

    alias("add", name := f"t{os.urandom(4).hex()}", (root / "private").cap())
    shutil.rmtree(a / ".tenfold-sync")
    a.cap = f"{name}:"
    a.start()
    wait_for(lambda: (status := a.status()).get("files") and (root / "private/other").find() and not status["waiting"])
    alias("remove", name), alias("add", name, team.cap())
    left = tree(root)
    a.write({"other": b"mine"})
    assert a.process.wait(60) == 2 and tree(root) == left


@pytest.mark.parametrize("do", [Do.FETCH, Do.ADD_LOCAL, Do.ADD_REMOTE, Do.MOVE_LOCAL])
async def test_no_step_goes_through_a_symlink_that_has_taken_a_directorys_place(a, team, tmp_path, do):
    {
        Do.FETCH: lambda: (team / "drafts/new").put(b"new"),
        Do.ADD_LOCAL: lambda: (team / "drafts/new").mkdir(),
        Do.ADD_REMOTE: lambda: a.write({"drafts/new": b"new"}),
        Do.MOVE_LOCAL: lambda: (team / "other").rename(team / "drafts/new"),
    }[do]()
    async with planned(a, do):
        (a / "drafts").symlink_to(outside := (a / "drafts").rename(tmp_path / "outside"))
        left = sorted(outside.rglob("*")), tree(team)
    assert (sorted(outside.rglob("*")), tree(team)) == left


@pytest.mark.parametrize("how", ["in place", "by another file"])
async def test_a_save_that_a_colleague_has_undone_is_not_sent_again(a, team, how):
    a.write({"other": b"mine"})
    await die_after(a, Do.SEND)
    (team / "other").put(b"other") if how == "in place" else (team / "other").create(b"other", replace=True)
    a.once()
    (copy,) = a.status()["conflicts"]
    assert (team / "other").open().read() == b"other" and a.files() == FILES | {copy: b"mine"}


async def test_a_refused_save_is_a_plain_edit_if_the_colleague_changed_nothing(a, team):
    a.write({"other": b"mine"})
    async with planned(a, Do.SEND):
        (team / "other").put(b"theirs"), (team / "other").put(b"other")
    a.once()
    assert (team / "other").open().read() == b"mine" and not a.status()["conflicts"]


@pytest.mark.parametrize("name", ["drafts", "other"])
def test_two_devices_that_rename_one_thing_differently_see_a_conflict(a, b, team, name):
    b.cap = a.cap
    b.once()
    (a / name).rename(a / "first"), (b / name).rename(b / "second")
    b.write({"second/g" if name == "drafts" else "second": b"edited"})
    a.once(), b.once(), a.once()
    (copy,) = (path for path in a.status()["conflicts"] if "/" not in path)
    assert copy.startswith("second (conflict from") and b.status()["conflicts"] == [copy]
    assert (a / "first").exists() and a.files() == b.files() and b"edited" in a.files().values()


def test_an_edit_keeps_its_time(a, b, team):
    b.cap = a.cap
    b.once()
    a.write({"other": b"edited"})
    os.utime(a / "other", (1e9, 1e9 + 0.5))
    a.once(), b.once()
    assert (b / "other").stat().st_mtime == (team / "other").info().mtime_ns / 1e9 == 1e9 + 0.5


@pytest.mark.skipif(os.getuid() != 0, reason="only root can give a file to any group")
def test_a_fetched_file_has_its_directorys_group_and_no_privilege(a, team):
    os.chown(a / "drafts", -1, 7), (a / "drafts").chmod(0o2770), (a / "other").chmod(0o4744)
    a.once()
    (team / "drafts/new").put(b"new"), (team / "other").put(b"a colleague's program")
    a.once()
    assert ((a / "drafts/new").stat().st_gid, (a / "other").stat().st_mode & 0o7777) == (7, 0o744)


def test_writes_to_a_memory_map_are_seen_although_they_leave_the_stamp_alone(a, team):
    with (a / "other").open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[:] = b"other"  # No change, so no sending syncs the page and makes the next write show.
        time.sleep(SETTLED_NS / 1e9)
        a.once()
        memory[:] = b"later"
    a.once()
    assert (team / "other").open().read() == b"later"
