"""Noticing a schedule that sends far more requests than its faults call for, even if every answer is right."""

from collections import defaultdict, deque

from tenfold.protocol.membership.placement import COUNCIL_SIZE
from tenfold.protocol.wire.group_messages import Poll
from tenfold.protocol.wire.messages import Fetch, GetHashes, Part
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.record import Violation
from tests.simulation.taps import decode, kind_of

WINDOW_S = 5.0
MAX_POLLS = 450
"""In the whole grid, for each group and councillor. Moving one slot takes about 45."""
MAX_REPEATS = 200
"""Of one kind from one machine to another. A group's duty that never rested would send 250."""
_BULK = frozenset(kind.__name__ for kind in (Fetch, GetHashes, Part, Supply))


class StormWatch:
    def __init__(self, world):
        self._world = world
        self._times = defaultdict(deque)
        self._reported = False
        world.network.taps.append(self)

    def __call__(self, end, number, body):
        if end.dialed and (kind := kind_of(body)) not in _BULK:
            group = None
            if kind == Poll.__name__:
                group, roster = decode(end, body).group, self._world.roster
                self._count(kind, MAX_POLLS * min(COUNCIL_SIZE, len(roster.servers)) << roster.placement.bits)
            self._count((kind, end.local, end.remote, group), MAX_REPEATS)
        return body

    def stop(self):
        """It goes on through the calm."""

    def _count(self, what, limit):
        times, now = self._times[what], self._world.scheduler.now
        times.append(now)
        while times[0] < now - WINDOW_S:
            times.popleft()
        if len(times) > limit and not self._reported:
            self._reported = True
            self._world.found.append(Violation("storm", f"over {limit:,} of {what} in {WINDOW_S} s, at {now:.1f}"))
