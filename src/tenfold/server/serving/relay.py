"""Carrying a caller's stream to a server that the caller cannot reach.

The relay dials that server as it would for itself, so it sends nothing to an address until a key of the roster has been
proved there. A closed server that it introduces dials back instead. Then it passes packets both ways. They are sealed
from end to end, so it cannot read or alter them. They count against its volunteer's `bandwidth`.
"""

import asyncio
import contextlib
from collections import Counter, deque
from collections.abc import Callable
from functools import partial

from tenfold.base.tasks import stop, until_one_ends
from tenfold.net.channel import KEPT_S
from tenfold.net.host import Host
from tenfold.net.introducer import Introducer
from tenfold.net.tcp import Stream, ignore
from tenfold.net.ways import proved_stream, through_introducers
from tenfold.protocol.membership.addresses import introducers_of
from tenfold.protocol.membership.roster import Identity, ServerEntry

MAX_TUNNELS = 256
MAX_MEMBER_TUNNELS = 64
"""A device that reaches only this server needs one for each of up to 20 councillors."""
CROWDED_MEMBER_TUNNELS = 16
"""While over half of all are in use."""
BYTES_S = 500_000
MEMBER_BYTES_S = 250_000
"""Both directions count, because both leave by the relay's uplink."""
BURST_S = 16.0
"""Allowance that was not used is kept for this long."""
_PACKET_COST_BYTES = 60
"""The headers of TCP and IP."""
_TUNNEL_COST_BYTES = 25_000
"""Each takes up a session at the other server."""
_UNSENT_BYTES = 256 << 10
_ECHO_BYTES = 256
_MOST_BOOKED_S = 2.0
"""How far ahead the volunteer's cap is booked. Within that an echo does not wait, or its stream would seem dead."""
_POLL_S = 0.1
_WATCH_S = 1.0


class Relay:
    """Every tunnel through this server, and the limits that they share."""

    def __init__(self, host: Host, identity: Identity, find: Callable[[bytes], ServerEntry | None]) -> None:
        self.introducer: Introducer | None = None
        self._host = host
        self._identity = identity
        self._find = find
        self._tunnels: dict[asyncio.Task[None], bytes] = {}
        self._paid_until: dict[bytes | None, float] = {}
        """When each member's bytes so far will be within its rate. Under None, everyone's."""

    def open(self, member: bytes, is_revoked: Callable[[], bool], onward: bytes, device: Stream, joined: bytes) -> None:
        """Closes the device's stream if the server is not in the roster, or too many are being relayed."""
        server = None if self.introducer and self.introducer.is_mute(onward) else self._find(onward)
        most = CROWDED_MEMBER_TUNNELS if 2 * len(self._tunnels) >= MAX_TUNNELS else MAX_MEMBER_TUNNELS
        full = len(self._tunnels) >= MAX_TUNNELS or Counter(self._tunnels.values())[member] >= most
        if not server or full or self.charge(member, _TUNNEL_COST_BYTES, grace_s=_MOST_BOOKED_S):
            device.close()
            return
        rested_at = self._host.now() - BURST_S
        self._paid_until = {key: at for key, at in self._paid_until.items() if at > rested_at}
        task = asyncio.create_task(self._tunnel(member, is_revoked, server, device, joined))
        self._tunnels[task] = member
        task.add_done_callback(self._tunnels.pop)
        task.add_done_callback(lambda _: device.close())
        device.on_packet, device.on_begun, device.on_end = ignore, ignore, partial(_cancel, task)

    def charge(self, member: bytes, length: int, grace_s: float = 0.0) -> bool:
        """Count some bytes, unless too many are owed already. Whether the member, or everyone, is over the rate."""
        now, rates = self._host.now(), {member: MEMBER_BYTES_S, None: BYTES_S}
        paid_until = {key: max(self._paid_until.get(key, now - BURST_S), now - BURST_S) for key in rates}
        if max(paid_until.values()) <= now + grace_s:
            self._paid_until |= (paid_until := {key: at + length / rates[key] for key, at in paid_until.items()})
        return max(paid_until.values()) > now + grace_s

    async def close(self) -> None:
        await stop(self._tunnels)

    async def _reach(self, caller: bytes, server: ServerEntry) -> Stream:
        """Raises OSError. Only a member's stream goes on through a second relay, so none goes round in a circle."""
        if self.introducer and self.introducer.introduces(server.key):
            return await self.introducer.call_back(server.key)
        others = [one for one in introducers_of(server) if one.key != self._identity.key]
        if others and not self._find(caller):
            others = self._host.random.sample(others, len(others))
            return await through_introducers(others, self._identity, server.key, self._host.calls)
        if introducers_of(server):
            raise ConnectionRefusedError
        return await proved_stream(server, self._identity)

    async def _tunnel(
        self, member: bytes, is_revoked: Callable[[], bool], entry: ServerEntry, device: Stream, joined: bytes
    ) -> None:
        """Runs until either stream ends, or both are idle."""

        async def watch() -> None:
            while not is_revoked():
                async with asyncio.timeout(KEPT_S):
                    await carried.wait()
                carried.clear()
                await asyncio.sleep(_WATCH_S)

        carried = asyncio.Event()
        with contextlib.suppress(OSError), contextlib.closing(await self._reach(member, entry)) as server:
            if not server.closed:
                forth, back, server.on_end = _Inlet(device), _Inlet(server), device.close
                device.send(joined)
                carry = partial(self._carry, member, carried)
                await until_one_ends(carry(forth, server), carry(back, device), watch())

    async def _carry(self, member: bytes, carried: asyncio.Event, source: "_Inlet", target: Stream) -> None:
        uplink = self._host.uplink
        while True:
            packet = await source.take()
            while (
                self.charge(member, 0, _MOST_BOOKED_S * (len(packet) <= _ECHO_BYTES))
                or uplink.relay_wait_s() > _MOST_BOOKED_S
                or target.unsent_bytes() > _UNSENT_BYTES
            ):
                await asyncio.sleep(_POLL_S * self._host.random.random())  # So that no tunnel is always first.
            wait_s, length = uplink.relay_wait_s(), len(packet) + _PACKET_COST_BYTES
            self.charge(member, length, _MOST_BOOKED_S)
            uplink.note_relayed(length)
            if wait_s and len(packet) > _ECHO_BYTES:
                await asyncio.sleep(wait_s)
            target.send(packet)
            carried.set()


class _Inlet:
    """The packets that have come on a stream. It is not read while too many wait."""

    def __init__(self, stream: Stream) -> None:
        self._stream, stream.on_packet = stream, self._put
        self._packets: deque[bytes] = deque()
        self._held_bytes = 0
        self._has_any = asyncio.Event()

    async def take(self) -> bytes:
        if not self._packets:
            self._has_any.clear()
            self._stream.resume_reading()
            await self._has_any.wait()
        self._held_bytes -= len(self._packets[0]) + _PACKET_COST_BYTES
        return self._packets.popleft()

    def _put(self, packet: memoryview) -> None:
        self._packets.append(bytes(packet))
        self._held_bytes += len(packet) + _PACKET_COST_BYTES
        self._has_any.set()
        if self._held_bytes > _UNSENT_BYTES // 4:
            self._stream.pause_reading()


def _cancel(task: asyncio.Task[None]) -> None:
    task.cancel()
