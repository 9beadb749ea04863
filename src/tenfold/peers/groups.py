"""What a device knows of who holds each file."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from tenfold.errors import ClosedError, TenfoldError, UnavailableError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Refusal
from tenfold.net import budget
from tenfold.net.host import Host
from tenfold.net.link import Link, Links
from tenfold.peers.alarm import Alarm
from tenfold.peers.contacts import Contacts
from tenfold.peers.polls import POLL_TIMEOUT_S, Answers, Known
from tenfold.peers.shortfall import Shortfall
from tenfold.peers.vigil import Vigil
from tenfold.protocol.membership import quorum
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.outages import LEAST_NEIGHBOURS
from tenfold.protocol.membership.placement import Group, prefix_of
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.view import NO_SLOT, Council, Standing, View
from tenfold.protocol.wire.group_messages import News

MAX_ROSTERS = 3
"""How many newer rosters one refresh follows."""
PUSH_GAP_S = 5.0
_RELAYS_AFTER_S = POLL_TIMEOUT_S / 4
_UNFUNDED_GAP_S = 5.0
"""Cheaper repeats can keep the budget too low for a poll, although only a poll can end them. So one needs none."""


class Holders(NamedTuple):
    stamp: int
    servers: tuple[bytes, ...]
    """Whose word can count for each share number."""


class Groups:
    def __init__(self, host: Host, links: Links, roster: Roster, roster_raw: bytes = b"") -> None:
        self.on_news: Callable[[AddressBook], object] = lambda book: None
        self.kept_news: Callable[[], News] | None = None
        """What the device's other programs have heard. All the servers that this one knows may be gone."""
        self.book = AddressBook(roster, roster_raw)
        self._contacts = Contacts(host, links, self.book, self._on_news)
        self._bits = roster.placement.bits
        self._groups: dict[int, Known] = {}
        self._alarms: dict[Known, Alarm] = {}
        self._vigils: dict[Known, Vigil] = {}
        self._shortfalls: dict[Known, Shortfall] = {}
        self._has_heard_voteless = False
        self._refreshed_at = host.now()
        self._recall: Callable[[Group], View | None] = lambda group: None
        self._of: Callable[[bytes], Known] = self._remembered

    @property
    def roster(self) -> Roster:
        return self.book.roster

    def share(self, contacts: Contacts, known: Callable[[bytes], Known]) -> None:
        """Inside a server, use its views and addresses and keep none."""
        self._contacts, self.book, self._of = contacts, contacts.book, known

    def recall_with(self, recall: Callable[[Group], View | None]) -> None:
        """On a device, begin each group with the view that an earlier process left."""
        self._recall = recall

    def views(self) -> dict[Group, View]:
        return {known.group: known.view for known in self._groups.values()}

    def link(self, key: bytes) -> Link:
        return self._contacts.link(key)

    def holders(self, index: bytes) -> Holders:
        """The founders, until a server has said otherwise."""
        view = self._of(index).view
        return Holders(view.stamp, view.bidders)

    def known(self, index: bytes) -> Known:
        return self._of(index)

    def view(self, index: bytes) -> View:
        return self._of(index).view

    def preferred(self, index: bytes) -> tuple[bytes, ...]:
        """The ten servers that hold the file when none is away."""
        return self.book.roster.placement.councillors(self._of(index).group)[:TOTAL_SHARES]

    def stand_ins(self, index: bytes) -> list[bytes]:
        """Holders that are being replaced, then the rest of the council."""
        known = self._of(index)
        council = self.book.roster.placement.councillors(known.group)
        return [key for key in dict.fromkeys((*known.view.everyone, *council)) if key not in known.view.bidders]

    def other_sources(self, index: bytes) -> list[bytes]:
        """The stand-ins, and the former holders that holders have named because their shares have yet to move."""
        known = self._of(index)
        former = (key for holder in known.view.everyone for key in known.named.get(holder, ()) if self.book.find(key))
        return [key for key in dict.fromkeys((*self.stand_ins(index), *former)) if key not in known.view.bidders]

    def learn(self, index: bytes, key: bytes, standing: Standing) -> None:
        if self._has_heard_voteless or not standing.witness:
            self._has_heard_voteless = True
            self._of(index).note_vote(key, can_vote=standing.witness)
        if standing.former:
            self._of(index).named[key] = standing.former
        if standing.roster != self.book.roster.serial or standing.addresses != self.book.digest:
            self._contacts.compare(key, standing.roster, standing.addresses)
        # Under a newer roster, the view may be of only a part of this group.
        if not standing.view or standing.roster > self.book.roster.serial:
            return
        known = self._of(index)
        with suppress(Refusal, TenfoldError):
            known.believe(standing.view)
        # A bid whose bidder died may be known to too few for the holders ever to hear of it.
        if standing.witness and standing.stamp != known.view.stamp:
            now = self._contacts.host.now()
            if now - known.pushed_at > PUSH_GAP_S:
                known.pushed_at = now
                self._refreshing(index)

    def alarm(self, index: bytes) -> Alarm:
        known = self._of(index)
        return self._alarms.get(known) or self._alarms.setdefault(known, Alarm(known))

    async def refresh(self, index: bytes, *, is_repeat: bool = True) -> bool:
        """Ask the council who the holders are, and where. Whether that is news. A repeat needs the budget."""
        if is_repeat and (vigil := self.vigil(index)) and (kept := vigil.keep()):
            await self.join(asyncio.shield(kept))
            return kept.result()
        if (alarm := self._alarms.get(self._of(index))) and await alarm.brings_news():
            return True
        before = self.holders(index), self.book.digest, self.roster.serial
        await self.join(asyncio.shield(self._refreshing(index, is_repeat=is_repeat)))
        return (self.holders(index), self.book.digest, self.roster.serial) != before

    def vigil(self, index: bytes) -> Vigil | None:
        """Only on a grid whose outages can be wide."""
        if len(self.roster.servers) <= LEAST_NEIGHBOURS:
            return None
        known = self._of(index)
        return self._vigils.get(known) or self._vigils.setdefault(known, Vigil(known, self.alarm(index)))

    async def confirm(self, index: bytes, standings: Mapping[bytes, Standing], spare: int = 0) -> bool:
        """Whether these witnesses, who answered with one stamp, still held their slots when they were asked.

        The poll has so many answers to `spare`.
        """
        stamps = {standing.stamp for standing in standings.values()}
        views = [self._of(index).view, *(standing.view for standing in standings.values() if standing.view)]
        view = next((view for view in views if {view.stamp} == stamps), None)
        slots = {key: standing.slot for key, standing in standings.items()}
        if not view or any(slot == NO_SLOT or view.bidders[slot] != key for key, slot in slots.items()):
            return False
        view = quorum.to_poll(view, self._of(index).group, self.roster)
        if self.are_poll(index, slots, view, spare):
            return True
        timer = asyncio.get_running_loop().call_later(_RELAYS_AFTER_S, self._try_relays, index, slots)
        try:
            if shortfall := self.shortfall(index, spare):
                await self.join(asyncio.shield(shortfall.ask_missing(partial(self._is_polled, self._of(index), spare))))
            known = None if self.shortfall(index, spare) else await self._poll(index, spare=spare)
        finally:
            timer.cancel()
        if not known:
            self._try_relays(index, slots)
        return known is not None and quorum.none_replaced(known.view, view, slots.values())

    def shortfall(self, index: bytes, spare: int) -> Shortfall | None:
        """If a poll has lately fallen short, and too few have been heard since for one with so many to spare."""
        if not (self._shortfalls and (shortfall := self._shortfalls.get(known := self._of(index)))):
            return None
        return shortfall if shortfall.stands(partial(self._is_polled, known, spare)) else None

    def are_poll(self, index: bytes, witnesses: Iterable[bytes], view: View | None = None, spare: int = 0) -> bool:
        """Whether the council is so small that no change can have been published without one of these.

        A newcomer among them takes a real poll, which shows whether it holds its slot.
        """
        known = self._of(index)
        view = view or quorum.to_poll(known.view, known.group, self.roster)
        informed = dict.fromkeys(witnesses, True)
        return known.view.newcomers.isdisjoint(informed) and quorum.is_polled(view, informed, spare=spare)

    def largest_council(self, index: bytes) -> Council:
        """Of those that a poll must hear."""
        known = self._of(index)
        return max(quorum.to_poll(known.view, known.group, self.roster).councils, key=quorum.poll_size)

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run something until it ends or this device or server does."""
        return self._contacts.spawn(work)

    async def join(self, work: Awaitable[object]) -> None:
        """Await what was spawned. If closing ends it, the caller fails: a cancelled task would pass unnoticed."""
        try:
            await work
        except asyncio.CancelledError:
            caller = asyncio.current_task()
            if self._contacts.is_closed and caller and not caller.cancelling():
                raise ClosedError from None
            raise

    def close(self) -> None:
        self._contacts.close()

    def _try_relays(self, index: bytes, witnesses: Collection[bytes]) -> None:
        """Links look for relays by themselves only until seven holders answer, and a poll may need more servers."""
        for key in (*self.view(index).bidders, *self.stand_ins(index)):
            if not (link := self.link(key)).answers:
                link.try_relay(witnesses)

    def _remembered(self, index: bytes) -> Known:
        known = self._groups.get(prefix_of(index, self._bits))
        if not known:
            if not self.roster.founded:
                raise UnavailableError("the cooperative does not have ten servers yet")
            group = Group.of(index, self._bits)
            known = self._groups[group.prefix] = Known(self._contacts, group, View.first(self.book.roster, group))
            if recalled := self._recall(group):
                with suppress(Refusal):
                    known.believe(recalled)
        return known

    def _refreshing(self, index: bytes, *, is_repeat: bool = True) -> asyncio.Task[None]:
        async def refresh() -> None:
            now = (host := self._contacts.host).now()
            # The view that a device begins with may name only servers that are long gone.
            is_first, known.polled = not known.polled, True
            if is_first or not is_repeat or host.budget.take(budget.POLL) or now > self._refreshed_at + _UNFUNDED_GAP_S:
                self._refreshed_at = now
                await self._poll(index, thorough=True)

        known = self._of(index)
        if not known.refreshing or known.refreshing.done():
            known.refreshing = self._contacts.spawn(refresh())
        return known.refreshing

    async def _poll(self, index: bytes, *, thorough: bool = False, spare: int = 0) -> Known | None:
        """The group, if enough of its council answered."""
        for _ in range(MAX_ROSTERS):
            known = self._of(index)
            news = self.roster.serial, self.book.digest
            is_enough = partial(self._is_polled, known, spare)
            answers = await known.poll(is_enough, mend=thorough)
            if not (polled := is_enough(answers)) and self.vigil(index):  # So only on a large grid.
                self._shortfalls[known] = Shortfall(known, answers)
            if thorough or not polled:
                await self._contacts.settle_news(POLL_TIMEOUT_S)
            if polled and known is self._of(index):
                return known
            if not polled and self.kept_news:
                with suppress(OSError, Refusal, TenfoldError):
                    self._contacts.take(self.kept_news())
            if news == (self.roster.serial, self.book.digest):
                break
        return None

    def _is_polled(self, known: Known, spare: int, answers: Answers) -> bool:
        view = quorum.to_poll(known.view, known.group, self.roster)
        return quorum.is_answered(view, answers, self.roster.barred, spare=spare)

    def _on_news(self) -> None:
        roster = self.book.roster
        if roster.placement.bits != self._bits:
            self._bits = roster.placement.bits
            self._groups, self._alarms, self._vigils, self._shortfalls = {}, {}, {}, {}
        self.on_news(self.book)
