"""An audit of the promises from outside, written apart from tests/history. tests/README.md describes it."""

import argparse
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.audit import checker, network, outside, recording, staying, turns
from tests.audit.faults import PLANS, Faults
from tests.audit.record import FAR_WAYS, Log, load


def run(options):
    """Does everything on one machine. Needs root. The folder is kept if the run fails."""
    network.enter()
    scratch = Path(tempfile.mkdtemp(prefix="tenfold-audit-", dir=options.scratch))
    options.folder = folder = scratch / "record"
    print(f"{options.servers} servers, faults {options.faults}, seed {options.seed}, in {scratch}", flush=True)
    with (
        outside.Grid(scratch, options.servers, cuts=True) as grid,
        network.far_links(),
        ThreadPoolExecutor(1) as thread,
    ):
        if options.closed:
            grid.close(range(options.closed))
        recording.prepare(folder, grid.unused_home)
        faults = thread.submit(_inject, grid, folder, options)
        recording.record(folder, grid.unused_home, options.devices, options.seed, faults.done)
        log = Log(folder, "grid")
        if error := faults.exception():
            log.finding(f"the faults ended early: {error!r}")
        recording.finish(folder, grid.unused_home)
        for server in grid.servers:
            if not outside.is_alive(server["pid"]):
                log.finding(f"server {server['index']} ended by itself")
    for finding in recording.findings_in_logs(grid, folder):
        log.finding(finding)
    if not (failed := check(options)) and not options.keep:
        shutil.rmtree(scratch)
    return failed


def _inject(grid, folder, options):
    def has_worked():
        return not any(violation.rule == "idle" for violation in checker.check(load(folder)))

    outside.wait_until(has_worked, "every way of using the grid worked before the first fault")
    Faults(grid, folder, options.seed, options.faults).run(options.seconds)


def prepare(options):
    """Makes the files and FOLDER. Copy that to each machine that is to record."""
    recording.prepare(options.folder, options.home)


def record(options):
    """Runs this machine's devices, and kills and pauses them. Faults on servers come from outside."""
    deadline = time.monotonic() + options.seconds
    recording.record(
        options.folder, options.home, options.devices, options.seed, lambda: time.monotonic() > deadline, options.ways
    )


def note(options):
    """Notes that a server's disk was just swapped or emptied (forget), or had bits flipped (rot).

    Or that more than three servers may be harmed for the next while (narrow).
    """
    log = Log(options.folder, "faults")
    log.end(log.begin(options.fault, server=options.server), end=time.time() + options.for_s)


def finish(options):
    """Run it once, when every device has stopped and every server is back."""
    recording.finish(options.folder, options.home)


def check(options):
    """Checks all records in and under FOLDER."""
    operations = load(options.folder)
    for (way, action), count in sorted(Counter((each.way, each.action) for each in operations).items()):
        outcomes = Counter(each.outcome for each in operations if (each.way, each.action) == (way, action))
        print(f"{way:9} {action:8} {count:6}  {dict(outcomes.most_common())}")
    calm = [each for each in operations if each.calm]
    print(f"the calm steps took {max((each.end for each in calm), default=0) - (calm[0].start if calm else 0):.0f} s")
    print(f"{turns.overlapping(operations)} versions were sent before the one ahead of them was confirmed")
    reads = [each for each in operations if (each.action, each.outcome) == ("read", "done")]
    firm = staying.firm(reads, operations, options.skew_s)
    print(f"{len(firm)} of {len(reads)} reads had seven witnesses in reach for certain")
    print(f"{sum(bool(each.health and each.health['damaged']) for each in operations)} checks met incomplete shares")
    violations = checker.check(operations, options.skew_s)
    for rule, promise in checker.RULES.items():
        broken = [violation for violation in violations if violation.rule == rule]
        print(f"{f'BROKEN {len(broken)}' if broken else 'held':10} {rule:13} {promise}")
        for violation in broken[:5]:
            print(f"{'':10} {violation.operation}: {violation.detail.strip()}")
    return bool(violations)


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for function in (run, prepare, record, note, finish, check):
        command = commands.add_parser(function.__name__, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function, skew_s=0.0)
        if function is run:
            command.add_argument("--servers", type=int, default=10)
            command.add_argument("--faults", choices=PLANS, default="any", help="faults.py describes them")
            command.add_argument("--closed", type=int, default=0, help="servers that nobody can call")
            command.add_argument("--scratch")
            command.add_argument("--keep", action="store_true", help="keep the record and the logs")
        else:
            command.add_argument("folder", type=lambda text: Path(text).absolute())
        if function in (run, record):
            command.add_argument("--seconds", type=float, default=120)
            command.add_argument("--devices", type=int, default=9, help="at least 6")
            command.add_argument("--seed", type=int, default=0)
        if function is record:
            command.add_argument(
                "--ways", nargs="+", choices=sorted({*recording.WAYS, *FAR_WAYS}), default=recording.WAYS
            )
        if function in (prepare, record, finish):
            command.add_argument("--home", type=Path, required=True, help="a member's device folder; only copied")
        if function is note:
            command.add_argument("fault", choices=("forget", "rot", "narrow"))
            command.add_argument("--for-s", type=float, default=0)
            command.add_argument("server", help="its id as `tenfold check` gives it, or 'any'")
        if function is check:
            command.add_argument("--skew-s", type=float, default=0.0, help="how far the machines' clocks may differ")
    options = parser.parse_args()
    sys.exit(options.function(options))


if __name__ == "__main__":
    main()
