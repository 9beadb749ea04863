"""How much a synced folder has left to transfer, and how long that will take.

A directory does not give its files' sizes. So a file whose fetch has not begun counts as the mean of those that have.
"""

from collections import deque
from collections.abc import Iterable

import msgspec

from tenfold.client.directory.entry import Kind
from tenfold.config.units import show_size
from tenfold.frontends.sync.planning.planner import Do, Step

FILE_BYTES = 10_000
"""Any file takes about as long as so many more bytes would."""
SPAN_S = 30.0
"""The pace is that of so long."""


class Progress(msgspec.Struct, frozen=True):
    files: int = 0
    send_bytes: int = 0
    fetch_bytes: int = 0
    left_s: int | None = None
    """None while nothing moves."""
    unchecked: int = 0
    """How many files are still to be compared with the grid's."""

    def __str__(self) -> str:
        ways = {"{} to send": self.send_bytes, "about {} to fetch": self.fetch_bytes}
        parts = [f"{self.files:,} file{'s' * (self.files != 1)}"] * bool(self.files)
        parts += [text.format(show_size(size)) for text, size in ways.items() if size]
        parts += [f"{_duration(self.left_s)} left"] if self.left_s is not None else []
        return ", ".join(parts + [f"{self.unchecked:,} to check"] * bool(self.unchecked))


def _duration(seconds: int) -> str:
    if seconds < 100:
        return f"{seconds} s"
    return f"{seconds / 60:.0f} min" if seconds < 6000 else f"{seconds / 3600:.1f} h"


class Meter:
    def __init__(self) -> None:
        self._to_send: dict[str, int] = {}
        self._to_fetch: dict[str, int] = {}
        """Both have the bytes that are left, by path."""
        self._unbegun: set[str] = set()
        self._fetches = self._fetches_bytes = self._done_bytes = 0
        self._samples: deque[tuple[float, int]] = deque()

    def expect(self, steps: Iterable[Step], running: Iterable[Step]) -> None:
        begun = {step.path for step in running}
        self._to_send = {path: self._to_send[path] for path in begun & self._to_send.keys()}
        self._unbegun &= begun
        for step in (step for step in steps if step.path not in begun):
            if step.do is Do.FETCH:
                self._unbegun.add(step.path)
            elif step.do in (Do.SEND, Do.ADD_REMOTE) and step.local and step.local.kind is Kind.FILE:
                self._to_send[step.path] = step.local.size

    def note_sent(self, step: Step, done: int, total: int) -> None:
        if step.local and step.path in self._to_send:
            self._advance(self._to_send, step.path, step.local.size * (total - done) // max(1, total))

    def note_fetched(self, path: str, done_bytes: int, size: int) -> None:
        if path in self._unbegun:
            self._unbegun.remove(path)
            self._to_fetch[path] = size
            self._fetches, self._fetches_bytes = self._fetches + 1, self._fetches_bytes + size
        if path in self._to_fetch:
            self._advance(self._to_fetch, path, size - done_bytes)

    def note_ended(self, path: str, *, has_failed: bool) -> None:
        self._unbegun.discard(path)
        for table in self._to_send, self._to_fetch:
            if (left := table.pop(path, None)) is not None and not has_failed:
                self._done_bytes += left + FILE_BYTES

    def read(self, now: float, unchecked: int) -> Progress:
        samples = self._samples
        if not (files := len(self._to_send) + len(self._to_fetch) + len(self._unbegun)):
            samples.clear()
            return Progress(unchecked=unchecked)
        samples.append((now, self._done_bytes))
        while len(samples) > 2 and samples[1][0] < now - SPAN_S:
            samples.popleft()
        send = sum(self._to_send.values())
        fetch = sum(self._to_fetch.values()) + len(self._unbegun) * self._fetches_bytes // max(1, self._fetches)
        span_s, done = now - samples[0][0], self._done_bytes - samples[0][1]
        left_s = round((send + fetch + files * FILE_BYTES) * span_s / done) if done and span_s >= 1 else None
        return Progress(files, send, fetch, left_s, unchecked)

    def _advance(self, table: dict[str, int], path: str, left: int) -> None:
        self._done_bytes += max(0, table[path] - left)
        table[path] = left
