"""An emptied folder deletes nothing, a move is no deletion, and an edit beats one."""

import asyncio
import os
import shutil
from contextlib import contextmanager
from types import SimpleNamespace

import pytest

import tenfold
from tenfold import Kind
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.engine import Engine
from tenfold.frontends.sync.leaving_out import displaced
from tenfold.frontends.sync.planning.patience import BUSY_S, DELETION_S, DWINDLING_S, MUCH_S, QUIET_S, Patience
from tenfold.frontends.sync.planning.planner import Do, Step, plan
from tenfold.frontends.sync.trees import LEFT_OUT, Attempt, Local, Remote, Synced
from tests.live_grid import tenfold as run
from tests.sync.test_left_out import LIST, save

FILES = {"d/x": b"x", "d/y": b"y", "z": b"z"}


async def test_a_folder_that_is_emptied_during_a_fetch_deletes_nothing(a, root, on_grid, monkeypatch):
    async def emptying(steps, step):
        if step.path == "new":
            a.shell("rm -r *")
        await run(steps, step)
        if step.path == "new":
            steps._local.scan([""])  # As the watcher would have it do.

    a.write(FILES)
    a.once()
    (root / "new").create(b"new")
    run = Steps.run
    monkeypatch.setattr(Steps, "run", emptying)
    await a.once_in_process()
    assert a.files() == on_grid() == FILES | {"new": b"new"}


@pytest.mark.parametrize(
    ("command", "after"),
    [("rm new", {"new": b"new"}), ("mv new renamed", {"renamed": b"new"}), ("echo more >> new", {"new": b"newmore\n"})],
)
async def test_an_emptying_that_is_seen_before_it_reaches_a_file_just_fetched_does_not_delete_that(
    a, root, on_grid, monkeypatch, command, after
):
    async def planning(engine):
        if commands and {"new", *FILES} <= a.files().keys() & engine._record.synced.keys():
            a.shell(commands.pop(0))
            engine._on_local([""])
        return await plan_once(engine)

    a.write(FILES)
    a.once()
    (root / "new").create(b"new")
    commands, plan_once = ["rm -r d z", command], Engine._plan
    monkeypatch.setattr(Engine, "_plan", planning)
    await a.once_in_process()
    assert not commands and a.files() == on_grid() == FILES | after


@pytest.mark.parametrize("side", ["the grid", "the folder"])
def test_a_path_that_has_failed_does_not_hide_that_the_folder_was_emptied(side):
    local, remote, synced = three_files()
    if side == "the grid":
        remote["z"] = Remote(Kind.FILE, skip="it cannot be read")
    else:
        local["z"] = Local(Kind.FILE, skip="it cannot be read")
    assert plan(local, remote, synced, {}) == [Step(Do.REFILL, "")]


def removal(path):
    return Step(Do.REMOVE_REMOTE, path)


def test_deletions_wait_long_once_much_of_the_folder_has_gone():
    patience = Patience()
    patience.note_scan([], 100, 0, 0)
    patience.note_scan(["one"], 99, 100, 100)
    assert patience.due_at(removal("one")) == 100 + DELETION_S
    patience.note_scan(["one", *map(str, range(30))], 69, 100.5, 100.5)
    assert patience.due_at(removal("one")) == 100.5 + MUCH_S


def test_a_fetched_file_counts_as_just_arrived_from_the_first_scan_after_it():
    (patience := Patience()).note_ended(Step(Do.FETCH, "new"))
    patience.note_scan([], 9, 100, 101)
    assert "new" in patience.arrivals
    patience.note_scan([], 9, 110, 111)
    assert "new" not in patience.arrivals


def test_a_rolling_set_of_files_holds_up_no_deletion():
    patience = Patience()
    for now in range(105):
        mistake = ["mistake"] * (now >= 100)
        patience.note_scan([*mistake, f"{now}.jpg"], 12 - len(mistake) + now % 2, now / 2, now / 2)
    assert patience.due_at(removal("mistake")) <= 52


def test_work_in_a_left_out_directory_holds_up_deletions_but_not_for_ever(tmp_path, monkeypatch):
    (tmp_path / ".tenfold-sync").mkdir(), (tmp_path / "modules/deep").mkdir(parents=True)
    (tmp_path / LIST).write_text("modules/")
    (local := LocalTree(tmp_path, {})).scan([""])
    monkeypatch.setattr(displaced, "STIRRING_NS", 3600 * 10**9)
    os.utime(tmp_path / "modules", (0, 0))
    assert local.displaced.survey() == (2, True)
    os.utime(tmp_path / "modules/deep", (0, 0))
    assert local.displaced.survey() == (2, False)
    (patience := Patience()).note_scan(["x"], 9, 0, 0)
    for now, names, due_at in (5, 9, 5 + DELETION_S), (900, 9, BUSY_S), (1000, 8, 1000 + DWINDLING_S):
        patience.note_unwatched(names, True, now)
        assert patience.due_at(removal("x")) == due_at


