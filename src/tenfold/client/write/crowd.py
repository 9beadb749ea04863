"""Whether so many devices append to a file that combining beats taking turns, and which holder keeps their mailbox.

Only speed depends on either. Devices that choose different mailboxes have a combiner each, and those take turns.
"""

import math
from functools import cached_property

from tenfold.client.read.finder import Finder
from tenfold.format.crypto import Signer
from tenfold.format.sections import Tag
from tenfold.format.statements import NO_VERSION, Header
from tenfold.net.link import Link
from tenfold.peers import timing
from tenfold.protocol.wire.mailbox_messages import Writer

LEAST_CROWD = 5
"""A combined save takes about as long as so many turns."""
_SHUNNED_S = 60.0
_NEAR_S = 0.03


class Crowd:
    def __init__(self, finder: Finder, signer: Signer) -> None:
        self.finder, self.signer = finder, signer
        self.offered_on = NO_VERSION
        """The highest base of an ended batch's offers. A second offer on one base could overtake the first."""
        self._now = finder.peers.host.now
        self._newest: Header | None = None
        self._until = -math.inf
        self._last_saved: tuple[Header, float] | None = None
        """With the time until which another append counts as following it without pause."""
        self._shunned_until: dict[bytes, float] = {}

    @cached_property
    def writer(self) -> Writer:
        return Writer(self.signer.key, self.signer.sign("mailbox", self.finder.peers.identity.admission.key))

    @property
    def is_known(self) -> bool:
        return self._newest is not None and self._now() <= self._until

    def take_base(self) -> Header | None:
        """The version to make an offer on, if there is a crowd."""
        newest, self._newest = self._newest if self.is_known else None, None
        return newest

    def note_turned_away(self, newest: Header) -> None:
        self._newest, self._until = newest, self._now() + timing.LATE_S

    def note_saved(self, saved: Header, began_at: float) -> None:
        """If an append has followed another at once, their headers show how many came between."""
        last, until = self._last_saved, self._now() + (self._now() - began_at) / 2
        self._last_saved = saved, until
        if last and saved.parent == last[0].id and Tag.APPENDERS not in saved.tags:
            return
        if last and began_at <= last[1]:
            top = max(last[0].editors.values(), default=0)
            if sum(mark > top for mark in saved.editors.values()) >= LEAST_CROWD:
                self._newest, self._until = saved, until
        elif began_at <= self._until:  # It was turned away.
            self._newest, self._until = saved, until

    def mailbox(self) -> Link | None:
        """The first holder, by share number, that is neither far nor silent, and has not let this file down."""
        links = self.finder.links()
        far_s = 2 * sorted(link.least_s for link in links)[len(links) // 2] + _NEAR_S
        for link in links:
            is_shunned = self._now() < self._shunned_until.get(link.server.key, -math.inf)
            if link.round_trip_s and link.least_s <= far_s and timing.responsive([link]) and not is_shunned:
                return link
        return None

    def shun(self, mailbox: Link) -> None:
        self._shunned_until[mailbox.server.key] = self._now() + _SHUNNED_S
