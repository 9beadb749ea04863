"""A server as a process: its folder, its log, its signals and its event loop."""

import asyncio
import gc
import logging
import os
import resource
import signal
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path

import uvloop
from msgspec.structs import replace

from tenfold.base.tasks import until_one_ends
from tenfold.config.disks import DataDisk
from tenfold.config.keys import keep_roster, with_secret
from tenfold.config.moves import read_moves
from tenfold.config.running import lock_for_this_process
from tenfold.config.server import KEY_REPLACED, ServerFolder, load_server
from tenfold.config.text import cannot_listen
from tenfold.errors import BadInputError, TenfoldError
from tenfold.net.host import Host
from tenfold.net.listener import MAX_STREAMS
from tenfold.server import huge_pages
from tenfold.server.limits.traffic import TrafficAccount, turn_away
from tenfold.server.logs import log_to_stderr
from tenfold.server.membership import Folder, found
from tenfold.server.server import Server
from tenfold.server.upgrading import with_required_features
from tenfold.store.disk import FolderDisk, Stalls
from tenfold.store.errors import DiskFullError, ForgottenError, StoreError
from tenfold.store.parts import OWNER, UNKNOWN_OWNER
from tenfold.store.store import KeyFolder, Store

log = logging.getLogger(__name__)

PROGRESS_FOLDER = "progress"
OPEN_FILES = 2 * MAX_STREAMS


def run_server(path: Path, on_listening: Callable[[], None] = lambda: None, *, accepts_disk: bool = False) -> None:
    """Returns after SIGTERM or SIGINT. With `accepts_disk`, it starts on whatever its data folder holds."""
    folder = load_server(path)
    lock_for_this_process(path)
    log_to_stderr()
    if not folder.has_key_under(folder.roster):  # It runs all the same, since that roster may be a thief's.
        log.error(KEY_REPLACED)
    _allow_open_files()
    _spread_collections(folder.entry.key)
    uvloop.run(until_one_ends(_run(folder, on_listening, accepts_disk), huge_pages.keep_gathering()))


async def _run(folder: ServerFolder, on_listening: Callable[[], None], accepts_disk: bool) -> None:
    stop = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    folder = await with_required_features(folder)
    traffic = TrafficAccount(folder.path, folder.settings)
    while not stop.is_set():
        try:
            if traffic.plan().is_spent or await _serve(folder, traffic, stop, on_listening, accepts_disk):
                await _rest(folder, traffic, stop, on_listening)
                folder = folder if stop.is_set() else load_server(folder.path)
        except ForgottenError as error:
            log.error("the store is damaged; reopening it to fetch what was lost", extra={"cause": str(error)})
            folder = load_server(folder.path)
    log.info("stopped")


async def _rest(
    folder: ServerFolder, traffic: TrafficAccount, stop: asyncio.Event, on_listening: Callable[[], None]
) -> None:
    with _listening(folder.settings.listen):
        listener = await Host().listen(folder.settings.listen, with_secret(folder.path).identity(), turn_away)
    with closing(listener):
        log.warning("out of traffic; resting at least until midnight UTC")
        on_listening()
        await until_one_ends(stop.wait(), traffic.until_renewed())
    await traffic.keep()


