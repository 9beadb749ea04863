"""The whole grid at a glance, added up from what each server says of itself."""

import contextlib
from typing import Self

import msgspec

from tenfold.admin.census import Census
from tenfold.admin.groups import Losses
from tenfold.errors import UnavailableError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Status

STALLED_MS = 5000
NEARLY_FULL = 0.8


class ServerLine(msgspec.Struct):
    name: str
    id: str
    address: str
    zone: str
    state: str
    """One of: up, catching up, disk stalled, leaving, left, down."""
    used_bytes: int
    disk_bytes: int
    repairs_waiting: int

    @classmethod
    def of(cls, server: ServerEntry, status: Status | None) -> Self:
        name = server.name or server.key[:4].hex()
        figures = (status.used_bytes, status.disk_bytes, status.repairs_waiting) if status else (0, 0, 0)
        return cls(name, server.key.hex(), server.address, server.zone, state_of(status, server.retired), *figures)


class Overview(msgspec.Struct):
    """Figures cover the servers that answered. They are what those servers say, not proof: `check` gives that."""

    roster: int
    servers: list[ServerLine]
    servers_up: int
    servers_full: int
    """Those that are up, and refuse new files and growth."""
    used_bytes: int
    disk_bytes: int
    files_by_shares: list[int]
    repairs_waiting: int
    repairs_done: int
    repair_bytes: int
    bereft_groups: int
    old_files: int
    """These two are the `Losses`."""
    blocked_groups: int = 0
    """Groups whose files wait for servers that are down."""

    @classmethod
    def of(cls, serial: int, answers: list[tuple[ServerEntry, Status | None]]) -> Self:
        """Retired servers that have gone quiet are left out."""
        statuses = [status for _, status in answers if status]
        losses = Losses.of(statuses)
        return cls(
            roster=serial,
            servers=[ServerLine.of(server, status) for server, status in answers if status or not server.retired],
            servers_up=len(statuses),
            servers_full=sum(bool(what_is_full(status)) for status in statuses),
            used_bytes=sum(status.used_bytes for status in statuses),
            disk_bytes=sum(status.disk_bytes for status in statuses),
            files_by_shares=[sum(status.files_by_shares[n] for status in statuses) for n in range(TOTAL_SHARES + 1)],
            repairs_waiting=sum(status.repairs_waiting for status in statuses),
            repairs_done=sum(status.repairs_done for status in statuses),
            repair_bytes=sum(status.repair_bytes for status in statuses),
            bereft_groups=losses.groups,
            old_files=losses.files,
        )

    @property
    def losses(self) -> Losses:
        return Losses(self.bereft_groups, self.old_files)


def what_is_full(status: Status) -> str:
    """Why a server refuses new files and growth: "disk", "memory", or nothing."""
    if status.used_bytes >= NEARLY_FULL * status.disk_bytes:
        return "disk"
    return "memory" if status.list_bytes > status.list_limit_bytes else ""


def state_of(status: Status | None, retired: bool = False) -> str:
    if not status:
        return "down"
    if status.disk_stalled_ms >= STALLED_MS:
        return "disk stalled"
    if status.leaving or retired:
        return "leaving" if status.groups else "left"
    return "up" if status.ready else "catching up"


async def take_overview(census: Census, book: AddressBook) -> Overview:
    with contextlib.suppress(UnavailableError):
        await census.exchange_news(book)
    statuses = await census.all_statuses(book)
    overview = Overview.of(book.roster.serial, list(statuses.items()))
    if not all(statuses.values()):
        overview.blocked_groups = (await census.blockage(book.roster, statuses)).groups
    return overview
