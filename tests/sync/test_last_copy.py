"""A folder never deletes the last copy that its member can reach, and an edit always beats a deletion."""

import asyncio
import sqlite3
import zlib
from contextlib import closing

import msgspec
import pytest

import tenfold
from model import removal_notices as model
from tenfold.client.directory.removal import notices, unlinking
from tenfold.client.directory.removal.removing import Removal
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash import discarding
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.read.finder import DELETED
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.choices import changing_choices
from tenfold.frontends.sync.planning.planner import Do
from tests.live_grid import tenfold as run
from tests.live_grid import wait_for
from tests.sync.conftest import files_under
from tests.sync.test_races import Killed, planned

THEIRS = {"sums": b"sums", "2026/old": b"old"}
ALL = {"notes": b"notes"} | {f"ledgers/{path}": content for path, content in THEIRS.items()}


def kept_by(device):
    """In its folder or in its bin."""
    return {path: contents[-1] for path, contents in device.binned().items()} | device.files()


@pytest.fixture
def shared(live, a, root):
    """A directory in a colleague's `work`, which the folder has by a link."""
    with tenfold.connect_blocking(live.home) as grid:
        ((shared := grid.path(grid.create(directory=True).cap) / "work/ledgers") / "2026").mkdir(parents=True)
        for path, content in THEIRS.items():
            (shared / path).create(content)
        (root / "ledgers").link(grid.path(shared.cap())), a.write({"notes": b"notes"}), a.once()
        assert a.files() == ALL
        yield shared


@pytest.mark.parametrize("is_above", [False, True])
def test_nothing_is_saved_into_the_owners_trash_and_a_restore_ends_that(a, shared, is_above):
    (removed := shared.parent if is_above else shared).remove(recursive=True)
    a.write({"ledgers/new": b"new"})
    assert "its owner has deleted it" in a.once(code=4) and "ledgers/new" in a.status()["waiting"]
    removed.restore(), a.once()
    assert files_under(shared.parent.parent)["work/ledgers/new"] == b"new"


@pytest.mark.parametrize("below", ["", "/2026"])
def test_nor_by_a_folder_that_starts_at_its_cap(b, shared, below):
    b.cap = f"{shared.cap()}{below}"
    b.once(), shared.remove(recursive=True)
    assert "its owner has deleted it" in b.once(code=4)


def test_a_running_folder_is_told(a, shared):
    a.start(), a.wait_until_synced(len(ALL)), shared.remove(recursive=True)
    wait_for(lambda: "ledgers" in a.status()["problems"])
    shared.restore(), a.wait_until_synced(len(ALL))


@pytest.mark.parametrize("has_expired", [False, True])
@pytest.mark.parametrize("is_told", [True, False])
async def test_its_files_stay_while_the_owners_trash_is_being_freed(a, live, shared, monkeypatch, has_expired, is_told):
    async def free_after_a_pass(removal, row, *arguments, **options):
        if row.kind is tenfold.Kind.FILE and removal._session is grid and not passes:
            passes.append(a.once(code=None))
        return await free(removal, row, *arguments, **options)

    async def nothing(*_):
        """As when the remover is killed, or has an earlier release."""
        return []

    free, passes, work = Removal.free, [], shared.parent.entry().cap
    monkeypatch.setattr(notices, "_post", nothing)
    monkeypatch.setattr(notices, "add", notices.add if is_told else nothing)
    shared.remove(recursive=True)
    async with tenfold.connect(live.home) as grid:
        monkeypatch.setattr(Removal, "free", free_after_a_pass)
        walk = await Walk(grid).through([Place.of(work)])
        await discarding.discard(grid, [item for item in walk.items if item.label], judged_by=has_expired and walk)
    a.once(code=3)
    assert passes and (a.files() if is_told else kept_by(a)) == ALL


@pytest.mark.parametrize("is_running", [False, True])
async def test_work_in_a_removed_share_outlasts_the_expiry_of_its_owners_trash(a, live, shared, on_grid, is_running):
    a.start(), a.wait_until_synced(len(ALL)), shared.remove(recursive=True)
    wait_for(lambda: "ledgers" in a.status()["problems"])
    work = {"sums": b"mine", "new": b"new"}
    a.write({f"ledgers/{path}": content for path, content in work.items()})
    async with tenfold.connect(live.home) as grid:
        walk = await Walk(grid).through([Place.of(shared.parent.entry().cap)])
        await discarding.discard(grid, [item for item in walk.items if item.label], judged_by=walk)
    if is_running:  # It may have to wait for the sweep, which asks about one file every ten seconds.
        wait_for(lambda: a.status()["problems"].get("ledgers") == DELETED, timeout_s=180)
        a.shell("mv ledgers mine")
        wait_for(lambda: (status := a.status())["state"] == "synced" and status["files"] == 4 and len(on_grid()) == 4)
    else:
        a.kill()
        assert DELETED in a.once(code=3)
        a.shell("mv ledgers mine"), a.once()
    assert on_grid() == {"notes": b"notes"} | {f"mine/{path}": content for path, content in (THEIRS | work).items()}


