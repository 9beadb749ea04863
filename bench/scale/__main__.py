"""The whole cooperative under load. `run` does a scenario on one machine; docs/scale.md explains the rest."""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from bench.localgrid import LocalGrid, fresh_grid
from bench.scale import filling, followers, grids, workers
from bench.scale.faults import Faults
from bench.scale.plan import Plan, found, lay_out_servers, write_plan
from bench.scale.scenarios import SCENARIOS, Phase, phases_of
from bench.scale.tally import Tally, combined, in_brief
from bench.scale.workers import Job, Machine, monotonic_of, run_together
from tenfold.protocol.membership.roster import Roster


def run(options: argparse.Namespace) -> Tally:
    if options.shares or options.template or options.hard_disks or options.server_cores:
        return _run_on_a_copy(options)
    with fresh_grid(options.servers, options.scratch) as grid:
        return combined([_make_files(options, grid), _run_on(grid, options)])


def fill(options: argparse.Namespace) -> None:
    if not options.template:
        raise SystemExit("name the folder to fill with --template")
    grids.make_template(options.template.absolute(), options.servers, options.shares, partial(_make_files, options))


def _run_on_a_copy(options: argparse.Namespace) -> Tally:
    with tempfile.TemporaryDirectory(prefix="tenfold-bench-", dir=options.scratch) as folder:
        options.template = (options.template or Path(folder, "template")).absolute()
        fill(options)
        servers, devices = grids.divide_cores(options.server_cores)
        with grids.running_copy(
            options.template, options.scratch, hard_disks=options.hard_disks, server_cores=servers
        ) as grid:
            os.sched_setaffinity(0, devices)
            time.sleep(options.settle)
            return _run_on(grid, options)


def _make_files(options: argparse.Namespace, grid: LocalGrid) -> Tally:
    plan = write_plan(grid.folder, options.files, options.devices, options.processes)
    return _populate(Machine(plan, range(plan.processes), grid.folder / "mirrors"))


def _run_on(grid: LocalGrid, options: argparse.Namespace) -> Tally:
    plan = Plan.load(grid.folder)
    machine = Machine(plan, range(plan.processes), grid.folder / "mirrors")
    return run_together(_load_jobs(machine, options), faults=_faults(grid, plan, options))


def follow(options: argparse.Namespace) -> Tally:
    with fresh_grid(10, options.scratch) as grid:
        plan = write_plan(grid.folder, 1, options.followers, options.processes)
        [phase] = _phases(options)
        jobs: list[Job] = [partial(followers.follow, plan, process, phase) for process in range(plan.processes)]
        return run_together([partial(followers.write, plan, phase), *jobs], faults=_faults(grid, plan, options))


def plan(options: argparse.Namespace) -> None:
    found(options.plan, options.hosts.split(","), options.servers, options.first_port)
    write_plan(options.plan, options.files, options.devices, options.processes)


def serve(options: argparse.Namespace) -> None:
    LocalGrid(options.dir).command("start", *range(lay_out_servers(options.plan, options.host, options.dir)))


def add_fillers(options: argparse.Namespace) -> None:
    (grid := LocalGrid(options.dir)).command("down")
    filling.fill(grid, options.plan, options.shares)


def resume(options: argparse.Namespace) -> None:
    (grid := LocalGrid(options.dir)).command("start", *range(len(grid.servers)))


def populate(options: argparse.Namespace) -> Tally:
    return _populate(_machine(options))


def load(options: argparse.Namespace) -> Tally:
    return run_together(_load_jobs(_machine(options), options), options.at)


def faults(options: argparse.Namespace) -> Tally:
    schedule = _faults(LocalGrid(options.dir), Plan.load(options.plan), options)
    schedule.run(monotonic_of(options.at))
    return schedule.tally


def report(options: argparse.Namespace) -> Tally:
    return combined(msgspec.msgpack.decode(path.read_bytes(), type=Tally) for path in options.tallies)


def _phases(options: argparse.Namespace) -> list[Phase]:
    if "followers" in options:
        return [Phase("following", 30, options.appends, 0)]
    return phases_of(options.scenario, options.load, options.pace) if "scenario" in options else []


def _machine(options: argparse.Namespace) -> Machine:
    plan = Plan.load(options.plan)
    return Machine(plan, range(options.machine, plan.processes, options.machines), options.dir)


def _populate(machine: Machine) -> Tally:
    started = time.monotonic()
    tally = run_together([partial(workers.populate, machine, process) for process in machine.processes])
    print(f"made {tally.totals['files']:.0f} files in {time.monotonic() - started:.0f} s", file=sys.stderr)
    return tally


def _load_jobs(machine: Machine, options: argparse.Namespace) -> list[Job]:
    phases = _phases(options)
    jobs: list[Job] = []
    for process in machine.processes:
        if machine.plan.is_split(process):
            jobs += workers.split_load(machine, process, phases)
        else:
            jobs.append(partial(workers.load, machine, process, phases))
    if any(phase.fault == "vanish" for phase in phases):
        jobs.append(partial(workers.sample_shares, machine, phases))
    return jobs


