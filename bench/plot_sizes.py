#!/usr/bin/env python3
"""Draws a save's wait against the file's size. Needs matplotlib: plot_sizes.py FIGURES.json PICTURE.png

The figures are {"sizes_mib": [...], "lines": {label: [milliseconds or null for each size]}}.
"""

import json
import sys
from pathlib import Path

from matplotlib import pyplot
from matplotlib.ticker import ScalarFormatter


def main(figures_path: str, picture: str) -> None:
    figures = json.loads(Path(figures_path).read_text())
    figure, axes = pyplot.subplots(figsize=(8, 4.5), layout="constrained")
    for label, waits in figures["lines"].items():
        axes.plot(figures["sizes_mib"], waits, "o--" if "p99" in label else "o-", label=label)
    axes.set(xscale="log", yscale="log", xlabel="File size, MiB", ylabel="Wait for a 4 KiB save, ms")
    axes.set_xticks(figures["sizes_mib"], map(str, figures["sizes_mib"]))
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    main(*sys.argv[1:])
