"""The caller's end of a session.

A request leaves at once, straight after the opening: as datagrams if it is small, or else on a TCP stream that is
dialled for it. The caller alone keeps time. When a reply is late it *probes*: it sends the request's last piece again,
and the server says which pieces it lacks, or sends the last piece of its reply. So only what was lost is sent twice,
and a request is carried out once however often it is probed for.

A request whose probes go unanswered moves to the stream, if the server answers there. That is how a network that blocks
UDP is found. If the stream cannot be opened either, the server is unreachable.
"""

import asyncio
import math
import os
from collections import deque

from tenfold.format.refusal import Refusal
from tenfold.net import budget, packets
from tenfold.net.budget import Budget
from tenfold.net.carriers import STREAM_S, Carriers, Ways
from tenfold.net.channel import Caller, Ending
from tenfold.net.hello import new_session
from tenfold.net.packets import CLOSE, ECHO, GONE, HAVE, HELD, PADDING, PIECE, PROBE, REJECTED, UNKNOWN, WELCOME, Packet
from tenfold.net.pieces import MAX_DATAGRAM_MESSAGE_BYTES, Incoming, Outgoing, is_last, unit_set
from tenfold.net.uplink import Carrier, Path, Uplink
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES, Refused

_DATAGRAM_WINDOW_BYTES = 2 * MAX_DATAGRAM_MESSAGE_BYTES
"""Of requests and the replies that they expect. Beyond it, TCP's congestion control takes over."""
_SHORT_WINDOW_BYTES = 16 << 10
"""More for requests of one datagram, so that a read or a claim does not queue behind saves on the stream."""
_LEAST_WEIGHT_BYTES = 512
_USUAL_REPLY_BYTES = 3000
_STUCK_PROBES = 2
_STUCK_S = 0.4
_DATAGRAM_RESENDS = 3
_RESENT_DATAGRAMS = 6
"""To lose more of one message is a sign of congestion, which is for TCP to deal with."""
_MOST_RESENDS = 12
_MOST_REOPENINGS = 4
_SILENT_GAP_S = 1.0
"""The longest between probes of a server that says nothing, and so how soon its return is noticed."""
_HELD_GAP_S = 10.0
"""The longest between probes for a request that the server has. It keeps the way open through a home router."""
_RETEST_S = (1.0, 60.0)
"""While datagrams do not get through, they are tried again ever less often."""


class _Request(Outgoing):
    __slots__ = ("arrived", "due_at", "early", "is_held", "path", "probes", "reply", "resends", "sent_at", "weight")

    def __init__(self, number: int, body: bytes, path: Path, weight: int) -> None:
        super().__init__(number, int.from_bytes(os.urandom(8)), body)
        self.path = path
        self.weight = weight
        """What it takes of the window for datagrams."""
        self.sent_at = 0.0
        self.due_at = math.inf
        self.arrived = self.early = False
        self.is_held = False
        """It waits for the welcome, because a replay of it could do harm."""
        self.probes = self.resends = 0
        """Probes count since the server last spoke of this request."""
        self.reply: Incoming | None = None


