"""The whole grid at a glance, added up from what each server says of itself."""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, timedelta
from typing import NamedTuple, Self

import msgspec

from tenfold.admin.backlog import Backlog
from tenfold.admin.census import Census
from tenfold.admin.clocks import show_offset
from tenfold.admin.groups import Blockage, Losses, count_undecided, count_unrecoverable, is_hung, what_is_full
from tenfold.admin.suspects import Charges, find_suspects
from tenfold.admin.traffic import shortage
from tenfold.errors import UnavailableError
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.membership.addresses import AddressBook, Move, introducers_of
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Status

STALLED_MS = 5000
_NO_BLOCKAGE = Blockage()


class ServerLine(msgspec.Struct):
    name: str
    id: str
    address: str
    zone: str
    state: str
    """One of: up, catching up, disk stalled, disk failing, unreachable, leaving, left, down."""
    used_bytes: int
    disk_bytes: int
    repairs_waiting: int
    contact: str = ""
    release: str = ""
    features: tuple[str, ...] = ()
    down_since: datetime | None = None
    """None if it answers, or if no other server saw it go."""
    damage_found: int = 0
    """Chunks that it has found rotten since it started."""
    clock_ahead_s: int = 0
    """By how much its date is wrong, or 0 if it is about right."""
    introducers: tuple[str, ...] = ()
    """If it is closed, the names of the servers through which it is reached."""
    handicaps: tuple[str, ...] = ()
    """As in the roster."""
    charges: Charges | None = None
    """What four or more of its fellow holders hold against it."""
    resting: bool = False
    """It is down for lack of traffic."""
    short_of_traffic: bool = False
    """Its monthly limit is below what it needs."""
    lacks_quotas: bool = False
    """It goes by those of an earlier roster."""
    lacks_members: bool = False
    """It turns away those whom former keepers invited."""
    too_old: bool = False
    """It runs, but counts as down, because the roster shuts its release out."""

    @classmethod
    def of(cls, server: ServerEntry, status: Status | None, silent_s: int | None = None) -> Self:
        name = server.name or server.key[:4].hex()
        figures = (status.used_bytes, status.disk_bytes, status.repairs_waiting) if status else (0, 0, 0)
        state = state_of(status, server.retired)
        line = cls(name, server.key.hex(), server.address, server.zone, state, *figures, contact=server.contact)
        line.introducers, line.handicaps = tuple(one.name for one in introducers_of(server)), server.handicaps
        if status:
            line.release, line.features, line.damage_found = status.release, status.features, status.damage_found
            line.lacks_quotas, line.lacks_members = status.lacks_quotas, status.lacks_members
            line.short_of_traffic = bool(status.traffic and shortage(status.traffic))
        elif silent_s is not None:
            line.down_since = datetime.now(UTC).replace(microsecond=0) - timedelta(seconds=silent_s)
        return line

    @property
    def standing(self) -> str:
        if self.too_old:
            return "down, release too old"
        if self.resting:
            return "down, out of traffic"
        if self.charges and self.state != "down":
            return f"{self.state}, {self.charges.label}"
        if self.clock_ahead_s:
            return f"{self.state}, clock {show_offset(self.clock_ahead_s)}"
        if self.introducers and self.state == "up":
            return "up, closed"
        return f"down since {self.down_since.astimezone():%Y-%m-%d %H:%M %Z}" if self.down_since else self.state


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
    features_on: tuple[str, ...] = ()
    unreadable_groups: int = 0
    unsavable_groups: int = 0
    full_groups: int = 0
    """These three are as in `Blockage`."""
    unrecoverable_files: int = 0
    """Repair has found fewer than three shares of each."""
    undecided_files: int = 0
    """An unfinished save keeps each from being read."""
    rival_rosters: bool = False
    """Two copies of the cooperative's folder have signed rosters that are in use."""
    moves: bytes = b""
    """What servers have signed of where they are, for a keeper who stays offline."""
    audits: int = 0
    """In the last 30 days."""
    kept_bytes: int = 0
    """The part of `used_bytes` that earlier versions take."""
    backlog: Backlog = Backlog()

    @classmethod
    def of(
        cls, serial: int, answers: list[tuple[ServerEntry, Status | None]], blockage: Blockage = _NO_BLOCKAGE
    ) -> Self:
        """Retired servers that have gone quiet are left out."""
        statuses = [status for _, status in answers if status]
        losses = Losses.of(statuses)
        # Whoever heard from a server last knows best when it went.
        silent_s = dict(sorted((pair for status in statuses for pair in status.silent_s), reverse=True))
        listed = [(server, status) for server, status in answers if status or not server.retired]
        lines = {server: ServerLine.of(server, status, silent_s.get(server.key)) for server, status in listed}
        for server, charges in find_suspects(dict(listed)).items():
            lines[server].charges = charges
        return cls(
            roster=serial,
            servers=list(lines.values()),
            kept_bytes=sum(status.kept_bytes for status in statuses),
            backlog=Backlog.of(statuses),
            audits=sum(status.audits for status in statuses),
            servers_up=len(statuses),
            servers_full=sum(bool(what_is_full(status)) for status in statuses),
            used_bytes=sum(status.used_bytes for status in statuses),
            disk_bytes=sum(status.disk_bytes for status in statuses),
            files_by_shares=_by_shares(statuses),
            repairs_waiting=sum(status.repairs_waiting for status in statuses),
            repairs_done=sum(status.repairs_done for status in statuses),
            repair_bytes=sum(status.repair_bytes for status in statuses),
            bereft_groups=losses.groups,
            old_files=losses.files,
            blocked_groups=blockage.groups,
            unreadable_groups=blockage.unreadable,
            unsavable_groups=blockage.unsavable,
            full_groups=blockage.full,
            undecided_files=count_undecided(statuses),
            unrecoverable_files=count_unrecoverable(statuses),
        )

    def signed_moves(self) -> list[Move]:
        """Raises msgspec.DecodeError."""
        return msgspec.msgpack.decode(self.moves, type=list[Move]) if self.moves else []

    @property
    def losses(self) -> Losses:
        return Losses(self.bereft_groups, self.old_files)


