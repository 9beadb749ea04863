"""Requests to one server. A link connects on demand, and what it holds for a silent server is bounded."""

import asyncio
from collections.abc import Callable

from tenfold.format.refusal import Refusal
from tenfold.net.channel import Channel
from tenfold.net.congestion import BULK_BYTES
from tenfold.net.host import Host
from tenfold.net.round_trip import RoundTrip
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import MAX_REQUESTS_PER_CONNECTION, Hello, Message, Refused

OnReply = Callable[[Message | None], None]
"""Gets the reply, or None if the connection failed and the request may or may not have been carried out."""

MAX_UNSENT_BYTES = 16 << 20
QUIET_S = 1.0
QUIET_REQUESTS = 32
"""A server that has said nothing for QUIET_S is sent no more than this many requests."""
DEAD_S = 30.0
IDLE_S = 600.0
FAR_S = 0.008
AFTER_BULK_S = 1.0
REDIAL_S = (0.02, 1.0)


class Link:
    def __init__(self, host: Host, identity: Identity, server: ServerEntry) -> None:
        self.server = server
        self.backlog = 0
        """Unanswered requests, not counting patient ones."""
        self.down = False
        """The last connection failed, and none has worked since."""
        self.rejection: Refused | None = None
        """Why the server turned the last connection away."""
        self._host = host
        self._identity = identity
        self._channel: Channel | None = None
        self._waiting: dict[int, tuple[OnReply, float | None]] = {}
        self._number = 0
        self._round_trip = RoundTrip()
        self._opened_at: float | None = None
        self._heard_at = 0.0
        self._dial_at = 0.0
        self._redial_s = REDIAL_S[0]
        self._timer: asyncio.TimerHandle | None = None
        self._closed = False
        self._bulk_at = 0.0
        self._renewing = False
        """The connection is replaced as soon as nothing is awaited on it."""
        self._replaced = 0
        """How many such connections have yet to report that they are closed."""

    @property
    def connected(self) -> bool:
        """Whether a request would leave at once. If not, it first waits two round trips for the handshakes."""
        return self._opened_at is not None

    @property
    def round_trip_s(self) -> float:
        """A running mean over the handshake and prompt requests, without the time to connect; 0 before the first."""
        return self._round_trip.mean_s

    @property
    def least_s(self) -> float:
        """The quickest round trip on the latest connection. Unlike the mean, it does not change with the load."""
        return self._round_trip.least_s

    def overdue_s(self) -> float:
        """How long after a request is sent its reply counts as late. Without a connection, that includes making one."""
        return self._round_trip.overdue_s() + (0 if self.connected else 2 * self._round_trip.mean_s)

    def connect(self) -> None:
        """Dial ahead of a request, unless there is a connection."""
        if not self._channel:
            self._dial(self._host.now())

    @property
    def far(self) -> bool:
        return self.least_s >= FAR_S

    def silent_s(self) -> float:
        """How long the server has owed an answer without giving any."""
        return self._host.now() - self._heard_at if self.backlog else 0.0

    def send(self, request: Message | bytes, on_reply: OnReply, *, patient: bool = False) -> None:
        """Send a request, which may be encoded already. `on_reply` is called once, later.

        A server may sit on a `patient` request without seeming slow.
        """
        now = self._host.now()
        channel = self._channel or self._dial(now)
        if not channel or (len(self._waiting) >= QUIET_REQUESTS and self._congested(channel)):
            asyncio.get_running_loop().call_soon(on_reply, None)
            return
        if not patient:
            if not self.backlog:
                self._heard_at = now
            self.backlog += 1
        self._number = self._number % 0xFFFFFFFF + 1
        self._waiting[self._number] = on_reply, None if patient else now
        body = request if isinstance(request, bytes) else messages.encode(request)
        channel.send(self._number, body)
        if len(body) > BULK_BYTES:
            self._bulk_at, self._renewing = now, False

    async def ask(self, request: Message | bytes, timeout_s: float, *, patient: bool = False) -> Message | None:
        """The reply, or None if the connection fails or the time runs out."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Message | None] = loop.create_future()

        def settle(reply: Message | None) -> None:
            if not future.done():
                future.set_result(reply)

        self.send(request, settle, patient=patient)
        timer = loop.call_later(timeout_s, settle, None)
        try:
            return await future
        finally:
            timer.cancel()

    def aim(self, server: ServerEntry) -> None:
        """Take a newer entry. Failures at an old address are no reason to wait before trying the new one."""
        if server.address != self.server.address:
            self.reset()
            self._dial_at, self._redial_s = 0.0, REDIAL_S[0]
        self.server = server

    def unpace(self) -> bool:
        """Begin to replace a connection that past bulk has left paced. Whether there was one."""
        paced = self._channel and self._channel.paced
        if not paced or self._renewing or self._host.now() < self._bulk_at + AFTER_BULK_S:
            return False
        self._renewing = True
        self._renew_if_idle()
        return True

    def close(self) -> None:
        self._closed = True
        self.reset()

    def reset(self) -> None:
        """Drop the connection. The next request makes a new one."""
        if self._channel:
            self._channel.close()

    def on_open(self, round_trip_s: float) -> None:
        self._opened_at = self._host.now()
        self._round_trip = RoundTrip()
        self._round_trip.add(round_trip_s)

    def on_frame(self, number: int, body: bytes) -> None:
        try:
            reply = messages.decode_reply(body)
        except Refusal:
            self.reset()
            return
        if not number:
            self.down, self.rejection = True, reply if isinstance(reply, Refused) else None
            self.reset()
            return
        entry = self._waiting.pop(number, None)
        if not entry:
            self.reset()
            return
        on_reply, sent_at = entry
        self._heard_at = self._host.now()
        if self.down:
            self.down, self.rejection, self._redial_s = False, None, REDIAL_S[0]
        if sent_at is not None:
            self.backlog -= 1
            self._round_trip.add(self._heard_at - max(sent_at, self._opened_at or sent_at))
        on_reply(reply)
        if self._renewing:
            self._renew_if_idle()

    def on_close(self) -> None:
        if self._replaced:
            self._replaced -= 1
            return
        self._forget_channel()
        waiting, self._waiting, self.backlog = self._waiting, {}, 0
        if waiting:
            self.down = True
            self._dial_at = self._host.now() + self._redial_s
            self._redial_s = min(2 * self._redial_s, REDIAL_S[1])
        for on_reply, _ in waiting.values():
            on_reply(None)

    def _renew_if_idle(self) -> None:
        if not self._waiting:
            self.reset()
            self._replaced += 1
            self._forget_channel()
            self._dial(self._host.now())

    def _forget_channel(self) -> None:
        self._channel, self._renewing, self._opened_at = None, False, None
        if self._timer:
            self._timer.cancel()

    def _congested(self, channel: Channel) -> bool:
        return (
            len(self._waiting) >= MAX_REQUESTS_PER_CONNECTION
            or self.silent_s() > QUIET_S
            or channel.unsent_bytes() > MAX_UNSENT_BYTES
        )

    def _dial(self, now: float) -> Channel | None:
        if self._closed or now < self._dial_at:
            return None
        self._channel = self._host.dial(self.server, self)
        self._heard_at = now
        signature = self._identity.signer.sign("hello", self.server.key)
        device = self._identity.device
        proof = (device.key, device.sign("hello", self.server.key)) if device else None
        hello = Hello(messages.PROTOCOL, self._identity.admission.raw, signature, proof)
        self._channel.send(0, messages.encode(hello))
        self._watch()
        return self._channel

    def _watch(self) -> None:
        quiet_s = self._host.now() - self._heard_at
        if quiet_s > (DEAD_S if self.backlog else IDLE_S):
            self.reset()
        else:
            self._timer = asyncio.get_running_loop().call_later(DEAD_S / 2, self._watch)


class Links:
    """One link to each server in use."""

    def __init__(self, host: Host, identity: Identity) -> None:
        self._host = host
        self._identity = identity
        self._links: dict[bytes, Link] = {}
        self._closed = False

    def to(self, server: ServerEntry) -> Link:
        link = self._links.get(server.key)
        if not link:
            link = self._links[server.key] = Link(self._host, self._identity, server)
            if self._closed:
                link.close()
        elif link.server is not server:
            link.aim(server)
        return link

    def close(self) -> None:
        self._closed = True
        for link in self._links.values():
            link.close()
