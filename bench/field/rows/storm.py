"""15% of the servers vanish silently at peak. Later some return, stale or empty."""

import math
import random
import shutil
import signal
import time

from bench.field import crowd, load, outage
from bench.field.site import field

CALM_S, AWAY_S, BACK_S = 30, 70, 30


def add_options(parser):
    outage.add_options(parser, files=1500)
    parser.add_argument("--shares", type=int, default=0, help="of other files, on each server")


def measure(options):
    with field(options, options.households) as made:
        files, planned = outage.prepare(made, options, CALM_S + AWAY_S + BACK_S)
        if options.shares:
            crowd.add(made, options.shares * options.servers // 10)
        lost = random.Random(options.seed).sample(made.servers, math.ceil(0.15 * options.servers))
        time.sleep(10)
        made.slow(True)

        def storm(start):
            outage.sleep_until(start + CALM_S)
            for n in lost:
                made.running[n].send_signal(signal.SIGSTOP)
            outage.sleep_until(start + CALM_S + AWAY_S)
            stale, empty = lost[0::3], lost[1::3]
            for n in (*stale, *empty):
                made.running[n].kill()
                made.running[n].wait()
                if n in empty:
                    shutil.rmtree(made.disk(n) / "data")
                    (made.disk(n) / "data").mkdir()
                made.start_server(n)

        operations = load.run(made, files, planned, storm)
        load.check(made, files, operations)
    back_s = CALM_S + AWAY_S
    windows = {
        "calm": (0, CALM_S),
        "first 20 s": (CALM_S, CALM_S + 20),
        "from 20 s on": (CALM_S + 20, back_s),
        "as some return": (back_s, back_s + BACK_S),
    }
    return outage.by_window(operations, windows)
