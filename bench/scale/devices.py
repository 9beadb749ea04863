"""One process's devices, each a member with connections of its own, and the files that they work on."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass
from typing import Any

from bench.figures import FAILED
from bench.pacing import Weighted, arrivals, open_loop
from bench.scale.faults import victims
from bench.scale.history import FileHistory
from bench.scale.mirror import Mirror
from bench.scale.plan import MOST_SPLIT, Plan
from bench.scale.scenarios import Phase
from bench.scale.shares import shares_of
from bench.scale.tally import Tally
from bench.scale.timeline import Timeline
from bench.scale.traced_server import TRACE_FOLDER
from tenfold import File, Grid, TenfoldError
from tenfold.base.waiting import together
from tenfold.config.keys import Keys
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.roster import Roster
from tests.history.record import Outcome
from tests.history.recorder import Recorder

COLD_SHARE = 0.02
"""Operations made by a device that has only just started, with no connections."""
MOST_COLD = 16
"""At once in one process, which would otherwise fall ever further behind. The others are counted, and made warm."""
TWO_WRITERS_EVERY = 20
EDIT_BYTES = Weighted((100, 1000, 4096, 16 << 10, 128 << 10), (25, 25, 45, 4.5, 0.5))
READ_BYTES = 4096
_AT_ONCE = 8
_shared_last_saved = multiprocessing.RawArray("q", MOST_SPLIT)


def new_device(plan: Plan, keys: Keys, roster: Roster | None = None) -> Grid:
    roster = roster or Roster.verify(plan.roster, keys.cooperative)
    return Grid(Peers(Host(), keys.identity(), roster, plan.roster))


def _popularity(number: int) -> str:
    return next((f"rank_to_{last}" for last in (1, 10, 1000) if number < last), "rank_other")


@dataclass
class Subject:
    number: int
    cap: WriteCap
    history: FileHistory
    writers: list[File]
    readers: list[File]
    keeps_seven: bool = True
    """Seven of its holders are not among the storm's victims."""


