"""A server's audits: their parts, wired together."""

import asyncio
import math

from tenfold.base.tasks import Supervisor, stop
from tenfold.peers.peers import Peers
from tenfold.protocol.wire.status_messages import Complaint, Conduct, GetStatus, Status
from tenfold.server.audit.auditor import Auditor
from tenfold.server.audit.challenge import TIMEOUT_S
from tenfold.server.audit.logbook import Logbook
from tenfold.server.history.serving import KeptReads
from tenfold.server.membership import Membership
from tenfold.store.disk import Disk
from tenfold.store.store import Store

KEEP_S = 180.0
_FRESH_S = 5.0
"""Anyone may ask for a server's status, so the sums are made at most this often."""


class Audits:
    def __init__(self, peers: Peers, store: Store, kept: KeptReads, membership: Membership, keys: Disk) -> None:
        self.auditor = Auditor(peers, store, kept, membership, self._note)
        self._now = peers.host.now
        self._membership = membership
        self._logbook = Logbook(peers.host, keys)
        self._tasks: list[asyncio.Task[None]] = []
        self._findings: tuple[int, tuple[Complaint, ...]] = 0, ()
        self._reviewed_at = -math.inf

    def start(self, supervisor: Supervisor) -> None:
        self._tasks = supervisor.start(self.auditor.run(), self._run())

    async def close(self) -> None:
        await stop(self._tasks)
        await self._keep()

    def findings(self) -> tuple[int, tuple[Complaint, ...]]:
        """As `Logbook.review`."""
        if self._now() >= self._reviewed_at + _FRESH_S:
            self._logbook.note(self._membership.attendance.take())
            self._findings, self._reviewed_at = self._logbook.review(), self._now()
        return self._findings

    def _note(self, key: bytes, conduct: Conduct) -> None:
        self._logbook.note({key: conduct})
        self._reviewed_at = -math.inf

    async def _keep(self) -> None:
        self._logbook.note(self._membership.attendance.take())
        await self._logbook.keep()

    async def _run(self) -> None:
        while True:
            await asyncio.sleep(KEEP_S)
            await self._keep()
            await self._ask_after_replaced()

    async def _ask_after_replaced(self) -> None:
        """An absent holder soon has a stand-in. Its absence must go on counting, for as long as it is meant to hold."""
        membership = self._membership
        seats, placement = membership.held(), membership.roster.placement
        preferred = {server.key for seat in seats for server in placement.preferred(seat.group)}
        gone = preferred.intersection(membership.silent_s()).difference(*(seat.holders for seat in seats))
        answers = await membership.contacts.ask_all(sorted(gone), GetStatus(), Status, TIMEOUT_S) if gone else {}
        membership.attendance.replaced = gone.intersection(membership.silent_s()).difference(answers)
