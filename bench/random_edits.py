#!/usr/bin/env python3
"""Edits at random places of one 2 GB file, on the store alone. Prints a line of JSON for each stage.

As a device does, each edit first fetches its chunk with the proof, and builds on those hashes. Every fetch is checked.
"""

import argparse
import json
import random
import tempfile
import time
from pathlib import Path

import uvloop
from many_files import memory_mib
from store import LARGE, File, pooled, save

from tenfold.store.disk import FolderDisk
from tenfold.store.store import Store


async def run(folder: str, places: int, stages: int) -> None:
    store, file, written = Store.open(FolderDisk(folder)), File(1, LARGE), dict[int, int]()
    await file.upload(store)
    for stage in range(1, stages + 1):
        began, fetching_s = time.process_time(), 0.0
        for step in range(places // stages):
            at, asked = random.randrange(LARGE), time.thread_time()
            record, kept = await file.read(store, at, 1)
            fetching_s += time.thread_time() - asked
            if written.get(at, hash(record)) != hash(record):
                raise SystemExit("the store returned the wrong record")
            change = file.next_version([pooled(at, 1)], kept=kept)
            written[at] = hash(file.last.records)
            store.save(*change) if step % 4 else await save(store, *change)
        spent_s = {"edit_us": time.process_time() - began, "fetch_us": fetching_s}
        figures = {name: round(each / (places // stages) * 1e6) for name, each in spent_s.items()}
        print(json.dumps({"places": stage * places // stages, **figures, "mib": memory_mib("VmRSS")}), flush=True)
    await store.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--places", type=int, default=100_000)
    parser.add_argument("--stages", type=int, default=5)
    parser.add_argument("--scratch", type=Path)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=given.scratch) as scratch:
        uvloop.run(run(scratch, given.places, given.stages))
