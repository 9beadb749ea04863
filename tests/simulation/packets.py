"""A simulated network of datagrams and TCP streams, under the product's own sessions, pacing and relays.

Taps sit inside the servers, between a session and what serves it. So they see a request when it has arrived.
"""

import asyncio
import functools
import socket
from unittest import mock

from tenfold.net import names, tcp, udp
from tenfold.net.host import Host
from tenfold.net.listener import Listener
from tenfold.net.packets import OPENING, SESSION_ID
from tests.history.record import Violation
from tests.net.parts import RETRANSMIT_S, Pipe, Queue
from tests.simulation.network import Network, SimHost
from tests.simulation.taps import through_taps

SYNS_S = (0.0, tcp.ATTEMPT_GAP_S, 1.0, 1.0 + tcp.ATTEMPT_GAP_S, 3.0, 3.0 + tcp.ATTEMPT_GAP_S)
REST_S = 300.0
RECORDED_DATAGRAMS = 40
"""Of each session, from its opening on."""

POOR_PATHS = {
    "blocked": lambda rng, length, outward: 0,
    "blocked inward": lambda rng, length, outward: outward,
    "a hole outward": lambda rng, length, outward: length < 1000 or not outward,
    "a hole inward": lambda rng, length, outward: length < 1000 or outward,
    "lossy": lambda rng, length, outward: rng.random() > 0.3,
    "doubling": lambda rng, length, outward: rng.choice((1, 2, 3)),
}
"""What a machine's router does to datagrams: each gives how many copies of one pass. TCP is left alone."""


async def leaks(world, devices):
    """What devices still hold when they have rested, the servers having lost power so that resting is cheap."""
    for server in world.servers:
        server.kill(power=True)
    await asyncio.sleep(REST_S)
    hosts = [device.host for device in devices if device.up]
    held = {
        "a socket or stream": lambda host: host.sockets or host.calls._streams,
        "a session or its timer": lambda host: host.calls._members or host.calls._timer,
        "room for a reply": lambda host: host.downlink.small._inside or host.downlink.large._inside,
    }
    return [Violation("leak", f"{host.machine} holds {what}") for host in hosts for what in held if held[what](host)]


class PacketNetwork(Network):
    """`loss` is the chance that a packet is lost, and `resets` that a write ends its stream."""

    line = Queue

    def __init__(self, scheduler, rng):
        super().__init__(scheduler, rng)
        self.kernel = scheduler.loops[0]
        self.poor = {}
        """For some machines, one of `POOR_PATHS`."""
        self.recordings = {}
        self.callers = {}
        """The host that began each session."""
        self.hosts = {}
        """By their loops."""
        self.ports = {}
        """The socket that each address was given to."""

    def patches(self):
        return [
            mock.patch.object(
                names, "numeric", lambda address: names.Endpoint(socket.AF_INET, (self.find(address).ip, 1))
            ),
            mock.patch.object(tcp, "connect", lambda *arguments: self._running().connect(*arguments)),
            mock.patch.object(udp, "open_socket", lambda *arguments: _Socket(self._running(), *arguments)),
        ]

    def find(self, address):
        """By its name, or by the number that its peers have seen."""
        ip = address.partition(":")[0]
        return self.machines.get(address) or next(machine for machine in self.machines.values() if machine.ip == ip)

    def _running(self):
        return self.hosts[asyncio.get_running_loop()]

    def host_for(self, machine):
        host = PacketHost(machine)
        self.hosts[host.loop] = host
        return host

    def replay(self, count):
        """Send the first datagrams of some sessions again, from their own addresses."""
        for recording in self.random.sample(list(self.recordings.values()), min(count, len(self.recordings))):
            for address, remote, data in recording:
                self.ports[address].transmit(address, remote, data)

    def passes(self, source, target):
        return source.powered and target.powered and (source, target) not in self.cut

    def delay_s(self, source, target, length, *, drops):
        delay_s = source.latency_s + target.latency_s + self.random.random() * self.jitter_s
        for line in source.uplink, target.downlink:
            if line:
                if (queued_s := line.carry(length, self.scheduler.now, drops=drops)) is None:
                    return None
                delay_s += queued_s
        return delay_s

    def carry(self, source, target, data, loop, deliver):
        """Datagrams that were sent in one call. If all is well, they mostly arrive in one too."""
        if not self.passes(source, target):
            return
        rng, now = self.random, self.scheduler.now
        outward, inward = self.poor.get(source), self.poor.get(target)
        together = not (outward or inward or self.loss) and rng.random() < 0.8
        for packet in (data,) if together else udp.apart(data):
            copies = outward(rng, len(packet), True) if outward else 1
            for _ in range(copies * inward(rng, len(packet), False) if inward else copies):
                delay_s = self.delay_s(source, target, len(packet), drops=True)
                if delay_s is not None and rng.random() >= self.loss:
                    if self.loss and rng.random() < self.loss / 10:
                        delay_s += rng.expovariate(1)
                    loop.post(now + delay_s, deliver, packet, now + delay_s)


