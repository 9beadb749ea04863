"""Moving things into the trash, and out of it."""

from typing import Any

from aiohttp import web

from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.trash.listing import Trashed
from tenfold.client.directory.trees.items import Place
from tenfold.client.directory.trees.walking import Walk
from tenfold.client.history.erasing import still_held
from tenfold.config.units import show_size
from tenfold.errors import ConflictError
from tenfold.frontends.app.rendering import link, mark_of, marked, name_of
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.sync.acting.following import has_ended
from tenfold.frontends.sync.grid.grid_tree import node_of

pages = Pages()


@pages("GET", "delete")
async def ask_to_delete(visit: Visit) -> web.Response:
    place = visit.place
    entry = await place.entry()
    undoing = "You can take it out of the trash for 30 days, or for a week if your room is nearly used up."
    if not entry.cap or entry.counted:
        effect = f"It disappears from every computer that has it. {undoing}"
        if entry.is_shared:
            effect = (
                "It disappears from your computers. Colleagues with a code for it keep their copies, and can still"
                f" read it in the trash. To prevent that, first choose Stop sharing. {undoing}"
            )
    elif await has_ended(visit.grid, node_of(entry)):
        effect = (
            "It is no longer shared with you, so the trash cannot bring its files back. A computer that has a copy"
            " keeps that, and asks on Status whether to save it as your own."
        )
    else:
        effect = f"It was shared with you, and its owner keeps it. {undoing}"
    return visit.page(
        "ask",
        question=f"Move “{place.name}” to the trash?",
        effect=effect,
        answer="Move to the trash",
        back=link("files", at=place.parent),
    )


@pages("POST", "delete")
async def delete(visit: Visit) -> web.Response:
    """Even what has only just been uploaded goes to the trash, though it would pass for a temporary file."""
    place = visit.place
    place.grid.chores.births.forget(await place.entry())
    await place.remove(recursive=True)
    visit.device.retry()
    return visit.go("files", f"“{place.name}” is in the trash.", at=place.parent)


@pages("GET", "trash")
async def frame(visit: Visit) -> web.Response:
    if not (tops := await visit.tops()):
        return visit.go("add-folder")
    place = visit.place if visit["at"] else tops[0]
    found = visit.device.walked.get(str(place))
    return visit.page("trash", tops=tops, place=place, is_known=found is not None, **_listed(visit, found or []))


@pages("GET", "trashed")
async def contents(visit: Visit) -> web.Response:
    """It takes a walk through the whole tree, so the page comes first."""
    place, walked = visit.place, visit.device.walked
    found = walked[str(place)] = await place.trash()
    walk = await Walk(visit.grid).through([Place.of((await place.entry()).write_cap)])
    shares = [place / one.path for one in walk.items if one.inside and not (one.entry.counted or one.removed_us)]
    return visit.page("trashed", place=place, shares=shares, **_listed(visit, found))


@pages("GET", "empty-trash")
async def ask_to_empty(visit: Visit) -> web.Response:
    place = visit.place.pinned((await visit.place.entry()).mark)
    found = await place.trash()
    return visit.page(
        "ask",
        question=f"Empty the trash of “{name_of(place)}”?",
        effect=f"All that it has, {show_size(sum(one.size for one in found))}, is deleted for good, for everyone."
        f" {still_held(visit.grid.peers)}",
        answer="Delete it for good",
        action=link("empty-trash", at=place, seen=mark_of(found)),
        back=link("trash", at=place),
    )


@pages("POST", "empty-trash")
async def empty(visit: Visit) -> web.Response:
    if visit["seen"] != mark_of(await visit.place.trash()):
        raise ConflictError("the trash has changed since you looked, so nothing was deleted; look at it again")
    await visit.place.empty_trash()
    visit.device.retry()
    return visit.go("trash", "The trash has been emptied.", at=visit.place)


async def _free_name(place: GridPath) -> str:
    name, number = marked(place.name, "from the trash"), 1
    while await (place.parent / name).find():
        number += 1
        name = marked(place.name, f"from the trash {number}")
    return name


def _listed(visit: Visit, found: list[Trashed]) -> dict[str, Any]:
    return {"part": visit.part(found[::-1], lambda one: one.path), "latest": {one.path: one for one in found}}


@pages("POST", "undelete")
async def undelete(visit: Visit) -> web.Response:
    removed_ns = int(text) if (text := visit["removed"][:20]).isdecimal() else 0
    place = visit.place
    try:
        if visit["name"]:
            await place.restore_as(name := visit.new_name(), removed_ns=removed_ns)
            return visit.go("files", f"“{place.name}” is back, as “{name}”.", at=place.parent)
        if await place.find():  # A directory would be merged into it.
            raise EntryExistsError
        await place.restore(removed_ns=removed_ns)
    except EntryExistsError:
        name = await _free_name(place)
        return visit.page(
            "ask",
            question=f"Put it back as “{name}”?",
            effect=f"Something else is called “{place.name}” now. That stays as it is.",
            answer="Keep both",
            action=link("undelete", at=place, removed=removed_ns, name=name),
            back=link("trash"),
        )
    return visit.go("files", f"“{place.name}” is back.", at=place.parent)
