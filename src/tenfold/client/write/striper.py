"""Sending a large save once. Ten shares are 3.6 times the data, and a home's uplink is the narrowest place on the way.

So a part leaves as a *stripe*: its sealed chunks, to one holder, the *coder*. Each other holder is then told to
*gather* its share from there, and answers as it would to a part. Only that answer counts. Whatever goes wrong, the
device sends the share itself, so all the choices here are about time:

1. Shares go directly until the line proves to be full, and so slow that stripes save more time than passing them on
   takes. On a fast line they never do, and volunteers send nothing.
2. A part that at least four holders lack then goes to the coder that should be done with it first.
3. A share that could not be gathered is sent directly. A coder that lets four holders down is left out for a while.
4. A line that is idle sends directly: first what no coder has time for, then what has been awaited for as long as
   sending it would take. A busy line sends only what is overdue, since other saves may keep it busy for hours.
5. A process that is short of processor time is itself the narrowest place, and stripes cost it less. Its line counts
   as full, and the time for which it was kept from running is not held against coders.
6. Taking caps back copies a whole tree, several files at once. That is *frugal*: on a slow line even short files go as
   stripes, and an idle line waits for coders. It sends a third as much, and the files hide each other's waits.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import pairwise

import msgspec

from tenfold.base.waiting import abandon, wait
from tenfold.client.write.stripe_plan import FAST_BYTES_S, LEAST_TAKERS, Run, may_take_stripes, passed_bytes, saves_time
from tenfold.client.write.upload import Delivery
from tenfold.format.chunks import RECORD_BYTES, SEALED_BYTES, TOTAL_SHARES
from tenfold.net.channel import Request
from tenfold.net.link import Link
from tenfold.net.pace import FIRST_BYTES_S
from tenfold.peers.timing import LATE_S, MOMENT_S
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM
from tenfold.protocol.membership.addresses import introducers_of
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Done, Message
from tenfold.protocol.wire.stripe_messages import (
    GATHER_S,
    LEAST_STRIPE_CHUNKS,
    Gather,
    GetSpare,
    Spare,
    Stripe,
)

LEAST_SPARE_BYTES_S = 3e5
"""A volunteer with less is left alone."""
PARTS_AHEAD = 20
"""How many whole parts a holder may be waiting for."""
_AHEAD_S = 0.5
_TRIPS = 4
"""From a coder's answer to a holder's, if their stream has yet to open."""
_STREAMS = 3
"""So many stripes leave side by side, so that one slow stream leaves the line busy."""
_PATIENCE_BYTES = 12 << 20
"""A whole stripe for each holder is less. One that so much has overtaken is waiting for its coder, not for the line."""
_LONGEST_S = GATHER_S / 2
_SOON_S = 1.0
"""A coder is never too slow for work that it should finish within this long."""
_FAILURES = 2
"""After so many, a holder is taken not to reach a coder."""
REST_S = 30.0
"""The first for a coder that has failed. The cause may have been this device's own line."""
_TICK_S = 0.025
_SPELL_S = 0.1
_SPELL_BYTES = 16 << 10
_BUSY = 0.6
"""A line is idle if for a spell it sends less than this much of its rate."""


class _Holder(msgspec.Struct, eq=False):
    share: int
    link: Link
    protocol: int = 0
    """By its last welcome. On a thin line a session may end for idleness between two parts."""
    gathers: bool = False
    ask_at: float = -math.inf
    """When to ask what it has to spare, if it has nothing."""
    rests: int = 0
    spare_bytes_s: float = 0.0
    """How fast it passes stripes on: at first by its own word, and then as measured."""
    is_measured: bool = False
    work: list["_Passage"] = msgspec.field(default_factory=list)
    direct_chunks: int = 0
    """Of the parts that this device is sending it."""
    gathered: tuple[float, float] = (-math.inf, -math.inf)
    """When it was told to gather the latest share that it has got, and when it got that."""
    failures: list[int] = msgspec.field(default_factory=lambda: [0] * TOTAL_SHARES)
    """Of its gathering, by the coder's share number."""

    @property
    def coding_chunks(self) -> int:
        return sum(passage.part.chunks for passage in self.work)

    def done_in_s(self, count: int) -> float:
        if not self.spare_bytes_s or (self.coding_chunks and not self.is_measured):
            return math.inf
        return passed_bytes(self.coding_chunks + count) / self.spare_bytes_s

    def note_spare(self, bytes_s: float, now: float) -> None:
        if bytes_s >= LEAST_SPARE_BYTES_S:
            self.spare_bytes_s = bytes_s
        elif self.spare_bytes_s:
            self.spare_bytes_s, self.is_measured, self.work = 0.0, False, []
            self.ask_at, self.rests = now + REST_S * 2**self.rests, self.rests + 1


