"""What is left to do after a save has returned: reach the last three holders, and tell all that it was saved.

One holder's word is then enough to keep a reader from an older version, and servers can drop those. A deletion's
notice also makes it final, so its caller waits until seven holders have that on disk.
"""

import asyncio
from collections import deque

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


class _Notification(Round):
    """The round that sends a notice."""

    def __init__(self, peers: Peers, signer: Signer, header: Header) -> None:
        super().__init__(peers, header.index)
        self.version = header.version
        notice = Notice.sign(signer, header.version)
        peers.trust(notice)
        request = messages.encode(Announce(notice.raw, header.raw if header.deleted else b""))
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
        self._gaps: dict[bytes, asyncio.TimerHandle] = {}
        self._sent: deque[_Notification] = deque(maxlen=256)
        self._stragglers: dict[asyncio.Task[None], float] = {}

    def saved(self, signer: Signer, header: Header) -> None:
        """The notice leaves at once, unless the file's last one has only just left and this is no deletion."""
        self._due[header.index] = signer, header
        if header.deleted and header.index in self._gaps:
            self._gaps.pop(header.index).cancel()
        if header.index not in self._gaps:
            self._announce(header.index)

    async def make_final(self, signer: Signer, deletion: Header) -> None:
        """Return once seven holders have the notice of a saved deletion on disk. The caller may then drop the key."""
        peers, patience = self._peers, Patience(self._peers.host, self._peers.timeout_s)
        sent = next((sent for sent in reversed(self._sent) if sent.version == deletion.version), None)
        while True:
            sent = sent or _Notification(peers, signer, deletion)
            await sent.signal.until(sent.has_ended, LATE_S)
            if sent.is_taken():
                return
            if patience.spent():
                raise OutcomeUnknownError("the file is deleted, but too few of its servers have made that final")
            if not await peers.groups.refresh(deletion.index):
                await patience.pause()
            sent = sent if sent.expects_more() or sent.is_taken() else None

    def stop(self, delivery: Delivery | None) -> None:
        if delivery:
            abandon(delivery.tasks)

    def finish(self, delivery: Delivery | None, spool: Spool) -> None:
        """Let a saved upload's slowest servers finish, and then free its spool."""
        if delivery and delivery.complete and not all(task.done() for task in delivery.tasks):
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
            await asyncio.wait(list(self._stragglers), timeout=CLOSING_S / 4 + max(self._stragglers.values()) / 4)
            abandon(list(self._stragglers))
        for index in list(self._due):
            self._gaps[index].cancel()
            self._announce(index)
        for timer in self._gaps.values():
            timer.cancel()
        deadline = self._peers.host.now() + CLOSING_S
        for sent in list(self._sent):
            await sent.signal.until(sent.has_ended, deadline - self._peers.host.now())
        if self._sent and self._sent[-1].elapsed_s() < CLOSING_S:
            await self._sent[-1].linger()

    def _end(self, delivery: Delivery | None, spool: Spool) -> None:
        self.stop(delivery)
        spool.close()

    def _announce(self, index: bytes) -> None:
        if index not in self._due:
            del self._gaps[index]
            return
        self._gaps[index] = asyncio.get_running_loop().call_later(NOTICE_GAP_S, self._announce, index)
        self._sent.append(_Notification(self._peers, *self._due.pop(index)))


async def _until_sent(delivery: Delivery) -> None:
    await asyncio.wait(delivery.tasks)
