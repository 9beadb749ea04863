"""One store on a simulated drive, under a random workload that remembers what it was promised."""

import asyncio
import random
from collections import Counter

from tenfold.format.chunks import MAX_CHUNKS
from tenfold.protocol.file.state import FileState
from tenfold.protocol.file.summary import exists, is_current, summarize
from tenfold.store import trees
from tenfold.store.packs import OFFSET_BITS, joined
from tenfold.store.rows import decode_row
from tenfold.store.store import DiskFullError, KeyFolder, Store
from tests.simulation.disk import Drive, SimDisk
from tests.simulation.loop import Loop, Scheduler
from tests.store.model import MEMBER, ModelFile


def simulate(scenario, seed=0):
    """Run `scenario(machine)` in virtual time."""
    scheduler = Scheduler()
    machine = Machine(scheduler, seed)
    result = scheduler.run(Loop(scheduler, "test").create_task(scenario(machine)), limit_s=1e5)
    assert not scheduler.errors
    return result


class Machine:
    def __init__(self, scheduler, seed):
        self.scheduler = scheduler
        self.random = random.Random(seed)
        self.drive = Drive(random.Random(seed))
        self.key_drive = Drive(random.Random(seed))
        self.loop = self.store = None

    async def start(self, capacity_bytes=None, *, log_apart=False, server=b"ours", **options):
        async def open_store():
            keys = KeyFolder(SimDisk(self.key_drive, self.loop), server, log_apart)
            return Store.open(SimDisk(self.drive, self.loop), capacity_bytes, keys, **options)

        self.loop = Loop(self.scheduler, "server")
        self.store = await self.loop.run(open_store())
        return self.store

    def run(self, work):
        return self.loop.run(work)

    def kill(self):
        self.loop.kill()

    def cut_power(self):
        self.loop.kill()
        self.drive.lose_power()
        self.key_drive.lose_power()

    @property
    def sizes(self):
        return {name: len(file.data) for name, file in self.drive.files.items()}

    @property
    def disk_bytes(self):
        return sum(self.sizes.values())


class History:
    """Every value that something has had since the last one that was durable."""

    def __init__(self, value):
        self.values = [value]
        self.promised = 0

    async def add(self, value, wait):
        self.values.append(value)
        position = len(self.values) - 1
        if wait:
            await wait()
            self.promised = max(self.promised, position)

    def resume(self, found):
        assert found in self.values[self.promised :], "the store lost something that it had called durable"
        self.values, self.promised = [found], 0


