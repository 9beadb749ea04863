"""Freeing handed-over shares and spare copies, each only once its replacement is safe.

The slot's holder must have that version or a later saved one. It must also have just read back, from its disk, every
chunk that is about to be freed here, because its copy may be incomplete, or have rotted without its knowing.
Two random chunks are then fetched, against a holder that stores nothing. No proof could keep one from dropping the
share afterwards, so a liar is simply one of the three that a file can do without.
An unconfirmed version frees no older one. But once readers return it for good, a leaver does not wait with those.

A server with two shares is still only one disk. So if that holder has another share as well, the same must be true of
that one, and so on. All these holders then have their own shares and no share that is not covered among them, so the
copy here adds nothing to the number of different servers that hold different shares.

A share's earlier versions go first, since they lie on it. They are owed whether or not the file has been deleted.
A copy from before today goes only once the slot's holder would hold it for the same midnights.

A server that departs may be switched off only when it has no mark left, or none but for copies that nobody can need.
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress

from tenfold.base.tasks import stop
from tenfold.base.waiting import together
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.peers.inquiry import Inquiry
from tenfold.peers.possession import proves
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file import accept, recovery
from tenfold.protocol.file.danger import LAST_SHARE, ROUTINE
from tenfold.protocol.file.reading import WRITE_QUORUM, Answer
from tenfold.protocol.file.state import Copy, FileState
from tenfold.protocol.file.summary import Summary, is_deleted
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT, View
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.repair_messages import MAX_SUPPLY_CHUNKS, Mend, Verify
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.compare import table
from tenfold.server.compare.comparison import Difference
from tenfold.server.history.service import History
from tenfold.server.limits.budget import Chore
from tenfold.server.membership import Membership
from tenfold.server.repair.jobs import Jobs
from tenfold.server.repair.review import Reviews
from tenfold.server.serving.shares import Shares
from tenfold.store.store import DiskFullError, StoreError, Urgency

RETRY_S = (2.0, 3600.0)
RETURN_S = 3600.0
"""How long a server that the roster prefers keeps a lost slot's shares, since it will be asked to take it back."""
_MARK = b"repair/held/"
_SAMPLES = 2
_FILE_COST = 8
"""About the requests that freeing one share takes."""
_AT_ONCE = 4
_MARKS_AT_ONCE = 4
"""One slow successor must not keep the other groups waiting."""
_VERIFY_S = 30.0

Mark = tuple[Group, int]
"""A group, and a share number that this disk may have copies of."""


def _key(mark: Mark) -> bytes:
    group, share = mark
    return _MARK + bytes([group.bits, share]) + group.prefix.to_bytes(2)


def _has_passed(answer: Answer | None, copy: Copy) -> bool:
    """Whether a holder has a later version than this copy that it does not know to be saved."""
    return bool(answer and any(one.version > max(answer.floor, copy.header.version) for one, _ in answer.copies))


async def _has_failed(inquiry: Inquiry, header: Header) -> bool:
    """Whether a version can never have been saved."""
    witnesses = [inquiry.answers[key] for key in inquiry.counted]
    has_lost = header.sequence >= inquiry.least_sequence and recovery.has_lost(witnesses, header)
    return has_lost or await inquiry.is_denied(header, WRITE_QUORUM, False)


