"""Everything ambient: clocks, randomness, threads and the network. A simulation substitutes its own `Host`."""

import random
import time
import weakref
from collections.abc import Callable
from typing import Protocol, TypeVar

from tenfold.base import system
from tenfold.base.threads import Threads
from tenfold.net import listener, udp
from tenfold.net.budget import Budget
from tenfold.net.call import Call
from tenfold.net.calls import Calls
from tenfold.net.channel import Accept, Caller, Channel
from tenfold.net.downlink import Downlink
from tenfold.net.introduced import IntroducedCall
from tenfold.net.uplink import Uplink
from tenfold.net.ways import Direct, Relayed
from tenfold.protocol.membership.addresses import Located
from tenfold.protocol.membership.roster import Identity, ServerEntry

_THREADS = 8
_KEPT_BLOCK_BYTES = 24 << 20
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
        self.connect_parts()
        bytes(_KEPT_BLOCK_BYTES)
        weakref.finalize(self, self._threads.close, wait=False)

    def connect_parts(self, open_socket: type[udp.Socket] = udp.open_socket) -> None:
        """Make what depends on the clock and on randomness."""
        self.budget = Budget(self.now)
        self.uplink = Uplink(self.now)
        self.calls = Calls(self.uplink, self.budget, self.random, open_socket)
        self.downlink, self.lag = Downlink(self.now, self.calls.lag), self.calls.lag

    def wall_us(self) -> int:
        """The time of day. Only a hint: no promise depends on it."""
        return time.time_ns() // 1000

    async def offload(self, function: Callable[[], T]) -> T:
        """Run something slow off the event loop."""
        return await self._threads.run(function)

    def dial(self, server: ServerEntry, caller: Caller) -> Channel:
        """Begin a session. Requests may be sent at once."""
        if isinstance(server, Located) and server.introducers:
            return IntroducedCall(server, caller, self.calls)
        return Call(server, caller, Direct(server, caller.known, self.calls), self.calls)

    def dial_through(self, relay: ServerEntry, server: ServerEntry, caller: Caller) -> Channel | None:
        """The same by way of another server. None where the network has no relays."""
        return Call(server, caller, Relayed(relay, caller.identity, server.key), self.calls)

    async def listen(self, address: str, identity: Identity, accept: Accept) -> Listener:
        listening = listener.Listener(identity.signer, accept, self.uplink, own=identity.own)
        await listening.listen(address)
        return listening
