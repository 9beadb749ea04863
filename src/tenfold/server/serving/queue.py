"""The order in which a server that is late carries out requests. One that keeps up takes each as it is read.

A late server reads all that has arrived, and works on it in short slices. Between them its syncs end and its replies
leave, so work that has begun never waits for a long batch of new work. Then:

1. What ends an operation or keeps a group together has half of the turns: notices, polls, heartbeats and joins.
   So has the question whether there is room, so that a device hears of a long queue before it has stood in it.
   Reads, which are cheap, and a claim's write have a quarter. New saves and other servers' work have the rest.
2. Within each of those, callers take turns, so that none can hold up the others.
3. A claim is dropped if its write has already come. Seven others have granted it.
4. A write is *put off* if its notice came long before its turn. Seven others have stored it, and nobody waits for this
   server. Both are answered "busy", and are stored when there is nothing else to do. So a weak server spends its time
   on the files that cannot be saved without it.

A file's later writes are built on those that were put off, so each waits a moment for its notice too. If that does not
come, this server is needed, and stores them all. It does the same if a device repeats a notice that was put off.
To store a write late is the same as to have received it late.
"""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Callable
from typing import Protocol

from msgspec import Struct
from msgspec.structs import replace

from tenfold.format.statements import file_and_number
from tenfold.protocol.wire.compare_messages import GetDigests, GetHeads, GetStates
from tenfold.protocol.wire.group_messages import Beat, Endorse, Invite, Poll
from tenfold.protocol.wire.messages import Announce, Commit, Look, Message, Propose, Write
from tenfold.server.limits.overload import is_reading
from tenfold.server.limits.pool import Pool

SLICE_S = (0.01, 0.25)
_WORK_PART = 0.3
"""Of the gap before it, a slice lasts at least so much. Otherwise reading a flood would leave no time for work."""
NEEDLESS_S = 0.05
"""A write is put off if it has waited twice as long as its notice took to come, and this much more.

Where all holders are equally late, none puts anything off. Devices must then slow down: see `limits/overload.py`.
"""
NOTICE_S = 0.3
"""How long a write waits for its notice, if its file has writes that were put off."""
MAX_PUT_OFF_BYTES = 64 << 20
MAX_PUT_OFF_WRITES = 256
"""Beyond those bytes, half of them for one member, or so many writes to one file, the file is left to repair."""
_ENTRY_BYTES = 1 << 10
_URGENT = Announce, Poll, Beat, Endorse, Invite, GetDigests, GetHeads, GetStates
"""A joining server needs the last three in order to vote. Repair uses them too, but starts little while it is late."""
_CLAIMS = 1024


class Caller(Protocol):
    payer: bytes
    is_member: bool

    def resume(self, waiting: "Waiting") -> None:
        """Carry the request out."""

    def turn_away(self, waiting: "Waiting") -> None:
        """Answer "busy" now, and nothing if it is resumed."""


Round = tuple[Caller, bytes, bytes]
"""The same for the claim, the write and the notice of one version."""


class Waiting(Struct, eq=False):
    caller: Caller
    number: int
    request: Message
    length: int
    arrived_at: float | None
    """None if the time that it has waited says nothing of the load."""
    is_answered: bool = False
    file: bytes = b""
    sequence: bytes = b""
    followed_at: float = math.inf
    """When the next round of its save began here."""
    notice: "Waiting | None" = None

    @property
    def round(self) -> Round:
        return self.caller, self.file, self.sequence

    @property
    def kept_bytes(self) -> int:
        return self.length + (self.notice.length if self.notice else 0) + _ENTRY_BYTES


class _Lane:
    """Callers take turns, and each one's requests keep their order."""

    def __init__(self) -> None:
        self.by_payer: dict[bytes, deque[Waiting]] = {}

    def add(self, waiting: Waiting) -> None:
        self.by_payer.setdefault(waiting.caller.payer, deque()).append(waiting)

    def first_at(self, payer: bytes) -> float:
        return (line[0].arrived_at or math.inf) if (line := self.by_payer.get(payer)) else math.inf

    def next_at(self) -> float:
        return self.first_at(next(iter(self.by_payer), b""))

    def take(self) -> Waiting:
        line = self.by_payer.pop(payer := next(iter(self.by_payer)))
        waiting = line.popleft()
        if line:
            self.by_payer[payer] = line
        return waiting


