"""The steps of a recording. They need only a member's device folder, so the grid may be anywhere."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from random import Random

import tenfold
from tests.audit import contents, network, outside, warm, ways
from tests.audit.device import QUIET, ROOT, Device
from tests.audit.record import FAR_WAYS, FILES, Log, files_of, kind_of

NAMES = ("ledger-0", "ledger-1", "ledger-2", "sheet-0", "sheet-1", "page-0", "folder-0", *QUIET, *warm.OWN)
WAYS = ("api", "mount", "command", "observer", "far", "warm", "api", "warm", "api", "far", "mount", "api")
CALM_S = 120
"""How long the calm grid gets for each step before it counts as stuck."""


def prepare(folder, home):
    def do(*arguments, data=b""):
        return outside.output(outside.tenfold(*arguments, home=used, data=data)).decode().strip()

    folder.mkdir(parents=True)
    with _copy_of(home) as used:
        caps = {ROOT: do("mkdir")}
        for name in NAMES:
            place = f"{caps[ROOT]}/{name}"
            do("mkdir", place) if kind_of(name) == "folder" else do(
                "put", "-", place, data=contents.first(kind_of(name))
            )
            caps[name] = do("cap", "write", place)
    (folder / FILES).write_text(json.dumps(caps))


def record(folder, home, count, seed, is_over, mix=WAYS):
    """Runs devices, and kills and pauses them, until `is_over()`."""
    random, log = Random(f"devices {seed}"), Log(folder, "devices")
    with tempfile.TemporaryDirectory(prefix="tenfold-audit-") as scratch:
        processes = [
            _Process(folder, home, Path(scratch), way, outside.python_for(number))
            for number, way in enumerate(itertools.islice(itertools.cycle(mix), count))
        ]
        try:
            while not is_over():
                for process in processes:
                    process.keep_running(log, random.random())
                time.sleep(random.uniform(1, 3))
                victim, kills = random.choice(processes), random.random() < 0.4
                name = log.begin("fault", note=f"{'kill' if kills else 'pause'} a device: {victim.way}")
                if kills:
                    victim.kill(log)
                else:
                    victim.pause(random.choice([0.3, 1, 4, 12]))
                log.end(name)
        finally:
            for process in processes:
                process.kill(log)


def finish(folder, home):
    """With every server back and no device at work: the files must become whole unaided, and take a save."""

    async def until(device, condition, *operation, calm):
        deadline = time.monotonic() + CALM_S
        while not condition(await device.do(*operation, calm=calm)) and time.monotonic() < deadline:
            await asyncio.sleep(1)

    def is_done(fields):
        return fields["outcome"] == "done"

    def is_restored(fields):
        return is_done(fields) and is_as_whole_as_it_can_be(fields["health"])

    async def settle(device, file):
        await until(device, is_done, "read", file, calm="readable")
        await until(device, is_restored, "check", file, calm="restored")
        await until(device, is_done, "write", file, 0 if kind_of(file) == "sheet" else None, calm="writable")
        await until(device, lambda fields: is_done(fields) and is_whole(fields["health"]), "check", file, calm="whole")
        await until(device, is_done, "read", file, calm="final")

    async def settle_all(device):
        await asyncio.gather(*(settle(device, file) for file in device.files))
        if outside.HAS_HISTORY:
            async with tenfold.connect(unused) as grid:
                device = Device(folder, "api", ways.Api(grid, files_of(folder), Random(0)), Random(0))
                files = [file for file in device.files if kind_of(file) != "folder"]
                await asyncio.gather(*(until(device, is_done, "history", file, calm="recalled") for file in files))

    with _copy_of(home) as unused:
        asyncio.run(settle_all(Device(folder, "command", ways.Command(unused, files_of(folder), Random(0)), Random(0))))


def is_whole(health):
    shares = {server["share"] for server in health["servers"] if server["version"] == health["version"]}
    return health["shares"] == len(shares) == 10


def is_as_whole_as_it_can_be(health):
    """A server that has a newer version, one that cannot be recovered, must refuse the recoverable one."""
    if health["shares"] < 3:
        return False
    place = (health["sequence"], health["version"])
    shares = {server["share"] for server in health["servers"] if (server["sequence"], server["version"]) >= place}
    return len(shares) == 10


@contextlib.contextmanager
def _copy_of(home):
    with tempfile.TemporaryDirectory(prefix="tenfold-audit-") as scratch:
        yield shutil.copytree(home, Path(scratch, "home"))


def findings_in_logs(grid, folder):
    """Tracebacks and caps."""
    for path in [*map(grid.log, grid.everyone), *folder.glob("*.log")]:
        for sign in ("Traceback", "tf1fw", "tf1fr", "tf1d"):
            if sign in path.read_text():
                yield f"{path} contains {sign}"


class _Process:
    def __init__(self, folder, home, scratch, way, python):
        self.folder, self.home, self.scratch, self.way, self.python = folder, home, scratch, way, python
        self.child, self.own, self.wakes_at = None, None, 0

    def keep_running(self, log, seed):
        if self.child and self.child.poll() is not None:
            self.kill(log)
        if self.child is None:
            if self.own is None or seed < 0.5:  # Otherwise it goes on with the folder of the one that was killed.
                self.own = Path(tempfile.mkdtemp(dir=self.scratch))
                shutil.copytree(self.home, self.own / "home")
            command = [self.python, "-m", "tests.audit.device", self.folder, self.own / "home", self.way, str(seed)]
            with (self.folder / f"{self.way}.log").open("ab") as errors:
                group = network.FAR_GROUP if self.way in FAR_WAYS and os.geteuid() == 0 else None
                self.child = subprocess.Popen(command, stdout=errors, stderr=errors, process_group=0, group=group)
        elif time.monotonic() > self.wakes_at:
            self._signal(signal.SIGCONT)

    def pause(self, for_s):
        self._signal(signal.SIGSTOP)
        self.wakes_at = time.monotonic() + for_s
        if for_s < 1:
            time.sleep(for_s)
            self._signal(signal.SIGCONT)

    def kill(self, log):
        if self.child is None:
            return
        if self.child.poll():
            log.finding(f"a device ended by itself with {self.child.returncode}; see {self.way}.log")
        self._signal(signal.SIGKILL)
        self.child.wait()
        self.child = None
        if self.way == "mount":
            subprocess.run(["fusermount3", "-uzq", self.own / "mount"], check=False)

    def _signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.child.pid, number)
