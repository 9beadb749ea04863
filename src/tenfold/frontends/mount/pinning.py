"""Keeping an open file's version on the servers while the device sleeps, and so cannot renew an ordinary pin."""

import asyncio
import contextlib
from collections.abc import Iterator

from tenfold.client.read.snapshot import Snapshot
from tenfold.protocol.wire.messages import LONGEST_PIN_S, Pin

_RENEW_S = 600.0
_HOLDER_BYTES = 16


@contextlib.contextmanager
def pinned_through_sleep(snapshot: Snapshot, after_s: float) -> Iterator[None]:
    """It costs each holder a write, so a file that is closed within `after_s` goes without."""
    peers, header, loop = snapshot.fetcher.peers, snapshot.header, asyncio.get_running_loop()
    holder = peers.host.random.randbytes(_HOLDER_BYTES)
    asked: set[bytes] = set()
    timer: asyncio.TimerHandle

    def send(for_s: int) -> None:
        for key in asked:
            peers.link(key).send(Pin(header.index, header.id, holder, for_s), lambda reply: None)

    def renew() -> None:
        nonlocal timer
        asked.update(peers.groups.holders(header.index).servers)
        send(LONGEST_PIN_S)
        timer = loop.call_later(_RENEW_S, renew)

    timer = loop.call_later(after_s, renew)
    try:
        yield
    finally:
        timer.cancel()
        send(0)