async def _serve(
    folder: ServerFolder,
    traffic: TrafficAccount,
    stop: asyncio.Event,
    on_listening: Callable[[], None],
    accepts_disk: bool,
) -> bool:
    """Returns whether it stopped because it is out of traffic."""
    settings = folder.settings
    folder.check_mounted()
    disk = DataDisk(folder, is_accepted=accepts_disk)
    disk.check_not_empty()
    stalls = Stalls()
    async with AsyncExitStack() as stack:
        keys = FolderDisk(folder.path / PROGRESS_FOLDER, Stalls() if settings.is_log_apart else stalls)
        stack.callback(keys.close)
        beside = KeyFolder(keys, folder.entry.key, settings.is_log_apart)
        store = Store.open(
            FolderDisk(settings.data, stalls),
            folder.disk_bytes,
            beside,
            is_own_disk=bool(settings.mount),
            has_reserve=not folder.is_of_local_grid,  # Those share one disk, and would only take room from each other.
        )
        stack.push_async_callback(store.close)
        store.set_limits(folder.disk_bytes, folder.listed_bytes)
        _check_owner(store, folder)
        opened = _identity_of(settings.data)
        host = Host()
        if settings.bandwidth_bytes_s:
            host.uplink.limit(settings.bandwidth_bytes_s)
        identity = with_secret(folder.path).identity()  # Only now: a folder that is refused stays untouched.
        folder = replace(folder, identity=identity)
        server = Server(
            host,
            identity,
            folder.roster,
            folder.roster_raw,
            store,
            keys,
            settings.address,
            folder.settings.bandwidth_bytes_s,
        )
        stack.push_async_callback(traffic.keep)  # Not before now: a start that is refused changes no file.
        stack.push_async_callback(server.close)
        server.reporter.traffic = traffic.figures
        server.membership.book.take_moves(move for move in read_moves(folder.path) if move.key != folder.entry.key)
        if folder.never_started:
            await found(store)
            folder.mark_started()
        elif store.fresh:
            log.warning(
                "the data folder is empty or damaged; is its disk mounted? Catching up before answering",
                extra={"data": settings.data},
            )
        server.membership.on_roster(lambda _: _keep_roster(folder, server))
        server.membership.on_roster(lambda _: _follow_size(folder, server, store))
        if server.membership.roster.serial > folder.roster.serial:  # The key folder is from a backup.
            _keep_roster(folder, server)
            _follow_size(folder, server, store)
        if settings.metrics:
            from tenfold.server.metrics import serve_metrics

            with _listening(settings.metrics):
                stack.enter_context(serve_metrics(settings.metrics, server.reporter.status))
        with _listening(settings.listen):
            await server.start(settings.listen, partial(_vet, disk))
        server.watch_port(asks_router=settings.asks_router)
        if not store.get_meta(OWNER):
            with suppress(DiskFullError):
                store.put_meta(
                    OWNER, folder.entry.key if store.fresh or server.membership.guard.had_last_run else UNKNOWN_OWNER
                )
        log.info("listening", extra={"listen": settings.listen, "id": folder.entry.key, "pid": os.getpid()})
        on_listening()
        failure, stopped = asyncio.create_task(store.failed()), asyncio.create_task(stop.wait())
        spent = asyncio.create_task(traffic.until_spent(server.slow_to))
        died = asyncio.create_task(server.supervisor.failed.wait())
        await asyncio.wait((failure, stopped, spent, died), return_when=asyncio.FIRST_COMPLETED)
        stopped.cancel()
        died.cancel()
        if not spent.cancel():
            spent.result()
        if not failure.cancel():
            if isinstance(failure.result(), ForgottenError) and _identity_of(settings.data) != opened:
                # Its disk may be gone, and reopening would fill the one underneath.
                raise StoreError(f"the data folder {settings.data} has been removed or replaced")
            raise failure.result()
        if server.supervisor.failed.is_set():
            raise TenfoldError("the server's background work has stopped, as its log shows; start it again")
    return not stop.is_set()


def _vet(disk: DataDisk, folder: Folder) -> None:
    if folder is Folder.GIVEN_UP:
        disk.refuse(
            "was declared lost, and lacks what has been saved since. Go back to the folder that the server last ran"
            " on. To offer this one's shares for salvage, which at most three servers may do at a time"
        )
    elif folder is Folder.STAND_IN:
        disk.refuse(
            "stands in for a missing disk, and this release no longer keeps new saves for that disk. Put it back now."
            " If it is gone for good"
        )
    elif folder is Folder.OUTDATED:
        disk.check_not_moved("not the one that the server last ran on")
    try:
        disk.note_start()
    except OSError as error:  # It is better to start, and serve what it has.
        log.error("cannot keep notes in the server's own folder", extra={"cause": str(error)})


def _check_owner(store: Store, folder: ServerFolder) -> None:
    """Another server's views, and its mark for leaving, must not pass for this one's."""
    if (owner := store.get_meta(OWNER)) and owner not in (folder.entry.key, UNKNOWN_OWNER):
        other = folder.roster.by_key.get(owner)
        whose = other.name if other else "a server that this one's roster does not list"
        raise BadInputError(
            f"the data folder {folder.settings.data} belongs to {whose}; mount the right disk, or empty the folder"
        )


def _identity_of(folder: Path) -> tuple[int, int] | None:
    """No other folder can get the same while the store has this one open."""
    try:
        found = folder.stat()
    except OSError:
        return None
    return found.st_dev, found.st_ino


def _follow_size(folder: ServerFolder, server: Server, store: Store) -> None:
    if folder.identity.key in server.membership.roster.by_key:
        now = replace(folder, roster=server.membership.roster, roster_raw=server.membership.roster_raw)
        store.set_limits(now.disk_bytes, now.listed_bytes)


def _keep_roster(folder: ServerFolder, server: Server) -> None:
    """Beside the keys too, so that a server which loses its disk still knows the grid."""
    roster, raw = server.membership.roster, server.membership.roster_raw

    def keep() -> None:
        try:
            keep_roster(folder.path, roster, raw)
        except OSError as error:
            log.warning("cannot keep the new roster", extra={"cause": str(error)})

    log.info("new roster", extra={"serial": roster.serial})
    if not folder.has_key_under(roster):
        log.error(KEY_REPLACED)
    asyncio.get_running_loop().run_in_executor(None, keep)


@contextmanager
def _listening(address: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise TenfoldError(cannot_listen(address, error)) from None


def _spread_collections(key: bytes) -> None:
    """A file's holders allocate alike, and must not all pause at one save. A middle generation only pauses longer."""
    gc.set_threshold(512 + 2 * key[0], 0, 250)


def _allow_open_files() -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = OPEN_FILES if hard == resource.RLIM_INFINITY else min(OPEN_FILES, hard)
    if soft != resource.RLIM_INFINITY and soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