class Surplus:
    """Marks are on disk before the copies that they stand for, so no scan is needed to know where to look."""

    def __init__(self, shares: Shares, membership: Membership, jobs: Jobs, reviews: Reviews, history: History) -> None:
        self._giver = history.giver
        self.freed = 0
        self._shares = shares
        self._store = shares.store
        self._peers = shares.peers
        self._key = shares.peers.key
        self._membership = membership
        self._jobs = jobs
        self._reviews = reviews
        self._marks: dict[Mark, tuple[float, float]] = {}
        """Since when each has been surplus, and when to look at it next."""
        self._used: dict[Mark, None] = {}
        self._needed: dict[Mark, dict[bytes, Holdup]] = {}
        """While departing: the files whose copies the grid could not do without, at the last sweep of each mark."""
        self._task: asyncio.Task[None] | None = None
        for key, _ in self._store.meta_items(_MARK):
            self._restart((Group(key[-4], int.from_bytes(key[-2:])), key[-3]))
        history.keeper.settler.on_surplus = self._mark_history

    def mark(self, group: Group, share: int) -> None:
        self._store.put_meta(_key((group, share)), b"1")
        self._used[group, share] = None
        self._needed.pop((group, share), None)
        self._restart((group, share))

    def _mark_history(self, index: bytes, share: int) -> None:
        if (mark := (self._membership.seat(index).group, share)) not in self._marks:
            self.mark(*mark)

    async def restore_marks(self) -> None:
        """A fresh store has kept its files and dropped the marks. Call it at a start, before anything is stored.

        Release 0.6.0 also dropped those that stood only for the earlier versions of buried files.
        """
        bits, found = self._membership.roster.placement.bits, set[Mark]()
        if self._store.fresh:
            async for index, _ in table.scan(self._store, Group(0, 0)):
                found.update((Group.of(index, bits), share) for share in self._store.shares(index))
        found.update((Group(bits, prefix), share) for prefix, share in self._store.archive.shares(bits))
        for index in self._store.superseded():
            found.update((Group.of(index, bits), share) for share in self._giver.shares(index))
        with suppress(DiskFullError):  # It is better to start, and serve what it has.
            for group, share in sorted(found - self._marks.keys()):
                self.mark(group, share)

    @property
    def marks(self) -> Collection[Mark]:
        return self._marks.keys()

    def owed_groups(self) -> set[Group]:
        """Those that would lose something with this departing server's disk, or have yet to hear that none would."""
        owed = {mark[0] for mark in self._marks if self._needed.get(mark, True)}
        owes_nothing = not (owed or self._membership.seats())
        is_said = self._membership.farewells.is_said(owes_nothing=owes_nothing)
        return {Group(0, 0)} if owes_nothing and not is_said else owed

    def owed_files(self) -> dict[bytes, Holdup]:
        """Of the slots that have moved."""
        return {index: holdup for holdups in self._needed.values() for index, holdup in holdups.items()}

    def reconsider(self, group: Group) -> None:
        for mark in self._marks:
            if mark[0].covers(group):
                self._restart(mark)

    def tick(self) -> None:
        if self._membership.departing:
            self.owed_groups()  # That says farewell when the time has come, even if nobody asks.
        now, bits = self._peers.host.now(), self._membership.roster.placement.bits
        for mark in [mark for mark in self._marks if mark[0].bits < bits]:
            for part in mark[0].at(bits):
                self.mark(part, mark[1])
            self._unmark(mark)
        if self._task and not self._task.done():
            return
        due = [mark for mark, (_, due_at) in self._marks.items() if due_at <= now and self._is_surplus(mark)]
        if due:
            self._task = asyncio.create_task(self._sweep_all(due))

    async def verify(self, request: Verify) -> Done:
        """The holder's part."""
        index, share = request.index, request.share
        state = await self._store.load(index)
        copies = [copy for copy in state.copies if copy.share == share and copy.header.sequence >= request.sequence]
        if not copies:
            raise Refusal(Reason.NOT_HELD, "this server has no copy of that share")
        with self._store.working_for(Urgency.REPAIR):
            for copy in copies:
                if (count := min(request.count, copy.header.chunks - request.first)) > 0:
                    await self._shares.records(copy, request.first, count)
        await self._store.durable(index)
        if self._membership.seat(index).slot != share:
            raise Refusal(Reason.WRONG_SHARE, "this server does not hold that slot")
        return Done()

    async def close(self) -> None:
        if self._task:
            await stop([self._task])

    def _restart(self, mark: Mark) -> None:
        now = self._peers.host.now()
        self._marks[mark] = now, now + RETRY_S[0]

    def _unmark(self, mark: Mark) -> None:
        self._store.put_meta(_key(mark), None)
        self._marks.pop(mark, None)
        self._needed.pop(mark, None)

    def _is_surplus(self, mark: Mark) -> bool:
        (group, share), seat = mark, self._membership.seat_of(mark[0])
        if seat.group != group or seat.share == share or seat.holders[share] == self._key:
            return False
        preferred = any(server.key == self._key for server in self._membership.roster.placement.preferred(group))
        returning = preferred and seat.share is None and not self._membership.departing
        return not returning or self._peers.host.now() - self._marks[mark][0] > RETURN_S

    async def _sweep_all(self, marks: list[Mark]) -> None:
        await together(map(self._sweep_and_rest, marks), _MARKS_AT_ONCE)

    async def _sweep_and_rest(self, mark: Mark) -> None:
        freed, left, holdups = self.freed + self._giver.freed, True, dict[bytes, Holdup | None]()
        self._used.pop(mark, None)
        with suppress(Refusal, StoreError, DiskFullError):
            left = await self._sweep(mark, holdups)
            if not left and mark not in self._used and mark in self._marks and self._is_surplus(mark):
                self._unmark(mark)
        if mark in self._marks:
            now = self._peers.host.now()
            since = now if self.freed + self._giver.freed > freed else self._marks[mark][0]
            # Servers that have changed slots wait for each other in a chain, so their rests add up.
            part = 4 if {Holdup.COPYING, Holdup.SWAPPING}.isdisjoint(holdups.values()) else 64
            self._marks[mark] = self._marks[mark][0], now + min(RETRY_S[0] + (now - since) / part, RETRY_S[1])

    async def _sweep(self, mark: Mark, holdups: dict[bytes, Holdup | None]) -> bool:
        """Whether any copies are left, or may be about to arrive."""
        group, share = mark
        seat = self._membership.seat_of(group)
        if not self._membership.is_absent(seat.holders[share]):
            await self._free_all(mark, seat.view, holdups)
        left = table.with_share(self._store, group, share)
        for index in left if seat.slot != NO_SLOT else ():
            await asyncio.sleep(0)
            if await self._is_behind(index, seat.slot, share):
                self._jobs.want(index, seat.slot, LAST_SHARE)
        left += await self._with_history(mark)
        jobs = self._jobs.jobs.values()
        arriving = any(job.share == share and job.running and group.holds(job.index) for job in jobs)
        if self._membership.departing and not (arriving or mark in self._used) and mark in self._marks:
            self._needed[mark] = {index: why for index in left if (why := holdups.get(index, Holdup.SILENT))}
        if left and seat.slot == NO_SLOT:
            await seat.offer_shares()
        return bool(left) or arriving

    async def _with_history(self, mark: Mark) -> list[bytes]:
        return [index for index, shares in (await self._giver.files(mark[0])).items() if mark[1] in shares]

    async def _is_behind(self, index: bytes, slot: int, share: int) -> bool:
        """Summaries do not tell share numbers apart, so they cannot show that this server lacks its own."""
        if slot not in self._store.shares(index):
            return True
        state = await self._store.peek(index)
        own, other = state.held(slot), state.held(share)
        return bool(other and (not own or own.version < other.version))

    async def _free_all(self, mark: Mark, view: View, holdups: dict[bytes, Holdup | None]) -> None:
        """Notes in `holdups` what each file waits for, or None if the grid can do without what stays here."""
        holder = view.servers[mark[1]]
        theirs: dict[bytes, bytes] = {}

        async def note(differences: list[Difference]) -> None:
            theirs.update((one.file, one.theirs.get(holder, b"")) for one in differences)

        async def free(index: bytes, summary: bytes) -> None:
            async def is_covered(header: Header) -> bool:
                inquiry = Inquiry(self._peers, index)
                return await self._is_covered(inquiry, view, Copy(header, mark[1], 0), inquiry.is_acknowledged)

            await self._membership.budget.turn(Chore.REPAIR, _FILE_COST, ROUTINE)
            await asyncio.sleep(0)
            if holdup := await self._giver.hand_over(index, mark[1], view, is_covered):
                holdups[index] = holdup
                return
            covered = await self._free(mark, view, index, summary)
            if self._membership.departing:
                holdups[index] = await self._hand_over(mark, view, index, covered)

        files = dict.fromkeys(table.with_share(self._store, *mark) + await self._with_history(mark))
        if files and await self._reviews.compare(mark[0], [holder], note, files):
            heads = {index: theirs.get(index, table.summary_of(self._store, index)) for index in files}
            await together((free(index, summary) for index, summary in heads.items()), _AT_ONCE)

    async def _free(self, mark: Mark, view: View, index: bytes, summary: bytes) -> list[Copy]:
        """Returns the copies that are covered."""
        share, sequence = mark[1], Summary.unpack(summary).sequence
        if not summary or share not in self._store.shares(index):
            return []
        own = [copy for copy in (await self._store.peek(index)).copies if copy.share == share]
        if not sequence and is_deleted(Summary.unpack(summary)):  # A stand-in puts off even a deletion.
            await self._peers.ask(view.servers[share], Mend(index, share, awaited=False), LATE_S)
        if not any(copy.header.sequence <= sequence or (summary and copy.missing) for copy in own):
            if is_deleted(Summary.unpack(summary)):  # A thief's deletion can be final under a lower number.
                await (inquiry := Inquiry(self._peers, index)).take([view.servers[share]])
                await self._shares.learn(index, inquiry.taught)
            return []
        inquiry, covered, is_bare = Inquiry(self._peers, index), list[Copy](), share not in self._giver.shares(index)
        for copy in own:
            if await self._is_covered(inquiry, view, copy, inquiry.is_acknowledged):
                if not covered and await self._giver.hand_over_days(index, share, view):
                    break
                covered.append(copy)
                if is_bare:
                    await self._drop(mark, view, copy, inquiry)
        return covered

    async def _hand_over(self, mark: Mark, view: View, index: bytes, covered: list[Copy]) -> Holdup | None:
        """None if nobody can need a file's copies here."""
        share, state, inquiry = mark[1], await self._store.peek(index), Inquiry(self._peers, index)
        for copy in () if state.final_deletion() else state.copies:
            if copy.share != share or copy in covered:
                continue
            await inquiry.take(view.servers)
            if copy.header.version > state.floor() and await _has_failed(inquiry, copy.header):
                continue
            if await self._is_bygone(inquiry, view, copy):
                continue
            await self._hurry_stand_ins(mark, view, inquiry)
            has_passed = _has_passed(inquiry.answers.get(view.servers[share]), copy)
            return (
                Holdup.UNCONFIRMED if has_passed or recovery.twinned(inquiry.heard, state.headers()) else Holdup.CURRENT
            )
        return None if covered else await self._giver.hand_over_days(index, share, view)

    async def _is_bygone(self, inquiry: Inquiry, view: View, copy: Copy) -> bool:
        """As `_is_covered`, where a later version that seven witnesses show to stay counts, at any link."""
        found, held = inquiry.findings(), {header for answer in inquiry.heard for header, _ in answer.copies}
        failed = {header for header in held if await _has_failed(inquiry, header)}
        return await self._is_covered(
            inquiry, view, copy, lambda one: found.get(one.id) or inquiry.is_acknowledged(one), failed
        )

    async def _hurry_stand_ins(self, mark: Mark, view: View, inquiry: Inquiry) -> None:
        """All those on whom `_is_covered` depends. They would otherwise wait for absent servers to return."""
        preferred, shares = self._membership.roster.placement.councillors(mark[0])[:TOTAL_SHARES], [mark[1]]
        for share in shares:
            if (holder := view.servers[share]) not in preferred:
                await self._peers.ask(holder, Mend(inquiry.index, share, awaited=False), LATE_S)
            await inquiry.take([holder])
            if answer := inquiry.answers.get(holder):
                shares += sorted({other for _, other in answer.copies}.difference(shares))

    async def _is_covered(
        self,
        inquiry: Inquiry,
        view: View,
        surplus: Copy,
        is_cover: Callable[[Header], bool],
        failed: Collection[Header] = (),
    ) -> bool:
        """Whether the slot's holder has this copy, and each other share that it has is covered in the same way."""
        copies, replacements = [surplus], []
        for copy in copies:
            holder = view.servers[copy.share]
            await inquiry.take([holder])
            answer = inquiry.answers.get(holder)
            if _has_passed(answer, copy):
                await inquiry.take(view.servers)  # Its notice may have been lost.
            replacement = answer and recovery.replacement(copy.header, copy.share, answer, is_cover)
            if not (answer and replacement) or view.servers.count(holder) > 1:
                return False
            replacements.append((holder, copy, replacement))
            others = (Copy(header, share, 0) for header, share in answer.copies if share != copy.share)
            copies += [other for other in others if other not in copies and other.header not in failed]
        for holder, copy, replacement in reversed(replacements):
            if not (
                await self._is_read_back(holder, copy, replacement.sequence)
                and await proves(self._peers, holder, replacement, copy.share, _SAMPLES, 0, copy.missing)
            ):
                return False
        return True

    async def _is_read_back(self, key: bytes, copy: Copy, sequence: int) -> bool:
        """Scattered chunks are asked for together with those between them, and singly only if that fails."""

        async def has(first: int, count: int) -> bool:
            request = Verify(copy.header.index, sequence, copy.share, first, count)
            return isinstance(await self._peers.ask(key, request, _VERIFY_S), Done)

        if not (held := copy.present()):
            return await has(0, 1)
        for start in range(0, copy.header.chunks, MAX_SUPPLY_CHUNKS):
            spans = list(held.spans(start, MAX_SUPPLY_CHUNKS))
            if len(spans) > 1 and await has(spans[0][0], sum(spans[-1]) - spans[0][0]):
                continue
            for span in spans:
                if not await has(*span):
                    return False
        return True

    async def _drop(self, mark: Mark, view: View, copy: Copy, inquiry: Inquiry) -> None:
        header, share = copy.header, copy.share

        def freed(state: FileState) -> FileState:
            # Had the slot come back here meanwhile, that holder might have freed its copy on the strength of this one.
            unmoved = self._membership.seat(header.index).view.holders == view.holders
            if not (unmoved and mark in self._marks and self._is_surplus(mark) and copy in state.copies):
                return state
            learnt = inquiry.taught(state)
            if not accept.may_free(learnt, share, header):
                return state
            self.freed += 1
            return accept.without_share(learnt, share, header.id)

        await self._shares.learn(header.index, freed)
