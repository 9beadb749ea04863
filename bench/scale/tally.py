"""What a run measured, second by second. Tallies from any number of processes and machines add up."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec

from bench.figures import FAILED, rounded_up, summary
from bench.scale.scenarios import Phase

_BRIEF = {
    "save": "save",
    "failed": "saves_failed",
    "over_2s": "saves_over_2_s",
    "busiest": "save_rank_to_1",
    "saves/s": "saves_done_s",
    "read": "read",
    "lag": "start_lag",
    "servers": "server_cores",
    "devices": "device_cores",
    "whole": "sampled_with_10_shares",
    "unrenewed": "sampled_not_renewed",
}


class Tally(msgspec.Struct):
    waits: dict[str, dict[int, dict[float, int]]] = {}
    """By series and by the second in which the operation was due: how many waited how long."""
    sums: dict[str, dict[int, float]] = {}
    peaks: dict[str, dict[int, float]] = {}
    totals: dict[str, float] = {}
    violations: list[str] = []

    def wait(self, series: str, at_s: float, wait_s: float) -> None:
        counts = self.waits.setdefault(series, {}).setdefault(int(at_s), {})
        wait_s = rounded_up(wait_s)
        counts[wait_s] = counts.get(wait_s, 0) + 1

    def add(self, series: str, at_s: float, amount: float = 1) -> None:
        seconds = self.sums.setdefault(series, {})
        seconds[int(at_s)] = seconds.get(int(at_s), 0) + amount

    def peak(self, series: str, at_s: float, value: float) -> None:
        seconds = self.peaks.setdefault(series, {})
        seconds[int(at_s)] = max(seconds.get(int(at_s), value), value)

    def count(self, name: str, amount: float = 1) -> None:
        self.totals[name] = self.totals.get(name, 0) + amount

    def between(self, series: str, start: int, stop: int) -> dict[str, float | None]:
        return summary(self._counts(series, start, stop))

    def _counts(self, series: str, start: int, stop: int) -> Counter[float]:
        counts: Counter[float] = Counter()
        for second in range(start, stop):
            counts.update(self.waits.get(series, {}).get(second, {}))
        return counts

    def profile(self, phases: list[Phase], most: int = 10) -> str:
        """From `profiled_server.py`: for each phase, the largest of each kind, as all servers' sums in a second."""
        lines = []
        for phase, (start, stop) in _spans(phases):
            for kind in "state", "voteless", "setbacks", "cpu", "in", "at", "servers", "members":
                means = Counter({
                    name.partition(" ")[2]: sum(by.get(second, 0) for second in range(start, stop)) / (stop - start)
                    for name, by in self.sums.items()
                    if name.startswith(f"{kind} ")
                })  # fmt: skip
                if found := [f"{name} {mean:.{2 * (mean < 10)}f}" for name, mean in means.most_common(most) if mean]:
                    lines.append(f"{phase.name} {kind}: {', '.join(found)}")
        return "\n".join(lines)

    def report(self, phases: list[Phase]) -> dict[str, Any]:
        """Sums are given as means over the seconds that have one."""
        report: dict[str, Any] = {}
        for phase, (start, stop) in _spans(phases):
            figures: dict[str, Any] = {series: self.between(series, start, stop) for series in sorted(self.waits)}
            for series, seconds in sorted((self.sums | self.peaks).items()):
                values = [value for second, value in seconds.items() if start <= second < stop]
                if values and " " not in series:  # Those are the profile's.
                    figures[series] = round(max(values) if series in self.peaks else sum(values) / len(values), 2)
            if saves := self._counts("save", start, stop):
                slow = sum(count for wait_s, count in saves.items() if wait_s > 2)
                figures |= {"saves_failed": saves[FAILED], "saves_over_2_s": slow}
            report[phase.name] = {name: value for name, value in figures.items() if value != {"count": 0}}
        return report | {"totals": dict(sorted(self.totals.items())), "violations": self.violations}


def _spans(phases: list[Phase]) -> Iterable[tuple[Phase, tuple[int, int]]]:
    edges = itertools.pairwise(itertools.accumulate((int(phase.length_s) for phase in phases), initial=0))
    return zip(phases, edges, strict=True)


def in_brief(report: dict[str, Any]) -> str:
    """A line for each phase, with each wait as median/p99 in ms. A dash is a percentile among the failures."""

    def cell(figure: Any) -> str:
        if isinstance(figure, dict):
            return "/".join("-" if figure[name] is None else f"{figure[name]:.0f}" for name in ("p50_ms", "p99_ms"))
        return "." if figure is None else f"{figure:.4g}"

    phases = {name: figures for name, figures in report.items() if name not in ("totals", "violations")}
    rows = [[name, *(cell(figures.get(series)) for series in _BRIEF.values())] for name, figures in phases.items()]
    lines = [" ".join(row) for row in (["phase", *_BRIEF], *rows)]
    return "\n".join([*lines, str(report["totals"]), f"{len(report['violations'])} violations"])


def combined(tallies: Iterable[Tally]) -> Tally:
    whole = Tally()
    waits: defaultdict[str, defaultdict[int, Counter[float]]] = defaultdict(lambda: defaultdict(Counter))
    for tally in tallies:
        for series, by_second in tally.waits.items():
            for second, counts in by_second.items():
                waits[series][second].update(counts)
        for merge, source in (whole.add, tally.sums), (whole.peak, tally.peaks):
            for series, values in source.items():
                for second, value in values.items():
                    merge(series, second, value)
        for name, amount in tally.totals.items():
            whole.count(name, amount)
        whole.violations += tally.violations
    whole.waits = {series: {at: dict(counts) for at, counts in by.items()} for series, by in waits.items()}
    return whole
