"""Settling a conflict. It is done on the grid, so the side that loses goes to the trash, and every folder follows."""

import os
from contextlib import nullcontext
from typing import NamedTuple

from aiohttp import web

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.errors import NoSuchEntryError
from tenfold.client.directory.moves.replacing import force
from tenfold.client.directory.names import MAX_NAME_BYTES
from tenfold.client.directory.path import GridPath, Info
from tenfold.errors import BadInputError, ConflictError
from tenfold.frontends.app.pages.trash import to_trash
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.replaced import info_of
from tenfold.frontends.sync.ignoring import CONFLICT

pages = Pages()

_LETTER_BYTES = 4


class Rivals(NamedTuple):
    original: GridPath
    copy: GridPath
    infos: dict[GridPath, Info]
    """The original may have been removed since."""

    @property
    def versions(self) -> str:
        return "+".join(info.version for info in self.infos.values())


@pages("GET", "conflict")
async def compare(visit: Visit) -> web.Response:
    rivals = await _rivals(visit)
    files = [place for place, info in rivals.infos.items() if info.entry.kind is Kind.FILE]
    authors = {place: one.author for place in files for one in (await place.history())[:1]}
    stem, ending = os.path.splitext(rivals.original.name)
    return visit.page("conflict", rivals=rivals, authors=authors, name=f"{stem} (other version){ending}")


@pages("POST", "conflict")
async def settle(visit: Visit) -> web.Response:
    original, copy, infos = rivals = await _rivals(visit)
    if visit["keep"] == "both":
        await copy.rename(second := copy.parent / visit.new_name(), replace=False)
        return visit.go("", f"Both are kept, as “{original.name}” and “{second.name}”.")
    if visit["keep"] not in ("first", "second"):
        raise BadInputError("choose one of the versions, or both")
    if visit["seen"] != rivals.versions:
        raise ConflictError("one of the two has changed since you looked, so both are kept; look at them again")
    if not visit["sure"]:
        return visit.page("settle", rivals=rivals)
    if visit["keep"] == "first":
        await to_trash(copy)
    elif original in infos and Kind.DIRECTORY in (info.entry.kind for info in infos.values()):
        await to_trash(original)
        await copy.rename(original, replace=False)
    else:
        await force(copy, original, nullcontext())
    return visit.go("", f"“{original.name}” is settled. The other version is in the trash.")


async def _rivals(visit: Visit) -> Rivals:
    top = visit.grid.path(visit.folder.place)
    original, copy = top / CONFLICT.sub("", visit["copy"]), top / visit["copy"]
    if original == copy or not await copy.find():
        raise NoSuchEntryError(
            "this conflict is settled already, or its second version is so far only on this computer. If it stays"
            f" listed, rename or delete “{visit['copy']}” in {visit.folder.top}"
        )
    if len(copy.name.encode()) > MAX_NAME_BYTES - _LETTER_BYTES:
        original = await _uncut(copy) or original
    return Rivals(original, copy, {place: await info_of(place) for place in (original, copy) if await place.find()})


async def _uncut(copy: GridPath) -> GridPath | None:
    """The original of a copy whose name may have been cut to make room for its mark."""
    start, *_, end = CONFLICT.split(copy.name)
    names = [entry.name for entry in await copy.parent.entries() if not CONFLICT.search(entry.name)]
    fitting = [name for name in names if name.startswith(start) and name.endswith(end)]
    if len(fitting) > 1:
        raise BadInputError(f"“{copy.name}” may be a version of several files; rename or delete it in your folder")
    return copy.parent / fitting[0] if fitting else None