STAGES = "discarded", "freed", "dropped", "deleted"


async def free_untold(live, directory, stage, spared=()):
    """As release 0.6.0 frees a directory, up to that stage. Any reader with the write cap may drop the rows."""

    async def discard(rows):
        return [await rows.remove(entry) for entry in entries if entry.name not in spared]

    async def drop(rows):
        for row in discarded:
            await rows.set(row.name, None)

    async with tenfold.connect(live.home) as grid:
        entries = (await (table := Table(grid, directory)).listing()).entries
        discarded, done = (await table.edit(discard))[0], STAGES[: STAGES.index(stage) + 1]
        for row in discarded * ("freed" in done):
            await Removal(grid).free(row)
        if "dropped" in done:
            await table.edit(drop)
        if "deleted" in done:
            await table.file.delete()


@pytest.fixture
def untold(monkeypatch):
    monkeypatch.setattr(notices, "add", lambda _: asyncio.sleep(0))


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("by", ["link", "read link", "cap", "read cap"])
async def test_a_shares_files_are_kept_at_each_stage_of_a_freeing_that_gives_no_notice(
    a, b, live, root, shared, untold, by, stage
):
    cap = shared.read_cap() if "read" in by else shared.cap()
    if "cap" in by:
        b.cap = str(cap)
    elif "read" in by:
        (root / "ledgers").remove(recursive=True), run("ln", cap, f"{a.cap}/ledgers", "--home", a.home)
    b.once()
    await free_untold(live, shared.cap(), stage)
    b.once(code=None)
    assert kept_by(b) == (THEIRS if "cap" in by else ALL)
    assert b.status()["state"] != "synced" or b.status()["bin"]["files"] == len(THEIRS)


async def test_a_freed_shares_files_are_kept_however_much_is_added_afterwards(a, live, shared, untold):
    await free_untold(live, shared.cap(), "dropped")
    a.write(new := {f"ledgers/{number}": b"new" for number in range(3)}), a.once(), a.once()
    assert kept_by(a) == ALL | new


async def test_a_freed_shares_files_are_kept_if_the_freeing_spares_most_of_it(a, live, shared, untold):
    a.write(late := {f"ledgers/{name}": b"late" for name in "xyz"}), a.once()
    await free_untold(live, shared.cap(), "dropped", spared="xyz")
    assert "cannot give back" in a.once() and kept_by(a) == ALL | late


@pytest.mark.parametrize("survivor", ["sums", "2026"])
async def test_a_freed_shares_files_are_kept_beside_a_file_that_a_late_save_has_spared(
    a, live, shared, untold, survivor
):
    await free_untold(live, shared.cap(), "dropped", spared=[survivor])
    assert "cannot give back" in a.once() and kept_by(a) == ALL


@pytest.mark.parametrize("stage", STAGES)
async def test_a_freed_shares_files_are_kept_if_the_plan_saw_only_the_first_of_them_go(
    a, live, shared, untold, monkeypatch, stage
):
    async def free_and_run(steps, step):
        if step.do is Do.REMOVE_LOCAL and stages:
            await free_untold(live, cap, stages.pop())
        await carry_out(steps, step)

    a.write(later := {"ledgers/later": b"later"}), a.once()
    await free_untold(live, cap := shared.cap(), "dropped", spared=["2026", "later"])
    carry_out, stages = Steps.run, [stage]
    monkeypatch.setattr(Steps, "run", free_and_run)
    await a.once_in_process()
    assert not stages and kept_by(a) == ALL | later


@pytest.mark.parametrize("is_seen", [False, True])
def test_of_a_shares_deleted_files_only_those_go_to_the_bin_that_the_grid_has_lost(a, root, shared, is_seen):
    (shared / "final").create(b"final"), (shared / "empty").create(b""), a.once()
    (shared / "final").remove(final=True), (shared / "empty").remove(final=True), (shared / "sums").remove()
    if is_seen:
        a.once()
        assert a.files().keys() == {"notes", "ledgers/2026/old"}
    (root / "ledgers").remove(recursive=True), a.once()
    assert a.files().keys() == {"notes"} and a.binned() == {"ledgers/final": [b"final"]}


@pytest.mark.parametrize("removed", ["2026/old", "2026"])
def test_a_file_that_gets_a_new_key_and_then_goes_to_the_trash_leaves_the_folder(a, shared, removed):
    (shared / "2026").unshare(), (shared / removed).remove(recursive=True), a.once()
    assert "ledgers/2026/old" not in a.files()