class _Passage(msgspec.Struct, eq=False):
    """A stripe on its way through a coder."""

    part: Run
    coder: _Holder
    enough: int
    """It stops counting as its coder's work once so many have it. The others may be slow themselves."""
    moved_at: float
    """When it last waited for a busy line, and then when it arrived."""
    sent_before: int
    """How many bytes the machine had sent when it began."""
    request: Request | None = None
    has_arrived: bool = False
    has_failed: bool = False
    queued_chunks: int = 0
    """All that its coder had to pass on when it arrived."""
    taken: int = 0
    missed: int = 0

    @property
    def due_s(self) -> float:
        """A coder that takes longer has let its holders down."""
        spare_bytes_s = max(self.coder.spare_bytes_s, LEAST_SPARE_BYTES_S)
        return _SOON_S + min(1.5 * passed_bytes(self.queued_chunks or self.part.chunks) / spare_bytes_s, _LONGEST_S)

    @property
    def unsent_bytes(self) -> int:
        return self.request.length_of(self.request.unsent) if self.request else self.part.chunks * SEALED_BYTES


class _Want(msgspec.Struct, eq=False):
    part: Run
    holder: _Holder
    reply: asyncio.Future[Message | None]
    """None says that the device is to send the share."""
    asked_at: float | None = None


