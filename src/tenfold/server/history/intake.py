"""Which of the copies that a save replaces stay: those that history names, and those that have seen a midnight.

A save pays only for a pin: the replaced copy stays in its file's row until it is put on the shelf. The log needs only
the day of the change, since replaying it replaces the same copies again.

A server that has missed some saves may not know whether they named the copy that it had. It holds such an *undecided*
copy without listing it, until repair brings the fellow holders' lists and headers, and the kept versions after it.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence

from tenfold.format.history import NO_NAME, WHOLE
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.kept import Lists
from tenfold.protocol.file import holding, keeping
from tenfold.protocol.file.state import Copy, FileState
from tenfold.server.history.ceiling import Ceiling
from tenfold.server.history.holds import HURRIED_FILES, HURRIED_HOLDS, Holds
from tenfold.server.serving.shares import Shares
from tenfold.store.arm import urgency
from tenfold.store.store import Urgency

MAX_WAITING_FILES = 8192
"""Each stays decoded in memory. With more, rewrites have to wait."""
UNDECIDED_S = 3600.0
"""If all holders answer after this long and a copy is still undecided, the version that would tell has given way."""


def _complete(copies: Iterable[Copy]) -> Iterator[Header]:
    return (copy.header for copy in copies if not copy.missing)


class Intake:
    def __init__(self, shares: Shares, holds: Holds, ceiling: Ceiling) -> None:
        self._store, self._archive, self._holds, self._ceiling = shares.store, shares.store.archive, holds, ceiling
        self.on_erasure: Callable[[bytes], None] = lambda index: None
        self.on_late: Callable[[bytes], None] = lambda index: None
        """Hears of a file whose new copy may have been on other holders since an earlier day."""
        self._overtaken: dict[bytes, bytes] = {}
        """By file, a copy that was saved. The notice of a save that this server missed has replaced its own."""

    def resume(self) -> None:
        """At a start, while the store still has the copies that replaying its log has replaced."""
        for index, copies in self._store.superseded().items():
            state, within_s = self._store.head(index), int(self._store.replayed_age_s)
            self._hold_for_nights(copies, state, within_s)
            self._hold(index, copies, state, within_s=within_s)
            if self._store.holds(index) or any(copy.header.history for copy in copies):
                card = self._archive.card(index)  # It may have these holds already, and they count twice until settled.
                self._holds.queue(index, hurried=bool(card and card.held_bytes))
                self._ceiling.recount(index, self._holds.for_nights(index), state)
        if self._holds.waiting:
            self._store.record_holds()  # The log is being written again, so another start could not date them.

    def note(self, index: bytes, old: FileState, new: FileState) -> None:
        if new.copies and not old.copy((copy := new.copies[-1]).header.id, copy.share):
            self._note_arrival(old, new)
            if old.copies and old.copies[-1].header.id != copy.header.id:
                self._ceiling.note_arrival(old.copies[-1], copy)
            if holding.is_late(copy, self._holds.now_s()):
                self.on_late(index)
        for waiting in old.copies:
            dated = new.copy(waiting.header.id, waiting.share) if waiting.day == holding.NOT_YET else None
            if dated and dated.day != holding.NOT_YET and holding.is_late(dated, self._holds.now_s()):
                self.on_late(index)
        if not (leaving := [copy for copy in old.copies if not new.copy(copy.header.id, copy.share)]):
            if new.notice is not old.notice and old.copies and old.copies[0].header.version == old.floor():
                self._overtaken[index] = old.floor().id
                if len(self._overtaken) > MAX_WAITING_FILES:
                    del self._overtaken[next(iter(self._overtaken))]
            if (not old.copies or old.copies[-1].missing) and new.copies and not new.copies[-1].missing:
                history = new.copies[-1].header.history
                if history and history.kept != NO_NAME:
                    self._holds.on_gap(index)
            return
        for copy in self._hold_for_nights(leaving, new):
            self._ceiling.note_hold(copy, new)
        if self._ceiling.expects(index):
            self._holds.queue(index)
        if not (before := leaving[0].header.history or leaving[-1].header.history):
            if self._archive.card(index):  # One of them may be the anchor.
                self._hold(index, leaving, new)
            return
        overtaken = self._overtaken.pop(index, b"")
        if not self._needs_no_hold(leaving, new):
            self._hold(index, leaving, new, overtaken or old.floor().id)
        after = new.copies[0].header.history if new.copies else None
        if not after or after.since != before.since:
            self.on_erasure(index)
            if index in self._holds.waiting or self._store.holds(index) or self._archive.card(index):
                self._holds.queue(index, hurried=True)
        elif after.kept != before.kept and all(copy.header.id != new.copies[0].header.parent for copy in leaving):
            self._holds.on_gap(index)

    def _hold_for_nights(self, leaving: Sequence[Copy], state: FileState, within_s: int = 0) -> list[Copy]:
        """The rule of `holding.py`. Returns those that it holds."""
        held = []
        for copy in leaving:
            if (day := self._store.left_day(copy)) and (nights := holding.nights_of(copy, state, day)).last:
                is_from_writer = not within_s and urgency.get() is not Urgency.REPAIR
                known = [*(one.header for one in leaving), *state.headers()]
                ending = keeping.ending(
                    copy.header, known, self._holds.now_s(), within_s, is_from_writer=is_from_writer
                )
                self._holds.hold(copy.header, ending._replace(nights=nights))
                held.append(copy)
        return held

    def _note_arrival(self, old: FileState, new: FileState) -> None:
        """Unless its parent is kept, nothing else would show when a save from a slow clock was made.

        A time that seems ahead is not noted. This clock may be the slow one, and the save would be shown too early.
        """
        if not (old.copies and new.copies and (history := (header := new.copies[-1].header).history)):
            return
        now_s, parent, holds = self._holds.now_s(), old.copies[-1].header, self._holds
        if header.parent != parent.id or now_s - history.time_us // 10**6 <= keeping.CLOCK_SLACK_S:
            return
        is_edit = history.kept != NO_NAME and parent.history and parent.history.time_us != history.time_us
        if is_edit and urgency.get() is not Urgency.REPAIR and len(holds.waiting) < HURRIED_FILES:
            times_us, earlier = holds.signed_times_us(header.index), holds.arrivals.get(header.index, {})
            times_us.update(one.history.time_us for one in old.headers() if one.history)
            earlier = {time_us: at_s for time_us, at_s in earlier.items() if time_us in times_us}
            holds.arrivals[header.index] = {history.time_us: now_s} | earlier
            holds.queue(header.index)

    def admit(self, state: FileState, header: Header, added_chunks: int) -> None:
        if len(self._holds.waiting) > MAX_WAITING_FILES and state.copies:
            base, day = state.copies[-1], holding.day_of(header, self._holds.now_s())
            if holding.is_held(base, header, day) or (
                header.history and keeping.is_rewrite(base.header, header, added_chunks)
            ):
                raise Refusal(Reason.BUSY, "this server is behind with putting earlier versions away")
        self._ceiling.admit(state, header, added_chunks)

    def _needs_no_hold(self, leaving: Sequence[Copy], state: FileState) -> bool:
        """As after most small saves: the one copy that is left is a child which does not name it."""
        if len(leaving) > 1 or len(state.copies) != 1 or state.doubts:
            return False
        header, child = leaving[0].header, state.copies[0].header
        before, after, card = header.history, child.history, self._archive.card(header.index)
        is_unnamed = before and after and before.kept == after.kept and not before.flags & WHOLE
        return bool(is_unnamed) and child.parent == header.id and not (card and header.id.startswith(card.anchor))

    def _hold(
        self, index: bytes, leaving: Sequence[Copy], state: FileState, old_floor_id: bytes = b"", within_s: int = 0
    ) -> None:
        """The copies were replaced just now, or `within_s` before."""
        others, floor_id, copies = state.headers(), state.floor().id, (*leaving, *state.copies)
        known = [*(copy.header for copy in leaving), *others]
        kept, card = keeping.to_keep(known, floor_id), self._archive.card(index)
        now_s, is_from_writer = self._holds.now_s(), not within_s and urgency.get() is not Urgency.REPAIR
        for copy in leaving:
            ending = keeping.ending(copy.header, known, now_s, within_s, is_from_writer=is_from_writer)
            is_replaced = copy.header.id == old_floor_id != floor_id
            if copy.header in kept or (is_replaced and any(keeping.is_surely_named(copy.header, h) for h in others)):
                self._holds.keep(copy.header, ending)
            elif self._is_undecided(copy.header, known, floor_id, copies) and self._has_room_for_undecided(index):
                self._store.hold(index, copy.header.id, b"")
                self._holds.undecided.setdefault(index, {})[copy.header] = ending
                self._holds.queue(index)
                self._holds.on_gap(index)
            elif card and copy.header.id.startswith(card.anchor):
                self._store.hold(index, copy.header.id, b"")
                self._holds.queue(index)
            else:
                continue
            self._holds.settled.pop((index, copy.header.id), None)

    @staticmethod
    def _is_undecided(header: Header, known: list[Header], floor_id: bytes, copies: Iterable[Copy]) -> bool:
        return keeping.may_be_named(header, known, floor_id) or keeping.may_lend(header, known, _complete(copies))

    def _has_room_for_undecided(self, index: bytes) -> bool:
        others = self._holds.undecided.get(index)
        return len(others) < HURRIED_HOLDS // 2 if others else len(self._holds.undecided) < MAX_WAITING_FILES

    async def decide(self, lists: Lists) -> list[Header]:
        """Keeps a file's undecided copies, as far as the other holders' lists and headers tell.

        Returns those to `free` once this server has every version that those lists vouch for.
        """
        if not (asked := list(self._holds.undecided.get(index := lists.index, ()))):
            return []
        vouched = [offer.id for offer in lists.offers.values() if offer.is_vouched]
        lowest = min((header.sequence for header in asked if header.id not in vouched), default=math.inf)
        later = [one for one in lists.offers.values() if any(at.sequence > lowest for at in one.by_server.values())]
        known = await lists.headers(later)
        state, held = await self._store.load(index), self._holds.held(index)
        known += [*state.headers(), *(one.copy.header for one in held)]
        saved = state.floor().id, *vouched, *(one.copy.header.id for one in held if one.ending)
        kept, undecided, needless = keeping.to_keep(known, *saved), self._holds.undecided.get(index, {}), []
        coming = [*(one for one in known if one.id in vouched), *_complete(state.copies)]
        for header in filter(undecided.__contains__, asked):
            if header.id in vouched or header in kept:
                self._holds.keep(header, undecided[header])
                self._holds.end_doubt(header)
            elif (
                lists.has_all
                and lists.are_caught_up
                and self._holds.now_s() >= undecided[header].latest_s + UNDECIDED_S
            ) or not (keeping.may_be_named(header, known, *saved) or keeping.may_lend(header, known, coming)):
                needless.append(header)
        return needless
