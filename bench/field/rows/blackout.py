"""No packet gets through for a few seconds, at the peak. What fails, and how soon is all normal again?"""

import math
import statistics
import time

from bench.field import load, outage
from bench.field.site import field

NORMAL = 1.5
"""A second is normal if nothing begun in it fails, and its median wait is at most this many times the calm one."""


def add_options(parser):
    outage.add_options(parser, files=1500)
    parser.add_argument("--dark", type=float, default=3, help="seconds with no packets")
    parser.add_argument("--seconds", type=int, default=20, help="of load before that, and after")


def normal_after_s(calm, later, back_s):
    """The whole seconds after `back_s` from which every second is normal, or None if the last is not."""
    limit_s, seconds = NORMAL * statistics.median(o.wait_s for o in calm), {}
    for operation in later:
        seconds.setdefault(int(operation.at_s - back_s), []).append(operation.wait_s)
    bad = [at for at, waits in seconds.items() if math.inf in waits or statistics.median(waits) > limit_s]
    return None if max(seconds) in bad else max(bad, default=-1) + 1


def measure(options):
    dark_s, back_s = options.seconds, options.seconds + options.dark
    end_s = back_s + options.seconds
    with field(options, options.households) as made:
        files, planned = outage.prepare(made, options, end_s)
        time.sleep(10)
        made.slow(True)
        hosts, dials, late = range(len(made.lines)), [], []

        def blackout(start):
            for at_s in 0, dark_s, back_s, end_s:
                outage.sleep_until(start + at_s)
                for host in hosts:
                    made.cut(host, hosts, on=at_s == dark_s)
                dials.append(sum(made.dials()))
                late.append(made.late_packets())

        operations = load.run(made, files, planned, blackout)
        load.check(made, files, operations)
    calm, later = [o for o in operations if o.at_s < dark_s - 1], [o for o in operations if o.at_s >= back_s]
    windows = {
        "calm": (0, dark_s - 1),
        "in the dark": (dark_s, back_s),
        "first 2 s": (back_s, back_s + 2),
        "from 2 s on": (back_s + 2, end_s),
    }
    return {
        "failed": sum(bool(operation.error) for operation in operations),
        "normal_after_s": normal_after_s(calm, later, back_s),
        "dials": {name: dials[at + 1] - dials[at] for at, name in enumerate(("calm", "in the dark", "afterwards"))},
        "late_packets": max(late[1:]),
    } | outage.by_window(operations, windows)
