"""A full server restarts, having missed ten minutes of saves. Run it with --servers 10."""

import time

from bench.field import crowd, load, outage
from bench.field.site import field

CALM_S = 40


def add_options(parser):
    outage.add_options(parser, files=500)
    parser.add_argument("--shares", type=int, default=222_000, help="on each server")
    parser.add_argument("--missed", type=int, default=7320, help="files that change while it is down")
    parser.add_argument("--seconds", type=float, default=60, help="of load after the restart")


def measure(options):
    with field(options, options.households) as made:
        files, planned = outage.prepare(made, options, CALM_S + options.seconds)
        caps = crowd.add(made, options.shares * options.servers // 10)
        usual = [n for n in made.servers if made.disk_kinds[n] == "h" and made.lines[n].up_mbit == 20]
        server = (usual or made.servers)[0]
        made.running[server].kill()
        missed = caps[: options.missed * options.servers // 10]
        crowd.in_households(made, "edit", lambda at, jobs: (missed[at::jobs],))
        time.sleep(10)
        made.slow(True)
        results = {}

        def restart(start):
            outage.sleep_until(start + CALM_S)
            before = made.traffic()[server]
            made.start_server(server)
            counts = made.wait_for_server(server, options.seconds)
            results["counts_again_s"] = round(time.monotonic() - start - CALM_S, 1) if counts else None
            results["its_bytes_sent_and_received"] = [
                now - then for now, then in zip(made.traffic()[server], before, strict=True)
            ]
            outage.sleep_until(start + CALM_S + options.seconds)
            results["repairs_done_by_the_end"] = outage.status(made, server)["repairs_done"]

        operations = load.run(made, files, planned, restart)
        load.check(made, files, operations)
    windows = {
        "calm": (0, CALM_S),
        "first 20 s": (CALM_S, CALM_S + 20),
        "all after": (CALM_S, CALM_S + options.seconds),
    }
    return results | outage.by_window(operations, windows)
