"""Which of one open file's edits may go out, and when. Nothing here waits: `batcher.py` does that.

Edits wait in a queue, in the order of the calls, and leave it in *batches* that are saved as one version each. The
batches that have begun form the *line*. Only the first may claim. A small one may *follow* it: build on
its version, and be sent before that is confirmed.

    PREPARING ── note_sent ──► SENT ── lead ──► LEADING      The next batch may begin only behind a LEADING one.
        ▲  ▲                     │                 │
        │  └───── set_back ──────┴─────────────────┘         That strands every batch behind it, in whatever state.
        └──────── resume ─── STRANDED                        It follows the one ahead again, or waits to be first.

When devices take turns, one turn carries all the edits that were queued as it began, in as many batches as they need.
A turn of a fixed size would fall ever further behind once the wait for it had grown long enough. Later edits follow
only while no rival is waiting.
"""

import enum
import math
from collections import deque
from collections.abc import Callable

from msgspec import Struct, field

from tenfold.client.local.source import WINDOW_BYTES
from tenfold.client.write.edits import Edit, Results
from tenfold.errors import OutcomeUnknownError
from tenfold.format.chunks import chunk_count
from tenfold.protocol.file.saving import Attempts
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS

MAX_IN_FLIGHT = 4
"""Unconfirmed versions of one session. With one more in a turn, they must stay below `twins.SPAN`."""
_MAX_BATCH = 256
_MAX_BATCH_BYTES = WINDOW_BYTES // 2


class State(enum.Enum):
    PREPARING = enum.auto()
    SENT = enum.auto()
    LEADING = enum.auto()
    STRANDED = enum.auto()


class Batch(Struct, eq=False):
    edits: list[Edit]
    state: State = State.PREPARING
    attempts: Attempts[Results] = field(default_factory=Attempts)
    later: list[Edit] = []
    """Those that wait while the edit before them is tried alone."""
    was_refused: bool = False

    @property
    def is_wanted(self) -> bool:
        return any(edit.is_wanted for edit in (*self.edits, *self.later))

    def go_on(self) -> bool:
        """A save has ended. Whether edits are left for another, which keeps the batch's place in the line.

        Edits that were refused together have no outcome yet. The first is tried alone, to find out which do not fit.
        """
        left = [edit for edit in (*self.edits, *self.later) if edit.is_wanted]
        if left:
            count = 1 if left[0] in self.edits else len(left)
            self.edits, self.later = left[:count], left[count:]
            self.state, self.attempts, self.was_refused = State.PREPARING, Attempts(), True
        return bool(left)

    def failure(self, error: Exception) -> Exception:
        """What its callers are told if it is given up now."""
        if isinstance(error, OutcomeUnknownError) or not self.attempts.open:
            return error
        unknown = OutcomeUnknownError(f"the edit was sent but not confirmed, and may yet take effect: {error}")
        unknown.__cause__ = error
        return unknown


