"""An open server's part in calls to closed ones: it passes datagrams between a caller and a closed server's flow.

It can read none of them, and sends nothing that is longer than what came. It serves only servers of the roster that
have asked it to. Anyone can put another's address on a datagram, so until a caller has shown the cookie that was sent
to its address, it gets back no more than it has sent. `model/introductions.py` shows why each rule is needed.

What is over the rate is dropped, as a busy router would drop it. The caller then goes over to a stream.
"""

import asyncio
import contextlib
import math
import os
from collections import OrderedDict
from collections.abc import Callable

from tenfold.format.crypto import Signer
from tenfold.net import introductions, udp
from tenfold.net.cap import Cap
from tenfold.net.channel import KEPT_S
from tenfold.net.introductions import COUNT_BYTES, KEEP_S, TOKEN_BYTES, Secret
from tenfold.net.listener import Listener
from tenfold.net.packets import CALL_BACK, ID_BYTES, INTRODUCE, KEEP, KEPT, PROOF, SESSION_ID, WELCOME
from tenfold.net.tcp import CONNECT_S, Stream
from tenfold.net.uplink import Uplink
from tenfold.protocol.membership.roster import ServerEntry

BYTES_S = 500_000
"""In all, unless the volunteer's `bandwidth` is less. One host gets half."""
MAX_PASSAGES = 8192
"""Of each kind: strangers', and those of callers who have shown their cookie and been welcomed."""
_BURST_S = 2.0
"""Strangers get half, so that a flood of them leaves something for the others."""
_FLOW_S = 2 * KEEP_S
_REPEAT_S = 0.3
_IP_BYTES = 28


class _Flow:
    def __init__(self, secret: Secret) -> None:
        self.secret = secret
        self.address = b""
        self.send: udp.Send = len
        self.count = 0
        self.until = -math.inf
        self.is_mute = False
        """It did not call back when asked, and has said nothing since."""


class _Passage:
    """One session's way through."""

    def __init__(self, flow: _Flow, address: bytes, send: udp.Send, now: float) -> None:
        self.flow, self.address, self.send, self.used_at = flow, address, send, now
        self.host = udp.host_of(address)
        self.cookie = os.urandom(ID_BYTES)
        self.allowed_bytes = 0.0
        self.is_welcomed = False


