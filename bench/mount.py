#!/usr/bin/env python3
"""Everyday programs on a mount, each timed with the mount's caches expired. Prints a table."""

import argparse
import contextlib
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import localgrid
from far_link import Conditions, FarLink

SETUP = "mkdir many; for n in $(seq 100); do echo $n > many/$n; done; sqlite3 db 'CREATE TABLE t(n)'"
JOBS = {
    "cat a small file": "test $(cat many/7) = 7",
    "write a new small file": "echo new > $RANDOM$RANDOM",
    "change 4 KiB and sync": "dd if=/dev/urandom of=many/8 bs=4096 count=1 conv=notrunc,fsync status=none",
    "ls -l of 100 files": "test $(ls -l many | wc -l) = 101",
    "sqlite3, one INSERT": "sqlite3 db 'INSERT INTO t VALUES(1)'",
}


def run_s(script: str, folder: str) -> float:
    started = time.perf_counter()
    subprocess.run(["bash", "-ec", script], cwd=folder, check=True)
    return time.perf_counter() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link", type=Conditions.parse, metavar="MS,MBIT,LOSS", help="such as 40,20,0; needs root")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        link = FarLink(options.link) if options.link else None
        grid = stack.enter_context(localgrid.fresh_grid(10, options.scratch))
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        cap = localgrid.tenfold("mkdir", "--home", grid.home)

        @contextlib.contextmanager
        def mounted():
            command = [Path(sys.executable).with_name("tenfold"), "mount", cap, folder, "--home", grid.home]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as process, contextlib.ExitStack() as end:
                end.callback(process.terminate)
                if not process.stdout.readline():
                    raise SystemExit("the mount did not start")
                yield

        with mounted():
            run_s(SETUP, folder)
        print("| Program | Median ms (worst) |\n|---|---|")
        with link.far_side() if link else contextlib.nullcontext(), mounted():
            for name, script in JOBS.items():
                times_ms = [time.sleep(2.1) or 1000 * run_s(script, folder) for _ in range(options.rounds)]
                print(f"| {name} | {statistics.median(times_ms):.0f} ({max(times_ms):.0f}) |", flush=True)


if __name__ == "__main__":
    main()