class _RunningClock:
    """It stands still while the process is late for its next `tick`."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.stalled_s = 0.0
        self._now, self._began_at, self._due_at = now, now(), math.inf

    def __call__(self) -> float:
        return min(self._now(), self._due_at) - self.stalled_s

    def tick(self) -> None:
        self.stalled_s += max(0.0, self._now() - self._due_at)
        self._due_at = self._now() + 2 * _TICK_S

    @property
    def is_starved(self) -> bool:
        return self.stalled_s > max(_SOON_S, (self._now() - self._began_at) / 3)


class Striper:
    """`make` gives a part as a stripe for a share's holder. `lacking` gives the share numbers that still need it."""

    def __init__(
        self,
        delivery: Delivery,
        parts: list[Run],
        make: Callable[[Run, int], Awaitable[Stripe]],
        lacking: Callable[[Run], set[int]],
    ) -> None:
        self._is_retired = False
        """No more stripes will leave."""
        self._delivery, self._make, self._lacking = delivery, make, lacking
        self._now, self._uplink = delivery.peers.host.now, delivery.peers.host.uplink
        self._holders = [_Holder(*one) for one in enumerate(delivery.peers.links_to(delivery.holders.servers))]
        self._wants: dict[_Want, None] = {}
        self._passages: dict[Run, _Passage] = {}
        self._leaving: dict[_Passage, asyncio.Task[None]] = {}
        self._sent_directly: dict[Run, set[int]] = {}
        self._chunks_from: dict[Run, int] = {}
        """How many a part and all later ones have."""
        left = 0
        for part in reversed(parts):
            self._chunks_from[part] = left = left + part.chunks
        self._spells = deque([(self._now(), self._uplink.sent_bytes)], maxlen=7)
        """When the last few ended, and how much the machine had sent by then."""
        self._carried_bytes_s = 0.0
        self._has_begun = False
        self._is_frugal = bool(delivery.peers.takings_back)
        self._clock = _RunningClock(self._now)
        self._stalled_by_spell_s = 0.0
        self._changed = asyncio.Event()

    @property
    def is_striping(self) -> bool:
        return self._has_begun and not self._is_retired

    async def run(self) -> None:
        """Until it is cancelled."""
        try:
            while self._wants or not self._is_retired:
                self._changed.clear()
                self._clock.tick()
                self._review()
                await (asyncio.sleep(_TICK_S) if self.is_striping else wait(self._changed, _TICK_S))
        finally:
            self._is_retired = True
            abandon(self._leaving.values())

    async def send(self, part: Run, share: int, directly: Callable[[], Awaitable[Message | None]]) -> Message | None:
        """The holder's answer to its share of a part, whichever way that went."""
        if self._is_retired:
            return await directly()
        want = _Want(part, self._holders[share], asyncio.get_running_loop().create_future())
        self._wants[want] = None
        self._changed.set()
        try:
            return await want.reply or await directly()
        finally:
            self._wants.pop(want, None)
            if want.reply.done() and not (want.reply.cancelled() or want.reply.result()):
                want.holder.direct_chunks -= part.chunks
                self._changed.set()

    # ---- Choosing ----

    @property
    def _bytes_s(self) -> float:
        return min(self._uplink.pace.bytes_s, self._uplink.limit_bytes_s)

    def _would_gain(self, part: Run) -> bool:
        pace, limit_bytes_s = self._uplink.pace, self._uplink.limit_bytes_s
        spare_bytes_s = sum(holder.spare_bytes_s for holder in self._holders)
        # A rate that has overshot dips for a moment, so the line counts as no slower than its best recent spell.
        spells = ((after - before) / (end - start) for (start, before), (end, after) in pairwise(self._spells))
        line_bytes_s = min(max(pace.line_bytes_s, 0, *spells), limit_bytes_s)
        if self._clock.is_starved and self._carried_bytes_s:
            line_bytes_s = min(line_bytes_s, self._carried_bytes_s)
        if self._is_frugal:
            return line_bytes_s < FAST_BYTES_S
        return saves_time(self._chunks_from[part], line_bytes_s, spare_bytes_s)

    def _review(self) -> None:
        spell, is_idle = self._spells[-1], self._watch_line()
        self._is_retired |= not may_take_stripes(holder.link for holder in self._holders)
        self._ask_for_spare()
        for holder in self._holders:
            holder.protocol = holder.link.protocol or holder.protocol
            holder.gathers = self._speaks(holder)
        wants = sorted(self._wants, key=lambda want: want.part.first)
        # A member's own limit counts as a full line.
        is_full = self._uplink.pace.has_filled_line or self._uplink.limit_bytes_s <= self._uplink.pace.bytes_s
        is_full |= self._clock.is_starved
        self._has_begun = is_full and (self._has_begun or (bool(wants) and self._would_gain(wants[0].part)))
        parts = dict.fromkeys(want.part for want in wants)
        unplaced = [part for part in parts if part not in self._passages and self._is_for_a_coder(part)]
        while unplaced and (is_idle or self._needs_stripe()) and self._start(unplaced[0]):
            del unplaced[0]
            is_idle = False
        coming, waiting = set(unplaced), list[_Want]()
        for want in wants:
            passage = self._passages.get(want.part)
            if not want.holder.gathers or (self._is_in_vain(want, passage) if passage else want.part not in coming):
                self._send_directly(want)
                continue
            waiting.append(want)
            if passage and passage.has_arrived and want.asked_at is None and want.holder.protocol:
                self._gather(want, passage)
        if (is_idle and not self._is_frugal) or self._is_retired:
            self._use_line(waiting)
        elif spell != self._spells[-1]:
            self._send_late(waiting, is_idle=False)

    def _watch_line(self) -> bool:
        """Whether a spell has just ended in which the line was idle."""
        (began_at, before), now, bytes_s = self._spells[-1], self._now(), self._bytes_s
        if now < began_at + max(_SPELL_S, _SPELL_BYTES / bytes_s):
            return False
        self._spells.append((now, total := self._uplink.sent_bytes))
        sent_bytes_s = (total - before) / (now - began_at)
        if len(self._spells) == self._spells.maxlen:
            began_at, before = self._spells[0]
            self._carried_bytes_s = max(self._carried_bytes_s, (total - before) / (now - began_at))
            if self._leaving and self._carried_bytes_s > _BUSY * bytes_s:
                self._uplink.pace.steady(self._carried_bytes_s, now)
        self._is_retired |= self._carried_bytes_s > FAST_BYTES_S
        running_s = now - self._spells[-2][0] - (self._clock.stalled_s - self._stalled_by_spell_s)
        self._stalled_by_spell_s = self._clock.stalled_s
        is_slow = sent_bytes_s < _BUSY * min(bytes_s, self._carried_bytes_s or math.inf)
        is_idle = is_slow and running_s > _BUSY * (now - self._spells[-2][0])
        for passage in () if is_idle else self._leaving:  # On a thin line one stripe takes minutes.
            keeps_up = total < passage.sent_before + _PATIENCE_BYTES
            if passage.unsent_bytes and keeps_up and passage.coder.link.silent_s() < LATE_S:
                passage.moved_at, self._delivery.progressed_at = self._clock(), now
        return is_idle

    def _ask_for_spare(self) -> None:
        """No holder's word makes it seem better than a usual one."""

        def note(holder: _Holder, reply: Message | None) -> None:
            holder.note_spare(min(reply.bytes_s, FIRST_BYTES_S) if isinstance(reply, Spare) else 0, self._now())
            self._changed.set()

        for holder in self._holders:
            holder.work = [one for one in holder.work if not one.has_arrived or self._clock() < one.moved_at + GATHER_S]
            if (link := holder.link).protocol and not holder.spare_bytes_s and self._now() > holder.ask_at:
                holder.ask_at = self._now() + REST_S
                for other in self._holders:
                    other.failures[holder.share] = 0
                # What a closed server sends to many would pass through another volunteer's line too.
                if not (link.relayed or introducers_of(link.server)):
                    link.send(GetSpare(), partial(note, holder))

    def _is_for_a_coder(self, part: Run) -> bool:
        if not self.is_striping or part.chunks < LEAST_STRIPE_CHUNKS:
            return False
        takers = self._takers(part)
        if self._is_frugal and len(takers) >= LEAST_TAKERS and self._delivery.elapsed_s() < _SOON_S:
            return True  # What they have to spare is yet to be heard.
        least_bytes_s = passed_bytes(part.chunks) / self._allowed_s(part)
        return len(takers) >= LEAST_TAKERS and any(holder.spare_bytes_s >= least_bytes_s for holder in takers)

    def _allowed_s(self, part: Run) -> float:
        """A coder must be done before the device could have sent seven shares of all the rest."""
        direct_s = WRITE_QUORUM * self._chunks_from[part] * RECORD_BYTES / self._bytes_s
        return _LONGEST_S if self._is_frugal else min(max(direct_s, _SOON_S), _LONGEST_S)

    def _takers(self, part: Run) -> list[_Holder]:
        lacking = self._lacking(part) - self._sent_directly.get(part, set())
        return [holder for holder in self._holders if holder.share in lacking and holder.gathers]

    def _speaks(self, holder: _Holder) -> bool:
        """Whether it can gather. At first, one whose welcome has yet to come is taken to."""
        if holder.link.down:
            return False
        return bool(holder.protocol) or self._delivery.elapsed_s() < LATE_S

    def _is_in_vain(self, want: _Want, passage: _Passage) -> bool:
        if passage.has_failed or (passage.has_arrived and passage.coder.link is want.holder.link):
            return True
        if want.asked_at is None:
            return want.holder.failures[passage.coder.share] >= _FAILURES
        return self._clock() > want.asked_at + GATHER_S + LATE_S

    def _needs_stripe(self) -> bool:
        unsent = [passage.unsent_bytes for passage in self._leaving if not passage.has_failed]
        return sum(map(bool, unsent)) < _STREAMS or sum(unsent) < _SPELL_S * self._bytes_s

    def _start(self, part: Run) -> bool:
        """False if no coder has time for it now."""
        busy = {passage.coder for passage in self._leaving if passage.unsent_bytes}
        takers = self._takers(part)
        able = [holder for holder in takers if holder not in busy and holder.protocol]
        coder = min(able, key=lambda holder: holder.done_in_s(part.chunks) + self._lead_s(holder.link), default=None)
        if not coder or coder.done_in_s(part.chunks) > self._allowed_s(part):
            return False
        passage = _Passage(part, coder, len(takers) // 2 + 1, self._clock(), self._uplink.sent_bytes)
        self._passages[part] = passage
        coder.work.append(passage)
        self._leaving[passage] = asyncio.create_task(self._send_stripe(passage))
        return True

    def _lead_s(self, link: Link) -> float:
        """A stripe leaves only after those of other saves for the same coder, which get a part of the line."""
        stripes = () if self._is_frugal else self._delivery.peers.stripes.items()
        ahead_bytes = sum(stripe.length_of(stripe.unsent) for stripe, to in stripes if to is link)
        return _TRIPS * link.least_s + _STREAMS * ahead_bytes / self._bytes_s

    def _use_line(self, waiting: list[_Want]) -> None:
        unplaced = [want for want in waiting if want.part not in self._passages]
        for want in unplaced:
            if want.part == unplaced[0].part:
                self._send_directly(want)
        self._send_late(waiting, is_idle=True)

    def _send_late(self, waiting: list[_Want], *, is_idle: bool) -> None:
        """A holder that keeps getting earlier shares is held up by its own line, and would only get them twice."""
        delivery = self._delivery
        awaited = [
            0 if key in delivery.stored_by or (key in delivery.pending and one.link.silent_s() < _SOON_S) else math.inf
            for key, one in zip(delivery.holders.servers, self._holders, strict=True)
        ]
        for want in self._wants:
            awaited[want.holder.share] += want.part.chunks * RECORD_BYTES
        if not (needed := sorted(awaited)[:WRITE_QUORUM])[-1]:
            # A holder that is left behind fetches three shares in place of one.
            needed = sorted(filter(math.isfinite, awaited))
        direct_s = sum(needed) / self._bytes_s if is_idle else math.inf
        for want in waiting:
            if (passage := self._passages.get(want.part)) and awaited[want.holder.share] <= 2 * needed[-1]:
                since, (asked_at, got_at) = want.asked_at or passage.moved_at, want.holder.gathered
                since = max(since, got_at) if asked_at <= since else since
                trips_s = _TRIPS * (want.holder.link.least_s + passage.coder.link.least_s)
                waited_s, due_s = self._clock() - since - min(trips_s, _SOON_S / 2), passage.due_s
                due_s = GATHER_S if self._is_frugal else due_s  # Its coder may have the other files' stripes too.
                if waited_s > min(direct_s, due_s) and self._send_directly(want) and waited_s > due_s:
                    self._note_miss(passage)

    def _send_directly(self, want: _Want) -> bool:
        """Unless so much is on its way to that holder that this would only wait, in memory and before any stripe."""
        bytes_s = min(self._uplink.pace.sure_bytes_s, self._bytes_s)
        room = min(_AHEAD_S * bytes_s / TOTAL_SHARES / RECORD_BYTES, 4 * MAX_RUN_CHUNKS)
        if self._is_retired or not (self._has_begun or bytes_s < FAST_BYTES_S):
            room = 4 * MAX_RUN_CHUNKS
        if want.reply.done() or want.holder.direct_chunks > max(0, room - want.part.chunks):
            return False
        want.holder.direct_chunks += want.part.chunks
        self._sent_directly.setdefault(want.part, set()).add(want.holder.share)
        self._settle(want, None)
        return True

    # ---- One stripe ----

    async def _send_stripe(self, passage: _Passage) -> None:
        coder, reply = passage.coder, None
        with suppress(OSError):  # Sending its shares then fails in the same way.
            replies: list[Message | None] = []
            passage.request = coder.link.send(await self._make(passage.part, coder.share), replies.append)
            self._delivery.peers.stripes[passage.request] = coder.link
            try:
                await passage.request.answered()
            finally:
                del self._delivery.peers.stripes[passage.request]
            (reply,) = replies
        del self._leaving[passage]
        passage.request, passage.moved_at = None, self._clock()
        if isinstance(reply, Done):
            passage.has_arrived, passage.taken = True, 1
            passage.queued_chunks = sum(other.part.chunks for other in coder.work if other.has_arrived)
            for want in [want for want in self._wants if want.holder is coder and want.part == passage.part]:
                self._settle(want, reply)
        else:
            self._give_up(passage)
        self._changed.set()

    def _gather(self, want: _Want, passage: _Passage) -> None:
        def note(reply: Message | None) -> None:
            if isinstance(reply, Done):
                holder.gathered, holder.failures[coder.share] = max(holder.gathered, (asked_at, self._clock())), 0
                self._note_taken(passage)
                self._settle(want, reply)
            elif want in self._wants:
                holder.failures[coder.share] += 1
                want.asked_at = -math.inf
                self._note_miss(passage)
            self._changed.set()

        (first, _, count), holder, coder = want.part, want.holder, passage.coder
        want.asked_at = asked_at = self._clock()
        request = Gather(self._delivery.header.raw, holder.share, first, count, coder.link.server.key)
        holder.link.send(request, note, patient=True)

    def _note_taken(self, passage: _Passage) -> None:
        passage.taken += 1
        if passage.taken == passage.enough and passage in (coder := passage.coder).work:
            bytes_s = passed_bytes(passage.queued_chunks) / max(self._clock() - passage.moved_at, MOMENT_S)
            coder.is_measured = True
            coder.work.remove(passage)
            if not self._clock.is_starved:  # Or the time says little about the coder.
                coder.note_spare(2 / (1 / coder.spare_bytes_s + 1 / bytes_s), self._now())

    def _note_miss(self, passage: _Passage) -> None:
        passage.missed += 1
        if passage.missed > LIARS:
            self._give_up(passage)

    def _give_up(self, passage: _Passage) -> None:
        passage.has_failed = True
        passage.coder.note_spare(0, self._now())

    def _settle(self, want: _Want, reply: Message | None) -> None:
        self._wants.pop(want, None)
        if not want.reply.done():
            want.reply.set_result(reply)
