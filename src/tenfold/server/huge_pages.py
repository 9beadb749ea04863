"""Gathering the interpreter's heap into huge pages.

Between two requests the processor forgets where a server's pages are. A save touches hundreds of them, and in a virtual
machine each takes two nested walks of the page tables to find. `journal/processor-time.md` has what this gains.

Only memory that is mostly in use, and this process's own, is gathered. So it takes little more, and the servers of a
local grid go on sharing theirs.
"""

import asyncio
import ctypes
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

SETTINGS = Path("/sys/kernel/mm/transparent_hugepage")
_FIRST_S = 5.0
_LONGEST_GAP_S = 3600.0
_LEAST_USED = 3 / 4
_MADV_COLLAPSE = 25
"""Since Linux 6.1. An older one refuses it."""
_HEAP = re.compile(r"^(\w+)-(\w+) rw-p 0+ 00:00 0 *(?:\[heap\])?\n(?:.*\n)*?Private_Dirty: *(\d+) kB", re.MULTILINE)


def dense_pages(smaps: str, page_bytes: int) -> Iterator[int]:
    for start, stop, own_kib in _HEAP.findall(smaps):
        first, end = int(start, 16), int(stop, 16)
        if int(own_kib) << 10 >= _LEAST_USED * (end - first):
            yield from range(first + -first % page_bytes, end - page_bytes + 1, page_bytes)


def gather() -> None:
    """It changes no byte of memory, and does nothing where the machine's owner has switched huge pages off."""
    with suppress(OSError):
        if "[never]" not in (SETTINGS / "enabled").read_text():
            page_bytes, advise = int((SETTINGS / "hpage_pmd_size").read_text()), ctypes.CDLL(None).madvise
            for page in dense_pages(Path("/proc/self/smaps").read_text(errors="replace"), page_bytes):
                advise(ctypes.c_void_p(page), ctypes.c_size_t(page_bytes), _MADV_COLLAPSE)


async def keep_gathering() -> None:
    """Ever less often, as the heap stops growing."""
    gap_s = _FIRST_S
    while True:
        await asyncio.sleep(gap_s)
        await asyncio.to_thread(gather)
        gap_s = min(4 * gap_s, _LONGEST_GAP_S)
