"""pytest-timeout's limit is there to end a test that hangs, and not to time the machine.

So the time in which the test's thread was ready to run, and other programs had the processors, does not count.
A test that sleeps or spins for the whole limit fails as before.
"""

import signal
from contextlib import suppress
from pathlib import Path
from time import monotonic

import pytest

_COUNTS = Path("/proc/thread-self/schedstat")
_SHORTEST_S = 0.1


def starved_s():
    with suppress(OSError, IndexError, ValueError):
        return int(_COUNTS.read_text().split()[1]) / 1e9
    return 0.0


def _own_s():
    return monotonic() - starved_s()


class _Guard:
    def __init__(self, limit_s, fail):
        self._limit_s, self._fail, self._began_s = limit_s, fail, _own_s()

    def restart(self):
        self._began_s = _own_s()

    def on_alarm(self, number, frame):
        __tracebackhide__ = True
        if (left_s := self._began_s + self._limit_s - _own_s()) <= 0:
            return self._fail(number, frame)
        signal.setitimer(signal.ITIMER_REAL, max(left_s, _SHORTEST_S))


_GUARD = pytest.StashKey[_Guard]()


@pytest.hookimpl(wrapper=True)
def pytest_timeout_set_timer(item, settings):
    before = signal.getsignal(signal.SIGALRM)
    result = yield
    if (fail := signal.getsignal(signal.SIGALRM)) is not before:
        item.stash[_GUARD] = guard = _Guard(settings.timeout, fail)
        signal.signal(signal.SIGALRM, guard.on_alarm)
    return result


@pytest.fixture
def restart_timeout(request):
    """For a test whose long parts need each other's results. A call gives the next part the limit of one test."""
    guard = request.node.stash.get(_GUARD, None)
    return guard.restart if guard else lambda: None
