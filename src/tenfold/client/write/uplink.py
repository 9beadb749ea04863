"""Sharing a thin uplink among a version's ten messages. They leave one after another, about 2 ms apart at 20 Mbit/s."""

from collections.abc import Sequence

from tenfold.net.link import Link
from tenfold.protocol.file.reading import WRITE_QUORUM

_AWAITED = WRITE_QUORUM + 1
"""In the slowest saves one of the nearest seven has lost a packet, so the eighth decides."""


def is_near(links: Sequence[Link]) -> bool:
    """With seven holders near, the time goes on work and not on the network."""
    return [link.far for link in links].count(False) >= WRITE_QUORUM


def unpace_one(links: Sequence[Link]) -> None:
    """One for each save, so that the next can do without those that are still connecting."""
    for link in links:
        if link.unpace():
            return


def sending_order(links: Sequence[Link]) -> list[int]:
    """Of those that will be waited for, the farthest comes first. The slowest and the silent come last."""
    nearest = sorted(range(len(links)), key=lambda share: max(links[share].least_s, links[share].silent_s()))
    return nearest[:_AWAITED][::-1] + nearest[_AWAITED:]
