"""What is left to do after a save has returned: reach the last three holders, and tell all that it was saved.

The next header says so too, so a notice goes out only after a pause in the edits. It lets servers drop older versions.
"""

import asyncio
from functools import partial

from tenfold.base.waiting import abandon
from tenfold.client.write.spool import Spool
from tenfold.client.write.upload import Delivery
from tenfold.format.crypto import Signer
from tenfold.format.statements import Header, Notice
from tenfold.peers.peers import Peers
from tenfold.peers.round import Round
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce

NOTICE_AFTER_S = 3.0
_NOTICE_SOON_S = 0.02
_CLOSE_WAIT_S = 1.0
_MAX_STRAGGLERS = 3
"""Each keeps its spool on this device's disk. A holder that is given up on fetches the version from the others."""


class Announcer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._due: dict[bytes, tuple[Signer, Header, float]] = {}
        self._timers: dict[bytes, asyncio.TimerHandle] = {}
        self._stragglers: dict[asyncio.Task[None], float] = {}

    def saved(self, signer: Signer, header: Header, *, soon: bool) -> None:
        loop = asyncio.get_running_loop()
        delay_s = _NOTICE_SOON_S if soon else NOTICE_AFTER_S
        self._due[header.index] = signer, header, loop.time() + delay_s
        if soon and header.index in self._timers:
            self._timers.pop(header.index).cancel()
        if header.index not in self._timers:
            self._timers[header.index] = loop.call_later(delay_s, self._when_due, header.index)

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
            await asyncio.wait(list(self._stragglers), timeout=_CLOSE_WAIT_S / 4 + max(self._stragglers.values()) / 4)
            abandon(list(self._stragglers))
        deadline = self._peers.host.now() + _CLOSE_WAIT_S
        while self._due and self._peers.host.now() < deadline:
            rounds = [self._announce(index) for index in list(self._due)[:256]]
            for sent in rounds:
                await sent.signal.until(partial(_heard, sent), deadline - self._peers.host.now())
            if len(rounds[-1].replies) >= WRITE_QUORUM:
                deadline = self._peers.host.now() + _CLOSE_WAIT_S
            if not self._due:
                await rounds[-1].linger()
        for timer in self._timers.values():
            timer.cancel()

    def _end(self, delivery: Delivery | None, spool: Spool) -> None:
        self.stop(delivery)
        spool.close()

    def _when_due(self, index: bytes) -> None:
        loop = asyncio.get_running_loop()
        early_s = self._due[index][2] - loop.time()
        if early_s > _NOTICE_SOON_S / 2:
            self._timers[index] = loop.call_later(early_s, self._when_due, index)
        else:
            self._announce(index)

    def _announce(self, index: bytes) -> Round:
        self._timers.pop(index).cancel()
        signer, header, _ = self._due.pop(index)
        notice = Notice.sign(signer, header.version)
        self._peers.trust(notice)
        request = messages.encode(Announce(notice.raw))
        sent = Round(self._peers, index)
        for key in sent.holders.servers:
            sent.send(key, request)
        return sent


async def _until_sent(delivery: Delivery) -> None:
    await asyncio.wait(delivery.tasks)


def _heard(sent: Round) -> bool:
    return len(sent.replies) >= WRITE_QUORUM or not sent.expects_more()
