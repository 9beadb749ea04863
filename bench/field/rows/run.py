"""Run any command in a household, with TENFOLD_HOME set."""

import os

from bench.field.site import field


def add_options(parser):
    parser.add_argument("command", nargs="+")


def measure(options):
    with field(options) as made:
        made.found_cooperative()
        made.slow(True)
        household = made.households[0]
        path = f"{made.tenfold.parent}:{os.environ['PATH']}"
        environment = {**os.environ, "TENFOLD_HOME": str(made.home(household)), "PATH": path}
        return {"exit_code": made.start(household, *options.command, env=environment).wait()}
