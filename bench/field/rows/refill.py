"""Servers refill empty disks beside members' saves. How fast do they fetch, and how much slower are the saves?"""

import random
import shutil
import time

from bench.field import crowd, load, outage, site
from bench.field.workload import CHUNK, File, Operation, arrivals
from bench.figures import summary

JOINING_S = 10
HOUSEHOLDS, EDITED_FILES, EDITED_CHUNKS = 4, 48, 64


def add_load_options(parser):
    parser.set_defaults(servers=10)
    parser.add_argument("--files", type=int, default=10, help="of 30 MB")
    parser.add_argument("--saves", type=float, default=33, help="a second")
    parser.add_argument("--seconds", type=int, default=30, help="of the calm, and then of the work beside the saves")
    parser.add_argument("--up", type=float, help="Mbit/s of every server, all 80 ms apart; by default lines differ")
    parser.add_argument("--down", type=float, default=100, help="goes with --up")


def add_options(parser):
    add_load_options(parser)
    parser.add_argument("--emptied", type=int, default=1)


def choose_lines(options):
    if options.up:
        site.server_lines = lambda _, count: [site.Line(options.down, options.up, 20, 0.1)] * count


def fill(made, options):
    made.found_cooperative()
    makers = [made.households[n % HOUSEHOLDS] for n in range(EDITED_FILES + options.files)]
    files = [File("large", EDITED_CHUNKS * CHUNK, [n], n) for n in makers[:EDITED_FILES]]
    files += [File("large", 30_000_000, [], n) for n in makers[EDITED_FILES:]]
    load.fill(made, files)
    time.sleep(2)
    return files


def plan(rng, files, rate, seconds):
    times = [(at_s, rng.randrange(EDITED_FILES)) for at_s in arrivals(rng, lambda _: rate, 0, seconds)]
    return [Operation(at_s, files[n].maker, n, True, rng.randrange(EDITED_CHUNKS) * CHUNK, CHUNK) for at_s, n in times]


def measure(options):
    emptied, counts = range(options.emptied), []
    calm_s, from_s, until_s = options.seconds, options.seconds + JOINING_S, 2 * options.seconds + JOINING_S
    choose_lines(options)
    with site.field(options, HOUSEHOLDS) as made:
        files = fill(made, options)

        def empty(start):
            outage.sleep_until(start + calm_s)
            for n in emptied:
                made.running[n].kill()
                made.running[n].wait()
                shutil.rmtree(made.disk(n) / "data")
                (made.disk(n) / "data").mkdir()
                made.start_server(n)
            for at_s in from_s, until_s:
                outage.sleep_until(start + at_s)
                counts.append(crowd.statuses_of(made))

        made.slow(True)
        operations = load.run(made, files, plan(random.Random(options.seed), files, options.saves, until_s), empty)
        late = made.late_packets()
        load.check(made, files, operations)
    fetched = [(counts[1][n].repair_bytes - counts[0][n].repair_bytes) / options.seconds for n in emptied]
    return {
        "fetched_mb_s": [round(rate / 1e6, 2) for rate in fetched],
        "jobs_left": [counts[1][n].repairs_waiting for n in emptied],
        "calm": summary([one.wait_s for one in operations if calm_s / 4 < one.at_s < calm_s - 1]),
        "beside_repair": summary([one.wait_s for one in operations if one.at_s > from_s]),
        "failed": sum(bool(one.error) for one in operations),
        "late_packets": late,
    }
