"""Locks that would wait for each other end as they do on a local disk."""

import errno
import fcntl
import subprocess
import sys

import pytest

from tests.mount.mounting import at_once, needs_fuse, sh

pytestmark = needs_fuse

CROSSING = """
import fcntl, sys
first, second = (open(path, "r+") for path in sys.argv[1:3])
fcntl.lockf(first, fcntl.LOCK_EX, 1, int(sys.argv[3]))
print(flush=True)
input()
try:
    fcntl.lockf(second, fcntl.LOCK_EX, 1, int(sys.argv[4]))
except OSError as error:
    sys.exit(error.errno)
"""


def exit_codes(*plans):
    """Each program takes its first lock, and asks for its second once all have."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    programs = [subprocess.Popen([sys.executable, "-c", CROSSING, *map(str, plan)], **pipes) for plan in plans]
    for program in programs:
        program.stdout.readline()
    at_once(lambda program: program.communicate(b"\n", timeout=100), *programs)
    return sorted(program.returncode for program in programs)


def test_two_readers_that_both_want_to_write_take_turns(here):
    def upgrade(file):
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write("x")

    files = [open(here / "file", "a") for _ in range(2)]  # noqa: SIM115
    for file in files:
        fcntl.flock(file, fcntl.LOCK_SH)
    at_once(upgrade, *files)
    assert (here / "file").read_text() == "xx"


@pytest.mark.parametrize("names", ["aa", "ab", "abc"])
def test_a_deadlock_on_one_device_is_refused_to_one_program(here, names):
    sh("touch a b c", here.path)
    places = [(here / name, at) for at, name in enumerate(names)]
    plans = [
        (mine[0], theirs[0], mine[1], theirs[1]) for mine, theirs in zip(places, places[1:] + places, strict=False)
    ]
    assert exit_codes(*plans) == [0] * (len(names) - 1) + [errno.EDEADLK]


def test_a_deadlock_between_devices_is_refused(here, there):
    sh("touch a b", here.path)
    codes = exit_codes((here / "a", here / "b", 0, 0), (there / "b", there / "a", 0, 0))
    assert codes in ([0, errno.EDEADLK], [errno.EDEADLK] * 2)


def test_a_chain_of_waits_that_ends_is_no_deadlock(here, there):
    sh("touch a b c", here.path)
    assert exit_codes((here / "a", here / "b", 0, 0), (there / "b", there / "c", 0, 0)) == [0, 0]