class PacketHost(SimHost):
    dial, dial_through = Host.dial, Host.dial_through

    def __init__(self, machine):
        self.listener, self.sockets = None, {}
        self.hears_errors = machine.network.random.random() < 0.7
        """Of closed ports. Only Linux tells, and only if no firewall drops the news."""
        super().__init__(machine)

    def connect_parts(self):
        super().connect_parts(functools.partial(_Socket, self))
        join = self.calls.join

        def noting(session, member):
            self.network.callers[session] = self
            join(session, member)

        self.calls.join = noting

    async def listen(self, address, identity, accept):
        self.listener = Listener(
            identity.signer, functools.partial(_Served, self, accept), self.uplink, own=identity.own
        )
        self.listener.way_back = lambda address, called: self.network.ports[address].way_back(self.machine, address)
        return self

    def close(self):
        listener, self.listener = self.listener, None
        listener.close()

    def on_datagrams(self, address, data, arrived_at):
        if self.listener:
            self.listener.on_datagrams([(data, address, b"", self.scheduler.now - arrived_at)])

    async def connect(self, address, wait_s=tcp.CONNECT_S):
        network, local, remote, began_at = self.network, self.machine, self.network.find(address), self.now()
        trip_s = 2 * (local.latency_s + remote.latency_s)
        for syn_s in (syn_s for syn_s in SYNS_S if syn_s + trip_s < wait_s):
            await asyncio.sleep(began_at + syn_s - self.now())
            both_ways = network.passes(local, remote) and network.passes(remote, local)
            if both_ways and network.random.random() >= 2 * network.loss:
                await asyncio.sleep(trip_s)
                if not (remote.up and remote.host.listener):
                    raise ConnectionRefusedError
                pipe = _Pipe(self, remote, tcp.Stream())
                pipe.join(_Pipe(remote.host, local, remote.host.listener.adopt(tcp.Stream())))
                return pipe.stream
        await asyncio.sleep(began_at + tcp.ATTEMPT_GAP_S + wait_s - self.now())
        raise TimeoutError


