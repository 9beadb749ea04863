"""Ways to a server: directly, and on a stream that another server passes on. For closed ones see `introduced.py`."""

import asyncio
from collections.abc import Awaitable, Sequence
from functools import partial

from tenfold.net import names, tcp
from tenfold.net.calls import Calls
from tenfold.net.channel import Acquaintance
from tenfold.net.hello import new_session
from tenfold.net.names import Endpoint
from tenfold.net.packets import ONWARD, WELCOME, Keys, Packet
from tenfold.net.tcp import Stream
from tenfold.protocol.membership.addresses import Located
from tenfold.protocol.membership.roster import Identity, ServerEntry

JOIN_S = 10.0
_RELAY_GAP_S = 1.0
_HAIRPIN_S = 0.05
"""A router that loops calls to its own address back in has done so by then."""


def next_door(server: ServerEntry, calls: Calls) -> Endpoint | None:
    """The server's address inside its home, if this machine seems to be behind the same router."""
    if isinstance(server, Located) and server.inside and (outside := names.numeric(server.outside)):
        return names.numeric(server.inside) if outside.address[0].encode() in calls.own_hosts else None
    return None


async def _connect(server: ServerEntry, calls: Calls) -> Stream:
    connect = partial(tcp.connect, server.address, max(tcp.CONNECT_S + calls.lag.trip_s, calls.lag.most_s()))
    if inside := next_door(server, calls):
        return await tcp.first_of([connect, partial(tcp.dial, inside)], _HAIRPIN_S)
    return await connect()


class Direct:
    def __init__(self, server: ServerEntry, known: Acquaintance, calls: Calls) -> None:
        self._server, self._address, self._known, self._calls = server, server.address, known, calls

    def endpoint(self) -> Endpoint | Awaitable[Endpoint]:
        return self._known.endpoint or next(iter(names.known(self._address)), None) or self._look_up()

    async def stream(self) -> Stream:
        return await _connect(self._server, self._calls)

    async def _look_up(self) -> Endpoint:
        return (await names.resolve(self._address))[0]


class Relayed:
    """The relay sees only packets that are sealed from end to end."""

    def __init__(self, relay: ServerEntry, identity: Identity, server_key: bytes) -> None:
        self._relay, self._identity, self._server_key = relay, identity, server_key

    def endpoint(self) -> None:
        return None

    async def stream(self) -> Stream:
        return await proved_stream(self._relay, self._identity, self._server_key)


async def proved_stream(server: ServerEntry, identity: Identity, onward: bytes = b"") -> Stream:
    """A stream on which the server has proved its key, and which it has joined to the server `onward`, if given.

    Raises OSError. Nothing but an opening is sent until the key is proved.
    """
    return await prove(partial(tcp.connect, server.address), server, identity, onward)


async def through_introducers(
    introducers: Sequence[ServerEntry], identity: Identity, closed: bytes, calls: Calls
) -> Stream:
    """A stream that one of them relays, if possible the first. Raises OSError."""
    ways = [partial(prove, partial(_connect, one, calls), one, identity, closed) for one in introducers]
    return await tcp.first_of(ways, _RELAY_GAP_S)


async def prove(dial: tcp.Dial, server: ServerEntry, identity: Identity, onward: bytes = b"") -> Stream:
    """The same, for a stream that is made in any way."""
    try:
        opening, keys = new_session(identity, server)
    except ValueError as error:
        raise ConnectionRefusedError from error
    stream = await dial()
    try:
        async with asyncio.timeout(JOIN_S):
            welcome = await _exchange(stream, keys, opening, WELCOME)
            if onward:
                await _exchange(stream, keys, keys.seal(ONWARD, welcome.epoch, 0, body=onward), ONWARD)
                stream.is_relayed = True
    except BaseException:
        stream.close()
        raise
    return stream


async def _exchange(stream: Stream, keys: Keys, data: bytes, expected: int) -> Packet:
    reply: asyncio.Future[Packet | None] = asyncio.get_running_loop().create_future()

    def settle(data: memoryview | None = None) -> None:
        if not reply.done():
            reply.set_result(keys.unseal(data) if data else None)

    stream.on_packet = stream.on_end = settle
    stream.send(data)
    packet = await reply
    if not packet or packet.kind != expected or stream.closed:
        raise ConnectionRefusedError
    return packet
