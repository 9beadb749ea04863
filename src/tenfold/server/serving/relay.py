"""Carrying a device's connection to a server that the device cannot reach.

The relay dials that server as it would for itself, so it sends nothing to an address until a key of the roster has been
proved there. Then it passes frames both ways. They hold TLS from end to end, which it cannot read or alter.
"""

import asyncio
from collections import Counter
from collections.abc import Callable

from tenfold.format.refusal import Reason, Refusal
from tenfold.net.channel import Channel
from tenfold.net.hello import hello
from tenfold.net.host import Host
from tenfold.net.tunnel import DATA, PIECE_BYTES
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.messages import encode
from tenfold.protocol.wire.tunnel_messages import Carried

MAX_TUNNELS = 256
MAX_MEMBER_TUNNELS = 16
BYTES_S = 500_000
MEMBER_BYTES_S = 250_000
"""Both directions count, because both leave by the relay's uplink."""
BURST_S = 16.0
"""Allowance that was not used is kept for this long."""
_FRAME_COST_BYTES = 100
"""The headers of a frame, TLS, TCP and IP."""
_OPEN_S = 10.0
_UNSENT_BYTES = 4 * PIECE_BYTES
_POLL_S = 0.1


class Relay:
    """Every tunnel through this server, and the limits that they share."""

    def __init__(self, host: Host, identity: Identity, find: Callable[[bytes], ServerEntry | None]) -> None:
        self.host = host
        self.identity = identity
        self.tunnels: Counter[bytes] = Counter()
        self._find = find
        self._paid_until: dict[bytes | None, float] = {}
        """When each member's bytes so far will be within its rate. Under None, everyone's."""

    def open(self, member: bytes, channel: Channel, onward: bytes) -> "Passage":
        server = self._find(onward)
        if not server:
            raise Refusal(Reason.NOT_ADMITTED, "that server is not in the roster")
        if self.tunnels.total() >= MAX_TUNNELS or self.tunnels[member] >= MAX_MEMBER_TUNNELS:
            raise Refusal(Reason.BUSY, "too many connections are being relayed")
        rested_at = self.host.now() - BURST_S
        self._paid_until = {key: at for key, at in self._paid_until.items() if at > rested_at}
        return Passage(self, member, channel, server)

    def charge(self, member: bytes, length: int) -> bool:
        """Count some bytes. Whether the member, or everyone together, is now over the rate."""
        now, over = self.host.now(), False
        for key, bytes_s in (member, MEMBER_BYTES_S), (None, BYTES_S):
            self._paid_until[key] = max(self._paid_until.get(key, now - BURST_S), now - BURST_S) + length / bytes_s
            over |= self._paid_until[key] > now
        return over


class Passage:
    """One tunnel. It receives the device's frames, and stops reading from a side that sends too fast."""

    def __init__(self, relay: Relay, member: bytes, device: Channel, server: ServerEntry) -> None:
        self._relay = relay
        self._member = member
        self._server_key = server.key
        self._device = device
        self._server = relay.host.dial(server, _FromServer(self))
        self._early: bytearray | None = bytearray()
        """The start of the device's handshake, until the server has proved its key."""
        self._paused: dict[Channel, asyncio.TimerHandle] = {}
        self._loop = asyncio.get_running_loop()
        self._deadline = self._loop.call_later(_OPEN_S, device.close)
        device.limit_frames(PIECE_BYTES)
        self._server.limit_frames(PIECE_BYTES)
        relay.tunnels[member] += 1

    def on_frame(self, number: int, body: bytes) -> None:
        if self._early is None:
            self._carry(self._device, self._server, DATA, body)
        elif len(self._early) + len(body) <= PIECE_BYTES:
            self._early += body
        else:
            self._device.close()

    def on_close(self) -> None:
        self._server.close()
        for timer in self._deadline, *self._paused.values():
            timer.cancel()
        self._relay.tunnels -= Counter([self._member])

    def server_opened(self) -> None:
        self._deadline.cancel()
        early, self._early = self._early, None
        self._server.send(0, encode(Carried(hello(self._relay.identity, self._server_key))))
        self.on_frame(DATA, bytes(early or b""))

    def server_sent(self, number: int, body: bytes) -> None:
        self._carry(self._server, self._device, number, body)

    def server_closed(self) -> None:
        self._device.close()

    def _carry(self, source: Channel, target: Channel, number: int, body: bytes) -> None:
        target.send(number, body)
        if self._relay.charge(self._member, len(body) + _FRAME_COST_BYTES) or target.unsent_bytes() > _UNSENT_BYTES:
            source.pause_reading()
            if source not in self._paused:
                self._paused[source] = self._loop.call_later(_POLL_S, self._poll, source, target)

    def _poll(self, source: Channel, target: Channel) -> None:
        over = self._relay.charge(self._member, 0)
        if over and not self._device.unsent_bytes():
            self._device.send(DATA, b"")  # Or the device would take the wait for a dead connection.
        if over or target.unsent_bytes() > _UNSENT_BYTES:
            self._paused[source] = self._loop.call_later(_POLL_S, self._poll, source, target)
        else:
            del self._paused[source]
            source.resume_reading()


class _FromServer:
    def __init__(self, passage: Passage) -> None:
        self.on_frame = passage.server_sent
        self.on_close = passage.server_closed
        self._passage = passage

    def on_open(self, round_trip_s: float) -> None:
        self._passage.server_opened()
