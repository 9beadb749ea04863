"""Requests to one server. A link connects on demand, and what it holds for a silent server is bounded."""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from tenfold.format.refusal import Refusal
from tenfold.net.bulk import BULK
from tenfold.net.connector import Connector, Route
from tenfold.net.host import Host
from tenfold.net.round_trip import RoundTrip
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import MAX_REQUESTS_PER_CONNECTION, Fetch, GetHashes, Look, Message, Part, Refused

OnReply = Callable[[Message | None], None]
"""Gets the reply, or None if the connection failed and the request may or may not have been carried out."""

Request = Message | bytes | Callable[[], bytes]
"""It may be encoded already, or be a function that encodes it once there is a connection."""

MAX_UNSENT_BYTES = 16 << 20
QUIET_S = 1.0
QUIET_REQUESTS = 32
"""A server that has said nothing for QUIET_S is sent no more than this many requests."""
DEAD_S = 30.0
IDLE_S = 600.0
REVIEW_S = 15.0
REDIAL_S = (0.02, 1.0)
_SMALL_FETCH_CHUNKS = 64
_REPEATED_BYTES = 64 << 10
_RELAY_CHOICES = 3
_TOGETHER_S = 3.0


def _only_reads(body: bytes) -> bool:
    try:
        return isinstance(messages.decode_request(body), Look | Fetch | GetHashes)
    except Refusal:
        return False


def _unless_refused(on_reply: OnReply, reply: Message | None) -> None:
    on_reply(None if isinstance(reply, Refused) else reply)


class Link:
    def __init__(self, host: Host, identity: Identity, server: ServerEntry, links: "Links | None" = None) -> None:
        self.server = server
        self.backlog = 0
        """Unanswered requests, not counting patient ones."""
        self.down = False
        """The last connection failed, and none has worked since."""
        self.rejection: Refused | None = None
        """Why the server turned the last connection away."""
        self.fellows: tuple[bytes, ...] = ()
        """The holders of the file that it was last asked about."""
        self._host = host
        self._links = links
        self._connector = Connector(host, identity, self)
        self._waiting: dict[int, tuple[OnReply, float | None]] = {}
        self._bodies: dict[int, bytes] = {}
        """Those that have yet to be sent, and the small ones that may have to be sent again."""
        self._unmade: dict[int, Callable[[], bytes]] = {}
        self._number = 0
        self._round_trip = RoundTrip()
        self._opened_at: float | None = None
        self._heard_at = 0.0
        self._dial_at = 0.0
        self._redial_s = REDIAL_S[0]
        self._timer: asyncio.TimerHandle | None = None
        self.observers: dict[Callable[[], None], None] = {}
        """Each is called whenever a connection has been made or lost."""
        self._closed = False

    @property
    def connected(self) -> bool:
        """Whether a request would leave at once. If not, it first waits two round trips for the handshakes."""
        return self._opened_at is not None

    @property
    def route(self) -> Route | None:
        return self._connector.current.route if self._connector.current else None

    @property
    def round_trip_s(self) -> float:
        """A running mean over the handshake and prompt requests, without the time to connect; 0 before the first."""
        return self._round_trip.mean_s

    @property
    def least_s(self) -> float:
        """The quickest round trip on the latest connection. Unlike the mean, it does not change with the load."""
        return self._round_trip.least_s

    @property
    def answers(self) -> bool:
        return self.connected and self.silent_s() <= self.overdue_s()

    def overdue_s(self) -> float:
        """How long after a request is sent its reply counts as late. Without a connection, that includes making one."""
        return self._round_trip.overdue_s() + (0 if self.connected else 2 * self._round_trip.mean_s)

    def silent_s(self) -> float:
        """How long the server has owed an answer without giving any."""
        return self._host.now() - self._heard_at if self.backlog else 0.0

    def connect(self) -> bool:
        """Dial ahead of a request. Whether a connection is there or on its way, which just after a failure none is."""
        if self.connected or self._connector.is_dialling(Route.DIRECT):
            return True
        now = self._host.now()
        if self._closed or now < self._dial_at:
            return False
        self._heard_at = now
        self._connector.dial()
        self._review_later()
        return True

    def send(self, request: Request, on_reply: OnReply, *, patient: bool = False) -> None:
        """Send a request. `on_reply` is called once, later.

        A server may sit on a `patient` request without seeming slow.
        """
        current = self._connector.current
        if not (current or self.connect()) or (len(self._waiting) >= QUIET_REQUESTS and self._congested()):
            asyncio.get_running_loop().call_soon(on_reply, None)
            return
        now = self._host.now()
        if not patient:
            if not self.backlog:
                self._heard_at = now
            self.backlog += 1
        self._connector.watch()
        number = self._number = self._number % (BULK - 2) + 1
        if callable(request) and not current:
            self._unmade[number], request = request, b""
        body = request() if callable(request) else request if isinstance(request, bytes) else messages.encode(request)
        if isinstance(request, Part) or (isinstance(request, Fetch) and request.count > _SMALL_FETCH_CHUNKS):
            number |= BULK
        self._waiting[number] = on_reply, None if patient else now
        if current:
            current.channel.send(number, body)
        if not current or len(body) <= _REPEATED_BYTES:
            self._bodies[number] = body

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

    def close(self) -> None:
        self._closed = True
        self.reset()

    def reset(self) -> None:
        """Drop the connection. The next request makes a new one."""
        self._connector.drop()
        self._lose_connection(failed=bool(self._waiting))
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def drop_if_idle_since(self, time_s: float) -> None:
        if self._opened_at is not None and not self.backlog and max(self._opened_at, self._heard_at) <= time_s:
            self._connector.drop()
            self._lose_connection(failed=False)

    # ---- From the connector ----

    def find_relay(self) -> ServerEntry | None:
        return self._links.find_relay(self) if self._links else None

    def on_forgotten(self) -> None:
        if self._links:
            self._links.suspect_network(self._heard_at)

    def on_open(self, round_trip_s: float) -> None:
        if self.connected:
            self._prepare_to_repeat()
        self._opened_at = self._host.now()
        self._round_trip = RoundTrip()
        self._round_trip.add(round_trip_s)
        assert self._connector.current
        unmade, self._unmade = self._unmade, {}
        self._bodies |= {number: make() for number, make in unmade.items() if number in self._bodies}
        for number, body in self._bodies.items():
            self._connector.current.channel.send(number, body)
        self._bodies = {number: body for number, body in self._bodies.items() if len(body) <= _REPEATED_BYTES}
        for observer in self.observers:
            observer()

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
        self._bodies.pop(number, None)
        self._heard_at = self._host.now()
        if self.down:
            self.down, self.rejection, self._redial_s = False, None, REDIAL_S[0]
        if sent_at is not None:
            self.backlog -= 1
            if not number & BULK:
                self._round_trip.add(self._heard_at - max(sent_at, self._opened_at or sent_at))
        on_reply(reply)

    def on_close(self) -> None:
        self._lose_connection(failed=bool(self._waiting) or not self.connected)

    def _prepare_to_repeat(self) -> None:
        """A new connection takes over. Every request may be carried out twice, as a caller's retry would have it.

        But a refusal then no longer shows that nothing was changed, so the caller gets None for it, except for reads.
        """
        for number, (on_reply, sent_at) in list(self._waiting.items()):
            if number in self._bodies:
                if not _only_reads(self._bodies[number]):
                    self._waiting[number] = partial(_unless_refused, on_reply), sent_at
            else:
                del self._waiting[number]
                self.backlog -= sent_at is not None
                asyncio.get_running_loop().call_soon(on_reply, None)

    def _lose_connection(self, *, failed: bool) -> None:
        waiting, self._waiting, self._bodies = self._waiting, {}, {}
        self.backlog, self._opened_at, self._unmade = 0, None, {}
        if failed:
            self.down = True
            self._dial_at = self._host.now() + self._redial_s
            self._redial_s = min(2 * self._redial_s, REDIAL_S[1])
        for on_reply, _ in waiting.values():
            asyncio.get_running_loop().call_soon(on_reply, None)
        for observer in self.observers:
            observer()

    def _congested(self) -> bool:
        current = self._connector.current
        unsent_bytes = current.channel.unsent_bytes() if current else sum(map(len, self._bodies.values()))
        return (
            len(self._waiting) >= MAX_REQUESTS_PER_CONNECTION
            or self.silent_s() > QUIET_S
            or unsent_bytes > MAX_UNSENT_BYTES
        )

    def _review_later(self) -> None:
        if not self._timer:
            self._timer = asyncio.get_running_loop().call_later(REVIEW_S, self._review)

    def _review(self) -> None:
        """Give up on a server that answers nothing, close an idle connection, and try to do without a relay."""
        self._timer = None
        quiet_s = self._host.now() - self._heard_at
        if quiet_s > (IDLE_S if self.connected and not self.backlog else DEAD_S):
            self.reset()
            return
        if self.route is Route.RELAYED:
            self._connector.dial()
        self._review_later()


