"""Running a plan's steps side by side, while later plans are made."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Container
from typing import NamedTuple

from tenfold.base import system
from tenfold.base.tasks import stop, until_one_ends
from tenfold.client.directory.adding.copier import CALLS_AT_ONCE, SMALL_BYTES
from tenfold.client.directory.concurrency import NAMES_AT_ONCE
from tenfold.client.directory.entry import Kind
from tenfold.errors import (
    ConflictError,
    OutcomeUnknownError,
    OverloadedError,
    RefusedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.refusal import Reason
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.trees import above, is_within, parent_of

LANES = {
    "new": 24,
    "small": CALLS_AT_ONCE,
    "fetches": 128,
    "large": 4,
    "removals": NAMES_AT_ONCE,
    "moves": NAMES_AT_ONCE,
    "changes": 8,
    "open": 16,
    "times": 64,
}
"""Each kind of step has its own workers, so that a heap of new photos or open logs holds up no document's save."""
LARGE_BYTES = 1 << 20
FIRST_PAUSE_S, PASSING_PAUSE_S, NO_ROOM_PAUSE_S, LASTING_PAUSE_S = 1.0, 20.0, 30.0, 120.0
"""The pause before a failed step is repeated doubles, up to the limit for its cause."""


class Failure(NamedTuple):
    step: Step
    error: TenfoldError | OSError
    pause_s: float
    until_s: float

    @property
    def is_overtaken(self) -> bool:
        """Nothing is wrong: a program or another device is at work on the same thing."""
        return isinstance(self.error, ChangedError | ConflictError)

    @property
    def reason(self) -> str:
        local = isinstance(self.error, OSError) and self.error.strerror
        return f"could not {self.step.do.value}: {local}" if local else str(self.error)


def paths_of(step: Step) -> tuple[str, ...]:
    return (step.path, step.to) if step.to else (step.path,)


def is_small_addition(step: Step) -> bool:
    return bool(step.do is Do.ADD_REMOTE and step.local and step.local.kind is Kind.FILE) and not _bulk_of(step)


def _bulk_of(step: Step) -> int:
    """Small files go directory by directory, and so share its reads and saves."""
    return step.local.size if step.local and step.local.size > SMALL_BYTES else 0


def _essence(step: Step) -> object:
    return step.do, step.to, step.remote, step.local and (step.local.content, step.local.stamp)


def _longest_pause_s(error: TenfoldError | OSError) -> float:
    if isinstance(error, RefusedError) and error.reason in (Reason.OVER_QUOTA, Reason.HISTORY_FULL):
        return NO_ROOM_PAUSE_S
    return (
        PASSING_PAUSE_S if isinstance(error, ChangedError | UnavailableError | OutcomeUnknownError) else LASTING_PAUSE_S
    )


