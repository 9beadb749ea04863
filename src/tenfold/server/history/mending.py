"""Finding the files whose earlier versions this server lacks, and knowing when it has them all.

Holders of a group compare digests of their lists: soon after the group changes, and then ever more rarely. A file that
differs is *wanted* until `rebuilding.py` has got its versions, and is tried again at growing intervals.

What the first comparison in a slot finds is the *backlog*: the versions from before this run or this tenure. Until that
is on its disk the server tells its keeper that it is catching up, so that nobody empties the next disk too soon. It
votes meanwhile. Only what cannot be had, or has been put off on purpose, is not waited for. Its status names
the files at which it keeps failing, and why.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Protocol

from tenfold.base.tasks import Tasks, until_one_ends
from tenfold.base.waiting import together, wait
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.gathering import FetchError
from tenfold.protocol.file import keeping
from tenfold.protocol.file.danger import FEW_FILES, ROUTINE, SAVABLE
from tenfold.protocol.file.handing import Custody
from tenfold.protocol.file.holding import Nights
from tenfold.protocol.file.quorums import WRITE_QUORUM
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import features
from tenfold.protocol.wire.history_messages import (
    BINS,
    MAX_BATCH_FILES,
    MAX_DIGESTS,
    CompareKept,
    KeptCustody,
    KeptDigests,
    KeptLacking,
    MendKept,
)
from tenfold.protocol.wire.messages import Done
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.compare.feed import tally_of
from tenfold.server.history.batching import Batches
from tenfold.server.history.custody import Custodian, with_outlived
from tenfold.server.history.dating import Dating
from tenfold.server.history.digests import Digests
from tenfold.server.history.holds import SETTLE_S
from tenfold.server.history.keeper import REVIEW_S, Keeper
from tenfold.server.history.lists import KeptList, UnreadError
from tenfold.server.history.rebuilding import Rebuilder, Result, Shortfall
from tenfold.server.history.space import Space
from tenfold.server.limits.budget import REQUEST_BYTES, Chore
from tenfold.server.membership import Membership, Seat
from tenfold.server.repair.jobs import WORKERS
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.shares import Shares
from tenfold.store.arm import urgency
from tenfold.store.store import DiskFullError, StoreError, Urgency

COMPARE_S = 5.0, 3600.0
"""A group's comparisons are twice as far apart each time, within these bounds."""
_LARGE_GAP_S = 20.0
"""The least for a group of many files, once its backlog is known. In a storm, every group keeps changing."""
_CALM_S = 60.0
"""A group is calm once they are this far apart."""
MAX_WANTED = 1 << 15
"""A later comparison finds the rest."""
FUTILE_TRIES = 8
"""A file is reported once so many tries in a row have brought nothing."""
_BACKLOG_TICK_S = 0.5
ANSWER_S = 20.0
_REPORT_S = 5.0
_FILE_COST = 12
_BATCHED_FILE_COST = 6
_MAX_RUNNING = 4 * WORKERS
_THIN_TRIES = 2
_EARLY_TRIES = 4
_HOLDUPS = {Result.EARLY: Holdup.CURRENT, Result.SWAPPING: Holdup.SWAPPING, Result.UNHEARD: Holdup.SILENT}


class CurrentShares(Protocol):
    """What the repair of current versions, which goes first, has to say."""

    def is_put_off(self, seat: Seat) -> bool: ...

    def is_coming(self, index: bytes) -> bool: ...

    def coming(self, seat: Seat) -> Iterable[bytes]: ...

    def is_fetching(self, index: bytes) -> bool: ...


