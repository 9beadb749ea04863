"""How long the app's pages take with very many files: while its folder first sends them, and afterwards.

    python -m bench.app --files 100000

Half of the files are in one directory, and the rest in directories of 50. Each result is a line of JSON.
"""

import argparse
import asyncio
import http.client
import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import closing
from functools import partial
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from bench.localgrid import fresh_grid, memory_mib, tenfold
from tenfold import Entry, Kind, connect

EVERYDAY = {
    "": "Room",
    "files?at=home:": "tree",
    "files?at=home:tree/0": "0.txt",
    "versions?at=home:tree/0/0.txt": "by",
}
"""Each page, and something that it must show."""
LARGE = {
    "files?at=home:flat": "1 to 50 of",
    "files?at=home:flat&start=100": "101 to 150 of",
    "files?at=home:flat&find=123": "123.txt",
    "shared": "tree / 0",
    "trashed": "gone",
}


def fetch(address, page, method="GET"):
    with closing(http.client.HTTPConnection(address.netloc)) as connection:
        connection.request(method, address.path + page, headers={"Origin": f"http://{address.netloc}"})
        return connection.getresponse().read().decode()


def time_pages(address, pages, times_s):
    for page, words in pages.items():
        began_s = time.monotonic()
        assert words in (text := fetch(address, page)), text
        times_s[page].append(time.monotonic() - began_s)


def report(phase, times_s):
    for page, all_s in times_s.items():
        figures = {"first": all_s[0], "median": statistics.median(all_s), "worst": max(all_s)}
        figures = {f"{name}_ms": round(value * 1000) for name, value in figures.items()}
        print(json.dumps({"phase": phase, "page": page, "count": len(all_s), **figures}), flush=True)
    times_s.clear()


def fill(top, count, *, symlinks):
    for number in range(count // 2):
        for directory in top / "flat", top / f"tree/{number // 50}":
            directory.mkdir(parents=True, exist_ok=True)
            file = directory / f"{number}.txt"
            (file.symlink_to if symlinks and number >= 50 and number % 10 else file.write_text)(str(number))


async def send_symlinks(home, top):
    """With one save for each directory."""

    async def add(directory, rows):
        for link in filter(Path.is_symlink, directory.iterdir()):
            await rows.set(link.name, Entry(link.name, Kind.SYMLINK, 0o777, target=os.readlink(link)))

    async with connect(home, timeout_s=120) as grid:
        for directory in top / "flat", *(top / "tree").iterdir():
            cap = await grid.path(f"home:{directory.relative_to(top)}").mkdir(parents=True, exist_ok=True)
            await grid.directory(cap).edit(partial(add, directory))


def measure(address, top):
    times_s = defaultdict(list)
    fetch(address, f"add-folder?{urlencode({'top': top, 'merge': 1})}", "POST")
    while "All is saved" not in (status := fetch(address, "now")):
        assert "needs you" not in status, status
        for page in EVERYDAY:
            time.sleep(0.5)
            time_pages(address, {page: EVERYDAY[page]}, times_s)
    report("sending", times_s)
    fetch(address, "share?at=home:tree/0", "POST")
    for _ in range(3):
        time_pages(address, EVERYDAY | LARGE, times_s)
    report("saved", times_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--symlinks", action="store_true", help="for nine names in ten, to spare the servers' disks")
    parser.add_argument("--scratch", type=Path)
    arguments = parser.parse_args()
    with fresh_grid(10, arguments.scratch) as grid:
        user = grid.folder.parent
        fill(top := user / "Tenfold", arguments.files, symlinks=arguments.symlinks)
        for command in (
            ("alias", "create", "home"),
            ("mkdir", "-p", "home:tree/0/gone"),
            ("rm", "home:tree/0/gone"),
            ("put", top / "tree/0/0.txt", "home:tree/0/0.txt"),
        ):
            tenfold(*command, "--home", grid.home)
        if arguments.symlinks:
            asyncio.run(send_symlinks(grid.home, top))
        command = [sys.executable, "-m", "tenfold", "app", "--no-browser", "--home", grid.home]
        no_desktop = {"HOME": str(user), "PATH": os.devnull}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=no_desktop) as app:
            try:
                began_s = time.monotonic()
                measure(urlsplit(app.stdout.readline().split()[-1]), top)
                print(json.dumps({"all_s": round(time.monotonic() - began_s), "mib": round(memory_mib(app.pid))}))
            finally:
                app.terminate()


if __name__ == "__main__":
    main()
