"""What the `tenfold grid` commands do. Commands that change one grid take turns."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from tenfold.admin.census import Census
from tenfold.base import interrupts
from tenfold.base.waiting import together
from tenfold.config.device import load_device
from tenfold.config.private import locked, make_folder
from tenfold.config.running import running_pid
from tenfold.errors import BadInputError, TenfoldError, UnavailableError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.grid import ports, processes
from tenfold.grid.layout import Layout
from tenfold.protocol.membership.roster import ServerEntry, ServerKeys
from tenfold.protocol.wire.messages import Refused
from tenfold.protocol.wire.status_messages import GetStatus, Status
from tenfold.server.run import run_server

READY_TIMEOUT_S = 180
POLL_S = 0.05
DYING_S = 3
"""How long `start` waits for a server that may have been killed a moment ago."""


def up(layout: Layout, count: int, disk_bytes: int, *, gateway: bool = False) -> list[Status]:
    """Makes the grid, or starts all of one that exists. Returns what the servers say once each is ready.

    A grid that has had a `gateway` once keeps it.
    """
    if count < TOTAL_SHARES:
        raise BadInputError(f"a grid needs at least {TOTAL_SHARES} servers, not {count}")
    make_folder(layout.path)
    with locked(layout.path):
        if not layout.exists():
            layout.create(count, disk_bytes)
        elif not any(map(running_pid, layout.servers())):
            layout.upgrade()
            layout.take_ports_back()
        if (missing := count - len(layout.servers())) > 0:
            layout.grow(missing, disk_bytes)
        stopped = [folder for folder in layout.servers() if not running_pid(folder)]
        needs_gateway = (gateway or layout.gateway.exists()) and not running_pid(layout.gateway)
        is_news = needs_gateway and layout.provide_gateway()
        try:
            _start(layout, stopped)
            statuses = interrupts.run(_until_ready(layout))
            if is_news:
                interrupts.run(_publish(layout))
            if needs_gateway:
                _start_gateway(layout)
            return statuses
        except BaseException:
            processes.stop(stopped)
            raise


def start(layout: Layout, indexes: Sequence[int]) -> list[int]:
    """Returns the servers that were running already."""
    count = len(layout.servers())
    if unknown := [index for index in indexes if not 0 <= index < count]:
        raise BadInputError(f"there is no server {unknown[0]}; this grid has 0 to {count - 1}")
    with locked(layout.path):
        folders = {layout.server(index): index for index in indexes}
        running = processes.wait_until_stopped(list(folders), DYING_S)
        ports.reserve_again(layout.path, [port for index, port in enumerate(layout.ports()) if index in indexes])
        _start(layout, [folder for folder in folders if folder not in running])
    return [folders[folder] for folder in running]


def add(layout: Layout, count: int, disk_bytes: int) -> None:
    layout.listing()
    with locked(layout.path):
        _start(layout, layout.grow(count, disk_bytes))


def down(layout: Layout) -> None:
    layout.listing()
    with locked(layout.path):
        processes.stop([layout.gateway, *layout.servers()])
        ports.release(layout.path, layout.ports() + layout.gateway_ports())
        layout.write_listing()


async def statuses(layout: Layout) -> list[Status | None]:
    with closing(census := _census(layout)):
        entries = _entries(layout)
        return await _ask(layout, census, entries, range(len(entries)))


def _start(layout: Layout, folders: Sequence[Path]) -> None:
    try:
        failures = processes.start(folders, partial(run_server, accepts_disk=True))
    finally:
        layout.write_listing()
    for folder, failure in failures.items():
        others = f" (and {len(failures) - 1} more failed)" if len(failures) > 1 else ""
        raise TenfoldError(f"server {folder.name}: {failure}{others}")


def _start_gateway(layout: Layout) -> None:
    from tenfold.grid.gateway import run_gateway  # Servers are forked from this process, and need none of it.

    for failure in processes.start([layout.gateway], run_gateway).values():
        raise TenfoldError(f"the gateway: {failure}")


async def _publish(layout: Layout) -> None:
    """Servers that were running have not read the new roster."""
    book = load_device(layout.home).book()
    with closing(census := _census(layout)):
        await together((census.offer(book, server) for server in _entries(layout)), TOTAL_SHARES)


async def _until_ready(layout: Layout) -> list[Status]:
    """Asking all of them again and again would slow them. So it waits for one, and only then asks the rest."""
    deadline = time.monotonic() + READY_TIMEOUT_S
    entries = _entries(layout)
    waiting = list(range(len(entries)))
    ready: dict[int, Status] = {}
    asked = [min(waiting)]
    with closing(census := _census(layout)):
        while True:
            answers = zip(asked, await _ask(layout, census, entries, asked), strict=True)
            ready |= {index: status for index, status in answers if status and status.is_caught_up}
            waiting = [index for index in waiting if index not in ready]
            if not waiting:
                return list(ready.values())
            first = layout.server(min(waiting))
            if time.monotonic() > deadline or not running_pid(first):
                raise UnavailableError(f"server {first.name} did not get ready; see {first / processes.LOG_FILE}")
            asked = list(waiting) if len(asked) == 1 and asked[0] in ready else [min(waiting)]
            await asyncio.sleep(POLL_S)


async def _ask(
    layout: Layout, census: Census, entries: list[ServerEntry], indexes: Sequence[int]
) -> list[Status | None]:
    """Servers whose keys or keeper have changed tell the home only of their roster. Taking that updates `entries`."""
    replies = await census.ask_all([entries[index] for index in indexes], GetStatus())
    if newest := max((reply.roster for reply in replies if isinstance(reply, Refused)), default=0):
        device = load_device(layout.home)
        if newest > device.roster.serial:
            with suppress(UnavailableError):
                await census.exchange_news(book := device.book())
                device.keep(book)
            entries[:] = _entries(layout)
            return await census.statuses([entries[index] for index in indexes])
    return [reply if isinstance(reply, Status) else None for reply in replies]


def _census(layout: Layout) -> Census:
    return Census(load_device(layout.home).identity)


def _entries(layout: Layout) -> list[ServerEntry]:
    """The servers by number, at the addresses where they listen now."""
    keys = {server.key.hex(): server.keys for server in load_device(layout.home).roster.servers}
    return [
        ServerEntry(bytes.fromhex(one.id), one.address, 0, "", keys=keys.get(one.id, ServerKeys()))
        for one in layout.listing().servers
    ]
