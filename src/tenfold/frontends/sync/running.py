"""Starting a synced folder, for one pass or for good."""

import asyncio
import logging
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from tenfold.base.tasks import until_one_ends
from tenfold.client.api.grid import Grid
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.unshare import ancestry
from tenfold.errors import BadInputError, DeletedError, NotFoundError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.sections import Tag
from tenfold.frontends.sync.choices import Choices, PausedError, changing_choices, read_choices
from tenfold.frontends.sync.disk.folder import Folder
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.engine import RETRY_S, Engine
from tenfold.frontends.sync.grid.share import ElsewhereError
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.memory.copies import MissingError, RestoredError, mark_of
from tenfold.frontends.sync.memory.record import DamagedError, UnwritableError
from tenfold.frontends.sync.reporting.health import LOOKING, Pulse
from tenfold.frontends.sync.reporting.progress import Progress
from tenfold.frontends.sync.reporting.status import CHECKING, Status, describe, write_status
from tenfold.frontends.sync.trees import TOP

log = logging.getLogger(__name__)

LOOK_S = 1.0
"""How often a folder that has gone is looked for."""
RIGHTS_S = 30.0


class _OtherCap(Exception):
    """The folder starts again with the cap that its path has now."""


Choose = Callable[[Choices], None] | None
OnProgress = Callable[[Progress], None]


def check_top(top: Path, home: Path) -> None:
    """Raises if this device cannot sync a folder there."""
    if top.exists() and not top.is_dir():
        raise BadInputError(f"{top} is not a folder")
    if top.is_relative_to(home.resolve()):
        raise BadInputError(f"{top} is part of this device's own folder, which has its keys")


async def sync_once(
    grid: Grid, place: GridPath, top: Path, choose: Choose = None, on_progress: OnProgress = lambda _: None
) -> tuple[Status, int]:
    """Returns what is left, and the exit code that goes with it."""
    trail = await _locate_unless_known(place, top, grid.folder)
    with _opened(top, grid) as folder:
        trail = trail or await _locate(place)
        await _bind(folder, place, trail[-1])
        _note(top, choose)
        return await Engine(grid, place, trail, folder, on_progress).once()


async def sync(
    grid: Grid,
    place: GridPath,
    top: Path,
    on_ready: Callable[[], None],
    choose: Choose = None,
    on_progress: OnProgress = lambda _: None,
) -> None:
    """Until it is cancelled. It outlasts the loss of the network, and of the folder.

    The place's pin holds until the folder is first bound. From then on the record tells its directory from others.
    """
    trail = await _locate_unless_known(place, top, grid.folder)
    chosen, place = place, replace(place, pins=())
    has_run = is_damaged = False
    while True:
        try:
            with _opened(top, grid) as folder:
                _note(top, choose)
                choose = None
                await _wait_while_paused(folder)
                Pulse(top).beat(behind=LOOKING)
                with suppress(OSError):  # The last run's status no longer holds.
                    write_status(top, Status(waiting={TOP: CHECKING}))
                is_bound = "directory" in folder.record.notes
                trail = trail or await _locate_patiently(place if is_bound else chosen, folder, grid.folder)
                await _bind(folder, place, trail[-1])
                on_ready()
                has_run, is_damaged = True, False
                engine = Engine(grid, place, trail, folder, on_progress)
                await until_one_ends(engine.forever(), _watch_rights(engine, place, trail[0]))
        except PausedError:  # Steps may be cut off at any moment, so a pause just ends the engine.
            continue
        except DeletedError:
            if not trail or trail[-1] == (trail := await _locate(place))[-1]:
                raise
        except _OtherCap:
            trail = None
        except ElsewhereError as error:
            log.warning("%s", error)
            trail = None
        except (MissingError, RestoredError) as error:
            log.warning("%s", error)
        except DamagedError as error:  # A restore may be halfway through it.
            if not has_run:
                raise
            if not is_damaged:
                log.warning("%s", error)
            is_damaged = True
            Pulse(top).beat(error)
        await asyncio.sleep(LOOK_S)
        while not (top / OWN_FOLDER).is_dir():
            await asyncio.sleep(LOOK_S)