def _by_shares(statuses: list[Status]) -> list[int]:
    """The estimate takes holders that lack many files to lack different ones. Repair has counted the lost ones."""
    counts = [sum(status.files_by_shares[n] for status in statuses) for n in range(TOTAL_SHARES + 1)]
    hidden = max(0, count_unrecoverable(statuses) - sum(counts[:NEEDED_SHARES]))
    counts[NEEDED_SHARES - 1] += hidden
    for shares in range(NEEDED_SHARES, TOTAL_SHARES + 1):
        counts[shares], hidden = max(0, counts[shares] - hidden), max(0, hidden - counts[shares])
    return counts


def state_of(status: Status | None, retired: bool = False) -> str:
    if not status:
        return "down"
    if status.disk_stalled_ms >= STALLED_MS:
        return "disk stalled"
    if status.leaving or retired:
        return "left" if status.departing and not status.groups else "leaving"
    if status.failing_disk or status.unreachable:
        return "disk failing" if status.failing_disk else "unreachable"
    if not status.is_caught_up:
        return "catching up"
    return "lacks history" if status.missed else "up"


class Stocktake(NamedTuple):
    overview: Overview
    statuses: dict[ServerEntry, Status | None]
    """What it was made from."""


def _note_too_old(overview: Overview, servers: Iterable[ServerEntry], too_old: Mapping[bytes, Status]) -> None:
    """A retired one is listed too, until it has handed everything over."""
    lines = {line.id: line for line in overview.servers}
    for server in servers:
        if (status := too_old.get(server.key)) and state_of(status, server.retired) != "left":
            line = lines.setdefault(server.key.hex(), ServerLine.of(server, None))
            line.too_old, line.release, line.features = True, status.release, status.features
    overview.servers = list(lines.values())


async def take_overview(census: Census, book: AddressBook) -> Overview:
    return (await take_stock(census, book)).overview


async def take_stock(census: Census, book: AddressBook) -> Stocktake:
    with contextlib.suppress(UnavailableError):
        await census.exchange_news(book)
    statuses = await census.all_statuses(book)
    silent = [server.key for server, one in statuses.items() if not one or is_hung(one) or one.failing_disk]
    misses = Counter(key for one in statuses.values() if one for key in {*dict(one.silent_s), *one.absent})
    # One that more fellows miss gets no repairs, and may be about to lose its slots.
    heard = [server.key for server in statuses if 0 < misses[server.key] <= LIARS and server.key not in silent]
    if silent or heard:
        answering = [server for server, status in statuses.items() if status]
        statuses.update(zip(answering, await census.statuses(answering, silent, heard), strict=True))
    overview = Overview.of(book.roster.serial, list(statuses.items()), await census.blockage(book.roster, statuses))
    _note_too_old(overview, statuses, census.too_old)
    ahead_s = {server.key.hex(): off for server, off in (await census.wrong_clocks(statuses)).servers_s.items()}
    for line in overview.servers:
        line.clock_ahead_s = ahead_s.get(line.id, 0)
        line.resting = line.state == "down" and bytes.fromhex(line.id) in census.resting
    overview.moves = msgspec.msgpack.encode(list(book.moves.values()))
    overview.features_on = book.roster.features
    overview.rival_rosters = await census.find_rival(book.roster, statuses) is not None
    return Stocktake(overview, statuses)
