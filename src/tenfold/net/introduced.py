"""The caller's end of a session with a closed server.

The session begins on a *detour*: its opening and first requests go to one of the server's introducers, which passes
them on. Meanwhile each end sends a *punch* straight to the other, which opens its own router. If one gets through, the
session leaves the detour. A punch from an address that the server has not signed is first challenged with a random
tag, or a lying introducer could aim the caller's requests at a bystander.

Whenever the way in use falls silent, the caller *turns* to the next introducer, and has itself introduced again. That
one rule deals with introducers that are dead, restarted or lying, and with routers that forget.
Once all have been silent, the opening also goes straight to the server. Some routers let it in, and the introducers
may all have moved.

A stream is punched too, by both ends dialling at once. Where that fails, an introducer relays it.
"""

import asyncio
import contextlib
import os
from collections.abc import Awaitable

from tenfold.net import introductions, names, tcp, udp
from tenfold.net.call import Call
from tenfold.net.calls import Calls
from tenfold.net.carriers import Datagrams
from tenfold.net.channel import Caller, Request
from tenfold.net.names import Endpoint
from tenfold.net.packets import DIAL, PROOF, PUNCH, UNKNOWN, Packet
from tenfold.net.tcp import Stream
from tenfold.net.uplink import Carrier, Path
from tenfold.net.ways import next_door, through_introducers
from tenfold.protocol.membership.addresses import Located
from tenfold.protocol.membership.roster import ServerEntry

_FORGOTTEN_S = 25.0
"""After so long a rest, a router may have forgotten the way."""
_DETOUR_TRIPS = 3
"""About how many of the straight way's round trips one by the detour takes."""
_MOST_CHALLENGES = 8
_PUNCH_GAPS_S = 1.0, 60.0
"""A session that stays on its detour tries again, ever less often, in case the punches were merely lost."""
_DIAL_REPEATS = 3


