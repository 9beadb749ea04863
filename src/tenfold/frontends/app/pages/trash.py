"""Moving things into the trash, and out of it."""

import os
from typing import Any

from aiohttp import web

from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.trash.listing import Trashed
from tenfold.frontends.app.rendering import link
from tenfold.frontends.app.visit import Pages, Visit

pages = Pages()


@pages("GET", "delete")
async def ask_to_delete(visit: Visit) -> web.Response:
    place = visit.place
    entry = await place.entry()
    is_link = entry.cap and not entry.counted
    return visit.page(
        "ask",
        question=f"Move “{place.name}” to the trash?",
        effect=(
            "It was shared with you, and its owner keeps it."
            if is_link
            else "It disappears from every computer that has it."
        )
        + " You can take it out of the trash for 30 days, unless its room is needed before.",
        answer="Move to the trash",
        back=link("files", at=place.parent),
    )


@pages("POST", "delete")
async def delete(visit: Visit) -> web.Response:
    """Even what has only just been uploaded goes to the trash, though it would pass for a temporary file."""
    place = visit.place
    place.grid.chores.births.forget(await place.entry())
    await place.remove(recursive=True)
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
    return visit.page("trashed", place=place, **_listed(visit, found))


async def _free_name(place: GridPath) -> str:
    stem, ending = os.path.splitext(place.name)
    name, number = f"{stem} (from the trash){ending}", 1
    while await (place.parent / name).find():
        number += 1
        name = f"{stem} (from the trash {number}){ending}"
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
