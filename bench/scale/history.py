"""One file's calls, put to the history checker.

The checker keeps whole contents, which is too slow for megabytes. So it is given each region as a file of its own,
and then every save without its data, which checks the order of versions across regions.
"""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from tests.history.checker import check
from tests.history.record import Call, History, Outcome, Violation, digest_of

REGION_BYTES = 16 << 10


def _cuts(offset: int, length: int) -> Iterator[tuple[int, int, int]]:
    """Each region that a range touches, with where the range starts and stops in it."""
    for region in range(offset // REGION_BYTES, (offset + length - 1) // REGION_BYTES + 1):
        base = region * REGION_BYTES
        yield region, max(offset - base, 0), min(offset + length - base, REGION_BYTES)


class FileHistory:
    """The file's size never changes."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.writes: list[Call] = []
        self._reads: defaultdict[int, list[Call]] = defaultdict(list)
        self._found: list[Violation] = []

    def add_read(self, read: Call, answer: bytes) -> None:
        if len(answer) != read.length:
            self._found.append(Violation("wrong length", f"{len(answer)} bytes from {read}"))
            return
        for region, start, stop in _cuts(read.offset, read.length):
            at = region * REGION_BYTES + start - read.offset
            digest = digest_of(answer[at : at + stop - start])
            self._reads[region].append(replace(read, offset=start, length=stop - start, digest=digest))

    def violations(self, first_content: bytes) -> list[Violation]:
        found = self._found + [
            Violation("wrong size", str(write)) for write in self.writes if write.size not in (None, self.size)
        ]
        regions = defaultdict(list, {region: list(reads) for region, reads in self._reads.items()})
        for write in self.writes:
            for region, start, stop in _cuts(write.offset, len(write.data)):
                at = region * REGION_BYTES + start - write.offset
                size = write.size and min(REGION_BYTES, self.size - region * REGION_BYTES)
                regions[region].append(replace(write, offset=start, data=write.data[at : at + stop - start], size=size))
        for region, calls in regions.items():
            found += _check(first_content[region * REGION_BYTES : (region + 1) * REGION_BYTES], calls)
        versions = {write.version: write for write in self.writes if write.outcome is Outcome.DONE}
        return found + _check(b"", [replace(write, offset=0, data=b"", size=0) for write in versions.values()])


def _check(content: bytes, calls: list[Call]) -> list[Violation]:
    if not calls:
        return []
    created = Call(calls[0].file, "", "create", 0.0, data=content, end_s=0.0, outcome=Outcome.DONE)
    return check(History([created, *calls]))
