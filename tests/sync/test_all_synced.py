"""The status says "all synced" only of what it knows, and no step is kept waiting by others."""

import asyncio
import os
import signal
import time
from types import SimpleNamespace

import msgspec
import pytest

import tenfold
from tenfold import Kind
from tenfold.base import system
from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.frontends.sync.acting import workers
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.disk import folder, scanning
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.grid.sweep import Sweep
from tenfold.frontends.sync.leaving_out.ignoring import Rules
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.reporting import health
from tenfold.frontends.sync.reporting.health import Health, Pulse, State
from tenfold.frontends.sync.reporting.status import describe
from tenfold.frontends.sync.trees import Local, Remote, Synced
from tests.live_grid import wait_for
from tests.sync.test_databases import make
from tests.sync.test_files_in_use import crash_after_a_commit
from tests.sync.test_left_out import LIST, Scanned
from tests.sync.test_status import said


def test_a_database_whose_commits_are_only_in_its_log_is_waiting(a):
    make(a, "WAL")
    crash_after_a_commit(a / "db")
    assert a.status()["state"] == "behind"
    assert "its last commits wait in its -wal" in a.once(code=1)


@pytest.mark.parametrize("command", ["echo new > d/x", "echo new > d/y", "rm d/x", "mv d e", "ln -sfn d link"])
def test_a_stopped_folder_that_has_changed_is_behind(a, command):
    a.write({"d/x": b"x", "é": b"", LIST: b"*.o"})
    (a / "link").symlink_to("nowhere")
    a.once()
    a.shell("touch d/new.o d/x~ && mkfifo pipe")
    assert a.status()["state"] == "synced"
    a.shell(command)
    assert a.status()["state"] == "behind" and "has changed since" in said(a.top)


@pytest.mark.parametrize(("age_s", "words"), [(0, "all synced (running)"), (600, "may be missing (running)")])
def test_it_says_so_if_the_grid_has_not_been_checked_lately(a, age_s, words):
    a.once()
    now = int(time.time())
    (a / ".tenfold-sync/health.json").write_bytes(
        msgspec.json.encode(Health(State.SYNCED, "", now, 1, now, now - age_s))
    )
    with (a / ".tenfold-sync/lock").open("ab") as lock:
        system.lock_or_raise(lock.fileno())
        assert words in said(a.top)


def test_a_write_that_the_watcher_cannot_see_is_not_called_synced(a, on_grid, tmp_path):
    a.write({"f": b"old"})
    a.start()
    wait_for(lambda: a.status().get("state") == "synced" and on_grid())
    a.process.send_signal(signal.SIGSTOP)
    os.link(a / "f", tmp_path / "link"), (tmp_path / "link").write_bytes(b"new")
    assert a.status()["state"] == "behind"


def test_the_sweep_follows_a_link_to_a_file_that_was_saved_by_renaming(a, root, live):
    with tenfold.connect_blocking(live.home) as grid:
        theirs = grid.path(grid.create(directory=True).cap)
        (theirs / "ledger").create(b"0"), (root / "ledger").link(grid.path((theirs / "ledger").cap().read_cap()))
        (theirs / "new").create(b"1"), (theirs / "new").rename(theirs / "ledger")
        for digit in b"2", b"3", b"4":
            (theirs / "ledger").open().append(digit)
        a.start()
        a.wait_until_it_has({"ledger": b"1234"})
        wait_for(lambda: a.status().get("state") == "synced")
        (theirs / "ledger").open().append(b"5")
        a.wait_until_it_has({"ledger": b"12345"})


async def test_a_deletion_does_not_go_by_a_register_that_a_finished_move_has_dropped(a, on_grid, monkeypatch):
    async def as_it_was(steps, step):
        steps._remote.entries["d"] = steps._remote.entries["d"].but(register=7, token=1)
        await run(steps, step)

    a.write({"d/x": b"x", "d/y": b"y"})
    a.once()
    (a / "d/x").unlink()
    run = Steps.run
    monkeypatch.setattr(Steps, "run", as_it_was)
    assert not (await a.once_in_process()).problems and on_grid() == {"d/y": b"y"}


async def test_a_name_that_is_added_while_its_directory_is_being_listed_is_found(a, root, monkeypatch):
    async def overtaken(directory, entries):
        monkeypatch.setattr(Upkeep, "_settled_each", settled_each)
        (root / "new").create(b"new")
        await directory.session.file(directory.cap).stat()  # As a step does to check its path.
        return await settled_each(directory, entries)

    async def glance(sweep, cap):
        return [await sweep._remote.grid.file(cap).own_header()]

    monkeypatch.setattr("tenfold.frontends.sync.grid.sweep.READ_REQUESTS", 0)
    monkeypatch.setattr(Sweep, "_glance", glance)  # A single holder may lag.
    settled_each = Upkeep._settled_each
    async with tenfold.connect(a.home) as grid:
        remote = RemoteTree(grid, [await grid.path(a.cap).cap()], {}, ())
        monkeypatch.setattr(Upkeep, "_settled_each", overtaken)
        while not remote.is_current:
            await remote.refresh(Rules())
        await Sweep(remote, lambda: None, lambda: True, Pulse(a.top))._visit(remote.nodes[""].identity)
        await remote.refresh(Rules())
    assert "new" in remote.nodes


