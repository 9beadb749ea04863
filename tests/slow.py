"""Marks the slow tests, so that `make quick` can leave them out.

A test is slow if `slow.txt` lists it, or if it starts a grid of real processes. Any other new test counts as quick.
`make slow-list` runs the whole suite and writes that list afresh.
"""

from collections import Counter
from pathlib import Path

import pytest

LIST = Path(__file__).with_suffix(".txt")
SLOW_S = 1.0
"""For all the cases of one test function together."""


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="leave out the slow tests")
    parser.addoption("--list-slow", action="store_true", help=f"write {LIST.name} from this run")


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: left out by --quick")
    config.pluginmanager.register(_Marker(config.getoption("--quick")))
    if config.getoption("--list-slow") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(_Timer())


def _function(node_id):
    return node_id.removeprefix("tests/").partition("[")[0]


class _Marker:
    def __init__(self, is_quick):
        self._is_quick = is_quick
        self._listed = set(LIST.read_text().splitlines())

    def pytest_ignore_collect(self, collection_path):
        """Importing a file can take longer than its quick tests do."""
        if self._is_quick and collection_path.is_relative_to(LIST.parent):
            return collection_path.relative_to(LIST.parent).as_posix() in self._listed or None

    def pytest_collection_modifyitems(self, config, items):
        for item in items:
            function = _function(item.nodeid)
            is_listed = function in self._listed or function.partition("::")[0] in self._listed
            if is_listed or {"make_grid", "shared_grid"} & {*item.fixturenames}:
                item.add_marker(pytest.mark.slow)
        if self._is_quick:
            config.hook.pytest_deselected(items=[item for item in items if item.get_closest_marker("slow")])
            items[:] = [item for item in items if not item.get_closest_marker("slow")]


class _Timer:
    def __init__(self):
        self._seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[_function(report.nodeid)] += report.duration

    def pytest_sessionfinish(self):
        write_list(self._seconds)


def write_list(seconds):
    """A file without quick tests is listed as a whole."""
    slow = {function for function, taken_s in seconds.items() if taken_s > SLOW_S}
    has_quick = {function.partition("::")[0] for function in seconds.keys() - slow}
    lines = {function if (file := function.partition("::")[0]) in has_quick else file for function in slow}
    LIST.write_text("".join(f"{line}\n" for line in sorted(lines)))
