"""Asking several fellow holders for the same things, while downloading each different answer only once."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Hashable, Mapping
from typing import TypeVar

from tenfold.peers.contacts import Contacts
from tenfold.protocol.wire.compare_messages import Digests, Heads, States
from tenfold.protocol.wire.message import Message

R = TypeVar("R", Digests, Heads, States)
K = TypeVar("K", bound=Hashable)
V = TypeVar("V")

TIMEOUT_S = 15.0
SILENT_S = 2.0
"""How long a source that has stopped answering holds up work that can do without it."""


class Sources:
    """A source that fails once is left out from then on. So each that remains has answered everything, in one run."""

    def __init__(
        self, contacts: Contacts, boots: Mapping[bytes, int | None], suffice: Callable[[Collection[bytes]], bool]
    ) -> None:
        """`boots` has the run of each source from which the answers must come, or None if any will do."""
        self.remaining = dict(boots)
        self._contacts = contacts
        self._suffice = suffice
        self._waiting = dict.fromkeys(boots, 0)
        self._took_s = {key: contacts.link(key).round_trip_s for key in boots}
        self._heard_at = dict.fromkeys(boots, contacts.host.now())

    def drop(self, key: bytes) -> None:
        self.remaining.pop(key, None)

    def can_spare(self, keys: Collection[bytes]) -> bool:
        return self._suffice([key for key in self.remaining if key not in keys])

    async def ask(self, key: bytes, request: Message, kind: type[R], reply_bytes: int = 0) -> R | None:
        """A long reply must be announced by its `reply_bytes`, so that it comes on a stream."""
        now = self._contacts.host.now
        if key not in self.remaining:
            return None
        started_at = now()
        future: asyncio.Future[Message | None] = asyncio.get_running_loop().create_future()
        link = self._contacts.link(key)
        asked = link.send(request, future.set_result, reply_bytes=reply_bytes)
        self._waiting[key] += 1
        ahead = self._waiting[key]
        try:
            while not future.done() and key in self.remaining:
                await asyncio.wait([future], timeout=SILENT_S / 4)
                owed_at = max(started_at, link.owed_since(asked))  # It may wait here first, behind repair's requests.
                silent_s = now() - max(owed_at, self._heard_at[key]) - (grace_s := self._contacts.grace_s)
                if now() - owed_at > TIMEOUT_S + grace_s or (silent_s > SILENT_S and self.can_spare([key])):
                    break
        finally:
            self._waiting[key] -= 1
        reply = future.result() if future.done() else None
        # The lowest bit says that it is in debt. One that has since caught up has only learnt more.
        if not isinstance(reply, kind) or self.remaining.get(key) not in (None, reply.boot, reply.boot | 1):
            self.drop(key)
            return None
        self._heard_at[key] = now()
        if kind is not Digests:
            self._took_s[key] += ((now() - started_at) / ahead - self._took_s[key]) / 2
        return reply

    async def collect(
        self,
        announced: Mapping[K, Mapping[bytes, bytes]],
        fetch: Callable[[bytes, list[K]], Awaitable[Mapping[K, tuple[V, bytes | None]]]],
    ) -> dict[K, dict[bytes, V]]:
        """Each source's value of each item, given the digest that it announced for that item.

        `fetch` asks one source, and gives each value with the digest that it really has. The source that should be
        quickest is asked first. If what it sends matches its digest, that is the answer of all that announced the same.
        Otherwise it has lied or the item has changed, and each of the others is asked for its own.
        """
        found: dict[K, dict[bytes, V]] = {item: {} for item in announced}

        async def take(key: bytes, items: list[K]) -> None:
            for item, (value, digest) in (await fetch(key, items)).items():
                found[item][key] = value
                for other, theirs in announced[item].items():
                    if theirs == digest:
                        found[item].setdefault(other, value)

        for once in True, False:
            order = sorted(self.remaining, key=lambda key: (self._waiting[key] + 1) * self._took_s[key])
            asked: dict[bytes, list[K]] = {}
            for item, digests in announced.items():
                covered = set()
                for key in order if len(found[item]) < len(digests) else ():
                    if key in digests and key not in found[item] and not (once and digests[key] in covered):
                        covered.add(digests[key])
                        asked.setdefault(key, []).append(item)
            await asyncio.gather(*(take(key, items) for key, items in asked.items()))
        return found
