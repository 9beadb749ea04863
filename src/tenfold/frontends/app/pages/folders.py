"""The synced folders: adding one, pausing it, choosing what of it this device keeps, and ending it."""

import asyncio
import os
import shutil
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.names import fold, split_path
from tenfold.config.units import show_size
from tenfold.errors import BadInputError, ConflictError
from tenfold.frontends.app import desktop
from tenfold.frontends.app.device import provide_home
from tenfold.frontends.app.rendering import link, mark_of, name_of
from tenfold.frontends.app.visit import Pages, Visit
from tenfold.frontends.sync.choices import changing_choices, choices_file, directory_in, read_choices
from tenfold.frontends.sync.disk.bin import bin_of, count_binned
from tenfold.frontends.sync.grid.grid_tree import node_of
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.memory.copies import MissingError, check_not_bare
from tenfold.frontends.sync.memory.record import DamagedError
from tenfold.frontends.sync.releasing import mark_at, release
from tenfold.frontends.sync.reporting.health import State, printable
from tenfold.frontends.sync.reporting.status import SKIPPED, Status
from tenfold.frontends.sync.running import check_top
from tenfold.frontends.sync.trees import child_of, is_within, parent_of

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
    _check_new(visit, top)
    answers = {name: visit[name] for name in ("choose", "merge", "make")} | {"at": place, "top": top}
    if not await visit.device.finish_joining():
        return visit.go("used")
    if not visit["make"] and _may_be_unplugged(top, visit.device.home):
        return visit.page(
            "ask",
            question=f"Make a new folder at {top}?",
            effect="If that is on a disk that is not plugged in, do not do this: plug that in first.",
            answer="Make it",
            action=link("add-folder", **answers | {"make": True}),
            back=link("add-folder", at=place),
        )
    if top.exists() and os.listdir(top) and not visit["merge"]:
        return visit.page(
            "ask",
            question=f"Sync all that is in {top}?",
            effect=f"This folder is not empty. What it has is added to “{name_of(place)}”, where anyone who shares that"
            " can see it, and what is there comes here. Nothing is deleted.",
            answer="Sync it",
            action=link("add-folder", **answers | {"merge": True}),
            back=link("add-folder", at=place),
        )
    if place.root == HOME:
        await provide_home(visit.grid)
    directory = node_of(await place.entry()).identity
    _check_new(visit, top)
    _make(top)
    with changing_choices(top) as choices:
        choices.is_paused |= bool(visit["choose"])
        choices.merges, choices.added_to = True, directory
    visit.device.add_folder(place, top)
    if visit["choose"]:
        return visit.go("keep", folder=top)
    if choices.is_paused:
        return visit.go("", f"{top} is still paused, so nothing in it is saved until you resume.")
    return visit.go("", f"{top} is now among your folders. This page says when all that is in it is saved.")


def _check_new(visit: Visit, top: Path) -> None:
    check_top(top, visit.device.home)
    if Path.home().resolve().is_relative_to(top):
        raise BadInputError(
            "a whole home folder is not synced, since it has hidden keys and passwords, such as those in .ssh;"
            " choose a folder in it, such as Documents"
        )
    for other in visit.device.folders.values():
        if top.is_relative_to(other.top):
            raise BadInputError(f"{top} is synced already, with {other.top}; choose another folder")
        if other.top.is_relative_to(top):
            raise BadInputError(f"{top} holds {other.top}, which is synced already; first stop syncing that")


def _may_be_unplugged(top: Path, home: Path) -> bool:
    try:
        check_not_bare(top, home)
    except MissingError:
        return True
    return not (top.exists() or (top.parent.is_dir() and top.is_relative_to(Path.home().resolve())))


def _make(top: Path) -> None:
    (top / OWN_FOLDER).mkdir(0o700, parents=True, exist_ok=True)


