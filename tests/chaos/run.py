"""Real servers and devices under load, killed, paused and rolled back at random, and then the history checker."""

import asyncio
import collections
import contextlib
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import tenfold
from tenfold.config.device import load_device
from tenfold.net.host import Host
from tenfold.net.link import Links
from tenfold.protocol.wire.messages import Look, Report
from tests.chaos.device import read_journal
from tests.history.checker import check
from tests.history.convergence import converge
from tests.history.record import History, Violation
from tests.history.recorder import Recorder, holding_of, state_in

ROOT = Path(__file__).parents[2]
SHARED_BY = 3
"""How many devices edit each file."""


class Device:
    """A device's process, started afresh after each kill."""

    def __init__(self, chaos, name, caps):
        self._chaos = chaos
        self._name = name
        self._caps = caps
        self._runs = 0

    def start(self):
        self._runs += 1
        self._journal = self._chaos.grid.folder / f"{self._name}.{self._runs}"
        self._journal.touch()
        arguments = map(str, (self._chaos.grid.home, self._journal, self._chaos.random.getrandbits(32)))
        self.process = subprocess.Popen(
            [sys.executable, "-m", "tests.chaos.device", *arguments], stdin=subprocess.PIPE, cwd=ROOT
        )
        with self.process.stdin as pipe:
            pipe.write("\n".join(map(str, self._caps)).encode())

    def kill(self):
        self.process.kill()
        if self.process.wait() != -signal.SIGKILL:
            self._chaos.found.append(Violation("unexpected error", f"{self._journal.name} ended by itself"))
        own = History(read_journal(self._journal))
        own.bury(self._journal.name, time.monotonic())
        self._chaos.history.calls += own.calls
        self._journal.unlink()


class Chaos:
    def __init__(self, grid, seed, device_count):
        self.grid = grid
        self.random = random.Random(seed)
        self.history = History()
        self.found = []
        self.faults = collections.Counter()
        self._device_count = device_count
        self._lives = [{"disk": 0, "run": 0} for _ in range(grid.count)]
        """What a server drops it need not sync, so after a restart it may have an older share again."""
        self._snapshots = {}
        self._forgetful = self.random.sample(range(grid.count), 3)
        """The promises assume that at most three of a file's servers have lost what they acknowledged."""

    async def run(self, duration_s):
        """Returns the violations."""
        device = load_device(self.grid.home)
        self._servers = [device.roster.by_key[bytes.fromhex(server.id)] for server in self.grid.servers]
        self._links = Links(Host(), device.identity)
        recorder = Recorder(time.monotonic, lambda call: self.history.calls.append(call))
        async with tenfold.connect(self.grid.home) as grid:
            count = self._device_count
            files = [await recorder.create(grid, f"judge/{n}", self.random.randbytes(100_000)) for n in range(count)]
            made_s = time.monotonic()
            caps = [file.cap for file in files] * 2
            devices = [Device(self, f"device{n}", caps[n : n + SHARED_BY]) for n in range(count)]
            observer = asyncio.create_task(self._observe(files))
            for device in devices:
                device.start()
            try:
                until_s = time.monotonic() + duration_s
                await asyncio.gather(
                    *(
                        asyncio.to_thread(self._repeat, until_s, *job)
                        for job in ((self._harm_servers,), (self._harm_device, devices))
                    )
                )
            finally:
                for device in devices:
                    device.kill()
            for file in files:
                self.found += await converge(file, self._look)
                with contextlib.suppress(tenfold.UnavailableError):
                    await file.earlier(made_s)
            observer.cancel()
        self._links.close()
        for index in range(self.grid.count):
            if "Traceback" in (log := self.grid.log(index)):
                self.found.append(Violation("unexpected error", log[log.index("Traceback") :][:3000]))
        return self.found + check(self.history)

    async def _look(self, index):
        """Each answering server's state of a file."""
        lives = self._lives.copy()
        asks = [self._links.to(server).ask(Look(0, index), 1.0) for server in self._servers]
        states = {}
        for number, report in enumerate(await asyncio.gather(*asks)):
            if isinstance(report, Report) and lives[number] == self._lives[number]:
                states[number] = state_in(report)
        return states

    async def _observe(self, files):
        while True:
            for file in files:
                lives = self._lives.copy()
                for number, state in (await self._look(file.cap.index)).items():
                    holding = holding_of(state, time.monotonic(), f"s{number}", file.cap.index, **lives[number])
                    self.history.holdings.append(holding)
            await asyncio.sleep(0.1)

    def _repeat(self, until_s, harm, *arguments):
        rng = random.Random(f"{self.random.getstate()}{harm.__name__}")
        while time.monotonic() < until_s:
            time.sleep(rng.uniform(0.2, 2))
            harm(rng, *arguments)

    def _harm_device(self, rng, devices):
        device, fault = rng.choice(devices), rng.choice(("kill device", "pause device"))
        self.faults[fault] += 1
        if fault == "kill device":
            device.kill()
            device.start()
        else:
            device.process.send_signal(signal.SIGSTOP)
            time.sleep(rng.expovariate(1))
            device.process.send_signal(signal.SIGCONT)

    def _harm_servers(self, rng):
        grid = self.grid
        (fault,) = rng.choices(("kill servers", "pause servers", "old disk", "empty disk", "kill all"), (6, 6, 2, 1, 1))
        self.faults[fault] += 1
        victims = rng.sample(range(grid.count), rng.choice((1, 2, 3, 3, 3, 4, 6)))
        if fault == "pause servers":
            grid.pause(*victims)
            time.sleep(rng.expovariate(1 / 1.5))
            grid.resume(*victims)
            return
        if fault != "kill servers":
            victims = range(grid.count) if fault == "kill all" else self._forgetful[: rng.randint(1, 3)]
        grid.kill(*victims)
        for index in victims:
            disk, run = self._lives[index].values()
            self._lives[index] = {"disk": disk + fault.endswith("disk"), "run": run + 1}
        for index in set(victims).intersection(self._forgetful):
            if fault.endswith("disk"):
                grid.wipe(index)
                if fault == "old disk" and index in self._snapshots:
                    grid.restore(index, self._snapshots.pop(index))
            elif index not in self._snapshots:
                self._snapshots[index] = grid.snapshot(index)
        time.sleep(rng.expovariate(1))
        grid.start(*victims)
