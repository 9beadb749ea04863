"""What happens to one machine's servers during a run, and what they cost meanwhile.

Who is hit follows from the roster alone, so machines need not talk to each other.
"""

import contextlib
import hashlib
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from bench.localgrid import LocalGrid, machine_cores_s, memory_mib, tenfold
from bench.scale import profiled_server, traced_server
from bench.scale.scenarios import Phase
from bench.scale.tally import Tally
from tenfold.config.cooperative import ROSTER_FILE, Cooperative
from tenfold.grid.layout import Layout
from tenfold.protocol.membership.roster import Roster

VANISHING_SHARE = 0.15
CUT_SHARE = 0.36
FATES = ("current", "old", "empty", "gone", "gone")
"""The disks with which victims return. Two in five never do."""
ROLLING_STEPS = 60


def shuffled(roster: Roster) -> list[bytes]:
    return sorted(roster.by_key, key=lambda key: hashlib.sha256(key).digest())


def victims(roster: Roster) -> list[bytes]:
    return shuffled(roster)[: round(VANISHING_SHARE * len(roster.servers))]


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.monotonic()))


class Faults:
    def __init__(self, grid: LocalGrid, roster: Roster, phases: list[Phase], plan: Path) -> None:
        self._cooperative = Layout(plan).cooperative
        self.tally = Tally()
        self._killed: list[int] = []
        self._grid, self._roster, self._phases = grid, roster, phases
        self._indexes = {bytes.fromhex(server["id"]): server["index"] for server in grid.servers}
        self._data = [Path(server["dir"]).resolve() for server in grid.servers]

    def prepare(self) -> None:
        """Copy the disks that will later go back in time."""
        if any(phase.fault == "come_back" for phase in self._phases):
            for index in self._fated("old"):
                shutil.rmtree(self._data[index].with_suffix(".old"), ignore_errors=True)  # From a cancelled run.
                self._grid.signal([index], signal.SIGSTOP)
                shutil.copytree(self._data[index], self._data[index].with_suffix(".old"))
                self._grid.signal([index], signal.SIGCONT)

    def run(self, start: float) -> None:
        began = start
        with ThreadPoolExecutor(1) as pool:
            watching = pool.submit(self._watch, start, int(sum(phase.length_s for phase in self._phases)))
            for phase in self._phases:
                sleep_until(start)
                if phase.fault:
                    getattr(self, phase.fault)(phase)
                start += phase.length_s
            watching.result()
        traced_server.collect(self.tally, began)
        profiled_server.collect(self.tally, began)

    def vanish(self, phase: Phase) -> None:
        """A stopped process closes nothing and answers nothing."""
        self._grid.signal(self._fated(*FATES), signal.SIGSTOP)

    def come_back(self, phase: Phase) -> None:
        returning = self._fated("current", "old", "empty")
        self._stop(returning, signal.SIGKILL)
        for index in self._fated("old", "empty"):
            shutil.rmtree(self._data[index])
            self._data[index].mkdir()
        for index in self._fated("old"):
            self._data[index].with_suffix(".old").replace(self._data[index])
        self._start(returning)

    def revoke(self, phase: Phase) -> None:
        """The keeper gives up on those that have not returned. The machine of one survivor does it for all."""
        if self._here(shuffled(self._roster)[-1:]):
            gone = [key for n, key in enumerate(victims(self._roster)) if FATES[n % len(FATES)] == "gone"]
            with Cooperative.open(self._cooperative) as cooperative:
                cooperative.change_servers([replace(self._roster.by_key[key], retired=True) for key in gone], gone)
            tenfold("publish", self._cooperative / ROSTER_FILE, "--home", self._grid.home)

    def cut_power(self, phase: Phase) -> None:
        """They are killed only later, so that their machines close nothing and answer nothing."""
        self._killed = self._here(shuffled(self._roster)[: round(CUT_SHARE * len(self._roster.servers))])
        self._grid.signal(self._killed, signal.SIGSTOP)
        if self._grid.has_hard_disks:
            self._grid.empty_caches(self._killed)

    def restore_power(self, phase: Phase) -> None:
        self._stop(self._killed, signal.SIGKILL)
        self._start(self._killed)

    def kill_third(self, phase: Phase) -> None:
        self._killed = self._here(shuffled(self._roster)[::3])
        self._stop(self._killed, signal.SIGKILL)

    def kill_all(self, phase: Phase) -> None:
        self._killed = self._here(shuffled(self._roster))
        self._stop(self._killed, signal.SIGKILL)

    def start_killed(self, phase: Phase) -> None:
        self._start(self._killed)

    def roll(self, phase: Phase) -> None:
        """Restart every server, a sixtieth of the grid at a time, without waiting for any to catch up."""
        start, keys = time.monotonic(), shuffled(self._roster)
        for step in range(ROLLING_STEPS):
            sleep_until(start + step * phase.length_s / ROLLING_STEPS)
            indexes = self._here(keys[step::ROLLING_STEPS])
            self._stop(indexes, signal.SIGTERM)
            self._start(indexes)
            self.tally.count("servers_restarted", len(indexes))

    def _fated(self, *fates: str) -> list[int]:
        return self._here([key for n, key in enumerate(victims(self._roster)) if FATES[n % len(FATES)] in fates])

    def _here(self, keys: list[bytes]) -> list[int]:
        return [self._indexes[key] for key in keys if key in self._indexes]

    def _stop(self, indexes: list[int], number: int) -> None:
        servers = self._grid.servers
        self._grid.signal(indexes, number)
        while any(Path(f"/proc/{servers[index]['pid']}").exists() for index in indexes):
            time.sleep(0.005)

    def _start(self, indexes: list[int]) -> None:
        if indexes:
            self._grid.command("start", *indexes)

    def _watch(self, start: float, seconds: int) -> None:
        sleep_until(start)
        before, ticks = self._grid.cpu_s(), machine_cores_s()
        for second in range(seconds):
            sleep_until(start + second + 1)
            after = self._grid.cpu_s()
            used = [cpu_s - before.get(pid, 0) for pid, cpu_s in after.items()]
            self.tally.add("server_cores", second, sum(used))
            self.tally.peak("busiest_server_cores", second, max(used, default=0))
            for pid in after:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    self.tally.peak("largest_server_mib", second, memory_mib(pid))
            before, earlier, ticks = after, ticks, machine_cores_s()
            for name, spent_s in ticks.items():
                self.tally.add(f"machine_cores_{name}", second, spent_s - earlier[name])
