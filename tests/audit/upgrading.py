"""Upgrades a grid of release 0.7.0 one server at a time, while devices of both releases save and rename:

    python -m tests.audit.upgrading OLD/bin/python

No call may fail, and the ledger that they share must end with each confirmed append exactly once.
A copy of the grid then goes back to that release. The grid itself enables the new feature, which must shut the older
devices out, and what both releases had saved must come back after it is overwritten.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from tests.live_grid import LiveGrid, is_alive, wait_for

DEVICE = """
import json, os, select, sys, time, tenfold
home, label, ledger, tree = sys.argv[1:]
count = longest_s = 0
with tenfold.connect_blocking(home) as grid:
    top = grid.path(tree)
    (top / "inner").mkdir()
    while not select.select([sys.stdin], [], [], 0.05)[0]:
        count, began = count + 1, time.monotonic()
        grid.open(ledger).append(f"{label}:{count}\\n".encode(), once=f"{label}:{count}")
        longest_s = max(longest_s, time.monotonic() - began)
        (top / "draft").create(str(count).encode() + b" " + os.urandom(100_000 * (count % 5 == 0)))
        (top / "draft").rename(top / "inner/text")
print(json.dumps([count, longest_s]))
"""


def check_history(grid, ledger, trees):
    def read(*options):
        return [grid.cli("get", path, *options).text for path in paths]

    paths = [ledger, *(f"{tree}/inner/text" for tree in trees)]
    before = read()
    at = "--at", datetime.now(UTC).isoformat()
    for path in paths:
        grid.cli("put", "-", path)
    assert not any(read())
    assert read(*at) == before
    for tree in trees:
        grid.cli("rm", "-r", f"{tree}/inner")
    for top in ledger, *trees:
        grid.cli("restore", top, *at)
    assert read() == before


def main(older):
    def run_older(*words, code=0):
        result = subprocess.run([older, "-m", "tenfold", *map(str, words)], capture_output=True, input=b"")
        assert result.returncode == code, result
        return (result.stderr if code else result.stdout).decode().strip()

    def start_device(label, python):
        home = shutil.copytree(unused, Path(scratch, label))
        command = [python, "-c", DEVICE, home, label, ledger, trees.setdefault(label, run_older("mkdir", *at_home))]
        return stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))

    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        grid, trees = LiveGrid(Path(scratch, "grid")), {}
        stack.callback(grid.command, "down")
        run_older("grid", "up", "--dir", grid.folder)
        unused, at_home = shutil.copytree(grid.home, Path(scratch, "unused")), ("--home", grid.home)
        ledger = run_older("put", "-", *at_home)
        pythons = {"old-a": older, "old-b": older, "new-a": sys.executable, "new-b": sys.executable}
        devices = {label: start_device(label, python) for label, python in pythons.items()}
        for server in grid.servers:
            time.sleep(2)
            os.kill(server.pid, signal.SIGTERM)
            wait_for(lambda server=server: not is_alive(server.pid))
            grid.start(server.index)
            grid.cli("server", "status", "--wait", "--dir", grid.settings_folder(server.index))
        results = {label: json.loads(device.communicate()[0]) for label, device in devices.items()}
        lines = grid.cli("get", ledger).text.split()
        for label, (count, longest_s) in results.items():
            print(f"{label}: {count} rounds, and the longest append took {longest_s:.1f} s")
            assert [line for line in lines if line.startswith(label)] == [f"{label}:{n + 1}" for n in range(count)]
            assert grid.cli("get", f"{trees[label]}/inner/text").text.split()[0] == str(count)

        grid.cli("put", "-", f"{trees['old-a']}/new")
        grid.command("down")
        back = LiveGrid(shutil.copytree(grid.folder, Path(scratch, "back")))
        stack.callback(back.command, "down")
        run_older("grid", "up", "--dir", back.folder)
        there = "--home", back.folder / "home"
        assert run_older("get", ledger, *there).split() == lines
        for label, (count, _) in results.items():
            assert run_older("get", f"{trees[label]}/inner/text", "--length", len(str(count)), *there) == str(count)
        run_older("put", "-", f"{trees['new-a']}/back", *there)
        back.command("down")

        grid.command("up")
        assert run_older("get", ledger, *at_home).split() == lines
        grid.cli("coop", "enable", "--dir", grid.folder / "cooperative")
        grid.cli("publish", grid.folder / "cooperative" / "roster")
        assert "does not understand this one" in run_older("get", ledger, "--home", Path(scratch, "old-a"), code=4)
        assert grid.cli("get", ledger).text.split() == lines
        check_history(grid, ledger, trees.values())
        assert not any("Traceback" in grid.log(server.index) for server in grid.servers)
    print("held")


if __name__ == "__main__":
    main(sys.argv[1])
