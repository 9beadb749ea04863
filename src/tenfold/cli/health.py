"""`tenfold check` and `tenfold repair`, for one file or a whole tree."""

import argparse
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

import msgspec

from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.client.api import health
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.trees.belongings import REMOVED, Part, visit_parts
from tenfold.errors import BygoneError, NotFoundError, TenfoldError, UnavailableError
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.peers.peers import Peers
from tenfold.protocol.file.reading import WRITE_QUORUM

FILES_AT_ONCE = 16
_MOST_POINTERS = 16

Action = Callable[[Peers, bytes], Awaitable[health.Health]]


def add_check(parser: argparse.ArgumentParser) -> None:
    _add(parser, health.check)


def add_repair(parser: argparse.ArgumentParser) -> None:
    _add(parser, health.repair)


def _add(parser: argparse.ArgumentParser, action: Action) -> None:
    parser.add_argument("cap", metavar="CAP", help=f"{PLACE}; a verify cap is enough without -r")
    parser.add_argument("-r", "-R", "--recursive", action="store_true", help="also everything under a directory")
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    on_grid(parser, lambda grid, arguments: (_tree if arguments.recursive else _one)(grid, arguments, action))


async def _one(grid: Grid, arguments: argparse.Namespace, action: Action) -> None:
    async def with_earlier(peers: Peers, index: bytes) -> health.Health:
        return await health.with_earlier(peers, index, await action(peers, index))

    try:
        entry = await grid.path(arguments.cap).entry()
    except UnavailableError as error:
        if arguments.json:
            _print_json({"shares": 0, "servers": [], "error": str(error)})
        raise
    if not entry.cap:
        raise PathError(f"{entry.name!r} is a symlink")
    found = await _act(grid, entry, with_earlier)
    _print_json(found) if arguments.json else print(found.summary())
    if found.shares < NEEDED_SHARES:
        raise UnavailableError("too few shares are reachable to read the file")
    if found.bygone:
        raise BygoneError
    if found.unvouched:
        raise UnavailableError("the file cannot be read; 'tenfold doctor' says which servers it waits for")
    if found.undecided:
        raise UnavailableError("the file cannot be read; with seven of its servers up, any save usually ends that")


async def _act(grid: Grid, entry: Entry, action: Action) -> health.Health:
    """A cap or a link may lead to a pointer. The answer is about the content, unless a pointer is in more danger."""
    assert entry.cap
    trail = [await action(grid.peers, entry.cap.index)]
    while (
        not entry.counted and (index := trail[-1].successor) and not trail[-1].bygone and len(trail) <= _MOST_POINTERS
    ):
        trail.append(await action(grid.peers, bytes.fromhex(index)))
    return min(reversed(trail), key=lambda found: (found.is_readable, min(found.shares, WRITE_QUORUM)))


async def _tree(grid: Grid, arguments: argparse.Namespace, action: Action) -> None:
    top = grid.path(arguments.cap)
    errors: dict[GridPath, TenfoldError] = {}
    entries: dict[GridPath, Entry] = {}
    try:
        async for path, entry in top.walk(on_error=errors.__setitem__):
            if entry.cap:
                entries[path] = entry
    except UnavailableError as error:
        errors[top] = error

    async def visit(path: GridPath) -> dict[str, Any] | None:
        """A file that has been removed or replaced since it was listed is left out, like one that is made since."""
        row: dict[str, Any] = {"path": "/".join(path.names[len(top.names) :]) or ".", "shares": 0}
        if (entry := entries.get(path)) and entry.cap:
            try:
                found = await _act(grid, entry, action)
            except TenfoldError as error:
                errors[path] = error
                found = await health.check(grid.peers, entry.cap.index)
            if found.deleted and path != top and await _has_lost_name(path, entry):
                errors.pop(path, None)
                return None
            row["shares"] = found.shares
            if found.deleted or not found.is_readable:
                errors.setdefault(path, UnavailableError(found.summary()))
        return row | ({"error": str(errors[path])} if path in errors else {})

    async def visit_part(part: Part) -> bool:
        """One that has no name is shown only if something is wrong with it."""
        if not part.role:
            return part.label in sound
        found = await health.check(grid.peers, part.cap.index)
        if found.deleted or not (found.servers or part.role == REMOVED):
            return False
        if found.shares < NEEDED_SHARES:
            try:
                await grid.file(part.cap).own_header()
            except NotFoundError:  # Its first save failed, or it has just been deleted.
                return False
            except TenfoldError:
                pass
            else:  # Its first save may have been on its way.
                found = await health.check(grid.peers, part.cap.index)
        if found.shares < TOTAL_SHARES and action is not health.check:
            with suppress(TenfoldError):
                found = await action(grid.peers, part.cap.index)
        problem = {} if found.is_readable else {"error": found.summary()}
        if problem or found.shares < TOTAL_SHARES:
            unnamed.append({"path": part.label, "shares": found.shares} | problem)
        return not problem

    unnamed: list[dict[str, Any]] = []
    rows = [row for row in await each(entries or [top], visit, FILES_AT_ONCE) if row]
    sound = {row["path"] for row in rows if "error" not in row}
    if top in entries:
        await visit_parts(grid, entries[top], visit_part, lambda *_: None, FILES_AT_ONCE)
    rows += unnamed
    fewest = min(row["shares"] for row in rows)
    if arguments.json:
        _print_json({"shares": fewest, "files": rows})
    else:
        for row in rows:
            if "error" in row or row["shares"] < TOTAL_SHARES:
                print(f"{shown(row['path'])}: {row.get('error') or str(row['shares']) + ' shares'}")
        whole = sum(row["shares"] == TOTAL_SHARES and "error" not in row for row in rows)
        print(f"{whole} of {len(rows)} files and directories have all {TOTAL_SHARES} shares")
    if errors:
        raise next(iter(errors.values()))
    if fewest < NEEDED_SHARES:
        raise UnavailableError("too few shares are reachable to read all that the tree depends on")
    if any("error" in row for row in unnamed):
        raise UnavailableError("not all that the tree depends on can be read")


async def _has_lost_name(path: GridPath, entry: Entry) -> bool:
    """A directory that has a successor stays an error, since what is in that has not been seen."""
    with suppress(TenfoldError):
        now = await path.find()
        return not now or (now.cap != entry.cap and now.kind is not Kind.DIRECTORY)
    return False


def _print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())