@dataclass(slots=True)
class _Want:
    since: float
    due_at: float
    """Infinite while it is queued."""
    is_backlog: bool = False
    again: bool = False
    """There has been news since its last try began."""
    verify: bool = False
    verified_at: float = -math.inf
    """Whoever asks again must not make it start over."""
    result: Result | None = None
    change: int = 0
    """The number of the file's last change here, as of its last try."""
    futile: int = 0
    """How many tries in a row have had that result, and brought nothing."""
    shortfall: Shortfall = field(default_factory=Shortfall)
    givers: dict[bytes, None] = field(default_factory=dict)
    """The former holders that have offered theirs."""

    @property
    def is_hopeless(self) -> bool:
        """Seven holders answer, and it still cannot be had."""
        return self.result is Result.FAILED and self.futile >= FUTILE_TRIES


class Mender:
    current: CurrentShares

    def __init__(self, shares: Shares, membership: Membership, keeper: Keeper, space: Space) -> None:
        self._shares, self._membership = shares, membership
        self._holds, self._settler = keeper.holds, keeper.settler
        self._peers, self._store, self._archive = shares.peers, shares.store, shares.store.archive
        self._now = shares.peers.host.now
        self._dating = Dating(
            shares, keeper.holds, lambda index: self.want(index, is_backlog=urgency.get() is Urgency.REPAIR)
        )
        self._rebuilder = Rebuilder(shares, membership, keeper, space, self._dating)
        self._wanted: dict[bytes, _Want] = {}
        self._due = asyncio.Queue[bytes]()
        self._compared: dict[Group, tuple[float, float]] = {}
        """When each was last compared, and the gap until the next time."""
        self._surveyed: set[tuple[Group, int]] = set()
        """The slots whose backlog is known."""
        self._comparing: Tasks[Group] = Tasks()
        self._running: Tasks[object] = Tasks()
        self._mended: dict[bytes, asyncio.Future[Result]] = {}
        self._unsynced: list[tuple[bytes, _Want]] = []
        self._unwritten: set[bytes] = set()
        """The files of the backlog that have been fetched, and that the disk has had no room to record."""
        self._custodian = Custodian(shares, membership, keeper.holds, self._verify)
        self._batches = Batches(shares.peers)
        self._wake = asyncio.Event()
        membership.on_change(self._on_change)
        membership.on_roster(lambda _: self._wake.set())

    def want(self, index: bytes, *, is_backlog: bool = False) -> bool:
        """False if too many are wanted."""
        if index not in self._wanted and len(self._wanted) >= MAX_WANTED:
            return False
        want = self._want(index)
        want.is_backlog |= is_backlog
        want.again = True
        if want.due_at < math.inf:
            want.due_at = min(want.due_at, self._now() + COMPARE_S[0] * (not want.is_backlog))
        return True

    def note_late(self, index: bytes) -> None:
        """A copy has come that other holders may have had since an earlier day."""
        if features.PROTOCOL_6 in self._membership.roster.features:
            self._dating.note_late(index)

    def suspect(self, index: bytes) -> None:
        """A read has met damage, which the list may not show yet."""
        if self.want(index):
            self._ask_to_verify(self._wanted[index])

    def _ask_to_verify(self, want: _Want) -> None:
        want.verify |= self._now() > want.verified_at + REVIEW_S

    def _want(self, index: bytes) -> _Want:
        return self._wanted.setdefault(index, _Want(self._now(), self._now() + COMPARE_S[0]))

    @property
    def waiting(self) -> int:
        """How many files are in the backlog, or are known to lack versions."""
        return sum(want.is_backlog or want.shortfall.versions > 0 for want in self._wanted.values())

    @property
    def is_behind(self) -> bool:
        seats = {seat.group: seat.slot for seat in self._membership.held() if self._can_catch_up(seat)}
        if (
            not self._surveyed.issuperset(seats.items())
            or self._unwritten
            or self._dating.unsearched_after is not None
            or any(want.is_backlog for _, want in self._unsynced)
        ):
            return True
        backlog = (index for index, want in self._wanted.items() if want.is_backlog and not want.is_hopeless)
        return any(self._membership.seat(index).group in seats for index in backlog)

    def is_behind_with(self, index: bytes) -> bool:
        """That lists differ does not show it, since holders cut an allowance at different versions."""
        seat, want = self._membership.seat(index), self._wanted.get(index)
        card = self._archive.card(index)
        if want and (want.is_backlog or want.shortfall.versions or not (card and card.share == seat.slot)):
            return True
        return (seat.group, seat.slot) not in self._surveyed or self.current.is_coming(index)

    def holdups(self) -> dict[bytes, Holdup]:
        """The files at which it keeps failing."""
        found = dict.fromkeys(self._holds.unread & self._wanted.keys(), Holdup.UNREADABLE)
        for index, want in self._wanted.items():
            is_lacking = want.shortfall.versions or (want.is_backlog and want.result is not Result.FAILED)
            if want.result and want.futile >= FUTILE_TRIES and is_lacking:
                other = Holdup.NO_ROOM if Custody.NO_ROOM in want.shortfall.declined.values() else Holdup.FEW_SHARES
                found.setdefault(index, _HOLDUPS.get(want.result, other))
        return dict.fromkeys(self._unwritten, Holdup.NO_ROOM) | found

    def _can_catch_up(self, seat: Seat) -> bool:
        has_quorum = len(self._membership.present(seat.holders)) + 1 >= WRITE_QUORUM
        return seat.witness and has_quorum and not self.current.is_put_off(seat)

    async def close(self) -> None:
        self._batches.close()
        await self._comparing.close()
        await self._running.close()
        await self._custodian.close()

    def _on_change(self, group: Group) -> None:
        if group in self._compared:
            last_at, gap_s = self._compared[group]
            self._compared[group] = last_at, min(gap_s, COMPARE_S[0])
        self._wake.set()

    async def run(self) -> None:
        with suppress(StoreError), self._store.working_for(Urgency.REPAIR):
            await until_one_ends(self._plan(), self._work())

    async def _plan(self) -> None:
        synced_at = self._now()
        while True:
            self._wake.clear()
            self._compare_due()
            self._dating.unmark_if_done()
            if self._dating.unsearched_after is not None and len(self._wanted) < MAX_WANTED // 2:
                self._running.start(self._dating, self._dating.search())
            now = self._now()
            due = (index for index, want in self._wanted.items() if want.due_at <= now and index not in self._mended)
            for index in sorted(due):  # So a batch is of one group.
                self._wanted[index].due_at = math.inf
                self._due.put_nowait(index)
            is_idle = self._due.empty() and not self._mended
            if (self._unsynced and is_idle) or (
                (self._unsynced or self._unwritten) and now >= synced_at + COMPARE_S[0]
            ):
                await self._sync()
                synced_at = self._now()
            await wait(self._wake, _BACKLOG_TICK_S if self.is_behind else COMPARE_S[0])

    async def _sync(self) -> None:
        mended = self._unsynced.copy()
        try:
            await self._holds.sync()
            self._unwritten.clear()
        except DiskFullError:
            self._unwritten.update(index for index, want in mended if want.is_backlog)
        del self._unsynced[: len(mended)]

    async def _work(self) -> None:
        """The files of a batch are started together, so that their questions leave together."""
        room = asyncio.Semaphore(2 * MAX_BATCH_FILES)
        while True:
            files = [await self._due.get()]
            size, cost = (MAX_BATCH_FILES, _BATCHED_FILE_COST) if self._is_batching else (1, _FILE_COST)
            files += [self._due.get_nowait() for _ in range(min(size - 1, self._due.qsize()))]
            for _ in files:
                await room.acquire()
            here = (index for index in files if self._membership.seat(index).share in self._store.shares(index))
            if wants := list(filter(None, map(self._wanted.get, here))):  # For the others, nobody is asked.
                rank = SAVABLE if any(want.is_backlog for want in wants) else ROUTINE
                await self._membership.budget.turn(Chore.HISTORY, cost * len(wants), rank)
            for index in files:
                if index in self._wanted:
                    self._start(index).add_done_callback(lambda _: room.release())
                else:
                    room.release()

    @property
    def _is_batching(self) -> bool:
        return len(self._wanted) > FEW_FILES and features.PROTOCOL_6 in self._membership.roster.features

    # ---- Finding what is missing ----

    def _compare_due(self) -> None:
        now, seats = self._now(), self._membership.held()
        self._compared = {seat.group: self._compared.get(seat.group, (now, COMPARE_S[0] / 2)) for seat in seats}
        self._surveyed &= {(seat.group, seat.slot) for seat in seats}
        for seat in (seat for seat in seats if not self.current.is_put_off(seat)):
            last_at, gap_s = self._compared[seat.group]
            is_large = tally_of(self._store, seat.group).files > FEW_FILES and (seat.group, seat.slot) in self._surveyed
            is_due = now >= last_at + max(gap_s, _LARGE_GAP_S * is_large)
            if is_first := (seat.group, seat.slot) not in self._surveyed and self._can_catch_up(seat):
                has_room = len(self._wanted) < MAX_WANTED // 2
                is_due |= has_room and (gap_s < COMPARE_S[0] or now >= last_at + SETTLE_S)
            elif gap_s < COMPARE_S[0] and not seat.witness:  # It is likely to be one soon.
                is_due = now >= last_at + SETTLE_S
            if is_due and seat.group not in self._comparing and len(self._comparing) < WORKERS:
                self._compared[seat.group] = now, min(2 * gap_s, COMPARE_S[1])
                self._comparing.start(seat.group, self._survey(seat, is_first, is_calm=gap_s >= _CALM_S))

    async def _survey(self, seat: Seat, is_first: bool, *, is_calm: bool) -> None:
        """A version is adopted only from three servers. So a file at which fewer differ is most likely one that they
        lack, as when they have been away. It is left until the group `is_calm`, or else all would ask about it."""
        await self._membership.budget.unless_late(Chore.HISTORY)
        place, heard, differing = (seat.group, seat.slot), {self._peers.key}, Counter[bytes]()
        own = await Digests.of(self._store, self._holds, seat.group)
        request, needed = CompareKept(seat.group, own.bins()), 1 if is_first or is_calm else NEEDED_SHARES
        if is_first:
            self._want_undermined(seat, own)

        def take(files: list[bytes]) -> bool:
            differing.update(files)
            return all(self.want(index, is_backlog=is_first) for index in files if differing[index] >= needed)

        async def ask(key: bytes) -> None:
            if await self._compare(key, request, take):
                heard.add(key)
            if is_first and len(heard) >= WRITE_QUORUM:
                self._surveyed.add(place)

        await together(map(ask, self._membership.present(seat.holders).values()), TOTAL_SHARES)
        self._wake.set()

    def _want_undermined(self, seat: Seat, own: Digests) -> None:
        """A digest does not show that a pack is gone, or the copy on which a file's versions lie."""
        if verify := self._archive.is_short:
            files = list(own.files(range(BINS)))
        else:
            doubted = {*filter(seat.group.holds, self._wanted), *self.current.coming(seat)}
            files = sorted(doubted.intersection(own.files({index[-1] for index in doubted})))
        for index in files:
            if self.want(index, is_backlog=True):
                self._wanted[index].verify |= verify

    async def _compare(self, key: bytes, request: CompareKept, take: Callable[[list[bytes]], bool]) -> bool:
        """Whether every file that differs there has been taken."""
        for _ in range(MAX_WANTED // MAX_DIGESTS * TOTAL_SHARES):
            if not isinstance(reply := await self._peers.ask(key, request, ANSWER_S), KeptDigests):
                return False
            if theirs := {index: digest for index, digest in reply.files if digest and request.group.holds(index)}:
                own = (await Digests.of(self._store, self._holds, request.group)).files({one[-1] for one in theirs})
                if not take([index for index, digest in theirs.items() if own.get(index, 0) != digest]):
                    return False
            if len(reply.files) < MAX_DIGESTS:
                return True
            request = CompareKept(request.group, request.bins, reply.files[-1][0])
        return False

    async def compare(self, peer: Connection, request: CompareKept) -> KeptDigests:
        if peer.admission.role != Role.SERVER:
            raise Refusal(Reason.NOT_ADMITTED, "only a server may ask that")
        own = await Digests.of(self._store, self._holds, request.group)
        files = own.files(own.differing_bins(request.bins)).items()
        return KeptDigests(sorted(file for file in files if file[0] > request.after)[:MAX_DIGESTS])

    async def scrub(self, index: bytes) -> tuple[int, Mapping[int, int] | None]:
        """Reads all that a file has on the shelf. Returns how many bytes those were, and what it uses now if it can."""
        try:
            kept = await KeptList.read(self._shares, index)
            return await self._scrub(index, await kept.find_sound(), kept.used.total())
        except UnreadError:
            self._holds.note_unread(index)
            return 0, None

    async def _verify(self, index: bytes) -> None:
        """Held versions are read by putting them away. Otherwise it waits for the file's list only if there is rot."""
        if self._holds.unshelved(index):
            async with KeptList.changing(self._shares, index) as kept:
                await self._settler.settle(kept)
        kept = await KeptList.read(self._shares, index)
        self._membership.budget.spend(Chore.SCRUB, kept.used.total() / REQUEST_BYTES)
        if len(sound := await kept.find_sound()) < len(kept.entries) or kept.is_worn:
            await self._scrub(index, sound, 0)

    async def _scrub(self, index: bytes, sound: set[bytes], size: int) -> tuple[int, Mapping[int, int]]:
        async with KeptList.changing(self._shares, index) as kept:
            await kept.tidy(keeping.erased_below(await self._store.load(index)))
            count = len(kept.entries)
            kept.check_anchor()
            size += await kept.check(sound=sound)
            if sum(entry.is_whole for entry in kept.entries) < max(1, count):
                self.want(index)
        return size, kept.used

    # ---- For those who wait ----

    async def mend_now(self, peer: Connection, request: MendKept) -> Done | KeptLacking | KeptCustody:
        index, sender = request.index, peer.admission.key
        is_crowded = len(self._mended) >= _MAX_RUNNING or len(self._wanted) >= 2 * MAX_WANTED
        if is_crowded and index not in self._mended:
            raise Refusal(Reason.BUSY, "too many files' earlier versions are being fetched")
        has_sat = self._membership.roster.has_sat(sender, self._membership.seat(index).group)
        if has_sat and request.versions and len(request.nights) == len(request.versions) and index not in self._wanted:
            wanted = dict(zip(request.versions, request.nights, strict=True))
            if await self._has_all(index, wanted):
                excuses = dict.fromkeys(wanted, Custody.LACKING)
                return await self._custodian.verdicts(index, request.versions, excuses, _REPORT_S) or KeptLacking(0)
        want, ended = self._want(index), asyncio.Event()
        if request.verify:
            self._ask_to_verify(want)
        want.shortfall.is_demanded |= peer.admission.role != Role.SERVER
        want.givers |= dict.fromkeys([sender] * has_sat)
        mended = self._start(index)
        mended.add_done_callback(lambda _: ended.set())
        await wait(ended, _REPORT_S)
        result = mended.result() if mended.done() else None
        want.is_backlog |= has_sat and result is not Result.THIN and want.shortfall.versions > 0
        if result and has_sat and request.versions:
            excuses = dict.fromkeys(request.versions, await self._excuse(index)) | want.shortfall.declined
            custody = await self._custodian.verdicts(index, request.versions, excuses, _REPORT_S)
            return with_outlived(custody, request, want.shortfall) if custody else KeptLacking(0)
        if result is Result.FAILED and want.futile:
            raise Refusal(Reason.INCOMPLETE, "some of its earlier versions could not be fetched")
        if result is not Result.DONE:
            return KeptLacking(want.shortfall.versions if result else self._versions_in_hand())
        await self._holds.sync()
        return Done()

    async def _has_all(self, index: bytes, wanted: Mapping[bytes, Nights]) -> bool:
        with suppress(UnreadError):
            return await self._custodian.has_all(index, wanted)
        return False

    async def _excuse(self, index: bytes) -> Custody:
        copies = (await self._store.load(index)).copies
        share, card = self._membership.seat(index).share, self._archive.card(index)
        if all(copy.share != share or copy.missing for copy in copies):
            return Custody.EARLY
        return Custody.SWAPPING if card and card.share != share else Custody.LACKING

    def _versions_in_hand(self) -> int:
        """Of all files, since they share the line and the disk. One that waits behind the others has not stalled."""
        fetched = sum(self._wanted[index].shortfall.versions for index in self._mended)
        return fetched + sum(self._settler.left_to_settle.values())

    # ---- One try at one file ----

    def _start(self, index: bytes) -> asyncio.Future[Result]:
        async def mend(want: _Want) -> None:
            result, lacked = Result.FAILED, want.shortfall.versions
            try:
                with suppress(FetchError, Refusal, DiskFullError, StoreError), self._store.working_for(Urgency.REPAIR):
                    result = await self._try(index, want)
            finally:
                is_futile = result is not Result.DONE and want.shortfall.versions >= lacked
                want.futile, want.result = (want.futile * (result is want.result) + 1) * is_futile, result
                self._follow_up(index, want, result)
                self._mended.pop(index).set_result(result)

        if index not in self._mended:
            self._mended[index] = asyncio.get_running_loop().create_future()
            self._running.start(self._mended[index], mend(self._wanted[index]))
        return asyncio.shield(self._mended[index])

    async def _try(self, index: bytes, want: _Want) -> Result:
        while True:
            verify, want.verify, want.again = want.verify, False, False
            has_waited = want.shortfall.is_stalled or want.futile >= _EARLY_TRIES
            want.shortfall.is_stalled = has_waited and not self.current.is_fetching(index)
            try:
                if verify:
                    want.shortfall.until, want.verified_at = 0, self._now()
                    await self._verify(index)
                if self._is_still_early(index, want):
                    return Result.EARLY
                batches = self._batches if self._is_batching else None
                result = await self._rebuilder.rebuild(index, want.shortfall, list(want.givers), batches)
            except UnreadError:
                self._holds.note_unread(index)
                raise
            if (
                result is want.result is Result.THIN and want.futile >= _THIN_TRIES
            ):  # The next comparison finds it again.
                result = Result.DONE
            if not want.verify:
                return Result.FAILED if result is Result.EARLY and not self.current.is_coming(index) else result

    def _is_still_early(self, index: bytes, want: _Want) -> bool:
        """Whether asking again would only show that the current version has to come first."""
        before, want.change = want.change, self._store.last_change(index)[0]
        is_awaiting = self.current.is_coming(index) and self.current.is_fetching(index)
        return want.result is Result.EARLY and want.change == before and is_awaiting and index not in self._dating.late

    def _follow_up(self, index: bytes, want: _Want, result: Result) -> None:
        now, seat = self._now(), self._membership.seat(index)
        is_absent = seat.share not in self._store.shares(index)
        is_idle = is_absent or (result is Result.EARLY and index not in self._dating.late)
        is_given_up = (is_absent and want.is_hopeless) or (is_idle and self.current.is_put_off(seat))
        if result is Result.DONE or seat.share is None or is_given_up:
            del self._wanted[index]
            if result is not Result.DONE or not want.again:
                self._dating.late.discard(index)
            if result is not Result.DONE:
                self._holds.unread.discard(index)
        elif not want.again or want.due_at == math.inf:
            want.due_at = now + min(_BACKLOG_TICK_S + (now - want.since) / 4, COMPARE_S[not want.again])
        if result is Result.DONE:
            self._unsynced.append((index, want))
            if want.again:
                self.want(index)