class Introducer:
    """`serves` finds a server by its key, if this one may introduce it."""

    def __init__(
        self,
        signer: Callable[[], Signer],
        listener: Listener,
        uplink: Uplink,
        serves: Callable[[bytes], ServerEntry | None],
    ) -> None:
        self._signer, self._listener, self._uplink, self._serves = signer, listener, uplink, serves
        self._flows: dict[bytes, _Flow] = {}
        self._strangers: OrderedDict[bytes, _Passage] = OrderedDict()
        self._admitted: OrderedDict[bytes, _Passage] = OrderedDict()
        self._cap = Cap(min(BYTES_S, uplink.limit_bytes_s))
        self._host_caps: OrderedDict[str, Cap] = OrderedDict()
        listener.takers.append(self._take)

    def introduces(self, key: bytes) -> bool:
        flow = self._flows.get(key)
        return flow is not None and self._uplink.now() < flow.until and self._serves(key) is not None

    def is_mute(self, key: bytes) -> bool:
        return self.introduces(key) and self._flows[key].is_mute

    async def call_back(self, key: bytes) -> Stream:
        """A stream that this closed server has dialled, and on which it awaits an opening. Raises OSError."""
        flow, token = self._flows[key], os.urandom(TOKEN_BYTES)
        with self._listener.expecting(token) as arrival:
            for _ in range(round(CONNECT_S / _REPEAT_S)):
                flow.send(flow.secret.seal(CALL_BACK, token))
                await asyncio.wait([arrival], timeout=_REPEAT_S)
                if arrival.done():
                    return arrival.result()
        flow.is_mute = True
        raise TimeoutError

    def _take(self, data: bytes, address: bytes, called: bytes) -> bool:
        now, session = self._uplink.now(), data[SESSION_ID]
        if data[0] == KEEP:
            with contextlib.suppress(ValueError):
                self._keep(data, address, called, now)
            return True
        passage = self._admitted.get(session) or self._strangers.get(session)
        if passage and now > passage.used_at + KEPT_S:
            passage = None
        if data[0] == INTRODUCE:
            return self._introduce(passage, data, address, called, now)
        if passage and address == passage.address:
            self._forth(passage, data, now)
        elif passage and address == passage.flow.address:
            self._back(passage, data, now)
        else:
            return False
        self._note_use(session, passage, now)
        return True

    def _keep(self, data: bytes, address: bytes, called: bytes, now: float) -> None:
        """A copy of an old one must not lead the flow elsewhere, so the count has to rise while the flow lasts."""
        if not (server := self._serves(key := introductions.keeper_of(data))):
            return
        secret = Secret.of(signer := self._signer(), server.signing_key, signer.key)
        if not (flow := self._flows.get(key)) or flow.secret != secret:
            flow = self._flows[key] = _Flow(secret)
        body = flow.secret.unseal(data)
        if body and ((count := int.from_bytes(body[-COUNT_BYTES:])) > flow.count or now > flow.until):
            flow.address, flow.send = address, self._listener.way_back(address, called)
            flow.count, flow.until, flow.is_mute = count, now + _FLOW_S, False
            flow.send(flow.secret.seal(KEPT, body[-COUNT_BYTES:] + introductions.pack_place(udp.endpoint_of(address))))

    def _introduce(self, passage: _Passage | None, data: bytes, address: bytes, called: bytes, now: float) -> bool:
        if not self.introduces(key := introductions.wanted_by(data)):
            return False
        flow, send = self._flows[key], self._listener.way_back(address, called)
        passage = passage or _Passage(flow, address, send, now)
        if (passage.flow, passage.host) != (flow, udp.host_of(address)):
            return False
        onward = introductions.caller(flow.secret, data, udp.endpoint_of(address))
        if len(onward) > len(data):
            return False
        passage.address, passage.send = address, send
        passage.allowed_bytes += len(data)
        self._note_use(data[SESSION_ID], passage, now)
        self._ask_proof(passage, data)
        if self._may_pass(passage, onward, now):
            flow.send(onward)
        return True

    def _forth(self, passage: _Passage, data: bytes, now: float) -> None:
        if data[0] == PROOF:
            passage.allowed_bytes += math.inf if data[SESSION_ID.stop :] == passage.cookie else 0
        elif self._may_pass(passage, data, now):
            passage.allowed_bytes += len(data)
            passage.flow.send(data)

    def _back(self, passage: _Passage, data: bytes, now: float) -> None:
        passage.is_welcomed |= data[0] == WELCOME
        passage.flow.is_mute = False
        if len(data) > passage.allowed_bytes:
            self._ask_proof(passage, data)
        elif self._may_pass(passage, data, now):
            passage.allowed_bytes -= len(data)
            passage.send(data)

    def _ask_proof(self, passage: _Passage, cause: bytes) -> None:
        asking = bytes([PROOF]) + cause[SESSION_ID] + passage.cookie
        if len(asking) <= passage.allowed_bytes < math.inf:
            passage.allowed_bytes -= len(asking)
            passage.send(asking)

    def _may_pass(self, passage: _Passage, data: bytes, now: float) -> bool:
        caps, burst_s = [self._cap], _BURST_S / 2
        if _is_admitted(passage):
            own = self._host_caps.setdefault(passage.host, Cap(self._cap.bytes_s / 2))
            self._host_caps.move_to_end(passage.host)
            if len(self._host_caps) > MAX_PASSAGES:
                self._host_caps.popitem(last=False)
            caps, burst_s = [self._cap, own], _BURST_S
        if any(cap.free_at > now + burst_s for cap in caps):
            return False
        for cap in caps:
            cap.charge(len(data) + _IP_BYTES, now)
        self._uplink.note_relayed(len(data) + _IP_BYTES)
        return True

    def _note_use(self, session: bytes, passage: _Passage, now: float) -> None:
        self._strangers.pop(session, None)
        self._admitted.pop(session, None)
        table = self._admitted if _is_admitted(passage) else self._strangers
        table[session], passage.used_at = passage, now
        while len(table) > MAX_PASSAGES or next(iter(table.values())).used_at < now - KEPT_S:
            table.popitem(last=False)


def _is_admitted(passage: _Passage) -> bool:
    return passage.is_welcomed and passage.allowed_bytes == math.inf
