"""A simulated network that behaves as TCP does: frames arrive in order, and loss shows as delay or as a reset."""

import asyncio
import hashlib
import random

from tenfold.net.host import Host
from tenfold.net.tls import PULSE_S
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES
from tests.simulation.loop import Loop

EPOCH_US = 1_800_000_000_000_000
RETRANSMIT_S = 0.2
QUEUE_S = 0.1
"""How much a line's router buffers. TCP holds the rest back, each connection by itself."""
PACKET_OVERHEAD = 1.05
FRAME_OVERHEAD_BYTES = 80


class Line:
    """One direction of a machine's line, which its busy connections share evenly."""

    def __init__(self, mbit_s):
        self._bytes_s = mbit_s * 1e6 / 8
        self._free_at = 0.0
        self._busy_until = {}

    def carry(self, end, size, now):
        """When the last byte of a frame will have passed."""
        busy = self._busy_until = {other: at for other, at in self._busy_until.items() if at > now}
        alone_s = (size + FRAME_OVERHEAD_BYTES) * PACKET_OVERHEAD / self._bytes_s
        self._free_at = max(self._free_at, now) + alone_s
        start = busy.pop(end, now + QUEUE_S)
        busy[end] = done = min(self._free_at, start + alone_s * (len(busy) + 1))
        return done


class Network:
    def __init__(self, scheduler, rng):
        self.scheduler = scheduler
        self.random = rng
        self.machines = {}
        self.jitter_s = 0.0005
        self.loss = 0.0
        """The chance that a frame waits for a retransmission."""
        self.resets = 0.0
        """The chance that a frame breaks its connection instead of arriving."""
        self.taps = []
        """Functions of (sending end, number, body). Each returns the body to send on, or None to swallow it."""
        self.frames = 0
        self.trace = hashlib.sha256()
        self.cut = set()
        self._stalled = []

    def partition(self, sources, targets, *, one_way=False):
        for source in sources:
            for target in targets:
                if source is not target:
                    self.cut |= {(source, target)} if one_way else {(source, target), (target, source)}

    def heal(self):
        self.cut.clear()
        self.retry()

    def join(self, machines):
        """Mend the cuts among these only."""
        self.cut -= {(source, target) for source in machines for target in machines}
        self.retry()

    def retry(self):
        stalled, self._stalled = self._stalled, []
        for end in stalled:
            end.retry(self.random.random() * RETRANSMIT_S)

    def stall(self, end):
        self._stalled.append(end)


class Machine:
    """A computer with an address. It runs one process at a time."""

    def __init__(self, network, name):
        self.network = network
        self.name = name
        self.address = f"{name}:1"
        self.latency_s = 0.0005
        """One way, to the middle of the network."""
        self.downlink = self.uplink = None
        """`Line`s, or None for no limit."""
        self.skew_s = 0.0
        self.powered = True
        self.host = None
        self.sent_bytes = self.received_bytes = 0
        network.machines[self.address] = self

    def __repr__(self):
        return self.name

    @property
    def up(self):
        return self.host is not None

    def set_line(self, down_mbit_s, up_mbit_s):
        self.downlink, self.uplink = Line(down_mbit_s), Line(up_mbit_s)

    def boot(self):
        self.host = SimHost(self)
        if not self.powered:
            self.powered = True
            self.network.retry()

    def kill(self, *, power=False):
        """End the process. After a power cut the machine is silent, so its peers notice nothing."""
        host, self.host = self.host, None
        if host:
            host.loop.kill()
            for end in list(host.ends):
                end.close()
        if power:
            self.powered = False

    def pause(self, *, suspend=False):
        if self.host:
            self.host.loop.pause(suspend=suspend)

    def resume(self):
        if self.host:
            self.host.loop.resume()

    def run(self, coro):
        """Run a coroutine inside this machine's process."""
        return self.host.loop.run(coro)


def settle_at_home(server, rng):
    """Give a server a distance and a line like those of the volunteers that the benchmarks model."""
    (trips_s,) = rng.choices(((0.02, 0.06), (0.08, 0.12), (0.25, 0.25)), (70, 25, 5))
    server.latency_s = rng.uniform(*trips_s) / 2
    server.set_line(*rng.choices(((25, 5), (100, 20), (300, 100)), (20, 50, 30))[0])


class SimHost(Host):
    def __init__(self, machine):
        self.machine = machine
        self.network = machine.network
        self.scheduler = machine.network.scheduler
        self.loop = Loop(self.scheduler, machine.name)
        self.random = random.Random(self.network.random.getrandbits(64))
        self.ends = {}
        self.accept = None
        self._uptime_s = self.random.uniform(1, 1000) - self.scheduler.now

    def now(self):
        return self.scheduler.now + self._uptime_s

    def wall_us(self):
        return max(0, EPOCH_US + int((self.scheduler.now + self.machine.skew_s) * 1e6))

    async def offload(self, function):
        await asyncio.sleep(self.network.random.random() * 0.002)
        return function()

    def dial(self, server, receiver):
        end = End(self, self.network.machines[server.address], receiver)
        end.transmit(end.knock)
        return end

    def dial_through(self, relay, identity, key, receiver):
        """Nothing is relayed, so that a partition cuts a device off."""

    async def listen(self, address, identity, accept):
        self.accept = accept
        return self

    def close(self):
        self.accept = None