class IntroducedCall(Call):
    """It is its own `Ways`, since they depend on what it has heard."""

    def __init__(self, server: Located, caller: Caller, calls: Calls) -> None:
        self._server = server
        self._introducers = calls.random.sample(server.introducers, len(server.introducers))
        """The last is the one that was turned to last."""
        self._relays: list[ServerEntry] = []
        """The same for streams. Each new one begins with the next, since the last may have been let die."""
        self._outside = names.numeric(server.outside)
        self._aimed_at: Endpoint | None = None
        self._is_straight = asyncio.Event()
        self._is_trusting = True
        """Only the first punch is believed at once, since the way back may be shut."""
        self._turns = 0
        self._challenges: dict[int, Endpoint] = {}
        self._turned_at, self._punch_gap_s = calls.uplink.now(), _PUNCH_GAPS_S[0]
        self._allow_for_detour(caller)
        super().__init__(server, caller, self, calls)

    # ---- Datagrams ----

    def endpoint(self) -> Endpoint | Awaitable[Endpoint]:
        known = [endpoints[0] for one in self._introducers if (endpoints := names.known(one.address))]
        return known[0] if known else self._look_up()

    async def _look_up(self) -> Endpoint:
        return (await names.resolve_any([one.address for one in self._introducers]))[0]

    def send(self, request: Request, after: Request | None, now: float) -> bool:
        is_due = not self._is_straight.is_set() and now > self._turned_at + self._punch_gap_s
        if self._epoch and (is_due or now > max(self.heard_at, self._turned_at) + _FORGOTTEN_S):
            self._punch_gap_s = min(4 * self._punch_gap_s, _PUNCH_GAPS_S[1])
            self._introduce()
        return super().send(request, after, now)

    def on_datagrams(self, data: bytes, source: bytes, now: float) -> None:
        if data[0] not in (PROOF, UNKNOWN, PUNCH):
            super().on_datagrams(data, source, now)
            return
        sender = udp.endpoint_of(source) if source else None  # Only Linux tells.
        if data[0] == PUNCH:
            if punch := self._keys.unseal(data):
                self._take(self._carriers.datagrams, punch, data, now)
                self._take_punch(punch, sender)
        elif sender in (None, self._aimed_at) and (carrier := self._carriers.datagrams.carrier):
            if data[0] == PROOF:
                carrier.send(data)
            elif not self._epoch:
                super().on_datagrams(data, source, now)
            elif now > self._reopen_at:  # If it is the server that has forgotten, its welcome will show that.
                self._reopen_at = now + self._known.round_trip.probe_s
                self._turn()

    def on_refused(self) -> None:
        """That may be of a punch, or of one introducer. Silence leads to the next."""

    def on_new_port(self, now: float) -> None:
        self._introduce()
        super().on_new_port(now)

    def _send_opening(self, carrier: Carrier) -> None:
        self._turn()

    def _probe_all(self, due: list[Request], now: float) -> None:
        if self._epoch and self._silent_gap_s and any(request.weight for request in due):
            self._turn()
        super()._probe_all(due, now)

    def _note_losses(self, datagrams: float) -> None:
        """They say nothing of this machine's network."""
        self._known.losses.note(datagrams)

    def _note_own_host(self, host: bytes) -> None:
        """An introducer next door passes on this machine's inside address, which would push the outside one out."""
        if not self._aimed_at or all(self._aimed_at != next_door(one, self._calls) for one in self._introducers):
            super()._note_own_host(host)

    def _opened(self, path: Path, packet: Packet, now: float) -> None:
        """The first challenge came before the server had the session."""
        super()._opened(path, packet, now)
        self._challenge(self._outside)
        self._challenge(next_door(self._server, self._calls))

    def _turn(self) -> None:
        self._turns += 1
        is_stranded = not self._epoch and self._turns > len(self._introducers)
        if is_stranded and self._outside and (send := self._sender(self._outside)):
            send(self._opening)
        for _ in self._introducers:
            self._introducers.append(self._introducers.pop(0))
            if self._introduce():
                return

    def _introduce(self) -> bool:
        """False if this machine has no way to that introducer, or none yet.

        One that seems to be next door is tried there in every other round, since many homes may share an address.
        """
        introducer, rounds = self._introducers[-1], (self._turns - 1) // len(self._introducers)
        inside = None if rounds % 2 else next_door(introducer, self._calls)
        for endpoint in [inside] if inside else sorted(names.known(introducer.address)):
            if send := self._aim(endpoint):
                if self._is_straight.is_set():
                    self._allow_for_detour(self._caller)
                self._is_straight.clear()
                self._turned_at = self._now()
                send(introductions.introduce(self._opening, self._server.key))
                self._challenge(self._outside)
                self._challenge(next_door(self._server, self._calls) if self._epoch else None)
                return True
        return False

    @staticmethod
    def _allow_for_detour(caller: Caller) -> None:
        if (round_trip := caller.known.round_trip).mean_s:
            round_trip.expect(round_trip.mean_s + (_DETOUR_TRIPS - 1) * round_trip.least_s)

    def _challenge(self, endpoint: Endpoint | None) -> None:
        if endpoint and (send := self._sender(endpoint)):
            self._challenges[tag := int.from_bytes(os.urandom(8)) | 1] = endpoint
            if len(self._challenges) > _MOST_CHALLENGES:
                del self._challenges[next(iter(self._challenges))]
            send(self._keys.seal(PUNCH, self._epoch, self._known.cookie, tag=tag))

    def _take_punch(self, punch: Packet, sender: Endpoint | None) -> None:
        endpoint = self._challenges.pop(punch.tag, None)
        if self._is_straight.is_set():
            return
        if not endpoint and self._is_trusting and sender == self._outside:
            endpoint = sender
        self._is_trusting = False
        if endpoint and self._aim(endpoint):
            self._is_straight.set()
            self._punch_gap_s = _PUNCH_GAPS_S[0]
        elif not punch.tag:
            self._challenge(sender or self._outside)

    def _aim(self, endpoint: Endpoint) -> udp.Send | None:
        send = self._sender(endpoint)
        if send and isinstance(carrier := self._carriers.datagrams.carrier, Datagrams):
            carrier.send, self._aimed_at = send, endpoint
        return send

    def _sender(self, endpoint: Endpoint) -> udp.Send | None:
        try:
            return None if self._closed else self._calls.socket(endpoint.family).sender(endpoint.address)
        except OSError:  # This machine may lack IPv6.
            return None

    # ---- Streams ----

    async def stream(self) -> Stream:
        if not self._known.needs_stream:
            with contextlib.suppress(OSError):
                return await self._straight_stream()
        self._relays = [*self._relays[1:], *self._relays[:1]] or self._introducers[::-1]
        return await through_introducers(self._relays, self._caller.identity, self._server.key, self._calls)

    async def _straight_stream(self) -> Stream:
        """Routers that let no datagram through let no stream through either."""
        patience_s = (round_trip := self._known.round_trip).stuck_s()
        if not self._is_straight.is_set():
            punched_by = self._turned_at + (round_trip.probe_s if self._epoch else patience_s)
            async with asyncio.timeout(punched_by - self._now()):
                await self._is_straight.wait()
        assert self._aimed_at
        if self._aimed_at == next_door(self._server, self._calls):
            async with asyncio.timeout(patience_s):
                return await tcp.dial(self._aimed_at)
        port = self._calls.random.choice(tcp.PUNCHING_PORTS)
        asks = [self._loop.call_later(n * patience_s / 4, self._ask_to_dial, port) for n in range(_DIAL_REPEATS)]
        try:
            async with asyncio.timeout(1.5 * patience_s):
                return await tcp.punch(self._aimed_at, port)
        finally:
            for ask in asks:
                ask.cancel()

    def _ask_to_dial(self, port: int) -> None:
        if carrier := self._carriers.datagrams.carrier:
            carrier.send(self._seal(DIAL, body=port.to_bytes(2)))
