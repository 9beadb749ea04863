"""Real sessions, introducers and relays, on machines behind modelled home routers. In virtual time."""

import asyncio
import contextlib
import functools
import itertools
import socket
from collections import Counter
from unittest import mock

from msgspec.structs import astuple

from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role
from tenfold.net import tcp, udp
from tenfold.net.flows import Flows
from tenfold.net.host import Host
from tenfold.net.introducer import Introducer
from tenfold.net.introductions import KEEP_S
from tenfold.net.link import Link
from tenfold.net.listener import Listener
from tenfold.protocol.membership.addresses import Located
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.features import PROTOCOL
from tenfold.server.serving.relay import Relay
from tests.net.parts import Pipe
from tests.net.wire import COOPERATIVE, reply_to, request, wired
from tests.simulation.loop import Loop

PORT = 7
LEG_S = 0.02
MEMORY_S = 30.0
KINDS = "public", "cone", "restricted", "symmetric"


def routed(**options):
    """Runs the test with an `Internet`."""

    def decorate(test):
        @functools.wraps(test)
        async def run(wire, **arguments):
            internet = Internet(wire)
            with mock.patch.object(tcp, "dial", internet.dial):
                await test(internet, **arguments)

        return wired(**options)(run)

    return decorate


class Internet:
    def __init__(self, wire):
        self.scheduler, self.random, self.now, self.loss = wire.scheduler, wire.random, wire.now, wire.loss
        self.kernel = asyncio.get_running_loop()
        self.machines = {}
        self.sent, self.received = Counter(), Counter()
        """Bytes, by IP address."""
        self._syns = {}

    def carry(self, source, target, data):
        for datagram in udp.apart(data):
            self.sent[source[0]] += len(datagram)
            self.received[target[0]] += len(datagram)
            if (machine := self.machines.get(target[0])) and self.random.random() >= self.loss:
                machine.loop.post(self.scheduler.now + LEG_S, machine.arrive, source, target[1], datagram)

    async def dial(self, endpoint, own_port=0, wait_s=tcp.CONNECT_S):
        """Two SYNs meet if both routers keep their ports."""
        local = next(machine for machine in self.machines.values() if machine.loop is asyncio.get_running_loop())
        remote = self.machines[endpoint.address[0]]
        pipe = _Pipe(local, remote, tcp.Stream())
        async with asyncio.timeout(wait_s):
            if not own_port and remote.kind == "public" and remote.is_up:
                await asyncio.sleep(2 * LEG_S)
                pipe.join(_Pipe(remote, local, remote.listener.adopt(tcp.Stream())))
            elif other := self._syns.pop((remote, local, own_port), None):
                await asyncio.sleep(LEG_S)
                pipe.join(other)
            elif own_port and "symmetric" not in (local.kind, remote.kind):
                self._syns[local, remote, own_port] = pipe
            while not pipe.other:
                await asyncio.sleep(LEG_S)
        return pipe.stream

    async def closed_server(self, kind):
        """With its two introducers."""
        server, introducers = Machine(self, kind).serve(), [Machine(self, "public").serve() for _ in range(2)]

        async def keep():
            return [await server.flows.keep(introducer.entry) for introducer in introducers]

        async def keep_on():
            while await asyncio.sleep(KEEP_S, True):
                await keep()

        outside = str((await server.loop.run(keep()))[0])
        server.loop.create_task(keep_on())
        server.entry = Located(*astuple(server.entry), outside, "", tuple(one.entry for one in introducers))
        return server, introducers


