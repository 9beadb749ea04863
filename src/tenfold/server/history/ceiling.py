"""Which saves are refused for the sake of what history has promised to keep: holds, and guarded versions.

1. A member's files and what is promised stay under the ceiling, of one and a half quotas. A save that would pass it is
   refused. Other history is not counted, since it gives way. A guarded version counts only as far as it is larger
   than its file's holds, so that a second rewrite in a day is seldom refused.
2. Deleting and cutting short always pass. They only move bytes from the files to the holds.
3. A member who changes at most a sixteenth of the quota's worth of files each day is never refused. Eight such days
   fill the half quota, so at a full quota they pass the ceiling a little: by what the shelf adds, and by a ninth day
   for two hours after midnight.
4. Directories, restores and saves that change only the header may add a MiB a day above the ceiling. So names can
   still be removed, and history forgotten.
5. Saves that the owner signs as bringing in nothing new get one more quota, which no ordinary save can use up: those
   that unshare, restore, revive, cut short, or change only names or the header. Rule 4 is then left to colleagues.
   The second quota that `accounting.limit_for` lets their files have is part of that one.
6. On more than ten servers the ceiling and the second quota are audited. Near them, saves wait for that.
7. A file's holds are charged to the owner of its newest held version. So a save under another deed, even one that cuts
   the file short, needs room for them all.
8. Of what is held of files that an unsharing has closed, three quarters are *lent*: they count against the second
   quota instead of the ceiling, up to three quarters of it. So saves go on after a person is removed. Those that need
   the loan must leave the ways back as much again as they have put on hold, since a restore would hold that too.

A file's card says what is promised of it. Until the file is settled, that is estimated from the headers of its saves.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.deed import Pass, owner_of
from tenfold.format.history import UNREFUSED
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.file import holding, keeping
from tenfold.protocol.file.accounting import OVERDRAFT_BYTES, share_bytes
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES, Copy, FileState
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.wire.status_messages import Usage
from tenfold.server.history.closed import ClosedFiles, is_closed
from tenfold.server.history.lists import SHELVED_RECORD_BYTES, whole_bytes
from tenfold.server.limits.audit import Audits
from tenfold.server.serving.shares import Shares
from tenfold.store.archive import Card

_DAILY_PART = 16
_DAYS_HELD = holding.HOLD_DAYS + 1


class _Cost(NamedTuple):
    """What one save adds to what is promised of its file."""

    held_bytes: int = 0
    guarded_bytes: int = 0
    exposed_bytes: int = 0
    """As on a card, after the save."""
    begins_hold: bool = False


@dataclass(slots=True)
class _Expected:
    """What a file's saves have added since it was last settled."""

    owner: bytes
    held_bytes: int = 0
    guarded_bytes: int = 0
    exposed_bytes: int = 0
    held: set[bytes] = field(default_factory=set)
    """The ids of the versions whose holds it has counted."""


