"""Where the slowest saves of `peak --keep FILE` spent their time, and a plot of all waits beside the floor's.

python -m bench.field.plot new=FILE [old=FILE ...] [--png PICTURE]
"""

import argparse
import json
import pickle
from pathlib import Path

from bench.field.causes import groups_of, steps_ms
from bench.field.rows.peak import rows


def draw(runs, picture):
    from matplotlib import pyplot

    figure, (curves, bars) = pyplot.subplots(1, 2, figsize=(12, 4.2), width_ratios=(3, 2), layout="constrained")
    floor, saves = next(iter(runs.values()))
    for label, waits in {"floor": floor, **{name: [s.wait_s for s in run[1]] for name, run in runs.items()}}.items():
        slower = [1 - rank / len(waits) for rank in range(len(waits))]
        curves.loglog([1e3 * wait for wait in sorted(waits)], slower, label=label)
    curves.set(xlabel="wait, ms", ylabel="share of saves that waited longer", ylim=(1e-3, 1.1), xlim=(30, 5000))
    curves.grid(which="both", alpha=0.3)
    curves.legend()
    groups = {name: steps_ms(chosen) for name, chosen in groups_of(saves).items()}
    left = [0.0] * len(groups)
    for step in dict.fromkeys(step for spent in groups.values() for step in spent):
        widths = [spent.get(step, 0) for spent in groups.values()]
        bars.barh(list(groups), widths, left=left, label=step.lower())
        left = [start + width for start, width in zip(left, widths, strict=True)]
    bars.set(xlabel="mean time in each step, ms")
    bars.legend()
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="LABEL=FILE")
    parser.add_argument("--png", type=Path, help="needs matplotlib")
    options = parser.parse_args()
    runs = {}
    for label, _, path in (run.partition("=") for run in options.runs):
        floor, files, operations = pickle.loads(Path(path).read_bytes())
        runs[label] = floor, rows(files, operations)["save"]
    for name, chosen in groups_of(next(iter(runs.values()))[1]).items():
        print(json.dumps({name: steps_ms(chosen)}))
    if options.png:
        draw(runs, options.png)
