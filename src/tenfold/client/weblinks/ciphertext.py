"""A file's newest version, for a gateway: found with only a verify cap, and given with all that proves it."""

from contextlib import suppress
from typing import NamedTuple

from tenfold.client.api.file import File
from tenfold.client.directory.session import Session
from tenfold.client.read.following import FileReplacedError
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.removed import TRASHED
from tenfold.errors import DeletedError, NotFoundError
from tenfold.format import pointer, tree
from tenfold.format.caps import Cap, VerifyCap
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.peers.fetch import compute, rejoined
from tenfold.peers.gathering import FetchError

MAX_STEPS = 9


class Step(NamedTuple):
    header: bytes
    number: bytes = b""
    """That of the finished move which makes this version count as the pointer that it announces."""


class Version(NamedTuple):
    file: File
    snapshot: Snapshot
    steps: list[Step]
    """The pointers that lead to it, and then its own header."""

    async def run(self, first: int, count: int) -> bytes:
        """The records of shares 0 to 2, whose pieces are the sealed chunks' thirds, and then their proof."""
        fetcher, around = self.snapshot.fetcher, tree.around([(first, count)], self.snapshot.header.chunks)
        try:
            shares = sorted(await fetcher.records(first, count))
            proof = await fetcher.hashes(around)
        except FetchError as error:
            self.file._finder.note_failure(self.snapshot, error)
            raise
        if [share for share, _ in shares] != [*range(NEEDED_SHARES)]:
            shares = await compute(fetcher.peers.host, count, lambda: rejoined([shares]))
        return b"".join([records for _, records in shares] + [proof[node] for node in around])


def is_closed(header: Header) -> bool:
    """By a move out of a share, which may have been called off. See `write/removed.py`."""
    return len(header.section(Tag.MOVED_OUT)) == KEY_BYTES


async def newest(session: Session, index: bytes) -> Version:
    """A file in a trash counts as deleted. So does one that a move has closed: only writers see the verdict."""
    with suppress(NotFoundError):  # A pointer's file may have been replaced between the two lookups.
        return await _through_pointers(session, VerifyCap(index))
    return await _through_pointers(session, VerifyCap(index))


async def _through_pointers(session: Session, cap: Cap | None) -> Version:
    steps: list[Step] = []
    while cap and len(steps) < MAX_STEPS:
        file = session.file(cap)
        header = (snapshot := await file._finder.current()).header
        announced, judge = await file.announced(header), pointer.verdict_cap(header, cap)
        steps.append(Step(header.raw, await session.file(judge).number_shown() if announced and judge else b""))
        if section := announced or header.section(Tag.SUCCESSOR):
            cap = pointer.successor_in(section, cap)
        elif header.section(Tag.REMOVED) == TRASHED or is_closed(header):
            raise DeletedError("the file is in the trash")
        else:
            return Version(file, snapshot, steps)
    raise FileReplacedError
