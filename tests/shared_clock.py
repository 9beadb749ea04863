"""One wall clock for all the processes that a test starts, which the test sets forward."""

import contextlib
import os
import sys
import time
from datetime import UTC, datetime
from unittest import mock

DAY_S = 86400
_SITE = """\
import mmap, os, time
with open({path!r}, "rb") as file:
    _offset = memoryview(mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)).cast("q")
_skew_s = int(os.environ.get("CLOCK_SKEW_S", 0))
time.time_ns = lambda now_ns=time.time_ns: now_ns() + (_offset[0] + _skew_s) * 10**9
time.time = lambda: time.time_ns() / 10**9
"""


class SharedClock:
    """Hours count from a midnight (UTC) two months ago. `CLOCK_SKEW_S` in a process's environment puts it out.

    It stays in the past, since a server compares it with the kernel's stamps on packets, and would seem overloaded.
    """

    def __init__(self, folder):
        folder.mkdir()
        self._path = folder / "offset"
        self._path.write_bytes(bytes(8))
        (folder / "sitecustomize.py").write_text(_SITE.format(path=str(self._path)))
        self._first_s = (int(time.time()) // DAY_S - 60) * DAY_S

    def set(self, hours):
        offset_s = round(self._first_s + hours * 3600 - time.time())
        with self._path.open("r+b", buffering=0) as file:
            file.write(offset_s.to_bytes(8, sys.byteorder, signed=True))

    def at(self, hours):
        """For `--at`."""
        return datetime.fromtimestamp(self._first_s + hours * 3600, UTC).isoformat()


@contextlib.contextmanager
def shared_clock(folder, hours):
    (clock := SharedClock(folder)).set(hours)
    with mock.patch.dict(os.environ, PYTHONPATH=str(folder)):
        yield clock
