"""The watcher and the scan together, on a real folder."""

import asyncio
import contextlib
import itertools
import math
from pathlib import Path

import pytest
from inotify_simple import Event, flags

from tenfold.frontends.sync.disk import notifiers, scanning, watching
from tenfold.frontends.sync.disk.notifiers import Inotify, WholeTree
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.watching import Watcher


@contextlib.asynccontextmanager
async def watched(top, kind=Inotify):
    (top / ".tenfold-sync").mkdir()
    watcher = Watcher(top, kind)
    tree = LocalTree(top, {}, watcher=watcher)
    task = asyncio.create_task(watcher.run(tree.scan))
    await until(lambda: tree.nodes)
    try:
        yield tree, watcher
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def until(condition):
    async with asyncio.timeout(20):
        while not condition():
            await asyncio.sleep(0.02)


def watches():
    """The inodes that this process watches."""
    lines = []
    for info in Path("/proc/self/fdinfo").iterdir():
        with contextlib.suppress(OSError):
            lines += info.read_text().splitlines()
    return {int(line.split()[2].removeprefix("ino:"), 16) for line in lines if line.startswith("inotify ")}


def size_of(tree, path):
    return tree.nodes[path].size if path in tree.nodes else None


@pytest.mark.parametrize("kind", [Inotify, WholeTree])
async def test_changes_are_heard_in_new_renamed_and_replaced_directories(tmp_path, kind):
    async with watched(tmp_path, kind) as (tree, _):
        sizes = itertools.count(1)

        async def edit(path):
            for size in itertools.islice(sizes, 2):
                (tmp_path / path).write_bytes(b"x" * size)
                await until(lambda: size_of(tree, path) == size)  # noqa: B023

        (tmp_path / "a/b").mkdir(parents=True)
        await edit("a/b/x")
        (tmp_path / "a").rename(tmp_path / "c"), (tmp_path / "a/b").mkdir(parents=True)
        await edit("c/b/x"), await edit("a/b/x")
        for old, new in "at", "ca", "tc":
            (tmp_path / old).rename(tmp_path / new)
        await edit("c/b/x"), await edit("a/b/x")
        (tmp_path / "a/b/x").unlink()
        await until(lambda: "a/b/x" not in tree.nodes)


async def test_renames_are_paired_even_if_they_interleave_and_an_arrival_is_no_departure(tmp_path, monkeypatch):
    renames = []
    with contextlib.closing(notifier := Inotify(tmp_path, lambda _: None, lambda *ends: renames.append(ends))):
        notifier.enter("", str(tmp_path))
        left, came, watch = flags.MOVED_FROM, flags.MOVED_TO, notifier._watches[""]
        events = (left, 1, "a"), (left, 2, "b"), (came, 3, "from outside"), (came, 1, "A"), (came, 2, "B")
        monkeypatch.setattr(notifier._inotify, "read", lambda timeout: [Event(watch, *event) for event in events])
        notifier._read()
    assert renames == [("a", notifiers.ELSEWHERE), ("b", notifiers.ELSEWHERE), ("a", "A"), ("b", "B")]


async def test_exactly_what_is_synced_is_watched(tmp_path):
    top, outside, others = tmp_path / "top", tmp_path / "outside", watches()
    for directory in top / "kept/below", top / "leaving/below", outside / "below":
        directory.mkdir(parents=True)
    for one, other in itertools.permutations(range(11), 2):
        (top / f"node_modules/{one}").mkdir(parents=True, exist_ok=True)
        (top / f"node_modules/{one}/{other}").symlink_to(f"../{other}")
    (top / "link").symlink_to(outside), (top / ".tenfoldignore").write_text("node_modules")

    def are_watched(*paths):
        return watches() - others == {(top / path).stat().st_ino for path in ("", *paths)}

    async with watched(top):
        assert are_watched("kept", "kept/below", "leaving", "leaving/below")
        (top / "leaving").rename(outside / "left"), (top / "leaving").symlink_to(outside / "left")
        await until(lambda: are_watched("kept", "kept/below"))
        (top / ".tenfoldignore").write_text("node_modules\nbelow")
        await until(lambda: are_watched("kept"))
    assert watches() == others