class _Socket:
    def __init__(self, host, family, on_data, on_error):
        self._host, self._network, self._on_data, self._on_error = host, host.network, on_data, on_error
        host.sockets[self] = None
        self.renew()

    def renew(self):
        self._address = udp.sockaddr(socket.AF_INET, (self._host.machine.ip, len(self._network.ports)))
        self._network.ports[self._address] = self

    def sender(self, address):
        return functools.partial(self._send, self._network.find(address[0]))

    def transmit(self, address, remote, data):
        network, local, host = self._network, self._host.machine, remote.host
        if host and host.listener:
            network.carry(local, remote, data, host.loop, functools.partial(host.on_datagrams, address))
        elif self._host.hears_errors:
            network.carry(local, remote, data, network.kernel, functools.partial(self._refuse, address, remote))

    def way_back(self, remote, address):
        deliver = functools.partial(self._receive, address)
        return lambda data: self._network.carry(remote, self._host.machine, data, self._host.loop, deliver)

    def read(self):
        pass

    check = read

    def close(self):
        self._address = None
        del self._host.sockets[self]

    def _send(self, remote, data):
        recordings, session = self._network.recordings, data[SESSION_ID]
        if data[0] == OPENING:
            recordings.setdefault(session, [])
        if session in recordings and len(recordings[session]) < RECORDED_DATAGRAMS:
            recordings[session].append((self._address, remote, data))
        self.transmit(self._address, remote, data)

    def _refuse(self, address, remote, data, _):
        fail = functools.partial(self._fail, address)
        self._network.carry(remote, self._host.machine, data[:500], self._host.loop, fail)

    def _receive(self, address, data, _):
        if address == self._address:
            self._on_data([(data, b"", b"", 0.0)])

    def _fail(self, address, data, _):
        if address == self._address:
            self._on_error(data)


class _Pipe(Pipe):
    segment_bytes = 16 << 10

    def __init__(self, host, remote, stream):
        super().__init__(host.network.kernel, host.loop, stream, (remote.ip, 1))
        self._host, self._network, self._remote = host, host.network, remote
        host.ends[self] = host.sockets[self] = None

    def delay_s(self, length):
        network = self._network
        delay_s = network.delay_s(self._host.machine, self._remote, length, drops=False)
        if network.loss and network.random.random() < network.loss:
            delay_s += RETRANSMIT_S * 2 ** int(3 * network.random.random() ** 3)
        return delay_s

    def passes(self):
        return self._network.passes(self._host.machine, self._remote)

    def writelines(self, pieces):
        super().writelines(pieces)
        if self._network.resets and self._network.random.random() < self._network.resets:
            self.abort()

    def end(self):
        super().end()
        del self._host.ends[self], self._host.sockets[self]

    def close(self):
        self.abort()

    def vanish(self):
        self.abort() if self._host.machine.powered else self.end()


class _End:
    """What a tap knows of one end of a session."""

    def __init__(self, host, local, remote, deliver, *, dialed):
        self.local, self.remote, self.dialed, self.asked, self.peer = local, remote, dialed, {}, None
        self._host, self._deliver = host, deliver

    def send(self, number, body):
        network = self._host.network
        if (body := through_taps(network.taps, self, number, body)) is None:
            return
        network.frames += 1
        network.trace.update(body[:256])
        self._deliver(number, body)

    def inject(self, number, body):
        self._host.loop.call_soon(self._deliver, number, body)


class _Served:
    """It is the receiver of a server's session, and the channel of the product's receiver."""

    def __init__(self, host, accept, channel, hello, binding):
        self._host, self._channel, self._numbers = host, channel, set()
        self._receiver = accept(_Tapped(channel, self._reply), hello, binding)
        self.protocol, self.on_onward = self._receiver.protocol, self._receiver.on_onward
        caller = host.network.callers.get(channel.keys.session, host).machine  # A relay's own session asks nothing.
        self._asking = _End(host, caller, host.machine, self._serve, dialed=True)
        self._answering = _End(host, host.machine, caller, channel.send, dialed=False)
        self._asking.peer, self._answering.peer = self._answering, self._asking
        host.ends[self] = None

    def on_frame(self, number, body):
        assert not number or number not in self._numbers, "a request was delivered twice in one session"
        self._numbers.add(number)
        self._asking.send(number, bytes(body))

    def on_close(self):
        del self._host.ends[self]
        self._receiver.on_close()

    def close(self):
        self._host.loop.call_soon(self._channel.close)

    def vanish(self):
        pass

    def _serve(self, number, body):
        if self in self._host.ends:
            self._receiver.on_frame(number, body)

    def _reply(self, number, body):
        if number and self in self._host.ends:
            self._answering.send(number, body)


class _Tapped:
    def __init__(self, channel, send):
        self._channel, self.send = channel, send

    def __getattr__(self, name):
        return getattr(self._channel, name)
