"""How soon a full server on a hard disk listens: after a kill, and with one bad row. Run it with --servers 10."""

import os
import time
from pathlib import Path

from bench.field import crowd
from bench.field.site import field
from tenfold.format.caps import parse_cap


def add_options(parser):
    parser.add_argument("--shares", type=int, default=222_000, help="on each server")
    parser.add_argument("--changed", type=int, default=1000, help="files saved just before the kill")


def timed_start(made, server):
    log = made.scratch / f"server-{server}.log"
    os.sync()
    made.forget_pages()
    made.slow(True)
    starts, reads, began = log.read_text().count('"listening"'), made.disk_counts()[server][0], time.monotonic()
    made.start_server(server)
    while log.read_text().count('"listening"') == starts:
        assert made.running[server].poll() is None, log.read_text()
        time.sleep(0.05)
    figures = {"listens_s": round(time.monotonic() - began, 1), "disk_reads": made.disk_counts()[server][0] - reads}
    made.wait_for_server(server)
    figures["counts_s"] = round(time.monotonic() - began, 1)
    made.slow(False)
    status = Path(f"/proc/{made.running[server].pid}/status").read_text()
    return figures | {"most_memory_mib": int(status.partition("VmHWM:")[2].split()[0]) >> 10}


def spoil_row(folder, key):
    """Flips a bit of the first stored header with this key."""
    for path in sorted(folder.iterdir()):
        if (at := path.read_bytes().find(key)) >= 0:
            with path.open("r+b") as file:
                file.seek(at)
                file.write(bytes([key[0] ^ 1]))
            return True
    return False


def measure(options):
    with field(options, 6) as made:
        made.found_cooperative()
        caps = crowd.add(made, options.shares * options.servers // 10)
        server = max(0, made.disk_kinds.find("h"))
        crowd.in_households(made, "edit", lambda at, jobs: (caps[at : options.changed : jobs],))
        made.running[server].kill()
        made.running[server].wait()
        results = {"after a kill": timed_start(made, server)}
        made.running[server].terminate()
        made.running[server].wait()
        keys = (parse_cap(cap).signer.key for cap in reversed(caps))
        assert any(spoil_row(made.disk(server) / "data", key) for key in keys)
        return results | {"with a bad row": timed_start(made, server)}