class Links:
    """One link to each server in use."""

    def __init__(self, host: Host, identity: Identity) -> None:
        self._host = host
        self._identity = identity
        self._links: dict[bytes, Link] = {}
        self._suspected_at = -math.inf
        self._closed = False

    def to(self, server: ServerEntry) -> Link:
        link = self._links.get(server.key)
        if not link:
            link = self._links[server.key] = Link(self._host, self._identity, server, self)
            if self._closed:
                link.close()
        elif link.server is not server:
            link.aim(server)
        return link

    def close(self) -> None:
        self._closed = True
        for link in self._links.values():
            link.close()

    def suspect_network(self, since: float) -> None:
        """A connection has been dead since then, though its server is up. After two, the idle ones are taken for dead.

        Each would otherwise cost most of a second when it is next used, and one save uses several in turn.
        """
        before, self._suspected_at = self._suspected_at, self._host.now()
        if self._suspected_at < before + _TOGETHER_S:
            for link in list(self._links.values()):
                link.drop_if_idle_since(since)

    def find_relay(self, target: Link) -> ServerEntry | None:
        """One of the nearest servers that this device reaches. By chance, so that a retry may find a better one.

        None unless a save needs it. Most silent servers are away, and in a storm every device has dozens.
        """
        fellows = (self._links.get(key) for key in target.fellows)
        if not target.fellows or sum(bool(link and link.answers) for link in fellows) >= WRITE_QUORUM:
            return None
        reached = [
            link for link in self._links.values() if link is not target and link.route is Route.DIRECT and link.answers
        ]
        nearest = sorted(reached, key=lambda link: link.least_s)[:_RELAY_CHOICES]
        return self._host.random.choice(nearest).server if nearest else None