def test_a_file_that_goes_back_in_time_waits_for_the_rest_of_a_restore():
    def send(mtime_ns):
        was = Synced(Local(Kind.FILE, stamp="1:5:5:1"), Remote(Kind.FILE))
        return Step(Do.SEND, f"at {mtime_ns}", Local(Kind.FILE, stamp=f"1:{mtime_ns}:9:2"), synced=was)

    (patience := Patience()).note_scan(["x"], 9, 0, 0)
    patience.note_plan([send(4), send(6)], 0)
    for now, due_at in (5, 5 + QUIET_S), (1000, BUSY_S):
        patience.note_change(now)
        assert patience.due_at(send(4)) == patience.due_at(removal("x")) == due_at and patience.due_at(send(6)) < 0


@pytest.mark.parametrize(
    "commands",
    [
        ["mv z scratch/", "sed -i s/z/Z/ scratch/z", "mkdir scratch/deep && mv scratch/z scratch/deep/"],
        ["mv z scratch/", "sed -i s/z/Z/ scratch/z && mv scratch/z scratch/z.old"],
        ["mv z z.tmp", "sed -i s/z/Z/ z.tmp"],
        ["mkdir old.tmp && mv z old.tmp/"],
        ["mkdir caf\udce9 && mv z caf\udce9/"],
        ["mv d d.tmp && mv z d.tmp/"],
        [f"mv {LIST} list && ln -s list {LIST}", "mkdir archive && mv z archive/"],
    ],
    ids=[
        "edited there",
        "and renamed",
        "edited under that name",
        "temporary",
        "not UTF-8",
        "moved itself",
        "no usable list",
    ],
)
def test_what_is_moved_to_where_nothing_is_sent_is_not_deleted(a, on_grid, commands):
    a.write(FILES | {LIST: b"/scratch", "other": b"other"})
    (a / "scratch").mkdir()
    a.once()
    for command in commands:
        a.shell(command)
        a.once(code=1)
        assert FILES.items() <= on_grid().items()


def test_deleting_it_there_deletes_it(a, on_grid):
    a.write(FILES)
    a.once()
    for command, code in ("mkdir old.tmp && mv z old.tmp/", 1), ("sed -i s/z/Z/ old.tmp/z", 1), ("rm old.tmp/z", 0):
        a.shell(command)
        a.once(code=code)
    assert on_grid().keys() == {"d/x", "d/y"}


async def test_what_may_be_in_a_directory_that_cannot_be_listed_is_not_deleted(a, on_grid, monkeypatch):
    def refusing(place):
        if str(place).endswith("closed"):
            raise PermissionError
        return scandir(place)

    a.write(FILES)
    a.once()
    a.shell("mkdir -p old.tmp/closed && mv z old.tmp/closed/")
    scandir = os.scandir
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", refusing)
        assert "z" in (await a.once_in_process()).waiting
    assert on_grid() == FILES


def test_an_edit_beats_the_deletion_of_both_names_of_a_file(a, root):
    a.write({"keep": b"keep"} | {f"old/{number}": b"first" for number in range(5)})
    a.once()
    for number in range(5):
        (root / f"old/link{number}").link(root / f"old/{number}")
    a.once()
    for number in range(5):
        (root / f"old/{number}").put(b"edit %d" % number)
    shutil.rmtree(a / "old")
    a.once()
    assert set(a.files().values()) == {b"keep", *(b"edit %d" % number for number in range(5))}


def test_a_link_that_only_reads_can_be_deleted(a, root, live, on_grid):
    a.write(FILES)
    with tenfold.connect_blocking(live.home) as grid:
        (root / "link").link(grid.path(grid.create(b"theirs").cap.read_cap()))
    a.once()
    (a / "link").unlink()
    a.once()
    assert on_grid() == FILES


def three_files():
    """The trees, after all of them have gone from the folder."""
    synced = {name: Synced(Local(Kind.FILE, b"c", name), Remote(Kind.FILE, b"v", name)) for name in "xyz"}
    return {"": Local(Kind.DIRECTORY)}, {"": Remote(Kind.DIRECTORY)} | {at: synced[at].remote for at in synced}, synced


