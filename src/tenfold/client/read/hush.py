"""Knowing for a moment, without asking, that a version is still the last one saved.

Seven holders each say which version is the highest that they know of, and promise to acknowledge no other
connection's save for a few round trips. A save needs seven acknowledgements, so four of them come from these holders,
and at least one of the four is honest. Until the time is up, no save above those versions can have returned.
"""

from tenfold.format.statements import Version
from tenfold.peers.peers import Peers
from tenfold.peers.round import Round
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.wire.messages import MAX_HUSH_MS, Hush, Hushed, Message

_ROUND_TRIPS = 10
_TRUSTED_PART = 0.95
"""Clocks run at slightly different rates."""


class Hushing(Round):
    def __init__(self, peers: Peers, index: bytes) -> None:
        super().__init__(peers, index)
        round_trips = sorted(peers.link(key).round_trip_s for key in self.holders.servers)
        self._for_ms = min(MAX_HUSH_MS, int(1000 * _ROUND_TRIPS * round_trips[WRITE_QUORUM - 1]) or MAX_HUSH_MS // 10)
        self._started_us = peers.host.wall_us()
        self._highest: dict[bytes, Version] = {}
        for key in dict.fromkeys(self.holders.servers):
            self.send(key, Hush(self.holders.stamp, index, self._for_ms))

    def agrees(self, key: bytes, reply: Message) -> bool:
        if isinstance(reply, Hushed):
            self._highest[key] = Version(reply.sequence, reply.version)
        return isinstance(reply, Hushed)

    @property
    def part_used(self) -> float:
        """Only the wall clock counts a suspension, and only the other cannot be set back."""
        return max(1000 * self.elapsed_s(), (self.peers.host.wall_us() - self._started_us) / 1000) / self._for_ms

    def vouches_for(self, version: Version) -> bool:
        agreed = sum(self._highest[key] <= version for key in self.counted)
        return agreed >= WRITE_QUORUM and self.part_used < _TRUSTED_PART