@pytest.mark.parametrize("namesake", [b"new", b"old"])
def test_a_namesake_in_the_trash_does_not_stand_for_it(a, shared, namesake):
    (old := shared / "2026/old").remove(final=True), old.create(namesake), old.remove()
    assert "cannot give back" in a.once() and a.binned() == {"ledgers/2026/old": [b"old"]}


@pytest.mark.parametrize("is_linked", [True, False])
def test_a_namesake_in_the_members_own_former_directory_does_not_stand_for_it(a, root, shared, is_linked):
    (link := root / "ledgers").rename(root / "aside")
    link.mkdir(), (link / "sums").create(b"sums"), link.remove(recursive=True), (root / "aside").rename(link)
    (shared / "sums").remove(final=True), is_linked or link.remove(recursive=True)
    assert "cannot give back" in a.once() and a.binned() == {"ledgers/sums": [b"sums"]}


def test_a_file_that_gets_a_new_key_and_then_a_new_name_leaves_its_old_name(a, shared):
    (shared / "2026").unshare(), (shared / "2026/old").rename(shared / "2026/new"), a.once(code=None)
    assert "ledgers/2026/old" not in a.files()


def test_a_final_removal_under_the_members_own_alias_is_followed(a, live, tmp_path):
    live.cli("alias", "create", alias := f"own{zlib.crc32(bytes(tmp_path))}")
    a.cap = f"{alias}:"
    a.write(THEIRS), a.once(), live.cli("rm", "--final", f"{alias}:sums"), a.once()
    assert a.files().keys() == {"2026/old"}


@pytest.mark.parametrize("without", ["", *model.RULES])
def test_the_notice_needs_each_of_its_rules_and_no_more(without):
    assert bool(model.exhaust(without)[1]) == bool(without)


@pytest.mark.parametrize("how", ["unshared", "deleted", "in the trash"])
@pytest.mark.parametrize("then", ["removed", "replaced"])
def test_the_copy_of_an_ended_share_outlasts_its_link(a, root, shared, on_grid, how, then):
    shared.unshare() if how == "unshared" else shared.remove(recursive=True, final=how == "deleted")
    (root / "ledgers").remove(recursive=True, final=True)
    if then == "replaced":
        (root / "ledgers").mkdir()
    a.once()
    assert a.files() == ALL and on_grid().keys() == {"notes"} and a.status()["kept_out"].keys() == {"ledgers"}
    run("sync", "--release", a / "ledgers"), a.once()
    assert a.files() == on_grid() == ALL


def record_no_link(a):
    """As release 0.6.0 left the record."""
    with closing(sqlite3.connect(a / ".tenfold-sync/synced.db")) as record, record:
        for path, raw in record.execute("SELECT * FROM synced").fetchall():
            local, remote, _ = msgspec.msgpack.decode(raw)
            record.execute("REPLACE INTO synced VALUES (?, ?)", (path, msgspec.msgpack.encode([local, remote[:6]])))


def test_the_copy_of_a_share_outlasts_its_link_if_it_had_ended_before_links_were_recorded(a, root, shared):
    record_no_link(a)
    shared.unshare(), a.once(code=3), (root / "ledgers").remove(recursive=True), a.once()
    assert kept_by(a) == ALL


@pytest.mark.parametrize("how", ["unshared", "deleted", "in the trash"])
def test_an_ended_shares_copy_outlasts_a_link_that_is_removed_before_links_were_recorded(a, root, shared, how):
    record_no_link(a)
    shared.unshare() if how == "unshared" else shared.remove(recursive=True, final=how == "deleted")
    (root / "ledgers").remove(recursive=True), a.once()
    assert kept_by(a) == ALL


def test_an_ended_shares_copy_outlasts_a_directory_that_replaces_an_unrecorded_link(a, root, shared):
    record_no_link(a)
    shared.unshare(), (root / "ledgers").remove(recursive=True), (root / "ledgers").mkdir(), a.once(code=None)
    assert kept_by(a) == ALL


def test_other_deletions_from_before_links_were_recorded_are_followed(a, root, shared):
    a.write({"whole/d/f": b"f", "emptied/f": b"f", "f": b"f"}), a.once(), record_no_link(a)
    (root / "whole").remove(recursive=True), (root / "ledgers").remove(recursive=True)
    (root / "emptied/f").remove(), (root / "emptied").remove(), (root / "f").remove(), a.once()
    assert a.files().keys() == {"notes"} and not a.status()["kept_out"]


@pytest.mark.usefixtures("plain_moves")
def test_a_share_that_is_moved_out_of_a_removed_tree_is_synced_again(a, live, shared):
    work, top = shared.parent.entry().cap, shared.parent.parent.entry().cap
    shared.parent.remove(recursive=True), a.once(code=4)
    with tenfold.connect_blocking(live.home) as grid:
        (grid.path(work) / "ledgers").rename(grid.path(top) / "rescued")
    a.once()