class Devices:
    def __init__(self, plan: Plan, process: int, mirror: Mirror) -> None:
        self.plan, self.process, self.mirror = plan, process, mirror
        self.tally = Tally()
        self.members = plan.members_of(process)
        self.roster = Roster.verify(plan.roster, self.members[0].cooperative)
        self.grids = [new_device(plan, keys, self.roster) for keys in self.members]
        self.subjects: list[Subject] = []
        self._rng = random.Random()
        self._recorder = Recorder(time.monotonic, lambda call: None)
        self._sessions = itertools.count()
        self._start = 0.0
        self._timeline: Timeline | None = None
        self._last_saved: Any = _shared_last_saved if plan.is_split(process) else defaultdict(int)
        self._cold = asyncio.Semaphore(MOST_COLD)

    async def populate(self) -> None:
        """Files that exist stay as they are, so this also mends the mirror after a run that was cut short."""

        async def create(place: int, number: int) -> None:
            grid, size = self.grids[place % len(self.grids)], self.plan.size(number)
            content = await (await grid.create(os.urandom(size), cap=self.plan.cap(number))).read()
            self.mirror.write(number, content)
            self.tally.count("files")
            self.tally.count("bytes", len(content))

        await together(itertools.starmap(create, enumerate(self.plan.files_of(self.process))), _AT_ONCE)
        self.mirror.forget_losses()

    async def open_files(self) -> None:
        """Make every file warm on the devices that use it: a writer, sometimes two, and more readers if popular."""
        doomed = set(victims(self.roster))

        async def open_file(place: int, number: int) -> Subject:
            cap = self.plan.cap(number)
            writers = 2 if number % TWO_WRITERS_EVERY == TWO_WRITERS_EVERY - 1 else 1
            users = [self.grids[(place + n) % len(self.grids)] for n in range(writers + 1 + 100 // (number + 5))]
            files = [await grid.open(cap) for grid in users]
            for file in files:
                with contextlib.suppress(TenfoldError):
                    await file.stat()
            holders = users[0].peers.groups.holders(cap.index).servers
            history = FileHistory(self.plan.size(number))
            return Subject(number, cap, history, files[:writers], files[writers:], len({*holders} - doomed) >= 7)

        self.subjects = await together(itertools.starmap(open_file, enumerate(self.mirror.known())), _AT_ONCE)

    async def load(self, phases: list[Phase], start: float) -> None:
        self._start = start
        if TRACE_FOLDER:
            self._timeline = Timeline(self.tally, start)
            self._timeline.install()
        shares = [self.plan.popularity(subject.number) for subject in self.subjects]
        subjects, share, rng = Weighted(self.subjects, shares), sum(shares), self._rng
        stormy = any(phase.fault == "vanish" for phase in phases)

        def times(rates: Iterable[float]) -> Iterable[float]:
            return arrivals(rng, start, [(share * rate, p.length_s) for rate, p in zip(rates, phases, strict=True)])

        async def save(due: float) -> None:
            subject = subjects.pick(rng)
            async with self._opened(subject, subject.writers, due) as (file, session):
                wait_s = await self._write(subject, file, session, EDIT_BYTES.pick(rng), due) - due
                kind = "cold" if session.startswith("cold") else "two_writers" if subject.writers[1:] else "warm"
                kept = [f"save_{'keeps' if subject.keeps_seven else 'loses'}_seven"] if stormy else []
                self._note(["save", f"save_{kind}", f"save_{_popularity(subject.number)}", *kept], due, wait_s)

        async def read(due: float) -> None:
            subject = subjects.pick(rng)
            size = subject.history.size
            # Only a place that has just changed can show a stale answer.
            offset = self._last_saved[subject.number] if rng.random() < 0.5 else rng.randrange(size)
            async with self._opened(subject, subject.readers, due) as (file, session):
                answer = await self._read(subject, file, session, offset, min(READ_BYTES, size - offset))
                wait_s = FAILED if answer is None else time.monotonic() - due
                self._note(["read", f"read_{_popularity(subject.number)}"], due, wait_s)

        await asyncio.gather(
            open_loop(iter(times(phase.saves_s for phase in phases)), save),
            open_loop(iter(times(phase.reads_s for phase in phases)), read),
            self._watch_cpu(int(sum(phase.length_s for phase in phases))),
        )

    async def verify(self) -> None:
        """Count every file's shares, read it whole from a new device, and check its history."""
        grid = new_device(self.plan, self.members[0], self.roster)
        contents: dict[int, bytes | None] = {}

        async def read_back(subject: Subject) -> None:
            file = await grid.open(subject.cap)
            # An edit that was not confirmed may yet take effect, until a later one is saved.
            doubtful = any(write.outcome is not Outcome.DONE for write in subject.history.writes)
            settled = not doubtful or await self._write(subject, file, "last", 1) != FAILED
            content = await self._read(subject, file, "last", 0, subject.history.size)
            contents[subject.number] = content if settled else None

        async def count_shares(subject: Subject) -> int:
            """A new device starts from the first roster, so its first look may go to former holders."""
            if (shares := await shares_of(grid, subject.cap)) == TOTAL_SHARES:
                return shares
            self.tally.count("files_counted_twice")
            await grid.peers.groups.refresh(subject.cap.index, is_repeat=False)
            return await shares_of(grid, subject.cap)

        for shares in await together(map(count_shares, self.subjects), _AT_ONCE):
            self.tally.count(f"files_with_{shares:02}_shares")
        for at in range(0, len(self.subjects), 64):
            batch = self.subjects[at : at + 64]
            await together(map(read_back, batch), 2 * _AT_ONCE)
            for subject in batch:
                self._judge(subject, contents.pop(subject.number))
        await grid.close()

    async def close(self) -> None:
        await asyncio.gather(*(grid.close() for grid in self.grids))

    def _judge(self, subject: Subject, content: bytes | None) -> None:
        self.tally.violations += map(str, subject.history.violations(self.mirror.read(subject.number)))
        self.tally.count("files_checked")
        self.tally.count("regions_checked_only_byte_by_byte", subject.history.tangled)
        if content is None:
            self.tally.count("files_unavailable_at_the_end")
            self.mirror.lose(subject.number)
        elif subject.history.writes:
            self.mirror.write(subject.number, content)

    @contextlib.asynccontextmanager
    async def _opened(self, subject: Subject, files: list[File], due: float) -> AsyncIterator[tuple[File, str]]:
        self.tally.wait("start_lag", due - self._start, time.monotonic() - due)
        if (is_cold := self._rng.random() < COLD_SHARE) and self._cold.locked():
            self.tally.count("new_devices_left_out")
        if is_cold and not self._cold.locked():
            async with self._cold, contextlib.AsyncExitStack() as stack:
                grid = new_device(self.plan, self._rng.choice(self.members), self.roster)
                stack.push_async_callback(grid.close)
                yield await grid.open(subject.cap), f"cold/{next(self._sessions)}"
        else:
            file = self._rng.choice(files)
            yield file, f"warm/{id(file)}"

    async def _write(self, subject: Subject, file: File, session: str, length: int, due: float = 0) -> float:
        """When it was confirmed."""
        data = os.urandom(min(length, subject.history.size))
        offset = self._rng.randrange(subject.history.size - len(data) + 1)
        try:
            with self._recorder.call(str(subject.number), session, "write", offset=offset, data=data) as call:
                subject.history.writes.append(call)
                stat = await file.write(offset, data)
                call.version, call.size = (stat.sequence, stat.version), stat.size
        except TenfoldError as error:
            self._note_failure("save", error, call.start_s)
            return FAILED
        self._last_saved[subject.number] = offset
        if self._timeline and due:
            self._timeline.note(file, due, call.start_s, (stat.saved_in or stat).version)
        return float(call.end_s)

    async def _read(self, subject: Subject, file: File, session: str, offset: int, length: int) -> bytes | None:
        try:
            with self._recorder.call(str(subject.number), session, "read", offset=offset, length=length) as call:
                answer = await file.read(offset, length)
        except TenfoldError as error:
            self._note_failure("read", error, call.start_s)
            if call.outcome is Outcome.ABSENT:
                self.tally.violations.append(f"file gone: {call}")
            return None
        call.data = answer
        subject.history.reads.append(call)
        return answer

    def _note(self, series: list[str], due: float, wait_s: float) -> None:
        for name in series:
            self.tally.wait(name, due - self._start, wait_s)
        if wait_s != FAILED:
            self.tally.add(f"{series[0]}s_done_s", due + wait_s - self._start)

    def _note_failure(self, kind: str, error: TenfoldError, began: float) -> None:
        self.tally.count(f"{kind} {type(error).__name__}: {error}")
        self.tally.wait(f"{kind}_failed_after", began - self._start, time.monotonic() - began)

    async def _watch_cpu(self, seconds: int) -> None:
        await asyncio.sleep(self._start - time.monotonic())
        for second in range(seconds):
            before = time.process_time()
            await asyncio.sleep(self._start + second + 1 - time.monotonic())
            self.tally.add("device_cores", second, time.process_time() - before)
            self.tally.peak("busiest_device_process_cores", second, time.process_time() - before)
