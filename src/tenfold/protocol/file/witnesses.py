"""Whose yes counts toward the seven of a save or the four of a read.

A *witness* is a holder that has caught up since it started. It counts only in its own slot, and only together with
witnesses that know of no higher bid for that slot. Equal stamps show that. `membership/quorum.py` has the argument.
"""

from collections.abc import Callable

from msgspec.structs import replace

from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership import eras, quorum
from tenfold.protocol.membership.view import Standing, View


class Witnesses:
    def __init__(self, asked_with: View) -> None:
        self.counted: dict[bytes, Standing] = {}
        """The largest set that said yes under one view."""
        self.complete = False
        self._asked_with = asked_with
        self._by_stamp: dict[int, dict[bytes, Standing]] = {}

    @property
    def least_sequence(self) -> int:
        """They vouch for no version below this number."""
        return eras.least_sequence(self._asked_with, self.counted.values())

    def add(self, key: bytes, standing: Standing, known: Callable[[], View]) -> None:
        """A server has said yes. `known` gives the highest view that has been believed so far."""
        if standing.witness and standing.slot >= 0 and self._asked_with.bidders[standing.slot] == key:
            same = self._by_stamp.setdefault(standing.stamp, {})
            same[key] = standing
            if len(self._by_stamp) > 1:
                same = max(self.counted, same, self._across_views(known()), key=len)
            self.counted, self.complete = same, len(same) >= WRITE_QUORUM

    def are_outbid(self, known: View) -> bool:
        """Whether fewer than seven are left without those for whose slots this view has a later tenure."""
        left = 0
        for standing in self.counted.values():
            own, slot = standing.view or self._asked_with, standing.slot
            left += own is known or known.bids[slot].tenure.rank <= own.bids[slot].tenure.rank
        return left < WRITE_QUORUM

    def _across_views(self, known: View) -> dict[bytes, Standing]:
        """Bids for other slots do not matter. If they did, one holder that kept bidding would stop every save."""
        counted = {}
        for stamp, standings in self._by_stamp.items():
            for key, standing in standings.items():
                own = standing.view or self._asked_with
                if own.stamp == stamp and quorum.counts_in(known, own, standing.slot):
                    counted[key] = replace(standing, stamp=known.stamp, view=known)
        return counted
