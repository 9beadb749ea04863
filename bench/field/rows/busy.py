"""Ten servers on a core each take 400 partial writes and 100 reads a second. One pauses, and later one restarts.

Run it with --easy --servers 10 --server-cores 10, on 16 cores or more.
"""

import itertools
import os
import random
import signal
import sys
import time
from collections import Counter

from bench.field import load, outage
from bench.field.site import Line, confine, field
from bench.field.workload import SEGMENT_BYTES, File, Operation, arrivals, between
from bench.figures import summary

PAUSE_S = 5
_THIEF = """
import sys, time
while True:
    until = time.monotonic() + 0.01 * float(sys.argv[1])
    while time.monotonic() < until: pass
    time.sleep(0.01 * (1 - float(sys.argv[1])))
"""


def add_options(parser):
    parser.add_argument("--households", type=int, default=10)
    parser.add_argument("--files", type=int, default=200)
    parser.add_argument("--largest", type=int, default=32 << 20, help="of the files, in bytes")
    parser.add_argument("--rate", type=float, default=400, help="saves a second, and a quarter as many reads")
    parser.add_argument("--seconds", type=float, default=36, help="a third each: calm, with a pause, with a restart")
    parser.add_argument("--big", type=float, default=0.005, help="the share of saves that have 100 kB to 2 MB")
    parser.add_argument("--segments", action="store_true", help="every save is one whole segment")
    parser.add_argument(
        "--taken", type=float, default=0, help="the share of each server's core that something else takes"
    )


def plan(rng, options, files, households):
    popularity = list(itertools.accumulate((rank + 3) ** -0.6 for rank in range(len(files))))
    for at_s in arrivals(rng, lambda _: 1.25 * options.rate, 0, options.seconds):
        (number,), saves = rng.choices(range(len(files)), cum_weights=popularity), rng.random() < 0.8
        file, big = files[number], saves and rng.random() < options.big
        length = min(file.size, between(rng, 100_000, 2_000_000) if big else between(rng, 100, 8000))
        offset = rng.randrange(file.size - length + 1)
        if saves and options.segments:
            offset, length = rng.randrange(file.size // SEGMENT_BYTES) * SEGMENT_BYTES, SEGMENT_BYTES
        yield Operation(at_s, file.maker if saves else rng.choice(households), number, saves, offset, length)


def measure(options):
    rng, third = random.Random(options.seed), options.seconds / 3
    with field(options, options.households, Line(1000, 1000, 5, 0)) as made:
        makers = itertools.islice(itertools.cycle(made.households), options.files)
        files = [File("large", between(rng, 256 << 10, options.largest), [maker], maker) for maker in makers]
        planned = list(plan(rng, options, files, made.households))
        made.found_cooperative()
        load.fill(made, files)
        time.sleep(5)
        made.slow(True)
        cores = sorted(os.sched_getaffinity(0))[: options.server_cores]
        core_of, (paused, restarted), late = cores * options.servers, rng.sample(made.servers, 2), []

        def faults(start):
            thieves = []
            for n in made.servers:
                confine(made.running[n], [core_of[n]])
                if options.taken:
                    first = "taskset", "-c", core_of[n], "chrt", "--fifo", 1
                    thieves.append(made.start(n, *first, sys.executable, "-c", _THIEF, options.taken))
            outage.sleep_until(start)
            made.late_packets()
            outage.sleep_until(start + third)
            made.running[paused].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            made.running[paused].send_signal(signal.SIGCONT)
            outage.sleep_until(start + 2 * third)
            made.running[restarted].kill()
            made.running[restarted].wait()
            made.start_server(restarted)
            time.sleep(0.1)
            confine(made.running[restarted], [core_of[restarted]])
            outage.sleep_until(start + 3 * third)
            late.append(made.late_packets())
            for thief in thieves:
                thief.kill()

        operations = load.run(made, files, planned, faults)
        load.check(made, files, operations)

    def figures(chosen):
        found = summary(operation.wait_s for operation in chosen)
        return {name: found.get(name) for name in ("count", "p50_ms", "p99_ms")}

    errors = Counter(operation.error for operation in operations if operation.error)
    saves = [o for o in operations if o.saves and (options.segments or o.length <= 8000)]
    thirds = {
        name: figures(o for o in saves if at * third <= o.at_s < (at + 1) * third)
        for at, name in enumerate(("calm", "one pauses", "one restarts"))
    }
    return {
        "failed": errors.total(),
        "errors": errors.most_common(3),
        "late_packets": late[0],
        "saves": figures(saves),
        **thirds,
        "reads": figures(o for o in operations if not o.saves),
    }
