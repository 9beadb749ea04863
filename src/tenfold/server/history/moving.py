"""The earlier versions that wait here to be handed over. Their slot's holder counts them too, so this server does not.

Otherwise a slow hand-over would make history seem larger than it is, and some of it would give way.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.status_messages import Usage
from tenfold.server.membership import Membership
from tenfold.store.archive import Card


class _Sums(NamedTuple):
    """By owner, for one group."""

    slot: int
    """This server's, when they were counted."""
    kept_bytes: Counter[bytes]
    held_bytes: Counter[bytes]


class Moving:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._sums: dict[Group, _Sums] = {}

    def count(self, group: Group, cards: Iterable[Card]) -> None:
        """Given all of a group's cards, as each sweep of a former holder reads them."""
        sums = self._sums[group] = _Sums(self._membership.seat_of(group).slot, Counter(), Counter())
        for card in (card for card in cards if card.share != sums.slot):
            sums.kept_bytes[card.owner] += card.kept_bytes
            sums.held_bytes[card.owner] += card.held_bytes
        if not sums.kept_bytes:
            del self._sums[group]

    def kept_bytes(self, owner: bytes) -> int:
        return sum(sums.kept_bytes[owner] for sums in self._current())

    def left_out_of(self, usage: Usage, members: Sequence[bytes]) -> Usage:
        if not (current := self._current()):
            return usage
        kept = (sum(sums.kept_bytes[member] for sums in current) for member in members)
        held = (sum(sums.held_bytes[member] for sums in current) for member in members)
        return replace(usage, kept_bytes=_less(usage.kept_bytes, kept), held_bytes=_less(usage.held_bytes, held))

    def _current(self) -> list[_Sums]:
        seats = ((self._membership.seat_of(group), group, sums) for group, sums in self._sums.items())
        return [sums for seat, group, sums in seats if (seat.group, seat.slot) == (group, sums.slot)]


def _less(sizes: Iterable[int], parts: Iterable[int]) -> tuple[int, ...]:
    return tuple(max(0, size - part) for size, part in zip(sizes, parts, strict=True))
