"""What each run of chunks costs a link, so that a download which has begun can end.

A page names each download. Its first run sets aside all that it will need, and is refused if others have set aside too
much. A download is charged for its file once, although it asks again for runs whose replies were lost. What it moves
beyond its spare bytes is charged like another download, so breaking off gains little.

What is spent is in the ledger. What is set aside is only in memory, and is set aside again after a restart.
"""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from tenfold.frontends.gateway.allowances import Charges
from tenfold.frontends.gateway.ledger import Account, Ledger, SpentError

IDLE_S = 300.0
"""A download that has asked for nothing for so long has nothing set aside. One run takes 42 s at 200 kbit/s."""
_SPARE_BYTES = 32 << 20
_WAIT = "Others are downloading what is left of this link's allowance, or of today's. Try again in a few minutes."


class Download(NamedTuple):
    moved: Account | None
    """Counts the chunks' bytes that were sent for it. None for a caller that has not named it."""
    size: int
    chunk_bytes: int
    """Those of all chunks of the file. After insertions that is more than its size."""
    charges: Callable[[int, int], Charges]
    """For moving so many bytes of chunks, of which so many count as content."""

    def content_bytes(self, moved_bytes: int) -> int:
        """What it has cost by then."""
        spare_bytes = max(self.chunk_bytes // 4, min(3 * self.chunk_bytes, _SPARE_BYTES))
        return min(moved_bytes, self.size) + max(0, moved_bytes - self.chunk_bytes - spare_bytes)


class Downloads:
    def __init__(self, ledger: Ledger, now: Callable[[], float]) -> None:
        self._ledger, self._now = ledger, now
        self._set_aside: dict[str, tuple[Charges, float]] = {}

    def check(self, charges: Charges) -> None:
        """Raises unless these fit beside what is set aside."""
        self._ledger.check(charges)
        self.tidy()
        taken = Counter[str]()
        for needs, _ in self._set_aside.values():
            taken.update({account.name: amount for account, amount in needs})
        try:
            self._ledger.check([(account, amount + taken[account.name]) for account, amount in charges if amount])
        except SpentError:
            raise SpentError(_WAIT) from None

    def charge(self, download: Download, run_bytes: int, content_bytes: int) -> Charges:
        """Returns what to give back if the run cannot be sent. `content_bytes` is its cost if it stands alone."""
        if not (account := download.moved):
            self.check(charges := download.charges(run_bytes, content_bytes))
            self._ledger.charge(charges)
            return download.charges(0, -content_bytes)
        before = self._ledger.spent(account.name)
        content_bytes = download.content_bytes(before + run_bytes) - download.content_bytes(before)
        charges = download.charges(run_bytes, content_bytes)
        if account.name not in self._set_aside:
            self.check(_needs(download, before))
        elif content_bytes and before >= download.size:  # It has had all that was set aside.
            self._set_aside.pop(account.name)
            self.check(charges)
        self._ledger.charge([*charges, (account, run_bytes)])
        self._set_aside[account.name] = _needs(download, before + run_bytes), self._now()
        return [*download.charges(0, -content_bytes), (account, -run_bytes)]

    def tidy(self) -> None:
        since = self._now() - IDLE_S
        self._set_aside = {key: one for key, one in self._set_aside.items() if one[1] > since}


def _needs(download: Download, moved_bytes: int) -> Charges:
    return download.charges(max(0, download.chunk_bytes - moved_bytes), max(0, download.size - moved_bytes))
