"""`python -m tests.simulation COUNT` runs that many random schedules; `--seed N` replays one and tells its story."""

import argparse
import collections
import contextlib
import gc
import multiprocessing
import os
import sys
import time
import traceback
from functools import partial

from tests.history.record import EDITS, Violation
from tests.simulation import commuting, copies, crowds, lateness, schedule
from tests.simulation.planted import BUGS

KINDS = {
    "plain": schedule.run_schedule,
    "crowds": crowds.run_schedule,
    "copies": copies.run_schedule,
    "commuting": commuting.run_schedule,
    "late": lateness.run_schedule,
    "plain-upgrading": partial(schedule.run_schedule, upgrading=True),
    "late-upgrading": partial(lateness.run_schedule, upgrading=True),
    "copies-upgrading": partial(copies.run_schedule, upgrading=True),
}


def kinds_of(seed):
    """A seed that ends in 7 has copied devices. In 99, volunteers come and go, slowly. In 3, it is also a crowd.

    Those that end in 5 and 8 also run with late servers.
    A fifth also run on a grid that has not yet enabled the newest protocol, with files from before history.
    """
    if seed % 100 == 99:
        return ("commuting",)
    kinds = {3: ("plain", "crowds"), 5: ("plain", "late"), 7: ("copies",), 8: ("plain", "late")}.get(
        seed % 10, ("plain",)
    )
    upgrading = [name for kind in kinds if (name := f"{kind}-upgrading") in KINDS]
    return (*kinds, *upgrading) if seed // 100 % 10 in (4, 8) else kinds


def summarise(run):
    seed, kind = run
    counts, started = collections.Counter(), time.process_time()
    try:
        world, violations = KINDS[kind](seed)
    except Exception:
        return run, [Violation("the schedule raised", traceback.format_exc())], counts
    counts.update(f"{'edits' if call.kind in EDITS else 'reads'} {call.outcome.value}" for call in world.history.calls)
    counts.update({"frames": world.network.frames, "simulated seconds": round(world.scheduler.now)})
    counts["milliseconds of CPU"] = round(1000 * (time.process_time() - started))
    return run, violations, counts


def run_many(seeds, jobs):
    totals, failures, started = collections.Counter(), collections.defaultdict(list), time.monotonic()
    runs = [(seed, kind) for seed in seeds for kind in kinds_of(seed)]
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for done, ((seed, kind), violations, counts) in enumerate(pool.imap_unordered(summarise, runs, chunksize=8), 1):
            totals += counts
            if not done % 5000:
                print(f"{done:,} after {time.monotonic() - started:.0f} s", flush=True)
            if violations:
                failures[violations[0].check].append(seed)
                lines = violations[0].detail.strip().splitlines()
                print(f"--seed {seed} --kind {kind}: {violations[0].check}: {lines[-1][:200]}", flush=True)
    for name, count in sorted(totals.items()):
        print(f"{count:12,} {name}")
    for check, failed in failures.items():
        print(f"{len(failed):12,} FAILED {check}: seeds {sorted(failed)[:10]}")
    failed = sum(map(len, failures.values()))
    print(f"{len(runs):,} schedules in {time.monotonic() - started:.0f} s on {jobs} processes; {failed} failed")
    return failed


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("count", type=int, nargs="?", default=1000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--step", type=int, default=1, help="between seeds")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seed", type=int)
    parser.add_argument("--kind", choices=KINDS, help="of the schedule that is replayed")
    parser.add_argument("--plant", choices=BUGS, help="run with this bug in the product")
    args = parser.parse_args()
    with BUGS[args.plant]() if args.plant else contextlib.nullcontext():
        if args.seed is None:
            return bool(run_many(range(args.first, args.first + args.count * args.step, args.step), args.jobs))
        world, violations = KINDS[args.kind or kinds_of(args.seed)[0]](args.seed)
    print(world.story(), f"trace {world.network.trace.hexdigest()}", *violations, sep="\n")
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
