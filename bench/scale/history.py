"""One file's calls, put to the history checker.

The checker keeps whole contents, which is too slow for megabytes. So it is given each region as a file of its own,
and the order of versions across regions is checked here. The checker tries every order of
edits that were under way together. Where a backlog makes those too many, each byte is checked by itself instead.
"""

import contextlib
import itertools
import math
import operator
import signal
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from bench.contents import Contents, Write, WrongAnswerError
from tests.history.checker import check
from tests.history.record import Call, History, Outcome, Violation, digest_of

REGION_BYTES = 16 << 10
_version = operator.attrgetter("version")
_SEARCH_S = 0.1
_SEARCH_PER_CALL_S = 0.0003


def _cuts(offset: int, length: int) -> Iterator[tuple[int, int, int]]:
    """Each region that a range touches, with where the range starts and stops in it."""
    for region in range(offset // REGION_BYTES, (offset + length - 1) // REGION_BYTES + 1):
        base = region * REGION_BYTES
        yield region, max(offset - base, 0), min(offset + length - base, REGION_BYTES)


@dataclass(eq=False)
class _Given(Write):
    content: bytes = b""

    def part(self, start: int, stop: int) -> bytes:
        return self.content[start - self.offset : stop - self.offset]


class FileHistory:
    """The file's size never changes."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.writes: list[Call] = []
        self.reads: list[Call] = []
        """Those that were answered, with the answer as `data`."""
        self.tangled = 0

    def violations(self, first_content: bytes) -> list[Violation]:
        found = [Violation("wrong size", str(write)) for write in self.writes if write.size not in (None, self.size)]
        found += [Violation("wrong length", str(read)) for read in self.reads if len(read.data) != read.length]
        regions = defaultdict(list)
        for call in (*self.writes, *self.reads):
            for region, start, stop in _cuts(call.offset, len(call.data)):
                at = region * REGION_BYTES + start - call.offset
                data, size = call.data[at : at + stop - start], min(REGION_BYTES, self.size - region * REGION_BYTES)
                part = replace(call, offset=start, length=len(data), data=data, size=call.size and size)
                regions[region].append(replace(part, digest=digest_of(data)) if call.kind == "read" else part)
        for region, calls in regions.items():
            content = first_content[region * REGION_BYTES : (region + 1) * REGION_BYTES]
            try:
                with _cpu_limit(_SEARCH_S + _SEARCH_PER_CALL_S * len(calls)):
                    found += _check(content, calls)
            except OverflowError:
                self.tangled += 1
                found += check_bytes(content, calls)
        return found + list(_versions_rise(self.writes))


def _versions_rise(writes: list[Call]) -> Iterator[Violation]:
    higher_saved_s = math.inf
    saved = sorted((write for write in writes if write.outcome is Outcome.DONE), key=_version, reverse=True)
    for _, together in itertools.groupby(saved, _version):
        calls = list(together)
        yield from (Violation("save below a saved version", str(c)) for c in calls if c.start_s > higher_saved_s)
        higher_saved_s = min(higher_saved_s, *(call.end_s for call in calls))


def _check(content: bytes, calls: list[Call]) -> list[Violation]:
    created = Call(calls[0].file, "", "create", 0.0, data=content, end_s=0.0, outcome=Outcome.DONE)
    return check(History([created, *calls]))


def check_bytes(content: bytes, calls: list[Call]) -> Iterator[Violation]:
    contents = Contents(len(content), _Given(0, len(content), -math.inf, -math.inf, content=content))
    for call in calls:
        if call.kind == "write":
            saved = call.end_s if call.outcome is Outcome.DONE else math.inf
            contents.add(_Given(call.offset, len(call.data), call.start_s, saved, content=call.data))
    for call in calls:
        try:
            if call.kind == "read":
                contents.check(call.offset, len(call.data), call.data, call.start_s, call.end_s)
        except WrongAnswerError as error:
            yield Violation("wrong data", f"{error}: {call}")


@contextlib.contextmanager
def _cpu_limit(limit_s: float) -> Iterator[None]:
    def interrupt(*_: object) -> None:
        if armed:
            raise OverflowError

    armed = True
    signal.signal(signal.SIGVTALRM, interrupt)
    signal.setitimer(signal.ITIMER_VIRTUAL, limit_s, limit_s)  # A finalizer may swallow the first.
    try:
        yield
    finally:
        armed = False
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
