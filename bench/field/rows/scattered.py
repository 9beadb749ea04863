"""400 scattered partial writes a second to cold files on one hard disk, through compaction. The store is alone."""

import json
import subprocess

from bench.field.site import ROOT, field


def add_options(parser):
    parser.add_argument("--rate", type=float, default=400)
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--chunks", type=int, default=2, help="in each write")
    parser.set_defaults(servers=1)


def measure(options):
    with field(options, 0) as made, made.forgetting_pages():
        (folder := made.disk(0) / "data").mkdir()
        settings = [f"--{name}={getattr(options, name)}" for name in ("rate", "seconds", "chunks")]
        command = made.python, ROOT / "bench/store.py", "compacting", f"--dir={folder}", *settings
        process = made.start(0, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        process.stdout.readline()
        made.slow(True)
        results = json.loads(process.communicate("\n")[0])
        return results | {
            "disk": dict(zip(("reads", "writes", "flushes", "busy_s"), made.disk_counts()[0], strict=True))
        }
