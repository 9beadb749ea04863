"""Timed scripts about what a loss may cost: damage on every disk, restored backups, and incomplete shares."""

import asyncio
import shutil
import time

import tenfold
from tests.audit import network
from tests.audit.killing import insist
from tests.audit.outside import SECTOR_BYTES, each, flip_bits_in, is_alive, wait_until
from tests.audit.recording import is_whole
from tests.audit.recoveries import creates
from tests.audit.scripting import MIB, File, append_and_die, back_up, on_forty, script


class Library:
    """Many small files and a few large ones, each edited here and there."""

    def __init__(self, grid, random):
        self.grid, self.random, self.contents = grid, random, {}
        sizes = [random.randrange(1, 30_000) for _ in range(100)] + [MIB, 3 * MIB, 40 * MIB]
        self._for_all(self._create, [random.randbytes(size) for size in sizes])

    def _for_all(self, function, items):
        async def run():
            async with tenfold.connect(self.grid.new_home()) as device:
                return await asyncio.gather(*(function(device, item) for item in items))

        return asyncio.run(run())

    async def _create(self, device, data):
        self.contents[str((await device.create(data)).cap)] = bytearray(data)

    async def _edit(self, device, cap):
        file, content = await device.open(cap), self.contents[cap]
        for _ in range(1 + min(30, len(content) // 100_000)):
            offset, data = self.random.randrange(len(content)), self.random.randbytes(100)
            await file.write(offset, data)
            content[offset : offset + len(data)] = data

    async def _reads(self, device, cap):
        try:
            data = await (await device.open(cap)).read()
        except tenfold.UnavailableError as error:
            assert not isinstance(error, tenfold.NotFoundError), "a file was said not to exist"
            return False
        assert data == self.contents[cap], "a read gave old or wrong data"
        return True

    def edit(self):
        self._for_all(self._edit, self.contents)

    def reads(self):
        return all(self._for_all(self._reads, self.contents))

    def repair(self):
        def mend(cap):
            wait_until(lambda: self.grid.run("repair", cap).returncode == 0, "a repair", 60)
            assert is_whole(self.grid.check(cap)), "a repair left fewer than ten shares"

        each(mend, self.contents)


def _damage_everywhere(grid, watch, random, running):
    library = Library(grid, random)
    whole = 1.08 * sum(map(len, library.contents.values()))
    for rate in (0.001, 0.003, 0.01, 0.02):
        library.edit()
        time.sleep(random.choice([1, 6]))  # The edits are then in the log, or in packs and the catalog.
        if not running:
            grid.kill(*grid.everyone)
        for index in grid.everyone:
            grid.damage(index, rate, random)
        meters = [network.meter(index) for index in grid.everyone]
        grid.start(*grid.stopped)
        watch.start()
        watch.within(20, f"every file right with {rate:.1%} spoilt", library.reads)
        library.repair()
        fetched = sum(meter() for meter in meters) / len(meters) / whole
        watch.lines.append(f"the servers fetched {fetched:.1%} of what rebuilding their shares would take")
        assert fetched < 0.1 + 30 * rate, "damage cost much more than it touched"
        assert all(is_alive(server["pid"]) for server in grid.servers), "a server ended by itself"
    grid.kill(*grid.everyone)
    grid.start(*grid.everyone)
    grid.wait_until_ready()
    assert library.reads()
    library.repair()  # Damage to records in a log shows only now, since they were served from memory.
    grid.kill(*random.sample(grid.everyone, 6))
    assert library.reads()


@script(10, cuts=True)
def damage_while_running(grid, watch, random):
    """Rising parts of all sectors on all ten disks are spoilt. No file is lost, and only the damage is fetched."""
    _damage_everywhere(grid, watch, random, True)


@script(10, cuts=True)
def damage_while_down(grid, watch, random):
    """The same just after all were killed."""
    _damage_everywhere(grid, watch, random, False)


@script(10)
def damage_to_each_kind(grid, watch, random):
    """One kind of file at a time has bits flipped on all ten disks. Then one of its two copies is deleted."""

    def have_both_mirrors():
        sizes = ([path.stat().st_size for path in grid.disk(index).glob("catalog-*")] for index in grid.everyone)
        return all(len(pair) == 2 and pair[0] == pair[1] for pair in sizes)

    library = Library(grid, random)
    for pattern in ("manifest-*", "catalog-*", "log-*", "ballast", "manifest-0", "catalog-rows-a", "catalog-rows-b"):
        library.edit()
        watch.start()
        watch.within(20, "two mirrors again", have_both_mirrors)
        grid.kill(*grid.everyone)
        for index in grid.everyone:
            for path in grid.disk(index).glob(pattern):
                flip_bits_in(path, 10, random) if pattern.endswith("*") else path.unlink()
        grid.start(*grid.everyone)
        watch.start()
        watch.within(20, f"every file right after harm to {pattern}", library.reads)
        grid.wait_until_ready()


@script(10)
def misplaced_sector(grid, watch, random):
    """On every disk one sector of one catalog mirror holds another's bytes, as after a misdirected write."""
    library = Library(grid, random)
    for _ in range(2):
        time.sleep(6)  # An idle store then has a checkpoint.
        library.edit()
    time.sleep(6)
    grid.kill(*grid.everyone)
    for index in grid.everyone:
        with (grid.disk(index) / "catalog-rows-a").open("r+b") as file:
            sectors = file.read()
            file.seek(len(sectors) // SECTOR_BYTES * 3 // 4 * SECTOR_BYTES)
            file.write(sectors[:SECTOR_BYTES])
    grid.start(*grid.everyone)
    watch.start()
    watch.within(20, "every file right", library.reads)


@script(10, cuts=True)
def backups_restored(grid, watch, random):
    """Three miss a save, four or seven are restored from backups, and the rest are down. They count as empty."""
    for count, with_keys in ((4, False), (4, True), (7, False)):
        file = File(grid, random, 100_000)
        three, restored = file.holders[:3], file.holders[3 : 3 + count]
        backups = back_up(grid, restored)
        notes = {index: grid.folder / "backups" / f"notes-{index}-{count}-{with_keys}" for index in restored}
        for index in restored:
            shutil.copytree(grid.keys(index) / "progress", notes[index])
        # Where a whole machine goes back, only its neighbours can tell. So these three must have heard from it.
        if with_keys:
            File(grid, random, 10_000).save()
            time.sleep(5)
        grid.cut(three, [network.DEVICES, *grid.others(three)])
        append_and_die(file)
        file.allowed = [file.allowed[0] + b"last words"]
        grid.kill(*file.holders[3:])
        real = {index: grid.back_up(index) for index in restored}
        for index in restored:
            grid.restore(index, backups[index])
            if with_keys:
                shutil.rmtree(grid.keys(index) / "progress")
                shutil.copytree(notes[index], grid.keys(index) / "progress")
        grid.heal()
        grid.start(*restored)
        assert file.never_old(15) == 0 and not file.write()
        if count == 7:
            grid.kill(*restored)
            each(lambda index, real=real: grid.restore(index, real[index]), restored)
        grid.start(*grid.stopped)
        watch.start()
        watch.within(20, f"readable after {count} were restored (with keys: {with_keys})", file.reads)
        grid.wait_until_ready()


backups_restored_of_forty = on_forty(backups_restored)


@script(10)
def disks_return(grid, watch, random):
    """Seven disks fail to mount, a member can make no file, and the disks are put back. Then all works again."""
    old = File(grid, random, 300_000)
    seven = old.holders[:7]
    grid.kill(*seven)
    disks = {index: grid.back_up(index) for index in seven}
    each(grid.wipe, seven)
    grid.start(*seven)
    assert not any(each(lambda n: creates(grid, b"%d" % n), range(10)))
    assert not old.reads() and grid.run("doctor").returncode
    grid.kill(*seven)
    each(lambda index: grid.restore(index, disks[index]), seven)
    grid.start(*seven)
    watch.start()
    watch.within(20, "readable", old.reads)
    new = File(grid, random, 300_000)
    each(File.save, [old, new])
    watch.within(40, "both whole", lambda: old.is_whole() and new.is_whole())


def _limit_repair(grid, rate):
    """On loopback a stand-in could otherwise have a whole share within seconds."""
    grid.kill(*grid.everyone)
    for index in grid.everyone:
        with (grid.keys(index) / "server.conf").open("a") as settings:
            settings.write(f"\nbandwidth = {rate}\n")
    grid.start(*grid.everyone)
    grid.wait_until_ready()


@script(14)
def returning_servers(grid, watch, random):
    """Holders are off in turn while a large file is saved and repair is slow. It stays readable, and no less safe."""
    _limit_repair(grid, random.choice(["2 Mbit/s", "4 Mbit/s"]))
    content = bytearray(random.randbytes(96 * MIB))
    cap = grid.put(content)
    wait_until(lambda: grid.check(cap)["shares"] == 10, "ten shares")
    first = random.sample(grid.holders(cap), 10)
    for turn, away in enumerate([first[:3], first[3:6], first[6:9], [first[9], *first[:3]]]):
        grid.kill(*away)
        content[turn * 4 * MIB : (turn + 1) * 4 * MIB] = data = random.randbytes(4 * MIB)
        insist(grid, "write", cap, "-", "--offset", turn * 4 * MIB, data=data)
        time.sleep(12)
        grid.start(*away)
        grid.wait_until_ready()
        assert grid.do("get", cap) == content
    for _ in range(3):
        time.sleep(10)
        assert grid.do("get", cap) == content
        grid.kill(*random.sample(first, 5))  # What no save has changed was on all ten, so it must outlast these.
        assert grid.do("get", cap, "--salvage", "--offset", 16 * MIB) == content[16 * MIB :]
        grid.start(*grid.stopped)
        grid.wait_until_ready()


@script(22)
def stand_ins_with_only_changes(grid, watch, random):
    """Stand-ins take edits to a large file that they lack. Then first holders die, and all lose power, amid edits."""

    def edit(count):
        for _ in range(count):
            wait_until(file.write, "a save", 60)
            assert len(file.allowed) < 8, "too many saves were of unknown outcome"

    _limit_repair(grid, "1 MB/s")
    file = File(grid, random, 48 * MIB)
    first = file.holders
    grid.kill(*first[:4])
    watch.start()
    edit(1)
    watch.stop("a save after four vanished", 30)
    assert grid.check(file.cap)["damaged"], "no stand-in had an incomplete share"
    edit(5)
    assert file.reads()
    grid.kill(*first[4:7])
    edit(5)
    assert file.reads()
    running = grid.others(grid.stopped)
    grid.kill(*running)
    grid.start(*running)
    wait_until(file.reads, "a read after a power cut", 60)
    edit(3)
    grid.kill(*first[7:])
    file.never_old(5)
    grid.start(*first[:4])
    grid.wait_until_ready()
    watch.start()
    watch.within(20, "read from the old shares of four and the changes on stand-ins", file.reads)
    edit(3)
    grid.start(*grid.stopped)
    file.save()
    watch.start()
    watch.within(60, "whole", file.is_whole)
    assert file.reads()
