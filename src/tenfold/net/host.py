"""Everything ambient: clocks, randomness, threads and the network. A simulation substitutes its own `Host`."""

import random
import time
import weakref
from collections.abc import Callable
from typing import Protocol, TypeVar

from tenfold.base import system
from tenfold.base.threads import Threads
from tenfold.net import tls
from tenfold.net.bulk import Traffic
from tenfold.net.channel import Caller, Channel
from tenfold.protocol.membership.roster import Identity, ServerEntry

_THREADS = 8
_KEPT_BLOCK_BYTES = 6 << 20
"""Once a block this large is freed, glibc reuses smaller ones. Else it would map, fault in and unmap each one."""

T = TypeVar("T")


class Listener(Protocol):
    def close(self) -> None: ...


class Host:
    now = staticmethod(system.now)
    """Seconds on a clock that never steps and that counts through suspension."""

    def __init__(self) -> None:
        self.random: random.Random = random.SystemRandom()
        self._threads = Threads(_THREADS)
        self._traffic = Traffic()
        bytes(_KEPT_BLOCK_BYTES)
        weakref.finalize(self, self._threads.close, wait=False)

    def wall_us(self) -> int:
        """The time of day. Only a hint: no promise depends on it."""
        return time.time_ns() // 1000

    async def offload(self, function: Callable[[], T]) -> T:
        """Run something slow off the event loop."""
        return await self._threads.run(function)

    def dial(self, server: ServerEntry, receiver: Caller) -> Channel:
        """Start connecting."""
        return tls.dial(server, receiver, self._traffic)

    def dial_through(self, relay: ServerEntry, identity: Identity, key: bytes, receiver: Caller) -> Channel | None:
        """Start connecting to the server with this key by way of another. None where the network has no relays."""
        return tls.dial_through(relay, identity, key, receiver, self._traffic)

    async def listen(self, address: str, identity: Identity, accept: tls.Accept) -> Listener:
        return await tls.listen(address, identity, accept)
