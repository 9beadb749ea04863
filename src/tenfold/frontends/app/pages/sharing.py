"""Sharing directories. Members know a cap as a code, and it travels only in the bodies of a POST and of its answer."""

from contextlib import suppress
from functools import partial

from aiohttp import web

from tenfold.client.api.change_logs import cap_for_reader
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.directory.unshare.outward_links import OutwardLinksError
from tenfold.client.history.erasing import still_held
from tenfold.client.history.former_keys import FormerKeysError
from tenfold.config.codes import is_code
from tenfold.errors import BadInputError, DeletedError, UnavailableError
from tenfold.format.caps import Cap, WriteCap, parse_cap
from tenfold.frontends.app.pages import people
from tenfold.frontends.app.pages.files import is_own
from tenfold.frontends.app.rendering import name_of
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.sync.acting.following import has_ended
from tenfold.frontends.sync.grid.grid_tree import node_of

pages = Pages()


@pages("GET", "sharing")
async def frame(visit: Visit) -> web.Response:
    if not (tops := await visit.tops()):
        return visit.go("add-folder")
    synced = [visit.grid.path(folder.place) for folder in visit.device.folders.values()]
    shared, shares = visit.device.walked.get("shared"), visit.grid.shares
    given, places = await shares.given(), []
    for place in dict.fromkeys(synced + tops):
        with suppress(DeletedError):  # It may no longer be shared with the member.
            places += [place.pinned(entry.mark)] if (entry := await place.find()) else []
    return visit.page(
        "sharing",
        places=places,
        given=[(visit.grid.path(one.path), one) for one in given if one.is_in_reach],
        known=await shares.people(),
        received=await shares.received(),
        is_known=shared is not None,
        part=visit.part(shared or [], str),
        is_whole=True,
    )


@pages("GET", "shared")
async def contents(visit: Visit) -> web.Response:
    """All whose cap was asked for, on any device. It takes a walk through the whole tree, so the page comes first."""
    walk, walked = Walk(visit.grid, skipping=UnavailableError), visit.device.walked
    shared: list[tuple[GridPath, bool]] = []
    for alias in sorted(await visit.grid.aliases.directory.entries(), key=lambda alias: alias.name != HOME):
        if alias.grant:
            continue
        top = visit.grid.path(f"{alias.name}:")
        shared += [(top.pinned(alias.mark), False)] * alias.is_shared
        if isinstance(alias.cap, WriteCap) and alias.cap.directory:
            known = len(walk.items)
            items = (await walk.through([Place.of(alias.cap)])).items[known:]
            shared += [
                ((top / one.path).pinned(one.entry.mark), bool(one.removed_us)) for one in items if one.entry.is_shared
            ]
    if is_whole := not (walk.outage or walk.no_trace):
        walked["shared"] = shared
    return visit.page("shared", part=visit.part(shared, str), is_whole=is_whole)


@pages("GET", "share")
async def offer(visit: Visit) -> web.Response:
    return await people.offer_page(visit)


@pages("POST", "share")
async def share(visit: Visit) -> web.StreamResponse:
    """It gives out only what it can list and take back."""
    if visit["person"].strip():  # Whoever has typed a name means that person's code.
        return await people.add(visit)
    if not ((place := visit.place).names and is_own(await place.trail())):
        raise BadInputError("only a folder inside your own files can be shared")
    if visit["forget"]:
        await place.forget_history(moved=True)
    try:
        cap = await (place.cap() if visit["may"] == "write" else cap_for_reader(visit.grid, place))
    except FormerKeysError as error:
        return visit.page("share", place=place, code="", moved=error.paths)
    if not (await place.entry()).given:
        raise UnavailableError("it could not be noted as shared, so no code was made")
    return visit.page("share", place=place, code=str(cap))


@pages("GET", "unshare")
async def ask_to_unshare(visit: Visit) -> web.Response:
    return visit.page("unshare", place=visit.place, links=[], outer=await visit.place.shared_above())


@pages("POST", "unshare")
async def unshare(visit: Visit) -> web.Response:
    is_inside_share = bool(await visit.place.shared_above())
    try:
        await visit.place.unshare(links=people.LINKS.get(visit["links"]))
    except OutwardLinksError as error:
        return visit.page("unshare", place=visit.place, links=error.paths)
    if is_inside_share:  # The client's warning follows, and says of which.
        return visit.go("sharing", f"The old codes for “{name_of(visit.place)}” itself have stopped working.")
    notice = f"“{name_of(visit.place)}” is no longer shared. Its old codes have stopped working."
    return visit.go("sharing", f"{notice} {still_held(visit.grid.peers)}")


@pages("POST", "add-share")
async def add(visit: Visit) -> web.Response:
    if is_code(visit["code"]):
        return await people.accept(visit)
    place = visit.place / visit.chosen_name()
    try:
        cap = parse_cap(visit["code"])
    except BadInputError:
        raise BadInputError("that is not a whole code for sharing; copy all of it, from “tf1” to its end") from None
    await visit.grid.file(cap.read_cap()).stat()
    if (old := await place.find()) and await _gives_way(visit.grid, old, cap):
        await (await place.holder()).edit(partial(_relink, old, cap))
        visit.device.retry()
    else:
        await place.link(visit.grid.path(cap))
    return visit.go("files", f"“{place.name}” is now among your files.", at=place)


async def _gives_way(grid: Grid, old: Entry, new: Cap) -> bool:
    """A share gives its name to a new code if it has ended, or if that lets the member change it."""
    if not old.cap or old.counted:
        return False
    return (isinstance(new, WriteCap) and old.cap == new.read_cap()) or await has_ended(grid, node_of(old))


async def _relink(old: Entry, new: Cap, rows: Rows) -> None:
    """By one edit, so that no synced folder sees the name free."""
    await rows.set((await rows.found(old.name, old)).name, Entry.for_cap(old.name, new))
