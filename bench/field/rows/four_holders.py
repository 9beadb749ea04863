"""Four of a large file's holders vanish silently, in a group full of other files. When is a save next confirmed?"""

import math
import signal
import time

from bench.field import crowd, load, outage
from bench.field.site import field
from bench.field.workload import File, Operation

VANISH_S = 3


def add_options(parser):
    parser.add_argument("--mib", type=int, default=256, help="the file's size")
    parser.add_argument("--others", type=int, default=19_500, help="files in its group")
    parser.add_argument("--shares", type=int, help="on each server, in all groups alike; in place of --others")
    parser.add_argument("--seconds", type=int, default=40, help="for which one save is begun every second")


def measure(options):
    with field(options, 6) as made:
        made.found_cooperative()
        household = made.households[0]
        files = [File("large", options.mib << 20, [household], household)]
        load.fill(made, files)
        if options.shares:
            crowd.add(made, options.shares * options.servers // 10)
        else:
            crowd.add(made, options.others, beside=files[0].cap)
        lost = [made.running[n] for n in crowd.holders_of(made, files[0].cap)[0][:4]]
        time.sleep(15)
        made.slow(True)
        step = files[0].size // (VANISH_S + options.seconds)
        planned = [
            Operation(at + 0.05, household, 0, True, at * step, 4000) for at in range(VANISH_S + options.seconds)
        ]

        def vanish(start):
            outage.sleep_until(start + VANISH_S)
            for server in lost:
                server.send_signal(signal.SIGSTOP)

        operations = load.run(made, files, planned, vanish)
        for server in lost:
            server.send_signal(signal.SIGCONT)
        load.check(made, files, operations)
    after = operations[VANISH_S:]
    first_s = min(operation.ended for operation in after) - after[0].began
    return {
        "first_confirmed_after_s": round(first_s, 1) if first_s < math.inf else None,
        "waits_s": [operation.error or round(operation.wait_s, 2) for operation in after],
    }
