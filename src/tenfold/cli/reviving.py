"""`tenfold revive`, for a file, a tree or the member's own lists."""

import argparse
from contextlib import suppress
from dataclasses import replace

from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.cli.progress import progress_bar
from tenfold.client.api.grid import Grid
from tenfold.client.api.own_lists import revive_all, revive_trash_lists
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.links.recounting import name_arrivals
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.shortages.remnants import (
    begin_unmade,
    has_remnants,
    raise_if_absent,
    revive_empty,
    revive_or_begin,
)
from tenfold.client.directory.trash.missing_trash import begin_anew
from tenfold.client.directory.trees.belongings import CHANGE_LOG, LEASE, REMOVED, STRAYS, TRASH, Part, visit_parts
from tenfold.errors import BadInputError, BygoneError, DeletedError, NotFoundError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.frontends.local import open_input

_LIST = "your own lists"
_ANEW = {CHANGE_LOG: b"", LEASE: b"\0"}
"""What is left of these would mislead. A lease gets an unknown holder, so that the next one waits and takes over."""


def add_revive(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "This gives up whatever was saved after the version that is left, even if its servers return."
    parser.add_argument("cap", metavar="CAP", nargs="?", help=f"{PLACE} (default: aliases, shares and links)")
    parser.add_argument("file", metavar="FILE", nargs="?", help="the content (default: what get --salvage gives)")
    parser.add_argument("-r", "-R", "--recursive", action="store_true", help="also all that you may change under CAP")
    on_grid(parser, _revive)


async def _revive(grid: Grid, arguments: argparse.Namespace) -> None:
    if arguments.recursive and (arguments.cap is None or arguments.file is not None):
        raise BadInputError("-r takes a CAP and no FILE")
    if arguments.cap is None:
        revived = await revive_all(grid)
    else:
        path = grid.path(arguments.cap)
        entry = await _reach(grid, path)
        if arguments.recursive:
            return await _tree(grid, entry.but(cap=entry.write_cap))
        if arguments.file is None:
            revived = await _one(grid, entry.write_cap)
        elif entry.write_cap.directory:
            with open_input(arguments.file) as data:
                if data.read(1):
                    raise BadInputError("a directory takes only an empty FILE, and then loses all its names")
            revived = await revive_empty(grid, entry.write_cap)
        else:
            with open_input(arguments.file) as data, progress_bar() as progress:
                revived = await grid.file(entry.write_cap).revive(data, progress=progress)
        for cap in entry.pointers:
            revived |= await _if_made(grid, cap)
        if revived:
            await grid.trash.recount()
    print("saved anew" if revived else "it can be read, and was left as it is")


async def _reach(grid: Grid, path: GridPath) -> Entry:
    """The path's entry, after reviving the directories that lead to it."""
    try:
        return await path.entry()
    except NotFoundError:
        raise
    except UnavailableError:
        pass
    for above in [replace(path, names=path.names[:depth]) for depth in range(len(path.names))]:
        if isinstance(cap := (await above.entry()).cap, WriteCap) and await _one(grid, cap):
            print(f"{shown(str(above))}: saved anew")
            await grid.trash.recount()
    return await path.entry()


async def _one(grid: Grid, cap: Cap, role: str = "") -> bool:
    if role in _ANEW:
        return await grid.file(cap).revive(_ANEW[role])
    with progress_bar() as progress:
        is_list = role in (TRASH, STRAYS)
        revived = await (revive_or_begin(grid, cap) if is_list else grid.file(cap).revive(progress=progress))
    if revived and cap.directory:
        await name_arrivals(grid, cap.write_cap())
    return revived


async def _if_made(grid: Grid, cap: Cap, role: str = "") -> bool:
    try:
        if (await grid.file(cap).own_header()).section(Tag.SUCCESSOR):
            return False
    except NotFoundError:
        return False
    except UnavailableError as error:
        # It must not be made if it never was.
        if role in _ANEW and not (isinstance(error, BygoneError) or await has_remnants(grid, cap)):
            return False
    with suppress(NotFoundError):  # What is left of it may be its deletion.
        try:
            return await _one(grid, cap, role)
        except UnavailableError:
            await raise_if_absent(grid, cap)
            raise
    return False


async def _tree(grid: Grid, top: Entry) -> None:
    errors: dict[str, TenfoldError] = {}

    def note(part: Part, error: TenfoldError) -> None:
        if errors.setdefault(part.label, error) is error:
            print(f"{shown(part.label)}: {error}")

    async def visit(part: Part) -> bool:
        try:
            if await begin_unmade(grid, part.entry, is_removed=part.role == REMOVED):
                print(f"{shown(part.label)}: there is no trace of it, so it is made empty")
            revive = _if_made if part.role else _one
            if isinstance(part.cap, WriteCap) and await revive(grid, part.cap, part.role):
                print(f"{shown(part.label)}: saved anew")
            if isinstance(part.cap, WriteCap) and part.cap.directory and await begin_anew(grid, part.cap):
                print(f"{shown(part.label)}: its trash was lost, and is begun anew")
        except TenfoldError as error:
            if isinstance(error, DeletedError) and part.names and not part.entry.counted:  # A link keeps nothing alive.
                print(f"{shown(part.label)}: {error}")
                return False
            note(part, error)
        return part.label not in errors

    try:
        await revive_trash_lists(grid)
    except TenfoldError as error:
        note(Part((), top, _LIST), error)
    await visit_parts(grid, top, visit, note, 1)
    await grid.trash.recount()
    if errors:
        raise next(iter(errors.values()))