class Workers:
    """`on_ended` is called after each step, whether it worked or not. Sending one of the `open_files` is slow."""

    def __init__(
        self, run: Callable[[Step], Awaitable[None]], on_ended: Callable[[Step], None], open_files: Container[str]
    ) -> None:
        self._open_files = open_files
        self._queued_at: dict[str, float] = {}
        self.failures: dict[str, Failure] = {}
        self.ended: set[str] = set()
        """The paths of steps that have ended since the trees were last read, which may not show them yet."""
        self._run, self._on_ended = run, on_ended
        self.running: list[Step] = []
        self._queues = {lane: deque[Step]() for lane in LANES}
        self._given = {lane: asyncio.Event() for lane in LANES}

    @property
    def queued(self) -> int:
        return sum(map(len, self._queues.values()))

    def has_more_like(self, step: Step) -> bool:
        return bool(self._queues[self._lane_of(step)])

    @property
    def is_idle(self) -> bool:
        return not (self.running or self.queued)

    @property
    def busy(self) -> set[str]:
        """The paths that steps are changing, or have changed since the trees were last read."""
        return self.ended.union(*map(paths_of, self.running))

    def free(self, steps: list[Step]) -> list[Step]:
        """Those that do not touch what another step is changing, or has changed since the plan's trees were read."""
        busy = self.busy
        holding = {directory for path in busy for directory in above(path)}
        return [step for step in steps if not any(at in holding or is_within(at, busy) for at in paths_of(step))]

    def has_failed(self, step: Step) -> bool:
        """Whether this step was the last for its path, and neither side has changed since."""
        return step.path in self.failures and _essence(self.failures[step.path].step) == _essence(step)

    @property
    def shed(self) -> dict[str, Failure]:
        """The failures for overload, which passes."""
        return {path: one for path, one in self.failures.items() if isinstance(one.error, OverloadedError)}

    def is_hopeless(self, step: Step) -> bool:
        """Whether a single pass gives it up."""
        return self.has_failed(step) and not isinstance(self.failures[step.path].error, OverloadedError)

    def keep_failures_of(self, steps: list[Step]) -> None:
        for path in self.failures.keys() - {step.path for step in steps}:
            del self.failures[path]

    def give(self, steps: list[Step]) -> None:
        """These take the place of all that have not started. The path that has waited longest goes first."""
        for queue in self._queues.values():
            queue.clear()
        now = system.now()
        since = self._queued_at = {step.path: self._queued_at.get(step.path, now) for step in steps}
        for step in sorted(steps, key=lambda step: (since[step.path], _bulk_of(step), parent_of(step.path))):
            if not (self.has_failed(step) and now < self.failures[step.path].until_s):
                self._queues[self._lane_of(step)].append(step)
        for lane, queue in self._queues.items():
            if queue:
                self._given[lane].set()

    async def work(self) -> None:
        await until_one_ends(*(self._serve(lane) for lane in LANES))

    def _lane_of(self, step: Step) -> str:
        if step.do in (Do.REMOVE_LOCAL, Do.REMOVE_REMOTE, Do.EVICT):
            return "removals"
        if step.do in (Do.SEND, Do.ADD_REMOTE) and step.path in self._open_files:
            return "open"
        if step.do in (Do.TIME_LOCAL, Do.TIME_REMOTE):
            return "times"
        if step.do in (Do.MOVE_REMOTE, Do.MOVE_LOCAL) and step.synced and step.synced.local.kind is Kind.FILE:
            return "moves"
        if is_small_addition(step):
            return "small"
        if step.synced:
            return "changes"
        if step.do is Do.FETCH and not step.local:
            return "fetches"  # Their sizes are not known yet. Many at once share the reads of their directories.
        return "large" if step.local and step.local.size > LARGE_BYTES else "new"

    async def _serve(self, lane: str) -> None:
        queue, given, tasks = self._queues[lane], self._given[lane], set[asyncio.Task[None]]()
        try:
            while True:
                await given.wait()
                given.clear()
                for task in [task for task in tasks if task.done()]:
                    tasks.remove(task)
                    task.result()
                for _ in range(min(len(queue), LANES[lane] - len(tasks))):
                    tasks.add(task := asyncio.create_task(self._drain(queue)))
                    task.add_done_callback(lambda _: given.set())
        finally:
            await stop(tasks)

    async def _drain(self, queue: deque[Step]) -> None:
        while queue:
            self.running.append(step := queue.popleft())
            self._queued_at.pop(step.path, None)
            try:
                await self._run(step)
                self.failures.pop(step.path, None)
            except (TenfoldError, OSError) as error:
                self._note_failure(step, error)
            self.running.remove(step)
            self.ended.update(paths_of(step))
            self._on_ended(step)
            await asyncio.sleep(0)

    def _note_failure(self, step: Step, error: TenfoldError | OSError) -> None:
        pause_s = 2 * self.failures[step.path].pause_s if self.has_failed(step) else FIRST_PAUSE_S
        pause_s = min(pause_s, _longest_pause_s(error))
        self.failures[step.path] = Failure(step, error, pause_s, system.now() + pause_s)
