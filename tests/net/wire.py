"""Real links, calls and listeners on a modelled network of packets, in virtual time."""

import asyncio
import functools
import inspect
import random
import socket
from collections import Counter

import pytest

from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net import udp
from tenfold.net.call import Call
from tenfold.net.host import Host
from tenfold.net.link import Link
from tenfold.net.listener import Listener
from tenfold.net.names import Endpoint
from tenfold.net.tcp import CONNECT_S, Stream
from tenfold.net.uplink import Uplink
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import PROTOCOL
from tenfold.protocol.wire.messages import Hashes
from tests.net.parts import Pipe, Queue
from tests.simulation.loop import Loop, Scheduler

COOPERATIVE = Signer(bytes(32))


def wired(*, seeds=(0,), **options):
    """Runs the test with a `Wire`, once for each seed."""

    def decorate(test):
        def run(seed, **arguments):
            scheduler = Scheduler()
            loop = Loop(scheduler, "wire")

            async def main():
                await test(Wire(scheduler, random.Random(seed), **options), **arguments)

            scheduler.run(loop.create_task(main()), 100_000)
            assert scheduler.errors == []

        others = list(inspect.signature(test).parameters.values())[1:]
        run.__signature__ = inspect.Signature(
            [inspect.Parameter("seed", inspect.Parameter.POSITIONAL_OR_KEYWORD), *others]
        )
        return pytest.mark.parametrize("seed", seeds)(run)

    return decorate


class Wire:
    """One household's line, and some servers."""

    def __init__(self, scheduler, rng, servers=1, mbit_s=20, loss=0.0, trips_s=(0.04, 0.04), down_mbit_s=None):
        self.scheduler, self.random, self.loss = scheduler, rng, loss
        self.bytes_s = mbit_s * 1e6 / 8
        self.down_bytes_s = down_mbit_s and down_mbit_s * 1e6 / 8
        self.udp = self.tcp = True
        """Whether each gets through."""
        self.resets_tcp = False
        """A firewall on the machine refuses every dial at once."""
        self.meddle = lambda data, deliver: deliver(data)
        """Sees each datagram, in both directions."""
        self.sent = Counter()
        self.recorded = []
        """Each datagram that was sent to a server, with that server."""
        self.waits_s = []
        """How long each packet queued in the household's router."""
        self.generation = self.sockets = 0
        """Streams and sockets of an earlier one carry nothing, as when the router has forgotten them."""
        self.reports_errors = False
        """Whether such a socket fails aloud, as when the machine has left its network."""
        self._up, self._down = Queue(mbit_s), Queue(mbit_s)
        self.servers = [FakeServer(self, rng.uniform(*trips_s)) for _ in range(servers)]

    def now(self):
        return self.scheduler.now + 1000

    def device(self):
        """Its links, one to each server."""
        host, signer = FakeHost(self), Signer(self.random.randbytes(32))
        identity = Identity(signer, Pass.issue(COOPERATIVE, Role.MEMBER, signer.key))
        return [Link(host, identity, server.entry) for server in self.servers]

    def climb(self, length, *, drops):
        """How long a packet takes to get through the household's uplink, or None if the queue is full."""
        self.sent["bytes"] += length
        self._up.bytes_s, wait_s = self.bytes_s, max(0.0, self._up.free_at - self.now())
        if through_s := self._up.carry(length, self.now(), drops=drops):
            self.waits_s.append(wait_s)
        return through_s

    def descend(self, length, *, drops):
        """The same for the downlink, which has no limit unless one is given."""
        if not self.down_bytes_s:
            return 0.0
        self.sent["bytes down"] += length
        self._down.bytes_s = self.down_bytes_s
        return self._down.carry(length, self.now(), drops=drops)

    def datagram(self, delay_s, data, deliver):
        if self.udp and delay_s is not None and self.random.random() >= self.loss:
            asyncio.get_running_loop().call_later(delay_s, self.meddle, data, deliver)


class FakeServer:
    """It answers a request with as many bytes as that asks for, or refuses it if it asks for none."""

    def __init__(self, wire, trip_s):
        self.wire, self.trip_s = wire, trip_s
        self.signer = Signer(wire.random.randbytes(32))
        self.entry = ServerEntry(self.signer.key, "server:1", 0, "")
        self.served, self.closed = [], 0
        self.work_s = 0.005
        self.up = self.admits = True
        self.listener = None
        self.restart()

    def restart(self):
        if self.listener:
            self.listener.close()
        self.uplink = Uplink(self.wire.now)
        self.listener = Listener(self.signer, self._accept, self.uplink)

    def take(self, data, address, way_back):
        if self.up:
            self.listener.way_back = lambda *_: lambda data: way_back(*udp.apart(data))
            self.listener.on_datagrams([(data, udp.sockaddr(socket.AF_INET, address), b"", 0.0)])

    def _accept(self, channel, hello, binding):
        if not self.admits:
            raise Refusal(Reason.NOT_ADMITTED)
        return _Served(self, channel)


