"""Keeping one working connection to a server.

Silence has many causes: a slow disk, a paused server, lost packets, a router that has forgotten the connection, a
laptop on a new network, a broken route. So silence alone never ends a connection. It is replaced only when another one
has been made while it still said nothing. Time goes in ticks, and a spell of silence has these steps:

| Ticks | With no connection | With one, after a request |
|---|---|---|
| 0 | Dial | |
| 1 | Dial through a relay as well | Ping |
| 2 | | Dial |
| 3 | | Dial through a relay as well |
| 6 | Dial once more, in case the network changed during the handshake | |

With no connection, the first dial to open is used. Otherwise it waits one more tick as the spare, and then takes over.
Anything that arrives on the connection ends the spell.
"""

import asyncio
import enum
from typing import Protocol

from tenfold.format.deed import Role
from tenfold.net.channel import Channel
from tenfold.net.hello import hello
from tenfold.net.host import Host
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire.messages import encode

DEVICE_TICK_S = 0.25
SLOW_TICK_S = 2.0
"""For servers, which seldom change networks, and for a silence that has outlasted all the steps."""
RELAY_RETRY_S = (0.25, 60.0)
"""Most servers that cannot be reached are simply away, so each failure through a relay quadruples the wait."""
_PING, _DIAL, _RELAY = 1, 2, 3
_FIRST_RELAY, _SECOND_DIAL = 1, 6


class Route(enum.Enum):
    DIRECT = enum.auto()
    RELAYED = enum.auto()


class Owner(Protocol):
    server: ServerEntry
    backlog: int

    @property
    def least_s(self) -> float: ...

    def find_relay(self) -> ServerEntry | None: ...

    def on_forgotten(self) -> None:
        """The connection is dead, though the route is not: the network has changed, or a router has forgotten it."""

    def on_open(self, round_trip_s: float) -> None:
        """A connection is in use from now on. Whatever was sent on an earlier one will not be answered."""

    def on_frame(self, number: int, body: bytes) -> None: ...

    def on_close(self) -> None:
        """The connection has ended, or could not be made."""


class _Dial:
    """One attempt, and the connection that comes of it."""

    channel: Channel

    def __init__(self, connector: "Connector", route: Route) -> None:
        self.route = route
        self.round_trip_s = 0.0
        self._connector = connector

    def on_open(self, round_trip_s: float) -> None:
        self.round_trip_s = round_trip_s
        self._connector.opened(self)

    def on_frame(self, number: int, body: bytes) -> None:
        if self is self._connector.current:
            self._connector.owner.on_frame(number, body)
        else:
            self.channel.close()

    def on_close(self) -> None:
        self._connector.closed(self)


