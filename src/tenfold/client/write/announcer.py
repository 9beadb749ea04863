"""What is left to do after a save has returned: reach the last three holders, and tell all that it was saved.

One holder's word is then enough to keep a reader from an older version, and servers can drop those. Holders make up
for a lost notice, so it gets no reply. But a deletion's notice makes it final, so its caller waits until seven holders
have that on disk. A device that closes waits too, since its last notices may not have left yet.
"""

import asyncio
from collections import deque
from typing import NamedTuple

from tenfold.base.waiting import abandon
from tenfold.client.write.spool import Spool
from tenfold.client.write.upload import Delivery
from tenfold.errors import OutcomeUnknownError
from tenfold.format.crypto import Signer
from tenfold.format.statements import Header, Notice
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.round import Round
from tenfold.peers.timing import CLOSING_S, LATE_S, NOTICE_GAP_S
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce, Done

_MAX_STRAGGLERS = 3
"""Each keeps its spool on this device's disk. A holder that is given up on fetches the version from the others."""
_REMEMBERED = 256
_REPEATED = 16
"""Requests to a server leave in order, so the replies to the last few notices also speak for those before."""


class _Told(NamedTuple):
    time_s: float
    header: Header
    request: bytes


class _Notification(Round):
    """The round that sends a notice and hears the replies."""

    def __init__(self, peers: Peers, header: Header, request: bytes) -> None:
        super().__init__(peers, header.index)
        self.version = header.version
        for key in self.holders.servers:
            self.send(key, request)

    def is_taken(self) -> bool:
        return sum(isinstance(reply, Done) for reply in self.replies.values()) >= WRITE_QUORUM

    def has_ended(self) -> bool:
        return self.is_taken() or not self.expects_more()


class Announcer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._due: dict[bytes, tuple[Signer, Header]] = {}
        self._timers: dict[bytes, asyncio.Handle] = {}
        self._told: dict[bytes, _Told] = {}
        """Each file's last notice, the oldest first."""
        self._sent: deque[_Notification] = deque(maxlen=_REMEMBERED)
        self._stragglers: dict[asyncio.Task[None], float] = {}

    def saved(self, signer: Signer, header: Header) -> None:
        """The notice leaves as soon as the caller has its result, unless the file's last one has only just left."""
        index, loop = header.index, asyncio.get_running_loop()
        if header.deleted:
            self._due.pop(index, None)
            self._sent.append(_Notification(self._peers, header, self._request(signer, header)))
            return
        self._due[index] = signer, header
        if index not in self._timers:
            last = self._told.get(index)
            wait_s = last.time_s + NOTICE_GAP_S - self._peers.host.now() if last else 0.0
            timer = loop.call_later(wait_s, self._tell, index) if wait_s > 0 else loop.call_soon(self._tell, index)
            self._timers[index] = timer

    async def make_final(self, signer: Signer, deletion: Header) -> None:
        """Return once seven holders have the notice of a saved deletion on disk. The caller may then drop the key."""
        peers, patience = self._peers, Patience(self._peers.host, self._peers.timeout_s)
        sent = next((sent for sent in reversed(self._sent) if sent.version == deletion.version), None)
        while True:
            sent = sent or _Notification(peers, deletion, self._request(signer, deletion))
            await sent.signal.until(sent.has_ended, LATE_S)
            if sent.is_taken():
                return
            if patience.spent():
                raise OutcomeUnknownError("the file is deleted, but too few of its servers have made that final")
            if not await peers.groups.refresh(deletion.index):
                await patience.pause()
            sent = sent if sent.expects_more() or sent.is_taken() else None

    def stop(self, delivery: Delivery | None) -> None:
        if delivery and delivery.tasks:
            abandon(delivery.tasks)

    def finish(self, delivery: Delivery | None, spool: Spool) -> None:
        """Let a saved upload's slowest servers finish, and then free its spool."""
        if delivery and delivery.tasks and delivery.complete and not all(task.done() for task in delivery.tasks):
            task = asyncio.create_task(_until_sent(delivery))
            self._stragglers[task] = delivery.elapsed_s()
            task.add_done_callback(self._stragglers.pop)
            task.add_done_callback(lambda _: self._end(delivery, spool))
            abandon(list(self._stragglers)[:-_MAX_STRAGGLERS])
        else:
            self._end(delivery, spool)

    async def close(self) -> None:
        """Wait a little for what is under way. A holder that still misses a version fetches it from the others."""
        if self._stragglers:
            took_s = max(self._stragglers.values())
            await asyncio.wait(
                list(self._stragglers), timeout=CLOSING_S / 4 + max(took_s / 4, min(took_s / 2, CLOSING_S))
            )
            abandon(list(self._stragglers))
        for timer in self._timers.values():
            timer.cancel()
        since = self._peers.host.now() - LATE_S
        last = [told[1:] for index, told in self._told.items() if told.time_s > since and index not in self._due]
        due = [(header, self._request(signer, header)) for signer, header in self._due.values()]
        self._sent += [_Notification(self._peers, *notice) for notice in last[-_REPEATED:] + due]
        deadline = self._peers.host.now() + CLOSING_S
        for sent in list(self._sent):
            await sent.signal.until(sent.has_ended, deadline - self._peers.host.now())
        if self._sent and self._sent[-1].elapsed_s() < CLOSING_S:
            await self._sent[-1].linger()

    def _end(self, delivery: Delivery | None, spool: Spool) -> None:
        self.stop(delivery)
        spool.close()

    def _request(self, signer: Signer, header: Header) -> bytes:
        notice = Notice.sign(signer, header.version)
        self._peers.trust(notice)
        return messages.encode(Announce(notice.raw, header.raw if header.deleted else b""))

    def _tell(self, index: bytes) -> None:
        del self._timers[index]
        if due := self._due.pop(index, None):
            peers, told, request = self._peers, self._told, self._request(*due)
            for link in peers.links_to(peers.groups.view(index).bidders):
                link.tell(request, index)
            if not told.pop(index, None) and len(told) >= _REMEMBERED:
                del told[next(iter(told))]
            told[index] = _Told(peers.host.now(), due[1], request)


async def _until_sent(delivery: Delivery) -> None:
    await asyncio.wait(delivery.tasks)
