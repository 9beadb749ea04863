"""Browsing the grid: listing, downloading, uploading, renaming, and making a directory."""

from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from urllib.parse import quote

from aiohttp import web

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.database_uploads import uploading
from tenfold.client.directory.entry import Entry, Kind, OpenNote
from tenfold.client.directory.location import Info
from tenfold.client.local.scratch import scratch_file
from tenfold.config.units import show_size
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import MAX_FILE_BYTES
from tenfold.frontends.app.rendering import name_of
from tenfold.frontends.app.visit import PAGE_ROWS, Pages, Visit
from tenfold.frontends.sync.acting.following import has_ended
from tenfold.frontends.sync.grid.grid_tree import is_link, node_of
from tenfold.frontends.sync.reporting.status import is_open_by

pages = Pages()


@pages("GET", "files")
async def browse(visit: Visit) -> web.Response:
    async def measured(entry: Entry) -> Info | None:
        try:
            entry = await (place / entry.name).entry() if entry.grant else entry
            return await (place / entry.name).info(entry) if entry.kind is Kind.FILE else None
        except TenfoldError:  # The page says that it is unavailable.
            return None

    async def is_ended_share(entry: Entry) -> bool:
        with suppress(TenfoldError):
            entry = await (place / entry.name).entry() if entry.grant else entry
            return is_link(entry) and await has_ended(visit.grid, node_of(entry))
        return False

    if not (tops := await visit.tops()):
        return visit.go("add-folder")
    place = visit.place if visit["at"] else tops[0]
    trail = await place.trail()
    part = visit.part(await visit.device.listings.of(visit.grid, trail[-1]), lambda entry: entry.name)
    return visit.page(
        "files",
        tops=tops,
        place=place.pinned(trail[-1].mark),
        part=part,
        infos=await each(part.rows, measured, PAGE_ROWS),
        ended=await each(part.rows, is_ended_share, PAGE_ROWS),
        may_write=isinstance(trail[-1].cap, WriteCap),
        is_own=is_own(trail) and not (await visit.grid.aliases.entry(str(place.root), as_stored=True)).grant,
        open_by=[_open_by(visit, entry) for entry in part.rows],
        is_synced=any(one.path_of(place) is not None for one in visit.device.folders.values()),
    )


def _open_by(visit: Visit, entry: Entry) -> str:
    names = sorted({one.name for one in OpenNote.live(entry.opened_by, visit.grid.peers.host.wall_us() // 10**6)})
    return is_open_by(names) if names else ""


def is_own(trail: list[Entry]) -> bool:
    """Whether it lives under the alias, and is not reached through a link."""
    return isinstance(trail[-1].cap, WriteCap) and all(entry.counted for entry in trail[1:])


@pages("GET", "download")
async def download(visit: Visit) -> web.StreamResponse:
    size = 0

    def note_size(done: int, total: int) -> None:
        nonlocal size
        size = total

    if visit["version"]:
        old = await visit.place.revision(version=visit["version"])
        return await _send(visit, old.stream(), lambda: old.size)
    return await _send(visit, (await visit.place.open()).stream(progress=note_size), lambda: size)


async def _send(visit: Visit, parts: AsyncGenerator[bytes], size: Callable[[], int]) -> web.StreamResponse:
    """The size is known once the first part is. By it a browser notices a download that was cut short."""
    async with aclosing(parts):
        first = await anext(parts, b"")
        response = web.StreamResponse(headers=attachment(name_of(visit.place)))
        response.content_length = size()
        try:
            await response.prepare(visit.request)
            await response.write(first)
            async for part in parts:
                await response.write(part)
        except (TenfoldError, OSError):
            response.force_close()
    return response


def attachment(name: str) -> dict[str, str]:
    """The headers of something that a browser must save, and never show."""
    return {
        "Content-Type": "application/octet-stream",
        "Content-Disposition": f"attachment; filename*=UTF-8''{quote(name, safe='')}",
    }


@pages("GET", "upload")
async def ask_to_replace(visit: Visit) -> web.Response:
    """The answer is null if the name is free."""
    if not (entry := await (place := visit.place / visit.new_name()).find()):
        return web.json_response(None)
    await place.open()  # It refuses all but a file.
    assert entry.cap
    header = await (file := visit.grid.file(entry.cap)).own_header()
    if header.history or file.lacks_history(header):
        effect = (
            "What it has now goes under Versions, if there is room. Earlier versions may take half as much room as"
            " their owner has, and beyond that are erased, even at once. To be sure of keeping it, download it first."
        )
    else:
        effect = "This file keeps no earlier versions, so what it has now is lost for good."
    return web.json_response({"question": f"“{place.name}” is here already. Replace it? {effect}", "mark": entry.mark})


@pages("PUT", "upload")
async def upload(visit: Visit) -> web.Response:
    """Nothing is saved until all has arrived."""
    place = (visit.place / visit.new_name()).pinned(visit["replace"])
    if (visit.request.content_length or 0) > MAX_FILE_BYTES:
        raise BadInputError(f"a file holds at most {show_size(MAX_FILE_BYTES)}")
    with scratch_file(visit.device.home) as content:
        async for part in visit.request.content.iter_any():
            content.write(part)
        content.seek(0)
        async with uploading(place, content):
            await (place.put(content) if visit["replace"] else place.create(content))
    return web.Response(status=204)


@pages("GET", "rename")
async def ask_for_new_name(visit: Visit) -> web.Response:
    return visit.page("rename", place=visit.place)


@pages("POST", "rename")
async def rename(visit: Visit) -> web.Response:
    place, name = visit.place, visit.chosen_name()
    if name != place.name:
        await place.rename(place.parent / name, replace=False)
    return visit.go("files", f"“{place.name}” is now called “{name}”.", at=place.parent)


@pages("GET", "new-folder")
async def ask_for_name(visit: Visit) -> web.Response:
    return visit.page("new_folder", place=visit.place)


@pages("POST", "new-folder")
async def make_directory(visit: Visit) -> web.Response:
    await (place := visit.place / visit.chosen_name()).mkdir()
    return visit.go("files", at=place)
