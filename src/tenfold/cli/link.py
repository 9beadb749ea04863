"""`tenfold link`: addresses that open a file or folder in a browser."""

import argparse
import json
import sys

from tenfold.base.times import microseconds, show_time
from tenfold.cli.options import checked
from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.cli.table import print_table
from tenfold.client.api.grid import Grid
from tenfold.client.weblinks.links import DEFAULT_DAYS, Link
from tenfold.config.units import parse_size, show_size


def add_link(parser: argparse.ArgumentParser) -> None:
    verbs = parser.add_subparsers(metavar="VERB", required=True)
    create = verbs.add_parser("create", help="make a link, and print its address")
    create.add_argument("place", metavar="PATH", help=PLACE)
    create.add_argument("--days", type=float, default=DEFAULT_DAYS, help="how long it works (default: %(default)s)")
    create.add_argument(
        "--bytes",
        type=checked(parse_size),
        metavar="SIZE",
        help="how much may be downloaded in all (default: 1 GB, or three times what it opens if that is more)",
    )
    create.add_argument("--follow", action="store_true", help="open the last save, not a copy; gives out the read cap")
    listing = verbs.add_parser("list", help="show your links, and free those that have expired")
    listing.add_argument("--json", action="store_true", help="print one JSON list, with the addresses")
    revoke = verbs.add_parser("revoke", help="end a link, and free its copy")
    revoke.add_argument("link", metavar="LINK", help="its address, or its id from 'tenfold link list'")
    for verb, command in ((create, _create), (listing, _list), (revoke, _revoke)):
        on_grid(verb, command)


async def _create(grid: Grid, arguments: argparse.Namespace) -> None:
    link = await grid.links.create(
        arguments.place, days=arguments.days, most_bytes=arguments.bytes, follow=arguments.follow
    )
    opens = f"{'the last save' if link.follows else 'a copy'} of {shown(link.path)}"
    terms = f"until {_expiry(link)}, for {show_size(link.most_bytes)} of downloads"
    print(f"Link {link.id} opens {opens} {terms}.", file=sys.stderr, flush=True)
    print(link.address)


async def _list(grid: Grid, arguments: argparse.Namespace) -> None:
    links = await grid.links.all()
    if arguments.json:
        print(json.dumps(list(map(_described, links))))
    elif links:
        rows = [(one.id, _kind(one), _expiry(one), show_size(one.most_bytes), shown(one.path)) for one in links]
        print_table([("ID", "KIND", "EXPIRES", "ALLOWS", "PATH"), *rows])


async def _revoke(grid: Grid, arguments: argparse.Namespace) -> None:
    link = await grid.links.revoke(arguments.link)
    print(f"The link to {shown(link.path)} no longer opens.")
    if link.follows:
        print("It gave out read keys, with which a member can read later saves. Only 'tenfold unshare' ends that.")


def _described(link: Link) -> dict[str, object]:
    return {
        "id": link.id,
        "address": link.address,
        "path": link.path,
        "folder": link.is_folder,
        "follow": link.follows,
        "expires": link.expires.isoformat(),
        "bytes": link.most_bytes,
        "ready": link.is_ready,
        "ended": link.has_ended,
    }


def _kind(link: Link) -> str:
    if link.has_ended:
        return "ended"
    return "unfinished" if not link.is_ready else "follows" if link.follows else "copy"


def _expiry(link: Link) -> str:
    return show_time(microseconds(link.expires))
