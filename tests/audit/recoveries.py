"""Timed scripts about coming back: from lost disks, revoked keys and dead devices, and what repair costs."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.audit import network
from tests.audit.outside import TENFOLD, each, output, tenfold, wait_until
from tests.audit.scripting import MIB, File, append_and_die, on_a_device, on_forty, script

_CLAIM_AND_DIE = """
import os, sys, tenfold
with tenfold.connect_blocking(sys.argv[1]) as grid:
    grid.open(input()).update(lambda old: os._exit(0))
"""


def cooperative(grid, *arguments):
    return output(tenfold("coop", *arguments, "--dir", grid.path / "cooperative"))


def publish(grid):
    grid.do("publish", grid.path / "cooperative/roster")


def new_member(grid, name, *options):
    """Gives the device folder."""
    grid.do("join", "-", data=cooperative(grid, "invite", name, *options), home=grid.folder / name)
    return grid.folder / name


def retire(grid, indexes, *options):
    for index in indexes:
        cooperative(grid, "retire", f"server-{index}", *options)
    publish(grid)


def declare_lost(grid, indexes):
    """Each volunteer does, for the groups of their own server."""
    for index in indexes:
        output(tenfold("server", "declare-lost", "--dir", grid.keys(index)))


def revives(file, *arguments, data=b""):
    code = file.grid.run("revive", file.cap, *arguments, data=data).returncode
    assert code in (0, 3, 5), code
    return code == 0


def creates(grid, data):
    result = grid.run("put", "-", data=data)
    assert result.returncode in (0, 3, 5), result
    assert result.returncode or grid.do("get", result.stdout.decode().strip()) == data
    return result.returncode == 0


@script(10)
def seven_lost(grid, watch, random):
    """All that had a save are emptied and declared lost. New files work, and only `revive` brings the old one back."""
    file = File(grid, random, 300_000)
    three, seven = file.holders[:3], file.holders[3:]
    before = file.allowed
    grid.kill(*three)
    file.save()
    grid.kill(*seven)
    backups = {index: grid.back_up(index) for index in seven}
    for index in seven:
        grid.wipe(index)
    grid.start(*grid.stopped)
    assert file.never_old(10) == 0
    declare_lost(grid, seven)
    watch.start()
    watch.within(30, "new files", lambda: all(each(lambda n: creates(grid, b"%d" % n), range(2 * len(grid.everyone)))))
    assert file.never_old(5) == 0 and not file.write()
    assert grid.do("get", file.cap, "--salvage") in before
    assert grid.run("revive", grid.do("cap", "read", file.cap).decode().strip()).returncode == 4
    watch.start()
    watch.within(30, "revived", lambda: revives(file))
    file.allowed = before
    assert file.reads()
    file.save()
    assert revives(file, "-", data=b"not wanted") and file.reads()
    for back in (seven[:3], seven[3:6], seven[6:]):
        wait_until(file.is_whole, "ten shares")
        grid.wait_until_ready()
        grid.kill(*back)
        for index in back:
            grid.restore(index, backups[index])
        grid.start(*back)
        watch.start()
        watch.within(20, f"whole after {len(back)} lost disks turned up", lambda: file.reads() and file.is_whole())


seven_lost_of_forty = on_forty(seven_lost)


@script(10)
def seven_put_back(grid, watch, random):
    """Seven run on empty disks for a while. With their own disks back, nothing is lost."""
    file = File(grid, random, 300_000)
    grid.kill(*file.holders[:3])
    file.save()
    grid.kill(*file.holders[3:])
    backups = {index: grid.back_up(index) for index in file.holders[3:]}
    for index in backups:
        grid.wipe(index)
    grid.start(*grid.everyone)
    assert file.never_old(12) == 0
    grid.kill(*backups)
    for index, backup in backups.items():
        grid.restore(index, backup)
    grid.start(*backups)
    watch.start()
    watch.within(20, "readable and whole", lambda: file.reads() and file.is_whole())
    file.save()


@script(40)
def seven_revoked(grid, watch, random):
    """Seven holders are gone for good and revoked. `revive` gives the file new contents under its cap."""
    file = File(grid, random, 300_000)
    grid.kill(*file.holders[:7])
    retire(grid, file.holders[:7], "--gone")
    assert file.never_old(5) == 0
    file.allowed = [random.randbytes(100_000)]
    watch.start()
    watch.within(60, "revived", lambda: revives(file, "-", data=file.allowed[0]))
    assert file.reads()
    file.save()
    watch.within(90, "whole", file.is_whole)


@script(10)
def recalled(grid, watch, random):
    """After a power cut four of ten are revoked, and the rest go on. Recalled on empty disks, the four hand over."""
    file = File(grid, random, 300_000)
    four = file.holders[:4]
    file.save()
    wait_until(file.is_whole, "ten shares")
    grid.kill(*grid.everyone)
    grid.start(*grid.others(four))
    grid.manage("add", "--servers", 4)
    retire(grid, four, "--gone")
    watch.start()
    watch.within(20, "readable from the six", file.reads)
    for index in four:
        grid.wipe(index)
        cooperative(grid, "recall", f"server-{index}")
    publish(grid)
    grid.start(*four)
    watch.start()
    watch.within(30, "a read and a save", lambda: file.reads() and file.write())
    file.save()
    watch.within(90, "handed over", lambda: file.is_whole() and not {*grid.holders(file.cap)} & {*four})
    grid.kill(*four)
    retire(grid, four, "--gone")
    watch.start()
    watch.within(20, "a save without them", lambda: file.reads() and file.write())


@script(22)
def revoked_servers(grid, watch, random):
    """Revoked holders are replaced at once. When they run again, devices with the old roster still read what is new."""
    file = File(grid, random)
    for gone in (file.holders[:1], file.holders[1:4]):
        grid.kill(*gone)
        retire(grid, gone, "--gone")
        watch.start()
        file.save()
        watch.within(30, f"ten holders after {len(gone)} were revoked", file.is_whole)
    grid.start(*grid.stopped)
    for _ in range(8):
        assert file.never_old(1)
        file.save()
    wait_until(file.is_whole, "ten shares")
    assert not {*grid.holders(file.cap)} & {*file.holders[:4]}
    running = grid.others(file.holders[:4])
    grid.kill(*running)
    grid.start(*running)
    watch.start()
    watch.within(20, "a read and a save after a power cut", lambda: file.reads() and file.write())


@script(14)
def retiring(grid, watch, random):
    """Four holders retire while the file is edited. No operation fails, and they hand over before they are needed."""
    file = File(grid, random)
    four = file.holders[:4]
    retire(grid, four)

    def has_moved():
        file.save()
        assert file.reads()
        return not {*grid.holders(file.cap)} & {*four}

    watch.start()
    watch.within(60, "handed over", has_moved)
    grid.kill(*four, *file.holders[4:7])
    file.save()
    assert file.reads()


@script(10)
def revoked_member(grid, watch, random):
    """A revoked member is shut out, also by servers that were down at the time. Others go on with the files."""
    home = new_member(grid, "Sam")
    cap = grid.do("put", "-", data=b"Sam's", home=home).decode().strip()
    grid.kill(0, 1, 2)
    cooperative(grid, "revoke", "Sam")
    publish(grid)
    grid.start(0, 1, 2)
    grid.wait_until_ready()
    grid.kill(3, 4, 5)
    # A standing claim sends the first edit at once, and seven refusals are too few to show that it is not applied.
    assert grid.run("append", cap, "-", data=b" own", home=home).returncode in (4, 5)
    assert grid.run("append", cap, "-", data=b" own", home=home).returncode == 4
    assert grid.run("get", cap, home=home).returncode == 4
    grid.kill(6, 7, 8)
    assert grid.run("get", cap, home=home).returncode == 4
    grid.start(*grid.stopped)
    grid.wait_until_ready()
    grid.do("append", cap, "-", data=b" file")
    assert grid.do("get", cap) == b"Sam's file"


@contextlib.contextmanager
def following(grid, cap):
    """Gives a function that says what `get --follow` has printed."""
    home = grid.new_home()
    with (home / "followed").open("wb") as out:
        process = subprocess.Popen([TENFOLD, "get", cap, "--follow", "--home", home], stdout=out)
    try:
        yield (home / "followed").read_bytes
    finally:
        process.kill()
        process.wait()


@script(10)
def dead_claimant(grid, watch, random):
    """A writer dies before its notice, and the next ones after their claims. A new follower still gets the save."""
    for claimants, down in ((1, 0), (3, 0), (1, 3)):
        file = File(grid, random, 10_000)
        grid.kill(*file.holders[:down])
        append_and_die(file)
        for _ in range(claimants):
            on_a_device(grid, _CLAIM_AND_DIE, file.cap)
        saved = file.allowed[0] + b"last words"
        watch.start()
        with following(grid, file.cap) as printed:
            watch.within(10, f"followed past {claimants} claims with {down} down", lambda s=saved: printed() == s)
            grid.do("append", file.cap, "-", data=b"!")
            watch.start()
            watch.within(10, "and the next save", lambda s=saved: printed() == s + b"!")


@script(10, cuts=True)
def repair_traffic(grid, watch, random):
    """On the wire, a rebuild takes at most 1.1 times the file and 16 KiB, and a return little beyond the change."""
    size = 32 * MIB
    file = File(grid, random, size)
    for index, wiped, bound in ((0, True, 1.1 * size + 16384), (1, False, size / 100)):
        grid.kill(index)
        for _ in range(0 if wiped else 5):
            file.save()
        if wiped:
            grid.wipe(index)
        fetched = network.meter(index)
        grid.start(index)
        watch.start()
        watch.within(20, f"whole (wiped: {wiped})", file.is_whole)
        watch.lines.append(f"fetched {fetched():,} bytes, {fetched() / size:.3f} times the file")
        assert (size if wiped else 4096) < fetched() <= bound


@script(40)
def repair_under_edits(grid, watch, random):
    """While a file is edited without pause, emptied holders and stand-ins get shares that are newer than their loss."""
    file, over = File(grid, random, 8 * MIB), threading.Event()

    def edit():
        while not over.is_set():
            file.write()

    def has_ten_since(sequence):
        servers = grid.check(file.cap)["servers"]
        return len({server["share"] for server in servers if server["sequence"] > sequence}) == 10

    with ThreadPoolExecutor(1) as thread:
        editing = thread.submit(edit)
        try:
            for count, wiped in ((3, True), (4, False)):
                lost, sequence = file.holders[:count], grid.stat(file.cap)["sequence"]
                grid.kill(*lost)
                if wiped:
                    each(grid.wipe, lost)
                    grid.start(*lost)
                watch.start()
                watch.within(
                    20 if wiped else 50, f"ten shares after losing {count}", lambda s=sequence: has_ten_since(s)
                )
                grid.wait_until_ready()
        finally:
            over.set()
    editing.result()
    assert file.reads()
