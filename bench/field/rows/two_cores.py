"""The peak, on 20 servers that share two cores. No operation may fail, and saves' p99 may be 4 times the floor's."""

from bench.field.rows import peak

MOST_FLOORS = 4


def add_options(parser):
    peak.add_options(parser)
    parser.set_defaults(servers=20, server_cores=2, rate=67, households=40, files=400, seconds=45)


def measure(options):
    results = peak.measure(options)
    shown = {name: results[name] for name in ("wrong answer", "failed", "errors", "floor", "save", "read")}
    is_met = not (results["wrong answer"] or results["failed"]) and results["save"]["p99_x"] <= MOST_FLOORS
    return shown | {"target met": is_met}
