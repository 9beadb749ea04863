"""Asking a server for the lists of many files in one request, while a backlog is worked through."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.net.link import OnReply
from tenfold.peers.peers import Peers
from tenfold.protocol.wire.history_messages import (
    MAX_BATCH_FILES,
    MAX_LISTED,
    GetKept,
    GetKeptOfFiles,
    KeptOfFiles,
    KeptVersions,
)
from tenfold.protocol.wire.message import Message
from tenfold.server.serving.connection import Connection

_LINGER_S = 0.02
"""Files that are started together ask within about this time."""


def _question(index: bytes) -> GetKept:
    return GetKept(index, with_held=True)


class Batches:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._waiting: dict[bytes, list[tuple[bytes, OnReply]]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def ask(self, key: bytes, index: bytes, on_reply: OnReply) -> None:
        """`on_reply` is called once, with what a GetKept would have brought."""
        self._waiting.setdefault(key, []).append((index, on_reply))
        self._timer = self._timer or asyncio.get_running_loop().call_later(_LINGER_S, self._send)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _send(self) -> None:
        waiting, self._waiting, self._timer = self._waiting, {}, None
        for key, asked in waiting.items():
            for at in range(0, len(asked), MAX_BATCH_FILES):
                some = asked[at : at + MAX_BATCH_FILES]
                request = GetKeptOfFiles([index for index, _ in some])
                self._peers.link(key).send(request, partial(self._take, key, some))

    def _take(self, key: bytes, asked: list[tuple[bytes, OnReply]], reply: Message | None) -> None:
        if not (isinstance(reply, KeptOfFiles) and len(reply.lists) == len(asked)):
            reply = None
        for at, (index, on_reply) in enumerate(asked):
            if reply and not reply.lists[at]:
                self._peers.link(key).send(_question(index), on_reply)
            else:
                on_reply(reply and reply.lists[at])


async def answer(
    list_versions: Callable[[Connection, GetKept], Awaitable[KeptVersions]], peer: Connection, request: GetKeptOfFiles
) -> KeptOfFiles:
    """The reply is no longer than that for one file can be."""

    async def short_list(index: bytes) -> KeptVersions | None:
        with suppress(Refusal):
            reply = await list_versions(peer, _question(index))
            if max(map(len, (reply.versions, reply.arrivals, reply.current))) * len(request.files) <= MAX_LISTED:
                return reply
        return None

    if peer.admission.role != Role.SERVER:
        raise Refusal(Reason.NOT_ADMITTED, "only a server may ask that")
    return KeptOfFiles(await asyncio.gather(*map(short_list, request.files)))
