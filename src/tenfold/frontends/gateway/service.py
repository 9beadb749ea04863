"""What a gateway does for the holder of a link. It is an ordinary member, and has no key to any link's files."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field

from tenfold.client.api.grid import Grid
from tenfold.client.weblinks.ciphertext import Step, Version, newest
from tenfold.errors import (
    BadInputError,
    DeletedError,
    NotFoundError,
    RefusedError,
    TenfoldError,
    UnavailableError,
    vouched,
)
from tenfold.format.caps import ReadCap
from tenfold.format.chunks import CHUNK_BYTES, NEEDED_SHARES, RECORD_BYTES, chunk_count
from tenfold.format.deed import owner_of
from tenfold.format.statements import Header
from tenfold.format.weblink import MAX_RECORD_BYTES, Record
from tenfold.frontends.gateway.allowances import LOOKUP_BYTES, Allowances, Charges, traffic_name
from tenfold.frontends.gateway.downloads import Download, Downloads
from tenfold.frontends.gateway.ledger import Ledger
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

RECHECK_S = 2.0
"""How long a download can go on after its link is revoked."""
_IDLE_S = 120.0
_LINKS_KEPT, _VERSIONS_KEPT, _RUNS_OF_A_LINK, _REPLIES_OF_A_LINK = 512, 32, 16, 128
_REPLY_BYTES = 1000
_REVOKED = "This link has ended. The sender has taken this link back or no longer shares it, or it has expired."


class EndedError(TenfoldError):
    """Asking again will not help."""


@dataclass
class _Pinned:
    version: Version
    pin: ExitStack
    used: float


@dataclass
class Link:
    ticket: ReadCap
    record: Record
    header: Header
    checked: float
    """When its record was last asked for, by the loop's clock."""
    checking: asyncio.Lock = field(default_factory=asyncio.Lock)
    turns: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_RUNS_OF_A_LINK))
    """For fetching from the servers."""
    replies: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(_REPLIES_OF_A_LINK))
    """For runs that are in memory, until their callers have taken them."""
    versions: OrderedDict[tuple[bytes, bytes], _Pinned] = field(default_factory=OrderedDict)
    """By the listed index and the version's id. All who download one version share it."""
    is_revoked: bool = False

    def unpin(self, keeps: Callable[[_Pinned], bool] = lambda _: False) -> None:
        for key in [key for key, pinned in self.versions.items() if not keeps(pinned)]:
            self.versions.pop(key).pin.close()