class Connector:
    def __init__(self, host: Host, identity: Identity, owner: Owner) -> None:
        self.owner = owner
        self.current: _Dial | None = None
        self._spare: _Dial | None = None
        self._dials: list[_Dial] = []
        """Those that have yet to open."""
        self._host = host
        self._identity = identity
        self._is_device = identity.admission.role == Role.MEMBER
        self._timer: asyncio.TimerHandle | None = None
        self._arrivals = 0
        self._silent_ticks = 0
        self._expects_sign = False
        self._relay_at = 0.0
        self._relay_retry_s = RELAY_RETRY_S[0]

    def is_dialling(self, route: Route) -> bool:
        return any(dial.route is route for dial in self._dials)

    def dial(self) -> None:
        """Begin a direct connection, in place of any attempt that is stuck. It takes over from a relayed one."""
        self._stop_dialling(Route.DIRECT)
        self._dial_directly()
        if not self.current:
            self.watch()

    def watch(self) -> None:
        """Called with each request. Even one that a server may sit on is to be followed by some sign of life."""
        self._expects_sign = True
        if not self._timer:
            self._arrivals = self.current.channel.arrivals if self.current else 0
            self._silent_ticks = 0
            self._wind()

    def drop(self) -> None:
        """End every connection and attempt. The owner hears no more of them."""
        self._stop_dialling(*Route)
        for dial in self.current, self._spare:
            if dial:
                dial.channel.close()
        self.current = self._spare = None
        self._unwind()

    def opened(self, dial: _Dial) -> None:
        if dial not in self._dials:
            return
        self._dials.remove(dial)
        dial.channel.send(0, encode(hello(self._identity, self.owner.server.key)))
        self._stop_dialling(Route.RELAYED, dial.route)
        self._relay_at, self._relay_retry_s = 0.0, RELAY_RETRY_S[0]
        if self.current:
            self._drop_spare()
            self._spare = dial
            self._unwind()
            self._wind()
        else:
            self._use(dial)

    def closed(self, dial: _Dial) -> None:
        if dial is self.current:
            if self._spare:
                self._use(self._spare)
            else:
                self.drop()
                self.owner.on_close()
        elif dial is self._spare:
            self._spare = None
        elif dial in self._dials:
            self._dials.remove(dial)
            if dial.route is Route.DIRECT and not self.current:
                # The owner hears at once, since the server is probably away. If a relay gets through, a retry finds it.
                self._stop_dialling(Route.DIRECT)
                self._dial_through_relay()
                self.owner.on_close()

    def _tick(self) -> None:
        self._timer = None
        if self.current:
            self._check(self.current)
        elif self.is_dialling(Route.DIRECT):
            self._silent_ticks += 1
            if self._silent_ticks == _SECOND_DIAL:
                self._dial_directly()
            if self._silent_ticks >= _FIRST_RELAY:
                self._dial_through_relay()
        goes_on = (self.owner.backlog or self._expects_sign) if self.current else self.is_dialling(Route.DIRECT)
        if goes_on and not self._timer:
            self._wind()

    def _check(self, current: _Dial) -> None:
        expects = self.owner.backlog > 0 or self._expects_sign
        silent = self._expects_sign = expects and current.channel.arrivals == self._arrivals
        self._arrivals = current.channel.arrivals
        self._silent_ticks = self._silent_ticks + 1 if silent else 0
        spare = self._spare
        if spare and (silent or (current.route, spare.route) == (Route.RELAYED, Route.DIRECT)):
            if spare.route is current.route:
                self.owner.on_forgotten()
            self._use(spare)
        elif not silent:
            self._drop_spare()
            self._stop_dialling(Route.RELAYED, current.route)
        elif self._silent_ticks == _PING:
            current.channel.ping()
        else:
            if self._silent_ticks >= _DIAL and not self.is_dialling(Route.DIRECT):
                self._dial_directly()
            if self._silent_ticks >= _RELAY:
                self._dial_through_relay()

    def _use(self, dial: _Dial) -> None:
        if self.current:
            self.current.channel.close()
        self.current, self._spare, self._expects_sign = dial, None, False
        self._unwind()
        self.owner.on_open(dial.round_trip_s)
        if self.owner.backlog:
            self.watch()

    def _dial_directly(self) -> None:
        dial = _Dial(self, Route.DIRECT)
        dial.channel = self._host.dial(self.owner.server, dial)
        self._dials.append(dial)

    def _dial_through_relay(self) -> None:
        now = self._host.now()
        if not self._is_device or now < self._relay_at or self.is_dialling(Route.RELAYED):
            return
        dial, relay = _Dial(self, Route.RELAYED), self.owner.find_relay()
        if relay and (channel := self._host.dial_through(relay, self._identity, self.owner.server.key, dial)):
            dial.channel = channel
            self._dials.append(dial)
            self._relay_at = now + self._relay_retry_s
            self._relay_retry_s = min(4 * self._relay_retry_s, RELAY_RETRY_S[1])

    def _stop_dialling(self, *routes: Route) -> None:
        for dial in [dial for dial in self._dials if dial.route in routes]:
            self._dials.remove(dial)
            dial.channel.close()

    def _drop_spare(self) -> None:
        if self._spare:
            self._spare.channel.close()
            self._spare = None

    def _wind(self) -> None:
        tick_s = DEVICE_TICK_S if self._is_device else SLOW_TICK_S
        if self.current:
            tick_s = max(tick_s, 1.5 * self.owner.least_s)
        if self._silent_ticks > _SECOND_DIAL and not self._spare:
            tick_s = max(tick_s, SLOW_TICK_S)
        self._timer = asyncio.get_running_loop().call_later(tick_s, self._tick)

    def _unwind(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
