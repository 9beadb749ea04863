"""Going through all of a server's files."""

from collections.abc import AsyncIterator

from tenfold.protocol.file.state import FileState
from tenfold.store.store import Store

_SCAN_FILES = 128


async def scan(store: Store, lo: int, hi: int, after: bytes = b"") -> AsyncIterator[tuple[bytes, FileState]]:
    while True:
        page = await store.scan(lo, hi, after, _SCAN_FILES)
        for entry in page:
            yield entry
        if len(page) < _SCAN_FILES:
            return
        after = page[-1][0]
