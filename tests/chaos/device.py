"""One device under load: `python -m tests.chaos.device HOME JOURNAL SEED`, with the caps on standard input.

It makes random calls until it is killed, and writes each to its journal before and after making it.
"""

import asyncio
import contextlib
import os
import pickle
import random
import sys
import time
from pathlib import Path

import tenfold
from tests.history.recorder import RecordedFile, Recorder
from tests.history.workload import Workload


def read_journal(path):
    """The calls, each as last written. The final record may have been cut short by the kill."""
    calls = {}
    with open(path, "rb") as journal, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            call = pickle.load(journal)
            calls[call.session, call.start_s] = call
    return list(calls.values())


async def main(home, path, seed):
    rng = random.Random(seed)
    parent = os.getppid()
    with open(path, "wb", buffering=0) as journal:

        def note(call):
            journal.write(pickle.dumps(call))

        recorder = Recorder(time.monotonic, note, note)
        workload = Workload(rng, span_bytes=200_000, large=0.0005, cancel=0.02, patience_s=0.01)

        async def load(file):
            while os.getppid() == parent:
                await workload.step(file)
                await asyncio.sleep(rng.expovariate(1 / 0.02))

        async with tenfold.connect(home) as grid, asyncio.TaskGroup() as tasks:
            for number, cap in enumerate(sys.stdin.read().split()):
                tasks.create_task(load(RecordedFile(recorder, await grid.open(cap), f"{Path(path).name}/{number}")))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