class Workload:
    def __init__(self, seed, files):
        self.random = random.Random(seed)
        self.files = [ModelFile(f"{seed} {number}") for number in range(files)]
        self.states = {file.index: History(FileState()) for file in self.files}
        self.meta = History(None)
        self.pinned = {}
        self.refusals = 0

    async def run(self, store, steps):
        await asyncio.gather(self._count(store, steps), *(self._use(store, file, steps) for file in self.files))

    async def _pause(self):
        await asyncio.sleep(self.random.choice((0, 0, 0, 0.001, 0.01, 0.5, 1, 7)) * self.random.random())

    async def _count(self, store, steps):
        for _ in range(1 + steps // 3):
            value = self.random.randbytes(8)
            try:
                store.put_meta(b"count", value)
                await self.meta.add(value, store.sync)
            except DiskFullError:
                self.refusals += 1
            await self._pause()

    async def _use(self, store, file, steps):
        rng = self.random
        for _ in range(steps):
            try:
                state = await self._edit(store, file)
            except DiskFullError:
                self.refusals += 1
                continue
            await self.states[file.index].add(state, rng.random() < 0.7 and (lambda: store.durable(file.index)))
            if rng.random() < 0.15:
                self._pin(store, file, file.head)
            if rng.random() < 0.5:
                await file.check(store, rng.choice(state.copies).header.id)
            if (pinned := self._still_pinned(file)) and rng.random() < 0.4:
                await file.check(store, pinned.header.id)
            await self._pause()

    def _pin(self, store, file, content):
        store.pin(file.index, content.header.id, 60)
        self.pinned[file.index] = content, asyncio.get_running_loop().time() + 30

    def _still_pinned(self, file):
        content, until = self.pinned.get(file.index, (None, 0))
        return content if asyncio.get_running_loop().time() < until else None

    async def _edit(self, store, file):
        rng = self.random
        base = rng.choice([file.head] * 8 + [None, self._still_pinned(file) or file.head])
        if base and base is file.head and rng.random() < 0.1:
            return await file.refill(store)
        chunks = base.header.chunks if base and rng.random() < 0.8 else rng.choice((0, 1, 33, 70, 1100, MAX_CHUNKS))

        def spans(chance, longest):
            found = []
            while chunks and rng.random() < chance:
                near = rng.choice([0, chunks - 1, rng.randrange(chunks), *list(base.chunks if base else ())[:2]])
                first = min(max(0, near - rng.randrange(3)), chunks - 1)
                found.append((first, min(rng.choice((1, 2, longest)), chunks - first)))
            return found

        changes = {"runs": spans(0.55, 34), "staged": spans(0.15, 70), "holes": spans(0.2, rng.choice((40, 40000)))}
        return await file.edit(store, chunks, base=base, saved=rng.random() < 0.75, **changes)

    async def resume(self, store):
        """After a restart: nothing durable is missing, every copy is whole, and the totals are right."""
        self.pinned.clear()
        self.meta.resume(store.get_meta(b"count"))
        for file in self.files:
            state = await store.load(file.index)
            self.states[file.index].resume(state)
            file.head = file.versions[state.head.id] if state.head else None
            for copy in state.copies:
                await file.check(store, copy.header.id)
        await check_totals(store, self.files)


async def check_totals(store, files):
    states = {file.index: await store.load(file.index) for file in files}
    known = sorted((index, state) for index, state in states.items() if state != FileState())
    assert await store.scan(0, 1 << 16) == known
    assert store.usage(MEMBER.key) == sum(state.charges().get(MEMBER.key, 0) for state in states.values())
    summaries = [(index, summarize(state)) for index, state in known]
    assert store.heads(b"", b"\xff" * 33, 1000) == summaries
    assert sorted(change[1:] for change in store.changes(0, 1000) if change[2]) == summaries
    for lo, hi in (0, 1 << 16), (0x3000, 0xA123):
        inside = [summary for index, summary in summaries if lo <= int.from_bytes(index[:2]) < hi]
        assert store.totals(lo, hi) == (sum(map(exists, inside)), sum(map(is_current, inside)))


async def check_live_bytes(store):
    """On a store at rest: each pack's count is the sum over the rows, and covers what a walk of every tree finds."""
    parts, counted, found = store._parts, Counter(), set()
    for head in list(parts.heads.all()):
        row = decode_row(await parts.read_row(head.file))
        counted.update(row.used)
        rooted = trees.decode(row.trees)
        for tip, _, _ in list(trees.tips(rooted)):
            if isinstance(tip, trees.Mapped):
                found.add((tip.map.place, tip.map.length))
                rooted += await parts.maps.load_whole(tip.map)
        for tip, level, _ in trees.tips(rooted):
            found.update(tip.ranges(level) if isinstance(tip, trees.Block) else ())
    assert counted == {pack.number: pack.live for pack in parts.packs.all.values() if pack.live}
    assert parts.catalog.sums == counted + parts.heads.usage
    packs = parts.packs.all.values()
    assert (parts.packs.live_bytes, parts.packs.dead_bytes) == (counted.total(), sum(max(0, p.dead) for p in packs))
    assert parts.packs.unused.keys() == {pack for pack in packs if not pack.live}
    needed = Counter()
    for place, length in joined(found, 0, 0):
        needed[place >> OFFSET_BITS] += length
    assert needed <= counted
    return counted.total() + 2 * parts.heads.row_bytes
