"""One member's or server's connection: who it is, and its requests in flight."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Any

from tenfold.base.tasks import stop
from tenfold.format import crypto
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.channel import Accepted, Receiver
from tenfold.net.host import Host
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES, MAX_REQUESTS_PER_CONNECTION, Message, Refused
from tenfold.protocol.wire.tunnel_messages import Carried, Onward, decode_first
from tenfold.server.limits.overload import Overload, is_reading, urgency_of
from tenfold.server.limits.pacing import Pacer
from tenfold.server.limits.pool import Pool
from tenfold.server.serving.relay import Relay
from tenfold.store.errors import DamagedError, DiskFullError, NoDescriptorsError, StoreError
from tenfold.store.store import Store

log = logging.getLogger(__name__)

Handler = Callable[["Connection", Any], Awaitable[Message]]

MAX_CONNECTIONS = 8192
MAX_STRANGERS = 1024
"""Connections that have not yet shown a pass. The oldest makes way for a new one."""
MAX_REQUESTS = 16384
MAX_REQUEST_BYTES = 128 << 20
MAX_UNSENT_BYTES = 32 << 20
MAX_ALL_UNSENT_BYTES = 128 << 20
_RECOUNT_BYTES = 32 << 20
"""All connections' unsent replies are added up each time that this much more has been sent."""
MAX_BULK_READS = 32
MAX_BULK_READS_PER_CONNECTION = 8
_DRAINED_BYTES = 2 << 20
_DRAIN_POLL_S = 0.02
_DRAIN_POLLS = 3000
HELLO_S = 15.0
_HELLO_BYTES = 1024
_FAREWELL_S = 1.0


class Connections:
    """Every open connection, and the limits that they share."""

    def __init__(self, host: Host, store: Store, key: bytes, roster: Callable[[], Roster], relay: Relay) -> None:
        self.now = host.now
        self.overload = Overload(host, store)
        self.store = store
        self.pacer = Pacer(host.now)
        self.key = key
        self.roster = roster
        self.relay = relay
        self.handlers: dict[type[Message], Handler] = {}
        self.admitted: dict[Connection, None] = {}
        self.strangers: dict[Connection, None] = {}
        self.tasks: dict[asyncio.Task[None], None] = {}
        self.turn_at: float | None = None
        """When this turn of the event loop read its first request. The others had all arrived by about then."""
        self.places = Pool(MAX_CONNECTIONS)
        self.requests = Pool(MAX_REQUESTS)
        self.request_bytes = Pool(MAX_REQUEST_BYTES)
        self.bulk_reads = asyncio.Semaphore(MAX_BULK_READS)
        self.member_request_at = -math.inf
        """On the event loop's clock. Repair gives way to members."""
        self._uncounted_bytes = 0

    def accept(self, channel: Accepted) -> "Connection":
        if len(self.strangers) >= MAX_STRANGERS:
            oldest = next(iter(self.strangers))
            del self.strangers[oldest]
            oldest.channel.close()
        connection = Connection(self, channel)
        self.strangers[connection] = None
        return connection

    def note_reply(self, length: int) -> None:
        """While too much lies unread, whoever has the most loses the connection that holds the most."""
        self._uncounted_bytes += length
        if self._uncounted_bytes < _RECOUNT_BYTES:
            return
        self._uncounted_bytes = 0
        queues: dict[bytes, list[tuple[int, Connection]]] = {}
        totals = Counter[bytes]()
        for connection in self.admitted:
            if unsent_bytes := connection.channel.unsent_bytes():
                queues.setdefault(connection.admission.key, []).append((unsent_bytes, connection))
                totals[connection.admission.key] += unsent_bytes
        for queue in queues.values():
            queue.sort(key=lambda entry: entry[0])
        while totals.total() > MAX_ALL_UNSENT_BYTES:
            [(key, _)] = totals.most_common(1)
            unsent_bytes, connection = queues[key].pop()
            totals[key] -= unsent_bytes
            connection.channel.close()

    def drop_revoked(self) -> None:
        for connection in list(self.admitted):
            try:
                self.roster().check_admitted(connection.admission, connection.device_key)
            except Refusal as refusal:
                connection.turn_away(refusal)

    async def close(self) -> None:
        for connection in (*self.admitted, *self.strangers):
            connection.channel.close()
        await stop(self.tasks)


