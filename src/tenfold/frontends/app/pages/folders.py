"""The synced folders: adding one, pausing it, choosing what of it this device keeps, and ending it."""

import asyncio
import os
from pathlib import Path

from aiohttp import web

from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.names import fold, split_path
from tenfold.errors import BadInputError
from tenfold.frontends.app import desktop
from tenfold.frontends.app.rendering import link, name_of
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.sync.choices import changing_choices, directory_in, read_choices
from tenfold.frontends.sync.grid.grid_tree import node_of
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.memory.copies import check_not_bare
from tenfold.frontends.sync.releasing import mark_at, release
from tenfold.frontends.sync.reporting.health import printable
from tenfold.frontends.sync.running import check_top
from tenfold.frontends.sync.trees import is_within

pages = Pages()


@pages("GET", "add-folder")
async def offer(visit: Visit) -> web.Response:
    place = visit.place if visit["at"] else next(iter(await visit.tops()), visit.place)
    usual = Path.home() / ("Tenfold" if str(place) == f"{HOME}:" else name_of(place))
    entries = await visit.device.listings.of(visit.grid, entry) if (entry := await place.find()) else []
    has_folders = any(one.kind is Kind.DIRECTORY for one in entries)
    return visit.page("add_folder", place=place, top=visit["top"] or usual, has_folders=has_folders)


@pages("GET", "pick-folder")
async def pick(visit: Visit) -> web.Response:
    top = _local(visit) if visit["top"] else Path.home()
    with os.scandir(top) as found:
        names = [one.name for one in found if not one.name.startswith(".") and os.path.isdir(one)]
    names = sorted((name for name in names if printable(name) == name), key=str.casefold)
    return visit.page("pick_folder", place=visit.place, top=top, part=visit.part(names, str))


@pages("POST", "add-folder")
async def add(visit: Visit) -> web.Response:
    place, top = visit.place, _local(visit)
    check_top(top, visit.device.home)
    if top.exists() and os.listdir(top) and not (visit["merge"] or str(top) in visit.device.folders):
        return visit.page(
            "ask",
            question=f"Sync all that is in {top}?",
            effect=f"This folder is not empty. What it has is added to “{name_of(place)}”, where anyone who shares that"
            " can see it, and what is there comes here. Nothing is deleted.",
            answer="Sync it",
            action=link("add-folder", at=place, top=top, merge=True, choose=visit["choose"]),
            back=link("add-folder", at=place),
        )
    if place.root == HOME and HOME not in await visit.grid.aliases.all():
        await visit.grid.aliases.provide(HOME)
    await place.entry()
    if str(top) in visit.device.folders:
        raise BadInputError(f"{top} is synced already; choose another folder")
    if visit["choose"]:
        check_not_bare(top, visit.device.home)
        _make(top)
        with changing_choices(top) as choices:
            choices.is_paused = True
    visit.device.add_folder(place, top)
    if visit["choose"]:
        return visit.go("keep", folder=top)
    return visit.go("", f"Whatever you put in {top} is now saved to Tenfold.")


def _make(top: Path) -> None:
    (top / OWN_FOLDER).mkdir(0o700, parents=True, exist_ok=True)


def _local(visit: Visit) -> Path:
    if not (text := visit.typed("top").strip()) or "\0" in text:
        raise BadInputError("give the folder's name")
    return (Path.home() / os.path.expanduser(text)).resolve()


@pages("POST", "open-folder")
async def open_folder(visit: Visit) -> web.Response:
    desktop.show(visit.folder.top)
    return visit.go("")


@pages("POST", "pause")
async def pause(visit: Visit) -> web.Response:
    with changing_choices(visit.folder.top) as choices:
        choices.is_paused = bool(visit["on"])
    return visit.go("")


