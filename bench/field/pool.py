"""Runs the main job in several settings, and pools the seeds of each, since the floor differs widely between them.

python -m bench.field.pool [--servers 15 30] [--away 0 1 2] [--mix new aged] [--seeds 41 42 43] [PEAK'S OPTIONS]

The load grows with the servers. Runs go side by side where the cores allow: 8 for 15 servers, and 16 for 30.
Each takes two to three minutes. Cells are median/p99, in ms or in floors. A line for each run follows the pooled one.
Servers put earlier versions away a minute after a save, so only `--seconds 90` or more includes that work.
"""

import argparse
import itertools
import json
import os
import pickle
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.field import causes
from bench.field.rows.peak import against, rows
from bench.field.workload import MIXES
from bench.figures import summary

SLOW_SAVE_S = 0.35
_COLUMNS = {
    "save": "save",
    "read": "read",
    "new device": "visit, save with no cache",
    "its read": "visit, small read with no cache",
    "directory": "directory change",
}


def run(folder, servers, away, mix, seed, others):
    """Returns where its results are. One that the folder has already is not made again."""
    kept = folder / f"{servers}-{away}-{mix}-{seed}"
    if not kept.with_suffix(".json").exists():
        size = {"servers": servers, "rate": servers * 10 / 3, "households": 2 * servers, "files": servers * 100 // 3}
        settings = size | {"seconds": 30, "visits": 1, "away": away, "mix": mix, "seed": seed, "keep": kept}
        arguments = [f"--{name}={value}" for name, value in settings.items()]
        done = subprocess.run(
            [sys.executable, "-m", "bench.field", "peak", *arguments, *others], stdout=subprocess.PIPE
        )
        if not done.returncode:
            kept.with_suffix(".json").write_bytes(done.stdout)
    return kept


def pooled(runs):
    """The floor's figures, each row's operations, and whatever was amiss."""
    floor_waits, chosen, amiss = [], defaultdict(list), defaultdict(int)
    for kept in runs:
        if not kept.with_suffix(".json").exists():
            amiss["BROKEN RUNS"] += 1
            continue
        lines = kept.with_suffix(".json").read_text().splitlines()
        results = {name: value for line in lines for name, value in json.loads(line).items()}
        amiss["FAILED"] += results["failed"]
        amiss["WRONG"] += bool(results["wrong answer"])
        amiss["starved"] += results["lines, doubled"]["late_packets"] > 0.01
        waits, files, operations = pickle.loads(kept.read_bytes())
        floor_waits += waits
        for row, own in rows(files, operations).items():
            chosen[row] += own
    return summary(floor_waits), chosen, {what: count for what, count in amiss.items() if count}


def listed(figures):
    return ", ".join(f"{name} {figure}" for name, figure in figures.items() if figure)


def in_ms(figures):
    return "/".join(f"{figures.get(name) or float('inf'):.0f}" for name in ("p50_ms", "p99_ms"))


def in_floors(floor, operations):
    return "{p50_x:.2f}/{p99_x:.2f}".format(**against(floor, operations)) if operations else "-"


def slow_share(saves):
    return f"{100 * sum(save.wait_s > SLOW_SAVE_S for save in saves) / len(saves):.1f}%" if saves else "-"


def print_line(name, runs):
    """Returns their small saves."""
    floor, chosen, amiss = pooled(runs)
    saves = chosen["save"]
    cells = [name, in_ms(floor), in_ms(summary(save.wait_s for save in saves)), slow_share(saves)]
    print(" | ".join([*cells, *(in_floors(floor, chosen[row]) for row in _COLUMNS.values())]), listed(amiss))
    return saves


def report(runs_by_setting):
    print(" | ".join(["servers hung mix", "floor ms", "save ms", f"over {SLOW_SAVE_S * 1e3:.0f} ms", *_COLUMNS]))
    groups = defaultdict(list)
    for (servers, away, mix), runs in runs_by_setting.items():
        for group, saves in causes.groups_of(print_line(f"{servers} {away} {mix:4}", runs)).items():
            groups[f"{mix}, {group}"] += saves
        for kept in runs if len(runs) > 1 else ():
            print_line(f"  seed {kept.name.rpartition('-')[2]}", [kept])
    for name, saves in groups.items():
        steps = "" if "first" in name else f"; ms: {listed(causes.steps_ms(saves)).lower()}"
        print(f"{name}: %: {listed(causes.percentages(saves))}{steps}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--servers", type=int, nargs="+", default=[15])
    parser.add_argument("--away", type=int, nargs="+", default=[1])
    parser.add_argument("--mix", choices=MIXES, nargs="+", default=list(MIXES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[41, 42, 43])
    parser.add_argument("--jobs", type=int, help="so many runs side by side, whatever the cores")
    parser.add_argument("--keep", type=Path, help="a folder for every run's waits; runs that it has are used again")
    options, others = parser.parse_known_args()
    started = defaultdict(list)
    with tempfile.TemporaryDirectory() as scratch:
        (folder := options.keep or Path(scratch)).mkdir(parents=True, exist_ok=True)
        for servers in options.servers:
            with ThreadPoolExecutor(options.jobs or max(1, len(os.sched_getaffinity(0)) * 15 // (8 * servers))) as pool:
                for away, mix, seed in itertools.product(options.away, options.mix, options.seeds):
                    started[servers, away, mix].append(pool.submit(run, folder, servers, away, mix, seed, others))
        report({setting: [one.result() for one in runs] for setting, runs in started.items()})


if __name__ == "__main__":
    main()
