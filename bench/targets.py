#!/usr/bin/env python3
"""Runs the loopback rows of docs/performance.md one after another, and prints a line for each.

A wait is printed as p50/p99/slowest in milliseconds, and an operation's cost as µs of the device's CPU, µs of each
server's, and bytes sent.
"""

import argparse
import json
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
        return str(max(value))
    if not isinstance(value, dict):
        return str(value)
    if "p50_ms" in value:
        waits = "/".join(f"{value[name] or float('inf'):.4g}" for name in ("p50_ms", "p99_ms", "max_ms"))
        return waits + ("" if value["confirmed"] == 1 else f" ({value['confirmed']:.2%} confirmed)")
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="GROUP", help=f"of {', '.join(GROUPS)}; all by default")
    for group in parser.parse_args().groups or GROUPS:
        rows = GROUPS[group]
        with ThreadPoolExecutor(len(rows) if group == "far" else 1) as pool:  # The far rows mostly wait.
            for name, line in zip(rows, pool.map(run, rows.values()), strict=True):
                print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    main()
