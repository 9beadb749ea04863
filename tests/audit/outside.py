"""The product as an outsider has it: the `tenfold` command, grid.json, signals and the servers' folders."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.audit import network

TENFOLD = str(Path(sys.executable).with_name("tenfold"))
OLDER_PYTHON = os.environ.get("TENFOLD_AUDIT_OLDER") or sys.executable
"""That of an earlier release. It makes the grid, and runs every other server and device."""
IS_OLDER = os.path.abspath(os.environ.get("TENFOLD_AUDIT_OLDER", "")) == sys.executable
HAS_HISTORY = not os.environ.get("TENFOLD_AUDIT_OLDER")
REPOSITORY = Path(__file__).parents[2]
HUNG_S = 240
SECTOR_BYTES = 512


def python_for(number):
    return sys.executable if number % 2 else OLDER_PYTHON


def tenfold(*arguments, home=None, data=b"", group=None, python=sys.executable):
    command = [Path(python).with_name("tenfold"), *map(str, arguments)]
    environment = {**os.environ, "TENFOLD_HOME": str(home or "/nonexistent")}
    return subprocess.run(command, input=data, capture_output=True, env=environment, timeout=HUNG_S, group=group)


def output(result):
    assert result.returncode == 0, f"{result.args[1]} exited with {result.returncode}: {result.stderr.decode()}"
    return result.stdout


def each(function, items):
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(function, items))


def wait_until(condition, what, limit_s=HUNG_S):
    deadline = time.monotonic() + limit_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"never happened: {what}"
        time.sleep(0.2)
    return result


def is_alive(pid):
    """A killed process keeps its locks until its last thread has come back from the disk."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def flip_bits_in(path, count, random):
    with path.open("r+b", buffering=0) as file:
        for _ in range(count):
            offset = random.randrange(path.stat().st_size or 1)
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << random.randrange(8)]), offset)


def spoil_sectors(path, rate, random):
    """Each becomes zeros, noise or a copy of another, or has one bit flipped."""
    with path.open("r+b", buffering=0) as file:
        sectors = range(0, path.stat().st_size, SECTOR_BYTES)
        for offset in sectors:
            if random.random() < rate and (old := os.pread(file.fileno(), SECTOR_BYTES, offset)):
                flipped = (int.from_bytes(old) ^ 1 << random.randrange(8 * len(old))).to_bytes(len(old))
                other = os.pread(file.fileno(), len(old), random.choice(sectors))
                new = random.choice([bytes(len(old)), random.randbytes(len(old)), other, flipped])
                os.pwrite(file.fileno(), new, offset)


