"""A load in which neither the device nor any server has lately touched the file, on full servers."""

import itertools
import random
import statistics
import time

from bench.field import crowd, load
from bench.field.workload import CHUNK, File, Operation, arrivals


def add_options(parser):
    parser.add_argument("--households", type=int, default=12)
    parser.add_argument("--shares", type=int, default=222_000, help="on each server, besides those of the load")
    parser.add_argument("--size", type=int, default=128 << 10, help="of the load's files")


def plan(made, options, phases, most_files):
    """Each phase is (a server's part of the saves a second, seconds), with as many reads. Files are used in turn."""
    rng, households, planned, start_s = random.Random(options.seed), list(made.households), [], 0
    for rate, length_s in phases:
        for at_s in arrivals(rng, lambda _, rate=rate: rate * options.servers / 5, start_s, start_s + length_s):
            offset = rng.randrange(options.size // CHUNK) * CHUNK
            planned.append(Operation(at_s, 0, 0, rng.random() < 0.5, offset + 1000, 2000, first=True))
        start_s += length_s
    files = [File("large", options.size, [], rng.choice(households)) for _ in range(min(most_files, len(planned)))]
    for at, (operation, number) in enumerate(zip(planned, itertools.cycle(range(len(files))))):
        others = [n for n in households if n != files[number].maker]
        operation.file, operation.household = number, others[(number + at // len(files)) % len(others)]
    return files, planned


def prepare(made, options, files):
    """Ends with every server just restarted."""
    made.found_cooperative()
    load.fill(made, files)
    time.sleep(5)
    crowd.add(made, max(options.shares, 600) * options.servers // 10)


def run(made, files, planned, edges):
    """The operations, and what the mean hard disk did in a second between each of those times and the next."""
    counts = []

    def count_disks(start):
        for at_s in edges:
            time.sleep(max(0, start + at_s - time.monotonic()))
            counts.append(made.disk_counts())

    made.slow(True)
    operations = load.run(made, files, planned, count_disks)
    load.check(made, files, operations)
    hard = [n for n in made.servers if made.disk_kinds[n] == "h"] or made.servers
    return operations, [
        {
            what: round(statistics.mean(after[n][at] - before[n][at] for n in hard) / (stop_s - start_s), 2)
            for at, what in enumerate(("reads_s", "writes_s", "flushes_s", "busy"))
        }
        for (before, after), (start_s, stop_s) in zip(*map(itertools.pairwise, (counts, edges)), strict=True)
    ]
