"""A closed server's end of its flows: keeping them open, and taking the calls that come down them."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable

from tenfold.base.tasks import Tasks
from tenfold.format.crypto import Signer
from tenfold.net import introductions, names, tcp
from tenfold.net.introductions import COUNT_BYTES, Secret
from tenfold.net.listener import Listener
from tenfold.net.names import Endpoint
from tenfold.net.packets import CALL_BACK, CALLED_BACK, CALLER, KEPT
from tenfold.protocol.membership.roster import ServerEntry

MAX_CALL_BACKS = 64
_WAITS_S = 0.5, 0.5, 1.0, 2.0
"""For an introducer's answer, after each try."""


class _Flow:
    def __init__(self, key: bytes, secret: Secret, endpoint: Endpoint) -> None:
        self.key, self.secret, self.endpoint = key, secret, endpoint
        self.asked: dict[int, asyncio.Future[Endpoint]] = {}
        """By their counts, the tries that await an answer."""
        self.tokens: deque[bytes] = deque(maxlen=4 * MAX_CALL_BACKS)
        """Each is called back once, however often it comes."""


class Flows:
    def __init__(
        self, key: bytes, signer: Callable[[], Signer], listener: Listener, wall_us: Callable[[], int]
    ) -> None:
        self._key, self._signer, self._listener, self._wall_us = key, signer, listener, wall_us
        self._flows: dict[bytes, dict[bytes, _Flow]] = {}
        """By the introducer's address, and then its key: a liar may give another's address as its own."""
        self._count = 0
        self._calling = Tasks[bytes]()
        listener.takers.append(self._take)
        listener.when_closed(self._calling.cancel)

    async def keep(self, introducer: ServerEntry) -> Endpoint | None:
        """Open a flow, or keep it open. Returns where the introducer sees this server's port, if it answers."""
        try:
            reachable = [one for one in await names.resolve(introducer.address) if self._listener.sockaddr(one)]
            endpoint = min(reachable)  # IPv4 if there is any, since all members have that.
            secret = Secret.of(signer := self._signer(), signer.key, introducer.signing_key)
        except (OSError, ValueError):
            return None
        address = self._listener.sockaddr(endpoint)
        flow = self._flow(_Flow(introducer.key, secret, endpoint), address)
        flow.secret = secret
        answer: asyncio.Future[Endpoint] = asyncio.get_running_loop().create_future()
        try:
            for wait_s in _WAITS_S:
                self._count = max(self._count + 1, self._wall_us())
                flow.asked[self._count] = answer
                self._listener.way_back(address, b"")(introductions.keep(secret, self._key, self._count))
                await asyncio.wait([answer], timeout=wait_s)
                if answer.done():
                    return answer.result()
        finally:
            flow.asked = {count: other for count, other in flow.asked.items() if other is not answer}
        return None

    def _flow(self, new: _Flow, address: bytes) -> _Flow:
        """Each introducer has one, at its latest address."""
        for former in [former for former, flows in self._flows.items() if former != address and new.key in flows]:
            del self._flows[former][new.key]
            if not self._flows[former]:
                del self._flows[former]
                self._listener.introducers.discard(former)
        return self._flows.setdefault(address, {}).setdefault(new.key, new)

    def _take(self, data: bytes, address: bytes, called: bytes) -> bool:
        if data[0] not in (KEPT, CALLER, CALL_BACK):
            return False
        for flow in self._flows.get(address, {}).values():
            if body := flow.secret.unseal(data):
                with contextlib.suppress(ValueError):
                    self._obey(flow, data[0], body, address, called)
        return True

    def _obey(self, flow: _Flow, kind: int, body: bytes, address: bytes, called: bytes) -> None:
        if kind == KEPT:
            if (answer := flow.asked.get(int.from_bytes(body[:COUNT_BYTES]))) and not answer.done():
                answer.set_result(introductions.parse_place(body[COUNT_BYTES:]))
                self._listener.introducers.add(address)
        elif address not in self._listener.introducers:
            return
        elif kind == CALLER:
            self._listener.on_introduction(*introductions.parse_caller(body), address, called)
        elif body not in flow.tokens and len(self._calling) < MAX_CALL_BACKS:
            flow.tokens.append(body)
            self._calling.start(body, self._call_back(flow.endpoint, body))

    async def _call_back(self, endpoint: Endpoint, token: bytes) -> None:
        tcp.shorten_segments()  # Only the caller would notice a stall, and it has no say in this leg.
        with contextlib.suppress(OSError):
            stream = self._listener.adopt(await tcp.dial(endpoint))
            stream.is_relayed = True
            stream.send(bytes([CALLED_BACK]) + token)
