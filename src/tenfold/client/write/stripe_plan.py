"""Whether a large save would gain by going as stripes, and how it is then cut. `striper.py` sends them."""

import asyncio
import math
from collections.abc import Iterable
from typing import NamedTuple

from tenfold.config.text import is_loopback
from tenfold.format.chunks import RECORD_BYTES, SEALED_BYTES, TOTAL_SHARES
from tenfold.net.link import Link
from tenfold.net.names import split_address
from tenfold.net.pace import FIRST_BYTES_S
from tenfold.peers.peers import Peers
from tenfold.peers.timing import MOMENT_S
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS
from tenfold.protocol.wire.stripe_messages import (
    LEAST_STRIPE_CHUNKS,
)

FAST_BYTES_S = 16e6
"""To keep up with more, ten volunteers would have to send over 400 Mbit/s between them."""
FAR_S = 0.005
"""Nearer holders are not beyond a home's line."""
LEAST_TAKERS = 4
"""A stripe is as long as three shares of it."""
_HEAD_CHUNKS = MAX_RUN_CHUNKS
_TAIL_CHUNKS = 8 * MAX_RUN_CHUNKS
_SHORT_CHUNKS = 64
_PASSING_S, _BACKLOG_BYTES_S = 1.2, 5e6
"""The last stripes take so long to be passed on, and a second more for each so much of the line's rate."""
_WELCOME_S = 0.01


class Run(NamedTuple):
    """A part, and where the spool has it."""

    first: int
    slot: int
    chunks: int


async def is_worth_it(peers: Peers, index: bytes, parts: list[Run]) -> bool:
    """It waits for the holders' welcomes only for as long as near ones take."""
    count, pace = sum(part.chunks for part in parts if part.chunks >= LEAST_STRIPE_CHUNKS), peers.host.uplink.pace
    may_be_slower = not pace.has_filled_line and pace.line_bytes_s < 2 * FIRST_BYTES_S
    least_bytes_s = min(pace.line_bytes_s / 2, peers.host.uplink.limit_bytes_s)
    if peers.takings_back:
        gains = count > 0 and least_bytes_s < FAST_BYTES_S
    else:
        gains = count >= MAX_RUN_CHUNKS and (may_be_slower or saves_time(count, least_bytes_s, math.inf))
    if not gains:
        return False
    links, deadline = [link for link in _links_out(peers, index) if link.connect()], peers.host.now() + _WELCOME_S
    while sum(link.connected for link in links) < WRITE_QUORUM <= len(links) and peers.host.now() < deadline:
        await asyncio.sleep(MOMENT_S / 5)
    return may_take_stripes(links)


def has_far_holders(peers: Peers, index: bytes) -> bool:
    return may_take_stripes(_links_out(peers, index))


def _links_out(peers: Peers, index: bytes) -> list[Link]:
    return [link for link in peers.links_to(peers.groups.holders(index).servers) if not _is_on_this_machine(link)]


def may_take_stripes(links: Iterable[Link]) -> bool:
    """A holder whose welcome has yet to come is taken to be far."""
    able = (not link.connected or (link.protocol > 0 and link.least_s > FAR_S) for link in links)
    return sum(able) >= LEAST_TAKERS


def _is_on_this_machine(link: Link) -> bool:
    return is_loopback(split_address(link.server.address)[0])


def with_short_ends(parts: list[Run]) -> list[Run]:
    """The first parts go directly while the line is measured, and nothing else is sent while the last are passed on."""
    cut, done, total = [], 0, sum(part.chunks for part in parts)
    for first, slot, count in parts:
        step = count if _HEAD_CHUNKS <= done < total - _TAIL_CHUNKS else _SHORT_CHUNKS
        cut += [Run(first + at, slot + at, min(step, count - at)) for at in range(0, count, step)]
        done += count
    return cut


def saves_time(count: int, line_bytes_s: float, spare_bytes_s: float) -> bool:
    """Stripes take as much of the line as the coders keep up with, and shares take the rest."""
    direct_bytes = TOTAL_SHARES * RECORD_BYTES
    striped_per_s = min(line_bytes_s / SEALED_BYTES, spare_bytes_s / passed_bytes(1))
    per_s = striped_per_s + (line_bytes_s - striped_per_s * SEALED_BYTES) / direct_bytes
    last_s = _PASSING_S + line_bytes_s / _BACKLOG_BYTES_S
    return line_bytes_s < FAST_BYTES_S and count * (direct_bytes / line_bytes_s - 1 / per_s) > last_s


def passed_bytes(count: int) -> int:
    return (TOTAL_SHARES - 1) * count * RECORD_BYTES
