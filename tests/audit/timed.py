"""Runs the scripts, each on a grid of its own: python -m tests.audit.timed [NAME...]. Needs root.

They depend on time, so they are not in CI. A missed bound is LATE, and the script goes on; anything else is WRONG.
"""

import argparse
import inspect
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from tests.audit import (
    answers,
    devices,
    endings,
    killing,
    losses,
    network,
    outside,
    recoveries,
    renames,
    reports,
    rotting,
    scripts,
    splicing,
    syncing,
    unfinished,
)


def _scripts_in(*modules):
    return {name: each for module in modules for name, each in vars(module).items() if hasattr(each, "servers")}


AIMED = _scripts_in(unfinished, reports, endings)
SCRIPTS = AIMED | _scripts_in(
    scripts, recoveries, rotting, losses, devices, killing, renames, answers, splicing, syncing
)


class Stopwatch:
    def __init__(self):
        self.lines, self.late = [], False
        self.start()

    def start(self):
        self.started = time.monotonic()

    def stop(self, what, bound_s):
        taken_s = time.monotonic() - self.started
        self.late |= taken_s > bound_s
        self.lines.append(f"{what}: {taken_s:.1f} s of {bound_s}{' LATE' if taken_s > bound_s else ''}")

    def within(self, bound_s, what, condition):
        """Counts from the last `start`."""
        outside.wait_until(condition, what, bound_s + 90)
        self.stop(what, bound_s)


def play(name, seed, scratch):
    network.enter()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job would pass on "ignore".
    script, watch = SCRIPTS[name], Stopwatch()
    folder = Path(tempfile.mkdtemp(prefix="tenfold-audit-", dir=scratch))
    try:
        with outside.Grid(folder, script.servers, script.cuts) as grid, network.far_links():
            script(grid, watch, Random(seed))
        verdict = "LATE" if watch.late else "held"
    except Exception:
        verdict = "WRONG"
        watch.lines += [*traceback.format_exc(-3).splitlines()]
    shutil.rmtree(folder) if verdict == "held" else watch.lines.append(f"kept {folder}")
    print(f"{verdict:6} {name}: {inspect.getdoc(script)}", *watch.lines, sep="\n         ")
    return verdict != "held"


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.timed", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(SCRIPTS))
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scratch", default=tempfile.gettempdir())
    options = parser.parse_args()
    if len(options.names) == 1:
        return play(options.names[0], options.seed, options.scratch)
    command = [sys.executable, "-m", __spec__.name, "--seed", str(options.seed), "--scratch", options.scratch]
    with ThreadPoolExecutor(options.jobs) as threads:
        codes = list(threads.map(lambda name: subprocess.call([*command, name]), options.names or SCRIPTS))
    print(f"{codes.count(0)} passed, {len(codes) - codes.count(0)} failed")
    return any(codes)


if __name__ == "__main__":
    sys.exit(main())
