"""`python -m tests.chaos SECONDS` runs a local grid under load and faults, and checks what happened."""

import argparse
import asyncio
import collections
import pickle
import shutil
import sys
import tempfile
from pathlib import Path

from tests.chaos.run import Chaos
from tests.history.record import EDITS
from tests.live_grid import LiveGrid


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.chaos", description=__doc__)
    parser.add_argument("seconds", type=float)
    parser.add_argument("--servers", type=int, default=10)
    parser.add_argument("--devices", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0, help="chooses the calls and faults, but not their timing")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tenfold-chaos-"))
    with LiveGrid(folder / "grid", args.servers) as grid:
        chaos = Chaos(grid, args.seed, args.devices)
        violations = asyncio.run(chaos.run(args.seconds))
    history = chaos.history
    outcomes = collections.Counter(
        f"{'edits' if call.kind in EDITS else 'reads'} {call.outcome.value}" for call in history.calls
    )
    for name, count in (
        *sorted(chaos.faults.items()),
        *sorted(outcomes.items()),
        ("server states", len(history.holdings)),
    ):
        print(f"{count:8} {name}")
    print(f"{len(violations):8} violations", *violations, sep="\n")
    if violations:
        (folder / "history.pickle").write_bytes(pickle.dumps(history))
        sys.exit(f"The history and the servers' logs are in {folder}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
