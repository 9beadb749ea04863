#!/usr/bin/env python3
"""SQLite's commits per second on a mount, in several modes. Prints a table.

It starts its own grid, through the `tenfold` command of whichever release this Python imports. Each row is checked
through a second mount.
"""

import argparse
import contextlib
import json
import os
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

TENFOLD = [sys.executable, "-m", "tenfold"]
MODES = "wal/normal,wal/full,wal/off,delete/full,delete/off,truncate/normal,memory/off"


def tenfold(*arguments: object) -> None:
    subprocess.run([*TENFOLD, *map(str, arguments)], stdout=subprocess.DEVNULL, check=True)


@contextlib.contextmanager
def mounted(home: str, path: Path) -> Iterator[Path]:
    path.mkdir()
    with subprocess.Popen([*TENFOLD, "mount", "home:", path, "--home", home], stdout=subprocess.PIPE) as mount:
        try:
            assert mount.stdout and mount.stdout.readline().startswith(b"Mounted on")
            yield path
        finally:
            mount.terminate()


def commit_for(path: Path, mode: str, seconds: float, row_bytes: int) -> tuple[int, float]:
    """Returns how many commits were made, and how long they and the close took."""
    journal, sync = mode.split("/")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.executescript(f"PRAGMA journal_mode={journal}; PRAGMA synchronous={sync}; CREATE TABLE t(filler)")
        count, began = 0, time.monotonic()
        while time.monotonic() - began < seconds:
            database.execute("INSERT INTO t VALUES (?)", (os.urandom(row_bytes),))
            count += 1
    return count, time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--modes", default=MODES, help="each is journal_mode/synchronous")
    parser.add_argument("--seconds", type=float, default=4, help="for each mode")
    parser.add_argument("--row-bytes", type=int, default=200)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tenfold-bench-") as top, contextlib.ExitStack() as stack:
        grid = Path(top, "grid")
        stack.callback(tenfold, "grid", "down", "--dir", grid)
        tenfold("grid", "up", "--dir", grid)
        home = json.loads((grid / "grid.json").read_text())["home"]
        tenfold("alias", "create", "home", "--home", home)
        here, there = (stack.enter_context(mounted(home, Path(top, name))) for name in ("here", "there"))
        for number, mode in enumerate(options.modes.split(",")):
            count, took_s = commit_for(here / f"{number}.db", mode, options.seconds, options.row_bytes)
            with contextlib.closing(sqlite3.connect(there / f"{number}.db", timeout=60)) as database:
                assert database.execute("SELECT count(*) FROM t").fetchone() == (count,)
            print(f"{mode:16} {count / took_s:8.1f} commits/s", flush=True)


if __name__ == "__main__":
    main()
