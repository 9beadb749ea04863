"""What the repair tests ask of a simulated grid."""

import asyncio
from collections import Counter

from tenfold.client.api import health
from tenfold.format.deed import Role
from tenfold.protocol.file import recovery
from tenfold.protocol.wire.messages import Records
from tenfold.server.audit import auditor
from tenfold.server.limits.overload import urgency_of
from tenfold.store.arm import Urgency
from tests.history.convergence import eventually
from tests.simulation.taps import decode, kind_of

KIB = 1 << 10
MIB = 1 << 20


def budget(size):
    return 1.1 * size + 16 * KIB


async def offers(world, file, version=None):
    """Each (server, share number) with a complete copy of a version, or else of the newest that any server has."""
    states = await world.states(file.cap.index)
    copies = [(server, copy) for server, state in states.items() for copy in state.copies]
    version = version or max((copy.header.version for _, copy in copies), default=None)
    return [(server, copy.share) for server, copy in copies if copy.header.version == version and not copy.missing]


async def restored(world, *files, shares=10, limit_s=20):
    """Wait until that many servers each have a different share of each file's newest version."""

    async def complaint():
        counts = [len(recovery.placed(await offers(world, file))) for file in files]
        return None if set(counts) == {shares} else f"files by shares: {Counter(counts)}"

    assert await eventually(complaint, limit_s) is None


async def head(server, file):
    return (await server.state(file.cap.index)).head


def check(world, file):
    device = world.device()
    return device.run(health.check(device.grid.peers, file.cap.verify_cap().index))


def repair(world, file):
    device = world.device()
    return device.run(health.repair(device.grid.peers, file.cap.verify_cap().index))


async def record(server, file, chunk):
    state = await server.state(file.cap.index)
    copy = state.copies[-1]
    return await server.run(server.server.store.read(file.cap.index, copy.header.id, copy.share, chunk, 1))


async def rot(world, server, inside):
    """Damage a stopped server's disk, so that no cache hides it."""
    await asyncio.sleep(15)  # Long enough for the store to move the bytes from its log to where they stay.
    server.kill()
    server.rot(inside)
    server.start()
    await world.until(lambda: server.server and server.server.membership.ready)


class Traffic:
    """Counts what servers send each other for `audits`, or else for everything but those.

    In that case what passes for an audit still counts, if it is larger or more frequent than audits are.
    """

    def __init__(self, world, *, audits=False):
        self._counts_audits, self._audits = audits, set()
        self._began_at, self._excused = asyncio.get_running_loop().time(), Counter()
        self.messages = Counter()
        self.received_bytes = Counter()
        """By server, heartbeats aside."""
        self.records_in = Counter()
        self.records_out = Counter()
        self._servers = world.servers
        self._network = world.network
        world.network.taps.append(self)

    def _is_audit(self, source, request):
        is_marked = urgency_of(request, Role.SERVER) is Urgency.AUDIT
        if self._counts_audits or not is_marked:
            return is_marked
        self._excused[asked := (source, type(request))] += 1
        turns = 1 + (asyncio.get_running_loop().time() - self._began_at) // auditor.GAP_S
        # Each audit covers the current version and an earlier one.
        return self._excused[asked] <= 2 * turns and getattr(request, "count", 0) <= auditor.CHUNKS

    def __call__(self, end, number, body):
        if number and end.local in self._servers and end.remote in self._servers:
            kind = kind_of(body)
            if kind in ("Pin", "Fetch") and self._is_audit(end.local, decode(end, body)):
                self._audits |= {(end, number), (end.peer, number)}
            if ((end, number) in self._audits) != self._counts_audits:
                return body
            self.messages[kind] += 1
            self.received_bytes[end.remote] += len(body) * (kind != "Beat")
            if kind == Records.__name__:
                size = len(decode(end, body).records)
                self.records_in[end.remote] += size
                self.records_out[end.local] += size
        return body

    def stop(self):
        self._network.taps.remove(self)
