"""`tenfold share`: sharing with named people, and removing one without disturbing the rest."""

import argparse
import json
import sys

from tenfold.cli.pasted import add_code, read_code
from tenfold.cli.places import on_grid, shown
from tenfold.client.api.grid import Grid
from tenfold.client.history.former_keys import warn_of_erased
from tenfold.client.sharing.shares import Given, Received

_PATH = "alias:sub/name, or the alias of a directory of your own"


def add_share(parser: argparse.ArgumentParser) -> None:
    verbs = parser.add_subparsers(metavar="VERB", required=True)
    add = verbs.add_parser("add", help="share a file or directory with someone, or change what they may do")
    accept = verbs.add_parser("accept", help="take what a member shares with you, now and later")
    listing = verbs.add_parser("list", help="show who has what, and what is shared with you")
    remove = verbs.add_parser("remove", help="take a share from one person; the others keep it")
    code = verbs.add_parser("code", help="print a person's code again")
    forget = verbs.add_parser("forget", help="take every share from a person, and end their code")
    for verb in add, remove:
        verb.add_argument("path", metavar="PATH", help=_PATH)
    for verb in add, remove, code, forget:
        verb.add_argument("name", metavar="NAME", help="your own name for the person")
    add.add_argument("--write", action="store_true", help="let them change and delete too")
    add.add_argument("--force", action="store_true", help="even if its history opens what now lives elsewhere")
    for verb in add, remove, forget:
        verb.add_argument("--links", choices=["keep", "copy"], help="as for 'tenfold unshare'")
    add_code(accept)
    listing.add_argument("path", metavar="PATH", nargs="?", help="only who has this, or something in it")
    listing.add_argument("--json", action="store_true", help="print one JSON object")
    commands = _add, _accept, _list, _remove, _code, _forget
    for verb, command in zip((add, accept, listing, remove, code, forget), commands, strict=True):
        on_grid(verb, command)


async def _add(grid: Grid, arguments: argparse.Namespace) -> None:
    path, name = grid.path(arguments.path), arguments.name
    code = await grid.shares.add_untold(path, name, write=arguments.write, links=arguments.links, force=arguments.force)
    if arguments.write and not arguments.force:
        await warn_of_erased(path)
    print(f"{shown(name)} can {'read and change' if arguments.write else 'read'} {shown(str(path))}.")
    if code:
        print("Send them this code privately, as you would a password. They give it to 'tenfold share accept'.")
        print(code, flush=True)
        await grid.shares.note_told(name)


async def _code(grid: Grid, arguments: argparse.Namespace) -> None:
    print(await grid.shares.code(arguments.name))


async def _accept(grid: Grid, arguments: argparse.Namespace) -> None:
    received = await grid.shares.accept(read_code(arguments.code))
    print(
        "\n".join(map(_received_line, received)) or "Nothing is shared under this code now. Later shares will arrive."
    )


async def _remove(grid: Grid, arguments: argparse.Namespace) -> None:
    path, name = grid.path(arguments.path), shown(arguments.name)
    was_bare = (await path.row()).has_bare_cap
    if not await grid.shares.remove(path, arguments.name, links=arguments.links):
        return print(f"{name} does not have {shown(str(path))}.")
    print(f"{name} can read nothing new in {shown(str(path))}, and change nothing.")
    if was_bare:
        print("The caps that you had handed out for it have stopped working too.")


async def _forget(grid: Grid, arguments: argparse.Namespace) -> None:
    await grid.shares.forget(arguments.name, links=arguments.links)
    print(f"{shown(arguments.name)} has none of your shares, and their code has ended.")


async def _list(grid: Grid, arguments: argparse.Namespace) -> None:
    path = grid.path(arguments.path) if arguments.path is not None else None
    received = [one for one in await grid.shares.received() if not path or one.alias == path.root]
    given = [] if path and received else await grid.shares.given(path)
    if arguments.json:
        return print(
            json.dumps({"given": list(map(_given_json, given)), "received": list(map(_received_json, received))})
        )
    for one in given:
        print(shown(one.path) + ("" if one.is_in_reach else "  (no longer there: in a trash, or moved elsewhere)"))
        for name, access in one.people.items():
            print(f"  {shown(name):16} {access}")
        for name in one.unfinished:
            verb = "add" if name in one.people else "remove"
            print(f"  {shown(name):16} may still have old keys; repeat 'tenfold share {verb}'")
        if one.has_bare_cap:
            print("  and whoever has the bare cap that was handed out")
    for share in received:
        print(_received_line(share))
    if not (given or received):
        print("Nothing is shared.", file=sys.stderr)


def _received_line(share: Received) -> str:
    return f"{shown(share.alias) + ':':18} {share.access:5}  from {shown(share.owner)}"


def _kind(share: Given | Received) -> str:
    return "directory" if share.is_directory else "file"


def _given_json(share: Given) -> dict[str, object]:
    notes = {"unfinished": share.unfinished, "bare_cap": share.has_bare_cap, "in_reach": share.is_in_reach}
    return {"path": share.path, "kind": _kind(share), "people": share.people, **notes}


def _received_json(share: Received) -> dict[str, object]:
    return {"alias": share.alias, "kind": _kind(share), "from": share.owner, "access": share.access}
