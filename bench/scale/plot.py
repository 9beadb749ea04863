"""Draws a storm over time from its tally. Needs matplotlib: python -m bench.scale.plot SCENARIO TALLY PNG [PACE]"""

import itertools
import math
import sys
from pathlib import Path

import msgspec
from matplotlib import pyplot
from matplotlib.ticker import ScalarFormatter

from bench.scale.scenarios import phases_of
from bench.scale.tally import Tally

STEP_S = 5
EVENTS = {"vanish": "15% vanish", "come_back": "return", "revoke": "the rest are revoked"}
SHARE_COUNTS = {"10": (10,), "9": (9,), "8": (8,), "7": (7,), "4 to 6": (4, 5, 6), "3 or fewer": (0, 1, 2, 3)}


def main(scenario: str, tally_path: str, picture: str, pace: str = "1") -> None:
    tally = msgspec.msgpack.decode(Path(tally_path).read_bytes(), type=Tally)
    phases = phases_of(scenario, 1, float(pace))
    times = range(20, int(sum(phase.length_s for phase in phases)), STEP_S)
    figure, (waits, confirmed, shares) = pyplot.subplots(3, sharex=True, figsize=(10, 8), layout="constrained")

    def over_time(series: str, name: str) -> list[float]:
        values = (tally.between(series, at, at + STEP_S).get(name) for at in times)
        return [math.nan if value is None else value for value in values]

    waits.plot(times, over_time("save", "p99_ms"), label="all files\n(a gap: over 1% failed)")
    waits.plot(times, over_time("save_keeps_seven", "p99_ms"), label="files that keep\nseven servers")
    waits.set(ylabel="save p99, ms", yscale="log")
    waits.yaxis.set_major_formatter(ScalarFormatter())
    confirmed.plot(times, [100 * share for share in over_time("save", "confirmed")], label="all files")
    confirmed.set(ylabel="saves confirmed, %")
    for label, counts in SHARE_COUNTS.items():
        sampled = [[tally.sums[f"sampled_with_{count:02}_shares"][at] for count in range(11)] for at in times]
        percents = [100 * sum(files[count] for count in counts) / sum(files) for files in sampled]
        shares.plot(times, percents, label=label)
    shares.set(ylabel="files by number of shares, %", xlabel="seconds")
    shares.set_yscale("symlog", linthresh=0.1)
    shares.set_ylim(0, 150)
    shares.yaxis.set_major_formatter("{x:g}")
    for phase, start in zip(phases, itertools.accumulate((p.length_s for p in phases), initial=0), strict=False):
        if phase.fault:
            waits.annotate(EVENTS[phase.fault], (start, 1.02), xycoords=("data", "axes fraction"))
            for axes in figure.axes:
                axes.axvline(start, color="black", linewidth=0.7, linestyle=":")
    for axes in figure.axes:
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize="small")
        axes.grid(alpha=0.25)
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    main(*sys.argv[1:])
