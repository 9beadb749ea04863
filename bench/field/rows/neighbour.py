"""Small saves while another device on the same line saves 100 kB to 2 MB. Run it with --easy.

The small saves run alone first, then both kinds, and then the larger ones alone.
"""

import random
import time

from bench.field import load
from bench.field.site import field
from bench.field.workload import File, Operation, arrivals, between
from bench.figures import summary

SMALL_FILES, SMALL_BYTES, LARGE_BYTES = 10, 256 << 10, 4 << 20


def add_options(parser):
    parser.add_argument("--rate", type=float, default=5, help="small saves a second")
    parser.add_argument("--gap", type=float, default=3, help="seconds from one larger save to the next")
    parser.add_argument("--seconds", type=float, default=60, help="for each of the three parts")


def plan(options, household):
    rng, part_s = random.Random(options.seed), options.seconds
    files = [File("large", size, [household], household) for size in (*[SMALL_BYTES] * SMALL_FILES, LARGE_BYTES)]
    small = [
        Operation(at_s, household, rng.randrange(SMALL_FILES), True, rng.randrange(8192), between(rng, 100, 8000))
        for at_s in arrivals(rng, lambda _: options.rate, -2, 2 * part_s)
    ]
    sizes = [between(rng, 100_000, 2_000_000) for _ in range(int(part_s / options.gap))]
    larger = [
        Operation(part * part_s + at * options.gap, household, SMALL_FILES, True, rng.randrange(1 << 20), size)
        for part in (1, 2)
        for at, size in enumerate(sizes)
    ]
    return files, small, larger


def measure(options):
    with field(options) as made:
        made.found_cooperative()
        files, small, planned = plan(options, household := made.households[0])
        load.fill(made, files)
        time.sleep(5)
        made.slow(True)
        other, larger = made.new_device(household, "other"), []
        small = load.run(
            made,
            files,
            small,
            lambda start: larger.extend(load.on_device(made, household, other, "run", files, planned, start)),
        )
        late = made.late_packets()
        load.check(made, files, small + larger)

    def figures(operations, part):
        found = summary(o.wait_s for o in operations if o.at_s // options.seconds == part)
        return {name: found.get(name) for name in ("count", "confirmed", "p50_ms", "p90_ms", "p99_ms")}

    return {
        "late_packets": late,
        "small, alone": figures(small, 0),
        "small, beside the larger": figures(small, 1),
        "larger, beside the small": figures(larger, 1),
        "larger, alone": figures(larger, 2),
    }