async def _watch_rights(engine: Engine, place: GridPath, root: Cap) -> None:
    """Only the grant tells a reader that they may write, or that a directory in a trash has moved out of a share."""
    while True:
        await asyncio.sleep(RIGHTS_S)
        tree = engine.remote.tree
        read_only = (at for at, link in tree.directories.items() if not isinstance(link.cap, WriteCap))
        await engine.remote.follow_grants({*read_only, *tree.ended})
        with suppress(TenfoldError):
            may_differ = isinstance(place.root, str) and (not isinstance(root, WriteCap) or TOP not in tree.open)
            if may_differ and await place.grid.aliases.get(str(place.root)) != root:
                raise _OtherCap


def _note(top: Path, choose: Choose) -> None:
    if choose:
        with changing_choices(top) as choices:
            choose(choices)


async def _wait_while_paused(folder: Folder) -> None:
    pulse, paused = Pulse(folder.top), PausedError(folder.top)
    if read_choices(folder.top).is_paused:
        log.warning("paused: %s", paused)
    while read_choices(folder.top).is_paused:
        pulse.beat(paused)
        await asyncio.sleep(LOOK_S)
        folder.check_present()


@contextmanager
def _opened(top: Path, grid: Grid) -> Iterator[Folder]:
    """Its status keeps the reason why syncing ended, unless that was a slip in the command."""
    with closing(Folder(top, grid.folder, grid.peers.identity.name)) as folder:
        try:
            yield folder
        except TenfoldError as error:
            if not isinstance(error, BadInputError | MissingError | RestoredError):
                Pulse(top).beat(error)
            raise


async def _locate_unless_known(place: GridPath, top: Path, home: Path | None) -> list[Cap] | None:
    """A mistyped command should leave nothing behind."""
    return None if home and mark_of(top, home).exists() else await _locate(place)


async def _bind(folder: Folder, place: GridPath, cap: Cap) -> None:
    """A slip in the command must not pour a private folder into a shared directory, nor must one that takes the path.

    Only the copy that `tenfold unshare` made is the same directory. The record holds for it too.
    """
    record = folder.record
    index = record.notes.get("directory", b"") if record.synced else folder.origin.directory or cap.index
    is_another = index != cap.index
    file_id = (await place.anchor(cap)).file_id if is_another or not record.synced else record.file_id(index.hex())
    if is_another := is_another and file_id != record.file_id(index.hex()):
        header = await place.grid.file(cap).own_header()
        is_another = not ancestry.descends(header.section(Tag.ANCESTORS), cap, index)
    if is_another and read_choices(folder.top).added_to == cap.index.hex():
        record.move(TOP, None)
    if is_another and record.synced:
        raise BadInputError(
            f"{folder.top} is synced with another directory. To merge it with this one, delete {record.path} first"
        )
    folder.origin.bind(cap.index, is_new_folder=is_another)
    record.note_file_ids({cap.index.hex(): file_id})
    record.note("directory", cap.index)


async def _locate(place: GridPath) -> list[Cap]:
    """The directories on the way there."""
    trail = await place.trail()
    if not ((cap := trail[-1].cap) and cap.directory):
        raise NotDirectoryError(f"{place} is not a directory")
    cap.read_cap()
    return [entry.cap for entry in trail if entry.cap]


async def _locate_patiently(place: GridPath, folder: Folder, private: Path | None) -> list[Cap]:
    """A laptop may start with no network. Its member can still see what waits."""
    local, told = LocalTree(folder.top, folder.record.synced, private), False
    while True:
        try:
            return await _locate(place)
        except NotFoundError:
            raise
        except UnavailableError as error:
            if not told:
                log.warning("%s; trying again", error)
            told = True
            folder.check_present()
            Pulse(folder.top).beat(error)
            with suppress(OSError, UnwritableError):
                await asyncio.to_thread(local.scan, [TOP])
                write_status(folder.top, describe(local, {}, folder.record.synced, {}, {TOP: str(error)}))
        await asyncio.sleep(RETRY_S)
