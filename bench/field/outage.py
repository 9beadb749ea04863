"""What the rows about absent servers have in common: a steady mixed load, with faults at set times."""

import json
import random
import subprocess
import time
from collections import Counter

from bench.field import load
from bench.field.workload import Mix, plan_files, plan_operations
from bench.figures import summary

SAVES_PER_SERVER_S = 100 / 30


def add_options(parser, files):
    parser.add_argument("--households", type=int, default=12)
    parser.add_argument("--files", type=int, default=files, help="that the load works on")
    parser.add_argument(
        "--rate", type=float, help="saves a second, and as many reads; by default the servers' part of the peak"
    )


def prepare(made, options, seconds):
    """Founds the cooperative and makes the files. Returns them, and the planned operations."""
    rng, mix = random.Random(options.seed), Mix(files=options.files)
    rate = options.rate or SAVES_PER_SERVER_S * options.servers
    files = plan_files(rng, mix, made.households)
    planned = plan_operations(rng, mix, files, made.households, lambda _: rate, seconds)
    made.found_cooperative()
    load.fill(made, files)
    return files, planned


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def status(made, n):
    command = made.tenfold, "server", "status", "--json", "--dir", made.keys(n)
    return json.loads(made.start(n, *command, stdout=subprocess.PIPE).communicate()[0])


def by_window(operations, windows):
    """Saves of up to 64 KiB and reads, from connected devices, in each window of seconds. The first is the calm one."""
    results = {"errors": Counter(operation.error for operation in operations if operation.error).most_common(3)}
    for kind, saves in ("saves", True), ("reads", False):
        chosen = [o for o in operations if o.saves == saves and not o.unconnected and o.length <= 64 << 10]
        calm_ms = None
        for name, (start_s, stop_s) in windows.items():
            figures = summary(operation.wait_s for operation in chosen if start_s <= operation.at_s < stop_s)
            shown = {name: figures.get(name) for name in ("count", "confirmed", "p50_ms", "p99_ms", "max_ms")}
            calm_ms = calm_ms or shown["p99_ms"]
            results[f"{kind}, {name}"] = shown | {"p99_x_calm": shown["p99_ms"] and round(shown["p99_ms"] / calm_ms, 2)}
    return results
