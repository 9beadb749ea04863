"""Timed scripts about damaged disks: what may be saved anew, what must be left alone, and what is reported."""

import asyncio
import json
import shutil
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import tenfold
from tests.audit import network
from tests.audit.faults import Faults
from tests.audit.outside import each, is_alive, wait_until
from tests.audit.record import FILES
from tests.audit.recoveries import creates, revives
from tests.audit.scripting import File, on_forty, script

SIZE = 900_000
"""Small enough to reach a server in one piece, so that every holder stores its share in the same order."""


def spoil(grid, starts):
    """Flips bits in a tenth of each server's share, from the given fraction on. The grid must hold one file."""

    def pack_of(index):
        return next((path for path in grid.disk(index).glob("pack-*") if path.stat().st_size > SIZE / 3), None)

    wait_until(lambda: all(map(pack_of, starts)), "every share in a pack")
    grid.pause(*starts)
    for index, start in starts.items():
        data = pack_of(index).read_bytes()
        with pack_of(index).open("r+b", buffering=0) as pack:
            for offset in range(int(start * len(data)), int((start + 0.1) * len(data)), 1000):
                pack.seek(offset)
                pack.write(bytes([data[offset] ^ 1]))
    grid.resume(*starts)


def _saved_anew(grid, watch, random, save):
    file = File(grid, random, SIZE)
    [old], knowing = file.allowed, grid.new_home()
    assert file.reads(knowing)
    spoil(grid, dict.fromkeys(file.holders[:8], 0.4))
    assert not file.reads(), "the flips missed"
    assert grid.do("get", file.cap, "--length", 100_000) == old[:100_000]
    assert grid.do("get", file.cap, "--offset", SIZE - 100_000) == old[-100_000:]
    assert grid.run("revive", grid.do("cap", "read", file.cap).decode().strip(), "-", data=old).returncode == 4
    grid.run("revive", file.cap)
    assert grid.stat(file.cap)["version"] == file.version
    # The rotten part is as it was, so a save that sent only the differences would leave it rotten.
    file.allowed = [b"changed" + old[7:]]
    watch.start()
    save(file)
    watch.stop("saved anew", 30)
    assert file.reads() and file.reads(knowing)
    file.version = grid.stat(file.cap)["version"]
    watch.start()
    watch.within(20, "whole", file.is_whole)
    grid.kill(*grid.everyone)
    grid.start(*grid.everyone)
    grid.wait_until_ready()
    grid.kill(*file.holders[7:])
    assert file.reads()
    file.save()
    assert file.reads()


@script(10)
def rotten_revived(grid, watch, random):
    """Part of a file rots on eight servers. The rest can be read, and `revive` with a copy saves it anew."""
    _saved_anew(grid, watch, random, lambda file: grid.do("revive", file.cap, "-", data=file.allowed[0]))


rotten_revived_of_forty = on_forty(rotten_revived)


@script(10)
def rotten_put(grid, watch, random):
    """The same with `put`."""
    _saved_anew(grid, watch, random, lambda file: grid.do("put", "-", file.cap, data=file.allowed[0]))


@script(10, cuts=True)
def out_of_reach(grid, watch, random):
    """Seven shares rot while the sound three are away. `revive` leaves the file alone until the last is back."""

    def is_left_alone():
        return grid.run("revive", file.cap, "-", data=b"not wanted").returncode == 3 and not file.reads()

    file = File(grid, random, SIZE)
    sound = file.holders[:3]
    grid.cut(sound, [network.DEVICES, *grid.others(sound)])
    spoil(grid, dict.fromkeys(file.holders[3:], 0.4))
    assert is_left_alone(), "with three cut off"
    grid.kill(*sound[:2])
    grid.pause(sound[2])
    network.heal()
    grid.run("repair", file.cap)
    assert is_left_alone(), "with two dead and one paused, after a repair"
    grid.start(*sound[:2])
    assert is_left_alone(), "with one paused"
    grid.kill(sound[2])
    grid.run("repair", file.cap)
    assert is_left_alone(), "with one dead, after a repair"
    grid.start(sound[2])
    watch.start()
    watch.within(20, "readable", file.reads)
    assert revives(file, "-", data=b"not wanted") and file.reads()
    watch.start()
    watch.within(40, "whole", lambda: grid.run("repair", file.cap).returncode == 0 and file.is_whole())