class Ceiling:
    """`files_bytes` is what the quota charges a member on this server."""

    def __init__(self, shares: Shares, roster: Callable[[], Roster], files_bytes: Callable[[bytes], int]) -> None:
        self._store, self._archive, self._peers = shares.store, shares.store.archive, shares.peers
        self._files_bytes = files_bytes
        self.closed = ClosedFiles(shares.store)
        self._audits = Audits(shares.peers, lambda key: self._all_bytes(key) - self.lent_bytes(key), roster, _counted)
        self._audits_with_lent = Audits(shares.peers, self._all_bytes, roster, _counted_with_lent)
        self._expected: dict[bytes, _Expected] = {}
        self._expected_held, self._expected_guarded = Counter[bytes](), Counter[bytes]()
        self._changed: dict[int, Counter[bytes]] = {}
        """By day and owner, the size of the files that had a version put on hold."""
        self._newly_held: dict[int, Counter[bytes]] = {}
        self._overdrawn: dict[int, Counter[bytes]] = {}

    async def close(self) -> None:
        await self._audits.close()
        await self._audits_with_lent.close()

    def held_bytes(self, owner: bytes) -> int:
        account = self._archive.accounts.get(owner)
        return (account.held_bytes if account else 0) + self._expected_held[owner]

    def lent_bytes(self, owner: bytes) -> int:
        """Rule 8."""
        return self.closed.held_bytes(owner) * 3 // 4

    def _all_bytes(self, owner: bytes) -> int:
        return self._files_bytes(owner) + self.held_bytes(owner)

    def newly_held_bytes(self, owner: bytes) -> int:
        """Today and yesterday."""
        today = self._now_s // holding.DAY_S
        return min(
            self.held_bytes(owner), sum(sums[owner] for day, sums in self._newly_held.items() if day >= today - 1)
        )

    def _guarded_bytes(self, owner: bytes) -> int:
        account = self._archive.accounts.get(owner)
        return (account.guarded_bytes if account else 0) + self._expected_guarded[owner]

    @property
    def _now_s(self) -> int:
        return self._peers.host.wall_us() // 10**6

    # ---- Refusing ----

    def admit(self, state: FileState, header: Header, added_chunks: int) -> None:
        base, owner = state.copies[-1] if state.copies else None, owner_of(header.deed)
        is_cut = header.deleted or (base and header.chunks < base.header.chunks and added_chunks <= 1)
        taken_over = 0 if header.deleted else self._others_held_bytes(header.index, owner.key)
        is_new_owner = base and not header.deleted and owner_of(base.header.deed).key != owner.key
        if is_cut and not (taken_over or is_new_owner):
            return
        cost = self._cost(base, header, added_chunks, holding.day_of(header, self._now_s)) if base else _Cost()
        cost = cost._replace(held_bytes=cost.held_bytes + taken_over)
        held, guarded = self.held_bytes(owner.key), self._guarded_bytes(owner.key) + cost.guarded_bytes
        if _tidies(header):
            guarded = 0
        if not (cost.held_bytes or (not is_cut and (held or guarded))):
            return
        growth = header.chunks * RECORD_BYTES + FILE_OVERHEAD_BYTES
        if base and owner_of(base.header.deed).key == owner.key:
            growth = max(0, header.chunks - base.header.chunks) * RECORD_BYTES
        files = self._files_bytes(owner.key)
        given, takes_back = self._quota_bytes(owner), holding.takes_back(header)
        quota = max(files, given)  # A member whose quota was lowered can still edit what they have.
        most = max(quota, 2 * given * takes_back)
        if not (base or _tidies(header)) and files + growth > most:
            return  # The quota refuses it. Scraps may then give way, and today's are not held.
        growth = min(growth, most - files)
        total, ceiling = files + growth + held + cost.held_bytes + guarded, _ceiling_bytes(given, files)
        most_lent, added = given * 3 // 4, growth + cost.held_bytes + guarded
        bound, lent = holding.ceiling_bytes(given) + given, min(self.lent_bytes(owner.key), most_lent)
        limit = limit_with_lent = max(ceiling, bound * takes_back)
        if not takes_back:
            to_undo = (held - self.closed.held_bytes(owner.key) + cost.held_bytes) * 9 / 8 / self._audits.fair_part
            limit_with_lent = max(ceiling, min(ceiling + most_lent, bound - int(to_undo)))
        if (
            total - lent <= limit
            and total <= limit_with_lent
            and _fits_the_grid(self._audits, owner.key, added, limit)
            and (not lent or _fits_the_grid(self._audits_with_lent, owner.key, added, limit_with_lent))
        ):
            return
        changed = _worth(base.header) if base and cost.begins_hold else 0
        if not (
            self._is_light(owner.key, quota, changed, guarded)
            or ((_tidies(header) or not (added_chunks or is_cut)) and self._overdraw(owner.key, growth, cost, state))
        ):
            raise Refusal(Reason.HISTORY_FULL, "the owner's files and held versions would pass one and a half quotas")

    def _others_held_bytes(self, index: bytes, owner: bytes) -> int:
        """Rule 7."""
        sums = self._archive.card(index), self._expected.get(index)
        return sum(one.held_bytes for one in sums if one and one.owner != owner)

    def _quota_bytes(self, owner: Pass) -> int:
        return share_bytes(self._peers.groups.book.quota_of(owner.key, owner.quota_bytes))

    def _is_light(self, owner: bytes, quota_bytes: int, changed_bytes: int, guarded_bytes: int) -> bool:
        """Rule 3. A restart forgets the days' sums, so the holds are bounded too."""
        daily_bytes = quota_bytes * self._audits.fair_part / _DAILY_PART * 9 / 8 + 2 * FILE_OVERHEAD_BYTES
        today = self._today(self._changed)[owner] + changed_bytes
        most = max(today, guarded_bytes, *(sums[owner] for sums in self._changed.values()))
        return most <= daily_bytes and self.held_bytes(owner) + changed_bytes <= (_DAYS_HELD + 1) * daily_bytes

    def _overdraw(self, owner: bytes, growth: int, cost: _Cost, state: FileState) -> bool:
        """Rule 4. Each unconfirmed version may be held after the next midnight."""
        size = growth + cost.held_bytes + FILE_OVERHEAD_BYTES * (len(state.copies) > 1)
        overdrawn = self._today(self._overdrawn)
        if fits := overdrawn[owner] + size <= share_bytes(OVERDRAFT_BYTES):
            overdrawn[owner] += size
        return fits

    def _today(self, by_day: dict[int, Counter[bytes]]) -> Counter[bytes]:
        if (today := self._now_s // holding.DAY_S) not in by_day:
            for day in [day for day in by_day if not 0 < today - day < _DAYS_HELD]:
                del by_day[day]
            by_day[today] = Counter()
        return by_day[today]

    # ---- Counting ----

    def _cost(self, base: Copy, header: Header, added_chunks: int, day: int) -> _Cost:
        """A held or guarded version takes over the chunks that it shares with those that are replaced after it."""
        index, whole = header.index, whole_bytes(base.header.chunks)
        card, expected = self._archive.card(index) or Card(index, 0), self._expected.get(index)
        displaced = keeping.displaced_chunks(base.header, header, added_chunks) * SHELVED_RECORD_BYTES
        exposed = expected.exposed_bytes if expected else card.exposed_bytes
        if holding.is_held(base, header, day) and not (expected and base.header.id in expected.held):
            held = displaced + FILE_OVERHEAD_BYTES
            return _Cost(held, 0, whole - held, begins_hold=True)
        held, guarded = min(displaced, exposed), card.guarded_bytes + (expected.guarded_bytes if expected else 0)
        is_guarded = guarded or (header.history and base.header.id.startswith(header.history.kept))
        if not (is_guarded and keeping.is_rewrite(base.header, header, added_chunks)):
            return _Cost(held, 0, exposed - held)
        promised = guarded + held + card.held_bytes + (expected.held_bytes if expected else 0)
        return _Cost(held, max(0, min(displaced + FILE_OVERHEAD_BYTES, whole - promised)), exposed - held)

    def note_arrival(self, base: Copy, copy: Copy) -> None:
        """A version is charged as it comes. Otherwise any number could pass before the first is called saved."""
        self._expect(base.header, self._cost_of(base, copy), is_new=True)
        self._count_if_closed(base.header.index, copy.header)

    def _count_if_closed(self, index: bytes, newest: Header | None) -> None:
        sums = [one for one in (self._archive.card(index), self._expected.get(index)) if one and one.held_bytes]
        if sums and is_closed(newest):
            self.closed.note(index, sums[-1].owner, sum(one.held_bytes for one in sums))
        else:
            self.closed.note(index, b"", 0)

    def _cost_of(self, base: Copy, copy: Copy) -> _Cost:
        day = holding.day_of(copy.header, self._now_s) if copy.day == holding.NOT_YET else copy.day
        return self._cost(base, copy.header, copy.added_chunks, day)

    def note_hold(self, copy: Copy, state: FileState, *, is_new: bool = True) -> None:
        """The hold may not have been foreseen, as when only the notice came after midnight."""
        expected = self._expected.get(copy.header.index)
        if not (expected and copy.header.id in expected.held):
            whole = held = whole_bytes(copy.header.chunks)
            if child := next((one for one in state.copies if one.header.parent == copy.header.id), None):
                displaced = keeping.displaced_chunks(copy.header, child.header, child.added_chunks)
                held = whole_bytes(displaced)
            self._expect(copy.header, _Cost(held, 0, whole - held, begins_hold=True), is_new=is_new)

    def _expect(self, base: Header, cost: _Cost, *, is_new: bool) -> None:
        if not (cost.held_bytes or cost.guarded_bytes):
            return
        expected = self._expected.setdefault(base.index, _Expected(owner_of(base.deed).key))
        expected.held_bytes += cost.held_bytes
        expected.guarded_bytes += cost.guarded_bytes
        expected.exposed_bytes = cost.exposed_bytes
        self._expected_held[expected.owner] += cost.held_bytes
        self._expected_guarded[expected.owner] += cost.guarded_bytes
        self._today(self._newly_held)[expected.owner] += cost.held_bytes * is_new
        if cost.begins_hold:
            expected.held.add(base.id)
            self._today(self._changed)[expected.owner] += _worth(base) * is_new

    def expects(self, index: bytes) -> bool:
        return index in self._expected

    def recount(self, index: bytes, held: Sequence[Copy], state: FileState) -> None:
        """The file's card now has all but these `held` copies, and what has displaced its anchor or will do so."""
        if expected := self._expected.pop(index, None):
            self._expected_held[expected.owner] -= expected.held_bytes
            self._expected_guarded[expected.owner] -= expected.guarded_bytes
        for copy in held:
            self.note_hold(copy, state, is_new=False)
        card = self._archive.card(index)
        anchors = {copy for copy, _ in self._store.holds(index) if card and copy.header.id.startswith(card.anchor)}
        for base, copy in pairwise([*anchors, *state.copies]):
            if base.share == copy.share:
                self._expect(base.header, self._cost_of(base, copy), is_new=False)
        self._count_if_closed(index, state.newest())


def _ceiling_bytes(quota_bytes: int, files_bytes: int) -> int:
    """Files beyond a lowered quota can still be edited. Those of a second quota earn no more room for holds."""
    return max(quota_bytes, files_bytes) + max(quota_bytes, files_bytes - quota_bytes) // 2


def _fits_the_grid(audits: Audits, owner: bytes, added_bytes: int, limit_bytes: int) -> bool:
    """Rule 6."""
    try:
        audits.check(owner, added_bytes, limit_bytes, is_strict=True)
    except Refusal as refusal:
        if refusal.reason != Reason.OVER_QUOTA:
            raise
        return False
    return True


def _counted_with_lent(usage: Usage) -> list[int]:
    return [sum(usage.used_bytes[:1]) + sum(usage.held_bytes[:1])]


def _counted(usage: Usage) -> list[int]:
    return [_counted_with_lent(usage)[0] - sum(usage.lent_bytes[:1])]


def _tidies(header: Header) -> bool:
    """Whether it is of a directory, or serves a move or a restore."""
    return Tag.OVERDRAFT in header.tags or bool(header.history and header.history.flags & UNREFUSED)


def _worth(header: Header) -> int:
    """For rule 3, which is about files. Each save by renaming also changes a directory."""
    return 0 if _tidies(header) else whole_bytes(header.chunks)
