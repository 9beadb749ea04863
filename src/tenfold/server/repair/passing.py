"""Rebuilding a file once for all the holders that lack it.

Whoever has decoded a chunk can make any share of it. So a server that rebuilds a whole share also uploads theirs to the
holders that have nothing of the file, with the messages of a member's upload. Each of them then gets one share in place
of three. They validate it as they would any upload, and one that is let down fetches for itself.

A file with fewer than seven shares is not passed on: its eighth would take the place of another file's seventh.
"""

import asyncio
from contextlib import suppress

from tenfold.format import chunks, tree
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.view import NO_VIEW
from tenfold.protocol.wire.messages import MAX_SPANS, Commit, Done, Part
from tenfold.server.limits.budget import Transfers
from tenfold.server.repair.supply import Fetched

_FILES_AT_ONCE = 3
"""Records wait in memory until they have been passed on, and the uplink is the slower way."""
_GRACE_S = 10.0
_SLOWEST_BYTES_S = 100_000
"""Passing on holds this server's own repair back. So a holder that takes a file more slowly is left to itself."""
_LEFT_FOR_S = 600.0


class Passer:
    """What all of a server's passings share."""

    def __init__(self, peers: Peers, outward: Transfers) -> None:
        self.peers, self.outward = peers, outward
        self.turns = asyncio.Semaphore(_FILES_AT_ONCE)
        self.left_until: dict[bytes, float] = {}

    def begin(self, header: Header, rank: int, holders: dict[int, bytes]) -> "Passing | None":
        """`holders` has, by share number, those that would fetch the file now if they lacked it."""
        now = self.peers.host.now()
        holders = {share: key for share, key in holders.items() if self.left_until.get(key, now) <= now}
        return Passing(self, header, rank, holders) if holders else None


class Passing:
    def __init__(self, passer: Passer, header: Header, rank: int, holders: dict[int, bytes]) -> None:
        self._passer, self._peers, self._header, self._rank = passer, passer.peers, header, rank
        self._receivers = holders
        self._since = self._due_at = 0.0
        self._sending = 0
        self._sent: list[Span] = []
        self._choosing = asyncio.Lock()

    async def pass_on(self, fetched: Fetched) -> None:
        if not fetched.coded or fetched.header != self._header:
            self._receivers = {}
        async with self._choosing:
            if self._receivers and not self._sent:
                await self._choose()
                self._since = self._peers.host.now()
            self._sent.append((fetched.run.first, fetched.run.count))
            self._note_due(len(fetched.run.records))
        self._sending += 1
        try:
            await asyncio.gather(*(self._send(share, key, fetched) for share, key in self._receivers.items()))
        finally:
            self._sending -= 1

    async def commit(self) -> None:
        """Call it once this server's own share is complete. What it has not had to fetch are then holes."""
        holes = tree.subtract([(0, self._header.chunks)], tree.merge(self._sent))
        for share, key in self._receivers.items() if self._sent and len(holes) <= MAX_SPANS else ():
            await self._peers.ask(key, Commit(NO_VIEW, self._header.raw, None, share, holes), _GRACE_S)

    def _note_due(self, size: int) -> None:
        """Time in which this server had nothing to send counts against nobody."""
        self._due_at = (self._due_at if self._sending else self._peers.host.now() + _GRACE_S) + size / _SLOWEST_BYTES_S

    async def _choose(self) -> None:
        """Only now, since a job may wait for minutes between finding its sources and its first records."""
        inquiry = Inquiry(self._peers, self._header.index)
        await inquiry.take(self._receivers.values())
        lacking = [key for key, answer in inquiry.answers.items() if not answer.copies]
        self._receivers = {share: key for share, key in self._receivers.items() if key in lacking}

    async def _send(self, share: int, key: bytes, fetched: Fetched) -> None:
        records, reply = chunks.records(fetched.coded, share), None
        with suppress(TimeoutError):
            async with asyncio.timeout(left_s := self._due_at - self._peers.host.now()):
                async with self._passer.outward.transfer(len(records), self._rank, self._since, left_s):
                    part = Part(self._header.raw, share, fetched.run.first, records, fetched.proof)
                reply = await self._peers.link(key).ask(part, left_s, patient=True)
        if not isinstance(reply, Done):
            self._receivers.pop(share, None)
        if not reply:
            self._passer.left_until[key] = self._peers.host.now() + _LEFT_FOR_S