class Call:
    def __init__(self, server_key: bytes, caller: Caller, ways: Ways, uplink: Uplink, budget: Budget) -> None:
        self.least_s = math.inf
        self._caller, self._known = caller, caller.known
        self._uplink, self._budget, self._now = uplink, budget, uplink.now
        self._loop = asyncio.get_running_loop()
        self._requests: dict[int, _Request] = {}
        self._unechoed: deque[tuple[int, int]] = deque()
        """Requests that have been written to the stream, each with the mark whose echo will show it to have arrived."""
        self._carriers = Carriers(self, ways, self._known, uplink)
        self._weight = self._epoch = self._reopenings = 0
        self._padding_bytes = 1 if self._known.cookie else _USUAL_REPLY_BYTES // packets.AMPLIFICATION
        """Some is always sent. The system reports a refused opening only when the next datagram is."""
        self._began_at = self._now()
        self._returned_at = self._reopen_at = self._heard_at = self._probed_at = -math.inf
        self._retest_at, self._retest_s = self._began_at + _RETEST_S[0], _RETEST_S[0]
        self._silent_gap_s = 0.0
        self._closed = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        try:
            self._opening, self._keys = new_session(caller.identity, server_key)
        except ValueError:
            self._closed = True
            self._loop.call_soon(caller.on_close, Ending.UNREACHABLE)
            return
        self._carriers.start()
        self._wake_at(self._began_at + self._known.round_trip.probe_s())

    # ---- Sending ----

    def send(self, number: int, body: bytes, reply_bytes: int = 0, after: int = 0) -> bool:
        if self._closed:
            return False
        earlier = self._requests.get(after)
        weight = max(len(body) + reply_bytes, _LEAST_WEIGHT_BYTES)
        is_short = len(body) <= packets.UNIT_BYTES
        by_stream = (
            not self._carriers.has_datagrams
            or max(len(body), reply_bytes) > MAX_DATAGRAM_MESSAGE_BYTES
            or self._weight + weight > _DATAGRAM_WINDOW_BYTES + (_SHORT_WINDOW_BYTES if is_short else 0)
            or (not is_short and self._uplink.has_backlog())
            or (earlier is not None and earlier.path is self._carriers.stream)
        )
        request = _Request(
            number, body, self._carriers.stream if by_stream else self._carriers.datagrams, 0 if by_stream else weight
        )
        self._requests[number] = request
        self._weight += request.weight
        if by_stream:
            self._carriers.dial()
            if self._known.needs_stream:
                self._retest()
        elif not (self._known.cookie or self._epoch):
            self._padding_bytes += max(0, reply_bytes // packets.AMPLIFICATION - len(body))
            self._pad()
        request.unsent = request.whole
        if not self._epoch:
            request.is_held = not messages.may_be_replayed(body) or (earlier is not None and earlier.is_held)
        if request.is_held or not self._uplink.send(request.path, request, request.whole, earlier):
            return False
        request.sent_at = request.left_at
        self._expect(request)
        return True

    def is_refused(self) -> bool:
        return self._closed or (not self._epoch and self._carriers.is_refused)

    def stalled_s(self) -> float:
        stream = self._carriers.stream
        if not self._epoch:
            return self._now() - self._began_at
        if stream.small or stream.large or self._unechoed:
            return max(0.0, self._now() - self._carriers.stream_owed_since())
        return 0.0

    def close(self) -> None:
        if not self._closed:
            if self._epoch and (carrier := self._carriers.stream.carrier or self._carriers.datagrams.carrier):
                carrier.send(self._seal(CLOSE))
            self._shut()

    def seal_piece(self, path: Path, message: Outgoing, first: int, piece: bytes | memoryview, mark: int) -> bytes:
        if not self._epoch:
            self._requests[message.number].early = True
        return self._keys.seal(
            PIECE, self._epoch, self._known.cookie, message.number, message.tag, piece, len(message.body), first, mark
        )

    def on_left(self, message: Outgoing) -> None:
        request = self._requests[message.number]
        if not request.sent_at:
            request.sent_at = request.left_at
            if request.weight:
                self._caller.on_left(request.number, request.left_at)
            else:  # It may yet be long in the kernel.
                self._unechoed.append(
                    (self._carriers.stream.mark + bool(self._carriers.stream.unmarked_bytes), request.number)
                )
        self._expect(request)

    def _seal(self, kind: int, request: _Request | None = None, body: bytes = b"", mark: int = 0) -> bytes:
        number, tag = (request.number, request.tag) if request else (0, 0)
        return self._keys.seal(kind, self._epoch, self._known.cookie, number, tag, body, mark=mark)

    def _pad(self) -> None:
        """Until this address is proved, the server sends it at most three times what it has had from it."""
        while self._padding_bytes and self._carriers.datagrams.carrier:
            length = min(self._padding_bytes, packets.UNIT_BYTES)
            self._carriers.datagrams.carrier.send(self._seal(PADDING, body=bytes(length)))
            self._padding_bytes -= length

    def _retest(self) -> None:
        if (carrier := self._carriers.datagrams.carrier) and (now := self._now()) >= self._retest_at:
            self._retest_at, self._retest_s = now + self._retest_s, min(2 * self._retest_s, _RETEST_S[1])
            carrier.send(self._opening)

    def _transmit(self, request: _Request, units: int) -> None:
        request.due_at = math.inf
        if self._uplink.send(request.path, request, units | request.unsent):
            self.on_left(request)

    def _move_to_stream(self, request: _Request) -> None:
        """What the server has of it is not sent again."""
        request.path.remove(request)
        self._weight -= request.weight
        request.sent_at = 0.0
        request.path, request.weight, request.probes = self._carriers.stream, 0, 0
        self._carriers.dial()
        if not request.is_held:
            request.unsent = request.whole if request.unsent == request.whole else 0
            self._transmit(request, request.last_unit)

    # ---- Receiving ----

    def on_packet(self, path: Path, data: bytes | memoryview) -> None:
        packet = self._keys.unseal(data)
        if not packet:
            if data == bytes([UNKNOWN]) + self._keys.session:
                self._unknown(path)
            elif path is self._carriers.stream and path.carrier:
                path.carrier.close()
            return
        kind = packet.kind
        if kind == REJECTED:
            self._rejected(packet.body)
            return
        if self._epoch and packet.epoch != self._epoch:
            self._end(Ending.FORGOTTEN)
            return
        self._heard(path, packet)
        if self._closed:
            return
        self._uplink.note_arrival(packet)
        if packet.mark and kind != ECHO and path.carrier:
            path.carrier.send(self._seal(ECHO, body=self._uplink.echo_body(), mark=packet.mark))
        request = self._requests.get(packet.number)
        if kind == ECHO:
            self._uplink.echoed(path, packet.mark, packet.body)
            while path is self._carriers.stream and self._unechoed and self._unechoed[0][0] <= packet.mark:
                self._caller.on_left(self._unechoed.popleft()[1], self._heard_at - self.least_s)
        elif request and request.tag == packet.tag:
            request.probes = 0
            if kind == PIECE:
                self._take_piece(request, packet, path)
            elif kind == HAVE and path is request.path:
                self._take_have(request, packet.body)
            elif kind == HELD:
                request.arrived = True
            elif kind == GONE and path is request.path:
                self._end(Ending.FORGOTTEN)

    def _unknown(self, path: Path) -> None:
        """Before the welcome, the opening has been lost or overtaken. Each piece behind it gets this answer."""
        now = self._now()
        if self._epoch:
            self._end(Ending.FORGOTTEN)
        elif path is self._carriers.stream or (now > self._reopen_at and self._reopenings >= _MOST_REOPENINGS):
            self._end(Ending.UNREACHABLE)
        elif now > self._reopen_at and path.carrier:
            self._reopenings += 1
            self._reopen_at, self._probed_at = now + (now - self._began_at) / 2, now
            path.carrier.send(self._opening)
            for request in [request for request in self._requests.values() if request.weight and request.early]:
                self._transmit(request, request.whole)

    def _heard(self, path: Path, packet: Packet) -> None:
        now = self._heard_at = self._now()
        if self._silent_gap_s:
            if self._silent_gap_s >= _SILENT_GAP_S / 2:
                self._returned_at = now
            self._silent_gap_s = 0.0
            self._wake_at(now)
        if not self._epoch:
            self._epoch = packet.epoch
            self.least_s = now - self._began_at
            for request in [request for request in self._requests.values() if request.is_held]:
                request.is_held = False
                self._transmit(request, request.whole)
            for request in self._requests.values():
                request.due_at = max(request.due_at, now + self.least_s / 2)
            sent_again = self._probed_at > self._began_at or path is self._carriers.stream or packet.kind != WELCOME
            self._caller.on_open(0.0 if sent_again and self._known.round_trip.mean_s else self.least_s)
        if not self._closed:
            self._carriers.heard(path, packet.cookie, now)

    def _take_piece(self, request: _Request, piece: Packet, path: Path) -> None:
        body: bytes | None = piece.body
        if len(piece.body) != piece.length:
            if not request.reply:
                if piece.length > MAX_FRAME_BYTES:
                    self._end(Ending.UNREACHABLE)
                    return
                request.reply = Incoming(piece.length)
            body = request.reply.add(piece)
        if body is not None:
            del self._requests[request.number]
            self._weight -= request.weight
            if request.unsent:
                request.path.remove(request)
            self._caller.on_frame(request.number, body, request.early)
            return
        assert request.reply
        request.arrived = True
        if not request.unsent:
            request.left_at = self._heard_at
            self._expect(request, held=False)
        if (
            path is request.path
            and is_last(piece)
            and self._may_resend(request, too_long=piece.length > MAX_DATAGRAM_MESSAGE_BYTES)
        ):
            assert request.path.carrier
            request.path.carrier.send(self._seal(HAVE, request, unit_set(request.reply.have)))

    def _take_have(self, request: _Request, have: bytes) -> None:
        if request.unsent or not (lacking := request.lacking(have)):
            return
        request.arrived, count = False, lacking.bit_count()
        if request.weight and count > 1:
            self._uplink.pace.lost(request.left_at, self._heard_at, self)
        if self._may_resend(request, too_long=count > _RESENT_DATAGRAMS):
            self._transmit(request, lacking)

    def _may_resend(self, request: _Request, *, too_long: bool = False) -> bool:
        """Whether to go on where the request is. If datagrams will not do, it moves to the stream."""
        request.resends += 1
        if request.resends > _MOST_RESENDS:
            self._end(Ending.UNREACHABLE)
        elif request.weight and (too_long or request.resends > _DATAGRAM_RESENDS):
            self._move_to_stream(request)
        else:
            return request.path.carrier is not None
        return False

    def _rejected(self, body: bytes) -> None:
        try:
            refusal = messages.decode_reply(body)
        except Refusal:
            refusal = None
        if isinstance(refusal, Refused):
            self._shut()
            self._caller.on_rejected(refusal)
        else:
            self._end(Ending.UNREACHABLE)

    # ---- Waiting ----

    def _expect(self, request: _Request, *, held: bool = True) -> None:
        wait_s = self._known.round_trip.probe_s() if request.weight else STREAM_S / 2
        if held:
            age_s = request.left_at - request.sent_at
            wait_s = max(wait_s, age_s) if age_s < _SILENT_GAP_S else min(4 * age_s, _HELD_GAP_S)
        request.due_at = due_at = request.left_at + wait_s
        if due_at < self._timer_at:
            self._wake_at(due_at)

    def _wake_at(self, time_s: float) -> None:
        if time_s < self._timer_at and not self._closed:
            if self._timer:
                self._timer.cancel()
            self._timer_at = time_s
            self._timer = self._loop.call_later(max(time_s - self._now(), 0.001), self._tick)

    def _tick(self) -> None:
        self._timer, self._timer_at = None, math.inf
        if self._closed or (self._epoch and not self._requests):
            return
        now = self._now()
        self._carriers.replace_dead_stream(now)
        due = [request for request in self._requests.values() if request.due_at <= now]
        quiet_at = self._probed_at + self._silent_gap_s
        if (due or not self._epoch) and now >= quiet_at:
            self._probe_all(due, now)
            quiet_at = now + self._silent_gap_s
        due_at = min((request.due_at for request in self._requests.values()), default=math.inf) if self._epoch else now
        self._wake_at(min(max(due_at, quiet_at), now + STREAM_S / 2 if self._carriers.stream.carrier else math.inf))

    def _probe_all(self, due: list[_Request], now: float) -> None:
        """A server that did not answer the last probe gets only one, after twice as long."""
        carriers = self._carriers
        unopened = not self._epoch and now > self._began_at + self._stuck_s()
        if unopened or any(self._is_stuck(request, now) for request in due):
            carriers.doubt_datagrams()
            if carriers.stream.carrier and not carriers.stream.flights:
                carriers.stream.carrier.send(self._seal(PADDING, mark=self._uplink.ask_echo(carriers.stream)))
            elif not carriers.has_stream and self._budget.take(budget.DIAL):
                carriers.dial()
            self._caller.on_silent()
        if not self._epoch and self._carriers.datagrams.carrier and self._budget.take(budget.PROBE):
            self._carriers.datagrams.carrier.send(self._opening)
        for request in due[:1] if self._silent_gap_s else due:
            # What left during an outage that has ended was almost surely lost, so sending it is no extra work.
            if request.path.carrier and (request.left_at < self._returned_at or self._budget.take(budget.PROBE)):
                self._probe(request, request.path.carrier, now)
        self._probed_at = now
        self._silent_gap_s = min(2 * self._silent_gap_s or self._known.round_trip.probe_s(), _SILENT_GAP_S)

    def _is_stuck(self, request: _Request, now: float) -> bool:
        """Whether datagrams may be failing it. A server that is merely slow must not be given streams to serve too."""
        probes = _STUCK_PROBES * (2 if self._heard_at > request.sent_at + self.least_s else 1)
        return bool(request.weight) and request.probes >= probes and now > request.sent_at + self._stuck_s()

    def _stuck_s(self) -> float:
        return max(_STUCK_S, 4 * self._known.round_trip.mean_s)

    def _probe(self, request: _Request, carrier: Carrier, now: float) -> None:
        request.probes += 1
        if carrier.reliable:
            carrier.send(self._seal(PROBE, request, mark=self._uplink.ask_echo(request.path)))
        elif request.arrived:
            carrier.send(self._seal(PROBE, request))
        else:
            self._uplink.send_now(request.path, request, request.last_unit)
        request.left_at = now
        self._expect(request, held=request.probes == 1)

    # ---- From the carriers ----

    def greet(self, path: Path) -> None:
        assert path.carrier
        if path.carrier.reliable:
            path.carrier.send(self._opening, self._seal(PADDING, mark=self._uplink.ask_echo(path)))
            self._wake_at(self._now() + STREAM_S)
        elif not self._epoch:
            path.carrier.send(self._opening)
            self._pad()

    def leave(self, path: Path) -> None:
        was_stream = path is not self._carriers.datagrams
        if was_stream:
            self._unechoed.clear()
        for request in [request for request in self._requests.values() if request.path is path]:
            request.resends += was_stream
            if request.resends > _MOST_RESENDS:
                self._end(Ending.UNREACHABLE)
                return
            self._move_to_stream(request)

    def on_unreachable(self, *, only_stream: bool) -> None:
        if not only_stream or any(request.path is self._carriers.stream for request in self._requests.values()):
            self._end(Ending.UNREACHABLE)

    def _end(self, ending: Ending) -> None:
        if not self._closed:
            self._shut()
            self._caller.on_close(ending)

    def _shut(self) -> None:
        self._closed, self._requests = True, {}
        self._carriers.close()
        if self._timer:
            self._timer.cancel()
