"""`tenfold status`: the whole grid, as text, as JSON or as a web page."""

import argparse
from collections import Counter
from contextlib import closing

import msgspec

from tenfold.admin.census import Census
from tenfold.admin.groups import counted, has_no_room, no_room_advice
from tenfold.admin.notifying import Notifier
from tenfold.admin.overview import Overview, Stocktake, take_stock
from tenfold.admin.status_page.render import verdict, warnings
from tenfold.admin.status_page.serve import serve
from tenfold.admin.upgrades import cost_of_waiting
from tenfold.cli.options import add_home, checked
from tenfold.cli.table import print_table
from tenfold.config.device import load_device
from tenfold.config.text import parse_address
from tenfold.config.units import show_size
from tenfold.errors import BadInputError, RefusedError, UnavailableError
from tenfold.format.crypto import tagged_hash
from tenfold.protocol.audit.naming import REMEMBERED_DAYS
from tenfold.protocol.membership.approvals import has_own_key, needs_approval
from tenfold.protocol.membership.handicaps import CLOSED
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry

PAGE_ADDRESS = "127.0.0.1:7380"


def add_status(parser: argparse.ArgumentParser) -> None:
    form = parser.add_mutually_exclusive_group()
    form.add_argument("--json", action="store_true", help="print JSON")
    form.add_argument(
        "--serve",
        nargs="?",
        const=PAGE_ADDRESS,
        type=checked(parse_address),
        metavar="HOST:PORT",
        help=f"serve a live page and metrics for Prometheus, at a secret address (default: {PAGE_ADDRESS})",
    )
    parser.add_argument(
        "--notify",
        metavar="COMMAND",
        help="with --serve: run this shell command at the start, on danger and once a week, with a report as its input",
    )
    add_home(parser)
    parser.set_defaults(run=_status)


async def _status(arguments: argparse.Namespace) -> int:
    if arguments.notify is not None and not (arguments.serve and arguments.notify.strip()):
        raise BadInputError("--notify needs a command, and --serve")
    notifier = Notifier(arguments.notify) if arguments.notify else None
    device = load_device(arguments.home)
    with closing(Census(device.identity)) as census:
        book = device.book()

        async def look() -> Stocktake:
            try:
                found = await take_stock(census, book)
            except (UnavailableError, RefusedError) as error:
                if notifier:
                    await notifier.consider_failure(str(error), is_last=isinstance(error, RefusedError))
                raise
            device.keep(book)
            if notifier:
                await notifier.consider(found.overview)
            return found

        if arguments.serve:
            secret = _page_secret(device.identity, book.roster)
            await serve(
                arguments.serve, secret, look, lambda: print(f"Open http://{arguments.serve}/{secret}/", flush=True)
            )
            return 0
        grid, _ = await look()
    if arguments.json:
        print(msgspec.json.format(msgspec.json.encode(grid).decode()))
    else:
        _print(grid)
        if cost := cost_of_waiting(book.roster.features):
            print(f"Risk:   {cost}")
        _print_readiness(book.roster)
    return UnavailableError.exit_code if verdict(grid)[0] == "bad" else 0


def _page_secret(identity: Identity, roster: Roster) -> str:
    """Scrapers need it to last. It changes only when a stolen device or a former keeper could otherwise derive it."""
    keys = identity.signer, identity.device, identity.own if roster.term else None
    return tagged_hash("status-page", b"".join(key.seed for key in keys if key))[:16].hex()


def _print(grid: Overview) -> None:
    rows = [("SERVER", "STATE", "ZONE", "ADDRESS", "DISK", "RELEASE", "CONTACT")]
    for server in grid.servers:
        disk = "" if server.state == "down" else f"{show_size(server.used_bytes)} of {show_size(server.disk_bytes)}"
        rows.append((server.name, server.standing, server.zone, server.address, disk, server.release, server.contact))
    print_table(rows)
    print()
    for sentence in dict.fromkeys([verdict(grid)[1], *warnings(grid)]):
        print(f"{sentence}.")
    if advice := grid.losses.advice:
        print(advice)
    if filled := [server.name for server in grid.servers if has_no_room(server.used_bytes, server.disk_bytes)]:
        print(f"{no_room_advice(', '.join(filled))}.")
    for server in grid.servers:
        if server.charges:
            print(f"{server.name} {server.charges.text}.")
    print(f"Files:  {_describe_files(grid.files_by_shares)}")
    if grid.kept_bytes:
        print(f"Disks:  earlier versions take {show_size(grid.kept_bytes)} of the {show_size(grid.used_bytes)} in use")
    print(f"Repair: {grid.repairs_waiting:,} waiting, {grid.repairs_done:,} done")
    for sentence in grid.backlog.sentences():
        print(f"        {sentence}")
    print(f"Audits: {grid.audits:,} in {REMEMBERED_DAYS} days")
    if unmarked := sum(bool(server.introducers) != (CLOSED in server.handicaps) for server in grid.servers):
        print(f"Ports:  the roster is out of date on {counted(unmarked, 'server')}; 'tenfold coop refresh' mends that")
    having = Counter(feature for server in grid.servers for feature in set(server.features))
    for feature in sorted({*having, *grid.features_on}):
        state = "on" if feature in grid.features_on else "off"
        print(f"Feature {feature}: {state}, and {having[feature]} of {len(grid.servers)} servers have it")


def _print_readiness(roster: Roster) -> None:
    """What has to be done before the keeper's key is lost or stolen."""
    if not roster.successions:
        print("Keeper: no trustees are named, so a lost or stolen key cannot be replaced; see 'tenfold coop trustees'")
    elif lacking := sum(not _has_own_key(roster, server) for server in roster.placement.servers):
        print(f"Keeper: the roster lacks the own key of {counted(lacking, 'server')}; 'tenfold coop refresh' adds it")


def _has_own_key(roster: Roster, server: ServerEntry) -> bool:
    return has_own_key(server) if needs_approval(roster) else bool(server.keys.own)


def _describe_files(files_by_shares: list[int]) -> str:
    parts = [f"{count:,} with {shares} shares" for shares, count in enumerate(files_by_shares) if count]
    return ", ".join(reversed(parts)) or "none"