class Line:
    def __init__(self) -> None:
        self.queue: deque[Edit] = deque()
        self.batches: list[Batch] = []
        self.turn_at = -math.inf
        """The edits that were queued by then share the present turn."""
        self.gives_way = False
        """A rival is waiting, or well may be, so other edits do not follow."""
        self.is_probing = False
        """Too few holders have confirmed the last version, so the next batch is one edit, and none follows it.

        Those that lag must fetch all that is unsaved before they can confirm more. Full batches would outrun them.
        """

    @property
    def is_full(self) -> bool:
        """Whether a whole batch of edits is queued."""
        return len(self.queue) >= _MAX_BATCH or sum(edit.size for edit in self.queue) >= WINDOW_BYTES

    def has_room_for(self, edit: Edit) -> bool:
        batches = self.batches
        if not batches or batches[-1].state is not State.LEADING or self.is_probing:
            return not batches
        if self.shares_turn(edit):
            return len(batches) <= MAX_IN_FLIGHT and edit.size <= _MAX_BATCH_BYTES and not edit.creates
        return len(batches) < MAX_IN_FLIGHT and edit.may_follow and not self.gives_way

    @property
    def has_more_for_turn(self) -> bool:
        """Whether some edits that share it have yet to be put into a batch."""
        return bool(self.queue) and self.shares_turn(self.queue[0])

    @property
    def is_all_sent(self) -> bool:
        return self.batches[-1].state in (State.SENT, State.LEADING) and not self.has_more_for_turn

    def shares_turn(self, edit: Edit) -> bool:
        return edit.queued_at <= self.turn_at

    def is_first(self, batch: Batch) -> bool:
        return self.batches[0] is batch

    def behind(self, batch: Batch) -> list[Batch]:
        return self.batches[self.batches.index(batch) + 1 :]

    def begin(self) -> Batch | None:
        """Move the next edits from the queue into the line, if any may go."""

        def may_go(edit: Edit) -> bool:
            """One that is still fetching would hold the others up, and can follow them."""
            can_wait = edits and self.batches and edit.is_fetching and not self.shares_turn(edit)
            return self.has_room_for(edit) and not can_wait

        edits: list[Edit] = []
        self._fill(edits, may_go)
        if not edits:
            return None
        self.batches.append(Batch(edits))
        return self.batches[-1]

    def top_up(self, batch: Batch) -> None:
        """A batch has waited for its turn. If it has never been sent, the edits that came meanwhile join it."""
        if self.batches == [batch] and not (batch.attempts.results or batch.attempts.open or batch.was_refused):
            self._fill(batch.edits, lambda edit: True)

    def _fill(self, edits: list[Edit], may_go: Callable[[Edit], bool]) -> None:
        size, touched, unplaced = 0, set[int](), 0
        if edits:
            size, unplaced = sum(edit.size for edit in edits), sum(edit.unplaced_bytes for edit in edits)
            touched.update(*(edit.chunks for edit in edits))
        while self.queue and len(edits) < (1 if self.is_probing else _MAX_BATCH) and may_go(edit := self.queue[0]):
            if edits and (not (edit.batched and edits[0].batched) or size + edit.size > _MAX_BATCH_BYTES):
                break
            chunks = len(touched) + len(edit.chunks) + chunk_count(unplaced + edit.unplaced_bytes)
            if edits and chunks >= MAX_RUN_CHUNKS:  # Appends may straddle one more.
                break  # It would no longer fit one message, and each run of chunks would be sent as a part of its own.
            self.queue.popleft()
            if edit.is_wanted:
                edits.append(edit)
                size += edit.size
                touched.update(edit.chunks)
                unplaced += edit.unplaced_bytes

    def needless_tags(self, batch: Batch, tags: list[bytes]) -> list[bytes]:
        """Those that this batch's next attempt need not list: its own, and those of batches that have ended."""
        others = [other.attempts.results for other in self.batches if other is not batch]
        return [tag for tag in tags if not any(tag in needed for needed in others)] if others else tags

    def note_sent(self, batch: Batch, tag: bytes, sequence: int, mark: int, results: Results) -> None:
        batch.state = State.SENT
        batch.attempts.note(tag, sequence, mark, results)

    def lead(self, batch: Batch) -> None:
        """Let others follow a version that is still on its way."""
        if batch.state is State.SENT and not batch.later:
            batch.state = State.LEADING

    def set_back(self, batch: Batch) -> None:
        """Its version will not be confirmed, so neither will those that follow it."""
        batch.state = State.PREPARING
        for follower in self.behind(batch):
            follower.state = State.STRANDED

    def may_resume(self, batch: Batch) -> bool:
        at = self.batches.index(batch)
        return not at or (batch.state is State.STRANDED and self.batches[at - 1].state is State.LEADING)

    def resume(self, batch: Batch) -> None:
        assert self.may_resume(batch)
        batch.state = State.PREPARING

    def end(self, batch: Batch) -> None:
        self.batches.remove(batch)

    def take_older(self, time_s: float) -> list[Edit]:
        """Remove the edits that were queued before then."""
        edits = []
        while self.queue and self.queue[0].queued_at < time_s:
            edits.append(self.queue.popleft())
        return edits
