"""Choosing a closed server's introducers, and replacing those that fail it.

It takes the two open servers that answer first, in different zones if it can. One that stops answering is replaced.
One may also answer and yet pass no calls on, so now and then the server has a peer call it through each.

While it has fewer than two it goes on searching, ever less often. A fellow that heartbeats show to be back is asked
at once: until then it cannot call this server, and so may be unable to catch up.
"""

import asyncio
import math
from collections.abc import Callable, Collection

from tenfold.base.tasks import stop, until_one_ends
from tenfold.base.waiting import wait
from tenfold.net.flows import Flows
from tenfold.net.introductions import KEEP_S
from tenfold.net.names import Endpoint
from tenfold.protocol.membership.addresses import INTRODUCERS
from tenfold.protocol.wire.status_messages import Reach
from tenfold.server.membership.local import Local
from tenfold.server.membership.port_check import reach, some_peers

CANDIDATES = 6
CHECK_S = KEEP_S / 5
"""Routers would need less, but nobody can call this server until it has noticed that both introducers are gone."""
SEARCH_S = 1.0, 30.0, 600.0
"""The first gap between searches, and the longest with no introducer and with one."""
TRIAL_S = 2.0, 1800.0
"""Until an introducer's first trial, and between later ones. Each change is told to the whole grid, so the first
doubles while trials fail: the fault may be this server's own."""


class Introducers:
    def __init__(
        self, local: Local, flows: Flows, fellows: Callable[[], Collection[bytes]], on_change: Callable[[], None]
    ) -> None:
        self.chosen: dict[bytes, Endpoint] = {}
        """Where each sees this server's port. The one whose word has stood for longest is first."""
        self._local, self._flows, self._fellows, self._on_change = local, flows, fellows, on_change
        self._failed_at: dict[bytes, float] = {}
        self._restarts: dict[bytes, asyncio.Event] = {}
        self._returned: dict[bytes, None] = {}
        """Those that have come back since they were last asked."""
        self._wake = asyncio.Event()
        self._first_trial_s = TRIAL_S[0]

    def note_return(self, key: bytes) -> None:
        """That server was away or has restarted, so it has forgotten its flows."""
        if key in self._restarts:
            self._restarts[key].set()
        if self._is_fit(key):
            self._returned[key] = None
            if key not in self.chosen and len(self.chosen) < INTRODUCERS:
                self._wake.set()

    async def run(self) -> None:
        """For as long as the server is closed. It begins with those of its last run, which callers still know."""
        using: dict[bytes, asyncio.Task[None]] = {}
        gap_s = SEARCH_S[0]
        try:
            await self._choose(self._local.book.ways(self._local.key).introducers)
            while True:
                self._wake.clear()
                await self._choose(self._candidates())
                # These come second, or liars could keep their places by pretending to restart.
                await self._choose([key for key in reversed(self._returned) if key not in self.chosen][:CANDIDATES])
                for key in [key for key in self.chosen if key not in using]:
                    using[key] = asyncio.create_task(self._use(key))
                    using[key].add_done_callback(lambda _: self._wake.set())
                self._on_change()
                await (wait(self._wake, gap_s) if len(using) < INTRODUCERS else self._wake.wait())
                failed = [key for key, task in using.items() if task.done()]
                gap_s = SEARCH_S[0] if failed else min(2 * gap_s, SEARCH_S[1 + bool(using)])
                for key in failed:
                    using.pop(key).result()
                    del self.chosen[key]
                    self._failed_at[key] = self._local.host.now()
        finally:
            self.chosen = {}
            await stop(using.values())

    def _candidates(self) -> list[bytes]:
        """Fellow holders come first, because heartbeats show at once when one restarts."""
        local, fellows = self._local, self._fellows()
        keys = [key for key in local.book.roster.by_key if key not in self.chosen and self._is_fit(key)]
        local.host.random.shuffle(keys)
        keys.sort(key=lambda key: (self._failed_at.get(key, -math.inf), key not in fellows))
        untried = [key for key in keys[:CANDIDATES] if key not in self._failed_at]
        return untried or keys[: min(CANDIDATES, (len(keys) + 1) // 2)]

    def _is_fit(self, key: bytes) -> bool:
        book = self._local.book
        return key != self._local.key and key not in book.roster.ends and not book.ways(key).introducers

    async def _choose(self, keys: Collection[bytes]) -> None:
        async def ask(key: bytes) -> None:
            if seen := await self._keep(key):
                answers[key] = seen
            else:
                self._failed_at[key] = self._local.host.now()

        answers: dict[bytes, Endpoint] = {}
        asking = {asyncio.create_task(ask(key)) for key in keys if len(self.chosen) < INTRODUCERS}
        try:
            while asking and len(self.chosen) < INTRODUCERS:
                _, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
                for is_last_resort in False, not asking:
                    for key, seen in answers.items():
                        is_apart = self._zone(key) not in map(self._zone, self.chosen)
                        if len(self.chosen) < INTRODUCERS and (is_apart or is_last_resort):
                            self.chosen[key] = seen
        finally:
            await stop(asking)

    def _zone(self, key: bytes) -> str | bytes:
        return self._local.book.roster.by_key[key].zone or key

    async def _keep(self, key: bytes) -> Endpoint | None:
        entry = self._local.book.find(key)
        self._returned.pop(key, None)
        return await self._flows.keep(entry) if entry and self._is_fit(key) else None

    async def _use(self, key: bytes) -> None:
        """Returns when it has failed."""
        await until_one_ends(self._keep_open(key), self._try_often(key))

    async def _keep_open(self, key: bytes) -> None:
        restarted = self._restarts.setdefault(key, asyncio.Event())
        while True:
            restarted.clear()
            await wait(restarted, CHECK_S)
            if not (seen := await self._keep(key)):
                return
            if seen != self.chosen[key]:
                del self.chosen[key]
                self.chosen[key] = seen
                self._on_change()

    async def _try_often(self, key: bytes) -> None:
        await asyncio.sleep(self._first_trial_s)
        while await self._passes_calls(key):
            await asyncio.sleep(TRIAL_S[1])
            self._first_trial_s = TRIAL_S[0]
        self._first_trial_s = min(2 * self._first_trial_s, TRIAL_S[1])

    async def _passes_calls(self, key: bytes) -> bool:
        async def verdicts(peers: list[bytes]) -> list[bool]:
            replies = await reach(self._local, peers, Reach(through=key))
            return [reply.by_udp and reply.by_tcp for reply in replies.values()]

        peers = [peer for peer in some_peers(self._local) if peer != key]
        if any(await verdicts(peers[:1])):
            return True
        found = await verdicts(peers)
        return 2 * sum(found) >= len(found)