def test_a_notice_that_was_never_lifted_does_not_stop_the_owners_folder(b, shared, monkeypatch):
    shared.remove(recursive=True)
    monkeypatch.setattr(notices, "_lift", lambda *_: asyncio.sleep(0))
    shared.restore()
    b.cap = f"{shared.parent.entry().cap}/ledgers"
    b.once()
    assert b.files() == THEIRS


def test_an_edit_of_a_linked_file_in_its_owners_trash_is_not_called_synced(a, root, shared):
    (root / "ledgers").remove(recursive=True)
    run("ln", (shared / "sums").cap(), f"{a.cap}/sums", "--home", a.home), a.once()
    shared.remove(recursive=True), a.write({"sums": b"mine"}), a.once(code=None)
    assert a.status()["state"] != "synced"


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("command", ["mv sums mine", "rm sums", "mv sums mine && mkdir sums && echo new > sums/new"])
def test_the_copy_of_a_linked_file_that_has_ended_can_be_saved_or_deleted(
    a, root, shared, on_grid, command, is_running
):
    (root / "ledgers").remove(recursive=True)
    run("ln", (shared / "sums").cap(), f"{a.cap}/sums", "--home", a.home), a.once()
    (shared / "sums").unshare(), a.write({"sums": b"mine"})
    if is_running:
        a.start(), wait_for(lambda: a.status()["problems"].get("sums") == DELETED)
    a.shell(command)
    a.wait_until_synced(len(a.files())) if is_running else a.once()
    assert on_grid() == a.files() and (shared / "sums").open().read() == b"sums"


@pytest.mark.parametrize("command", ["rm -r ledgers", "mv ledgers old"])
def test_a_new_link_can_take_the_name_that_an_ended_shares_copy_has_left(a, root, shared, on_grid, command):
    shared.unshare(), (root / "ledgers").remove(recursive=True), a.once()
    a.shell(command), (root / "ledgers").link(shared), a.once()
    assert a.files().items() >= ALL.items() and "old/sums" not in on_grid() and "ledgers" not in a.status()["kept_out"]


def test_a_new_cap_of_the_same_share_takes_the_waiting_edits(a, root, shared):
    shared.unshare(), a.write({"ledgers/sums": b"mine"})
    (root / "ledgers").remove(recursive=True), (root / "ledgers").link(shared), a.once()
    assert (shared / "sums").open().read() == b"mine" and not a.status()["conflicts"]


@pytest.mark.parametrize("how", ["unshared", "in the trash"])
def test_an_ended_share_that_is_renamed_is_saved_as_the_members_own(a, root, shared, on_grid, how):
    shared.unshare() if how == "unshared" else shared.remove(recursive=True)
    a.shell("mv ledgers mine && echo new > mine/new"), a.once()
    assert a.files() == on_grid() and on_grid().keys() == {"notes", "mine/sums", "mine/2026/old", "mine/new"}
    assert (root / "mine").entry().counted


@pytest.mark.parametrize(
    ("deleted", "edited", "then"),
    [
        ("d/f", "d/f", "nothing"),
        ("d/f", "d/f", "remover"),
        *[("d", "d/new", then) for then in ("nothing", "add", "mkdir")],
    ],
)
async def test_an_edit_beats_a_deletion_whose_device_is_killed(a, b, root, on_grid, monkeypatch, deleted, edited, then):
    async def edit_at_the_last_moment(*arguments):
        b.write({edited: b"edit"}), b.once()
        return await end_save(*arguments)

    def die(*_):
        raise Killed

    a.write({"d/f": b"f", "d/g": b"g", "other": b"other"}), a.once(), b.once(), a.shell(f"rm -r {deleted}")
    with monkeypatch.context() as patches:
        async with planned(a, Do.REMOVE_REMOTE):
            end_save = unlinking.pointing.end_save
            patches.setattr(unlinking.pointing, "end_save", edit_at_the_last_moment)
            patches.setattr(unlinking, "release", die)
    assert edited not in on_grid()
    if then == "add":
        b.write({"d/second": b"second"})
    elif then == "mkdir":
        (root / "d").mkdir()
    (a if then == "remover" else b).once()
    assert b"edit" in on_grid().values()
    a.once(), b.once()
    assert a.files() == b.files() == on_grid() and b"edit" in b.files().values()


def test_what_is_deleted_between_a_skip_and_its_end_is_fetched_though_no_pass_saw_the_skip(a, on_grid):
    a.write(files := {"photos/a.jpg": b"a", "notes": b"notes"}), a.once()
    with changing_choices(a.top) as choices:
        choices.skip(["photos"])
    a.shell("rm -r photos"), a.once("--unskip", "photos")
    assert a.files() == on_grid() == files
    a.shell("rm -r photos"), a.once()
    assert on_grid() == {"notes": b"notes"}
