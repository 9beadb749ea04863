"""Cold saves and reads in steps up to twice what the disks can carry, and then back to the ordinary peak."""

import itertools

from bench.field import untouched
from bench.field.site import field
from bench.figures import summary


def add_options(parser):
    untouched.add_options(parser)
    parser.add_argument("--files", type=int, default=2000, help="used in turn, by another device each time")
    parser.add_argument("--rates", type=float, nargs="+", default=[33, 50, 66, 132, 33, 33], help="as for `cold`")
    parser.add_argument("--seconds", type=float, default=10, help="for each rate")


def measure(options):
    edges = [step * options.seconds for step in range(len(options.rates) + 1)]
    with field(options, options.households) as made:
        files, planned = untouched.plan(made, options, [(r, options.seconds) for r in options.rates], options.files)
        untouched.prepare(made, options, files)
        operations, disks = untouched.run(made, files, planned, edges)
    results = {}
    for rate, (start_s, stop_s), disk in zip(options.rates, itertools.pairwise(edges), disks, strict=True):
        offered = [o for o in operations if start_s <= o.at_s < stop_s]
        served = summary(o.wait_s for o in offered if not o.error)
        results[f"{rate:g} of each, from {start_s:g} s"] = {
            "offered_s": round(len(offered) / options.seconds),
            "served_s": round(served["count"] / options.seconds),
            "served": {name: served.get(name) for name in ("p50_ms", "p99_ms")},
            "hard disks": disk,
        }
    return results