def _local(visit: Visit) -> Path:
    """Spaces and quotes around it belong to the name only if there is such a folder."""
    bare = (text := visit.typed("top")).strip()
    if bare[:1] + bare[-1:] in ('""', "''", "“”"):
        bare = bare[1:-1]
    if not bare or "\0" in text:
        raise BadInputError("give the folder's name")
    exact, tidy = (Path(os.path.realpath(Path.home() / os.path.expanduser(one))) for one in (text, bare))
    if any(map(os.path.islink, (tidy, *tidy.parents))):
        raise BadInputError(f"{tidy} is a link that leads back to itself; choose another folder")
    return exact if exact.is_dir() else tidy


@pages("POST", "open-folder")
async def open_folder(visit: Visit) -> web.Response:
    desktop.show(visit.folder.top)
    return visit.go("")


@pages("POST", "open-bin")
async def open_bin(visit: Visit) -> web.Response:
    desktop.show(bin_of(visit.folder.top))
    return visit.go("")


@pages("GET", "empty-bin")
async def ask_to_empty_bin(visit: Visit) -> web.Response:
    binned = await asyncio.to_thread(count_binned, top := visit.folder.top)
    return visit.page(
        "ask",
        question=f"Empty the bin of “{top.name}”?",
        effect=f"That frees {show_size(binned.size_bytes)}. Tenfold cannot give these files back.",
        answer="Empty the bin",
        action=link("empty-bin", folder=top, meant=mark_of(binned)),
        back="./",
    )


@pages("POST", "empty-bin")
async def empty_bin(visit: Visit) -> web.Response:
    async with visit.device.stopped(folder := visit.folder):
        if visit["meant"] != mark_of(await asyncio.to_thread(count_binned, folder.top)):
            raise ConflictError("the bin has changed since you looked, so nothing was done")
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, bin_of(folder.top))
    return visit.go("", "The bin is empty.")


@pages("POST", "pause")
async def pause(visit: Visit) -> web.Response:
    check_not_bare(visit.folder.top, visit.device.home)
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
    marks = {path: entry.mark for path, entry in shown.items()}
    listed, here = {fold(entry.name) for entry in entries}, fold("/".join(names))
    marks |= {path: "" for path in skipped if parent_of(path) == here and path.rpartition("/")[2] not in listed}
    status = folder.status()
    rows = [
        (path.rpartition("/")[2], path, mark, is_within(path, skipped) and _whereabouts(folder.top, path, mark, status))
        for path, mark in marks.items()
    ]
    return visit.page("keep", folder=folder, names=names, part=part, rows=rows)


def _whereabouts(top: Path, path: str, mark: str, status: Status) -> str:
    """Of a skipped directory, which has a `mark` if the grid has it. Only the disk can tell that it has left."""
    if not os.path.lexists(_on_disk(top, path)):
        return "Only in Tenfold" if mark else "Taken off, and no longer in Tenfold"
    if path in status.kept_out or not mark:
        return "Taken off, but what it still has here is not saved"
    if status.left_out.get(path) == SKIPPED and status.state is State.SYNCED:
        return "Taken off, but for files that are never synced"
    return "Still here: it is taken off once all that it has is saved"


@pages("GET", "skip")
async def ask_to_skip(visit: Visit) -> web.Response:
    if missing := await _missing_here(visit):
        skipping = {"folder": visit.folder.top, "path": visit["path"], "meant": visit["meant"]}
        return visit.page(
            "ask",
            question=f"Take “{visit['path']}” off this computer?",
            effect=f"Tenfold has “{missing[0]}”{f' and {len(missing) - 1} more' * bool(missing[1:])}, which this"
            " computer lacks. That stays in Tenfold, unless you have your deletions saved too."
            " Your other changes are saved first.",
            answer="Take it off",
            other=(link("skip", **skipping, deleted=mark_of(missing)), "Save my deletions, and take it off"),
            back=link("keep", **_listed_in(visit)),
        )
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
    deleted = await _missing_here(visit) if visit["deleted"] else []
    if deleted and visit["deleted"] != mark_of(deleted):
        raise ConflictError("the folder has changed since you looked, so nothing was done")
    check_not_bare(top := visit.folder.top, visit.device.home)
    with changing_choices(top) as choices:
        if (path := directory_in(top, visit["path"])) not in choices.skipped and _on_disk(top, path).is_dir():
            choices.saved_first.append(path)
        choices.skipped.setdefault(path, identity)
        choices.deleted += deleted
    visit.device.note_skipped()
    return visit.go(
        "keep", f"“{visit['path']}” leaves this computer once all that it has is saved.", **_listed_in(visit)
    )


