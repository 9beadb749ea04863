"""Telling each fellow holder which of this server's files have changed since it was last told."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

from tenfold.base.tasks import Tasks
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.placement import BUCKET_BITS, Group
from tenfold.protocol.wire.compare_messages import MAX_CHANGED, MAX_TALLIES, Changed, Noted, Tally
from tenfold.server.compare import table
from tenfold.server.compare.sources import TIMEOUT_S
from tenfold.server.limits.budget import REQUEST_FILES, Budget, Chore
from tenfold.store.store import Store, StoreError

GAP_S = 5.0
"""A holder is told at most about this often. A notice usually shows it what it missed much sooner."""
_TELLS_A_TICK = 4
"""However many fellows there are. A holder that has missed a save is told by the first of the seven that have it."""
_SPREAD_S = 2.0
_SCANNED = 16 * MAX_CHANGED
_PAGE_GAP_S = 0.1
"""Between the pages of long backlogs, which leaves a slow line mostly to members."""


def tally_of(store: Store, group: Group) -> Tally:
    totals = store.totals(group.lo, group.hi)
    return Tally(group, totals.files, totals.current)


class Feed:
    """The place that each holder has reached is kept only in memory. A server that starts compares everything."""

    def __init__(
        self,
        peers: Peers,
        store: Store,
        budget: Budget,
        is_absent: Callable[[bytes], bool],
        is_told: Callable[[bytes], bool],
    ) -> None:
        """`is_told` says whether changes to a file may be news to others."""
        self._is_told = is_told
        self._peers = peers
        self._store = store
        self._budget = budget
        self._is_absent = is_absent
        self._shared: Mapping[bytes, Sequence[Group]] = {}
        self._told_up_to: dict[bytes, int] = {}
        self._told_tallies: dict[bytes, list[Tally]] = {}
        self._last_tick: int | None = None
        self._tells = 0
        """That it may start. A quiet server saves up enough to tell every fellow twice."""
        self._backlog = asyncio.Lock()
        self._tasks: Tasks[bytes] = Tasks()

    def tick(self, shared: Mapping[bytes, Sequence[Group]]) -> None:
        """`shared` has each fellow holder, and the groups in which it is one. Call it every few seconds."""
        self._shared = shared
        start = self._store.change_number if self._last_tick is None else self._last_tick
        self._told_up_to = {key: self._told_up_to.get(key, start) for key in shared}
        self._last_tick = self._store.change_number
        self._tells = starts = min(self._tells + _TELLS_A_TICK, 2 * len(shared))
        for key in sorted(shared, key=self._told_up_to.__getitem__):
            is_due = self._told_up_to[key] < self._last_tick and starts > 0
            if (is_due or key not in self._told_tallies) and key not in self._tasks and not self._is_absent(key):
                starts -= is_due
                self._tasks.start(key, self._tell(key))

    @property
    def gap_s(self) -> float:
        """About the longest between two messages to one holder, while files change."""
        return max(GAP_S, _SPREAD_S * len(self._shared) / _TELLS_A_TICK)

    def repeat_tallies(self, keys: Sequence[bytes]) -> None:
        """One of these may have forgotten them."""
        for key in keys:
            self._told_tallies.pop(key, None)

    async def send(self, key: bytes, heads: Sequence[table.Head], tallies: Sequence[Tally] = ()) -> Noted | None:
        reply = await self._peers.ask(key, Changed(table.pack(heads), list(tallies)), TIMEOUT_S)
        return reply if isinstance(reply, Noted) else None

    async def close(self) -> None:
        await self._tasks.close()

    async def _tell(self, key: bytes) -> None:
        # Each holder at a moment of its own, since a burst would queue up in front of members' replies.
        await asyncio.sleep(self._peers.host.random.uniform(0, _SPREAD_S))
        await self._budget.turn(Chore.FEED, 1)
        with suppress(StoreError):
            while key in self._shared and await self._tell_page(key):
                async with self._backlog:
                    await asyncio.sleep(_PAGE_GAP_S)
                    await self._budget.turn(Chore.FEED, 1 + MAX_CHANGED / REQUEST_FILES)
        await asyncio.sleep(GAP_S - _SPREAD_S)

    async def _tell_page(self, key: bytes) -> bool:
        """Returns whether there is more."""
        store, groups = self._store, self._shared[key]
        shift, prefixes = BUCKET_BITS - groups[0].bits, {group.prefix for group in groups}
        newest = reached = store.change_number
        changed = store.changed_since(self._told_up_to[key], _SCANNED)
        shared = [index for index in changed if (index[0] << 8 | index[1]) >> shift in prefixes]
        shared = list(filter(self._is_told, shared))[:MAX_CHANGED]
        if len(shared) == MAX_CHANGED or len(changed) == _SCANNED:
            reached, _ = store.last_change((shared if len(shared) == MAX_CHANGED else changed)[-1])
        heads = [(index, summary) for index in shared if (summary := store.last_change(index)[1])]
        tallies = [tally_of(store, group) for group in groups[:MAX_TALLIES]]
        if heads or tallies != self._told_tallies.get(key):
            self._tells = max(self._tells - 1, 0)
            reply = await self.send(key, heads, tallies)
            if not reply:
                return False
            self._told_tallies[key] = tallies
            reached = newest if reply.will_compare else reached
        self._told_up_to[key] = reached
        return reached < newest