@pages("GET", "keep")
async def show_kept(visit: Visit) -> web.Response:
    folder, names = visit.folder, split_path(visit["in"])
    place, skipped = visit.grid.path(folder.place) / visit["in"], read_choices(folder.top).skipped
    entries = await visit.device.listings.of(visit.grid, await place.entry())
    part = visit.part([entry for entry in entries if entry.kind is Kind.DIRECTORY], lambda entry: entry.name)
    shown = {fold("/".join([*names, entry.name])): entry for entry in part.rows}
    rows = [(entry.name, path, entry.mark, not is_within(path, skipped)) for path, entry in shown.items()]
    return visit.page("keep", folder=folder, names=names, part=part, rows=rows)


@pages("GET", "skip")
async def ask_to_skip(visit: Visit) -> web.Response:
    return visit.page(
        "ask",
        question=f"Take “{visit['path']}” off this computer?",
        effect="Your changes in it are saved first. It stays in Tenfold and on your other computers, and you can have"
        " it back at any time.",
        answer="Take it off",
        back=link("keep", **_listed_in(visit)),
    )


@pages("POST", "skip")
async def skip(visit: Visit) -> web.Response:
    identity = node_of(await _listed(visit)).identity
    with changing_choices(top := visit.folder.top) as choices:
        choices.skipped.setdefault(directory_in(top, visit["path"]), identity)
    return visit.go("keep", f"“{visit['path']}” is no longer kept on this computer.", **_listed_in(visit))


@pages("POST", "unskip")
async def unskip(visit: Visit) -> web.Response:
    await _listed(visit)
    with changing_choices(top := visit.folder.top) as choices:
        choices.unskip([directory_in(top, visit["path"])])
    return visit.go("keep", f"“{visit['path']}” is now kept on this computer.", **_listed_in(visit))


async def _listed(visit: Visit) -> Entry:
    """Raises unless the directory that the page showed still has its path."""
    return await (visit.grid.path(visit.folder.place) / visit["path"]).pinned(visit["meant"]).entry()


def _listed_in(visit: Visit) -> dict[str, object]:
    return {"folder": visit.folder.top, "in": visit["path"].rpartition("/")[0]}


@pages("GET", "release")
async def ask_to_let_in(visit: Visit) -> web.Response:
    effect = "Anyone who shares it, or a folder that it is in, can then see all of it."
    path, mark = visit["path"], mark_at(_to_let_in(visit))
    action = link("release", folder=visit.folder.top, path=path, meant=mark)
    return visit.page("ask", question=f"Sync “{path}”?", effect=effect, answer="Sync it", action=action, back="./")


@pages("POST", "release")
async def let_in(visit: Visit) -> web.Response:
    await asyncio.to_thread(release, [_to_let_in(visit)], visit["meant"])
    return visit.go("")


def _to_let_in(visit: Visit) -> Path:
    """As the disk spells it."""
    place = visit.folder.top
    for name in split_path(visit["path"]):
        others = os.listdir(place) if place.is_dir() and not os.path.lexists(place / name) else []
        place /= next((one for one in others if fold(one) == name), name)
    return place


@pages("GET", "refill")
async def ask_to_refill(visit: Visit) -> web.Response:
    effect = "If the folder is on a disk that is not plugged in, do not do this: plug that in instead."
    question = f"Fetch all files again, into {visit.folder.top}?"
    return visit.page("ask", question=question, effect=effect, answer="Fetch them", back="./")


@pages("POST", "refill")
async def refill(visit: Visit) -> web.Response:
    _make(visit.folder.top)
    return visit.go("")


@pages("GET", "end-folder")
async def ask_to_end(visit: Visit) -> web.Response:
    effect = "Its files stay on this computer, and what has been saved stays in Tenfold. Changes no longer travel."
    return visit.page(
        "ask", question=f"Stop syncing {visit.folder.top}?", effect=effect, answer="Stop syncing", back="./"
    )


@pages("POST", "end-folder")
async def end(visit: Visit) -> web.Response:
    await visit.device.remove_folder(folder := visit.folder)
    return visit.go("", f"{folder.top} is no longer synced by this app.")
