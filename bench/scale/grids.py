"""The grid of a run on one machine: made and filled once, and copied for each run, which may have hard disks."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from bench.field.site import each, mount_disks
from bench.localgrid import LocalGrid
from bench.scale.filling import fill
from bench.scale.plan import PLAN_FILE, Plan
from tenfold.config.cooperative import Cooperative
from tenfold.grid.layout import Layout

_DONE_FILE = "complete"


def make_template(folder: Path, servers: int, shares: int, populate: Callable[[LocalGrid], object]) -> None:
    """Does nothing if the folder has one already."""
    if (folder / _DONE_FILE).exists():
        return
    if folder.exists():
        raise SystemExit(f"{folder} is not a complete template; remove it, or name another folder")
    grid = LocalGrid(folder)
    try:
        grid.command("up", "--servers", servers)
        populate(grid)
    finally:
        grid.command("down")
    fill(grid, folder, shares)
    (folder / _DONE_FILE).touch()


@contextlib.contextmanager
def running_copy(
    template: Path, scratch: Path | None, *, hard_disks: bool, server_cores: Sequence[int]
) -> Iterator[LocalGrid]:
    """Every copy has the same roster, and so the same victims."""
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tenfold-bench-", dir=scratch)))
        grid, count = LocalGrid(folder / "grid"), len(LocalGrid(template).servers)
        shutil.copytree(template, grid.folder, ignore=lambda path, _: ["data"] * (Path(path) == template))
        (grid.folder / "data").mkdir()
        places = [grid.folder / "data" / str(index) for index in range(count)]
        if hard_disks:
            disks = mount_disks(stack, folder, "h" * count, mounts := {n: folder / f"disk-{n}" for n in range(count)})
            for index, mount in mounts.items():
                places[index].symlink_to(mount / "data")
        each(lambda index: _copy(template / "data" / str(index), places[index].resolve()), range(count))
        stack.callback(grid.command, "down")
        grid.cores, grid.has_hard_disks = server_cores, hard_disks
        started = time.monotonic()
        grid.command("up", "--servers", count)
        print(f"all servers were up after {time.monotonic() - started:.0f} s", file=sys.stderr)
        if hard_disks:
            grid.empty_caches(range(count))
            disks.send_signal(signal.SIGUSR1)
            stack.callback(disks.send_signal, signal.SIGUSR2)
        with Cooperative.open(Layout(grid.folder).cooperative) as cooperative:  # Ports may have been taken meanwhile.
            plan = msgspec.structs.replace(Plan.load(grid.folder), roster=cooperative.roster_raw)
        (grid.folder / PLAN_FILE).write_bytes(msgspec.json.encode(plan))
        yield grid


def _copy(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", "--reflink=auto", "--sparse=always", source, target], check=True)


def divide_cores(for_servers: int | None) -> tuple[list[int], list[int]]:
    """The servers' and the devices'."""
    cores = sorted(os.sched_getaffinity(0))
    return (cores[:for_servers], cores[for_servers:] or cores) if for_servers else (cores, cores)
