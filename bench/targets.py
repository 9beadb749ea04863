#!/usr/bin/env python3
"""Runs the rows of journal/figures-not-timed-with-0-8.md, and prints a line for each.

Those on loopback run one after another. Those of a group in the field run at once, each on its part of the cores.

A wait is printed as p50/p99/slowest in milliseconds, and an operation's cost as µs of the device's CPU, µs of each
server's, and bytes sent.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SAVES = "saves.py --sizes 64M --reads 0"
GROUPS = {
    "sizes": {"sizes": "saves.py --sizes 1M,16M,128M,1G,2G --rate 0 --reads 0.3 --seconds 15"},
    "near": {
        "closed": f"{SAVES} --rate 0 --seconds 8",
        "open": f"{SAVES} --rate 50 --seconds 20",
        "mixed": "saves.py --sizes 64M --files 4 --rate 200 --seconds 12",
    },
    "faults": {
        "paused": f"{SAVES} --rate 0 --seconds 8 --fault pause",
        "killed": f"{SAVES} --rate 0 --seconds 8 --fault kill",
        "beside": f"{SAVES} --rate 50 --seconds 15 --beside 768M",
    },
    "core": {
        f"core-{edit}-{size}": f"one_server.py --size {size} --edit {edit}"
        for edit in ("4K", "128K")
        for size in ("1M", "2G")
    },
    "rest": {"bulk": "bulk.py", "commands": "commands.py", "rivals": "rivals.py --seconds 6"},
}
EASY = "--easy --servers 10"
FIELD_GROUPS = {
    "ledgers": {
        "ledger": "ledger --easy --households 4 --seconds 8",
        "busy": f"busy {EASY} --server-cores 10 --files 100 --largest 16000000 --seconds 24",
    },
    "lines": {
        "neighbour": "neighbour --easy --servers 12 --seconds 24",
        "blackout": "blackout --servers 15 --rate 50 --households 30 --files 400",
        "large": f"large {EASY}",
        "once": "once --servers 10 --count 1",
    },
    "storms": {
        "cold": "cold --servers 10",
        "four-holders": "four-holders --servers 15 --seconds 25 --others 2000",
        "storm": "storm --servers 15 --rate 50 --households 20 --files 750",
        "refill": "refill --up 20 --seconds 24",
    },
    "ways": {
        "ways": "ways --servers 15 --repeats 3",
        "trees": f"commands {EASY}",
        "insertions": f"insertions notebook csv {EASY}",
        "scattered": "ledger scattered --easy --households 2 --devices 2 --seconds 12 --uplink 1000",
    },
    "full": {
        "overload": "overload --servers 10 --shares 0 --size 65536 --files 1500",
        "restart": "restart --servers 10",
        "start": "start --servers 10",
        "compaction": "scattered --servers 10",
    },
    "awkward": {
        "reach": "reach --servers 15 --seconds 30",
        "lines": f"lines {EASY}",
        "many-files": f"many-files cp {EASY}",
        "insertions": f"insertions scattered large {EASY}",
    },
}
_DETAILS = {
    "start_lag",
    "counts",
    "client_peak_mib",
    "received_bytes",
    "cpu_s",
    "page_faults",
    "servers_cpu_s",
    "libraries_alone",
}


def brief(value: Any) -> str:
    if isinstance(value, list):
        numbers = value and all(isinstance(item, int | float) for item in value)
        return str(max(value)) if numbers and len(value) > 3 else ",".join(map(brief, value[:3]))
    if not isinstance(value, dict):
        return str(value)
    if "p50_ms" in value:
        shown = [name for name in ("p50_ms", "p99_ms", "max_ms") if name in value]
        waits = "/".join(f"{value[name] or float('inf'):.4g}" for name in shown)
        rate = f" at {value['per_s']}/s" if "per_s" in value else ""
        return waits + rate + ("" if value.get("confirmed", 1) == 1 else f" ({value['confirmed']:.2%} confirmed)")
    return " ".join(f"{name} {brief(item)}" for name, item in value.items() if name not in _DETAILS)


def run(command: str) -> str:
    script, *arguments = command.split()
    printed = subprocess.check_output([sys.executable, Path(__file__).with_name(script), *arguments])
    report = json.loads(printed)
    if usage := report.pop("per_operation", {}):
        report["cost"] = "/".join(
            f"{usage.get(name, 0):.0f}" for name in ("client_cpu_us", "server_cpu_us", "sent_bytes")
        )
    return brief({name: item for name, item in report.items() if not name.endswith("_fault")})


def run_in_field(command: str, cores: list[int]) -> str:
    confined = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "bench.field", *command.split()]
    printed = subprocess.check_output(confined, cwd=Path(__file__).parent.parent)
    return "; ".join(brief(json.loads(line)) for line in printed.splitlines())


def main() -> None:
    groups = GROUPS | FIELD_GROUPS
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(groups)}; by default, loopback's")
    cores = sorted(os.sched_getaffinity(0))
    for group in parser.parse_args().groups or GROUPS:
        rows = groups[group]
        each = len(cores) // len(rows)
        parts = [cores[n * each : (n + 1) * each] for n in range(len(rows))]
        with ThreadPoolExecutor(len(rows)) as pool:
            lines = map(run, rows.values()) if group in GROUPS else pool.map(run_in_field, rows.values(), parts)
            for name, line in zip(rows, lines, strict=True):
                print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