class Gateway:
    def __init__(self, grid: Grid, ledger: Ledger, allowances: Allowances) -> None:
        self._grid, self._ledger, self._allowances = grid, ledger, allowances
        self._links: OrderedDict[ReadCap, Link] = OrderedDict()
        self._loading: dict[ReadCap, asyncio.Future[Link]] = {}
        self._now = asyncio.get_running_loop().time
        self._downloads = Downloads(ledger, self._now)

    async def link(self, ticket: bytes, caller: str, *, within_s: float = 0) -> Link:
        """Raises unless the link was in force when the call began, or at most so long before."""
        if len(ticket) != ReadCap.body_bytes:
            raise BadInputError("that is not a link")
        cap, since = ReadCap(ticket), self._now() - within_s
        if self._ledger.is_blocked(cap.index):
            raise EndedError("The gateway's host has blocked this link.")
        if not (link := self._links.get(cap)):
            if cap not in self._loading:
                self._loading[cap] = asyncio.ensure_future(self._load(cap, caller))
                self._loading[cap].add_done_callback(lambda _: self._loading.pop(cap))
            link = await asyncio.shield(self._loading[cap])
        if cap in self._links:
            self._links.move_to_end(cap)
        async with link.checking:
            self._check_in_force(link)
            if link.checked < since:
                await self._recheck(link)
        self._check_in_force(link)
        return link

    async def open(self, link: Link, index: bytes) -> list[Step]:
        """The headers that lead to the newest version. It is refused now if the allowances would not see it through."""
        version = await self._find(link, index)
        download = self._download(link, index, version.snapshot.header, b"")
        self._downloads.check(download.charges(download.size, download.size))
        return version.steps

    async def run(self, link: Link, index: bytes, version_id: bytes, first: int, count: int, name: bytes) -> bytes:
        """`name` is the same for all runs of one download, or empty."""
        self._check_listed(link, index)
        if (key := (index, version_id)) not in link.versions:  # The download has paused, or the gateway has restarted.
            await self._find(link, index)
        if not (pinned := link.versions.get(key)):
            raise EndedError("The file was changed during the download. Please start again.")
        link.versions.move_to_end(key)
        header, pinned.used = pinned.version.snapshot.header, self._now()
        if not (0 < count <= MAX_RUN_CHUNKS and 0 <= first <= header.chunks - count):
            raise BadInputError("those chunks are outside the file")
        content_bytes = min(count * CHUNK_BYTES, header.size - first * CHUNK_BYTES * header.plain)
        refund = self._downloads.charge(self._download(link, index, header, name), count * CHUNK_BYTES, content_bytes)
        try:
            return await pinned.version.run(first, count)
        except TenfoldError:
            link.unpin(lambda one: one is not pinned)  # The next request looks for its holders again.
            self._ledger.charge(refund)
            raise

    async def tidy(self) -> None:
        """It also asks the servers for the date before it forgets what was spent, since this machine's may jump."""
        self._downloads.tidy()
        for link in self._links.values():
            link.unpin(lambda pinned: self._now() - pinned.used < _IDLE_S)
        if self._ledger.has_ended(now_s := self._now_s()):
            servers_us = await self._grid.servers_clock.now_us(self._grid.peers.key)
            self._ledger.forget_ended(min(now_s, servers_us // 10**6))

    def close(self) -> None:
        for link in self._links.values():
            link.unpin()

    async def _load(self, ticket: ReadCap, caller: str) -> Link:
        """Whoever shows a ticket that leads to a link gets the lookup back, and the link pays instead."""
        is_known = bool(self._ledger.spent(traffic_name(ticket.body)))
        accounts = self._allowances.first_lookup(ticket.body, None if is_known else caller, self._now_s())

        def charge(amount: int) -> None:
            self._ledger.charge([(account, amount) for account in accounts])

        charge(LOOKUP_BYTES)
        began = self._now()
        try:
            with vouched():
                record, header = await self._read(ticket)
        except DeletedError:
            raise EndedError(_REVOKED) from None
        except NotFoundError:
            raise EndedError("There is no such link. It may be from another cooperative.") from None
        link = self._links[ticket] = Link(ticket, record, header, began)
        if len(self._links) > _LINKS_KEPT:
            self._links.popitem(last=False)[1].unpin()
        self._ledger.charge(self._charges(link, LOOKUP_BYTES + header.size))
        charge(-LOOKUP_BYTES)
        return link

    async def _read(self, ticket: ReadCap) -> tuple[Record, Header]:
        """Anyone can show the read cap of any file, so only a record is read past its first chunk."""
        try:
            async with self._grid.file(ticket).itself().snapshot((0, CHUNK_BYTES)) as version:
                Record.check_start(start := await version.read(0, CHUNK_BYTES), version.size)
                return Record.parse(start + await version.read(CHUNK_BYTES)), version.header
        except (BadInputError, RefusedError, UnavailableError):
            raise
        except TenfoldError:  # The file does not unseal.
            raise BadInputError("that is not a link") from None

    async def _recheck(self, link: Link) -> None:
        self._ledger.charge(self._charges(link, LOOKUP_BYTES))
        began = self._now()
        try:
            if (header := await self._grid.file(link.ticket).own_header()).id != link.header.id:
                self._ledger.charge(self._charges(link, LOOKUP_BYTES + min(header.size, MAX_RECORD_BYTES)))
                link.record, link.header = await self._read(link.ticket)
        except DeletedError:
            link.is_revoked = True
            link.unpin()
        link.checked = began

    def _check_in_force(self, link: Link) -> None:
        if self._now_s() >= link.record.expires_s:
            raise EndedError("This link has expired. Ask its sender for a new one.")
        if link.is_revoked:
            raise EndedError(_REVOKED)
        if owner_of(link.header.deed).key in self._grid.peers.groups.roster.barred:
            raise EndedError("The sender of this link is no longer a member of the cooperative.")

    def _check_listed(self, link: Link, index: bytes) -> None:
        if index != link.ticket.index and index not in link.record.indexes:
            raise EndedError("This file is not part of the link any more. Reload the page to see what is.")

    async def _find(self, link: Link, index: bytes) -> Version:
        self._check_listed(link, index)
        self._ledger.charge(self._charges(link, LOOKUP_BYTES))
        try:
            with vouched():
                version = await newest(self._grid, index)
        except NotFoundError:
            raise EndedError("This file has been removed, or is no longer shared.") from None
        if (key := (index, version.snapshot.header.id)) not in link.versions:
            link.versions[key] = _Pinned(version, pin := ExitStack(), self._now())
            if self._links.get(link.ticket) is link:  # Nothing would unpin for a link that has been forgotten.
                pin.enter_context(version.file.pinned(version.snapshot, brief=True))
            if len(link.versions) > _VERSIONS_KEPT:
                link.versions.popitem(last=False)[1].pin.close()
        return version

    def _download(self, link: Link, index: bytes, header: Header, name: bytes) -> Download:
        def charges(chunk_bytes: int, content_bytes: int) -> Charges:
            wire_bytes = _wire_bytes(chunk_count(chunk_bytes)) if chunk_bytes else 0
            return self._charges(link, wire_bytes, content_bytes * (index != link.ticket.index))

        moved = self._allowances.download(link.ticket.body, header.id + name, self._now_s()) if name else None
        return Download(moved, min(header.size, header.chunks * CHUNK_BYTES), header.chunks * CHUNK_BYTES, charges)

    def _charges(self, link: Link, wire_bytes: int, content_bytes: int = 0) -> Charges:
        ticket, owner = link.ticket.body, owner_of(link.header.deed).key
        traffic = self._allowances.traffic(ticket, link.record, owner, self._now_s())
        return [(self._allowances.content(ticket, link.record), content_bytes), *((one, wire_bytes) for one in traffic)]

    def _now_s(self) -> int:
        return self._grid.peers.host.wall_us() // 10**6


def _wire_bytes(chunks: int) -> int:
    return chunks * NEEDED_SHARES * RECORD_BYTES + _REPLY_BYTES
