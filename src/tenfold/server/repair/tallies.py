"""An estimate of how many shares the files have, from the counts that come with fellow holders' feeds."""

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.protocol.file import danger
from tenfold.protocol.membership import succession
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.protocol.wire.sync_messages import Tally
from tenfold.server.membership import Membership, Seat
from tenfold.server.sync.feed import tally_of
from tenfold.store.store import Store


class Tallies:
    def __init__(self, store: Store, membership: Membership) -> None:
        self._store = store
        self._membership = membership
        self._tallies: dict[bytes, dict[Group, Tally]] = {}

    def take(self, sender: bytes, tallies: list[Tally]) -> None:
        shared = {seat.group for seat in self._membership.seats() if sender in seat.view.everyone}
        self._tallies.setdefault(sender, {}).update((one.group, one) for one in tallies if one.group in shared)

    def files_by_shares(self) -> list[int]:
        """Of the groups in which this server is the first holder present, so that a grid's totals are plain sums."""
        counts = [0] * (TOTAL_SHARES + 1)
        for seat in filter(self._keeps_count, self._membership.seats()):
            own, present = tally_of(self._store, seat.group), self._membership.present(seat.holders)
            tallies = [own, *(self._tallies.get(key, {}).get(seat.group, own) for key in present.values())]
            lacking = [max(0, max(own.files, tally.files) - tally.current) for tally in tallies]
            lacking += [own.files] * (TOTAL_SHARES - len(lacking))
            counts = [sum(pair) for pair in zip(counts, danger.estimate(own.files, lacking), strict=True)]
        return counts

    def _keeps_count(self, seat: Seat) -> bool:
        in_turn = succession.in_turn(seat.view, seat.group.prefix)
        first = next((key for key in in_turn if not self._membership.is_absent(key)), None)
        return seat.slot != NO_SLOT and first == seat.holders[seat.slot]
