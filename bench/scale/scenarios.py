"""What each scenario asks of the grid, and what it does to the servers meanwhile."""

from dataclasses import dataclass

PEAK = 3000


@dataclass(frozen=True)
class Phase:
    name: str
    length_s: float
    saves_s: float = PEAK
    reads_s: float = PEAK
    fault: str = ""
    """A method of `faults.Faults`, which runs as the phase begins."""


_START = (Phase("ramp", 10, PEAK / 2, PEAK / 2), Phase("settle", 10), Phase("calm", 30))

SCENARIOS = {
    "peak": (*_START[:2], Phase("peak", 60)),
    "double": (*_START[:2], Phase("peak", 60), Phase("double", 30, 2 * PEAK, 2 * PEAK)),
    "overload": (
        *_START,
        Phase("double", 30, 2 * PEAK),
        Phase("surge", 20, 14 * PEAK),
        Phase("recovering", 10),
        Phase("after", 20),
    ),
    "capacity": (*_START[:2], *(Phase(f"x{times}", 15, times * PEAK, 0) for times in (2, 4, 6, 8, 10, 12))),
    "storm": (
        *_START,
        Phase("first_30_s", 30, fault="vanish"),
        Phase("storm", 150),
        Phase("return", 60, fault="come_back"),
    ),
    # Where a file lacks only one or two shares, stand-ins wait 18 hours before they copy, or until a revocation.
    "long-storm": (
        *_START,
        Phase("first_30_s", 30, fault="vanish"),
        Phase("storm", 150),
        Phase("return_30_s", 30, fault="come_back"),
        Phase("return", 30),
        Phase("revoked_30_s", 30, fault="revoke"),
        Phase("replacing", 270),
    ),
    "revocation": (
        _START[0],
        Phase("storm", 30, fault="vanish"),
        Phase("return", 20, fault="come_back"),
        Phase("revoked", 30, fault="revoke"),
        *(Phase(f"revoked_{after_s}_s", 30) for after_s in range(30, 150, 30)),
    ),
    "restarts": (
        *_START,
        Phase("third_down", 10, fault="kill_third"),
        Phase("third_starts", 30, fault="start_killed"),
        Phase("third_back", 30),
        Phase("all_down", 10, fault="kill_all"),
        Phase("all_start", 30, fault="start_killed"),
        Phase("all_back", 30),
        Phase("after", 30),
    ),
    "cut": (
        _START[0],
        Phase("calm", 10),
        Phase("dark", 10, fault="cut_power"),
        Phase("back", 10, fault="restore_power"),
        *(Phase(f"back_{after_s}_s", 10) for after_s in range(10, 60, 10)),
    ),
    "rolling": (*_START, Phase("rolling", 120, fault="roll"), Phase("after", 20)),
    # For three faults that come from outside, such as partitions or power cuts: at 40, 100 and 160 s, for 20 s each.
    "outside": (
        *_START[:2],
        Phase("calm", 20),
        *(Phase(f"{name}_{number}", 20) for number in (1, 2, 3) for name in ("fault", "recovering", "after")),
    ),
}


def phases_of(scenario: str, load: float, pace: float) -> list[Phase]:
    return [
        Phase(phase.name, max(1, round(phase.length_s * pace)), phase.saves_s * load, phase.reads_s * load, phase.fault)
        for phase in SCENARIOS[scenario]
    ]
