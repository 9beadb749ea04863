"""Full servers scrub beside members' saves. How long would a pass take, and how much slower are the saves?

The field cannot store terabytes. So its servers get a pass that is as much shorter as their disks are emptier.
"""

import random
import statistics
import subprocess

from bench.field import crowd, load, outage, site
from bench.field.rows import refill
from bench.figures import summary
from tenfold.config.units import parse_size

STARTING_S = 10
_SERVER = """
from tenfold.cli.main import main
from tenfold.server.repair import scrub
scrub.PASS_S, scrub.REST_S = scrub.PASS_S * {part}, (0.1, 0.1)
main()
"""


def add_options(parser):
    refill.add_load_options(parser)
    parser.add_argument("--used", type=parse_size, default=2_400_000_000_000, help="what a server stands for")


def measure(options):
    rng, counts, until_s = random.Random(options.seed), [], STARTING_S + options.seconds
    refill.choose_lines(options)
    with site.field(options, refill.HOUSEHOLDS) as made:
        files = refill.fill(made, options)

        def count(start):
            for at_s in STARTING_S, until_s:
                outage.sleep_until(start + at_s)
                counts.append(crowd.statuses_of(made))

        part = crowd.statuses_of(made)[0].used_bytes / options.used
        made.slow(True)
        calm = load.run(made, files, refill.plan(rng, files, options.saves, options.seconds))
        made.slow(False)
        for n in made.servers:
            made.running[n].terminate()
            made.running[n].wait()
            command = made.python, "-c", _SERVER.format(part=part), "server", "run", "--dir", made.keys(n)
            made.running[n] = made.start(n, *command, stderr=subprocess.DEVNULL)
        assert all(site.each(made.wait_for_server, made.servers))
        made.slow(True)
        beside = load.run(made, files, refill.plan(rng, files, options.saves, until_s), count)
        late = made.late_packets()
        load.check(made, files, calm + beside)
    hard = [n for n in made.servers if made.disk_kinds[n] == "h"] or made.servers
    bytes_s = statistics.mean(counts[1][n].scrubbed_bytes - counts[0][n].scrubbed_bytes for n in hard) / options.seconds
    return {
        "scrubbed_mb_s": round(bytes_s / 1e6, 2),
        "days_for_a_pass": round(options.used / bytes_s / 86400, 1),
        "calm": summary([one.wait_s for one in calm if one.at_s > options.seconds / 4]),
        "beside_scrubbing": summary([one.wait_s for one in beside if one.at_s > STARTING_S]),
        "late_packets": late,
    }
