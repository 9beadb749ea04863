"""The uploads under way at one server: how many there may be, and when an idle one is dropped."""

import asyncio
from typing import NamedTuple

from tenfold.format.deed import owner_of
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.server.limits.pool import Pool
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.staging import Staging

MAX_UPLOADS = 1024
_DROPPED_S = 5.0
IDLE_S = 1200.0
"""A large save outlasts an outage of a quarter of an hour, and then reuses its parts."""
QUIET_S = 3.0


class _Key(NamedTuple):
    file: bytes
    session: bytes
    share: int
    sender: bytes
    """Any holder or reader has headers with which to disturb another's upload."""


def _key(sender: bytes, header: Header, share: int) -> _Key:
    return _Key(header.index, header.session, share, sender)


class Uploads:
    def __init__(self, shares: Shares) -> None:
        self._shares = shares
        self._under_way: dict[_Key, tuple[Staging, asyncio.TimerHandle]] = {}
        self._sent_on: dict[_Key, Connection] = {}
        """The connection of each upload's last part. One that is being committed has none: a copy may own its parts."""
        self._places = Pool(MAX_UPLOADS)

    def find(self, sender: bytes, header: Header, share: int) -> Staging | None:
        """The session's upload, which may still be aimed at an earlier version."""
        upload = self._under_way.get(_key(sender, header, share))
        return upload[0] if upload else None

    def take_over(self, peer: Connection, header: Header, share: int) -> list[int]:
        """Gives a session that has no upload the largest that its device left behind. Returns where the parts begin.

        They are proved again before they count, so nothing rests on its being a repeat of the same change.
        """

        def is_given_up(upload: tuple[Staging, asyncio.TimerHandle], sent_on: Connection) -> bool:
            """A process makes one upload of a file at a time. A line that has dropped still looks open for a while."""
            quiet_s = IDLE_S - upload[1].when() + asyncio.get_running_loop().time()
            return upload[0].header.sequence < header.sequence and (sent_on is peer or quiet_s > _DROPPED_S)

        key = _key(peer.admission.key, header, share)
        left = [
            other
            for other, gone in self._sent_on.items()
            if other._replace(session=key.session) == key
            and gone.device_key == peer.device_key
            and (not gone.channel.is_attached() or is_given_up(self._under_way[other], gone))
        ]
        if peer.closed or not left:
            return []
        old = max(left, key=lambda other: self._under_way[other][0].staged_chunks)
        del self._sent_on[old]
        self._under_way[key] = self._under_way.pop(old)
        return list(self.open(peer, header, share).parts)

    def open(self, peer: Connection, header: Header, share: int, *, committing: bool = False) -> Staging:
        """The session's upload, aimed at this version and begun if need be."""
        sender = peer.admission.key
        key = _key(sender, header, share)
        if key in self._under_way:
            staging, timer = self._under_way[key]
            if staging.header.session == header.session and staging.header.sequence > header.sequence:
                raise Refusal(Reason.STALE, "the upload has gone on to a newer version")
            timer.cancel()
            staging.aim(header)
        elif self._places.has_room(sender):
            self._places.take(sender)
            staging = Staging(self._shares, header, share)
        else:
            raise Refusal(Reason.BUSY, "too many uploads are under way")
        self._under_way[key] = staging, asyncio.get_running_loop().call_later(IDLE_S, self._end, key)
        if committing:
            self._sent_on.pop(key, None)
        else:
            self._sent_on[key] = peer
        return staging

    def staged_chunks(self, sender: bytes, owner: bytes) -> int:
        sent = (staging for key, (staging, _) in self._under_way.items() if key.sender == sender)
        return sum(staging.staged_chunks for staging in sent if owner_of(staging.header.deed).key == owner)

    def is_arriving(self, header: Header, share: int) -> bool:
        """Whether somebody, most likely this version's writer, has just sent a new part of it."""
        wanted, since = (header.index, header.session, share), self._shares.peers.host.now() - QUIET_S
        return any(
            staging.grown_at > since
            for key, (staging, _) in self._under_way.items()
            if (key.file, key.session, key.share) == wanted
        )

    def aimed_at(self, header: Header, share: int) -> list[tuple[bytes, Staging]]:
        """The uploads of this very version, each after its sender."""
        found = ((key.sender, staging) for key, (staging, _) in self._under_way.items() if key.share == share)
        return [(sender, staging) for sender, staging in found if staging.header.id == header.id]

    def end(self, sender: bytes, header: Header, share: int) -> None:
        self._end(_key(sender, header, share))

    def end_all(self, index: bytes) -> None:
        """The file has been deleted. Parts left for it would keep their packs from being cleaned."""
        for key in [key for key in self._under_way if key.file == index]:
            self._end(key)

    def close(self) -> None:
        for key in list(self._under_way):
            self._end(key)

    def _end(self, key: _Key) -> None:
        if upload := self._under_way.pop(key, None):
            self._sent_on.pop(key, None)
            self._places.take(key.sender, -1)
            upload[1].cancel()
            upload[0].close()
