#!/usr/bin/env python3
"""Uploading, downloading and replacing one large file through the command line. Prints JSON.

Times include start-up. The download to a file is compared with what was uploaded.
"""

import argparse
import filecmp
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import localgrid
from saves import size


def run(home: str, *arguments: object) -> tuple[str, float, resource.struct_rusage]:
    """What the command printed, how long it took, and what it used."""
    started = time.monotonic()
    command = [sys.executable, "-m", "tenfold", *map(str, arguments), "--home", home]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        printed = process.stdout.read().strip()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise SystemExit(f"tenfold {arguments[0]} failed")
    return printed, time.monotonic() - started, usage


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=size, default="2G")
    parser.add_argument("--scratch", type=Path, help="where the grid and the files go")
    options = parser.parse_args()
    report = {}

    def timed(name: str, *arguments: object) -> str:
        os.sync()
        servers_s = sum(grid.cpu_s().values())
        printed, seconds, usage = run(grid.home, *arguments)
        report[name] = {
            "mb_s": round(options.size / seconds / 1e6),
            "peak_mib": usage.ru_maxrss >> 10,
            "user_s": round(usage.ru_utime, 1),
            "system_s": round(usage.ru_stime, 1),
            "page_faults": usage.ru_minflt,
            "servers_cpu_s": round(sum(grid.cpu_s().values()) - servers_s, 1),
        }
        return printed

    with localgrid.fresh_grid(10, options.scratch) as grid, tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        source, copy = Path(folder, "source"), Path(folder, "copy")
        with source.open("wb") as file:
            file.writelines(os.urandom(min(1 << 20, options.size - at)) for at in range(0, options.size, 1 << 20))
        cap = timed("up", "put", source)
        with source.open("ab") as file:
            file.write(b"one more line\n")
        timed("replace", "put", source, cap)
        timed("down", "get", cap, os.devnull)
        timed("down_to_file", "get", cap, copy)
        if not filecmp.cmp(source, copy, shallow=False):
            raise SystemExit("the download differs from the upload")
    print(json.dumps(report))


if __name__ == "__main__":
    main()
