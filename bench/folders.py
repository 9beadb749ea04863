"""Two devices that sync one folder of many small files, with Tenfold and with Syncthing, on loopback.

    python -m bench.folders --files 50000 --syncthing PROGRAM

It needs root, for a network namespace of its own. So nothing leaves the machine, and the bytes on loopback are its own,
though they include what the servers say to each other. Each result is a line of JSON, and every file is checked.
"""

import argparse
import copy
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from xml.etree import ElementTree

from bench.field.rows.synced import SYNCTHING_OPTIONS, make_tree
from bench.localgrid import cpu_s, fresh_grid, memory_mib, tenfold

LIMIT_S = 3600
EDITS, NIGHTS_EDITS = 10, 9


def wire_bytes():
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def wait_for(condition, pause_s=0.01):
    began_s = time.monotonic()
    while not condition():
        assert time.monotonic() < began_s + LIMIT_S
        time.sleep(pause_s)
    return round(time.monotonic() - began_s, 2)


class Pair:
    """Device 0 makes the changes."""

    questions = ()

    def __init__(self, scratch, stack):
        self.scratch, self.processes = scratch, {}
        self.folders, self.homes = ([scratch / f"{what} {side}" for side in (0, 1)] for what in ("folder", "home"))
        for folder in self.folders:
            folder.mkdir(parents=True)
        self.set_up(stack)
        stack.callback(lambda: [self.stop(side) for side in list(self.processes)])

    def start(self, side):
        # STMONITORED keeps Syncthing to one process.
        environment = os.environ | {"STMONITORED": "1", "HOME": str(self.scratch)}
        self.processes[side] = subprocess.Popen(self.command(side), stdout=subprocess.DEVNULL, env=environment)

    def stop(self, side):
        (process := self.processes.pop(side)).terminate()
        process.wait()

    def cpu_s(self):
        assert all(process.poll() is None for process in self.processes.values())
        return sum(cpu_s(process.pid) for process in self.processes.values())

    def memory_mb(self):
        return [round(memory_mib(self.processes[side].pid) * 1.048576) for side in sorted(self.processes)]

    def settle(self):
        before_s = -1
        while (now_s := self.cpu_s()) > before_s + 0.1:
            before_s = now_s
            time.sleep(4)

    def write(self, files):
        for path, content in files.items():
            (self.folders[0] / path).parent.mkdir(parents=True, exist_ok=True)
            (self.folders[0] / path).write_bytes(content)

    def wait_for_arrival(self, files):
        def has_all():
            with suppress(FileNotFoundError):
                while left and (self.folders[1] / left[-1]).read_bytes() == files[left[-1]]:
                    left.pop()
            return not left

        left = list(files)
        return wait_for(has_all)


class Tenfold(Pair):
    questions = ("usage",), ("trash", "list")

    def set_up(self, stack):
        grid = stack.enter_context(fresh_grid(10, self.scratch))
        tenfold("alias", "create", "home", "--home", grid.home)
        for home in self.homes:
            tenfold("join", tenfold("recovery-code", "--home", grid.home), "--home", home)

    def command(self, side):
        return [self.program, "sync", "home:", self.folders[side], "--home", self.homes[side]]

    def prepare(self):
        """`cp` is the quickest way there. `bench.field synced many` times a folder's own first upload."""
        tenfold("cp", "-r", f"{self.folders[0]}/.", "home:", "--home", self.homes[0])


class Syncthing(Pair):
    def set_up(self, stack):
        pass

    def command(self, side):
        return [self.program, "serve", f"--home={self.homes[side]}", "--no-browser", "--no-restart", "--no-upgrade"]

    def prepare(self):
        """Both begin with all files, since it fetched only 13 a second onto a busy disk."""
        shutil.copytree(*self.folders, dirs_exist_ok=True)
        for home in self.homes:
            command = self.program, "generate", f"--home={home}", "--no-port-probing"
            subprocess.run(command, check=True, capture_output=True)
        configs = [ElementTree.parse(home / "config.xml") for home in self.homes]
        ids = [config.find("device").get("id") for config in configs]
        for side, config in enumerate(configs):
            for name, value in (SYNCTHING_OPTIONS | {"listenAddress": f"tcp://127.0.0.1:{22000 + side}"}).items():
                config.find(f"options/{name}").text = value
            config.find("gui").set("enabled", "false")
            shared, device = (copy.deepcopy(config.find(f"defaults/{kind}")) for kind in ("folder", "device"))
            shared.attrib |= {"id": "shared", "path": str(self.folders[side]), "fsWatcherDelayS": "1"}
            ElementTree.SubElement(shared, "device", id=ids[1 - side])
            device.set("id", ids[1 - side])
            device.find("address").text = f"tcp://127.0.0.1:{22001 - side}"
            config.getroot().extend([shared, device])
            config.write(self.homes[side] / "config.xml")


def measure(pair, programs, options):
    def report(row, **figures):
        print(json.dumps({"row": row, "program": pair.program, "files": len(files), **figures}), flush=True)

    def edit(count):
        pair.write(edited := {path: rng.randbytes(3300) for path in rng.sample(paths, count)})
        files.update(edited)
        return edited

    rng, pair.program = random.Random(options.seed), programs[0]
    pair.write(files := make_tree(rng, options.files))
    pair.prepare()
    paths, before = list(files), wire_bytes()
    pair.start(0), pair.start(1)
    took_s = pair.wait_for_arrival(files)
    pair.settle()
    report("first run", s=took_s, kb_each=(wire_bytes() - before) // len(files) / 1e3, mb=pair.memory_mb())
    for pair.program in programs * options.repeats:
        pair.stop(0), pair.stop(1), pair.start(0), pair.settle()
        edited = edit(NIGHTS_EDITS)
        pair.settle()
        before, before_s = wire_bytes(), pair.cpu_s()
        pair.start(1)
        took_s = pair.wait_for_arrival(edited)
        pair.settle()
        report("start", s=took_s, wire_kb=(wire_bytes() - before) // 1000, cpu_s=round(pair.cpu_s() - before_s, 1))
        before_s, waits_s = pair.cpu_s(), []
        for _ in range(EDITS):
            waits_s.append(pair.wait_for_arrival(edit(1)))
            time.sleep(1)
        report("edit", s=sorted(waits_s), cpu_s=round((pair.cpu_s() - before_s) / EDITS, 3), mb=pair.memory_mb())
        for command in pair.questions:
            began_s = time.monotonic()
            subprocess.run([pair.program, *command, "--home", pair.homes[0]], check=True, stdout=subprocess.DEVNULL)
            report(" ".join(command), s=round(time.monotonic() - began_s, 2))
    pair.wait_for_arrival(files)


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m bench.folders", description=__doc__)
    parser.add_argument("--files", type=int, default=50_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--syncthing", nargs="*", default=[], metavar="PROGRAM", help="release 2.0 or later")
    here = str(Path(sys.executable).with_name("tenfold"))
    parser.add_argument("--tenfold", nargs="*", default=[here], metavar="PROGRAM", help="several take turns")
    options = parser.parse_args()
    if "TENFOLD_BENCH_APART" not in os.environ:
        again = "unshare", "--net", sys.executable, "-m", "bench.folders", *sys.argv[1:]
        os.execvpe(again[0], again, os.environ | {"TENFOLD_BENCH_APART": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for kind, programs in (Tenfold, options.tenfold), (Syncthing, options.syncthing):
        with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
            if programs:
                measure(kind(Path(scratch), stack), programs, options)
