"""Carrying a device's packets to a server that the device cannot reach.

The relay dials that server as it would for itself, so it sends nothing to an address until a key of the roster has been
proved there. Then it passes packets both ways. They are sealed from end to end, so it cannot read or alter them.
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial

from tenfold.base.tasks import stop
from tenfold.net.channel import KEPT_S
from tenfold.net.host import Host
from tenfold.net.tcp import Stream, ignore
from tenfold.net.ways import proved_stream
from tenfold.protocol.membership.roster import Identity, ServerEntry

MAX_TUNNELS = 256
MAX_MEMBER_TUNNELS = 16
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
_POLL_S = 0.1


class Relay:
    """Every tunnel through this server, and the limits that they share."""

    def __init__(self, host: Host, identity: Identity, find: Callable[[bytes], ServerEntry | None]) -> None:
        self._host = host
        self._identity = identity
        self._find = find
        self._tunnels: dict[asyncio.Task[None], bytes] = {}
        self._paid_until: dict[bytes | None, float] = {}
        """When each member's bytes so far will be within its rate. Under None, everyone's."""

    def open(self, member: bytes, is_revoked: Callable[[], bool], onward: bytes, device: Stream, joined: bytes) -> None:
        """Closes the device's stream if the server is not in the roster, or too many are being relayed."""
        server = self._find(onward)
        full = len(self._tunnels) >= MAX_TUNNELS or Counter(self._tunnels.values())[member] >= MAX_MEMBER_TUNNELS
        if not server or full or self.charge(member, _TUNNEL_COST_BYTES):
            device.close()
            return
        rested_at = self._host.now() - BURST_S
        self._paid_until = {key: at for key, at in self._paid_until.items() if at > rested_at}
        task = asyncio.create_task(self._tunnel(member, is_revoked, server, device, joined))
        self._tunnels[task] = member
        task.add_done_callback(self._tunnels.pop)
        task.add_done_callback(lambda _: device.close())
        device.on_packet, device.on_begun, device.on_end = ignore, ignore, partial(_cancel, task)

    def charge(self, member: bytes, length: int) -> bool:
        """Count some bytes. Whether the member, or everyone together, is now over the rate."""
        now, over = self._host.now(), False
        for key, bytes_s in (member, MEMBER_BYTES_S), (None, BYTES_S):
            self._paid_until[key] = max(self._paid_until.get(key, now - BURST_S), now - BURST_S) + length / bytes_s
            over |= self._paid_until[key] > now
        return over

    async def close(self) -> None:
        await stop(self._tunnels)

    async def _tunnel(
        self, member: bytes, is_revoked: Callable[[], bool], entry: ServerEntry, device: Stream, joined: bytes
    ) -> None:
        """Runs until either stream ends, or both are idle. It stops reading from a side that sends too fast."""
        try:
            server = await proved_stream(entry, self._identity)
        except OSError:
            return
        paused: dict[Stream, Stream] = {}
        carried = asyncio.Event()

        def carry(source: Stream, target: Stream, packet: memoryview) -> None:
            target.send(bytes(packet))
            carried.set()
            if self.charge(member, len(packet) + _PACKET_COST_BYTES) or target.unsent_bytes() > _UNSENT_BYTES:
                source.pause_reading()
                paused[source] = target

        device.on_packet, server.on_packet = partial(carry, device, server), partial(carry, server, device)
        server.on_end = device.close
        device.send(joined)
        try:
            while not is_revoked():
                if not paused:
                    await asyncio.wait_for(carried.wait(), KEPT_S)
                carried.clear()
                await asyncio.sleep(_POLL_S)
                for source, target in list(paused.items()):
                    if not self.charge(member, 0) and target.unsent_bytes() <= _UNSENT_BYTES:
                        del paused[source]
                        source.resume_reading()
        except TimeoutError:
            pass
        finally:
            server.close()


def _cancel(task: asyncio.Task[None]) -> None:
    task.cancel()