class Queue:
    def __init__(self, now: Callable[[], float]) -> None:
        self.now = now
        self.put_off: dict[bytes, deque[Waiting]] = {}
        """By file, its writes in order. The last may still be waiting for their notices."""
        self._room = Pool(MAX_PUT_OFF_BYTES)
        self._urgent, self._begun, self._new, self._servers = urgent, begun, new, servers = [_Lane() for _ in range(4)]
        self._turns = itertools.cycle((urgent, begun, urgent, new, urgent, begun, urgent, servers))
        self._count = 0
        """Of the requests in those lanes."""
        self._needed: dict[bytes, deque[Waiting]] = {}
        """The same, for files whose last write has waited for its notice in vain. These files take turns.

        A file that is in both has its earlier writes here.
        """
        self._rounds: dict[Round, Waiting] = {}
        self._claims: dict[Round, None] = {}
        """The latest that have had their turn."""
        self._gap_from = 0.0
        self._work: asyncio.Handle | None = None

    def lets_pass(self, request: Message, arrived_at: float) -> bool:
        """Whether a request may be carried out as it is read."""
        if self._count or self._needed or self.now() > arrived_at + SLICE_S[0]:
            return False
        return not (self.put_off and isinstance(request, (Write, Commit, Announce)))

    def add(self, waiting: Waiting) -> None:
        request = waiting.request
        self._wake()
        if statement := _statement_of(request):
            waiting.file, waiting.sequence = file_and_number(statement)
            earlier = self._rounds.pop(key := waiting.round, None)
            if type(request) is not Announce:
                self._rounds[key] = waiting
                if earlier and type(earlier.request) is Propose is not type(request):
                    earlier.followed_at = waiting.arrived_at or 0.0
            elif earlier and type(earlier.request) is not Propose:
                return self._attach(waiting, earlier)
        self._count += 1
        if isinstance(request, _URGENT):
            waiting.arrived_at = None
            self._urgent.add(waiting)
        elif waiting.caller.is_member and type(request) is Look and request.only_asks:
            waiting.arrived_at = min(waiting.arrived_at or math.inf, self._new.next_at())  # As if it had waited too.
            self._urgent.add(waiting)
        elif waiting.caller.is_member:
            is_claimed = type(request) is Write and waiting.round in self._claims
            (self._begun if is_claimed or is_reading(request) else self._new).add(waiting)
        else:
            self._servers.add(waiting)

    def close(self) -> None:
        if self._work:
            self._work.cancel()
        self._count, self._needed, self.put_off, self._claims = 0, {}, {}, {}

    def _attach(self, notice: Waiting, write: Waiting) -> None:
        write.notice, write.followed_at, notice.arrived_at = notice, notice.arrived_at or 0.0, None
        if write in self.put_off.get(write.file, ()):
            self._answer_early(write)

    def _wake(self) -> None:
        if not self._work:
            self._gap_from = self.now()
            self._work = self._next_turn(self._work_off)

    def _next_turn(self, work: Callable[[], None]) -> asyncio.Handle:
        return asyncio.get_running_loop().call_soon(work)

    def _work_off(self) -> None:
        now, is_idle = self.now(), False
        until = now + min(max(SLICE_S[0], _WORK_PART * (now - self._gap_from)), SLICE_S[1])
        try:
            while not is_idle and self.now() < until:
                is_idle = not self._take_turn()
        finally:
            self._gap_from = self.now()
            self._work = None if is_idle else self._next_turn(self._work_off)

    def _take_turn(self) -> bool:
        """False if there is nothing to do."""
        if not (self._count or self._needed):
            if is_owing := bool(self.put_off):
                self._store_next(self.put_off)
            return is_owing
        lane = next(one for one in self._turns if one.by_payer or (one is self._begun and self._needed))
        if lane is self._begun and self._needed:
            file = next(iter(self._needed))
            self._store_next(self._needed)
            if line := self._needed.pop(file, None):
                self._needed[file] = line
        if lane.by_payer:
            self._count -= 1
            self._sort(lane.take())
        return True

    def _sort(self, waiting: Waiting) -> None:
        kind, file, arrived_at = type(waiting.request), waiting.file, waiting.arrived_at or 0.0
        if kind is Propose and waiting.followed_at < math.inf:
            waiting.caller.turn_away(waiting)
        elif kind is Announce and self._was_put_off(waiting):
            self._need(file)
            self._keep(waiting, self._needed[file])
        elif kind is not Write:
            self._run(waiting)
        elif self._is_still_needed(file):
            self._keep(waiting, self._needed[file])
        elif self._owes(file) or self.now() > 2 * waiting.followed_at - arrived_at + NEEDLESS_S:
            self._keep(waiting, self.put_off.setdefault(file, deque()))
            if waiting.notice:
                self._answer_early(waiting)
            else:
                wait_s = arrived_at + NOTICE_S - self.now()
                asyncio.get_running_loop().call_later(max(0.0, wait_s), self._end_wait, waiting)
        else:
            self._run(waiting)

    def _owes(self, file: bytes) -> bool:
        return file in self.put_off or file in self._needed

    def _is_still_needed(self, file: bytes) -> bool:
        """The notice of a write that has not been answered shows that seven others save the file again."""
        if file in self.put_off or file not in self._needed:
            return False
        return not any(write.notice and not write.is_answered for write in self._needed[file])

    def _was_put_off(self, notice: Waiting) -> bool:
        line = itertools.chain(self._needed.get(notice.file, ()), self.put_off.get(notice.file, ()))
        return any(write.is_answered and write.round == notice.round for write in line)

    def _need(self, file: bytes) -> None:
        if file in self.put_off:
            self._needed.setdefault(file, deque()).extend(self.put_off.pop(file))
            self._wake()

    def _keep(self, write: Waiting, line: deque[Waiting]) -> None:
        write.arrived_at = None
        line.append(write)

    def _answer_early(self, write: Waiting) -> None:
        assert write.notice and isinstance(write.request, Write)
        write.caller.turn_away(write)
        write.caller.turn_away(write.notice)
        line = self.put_off[write.file]
        if len(line) <= MAX_PUT_OFF_WRITES and self._room.has_room(write.caller.payer, write.kept_bytes):
            self._room.take(write.caller.payer, write.kept_bytes)
            write.request = replace(write.request, fallback=None)
        else:
            line.remove(write)  # Those before it would only delay the fetching of a later version.
            while line and line[0].is_answered:
                self._take_next(line)

    def _end_wait(self, write: Waiting) -> None:
        if not write.is_answered and write in self.put_off.get(write.file, ()):
            self._need(write.file)

    def _store_next(self, files: dict[bytes, deque[Waiting]]) -> None:
        if line := files[file := next(iter(files))]:
            write = self._take_next(line)
            if write.is_answered and line and line[0].is_answered:
                write.notice = None  # The next one's will do.
            self._run(write)
        if not line:
            del files[file]

    def _take_next(self, line: deque[Waiting]) -> Waiting:
        if (write := line.popleft()).is_answered:
            self._room.take(write.caller.payer, -write.kept_bytes)
        return write

    def _run(self, waiting: Waiting) -> None:
        if self._rounds.get(key := waiting.round) is waiting:
            del self._rounds[key]
        if type(waiting.request) is Propose:
            self._claims[key] = None
            if len(self._claims) > _CLAIMS:
                del self._claims[next(iter(self._claims))]
        if waiting.arrived_at:  # Its member's longest wait is what shows the load.
            payer = waiting.caller.payer
            waiting.arrived_at = min(waiting.arrived_at, self._begun.first_at(payer), self._new.first_at(payer))
        waiting.caller.resume(waiting)
        if waiting.notice:
            waiting.caller.resume(waiting.notice)


def _statement_of(request: Message) -> bytes:
    match request:
        case Write() | Commit():
            return request.header
        case Propose():
            return request.claim
        case Announce():
            return request.notice
    return b""
