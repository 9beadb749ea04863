"""`tenfold grid`: a whole grid on this machine, for trying Tenfold out and for tests."""

import argparse
import json
import shlex
from typing import Any

import msgspec

from tenfold.admin.groups import Losses
from tenfold.admin.upgrades import cost_of_waiting
from tenfold.cli.options import Verbs, checked
from tenfold.cli.table import print_table
from tenfold.config.device import load_device
from tenfold.config.running import running_pid
from tenfold.config.settings import parse_disk
from tenfold.config.units import show_size
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.grid import local
from tenfold.grid.layout import Layout


def add_grid(parser: argparse.ArgumentParser) -> None:
    verbs = Verbs(parser, "the grid's folder")
    up = verbs.add("up", _up, "make and start a grid, and return when saves work")
    up.add_argument(
        "--servers", type=_count, default=TOTAL_SHARES, metavar="N", help="how many servers (default: %(default)s)"
    )
    up.add_argument("--gateway", action="store_true", help="also start a gateway for links, and its page")
    start = verbs.add("start", _start, "start stopped servers on whatever their folders hold")
    start.add_argument("indexes", type=int, nargs="+", metavar="INDEX", help="a server's number, from 0")
    add = verbs.add("add", _add, "admit and start more servers")
    add.add_argument("--servers", type=_count, default=1, metavar="N", help="how many more (default: 1)")
    for growing in (up, add):
        growing.add_argument(
            "--disk",
            type=checked(parse_disk),
            default="3 TB",
            metavar="SIZE",
            help="each one's limit (default: %(default)s)",
        )
    status = verbs.add("status", _status, "show each server's state")
    status.add_argument("--json", action="store_true", help="print JSON")
    verbs.add("down", _down, "stop every server, and keep the data")


def _count(text: str) -> int:
    if not text.strip().isdecimal() or not int(text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def _up(arguments: argparse.Namespace) -> None:
    statuses = local.up(layout := Layout(arguments.dir), arguments.servers, arguments.disk, gateway=arguments.gateway)
    print(f"{len(layout.servers())} servers are up. To use them: export TENFOLD_HOME={shlex.quote(str(layout.home))}")
    if sites := layout.sites():
        print(f"Links open at {sites.page}, through the gateway at {sites.gateway}")
    if warning := Losses.of(statuses).warning:
        print(warning)
    if cost := cost_of_waiting(load_device(layout.home).roster.features):
        print(f"Risk: {cost}.")


def _start(arguments: argparse.Namespace) -> None:
    for index in local.start(Layout(arguments.dir), arguments.indexes):
        print(f"Server {index} was already running.")


def _add(arguments: argparse.Namespace) -> None:
    local.add(layout := Layout(arguments.dir), arguments.servers, arguments.disk)
    print(f"The grid now has {len(layout.servers())} servers.")


def _down(arguments: argparse.Namespace) -> None:
    local.down(Layout(arguments.dir))


async def _status(arguments: argparse.Namespace) -> None:
    layout = Layout(arguments.dir)
    listing = layout.listing()
    servers: list[dict[str, Any]] = []
    statuses = await local.statuses(layout)
    for server, status in zip(listing.servers, statuses, strict=False):
        pid = running_pid(layout.server(server.index))
        running = "silent" if not status else "ready" if status.is_caught_up else "catching up"
        if running == "ready" and status and status.missed:
            running = "lacks history"
        state = running if pid else "stopped"
        facts = {"running": bool(pid), "state": state, "used_bytes": status.used_bytes if status else None}
        servers.append(msgspec.structs.asdict(server) | {"pid": pid or server.pid} | facts)
    if arguments.json:
        groups, files, *_ = Losses.of(statuses)
        report = {"home": listing.home, "servers": servers, "bereft_groups": groups, "old_files": files}
        print(json.dumps(report, indent=2))
        return
    rows = [("INDEX", "STATE", "PID", "ADDRESS", "USED", "ID")]
    for row in servers:
        used = "-" if row["used_bytes"] is None else show_size(row["used_bytes"])
        rows.append(
            (row["index"], row["state"], row["pid"] if row["running"] else "-", row["address"], used, row["id"][:16])
        )
    print_table(rows)
    if warning := Losses.of(statuses).warning:
        print(f"\n{warning}")