async def test_an_edit_is_found_when_the_queue_has_overflowed(tmp_path):
    (tmp_path / "d").mkdir()
    async with watched(tmp_path) as (tree, _):
        for number in range(int(Path("/proc/sys/fs/inotify/max_queued_events").read_text()) + 10):
            (tmp_path / str(number % 2)).touch()
        (tmp_path / "d/lost").write_bytes(b"x")
        await until(lambda: "d/lost" in tree.nodes)


async def test_a_watch_that_dies_is_reported_and_made_again(tmp_path, monkeypatch):
    monkeypatch.setattr(watching, "FAILED_S", 0.5)
    made = []

    def make(*arguments):
        made.append(WholeTree(*arguments))
        return made[-1]

    async with watched(tmp_path, make) as (tree, watcher):
        for emitter in made[0]._observer.emitters:
            emitter.stop()
        await until(lambda: "stopped watching" in watcher.fault)
        (tmp_path / "x").touch()
        await until(lambda: "x" in tree.nodes and not watcher.fault and len(made) == 2)


async def test_a_notifier_that_cannot_be_trusted_is_backed_by_scans(tmp_path, monkeypatch):
    monkeypatch.setattr(watching, "DOUBTED_S", 0.5)
    async with watched(tmp_path, lambda top, *_: WholeTree(top, lambda path: None, lambda *paths: None)) as (
        tree,
        watcher,
    ):
        (tmp_path / "x").touch()
        await until(lambda: "x" in tree.nodes)
        assert "does not tell" in watcher.doubt


async def test_a_write_through_a_name_outside_the_folder_is_found_without_a_full_scan(tmp_path, monkeypatch):
    monkeypatch.setattr("tenfold.frontends.sync.disk.watching.DOUBTED_S", 0.1)
    (top := tmp_path / "folder").mkdir()
    (tmp_path / "outside").write_bytes(b"")
    (top / "f").hardlink_to(tmp_path / "outside")
    async with watched(top, Inotify) as (tree, _):
        scanned_s = tree.scanned_s
        for size in (1, 2):
            (tmp_path / "outside").write_bytes(b"x" * size)
            await until(lambda: size_of(tree, "f") == size)  # noqa: B023
        assert tree.scanned_s == scanned_s


async def test_a_file_that_a_program_is_at_work_on_gets_no_lease(tmp_path, monkeypatch):
    monkeypatch.setattr(notifiers, "OPEN_S", math.inf), monkeypatch.setattr(notifiers, "CLOSED_S", math.inf)
    (place := tmp_path / "log").write_bytes(b"")
    async with watched(tmp_path) as (tree, _):
        await until(lambda: "log" in tree.nodes)
        with open(place, "ab", buffering=0) as log:
            log.write(b"line")
            await until(lambda: "log" in tree.open_files and size_of(tree, "log") == 4)
            monkeypatch.setattr(tree, "_is_being_written", (asked := []).append)
            log.write(b"line")
            await until(lambda: size_of(tree, "log") == 8)
            assert tree.is_being_written(str(place))
        await until(lambda: "log" not in tree.open_files)
        assert tree.is_being_written(str(place)) is False and not asked
        (tmp_path / "new").write_bytes(b""), (tmp_path / "new").rename(place)
        await until(lambda: str(place) in asked)


async def test_the_notice_of_one_programs_close_settles_no_file_that_another_has_open(tmp_path, monkeypatch):
    monkeypatch.setattr(notifiers, "CLOSED_S", math.inf), monkeypatch.setattr(scanning, "SETTLED_NS", -1)
    with (place := tmp_path / "array").open("wb"):
        async with watched(tmp_path) as (tree, watcher):
            place.open("r+b").close()
            await until(lambda: watcher.is_being_written(str(place)) is False)
            tree.scan(["array"])
            assert not tree.nodes["array"].settled
