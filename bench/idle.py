#!/usr/bin/env python3
"""How long a local grid takes to start, and what a server costs while nothing happens. Prints JSON."""

import argparse
import json
import statistics
import time
from pathlib import Path

from localgrid import fresh_grid, memory_mib
from traffic import Traffic, enter_own_network


def precise_cpu_s(pid: int) -> float:
    """An idle server uses too little for the clock ticks of /proc/PID/stat."""
    return time.clock_gettime(~pid << 3 | 2)


def proportional_mib(pid: int) -> float:
    """Memory with each shared page divided among the processes that share it."""
    return int(Path(f"/proc/{pid}/smaps_rollup").read_text().partition("Pss:")[2].split()[0]) / 1024


def spread(values: list[float]) -> dict[str, float]:
    return {"median": round(statistics.median(values), 3), "max": round(max(values), 3)}


def measure(servers: int, settle_s: float, length_s: float, scratch: Path | None) -> dict[str, object]:
    with fresh_grid(servers, scratch) as grid:
        pids = [server["pid"] for server in grid.servers]
        time.sleep(settle_s)
        traffic = Traffic()
        started, cpu_before = time.monotonic(), [precise_cpu_s(pid) for pid in pids]
        time.sleep(length_s)
        cpu = [precise_cpu_s(pid) - before for pid, before in zip(pids, cpu_before, strict=True)]
        length_s = time.monotonic() - started
        (sent, _), sockets = traffic.sent_and_received(), traffic.note_sockets()
        return {
            "servers": servers,
            "up_s": round(grid.up_s, 1),
            "cpu_percent": spread([100 * used / length_s for used in cpu]),
            "resident_mib": spread([memory_mib(pid) for pid in pids]),
            "proportional_mib": spread([proportional_mib(pid) for pid in pids]),
            "sockets": spread([sockets[pid] for pid in pids]),
            "sent_bytes_s": spread([sent[pid] / length_s for pid in pids]),
            "from_closed_sockets_bytes_s": round(sent[0] / length_s / servers, 3),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, nargs="+", default=[100, 1000])
    parser.add_argument("--settle", type=float, default=70, help="seconds to wait after the start")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--scratch", type=Path, help="where the grid goes")
    options = parser.parse_args()
    enter_own_network()
    for servers in options.servers:
        print(json.dumps(measure(servers, options.settle, options.seconds, options.scratch)), flush=True)


if __name__ == "__main__":
    main()