class Connection:
    admission: Pass
    device_key: bytes
    """Set before any handler runs."""

    def __init__(self, connections: Connections, channel: Accepted) -> None:
        self.channel = channel
        self.closed = False
        self.when_closed: dict[object, Callable[[], None]] = {}
        """Clean-ups by any key. Whoever adds one removes it when it is no longer needed."""
        self._all = connections
        self._tunnel: Receiver | None = None
        """Takes every frame of a connection that carries another."""
        self._requests = 0
        self._reading: dict[asyncio.Task[None], None] = {}
        """Requests that change nothing, and so are dropped once nobody waits for the answer."""
        self._bulk_reads = asyncio.Semaphore(MAX_BULK_READS_PER_CONNECTION)
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(HELLO_S, channel.close)
        channel.limit_frames(_HELLO_BYTES)

    def on_frame(self, number: int, body: bytes) -> None:
        everyone = self._all
        if self not in everyone.admitted:
            if self in everyone.strangers and not self.closed:
                self._greet(body)
        elif self._tunnel:
            self._tunnel.on_frame(number, body)
        elif (
            self._requests >= MAX_REQUESTS_PER_CONNECTION
            or not everyone.requests.has_room(self.admission.key)
            or not everyone.request_bytes.has_room(self.admission.key, len(body))
        ):
            self.channel.send(number, messages.encode(Refused(Reason.BUSY, "too many requests are in flight")))
        else:
            self._take(number, body)

    def _take(self, number: int, body: bytes) -> None:
        everyone = self._all
        try:
            request = messages.decode_request(body)
        except Refusal as refusal:
            self._reply(number, Refused(refusal.reason, refusal.detail))
            return
        self._requests += 1
        everyone.requests.take(self.admission.key)
        everyone.request_bytes.take(self.admission.key, len(body))
        if self.admission.role == Role.MEMBER:
            everyone.member_request_at = self._loop.time()
        if everyone.turn_at is None:
            everyone.turn_at = everyone.now()
            self._loop.call_soon(setattr, everyone, "turn_at", None)
        task = self._loop.create_task(self._serve(number, request, everyone.turn_at))
        everyone.tasks[task] = None
        task.add_done_callback(partial(self._ended, len(body)))
        if is_reading(request):
            self._reading[task] = None

    def _ended(self, request_bytes: int, task: asyncio.Task[None]) -> None:
        del self._all.tasks[task]
        self._reading.pop(task, None)
        self._requests -= 1
        self._all.requests.take(self.admission.key, -1)
        self._all.request_bytes.take(self.admission.key, -request_bytes)

    def on_close(self) -> None:
        self.closed = True
        self._timer.cancel()
        self._all.admitted.pop(self, None)
        self._all.strangers.pop(self, None)
        for task in self._reading:
            task.cancel()
        while self.when_closed:
            self.when_closed.popitem()[1]()

    @contextlib.asynccontextmanager
    async def room_for_bulk(self) -> AsyncIterator[None]:
        """Hold this while making a large reply. It waits until the peer has read most of the earlier ones."""
        async with self._bulk_reads:
            for _ in range(_DRAIN_POLLS):
                if self.closed:
                    break
                if self.channel.unsent_bytes() <= _DRAINED_BYTES:
                    async with self._all.bulk_reads:
                        yield
                    return
                await asyncio.sleep(_DRAIN_POLL_S)
            self.channel.close()
            raise Refusal(Reason.BUSY, "earlier replies have not been read")

    def turn_away(self, refusal: Refusal) -> None:
        """Say why, and give the peer a moment to hear it."""
        self.closed = True
        self._all.admitted.pop(self, None)
        self.channel.send(0, messages.encode(Refused(refusal.reason, refusal.detail)))
        self._timer.cancel()
        self._timer = self._loop.call_later(_FAREWELL_S, self.channel.close)

    def _greet(self, body: bytes) -> None:
        everyone = self._all
        # Even for one that is turned away, whose first request would otherwise cut off the reason.
        self.channel.limit_frames(MAX_FRAME_BYTES)
        try:
            first = decode_first(body)
            hello = first.hello if isinstance(first, Onward | Carried) else first
            assert isinstance(hello, messages.Hello)
            self.admission, self.device_key = self._check_hello(hello)
            if not everyone.places.has_room(self.admission.key):
                raise Refusal(Reason.BUSY, "too many connections")
            self._tunnel = self._open_tunnel(first)
        except Refusal as refusal:
            self.turn_away(refusal)
        else:
            self._timer.cancel()
            del everyone.strangers[self]
            everyone.admitted[self] = None
            everyone.places.take(self.admission.key)
            self.when_closed[self] = lambda: everyone.places.take(self.admission.key, -1)
            if self._tunnel:
                self.when_closed[self._tunnel] = self._tunnel.on_close

    def _open_tunnel(self, first: Message) -> Receiver | None:
        if isinstance(first, Onward):
            return self._all.relay.open(self.admission.key, self.channel, first.server)
        if not isinstance(first, Carried):
            return None
        if self.admission.role != Role.SERVER or not (tunnel := self.channel.unwrap()):
            raise Refusal(Reason.MALFORMED, "only a server may carry a connection, and only on one of its own")
        return tunnel

    def _check_hello(self, hello: messages.Hello) -> tuple[Pass, bytes]:
        if hello.protocol != messages.PROTOCOL:
            raise Refusal(Reason.UNKNOWN_FORMAT, f"this server speaks protocol {messages.PROTOCOL}")
        roster = self._all.roster()
        admission = Pass.parse(hello.admission)
        try:
            admission.verify(roster.cooperative)
            crypto.verify(admission.key, "hello", self._all.key, hello.signature)
            if hello.device:
                crypto.verify(hello.device[0], "hello", self._all.key, hello.device[1])
        except Refusal as refusal:
            raise Refusal(Reason.NOT_ADMITTED, refusal.detail) from None
        device_key = hello.device[0] if hello.device else b""
        roster.check_admitted(admission, device_key)
        return admission, device_key

    async def _serve(self, number: int, request: Message, arrived_at: float) -> None:
        reply: Message
        try:
            handler = self._all.handlers.get(type(request))
            if not handler:
                raise Refusal(Reason.MALFORMED, "this server does not take that request")
            if self.admission.role == Role.MEMBER:
                request = self._all.overload.admit(request, self, arrived_at)
                if delay_s := self._all.pacer.delay_s(request, self):
                    await asyncio.sleep(delay_s)
            self._all.store.work_for(urgency_of(request, self.admission.role))
            reply = await handler(self, request)
        except Refusal as refusal:
            reply = Refused(refusal.reason, refusal.detail, missing=refusal.missing)
        except NoDescriptorsError as error:
            reply = Refused(Reason.BUSY, str(error))
        except DiskFullError as error:
            reply = Refused(Reason.DISK_FULL, str(error))
        except DamagedError:
            reply = Refused(Reason.DAMAGED)
        except StoreError:
            reply = Refused(Reason.FAILED)  # The store has stopped and said why.
        except Exception:
            log.exception("a request failed")
            reply = Refused(Reason.FAILED)
        self._reply(number, reply)

    def _reply(self, number: int, reply: Message) -> None:
        if self.channel.unsent_bytes() > MAX_UNSENT_BYTES:
            self.channel.close()
        else:
            self.channel.send(number, body := messages.encode(reply))
            self._all.note_reply(len(body))