class End:
    """One end of a connection: a `Channel`."""

    def __init__(self, host, remote, receiver, peer=None):
        self.host = host
        self.local = host.machine
        self.remote = remote
        self.receiver = receiver
        self.peer = peer
        self.dialed = peer is None
        self.closed = False
        self.arrivals = 0
        self.asked = {}
        """For taps, to match replies with requests."""
        self._network = host.network
        self._deaf = False
        self._early = [] if self.dialed else None
        self._stalled = None
        self._arrives_at = 0.0
        self._max_bytes = MAX_FRAME_BYTES
        host.ends[self] = None

    def send(self, number, body):
        if self.closed:
            return
        if self._early is not None:
            self._early.append((number, body))
            return
        for tap in self._network.taps:
            body = tap(self, number, body)
            if body is None:
                return
        self.inject(number, body)

    def inject(self, number, body):
        """Send past the taps."""
        network = self._network
        if self.closed:
            return
        if network.resets and network.random.random() < network.resets:
            self.close()
            return
        network.frames += 1
        network.trace.update(body[:256])
        self.local.sent_bytes += len(body)
        self.transmit(self.peer.receive, number, body)

    def close(self):
        if self.closed:
            return
        self._shut()
        if self.peer:
            # Closing aborts the connection, so what is still on its way may or may not arrive.
            self.peer._deaf = self._network.random.random() < 0.3
            self.host.scheduler.loops[0].call_soon(self.transmit, self.peer.hang_up)

    def unsent_bytes(self):
        frames = self._early or [args for _, args in self._stalled or () if len(args) == 2]
        return sum(len(body) for _, body in frames)

    def limit_frames(self, max_bytes):
        self._max_bytes = max_bytes

    def transmit(self, callback, *args):
        network, local, remote = self._network, self.local, self.remote
        if self._stalled is None and not (local.powered and remote.powered and (local, remote) not in network.cut):
            self._stalled = []
            network.stall(self)
        if self._stalled is not None:
            self._stalled.append((callback, args))
            return
        chance, now = network.random.random, network.scheduler.now
        time_s = now
        for line in local.uplink, remote.downlink:
            if line:
                time_s = max(time_s, line.carry(self, len(args[1]) if args else 0, now))
        if args and self.dialed:
            self._pulse(now, time_s)
        time_s += local.latency_s + remote.latency_s + chance() * network.jitter_s
        if network.loss and chance() < network.loss:
            time_s += RETRANSMIT_S * 2 ** int(3 * chance() ** 3)
        if time_s > self._arrives_at:
            self._arrives_at = time_s
        (self.peer.host.loop if self.peer else network.scheduler.loops[0]).post(self._arrives_at, callback, *args)

    def _pulse(self, start_s, stop_s):
        """A real server gives signs of life while a long request is arriving."""
        delay_s = self.local.latency_s + self.remote.latency_s
        for pulse in range(1, int((stop_s - start_s) / PULSE_S) + 1):
            self.peer.host.loop.post(start_s + delay_s + pulse * PULSE_S, self.peer._pinged)

    def retry(self, delay_s):
        stalled, self._stalled = self._stalled, None
        self._arrives_at = max(self._arrives_at, self._network.scheduler.now + delay_s)
        for callback, args in stalled:
            self.transmit(callback, *args)

    def knock(self):
        host = self.remote.host
        if self.closed:
            return
        if not self.remote.powered:
            self.transmit(self.knock)
        elif host and host.accept:
            self.peer = End(host, self.local, None, self)
            host.loop.call_soon(self.peer._answer, host.accept)
        else:
            self.host.loop.post(self._network.scheduler.now + self.local.latency_s, self.hang_up)

    def _answer(self, accept):
        self.receiver = accept(self)
        self.transmit(self.peer._establish)

    def _establish(self):
        early, self._early = self._early, None
        for number, body in early:
            self.send(number, body)
        if not self.closed:
            self.receiver.on_open(2 * (self.local.latency_s + self.remote.latency_s))

    def ping(self):
        if not self.closed:
            self.transmit(self.peer._pinged)

    def _pinged(self):
        if not self.closed:
            self.transmit(self.peer._ponged)

    def _ponged(self):
        self.arrivals += 1

    def receive(self, number, body):
        if len(body) > self._max_bytes:
            self.close()
        elif not (self.closed or self._deaf):
            self.local.received_bytes += len(body)
            self.arrivals += 1
            self.receiver.on_frame(number, body)

    def hang_up(self):
        if not self.closed:
            self._shut()

    def _shut(self):
        self.closed = True
        del self.host.ends[self]
        self.host.loop.call_soon(lambda: self.receiver.on_close())
