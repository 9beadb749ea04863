"""How much longer than its round trip each server takes to send chunks.

The nearest server may have a thin uplink or a busy disk, and the more so if everyone asks it.
"""

from collections.abc import Callable, Mapping
from operator import itemgetter

from tenfold.net.link import Link, OnReply
from tenfold.peers.timing import cost_s
from tenfold.protocol.wire.messages import Message, Records, Report

_WEIGHT = 1 / 3
_HALF_LIFE_S = 60.0
"""A server that is no longer asked gives no new samples, so its old ones fade."""


class Delays:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._delays: dict[bytes, tuple[float, float]] = {}

    def cost_s(self, link: Link) -> float:
        """About how long this server would take to send a few chunks."""
        return cost_s(link) + self._delay_s(link, self._now())

    def ranked(self, links: Mapping[bytes, Link]) -> list[tuple[float, bytes]]:
        """Each server's cost and key, from the quickest."""
        now, delays = self._now(), self._delays
        costs = [(cost_s(link) + (key in delays and self._delay_s(link, now)), key) for key, link in links.items()]
        return sorted(costs, key=itemgetter(0))

    def timed(self, link: Link, on_reply: OnReply) -> OnReply:
        """Wraps the callback of a request for a few chunks that is about to be sent."""

        def take(reply: Message | None) -> None:
            if type(reply) is Records or (type(reply) is Report and reply.data):
                delay_s = self._delay_s(link, now := self._now())
                sample_s = max(0.0, now - sent_at - link.round_trip_s)
                self._delays[link.server.key] = delay_s + _WEIGHT * (sample_s - delay_s), now
            on_reply(reply)

        sent_at = self._now()
        return take if link.round_trip_s else on_reply

    def _delay_s(self, link: Link, now: float) -> float:
        delay_s, noted_at = self._delays.get(link.server.key, (0.0, 0.0))
        return delay_s and delay_s * 0.5 ** ((now - noted_at) / _HALF_LIFE_S)
