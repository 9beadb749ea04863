"""A full server's part of the peak, with every save and read to a file untouched since the servers started."""

from bench.field import floor, untouched
from bench.field.rows.peak import against
from bench.field.site import field
from bench.figures import summary


def add_options(parser):
    untouched.add_options(parser)
    parser.add_argument("--rate", type=float, default=33, help="each server's saves a second, and as many reads")
    parser.add_argument("--seconds", type=float, default=30)


def measure(options):
    with field(options, options.households) as made:
        files, planned = untouched.plan(made, options, [(options.rate, options.seconds)], 1 << 30)
        untouched.prepare(made, options, files)
        floor_figures = summary(floor.measure(made, options.rate * options.servers / 10, 15))
        operations, (disks,) = untouched.run(made, files, planned, [0, options.seconds])
    return {
        "floor": {name: round(floor_figures[name], 1) for name in ("p50_ms", "p99_ms")},
        "open and save": against(floor_figures, [o for o in operations if o.saves]),
        "open and read": against(floor_figures, [o for o in operations if not o.saves]),
        "hard disks": disks,
        "disk reads at a holder, for each operation": round(disks["reads_s"] / (2 * options.rate), 2),
    }
