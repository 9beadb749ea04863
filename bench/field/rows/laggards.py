"""Four far holders of a busy file are cut off while its writer sends a backlog. How soon after is it saved again?

Run it with --easy. The load is that of `ledger scattered`, and the figures are of the saves that began after the cut.
"""

import math

from bench.field import outage
from bench.field.rows.ledger import Sharers, figures
from bench.field.site import HOUSEHOLD_ONE_WAY_MS, Line, field

LAGGARDS = 4
BACKLOG_S = 8


def add_options(parser):
    parser.add_argument("--rate", type=float, default=156, help="scattered edits a second")
    parser.add_argument("--cut-after-s", type=float, default=1.5, help="from the moment at which the backlog is due")
    parser.add_argument("--cut-s", type=float, default=15)
    parser.add_argument("--seconds", type=float, default=55)
    parser.set_defaults(servers=10, devices=1, households=2, stall_ms=0, away=0)


class Laggards(Sharers):
    def _run(self, jobs):
        for write in jobs[0][-2]:
            write.began = max(write.began, BACKLOG_S)
        self.writes = super()._run(jobs)
        return self.writes

    def _meanwhile(self, start):
        cut_at = start + BACKLOG_S + self.options.cut_after_s
        self.back_at = cut_at + self.options.cut_s
        for moment, is_cut in (cut_at, True), (self.back_at, False):
            outage.sleep_until(moment)
            for server in range(LAGGARDS):
                self.made.cut(server, range(len(self.made.lines)), is_cut)


def measure(options):
    with field(options, options.households, Line(1000, 1000, HOUSEHOLD_ONE_WAY_MS, 0), far=LAGGARDS) as made:
        made.found_cooperative()
        (load := Laggards(made, options)).scattered("api")
        late_packets = made.late_packets()
    first_s = min(write.saved for write in load.writes if write.saved > load.back_at) - load.back_at
    after = figures([write for write in load.writes if write.began > load.back_at])
    first = {"first_confirmed_after_s": round(first_s, 1) if first_s < math.inf else None}
    return {"after the cut": first | after | {"late_packets": late_packets}}