class Grid:
    """A local grid. Each command runs on a device that has seen nothing, so its memory cannot cover for the servers."""

    def __init__(self, folder, count, cuts=False):
        self.folder, self.path, self.cuts = folder, folder / "grid", cuts
        self.stopped, self.paused, self.lies = set(), set(), {}
        self.manage("up", "--servers", count, python=OLDER_PYTHON)
        self.unused_home = folder / "unused-home"
        shutil.copytree(self.listing()["home"], self.unused_home)
        if cuts or sys.executable != OLDER_PYTHON:
            self.manage("down")
            self.start(*self.everyone)
            self.wait_until_ready()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.manage("down")

    def manage(self, verb, *arguments, **options):
        return output(tenfold("grid", verb, "--dir", self.path, *arguments, **options))

    def listing(self):
        return json.loads((self.path / "grid.json").read_text())

    @property
    def servers(self):
        return self.listing()["servers"]

    @property
    def everyone(self):
        return list(range(len(self.servers)))

    def others(self, indexes):
        return [index for index in self.everyone if index not in indexes]

    def new_home(self):
        return shutil.copytree(self.unused_home, self.folder / "homes" / os.urandom(6).hex())

    def run(self, *arguments, data=b"", home=None):
        return tenfold(*arguments, data=data, home=home or self.new_home())

    def do(self, *arguments, **options):
        return output(self.run(*arguments, **options))

    def put(self, data):
        return self.do("put", "-", data=data).decode().strip()

    def stat(self, cap):
        return json.loads(self.do("stat", cap, "--json"))

    def check(self, cap):
        return json.loads(self.run("check", cap, "--json").stdout)

    def holders(self, cap):
        indexes = {server["id"]: server["index"] for server in self.servers}
        return [indexes[server["id"]] for server in self.check(cap)["servers"]]

    def is_whole(self, cap, version, count=10):
        found = self.check(cap)
        shares = {server["share"] for server in found["servers"] if server["version"] == version}
        return found["shares"] == count == len(shares)

    def are_ready(self, indexes):
        group = network.VOLUNTEER_GROUP if self.cuts else None
        servers = json.loads(tenfold("grid", "status", "--dir", self.path, "--json", group=group).stdout)["servers"]
        return all(servers[index]["state"] == "ready" for index in indexes)

    def wait_until_ready(self):
        wait_until(lambda: self.are_ready(self.others(self.stopped)), "every running server ready")

    def kill(self, *indexes):
        pids = self._signal(set(indexes) - self.stopped, signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, pids)), "killed servers gone")
        self.stopped.update(indexes)
        self.paused.difference_update(indexes)

    def pause(self, *indexes):
        self._signal(set(indexes) - self.stopped, signal.SIGSTOP)
        self.paused.update(set(indexes) - self.stopped)

    def resume(self, *indexes):
        self._signal(set(indexes) - self.stopped, signal.SIGCONT)
        self.paused.difference_update(indexes)

    def corrupt(self, indexes, lies, often=1.0):
        """Restarts these servers inside liar.py, from now on. With no lies they are honest again."""
        self.kill(*indexes)
        self.lies |= {index: [often, os.urandom(4).hex(), *lies] if lies else None for index in indexes}
        self.start(*indexes)

    def _start_liar(self, index):
        """The shell lets go of it. `grid start` then finds it running, and `grid down` stops it."""
        command = [python_for(index), "-m", "tests.audit.liar", self.keys(index), *map(str, self.lies[index])]
        options = {
            "cwd": REPOSITORY,
            "stdout": subprocess.PIPE,
            "group": network.group_of(index) if self.cuts else None,
        }
        with (
            self.log(index).open("ab") as log,
            subprocess.Popen(["sh", "-c", '"$@" &', "sh", *command], stderr=log, **options) as shell,
        ):
            assert shell.stdout.readline(), f"a liar did not start; see {self.log(index)}"

    def start(self, *indexes):
        each(self._start_liar, [index for index in indexes if self.lies.get(index) and index in self.stopped])
        if self.cuts or sys.executable != OLDER_PYTHON:
            each(self._start_one, indexes)
        elif indexes:
            self.manage("start", *indexes)
        self.stopped.difference_update(indexes)

    def _start_one(self, index):
        self.manage("start", index, group=network.group_of(index) if self.cuts else None, python=python_for(index))

    @property
    def ports(self):
        return {server["index"]: int(server["address"].rpartition(":")[2]) for server in self.servers}

    def close(self, indexes):
        """Returns once they are reached through introducers."""

        def are_introduced():
            lines = json.loads(self.run("status", "--json").stdout)["servers"]
            return all(lines[index]["introducers"] and lines[index]["state"] == "up" for index in indexes)

        network.close(self.ports, indexes)
        wait_until(are_introduced, "closed servers found introducers")

    def cut(self, senders, receivers, how="both"):
        network.cut(self.ports, senders, receivers, how)

    def disorder(self, nodes, **percentages):
        """Replaces the last disorder."""
        network.end_disorder()
        if nodes:
            network.disorder(self.ports, nodes, **percentages)

    def heal(self):
        network.heal()

    def keys(self, index):
        return self.path / "servers" / str(index)

    def set_disks(self, indexes, size):
        """Restarts these servers with so much room."""
        self.kill(*indexes)
        for path in (self.keys(index) / "server.conf" for index in indexes):
            kept = [line for line in path.read_text().splitlines() if not line.startswith("disk")]
            path.write_text("\n".join([*kept, f"disk = {size}", ""]))
        self.start(*indexes)
        self.wait_until_ready()

    def log(self, index):
        return self.keys(index) / "server.log"

    def disk(self, index):
        return Path(self.servers[index]["dir"])

    def back_up(self, index):
        assert index in self.stopped
        return shutil.copytree(self.disk(index), self.folder / "backups" / f"{index}-{os.urandom(6).hex()}")

    def wipe(self, index):
        assert index in self.stopped
        shutil.rmtree(self.disk(index))
        self.disk(index).mkdir()

    def restore(self, index, backup):
        self.wipe(index)
        shutil.copytree(backup, self.disk(index), dirs_exist_ok=True)

    def flip_bits(self, index, count, random):
        """Anywhere in the folder, whether or not the server runs."""
        for _ in range(count):
            with contextlib.suppress(FileNotFoundError):
                paths = sorted(path for path in self.disk(index).rglob("*") if path.is_file())
                [path] = random.choices(paths, [path.stat().st_size for path in paths])
                flip_bits_in(path, 1, random)

    def damage(self, index, rate, random):
        """Spoils that part of the sectors of every file on the disk, and of the server's notes of its progress."""
        for path in sorted([*self.disk(index).iterdir(), *self.keys(index).glob("progress/*")]):
            with contextlib.suppress(FileNotFoundError):
                spoil_sectors(path, rate, random)

    def _signal(self, indexes, number):
        pids = [server["pid"] for server in self.servers if server["index"] in indexes]
        for pid in pids:
            os.kill(pid, number)
        return pids
