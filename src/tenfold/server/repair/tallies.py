"""An estimate of how many shares the files have, from the counts that come with fellow holders' feeds.

A holder's count is some seconds old, so it lacks the newest files however healthy that holder is. It is therefore
compared only with the files that this server has had for longer than a count takes to come.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file import danger
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.membership import succession
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.compare_messages import Tally
from tenfold.server.compare.feed import tally_of
from tenfold.server.membership import Membership, Seat
from tenfold.store.store import Store


class Backlog(NamedTuple):
    """The shares that this server lacks."""

    files: int
    share_bytes: int


class Tallies:
    def __init__(self, store: Store, membership: Membership) -> None:
        self._store = store
        self._membership = membership
        self._tallies: dict[bytes, dict[Group, Tally]] = {}
        self._own_counts: deque[tuple[float, dict[Group, int]]] = deque([(-math.inf, {})])
        """This server's files in each group, at every tick as far back as a count may be old. It starts with none."""

    def tick(self, now: float, gap_s: float) -> None:
        counts = {seat.group: tally_of(self._store, seat.group).files for seat in self._membership.seats()}
        self._own_counts.append((now, counts))
        while len(self._own_counts) > 1 and self._own_counts[1][0] <= now - 2 * gap_s:
            self._own_counts.popleft()

    def take(self, sender: bytes, tallies: list[Tally]) -> None:
        shared = {seat.group for seat in self._membership.seats() if sender in seat.view.everyone}
        self._tallies.setdefault(sender, {}).update((one.group, one) for one in tallies if one.group in shared)

    def files_in(self, seat: Seat) -> int:
        """A holder that is new to its group may have yet to hear of most files, and so may most of its fellows."""
        told = [tally.files for key in seat.holders if (tally := self._tallies.get(key, {}).get(seat.group))]
        own = tally_of(self._store, seat.group).files
        return own if seat.witness or not told else max(own, sorted(told)[-LIARS - 1 :][0])

    def has_next_to_nothing(self, seat: Seat, key: bytes) -> bool:
        """Whether a fellow holder says that it has few of a large group's shares."""
        tally, files = self._tallies.get(key, {}).get(seat.group), self.files_in(seat)
        return bool(tally and files > danger.FEW_FILES and tally.current < files / 8)

    def backlog(self, seats: Iterable[Seat]) -> Backlog:
        """The shares that it lacks are taken to be as large as those that it has."""
        files = sum(max(0, self.files_in(seat) - tally_of(self._store, seat.group).current) for seat in seats)
        stored_bytes = max(0, self._store.used_bytes - self._store.archive.size)
        stored = tally_of(self._store, Group(0, 0)).current
        return Backlog(files, stored and files * stored_bytes // stored)

    def files_by_shares(self, silent: Collection[bytes], heard: Collection[bytes] = ()) -> list[int]:
        """Of the groups in which this server is the first holder present, so that a grid's totals are plain sums.

        The asker has `heard` some that this server cannot reach. Those are taken to lack nothing.
        """
        counts = [0] * (TOTAL_SHARES + 1)
        for seat in (seat for seat in self._membership.seats() if self._keeps_count(seat, silent, heard)):
            own = tally_of(self._store, seat.group)
            present = [key for key in self._membership.present(seat.holders).values() if key not in silent]
            settled = min([own.files, *(then.get(seat.group, 0) for _, then in self._own_counts)])
            told = list(filter(None, (self._tallies.get(key, {}).get(seat.group) for key in present)))
            if told and not seat.witness:  # It may have yet to hear of most files.
                own = replace(own, files=max(own.files, median_low(tally.files for tally in told)))
            lacking = [max(0, max(settled, tally.files) - tally.current) for tally in (own, *told)]
            unreached = sum(key in heard and self._membership.is_absent(key) for key in seat.holders)
            lacking += [own.files] * (TOTAL_SHARES - 1 - len(present) - unreached)
            counts = [sum(pair) for pair in zip(counts, danger.estimate(own.files, lacking), strict=True)]
        return counts

    def _keeps_count(self, seat: Seat, silent: Collection[bytes], heard: Collection[bytes]) -> bool:
        in_turn = succession.in_turn(seat.view, seat.group.prefix)
        running = (key for key in in_turn if key in heard or not (key in silent or self._membership.is_absent(key)))
        first = next(running, None)
        return seat.slot != NO_SLOT and first == seat.holders[seat.slot]
