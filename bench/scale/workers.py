"""The processes that one machine gives to devices, and their common start."""

import gc
import multiprocessing
import random
import resource
import sys
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, wait
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import uvloop

from bench.scale.devices import Devices, new_device
from bench.scale.faults import Faults
from bench.scale.mirror import Mirror
from bench.scale.plan import MOST_SPLIT, Plan
from bench.scale.scenarios import Phase
from bench.scale.shares import watch_shares
from bench.scale.tally import Tally, combined

SAMPLED_FILES = 4000
_ready = multiprocessing.Semaphore(0)
_go = multiprocessing.Event()
_start = multiprocessing.Value("d", 0.0)
_reads = [multiprocessing.SimpleQueue() for _ in range(MOST_SPLIT)]

Job = Callable[[], Coroutine[Any, Any, Tally]]


@dataclass
class Machine:
    plan: Plan
    processes: Sequence[int]
    mirrors: Path

    def devices(self, process: int) -> Devices:
        return Devices(self.plan, process, Mirror(self.plan, process, self.mirrors))


def common_start() -> float:
    """Called by each job once it is ready. Returns the time at which all begin."""
    _ready.release()
    _go.wait()
    return float(_start.value)


async def populate(machine: Machine, process: int) -> Tally:
    devices = machine.devices(process)
    common_start()
    await devices.populate()
    await devices.close()
    return devices.tally


async def load(machine: Machine, process: int, phases: list[Phase]) -> Tally:
    devices = await _loaded(machine, process, phases)
    await devices.verify()
    return devices.tally


def split_load(machine: Machine, process: int, phases: list[Phase]) -> list[Job]:
    """One machine's processes share a clock, so the readers' calls can join the writers' history."""
    saves, reads = ([replace(phase, **{rate: 0}) for phase in phases] for rate in ("reads_s", "saves_s"))
    return [partial(_save_only, machine, process, saves), partial(_read_only, machine, process, reads)]


async def _save_only(machine: Machine, process: int, phases: list[Phase]) -> Tally:
    devices = await _loaded(machine, process, phases)
    for subject, reads in zip(devices.subjects, _reads[process].get(), strict=True):
        subject.history.reads += reads
    await devices.verify()
    return devices.tally


async def _read_only(machine: Machine, process: int, phases: list[Phase]) -> Tally:
    devices = await _loaded(machine, process, phases)
    _reads[process].put([subject.history.reads for subject in devices.subjects])
    return devices.tally


async def _loaded(machine: Machine, process: int, phases: list[Phase]) -> Devices:
    devices = machine.devices(process)
    await devices.open_files()
    # Real devices have a heap each. Here a full collection would stop them all, for as long as the history is large.
    gc.freeze()
    gc.set_threshold(10_000, 10, 10**9)
    await devices.load(phases, common_start())
    await devices.close()
    return devices


async def sample_shares(machine: Machine, phases: list[Phase]) -> Tally:
    plan, tally = machine.plan, Tally()
    files = [file for process in machine.processes for file in plan.files_of(process)]
    count = min(len(files), SAMPLED_FILES * len(machine.processes) // plan.processes)
    caps = [plan.cap(file) for file in random.sample(files, count)]
    grid = new_device(plan, plan.members[0])
    await watch_shares(grid, caps, common_start(), sum(phase.length_s for phase in phases), tally)
    await grid.close()
    return tally


def _run(job: Job) -> Tally:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return uvloop.run(job())


def run_together(jobs: list[Job], at: float | None = None, faults: Faults | None = None) -> Tally:
    """One process for each job. They start at `at`, a time of day, or else as soon as all are ready."""
    began = time.monotonic()
    _go.clear()
    with ProcessPoolExecutor(len(jobs), multiprocessing.get_context("fork")) as pool:
        try:
            futures = [pool.submit(_run, job) for job in jobs]
            for _ in jobs:
                while not _ready.acquire(timeout=0.1):
                    for failed in wait(futures, 0).done:
                        failed.result()
            print(f"ready after {time.monotonic() - began:.0f} s", file=sys.stderr, flush=True)
            _start.value = start = monotonic_of(at) if at else time.monotonic() + 0.2
            _go.set()
            if faults:
                faults.run(start)
            tallies = [future.result() for future in wait(futures, return_when=FIRST_EXCEPTION).done]
        except BaseException:
            for child in multiprocessing.active_children():
                child.kill()
            raise
    return combined([*tallies, faults.tally] if faults else tallies)


def monotonic_of(at: float) -> float:
    if (late_s := time.time() - at) > 0:
        raise SystemExit(f"this machine was ready {late_s:.0f} s after the start; give a later --at")
    return time.monotonic() - late_s
