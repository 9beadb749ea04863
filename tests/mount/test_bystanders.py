"""A write to a mapping under another program's lock never drops another device's save unseen."""

import contextlib
import errno
import fcntl
import os
import subprocess
import sys

import pytest

from tests.mount.mounting import needs_fuse
from tests.operations.test_cooperative import Member

pytestmark = needs_fuse

PROGRAM = """
import fcntl, mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
while True:
    os.write(1, b"done\\n")
    match os.read(0, 100).split():
        case [b"map"]: memory = mmap.mmap(file, 0)
        case [b"lock"]: fcntl.flock(file, fcntl.LOCK_SH)
        case [b"unlock"]: fcntl.flock(file, fcntl.LOCK_UN)
        case [b"store", at, byte]: memory[int(at)] = byte[0]
        case [b"count"]: memory[0] += 1
        case [b"sync"]: memory.flush()
        case [b"unmap"]: memory.close()
        case [b"forget"]: memory.madvise(mmap.MADV_DONTNEED)
        case [b"fork"]: os.fork() and os._exit(os.wait()[1])
        case []: break
"""


@pytest.fixture
def program(here, there):
    """`program(path)` is a process that has opened the file. Calling that has it take steps."""
    with contextlib.ExitStack() as stack:

        def start(path):
            command, pipe = [sys.executable, "-c", PROGRAM, path], subprocess.PIPE
            process = stack.enter_context(subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0))

            def take(steps):
                for step in filter(None, steps.split(", ")):
                    if step == "exit":
                        process.stdin.close()
                        assert process.wait() == 0
                    else:
                        process.stdin.write(step.encode())
                        assert process.stdout.readline() == b"done\n"

            assert process.stdout.readline() == b"done\n"
            return take

        yield start


def kept(grid, stored):
    return [grid.open(cap).read() for cap in stored.conflicts()]


@pytest.mark.parametrize(
    ("before_save", "before_lock", "under_lock"),
    [
        ("map, lock, unlock", "", "store 0 O, sync"),
        ("", "map", "store 0 O, sync"),
        ("", "", "map, store 0 O, unmap"),
        ("map, lock, unlock", "", "store 0 O"),
        ("map, lock, unlock", "", "store 0 O, forget"),
        ("map, lock, unlock", "", "store 0 O, lock"),
        ("map, lock, unlock", "", "store 0 O, exit"),
        ("map, lock, unlock, fork", "", "store 0 O"),
    ],
)
@pytest.mark.parametrize("holder_opens", ["before the save", "after it"])
def test_the_version_that_a_bystander_overwrites_is_kept_and_reported(
    here, there, root, grid, program, before_save, before_lock, under_lock, holder_opens
):
    stored = (root / "file").create(b"old...")
    bystander = program(here / "file")
    bystander(before_save)
    holder = program(here / "file") if holder_opens == "before the save" else None
    with open(there / "file", "r+b") as theirs:
        fcntl.flock(theirs, fcntl.LOCK_EX)
        theirs.write(b"theirs")
    holder = holder or program(here / "file")
    bystander(before_lock)
    holder("lock, map")
    bystander(under_lock)
    holder("store 5 S, sync, store 4 R, sync")
    assert (stored.read(), kept(grid, stored)) == (b"OheiRS", [b"theirs"])
    assert here.log.count("'tenfold conflicts' lists") == 1


def test_programs_that_lock_take_turns_through_mappings_without_a_conflict(here, there, root, grid, program):
    stored = (root / "file").create(bytes(1))
    programs = [program(mount / "file") for mount in (here, here, there, there)]
    for one in programs:
        one("map")
    for turn in (0, 2, 1, 3, 0, 1, 2, 3, 1, 2):
        programs[turn]("lock, count, unlock")
    programs[0]("lock")
    assert (stored.read(), kept(grid, stored)) == (bytes([10]), [])


def test_a_holder_that_writes_without_a_mapping_makes_no_conflict_beside_a_busy_bystander(here, root, grid, program):
    stored = (root / "file").create(b"old...")
    bystander = program(here / "file")
    stored.replace(b"theirs")
    with open(here / "file", "r+b") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        bystander("map, fork")
        holder.write(b"T")
    assert (stored.read(), kept(grid, stored)) == (b"Theirs", [])


def test_the_write_is_refused_if_there_is_no_room_to_keep_the_version(shared_grid, start_mount, root, program):
    stored = (root / "file").create(bytes(3_000_000))
    mount = start_mount(Member(shared_grid, "short of room", quota="1 MB").home, root.cap())
    bystander = program(mount / "file")
    stored.write(0, b"theirs")
    with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)), open(mount / "file", "r+b", buffering=0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        holder.write(b"T")
        os.fsync(holder.fileno())
        bystander("map, store 0 O")
        os.fsync(holder.fileno())
    assert stored.read(0, 6) == b"Theirs"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux does not say whose mapping was written to")
def test_a_bystanders_outdated_write_does_not_overwrite_another_devices_save(here, there, root, program):
    stored = (root / "file").create(b"old...")
    bystander, holder = program(here / "file"), program(here / "file")
    bystander("map, lock, unlock")
    with open(there / "file", "r+b") as theirs:
        fcntl.flock(theirs, fcntl.LOCK_EX)
        theirs.write(b"theirs")
    holder("lock, map")
    bystander("store 0 O, exit")
    assert stored.read() == b"theirs"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any page fault may have been a write to the mapping")
def test_programs_that_lock_and_are_busy_between_turns_make_no_conflict(here, there, root, grid, program):
    stored = (root / "file").create(bytes(1))
    busy, holder = program(here / "file"), program(here / "file")
    for one in busy, holder:
        one("map, lock, unlock")
    program(there / "file")("map, lock, count, unlock")
    holder("lock")
    busy("fork")
    holder("count, sync")
    assert (stored.read(), kept(grid, stored)) == (b"\2", [])