def _faults(grid: LocalGrid, plan: Plan, options: argparse.Namespace) -> Faults:
    roster = Roster.verify(plan.roster, plan.members[0].cooperative)
    schedule = Faults(grid, roster, _phases(options), getattr(options, "plan", grid.folder))
    schedule.prepare()
    return schedule


_OPTIONS: dict[str, dict[str, Any]] = {
    "scenario": {"choices": SCENARIOS},
    "tallies": {"type": Path, "nargs": "+", "help": "what the machines wrote with --out"},
    "--load": {"type": float, "help": "multiplies the rates; 1 is 3,000 saves and reads a second"},
    "--pace": {"type": float, "default": 1.0, "help": "multiplies the length of each phase"},
    "--servers": {"type": int},
    "--files": {"type": int},
    "--devices": {"type": int},
    "--processes": {"type": int, "help": "for the devices, on all machines together"},
    "--shares": {"type": int, "default": 0, "help": "of filler files, on each server; the real size is 222000"},
    "--template": {"type": Path, "help": "where the filled grid is kept for later runs; it fixes all sizes"},
    "--server-cores": {"type": int, "metavar": "N", "help": "the servers share N, and the devices the others"},
    "--hard-disks": {"action": "store_true", "help": "those of bench/field, which need root and libfuse3-dev"},
    "--settle": {"type": float, "default": 10, "help": "seconds between a filled grid's start and its load"},
    "--followers": {"type": int, "default": 1000},
    "--appends": {"type": float, "default": 10, "help": "a second"},
    "--scratch": {"type": Path, "help": "where the grid goes"},
    "--out": {"type": Path, "help": "keep the tally, second by second, for `report` and the plot"},
    "--plan": {"type": Path, "required": True, "help": "the plan's folder"},
    "--hosts": {"required": True, "help": "the servers' machines, with commas between"},
    "--host": {"required": True, "help": "this machine, as in --hosts"},
    "--first-port": {"type": int, "default": 9400},
    "--dir": {"type": Path, "required": True, "help": "this machine's data"},
    "--machine": {"type": int, "required": True, "help": "this machine's number among the devices' machines, from 0"},
    "--machines": {"type": int, "required": True},
    "--at": {"type": float, "required": True, "help": "when the load starts, in seconds since 1970"},
}
_WHOLE = {"load": 1.0, "servers": 900, "files": 100_000, "devices": 2000, "processes": 100}
_FILLED = {"load": 0.03, "servers": 30, "files": 1500, "devices": 90, "processes": 4}
"""The defaults for a filled grid: as many servers as fit one machine, at their part of the peak."""
_SIZE, _SCENARIO = "--servers --files --devices --processes", "scenario --load --pace --out"
_ONE_MACHINE = "--scratch --shares --template --server-cores --hard-disks --settle"
_COMMANDS = {
    run: ("a whole scenario on this machine", f"{_SCENARIO} {_SIZE} {_ONE_MACHINE}"),
    fill: ("only make the template for such runs", f"{_SIZE} --shares --template"),
    follow: ("a busy file on ten servers on this machine", "--followers --appends --processes --scratch"),
    plan: ("found a cooperative for several machines", f"--plan --hosts --first-port {_SIZE}"),
    serve: ("start this machine's servers", "--plan --host --dir"),
    add_fillers: ("stop them, and give each its filler files", "--plan --dir --shares"),
    resume: ("start them again", "--dir"),
    populate: ("create this machine's part of the files", "--plan --dir --machine --machines"),
    load: ("run this machine's devices", f"{_SCENARIO} --plan --dir --machine --machines --at"),
    faults: ("hit and measure this machine's servers", f"{_SCENARIO} --plan --dir --at"),
    report: ("add up the machines' tallies", f"{_SCENARIO} tallies"),
}


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.scale", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for command, (summary, names) in _COMMANDS.items():
        subparser = commands.add_parser(command.__name__.replace("_", "-"), help=summary)
        subparser.set_defaults(command=command)
        for name in names.split():
            subparser.add_argument(name, **_OPTIONS[name])
    options = parser.parse_args()
    is_filled = getattr(options, "shares", 0) or getattr(options, "template", None)
    for name, default in (_FILLED if is_filled else _WHOLE).items():
        if getattr(options, name, default) is None:
            setattr(options, name, default)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if tally := options.command(options):
        if getattr(options, "out", None):
            options.out.write_bytes(msgspec.msgpack.encode(tally))
        print(json.dumps(figures := tally.report(_phases(options)), indent=1))
        print(*filter(None, (tally.profile(_phases(options)), in_brief(figures))), sep="\n", file=sys.stderr)
        sys.exit(1 if tally.violations else 0)


main()
