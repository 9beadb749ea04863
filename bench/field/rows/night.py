"""Servers are switched off for a while, and back on: how much of their shares is copied for them?"""

import time

from bench.field import load, outage
from bench.field.site import field
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, TOTAL_SHARES

AFTER_S = 40


def add_options(parser):
    outage.add_options(parser, files=600)
    parser.add_argument("--off", type=int, default=1, help="servers; two in one group lose their votes at once")
    parser.add_argument("--minutes", type=float, default=20, help="a lone server loses its votes after 2")
    parser.set_defaults(rate=0.5)


def measure(options):
    night_s = 60 * options.minutes
    with field(options, options.households) as made:
        files, planned = outage.prepare(made, options, night_s)
        off = made.servers[: options.off]
        time.sleep(10)
        made.slow(True)
        before = sum(outage.status(made, n)["repair_bytes"] for n in made.servers[options.off :])
        for n in off:
            made.running[n].terminate()
        operations = load.run(made, files, planned)
        for n in off:
            made.start_server(n)
        time.sleep(AFTER_S)
        moved = sum(outage.status(made, n)["repair_bytes"] for n in made.servers) - before
        load.check(made, files, operations)
    chunks = sum(-(-file.size // CHUNK_BYTES) for file in files)
    theirs = chunks * RECORD_BYTES * TOTAL_SHARES * options.off / options.servers
    return {"moved_bytes": moved, "their_shares_bytes": round(theirs), "moved_percent": round(100 * moved / theirs, 1)}
