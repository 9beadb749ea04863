"""Coding the stripes of a large save for the other holders, and fetching this server's share of theirs.

Nothing is pushed. A holder fetches only when the device tells it to, and takes what comes as a part that the device
has sent: it is validated, counted against the quota and acknowledged in the same way. So a coder is trusted with
nothing. `model/stripes.py` checks the rules, and `client/write/striper.py` has the device's side.

A coder keeps a stripe in memory, and only once its own share of it has been admitted. It gives each share out once, to
that share's holder. So it never sends more than the device would have sent.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tenfold.format import chunks, validate
from tenfold.format.chunks import CODED_BYTES, RECORD_BYTES, SEALED_BYTES, TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.fetch import records_in
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.messages import Done, Message, Part, PassedOn
from tenfold.protocol.wire.stripe_messages import (
    GATHER_S,
    MOST_STRIPE_CHUNKS,
    Gather,
    GetSpare,
    Spare,
    Stripe,
    TakeShare,
)
from tenfold.server.limits.budget import Budget
from tenfold.server.limits.pool import Pool
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.writes import Writes

MAX_KEPT_BYTES = 32 << 20
KEPT_S = 2 * GATHER_S

_Name = tuple[bytes, int, int]
"""A version's id, and a stripe's first chunk and length."""


@dataclass(slots=True)
class _Kept:
    index: bytes
    sender: bytes
    coded: bytes
    proof: bytes
    untaken: set[int]
    expiry: asyncio.TimerHandle


class Stripes:
    def __init__(
        self, shares: Shares, writes: Writes, budget: Budget, holders: Callable[[bytes], tuple[bytes, ...]]
    ) -> None:
        self._shares, self._writes, self._budget, self._holders = shares, writes, budget, holders
        self._peers, self._host = shares.peers, shares.peers.host
        self._kept: dict[_Name, _Kept] = {}
        self.memory = Pool(MAX_KEPT_BYTES)

    async def get_spare(self, peer: Connection, request: GetSpare) -> Spare:
        """Half of a volunteer's limit is left for reads and repair."""
        uplink = self._host.uplink
        if not self._makes_room(peer, MOST_STRIPE_CHUNKS * CODED_BYTES):
            return Spare(0)
        return Spare(int(min(uplink.headroom.offer_bytes_s(self._host.now()), uplink.limit_bytes_s / 2)))

    async def stripe(self, peer: Connection, request: Stripe) -> Message:
        header, share = self._header_of(peer, request), request.share
        count, rest = divmod(len(request.sealed), SEALED_BYTES)
        if rest:
            raise Refusal(Reason.INCOMPLETE, "a chunk is cut short")
        await self._budget.upload(peer, len(request.sealed))
        coded = await self._host.offload(partial(chunks.encode, request.sealed))
        records = await self._host.offload(partial(chunks.records, coded, share))
        # Each of these has the hashes of the other nine pieces, so it proves them too.
        reply = await self._take(peer, header, Part(request.header, share, request.first, records, request.proof))
        sender, name = peer.admission.key, (header.id, request.first, count)
        is_new = name not in self._kept and self._has_part(peer, header, request)
        if isinstance(reply, Done) and is_new and self._makes_room(peer, len(coded)):
            expiry = asyncio.get_running_loop().call_later(KEPT_S, self._drop, name)
            untaken = set(range(TOTAL_SHARES)) - {share}
            self._kept[name] = _Kept(header.index, sender, coded, request.proof, untaken, expiry)
            self.memory.take(sender, len(coded))
        return reply

    async def take_share(self, peer: Connection, request: TakeShare) -> PassedOn:
        kept, share = self._kept.get(name := (request.version, request.first, request.count)), request.share
        if not kept or share not in kept.untaken:
            raise Refusal(Reason.NOT_HELD, "this server has no such stripe to pass on")
        if self._holders(kept.index)[share] != peer.admission.key:
            raise Refusal(Reason.NOT_ADMITTED, "only its holder may take a share")
        kept.untaken.remove(share)
        if not kept.untaken:
            self._drop(name)
        return PassedOn(request.first, await self._host.offload(partial(chunks.records, kept.coded, share)), kept.proof)

    async def gather(self, peer: Connection, request: Gather) -> Message:
        header, share, first = self._header_of(peer, request), request.share, request.first
        if request.coder == self._peers.key or request.coder not in self._holders(header.index):
            raise Refusal(Reason.NOT_HELD, "that coder is not another holder of the file")
        taking, size = TakeShare(header.id, share, first, request.count), request.count * RECORD_BYTES
        taken = records_in(await self._peers.link(request.coder).ask(taking, GATHER_S, patient=True), size)
        await self._budget.upload(peer, size)
        return await self._take(peer, header, Part(request.header, share, first, taken.records, taken.proof))

    def close(self) -> None:
        for name in list(self._kept):
            self._drop(name)

    def _header_of(self, peer: Connection, request: Stripe | Gather) -> Header:
        if peer.admission.role != Role.MEMBER:
            raise Refusal(Reason.NOT_ADMITTED, "only members send stripes")
        header = self._shares.header(request.header)
        if self._holders(header.index)[request.share] != self._peers.key:
            raise Refusal(Reason.WRONG_SHARE, "this server does not hold that share number")
        return header

    async def _take(self, peer: Connection, header: Header, part: Part) -> Message:
        """The device may have given up waiting. To replace the part that it sent would spoil its commit."""
        if not self._has_part(peer, header, part):
            return await self._writes.part(peer, part)
        validate.check_records(header, part.share, part.first, part.records, part.proof)
        return Done()

    def _has_part(self, peer: Connection, header: Header, request: Stripe | Part) -> bool:
        upload = self._writes.uploads.find(peer.admission.key, header, request.share)
        return upload is not None and upload.header.id == header.id and request.first in upload.chosen

    def _makes_room(self, peer: Connection, size: int) -> bool:
        """Whether this server passes another stripe on. Those that wait only for stragglers give way to it."""
        if not self._budget.has_traffic_to_spare or peer.overload.is_overloaded:
            return False
        has_room = partial(self.memory.has_room, peer.admission.key, size)
        for name, kept in list(self._kept.items()):
            if len(kept.untaken) <= LIARS and not has_room():
                self._drop(name)
        return has_room()

    def _drop(self, name: _Name) -> None:
        kept = self._kept.pop(name)
        kept.expiry.cancel()
        self.memory.take(kept.sender, -len(kept.coded))
