"""The audit in about six minutes: random faults of each kind, and the aimed scripts. Needs root.

With --older, a release's Python makes each grid, and runs every other server and device.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from tests.audit.timed import AIMED

PLANS = ("any", "lies", "three")
SCRIPTS = ("copied_devices", "refused_is_true", "unshare_amid_writes", *AIMED, "power_cuts", "deleter_dies")


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit.everything", description=__doc__)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--seed", default="0")
    parser.add_argument("--older", default="", metavar="PYTHON")
    options = parser.parse_args()

    def holds(words):
        command = [sys.executable, "-m", *words, "--seed", options.seed]
        environment = {**os.environ, "TENFOLD_AUDIT_OLDER": options.older}
        result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print(result.stdout, flush=True)
        return not result.returncode

    parts = {plan: ["tests.audit", "run", "--seconds", "90", "--devices", "7", "--faults", plan] for plan in PLANS}
    parts |= {name: ["tests.audit.timed", name] for name in SCRIPTS}
    with ThreadPoolExecutor(options.jobs) as threads:
        failed = [name for name, held in zip(parts, threads.map(holds, parts.values()), strict=True) if not held]
    print(f"{len(parts) - len(failed)} of {len(parts)} held", *failed, sep="\nFAILED ")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