def test_a_file_that_was_moved_to_where_it_is_left_out_does_not_hide_that_the_folder_was_emptied():
    local, remote, synced = three_files()
    local[".private/z"] = Local(Kind.FILE, identity="z", skip=LEFT_OUT)
    assert plan(local, remote, synced, {}) == [Step(Do.REFILL, "")]


@pytest.mark.parametrize("step", ["renamed", "replaced"])
def test_a_folder_is_not_emptied_while_a_step_is_at_work_on_its_last_file(step):
    (local, remote, synced), attempts = three_files(), {}
    if step == "renamed":
        local["final"] = synced["z"].local
    else:
        local["z"], attempts["z"] = synced["z"].local, [Attempt(agreed=synced.pop("z"))]
    assert Step(Do.REFILL, "") not in plan(local, remote, synced, attempts, {"z"} - local.keys())


async def test_files_that_are_written_anew_while_the_old_ones_are_being_fetched_are_edits(a, on_grid, monkeypatch):
    async def rebuilding(steps, step):
        if not a.files():
            a.write(new)
        await run(steps, step)

    a.write(FILES)
    a.once()
    a.shell("rm -r *")
    run, new = Steps.run, dict.fromkeys(FILES, b"new")
    monkeypatch.setattr(Steps, "run", rebuilding)
    await a.once_in_process()
    a.once()
    assert a.files() == on_grid() == new


async def test_a_file_that_was_being_sent_when_the_folder_was_emptied_is_fetched_too(a, on_grid, monkeypatch):
    async def emptying(steps, step, *arguments):
        a.shell("rm -r *")
        engines[0]._on_local([""])
        while "z" in (seen := steps._local.nodes) or not {"d/x", "d/y"} <= seen.keys():  # The others are fetched again.
            await asyncio.sleep(0.01)
        await agree(steps, step, *arguments)

    async def once(engine):
        engines.append(engine)
        return await engine_once(engine)

    a.write(FILES)
    a.once()
    a.write({"z": b"edited"})
    agree, engine_once, engines = Steps._agree_on_save, Engine.once, []
    monkeypatch.setattr(Steps, "_agree_on_save", emptying)
    monkeypatch.setattr(Engine, "once", once)
    await a.once_in_process()
    assert a.files() == on_grid() == FILES | {"z": b"edited"}


async def test_a_move_is_found_on_a_disk_whose_listings_have_no_inode_numbers(a, on_grid, monkeypatch):
    @contextmanager
    def without_inodes(place):
        with scandir(place) as entries:
            yield [SimpleNamespace(name=e.name, path=e.path, is_dir=e.is_dir, inode=lambda: 2**32 - 1) for e in entries]

    a.write(FILES)
    a.once()
    a.shell("mkdir old.tmp && mv z old.tmp/")
    scandir = os.scandir
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", without_inodes)
        await a.once_in_process()
    assert on_grid() == FILES


def test_a_file_that_is_moved_to_a_left_out_directory_and_saved_there_at_once_is_not_deleted(a, on_grid):
    a.write({"f": b"f", "other": b"other"})
    a.once()
    a.shell("mkdir old.tmp && mv f old.tmp/ && sed -i s/f/F/ old.tmp/f")
    assert "was moved to 'old.tmp/f'" in a.once(code=1)
    assert "f" in on_grid()
    a.shell("rm old.tmp/f")
    a.once()
    assert "f" not in on_grid()


def test_a_watched_folder_finds_it_there_too(tmp_path):
    (tmp_path / ".tenfold-sync").mkdir(), (tmp_path / "old.tmp").mkdir(), (tmp_path / "f").write_bytes(b"f")
    (local := LocalTree(tmp_path, synced := {})).scan([""])
    synced["f"] = Synced(local.nodes["f"], Remote(Kind.FILE))
    save((tmp_path / "f").rename(tmp_path / "old.tmp/f"), b"edited")
    local.scan(["f"])
    assert local.displaced.found == {"old.tmp/f"}


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ({"old.tmp/f": b"g"}, {}),
        ({}, {"old.tmp/1/f": b"1", "old.tmp/2/f": b"2"}),
        ({}, {"old.tmp/f": bytes(9999)}),
        ({}, {"old.tmp/f": b"f"}),
    ],
    ids=["there before", "one of many", "of another size", "a copy"],
)
def test_only_a_later_file_there_holds_up_a_deletion_until_the_member_confirms_it(a, on_grid, before, after):
    a.write(before | {"f": b"f", "other": b"other"})
    a.once()
    (a / "f").unlink(), a.write(after)
    if after:
        a.once(code=1), run("sync", "--release", a / "f")
    a.once()
    assert "f" not in on_grid()