class Machine(Host):
    """`passes` sees each datagram that it sends, and says whether that leaves."""

    def __init__(self, internet, kind):
        self.internet, self.kind, self.now, self.random = internet, kind, internet.now, internet.random
        self.ip = f"198.18.0.{len(internet.machines) + 1}"
        self.loop = Loop(internet.scheduler, self.ip)
        signer = Signer(self.random.randbytes(32))
        self.identity = Identity(signer, Pass.issue(COOPERATIVE, Role.MEMBER, signer.key))
        self.entry = ServerEntry(signer.key, f"{self.ip}:{PORT}", 0, "")
        self.is_up, self.passes, self.served = True, lambda data: True, []
        self.readers, self.ports = {}, itertools.count(1000)
        self._mappings, self._sent_at = {}, {}
        self.connect_parts(functools.partial(_Socket, self))
        internet.machines[self.ip] = self

    def serve(self):
        """Start as a server, or start again."""
        with _running(self.loop):
            self.listener = Listener(self.identity.signer, functools.partial(_Served, self), self.uplink)
        self.listener.way_back = lambda to, _: functools.partial(self.transmit, PORT, udp.endpoint_of(to).address)
        self.readers[PORT] = self.listener.on_datagrams
        self.flows = Flows(
            self.identity.key, lambda: self.identity.signer, self.listener, lambda: int(self.now() * 1e6)
        )
        self.relay = Relay(self, self.identity, self._find)
        self.relay.introducer = Introducer(lambda: self.identity.signer, self.listener, self.uplink, self._find)
        return self

    def _find(self, key):
        return next((one.entry for one in self.internet.machines.values() if one.entry.key == key), None)

    def link(self, server):
        """A function that asks the server something, checks the reply, and returns how long that took."""

        async def ask(length, reply_length):
            body, began_at = request(self.random, length, reply_length), self.now()
            assert await link.ask(body, 120) == reply_to(body)
            return self.now() - began_at

        link = Link(self, self.identity, server.entry)
        return lambda length=100, reply_length=100: self.loop.run(ask(length, reply_length))

    def forget(self):
        """Its router does."""
        self._sent_at.clear()

    def transmit(self, port, target, data):
        if self.kind == "symmetric":
            port = self._mappings.setdefault((port, target), next(self.ports))
        self._sent_at[port, target] = self._sent_at[port, None] = self.now()
        if self.is_up and self.passes(data):
            self.internet.carry((self.ip, port), target, data)

    def arrive(self, source, port, data):
        sent_at = self._sent_at.get((port, None if self.kind == "cone" else source), 0.0)
        port = next((inside for (inside, _), outside in self._mappings.items() if outside == port), port)
        if self.is_up and port in self.readers and (self.kind == "public" or self.now() < sent_at + MEMORY_S):
            self.readers[port]([(data, udp.sockaddr(socket.AF_INET, source), b"", 0.0)])


@contextlib.contextmanager
def _running(loop):
    outer = asyncio.get_running_loop()
    asyncio._set_running_loop(loop)
    yield
    asyncio._set_running_loop(outer)


class _Socket:
    def __init__(self, machine, family, on_data, on_error):
        self._machine, self._on_data, self._port = machine, on_data, None
        self.renew()

    def renew(self):
        self.close()
        self._port = next(self._machine.ports)
        self._machine.readers[self._port] = self._on_data

    def sender(self, address):
        return lambda data: self._machine.transmit(self._port, address, data)

    def read(self):
        pass

    check = read

    def close(self):
        self._machine.readers.pop(self._port, None)


class _Pipe(Pipe):
    segment_bytes = 16 << 10

    def __init__(self, local, remote, stream):
        super().__init__(local.internet.kernel, local.loop, stream, (remote.ip, PORT))
        self._local, self._remote = local, remote

    def delay_s(self, length):
        self._local.internet.sent[self._local.ip] += length
        return LEG_S

    def passes(self):
        return self._local.is_up and self._remote.is_up

    def get_extra_info(self, name):
        return {"peername": (self._remote.ip, PORT), "sockname": (self._local.ip, PORT)}.get(name)


class _Served:
    protocol = PROTOCOL

    def __init__(self, machine, channel, hello, binding):
        self._machine, self._channel = machine, channel

    def on_frame(self, number, body):
        self._machine.served.append(body)
        self._channel.send(number, messages.encode(reply_to(body)))

    def on_onward(self, server_key, stream, joined):
        self._machine.relay.open(b"member", bool, server_key, stream, joined)

    def on_close(self):
        pass