@pages("POST", "unskip")
async def unskip(visit: Visit) -> web.Response:
    if visit["meant"]:
        await _listed(visit)
    check_not_bare(top := visit.folder.top, visit.device.home)
    with changing_choices(top) as choices:
        choices.unskip([directory_in(top, visit["path"])])
    return visit.go("keep", f"“{visit['path']}” is now kept on this computer.", **_listed_in(visit))


async def _missing_here(visit: Visit) -> list[str]:
    """What the grid has in a directory that is on the disk, and the disk lacks."""
    top, entry, missing = visit.folder.top, await _listed(visit), []
    waiting, entered = [(fold(visit["path"]), entry.cap)], set()
    for directory, cap in waiting:
        if cap and cap.directory and cap not in entered and (place := _on_disk(top, directory)).is_dir():
            entered.add(cap)
            names = set(map(fold, os.listdir(place)))
            for one in await visit.grid.directory(cap).entries():
                if (name := fold(one.name)) in names:
                    waiting.append((child_of(directory, name), one.cap))
                else:
                    missing.append(child_of(directory, name))
    return sorted(missing)


async def _listed(visit: Visit) -> Entry:
    """Raises unless the directory that the page showed still has its path."""
    return await (visit.grid.path(visit.folder.place) / visit["path"]).pinned(visit["meant"]).entry()


def _listed_in(visit: Visit) -> dict[str, object]:
    return {"folder": visit.folder.top, "in": visit["path"].rpartition("/")[0]}


@pages("GET", "release")
async def ask_to_let_in(visit: Visit) -> web.Response:
    effect = "Anyone who shares it, or a folder that it is in, can then see all of it."
    path, mark = visit["path"], mark_at(_on_disk(visit.folder.top, visit["path"]))
    action = link("release", folder=visit.folder.top, path=path, meant=mark)
    if visit["deleted"]:
        effect, question = "It then disappears from every computer that has it.", f"Move “{path}” to the trash?"
        return visit.page("ask", question=question, effect=effect, answer="Move to the trash", action=action, back="./")
    return visit.page("ask", question=f"Sync “{path}”?", effect=effect, answer="Sync it", action=action, back="./")


@pages("POST", "release")
async def let_in(visit: Visit) -> web.Response:
    await asyncio.to_thread(release, [_on_disk(visit.folder.top, visit["path"])], visit["meant"])
    return visit.go("")


def _on_disk(place: Path, path: str) -> Path:
    """As the disk spells it."""
    for name in split_path(path):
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
    _make_anew(visit)
    return visit.go("")


@pages("GET", "mend")
async def ask_to_mend(visit: Visit) -> web.Response:
    effect = (
        "What differs is kept in both versions, and what either side lacks is copied to it."
        " If a program has spoiled your files, first stop that program."
    )
    question = f"Compare {visit.folder.top} with Tenfold afresh?"
    return visit.page("ask", question=question, effect=effect, answer="Compare them", back="./")


@pages("POST", "mend")
async def mend(visit: Visit) -> web.Response:
    """The device's own folder has a copy of what was left out."""
    async with visit.device.stopped(folder := visit.folder):
        files = set(filter(Path.is_file, (folder.top / OWN_FOLDER).iterdir()))
        with suppress(DamagedError):
            read_choices(folder.top)
            files.discard(choices_file(folder.top))
        for file in files:
            file.unlink()
        _make_anew(visit)
    return visit.go("")


def _make_anew(visit: Visit) -> None:
    """What was taken off stays off."""
    _make(top := visit.folder.top)
    with changing_choices(top) as choices:
        choices.skipped |= visit.device.settings.skipped.get(str(top), {})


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
