"""A large folder starts from its bookmark, and works in proportion to what has changed."""

import asyncio
import os

import pytest

import tenfold
from tenfold.client.directory.hints.change_log import KEPT_RECORDS, change_log_cap
from tenfold.frontends.sync import engine
from tenfold.frontends.sync.acting.steps import Steps
from tenfold.frontends.sync.grid import sweep
from tenfold.frontends.sync.grid.remote import RemoteTree
from tenfold.frontends.sync.running import sync
from tests.sync.test_watching import until

pytestmark = pytest.mark.usefixtures("as_if_large")
TREE = {f"{top}/{inner}/{name}": f"{top}{inner}{name}".encode() for top in "pq" for inner in "xy" for name in "12"}


class Killed(Exception):
    pass


@pytest.fixture
def grid(live):
    with tenfold.connect_blocking(live.home) as grid:
        yield grid


@pytest.fixture
def read(a, monkeypatch):
    """The paths that `a` has read on the grid since it synced the tree."""

    async def noting(remote, cap):
        paths.update(remote.tree.paths_of(cap.index.hex()))
        await look(remote, cap)

    a.write(TREE)
    for _ in range(2):  # A single pass does not listen, so the next one meets its hints.
        asyncio.run(a.once_in_process())
    paths, look = set(), RemoteTree._look
    monkeypatch.setattr(RemoteTree, "_look", noting)
    return paths


async def test_a_start_reads_only_the_way_to_what_has_changed(a, live, read, on_grid):
    live.cli("put", "-", f"{a.cap}/p/x/1", stdin=b"theirs"), a.write({"q/y/2": b"mine"})
    await a.once_in_process()
    assert a.files() == on_grid() == TREE | {"p/x/1": b"theirs", "q/y/2": b"mine"}
    assert read <= {"", "p", "p/x", "p/x/1", "q", "q/y", "q/y/2"}


async def test_a_move_between_directories_that_were_not_read_stays_a_move(a, live, read, on_grid):
    inode = (a / "p/x/1").stat().st_ino
    live.cli("mv", f"{a.cap}/p/x", f"{a.cap}/q/y/z"), a.write({"p/x/2": b"mine"})
    await a.once_in_process()
    assert a.files() == on_grid() and a.files()["q/y/z/2"] == b"mine" and (a / "q/y/z/1").stat().st_ino == inode


async def test_a_time_that_is_set_on_either_side_travels(a, root, read):
    async with tenfold.connect(a.home) as other:
        for path in "p/y/1", "q/x":
            await (other.path(a.cap) / path).set_attributes(mtime_ns=10**17)
    for path in "p/x/1", "q/y":
        os.utime(a / path, (10**9, 10**9))
    await a.once_in_process()
    assert (root / "p/x/1").info().mtime_ns == (root / "q/y").info().mtime_ns == 10**18
    assert (a / "p/y/1").stat().st_mtime_ns == (a / "q/x").stat().st_mtime_ns == 10**17


@pytest.mark.parametrize("command", ["echo mine > p/x/1", "rm p/x/1", "rm -r p", "mv p r", "mv q/y/1 p/x/new"])
async def test_what_nobody_announced_is_not_lost(grid, a, root, read, on_grid, command):
    grid.open((root / "p/x/1").entry().cap).replace(b"edited")
    (grid.path((root / "p/x").entry().cap) / "new").create(b"added")
    await a.once_in_process()
    assert a.files() == TREE
    a.shell(command)
    mine = {*a.files().values()}
    assert not (await a.once_in_process()).problems
    assert {*on_grid().values()} >= mine - {TREE["p/x/1"]} | {b"edited", b"added"}


@pytest.mark.parametrize("by", ["its laps", "catching up"])
async def test_and_the_sweep_finds_it(grid, a, root, read, monkeypatch, by):
    grid.open((root / "p/x/1").entry().cap).replace(b"edited")
    (grid.path((root / "q/y").entry().cap) / "new").create(b"added")
    catching_up = {"LEAST_LAP_S": 3600, "CAUGHT_UP_S": 0, "CATCH_UP_AFTER_S": 0, "CATCH_UP_GAP_S": 0.05}
    for name, value in ({"GAP_S": 0.05, "LEAST_LAP_S": 0} if by == "its laps" else catching_up).items():
        monkeypatch.setattr(sweep, name, value)
    monkeypatch.setattr(engine, "TIDY_S", 3600)
    async with tenfold.connect(a.home) as grid:
        running = asyncio.create_task(sync(grid, grid.path(a.cap), a.top, lambda: None))
        await until(lambda: a.files() == TREE | {"p/x/1": b"edited", "q/y/new": b"added"})
        running.cancel(), await asyncio.wait([running])


@pytest.mark.parametrize("why", ["a hint", "an emptying"])
@pytest.mark.parametrize("is_moved", [False, True])
async def test_what_was_still_to_be_fetched_at_a_kill_is_fetched(a, live, read, on_grid, monkeypatch, why, is_moved):
    async def die(steps, step):
        await until(lambda: not is_moved or any(moved))
        raise Killed

    def moving(engine):
        moved.append(is_moved and not move(engine))

    live.cli("put", "-", f"{a.cap}/p/x/new", stdin=b"new") if why == "a hint" else a.shell("rm ?/?/?")
    moved, move = [], engine.Engine._move_bookmark
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(Steps, "run", die), patch.setattr(engine.Engine, "_move_bookmark", moving)
        await a.once_in_process()
    await a.once_in_process()
    assert a.files() == on_grid() and TREE.items() <= a.files().items()


async def test_a_gap_in_the_log_has_every_file_read(grid, a, root, read):
    grid.open((root / "p/x/1").entry().cap).replace(b"edited")
    grid.open(change_log_cap(root.cap())).replace((10 * KEPT_RECORDS).to_bytes(8) + bytes(12 * KEPT_RECORDS))
    await a.once_in_process()
    assert a.files()["p/x/1"] == b"edited" and read >= TREE.keys()


async def test_a_file_that_was_moved_out_edited_and_moved_back_is_fetched(a, live, root, as_if_large):
    (root / "team").mkdir()
    inside, outside, a.cap = f"{a.cap}/team/f", f"{a.cap}/f", f"{a.cap}/team"
    a.write({"f": b"old"}), await a.once_in_process(), await a.once_in_process()
    live.cli("mv", inside, outside), live.cli("put", "-", outside, stdin=b"new"), live.cli("mv", outside, inside)
    await a.once_in_process()
    assert a.files() == {"f": b"new"}