class _Served:
    def __init__(self, server, channel):
        self._server, self._channel = server, channel
        self.protocol = PROTOCOL

    def on_frame(self, number, body):
        self._server.served.append(body)
        reply = messages.encode(reply_to(body))
        asyncio.get_running_loop().call_later(self._server.work_s, self._channel.send, number, reply)

    def on_close(self):
        self._server.closed += 1


def request(rng, length, reply_length=0, kind="Look"):
    return messages.encode([kind]) + reply_length.to_bytes(4) + rng.randbytes(max(length - 10, 12))


def reply_to(body):
    length, seed = int.from_bytes(body[6:10]), body[10:22]
    return Hashes(random.Random(seed).randbytes(length)) if length else messages.Refused("as asked", seed.hex())


class FakeHost(Host):
    def __init__(self, wire):
        self.now, self.wire, self.random = wire.now, wire, wire.random
        self.connect_parts(functools.partial(_Socket, self))
        self.address = f"10.0.0.{wire.random.randrange(256)}"

    def dial(self, entry, caller):
        (server,) = (server for server in self.wire.servers if server.entry.key == entry.key)
        self.wire.sent["sessions"] += 1
        return Call(entry, caller, _Ways(self, server), self.calls)


class _Ways:
    def __init__(self, host, server):
        self._host, self._wire, self._server = host, host.wire, server

    def endpoint(self):
        return Endpoint(socket.AF_INET, (self._server, 1))

    async def stream(self):
        wire, server = self._wire, self._server
        wire.sent["dials"] += 1
        if wire.resets_tcp:
            raise ConnectionRefusedError
        for _ in range(int(CONNECT_S)):
            if wire.tcp and server.up:
                await asyncio.sleep(server.trip_s)
                pipe = _Pipe(wire, server, Stream(), wire.climb)
                pipe.join(_Pipe(wire, server, server.listener.adopt(Stream()), wire.descend))
                return pipe.stream
            await asyncio.sleep(1)
        raise TimeoutError


class _Socket:
    def __init__(self, host, family, on_data, on_error):
        self._host, self._wire, self._on_data, self._on_error = host, host.wire, on_data, on_error
        self.renew()

    def renew(self):
        self._port, self._generation = self._wire.random.randrange(65536), self._wire.sockets

    def sender(self, address):
        return lambda data: [self._send(address[0], packet) for packet in udp.apart(data)]

    def read(self):
        pass

    check = read

    def _send(self, server, packet):
        wire, address = self._wire, (self._host.address, self._port)
        if self._generation != wire.sockets:
            if wire.reports_errors:
                self._on_error(packet)
            return
        wire.sent["datagrams"] += 1
        wire.recorded.append((packet, server))
        climb_s = wire.climb(len(packet), drops=True)
        way_back = functools.partial(self._answer, server, address)
        wire.datagram(
            climb_s and climb_s + server.trip_s / 2, packet, lambda data: server.take(data, address, way_back)
        )

    def close(self):
        self._on_data = self._on_error = lambda data: None

    def _answer(self, server, address, *packets):
        for packet in packets if address[0] == self._host.address else ():
            descent_s = self._wire.descend(len(packet), drops=True)
            delay_s = None if descent_s is None else descent_s + server.trip_s / 2
            self._wire.datagram(delay_s, packet, functools.partial(self._arrive, address[1]))

    def _arrive(self, port, data):
        if port == self._port:
            self._on_data([(data, b"", b"", 0.0)])


class _Pipe(Pipe):
    """It never recovers from an outage."""

    def __init__(self, wire, server, stream, line):
        super().__init__(loop := asyncio.get_running_loop(), loop, stream, (server, 1))
        self._wire, self._server, self._line, self._generation = wire, server, line, wire.generation

    def delay_s(self, length):
        trips = 0.5 + (length and self._wire.random.random() < self._wire.loss)
        return (length and self._line(length, drops=False)) + trips * self._server.trip_s

    def passes(self):
        if not (self._wire.tcp and self._server.up):
            self._generation = None
        return self._generation == self._wire.generation