out_of_reach_of_forty = on_forty(out_of_reach)


@script(10)
def rotten_in_different_places(grid, watch, random):
    """All ten shares are rotten, but no part on more than five. The file is read and mended, and not saved anew."""
    file = File(grid, random, SIZE)
    spoil(grid, dict(zip(file.holders, [0.2, 0.6] * 5, strict=True)))
    grid.pause(*file.holders[::2])
    assert not file.reads(), "the flips missed"
    grid.resume(*file.holders[::2])
    revives(file, "-", data=b"not wanted")
    assert file.reads()
    watch.start()
    watch.within(40, "whole", lambda: grid.run("repair", file.cap).returncode == 0 and file.is_whole())


@script(14, cuts=True)
def revive_amid_faults(grid, watch, random):
    """Through two minutes of the audit's random faults, `revive` never replaces a file that nobody edits."""

    async def repeat(call, check):
        while not faults.done():
            try:
                check(await call())
                endings["done"] += 1
            except tenfold.UnavailableError:
                endings["unavailable"] += 1
            await asyncio.sleep(random.random() / 5)

    def is_false(revived):
        assert revived is False, "it was saved anew"

    def is_right(data):
        assert data in file.allowed, "a read gave wrong data"

    async def insist(timeout_s):
        """Reads of the same open file fail meanwhile, and short timeouts make that frequent."""
        async with tenfold.connect(grid.new_home(), timeout_s=timeout_s) as device:
            opened = await device.open(file.cap)
            opening.release()
            await asyncio.gather(repeat(lambda: opened.revive(b"not wanted"), is_false), repeat(opened.read, is_right))

    def inject():
        for _ in timeouts_s:
            assert opening.acquire(timeout=60)
        Faults(grid, grid.folder, seed).run(120)

    file, endings, timeouts_s = File(grid, random), Counter(), (0.5, 1, 3)
    opening, seed = threading.Semaphore(0), random.random()
    (grid.folder / FILES).write_text(json.dumps({"page-0": file.cap}))
    with ThreadPoolExecutor(1) as thread:
        faults = thread.submit(inject)
        each(lambda timeout_s: asyncio.run(insist(timeout_s)), timeouts_s)
    faults.result()
    watch.lines.append(f"calls: {dict(endings)}")
    assert endings["unavailable"], "the faults never hid the file"
    wait_until(file.reads, "a read")
    assert grid.stat(file.cap)["version"] == file.version


@script(10)
def bereft_is_reported(grid, watch, random):
    """Seven emptied disks show in both reports while all servers are ready, until a file is made."""

    def counts():
        reports = grid.manage("status", "--json"), grid.run("status", "--json").stdout
        return [json.loads(report)["bereft_groups"] for report in reports]

    file = File(grid, random, 100_000)
    assert not any(counts())
    grid.kill(*file.holders[:7])
    for index in file.holders[:7]:
        grid.wipe(index)
    grid.kill(*file.holders[7:])
    grid.start(*grid.everyone)
    watch.start()
    watch.within(20, "reported, and ready", lambda: all(counts()) and grid.are_ready(grid.everyone))
    watch.start()
    watch.within(60, "no longer reported", lambda: creates(grid, b"new") and not any(counts()))


@script(10)
def folder_deleted(grid, watch, random):
    """A server whose data folder is deleted stops soon after its next write, and is refilled when it starts."""
    file = File(grid, random)
    shutil.rmtree(grid.disk(0))
    file.save()
    watch.start()
    watch.within(20, "stopped", lambda: not is_alive(grid.servers[0]["pid"]))
    assert not grid.disk(0).exists()
    grid.start(0)
    watch.start()
    watch.within(20, "whole", lambda: file.reads() and file.is_whole())