def test_a_change_that_has_no_step_yet_is_waiting(tmp_path):
    (tmp_path / "held").write_bytes(b"an edit")
    (scanned := Scanned(tmp_path)).offered()
    assert describe(scanned.tree, {}, {}, {}, {}).waiting.keys() == {"held"}


def test_the_conflict_copy_of_a_file_that_a_line_lets_in_is_synced(a, b):
    a.write({LIST: b"!keep.tmp", "keep.tmp": b"old"})
    a.once(), b.once()
    a.write({"keep.tmp": b"a's"}), b.write({"keep.tmp": b"b's"})
    a.once(), b.once(), a.once()
    assert b"b's" in a.files().values() and len(a.status()["conflicts"]) == 1


@pytest.fixture
def edit_unseen(a, monkeypatch):
    """Edits `f` on a disk that, like FAT, has no time of the last change."""

    def edit():
        a.write({"f": b"new"}), os.utime(a / "f", (10**9, 10**9))

    for module in "disk.scanning", "acting.steps", "disk.folder":
        monkeypatch.setattr(
            f"tenfold.frontends.sync.{module}.stamp_of", lambda at: f"{at.st_size}:{at.st_mtime_ns}:0:0"
        )
    monkeypatch.setattr(scanning, "SETTLED_NS", -1)
    monkeypatch.setattr(folder, "_keeps_ctime", lambda probe: False, raising=False)
    a.write({"f": b"old"}), os.utime(a / "f", (10**9, 10**9))
    return edit


async def test_a_start_finds_an_edit_that_kept_the_stamp(a, on_grid, edit_unseen):
    await a.once_in_process()
    edit_unseen()
    await a.once_in_process()
    assert on_grid() == {"f": b"new"}


def test_a_file_that_is_known_to_have_been_written_is_read_whatever_its_stamp(a, edit_unseen):
    (tree := Scanned(a.top).tree).scan([""])
    old = tree.nodes["f"].content
    edit_unseen()
    tree.scan(["f"], written={"f"})
    assert tree.nodes["f"].content != old


def send(path, size):
    return Step(Do.SEND, path, Local(Kind.FILE, size=size), synced=Synced(Local(Kind.FILE), Remote(Kind.FILE)))


@pytest.mark.parametrize("logs_are_open", [False, True])
async def test_small_files_that_keep_changing_do_not_starve_a_larger_one(monkeypatch, logs_are_open):
    async def run(step):
        started.append(step.path)
        await turn.acquire()

    logs, started, turn = [send(f"{number}.log", 10) for number in range(24)], [], asyncio.Semaphore(0)
    pool = workers.Workers(run, lambda step: None, {step.path for step in logs if logs_are_open})
    working = asyncio.create_task(pool.work())
    for now in range(1 if logs_are_open else 5):
        monkeypatch.setattr(system, "now", lambda now=now: now)
        pool.ended.clear()
        pool.give(pool.free([*logs, send("thesis", 200_000)]))
        for _ in range(workers.LANES["changes"] * bool(now)):
            turn.release()
        for _ in range(20):
            await asyncio.sleep(0)
    working.cancel()
    assert "thesis" in started


@pytest.mark.parametrize("can_connect", [True, False])
async def test_silence_during_work_is_called_offline_before_the_read_gives_up(tmp_path, monkeypatch, can_connect):
    monkeypatch.setattr(health, "SILENCE_S", 0.01 if can_connect else 3600)
    pulse, unanswered = Pulse(tmp_path), SimpleNamespace(stat=asyncio.Event().wait)
    pulse.heard()
    contact = asyncio.create_task(pulse.keep_contact(unanswered, lambda: True, lambda: 0.0, lambda: can_connect))
    async with asyncio.timeout(60):
        while not pulse.error:
            await asyncio.sleep(0.01)
    contact.cancel()
    assert health.state_of(pulse.error) is State.OFFLINE


async def test_a_file_about_which_no_server_answers_has_not_been_checked(a, root, monkeypatch):
    async with tenfold.connect(a.home) as grid:
        sweep = Sweep(RemoteTree(grid, [root.cap()], {}, {}), bool, bool, pulse := Pulse(a.top))
        pulse.begin_round()
        with monkeypatch.context() as patches:
            patches.setattr(grid.peers, "ask", lambda *_: asyncio.sleep(0))
            await sweep._glance(root.cap())
        pulse.end_round()
    assert not pulse.swept_s
