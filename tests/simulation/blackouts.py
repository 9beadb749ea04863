"""A random schedule in which holders of a large group keep vanishing and returning, while members save.

Limits are lowered so that a few files make a large group: stand-ins stay in debt, copying is put off, digests are kept
and repair is batched. Three holders lie, or lose their disks. Besides what the history checker demands, what each file
held at each midnight must outlast it all, no kept digest may be stale, and every holder must get its slot back.

    python -m tests.simulation.blackouts FIRST COUNT
"""

import asyncio
import contextlib
import sys
from unittest import mock

from msgspec.structs import replace

from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.file.holding import DAY_S
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.compare_messages import Range
from tenfold.protocol.wire.history_messages import GetKept, GetKeptOfFiles, KeptOfFiles, KeptVersions
from tenfold.protocol.wire.messages import Announce, Fetch, GetHashes, Look, Write
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.compare.comparison import Comparison
from tenfold.server.membership.adopting import Adoption
from tenfold.store.digests import Digests
from tests.history.convergence import eventually
from tests.history.record import Violation
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.storms import StormWatch
from tests.simulation.taps import decode, kind_of
from tests.simulation.world import World
from tests.versions.thieves import at_midnight

LIMITS = {
    "protocol.file.danger.FEW_FILES": 1,
    "server.history.mending.FEW_FILES": 1,
    "server.repair.jobs.FEW_FILES": 1,
    "server.membership.adopting._SHORT_COST": 0,
    "store.digests.LEAST_FILES": 0,
}
SETTLED_S = 400.0
_STEPS = {"cut": 5, "bring_back": 5, "save": 6, "save_narrowly": 4, "read": 3, "restart": 2, "forget": 2, "midnight": 2}


def run_schedule(seed):
    world = World(seed, group_bits=0, packets=seed % 4 == 1)
    return world, world.run(lambda world: Blackouts(world).play())


class Hiders:
    """Servers that tell their fellows that they agree about every file, and list no earlier version."""

    def __init__(self, world, servers):
        self._servers, self._taps = servers, world.network.taps
        self._taps.append(self)

    def stop(self):
        self._taps.remove(self)

    def __call__(self, end, number, body):
        if end.local not in self._servers or kind_of(body) not in ("Digests", "KeptVersions", "KeptOfFiles"):
            return body
        match reply := decode(end, body):
            case KeptVersions():
                return messages.encode(KeptVersions([], reply.now_s))
            case KeptOfFiles():
                return messages.encode(KeptOfFiles([one and KeptVersions([], one.now_s) for one in reply.lists]))
        return messages.encode(replace(reply, cells=[]))


class Blackouts:
    def __init__(self, world):
        self.world, self.random = world, world.random
        self.is_lying = self.random.random() < 0.35
        self._away, self._calls = [], []
        self._texts = {}
        """By cap. None after a save that has failed, until one replaces the whole file."""
        self._held = {}
        """By cap and night."""
        self._saving = {}

    async def play(self):
        world, rng = self.world, self.random
        StormWatch(world)
        self._lower_limits()
        await world.add_servers(rng.choice((14, 16, 16, 21)))
        self.device, trip_s = world.device(timeout_s=15), rng.choice((0.002, 0.02, 0.06))
        for server in world.servers:
            server.latency_s = trip_s * rng.uniform(0.2, 1)
            server.drive.latency_s = rng.choice((0.0002, 0.01))
        await self._move_clocks(1.5 * DAY_S - self._wall_s() % DAY_S)
        self.files = []
        for _ in range(rng.randint(3, 5)):
            self.files.append(await self.device.create(text := rng.randbytes(rng.choice((1, 4, 9)) * CHUNK_BYTES)))
            self._texts[self.files[-1].cap] = text
        self.first = world.holders(self.files[0])
        self.bad = rng.sample(self.first, LIARS)
        world.note(f"held by {self.first}, of which {self.bad} {'lie' if self.is_lying else 'forget'}")
        await asyncio.sleep(3)
        self._disks = {server: [{}, server.snapshot()] for server in self.bad}
        if self.is_lying:
            Hiders(world, self.bad)
            for server in self.bad:
                Liar(server, rng, rng.sample(("replay", "deny", "pretend", "garble"), 2), rng.choice((0.3, 1)))
        await self.cut()
        for name in rng.choices(list(_STEPS), _STEPS.values(), k=rng.randint(8, 20)):
            await getattr(self, name)()
            await asyncio.sleep(rng.choices((0, 0.1, 0.5, 2, 9, 130), (3, 3, 3, 3, 3, 0.2))[0] * rng.uniform(0.5, 1.5))
        await asyncio.gather(*self._calls)
        await self._check_digests()
        await self._end()

    def _lower_limits(self):
        enter, begin = self.world.patches.enter_context, Comparison.__init__
        for name, value in LIMITS.items():
            enter(mock.patch(f"tenfold.{name}", value))

        def without_shares(comparison, *arguments, **options):
            begin(comparison, *arguments, **options)
            comparison._ignores_shares = comparison._may_ignore_shares

        async def is_large(adoption):
            return True

        if self.random.random() < 0.6:
            enter(mock.patch.object(Comparison, "__init__", without_shares))
        if self.random.random() < 0.6:
            enter(mock.patch.object(Adoption, "is_large", is_large))

    async def _end(self):
        world = self.world
        world.note("calm")
        for server in self.bad:  # A liar can be stopped only while it runs.
            server.start()
        world.calm()

        async def misplaced():
            holders = world.holders(self.files[0]) if world.views(self.files[0]) else None
            return holders != self.first and f"{holders} and not {self.first}"

        if complaint := await eventually(misplaced, SETTLED_S):
            world.found.append(Violation("slots are not handed back", complaint))
        await world.converge(SETTLED_S / 2)
        await asyncio.sleep(self.random.choice((0, 60)))
        for (cap, night), text in self._held.items():

            async def unread(cap=cap, night=night, text=text):
                found = await at_midnight(world, cap, night)
                return found != text and f"{cap.index.hex()[:6]} in night {night} {'differs' if found else 'is gone'}"

            if complaint := await eventually(unread, 20):
                world.found.append(Violation("a held version is lost", complaint))
        await self._check_digests()

    async def _check_digests(self):
        async def is_stale(store):
            for kept in store._digests:
                change, fresh = store.change_number, await Digests(kept._heads, kept._list).of(Range(0, 0))
                if await kept.of(Range(0, 0)) != fresh and change == store.change_number:
                    return True
            return False

        for server in self._running():
            if await server.run(is_stale(server.server.store)):
                self.world.found.append(Violation("a digest is stale", f"on {server}"))

    def _running(self):
        return [server for server in self.world.servers if server.server and server.host.loop.held is None]

    def _holders(self):
        return self.world.holders(self.files[0]) if self.world.views(self.files[0]) else self.first

    def _wall_s(self):
        return self.device.host.wall_us() / 10**6

    async def _move_clocks(self, length_s):
        for machine in self.world.network.machines.values():
            machine.skew_s += length_s
        for server in self._running():
            server.server.history.keeper.timekeeper._read_at -= length_s

    # ---- Steps ----

    async def cut(self):
        """Beside liars, the promises hold only while seven holders answer."""
        world, rng = self.world, self.random
        among = [server for server in rng.choice((self.first, self._holders())) if server not in self._away]
        count = min(rng.choice((2, 3, 4, 4, 5, 6)), (LIARS if self.is_lying else 7) - len(self._away), len(among))
        servers, how = rng.sample(among, count), rng.choice(("kill", "power", "pause", "deaf", "mute", "isolate"))
        world.note(f"{how} {servers}")
        self._away += servers
        others = [machine for machine in world.network.machines.values() if machine not in servers]
        if how in ("deaf", "mute", "isolate"):
            world.network.partition(*[servers, others][:: -1 if how == "deaf" else 1], one_way=how != "isolate")
        for server in servers:
            if how == "pause":
                server.pause()
            elif how in ("kill", "power"):
                server.kill(power=how == "power")

    async def bring_back(self):
        count = self.random.choice((1, 3, 7, 7))
        servers, self._away = self._away[:count], self._away[count:]
        self.world.note(f"bring back {servers}, and heal")
        self.world.network.heal()
        for server in servers:
            server.resume()
            server.start()

    async def restart(self):
        stand_ins = [server for server in self._holders() if server not in self.first]
        among = [one for one in self.random.choice((stand_ins, self.world.servers)) if one not in self._away]
        servers = self.random.sample(among, min(len(among), 1 if self.is_lying else self.random.choice((1, 3, 21))))
        self.world.note(f"restart {servers}")
        for server in servers:
            server.kill(power=True)
            server.start()

    async def forget(self):
        for server in () if self.is_lying else self.random.sample(self.bad, self.random.choice((1, 3, 3))):
            self._disks[server].append(server.snapshot())
            self.world.note(f"disk {(number := self.random.randrange(len(self._disks[server]) - 1))} for {server}")
            server.restore(self._disks[server][number])
            if server not in self._away:
                server.start()

    async def save(self):
        for file in self.random.sample(self.files, self.random.randint(1, 3)):
            if file not in self._saving or self._saving[file].done():
                self._saving[file] = asyncio.ensure_future(self._edit(file))
                self._calls.append(self._saving[file])

    async def save_narrowly(self):
        """Three honest holders miss some saves, and repair does not reach them or anyone else for a while."""
        world, rng = self.world, self.random
        await asyncio.gather(*self._calls)
        holders = self._holders()
        honest = sorted((one for one in holders if one not in self.bad), key=lambda one: one not in self.first)
        behind = rng.choice((honest[:3], rng.sample(honest, 3)))
        world.note(f"leave behind {behind}")
        starved = world.hold(Look, GetHashes, Supply, Fetch, GetKept, GetKeptOfFiles, sources=world.servers)
        missed = world.hold(Write, Announce, targets=behind)
        world.loop.call_later(3, missed.lift)
        world.loop.call_later(rng.choice((3, 8, 25)), starved.release)
        await self.save()
        await asyncio.gather(*self._calls)
        missed.lift()

    async def _edit(self, file):
        rng, text = self.random, self._texts[file.cap]
        if text is None or rng.random() < 0.25:
            saving = file.replace(text := rng.randbytes(rng.choice((1, 4)) * CHUNK_BYTES))
        else:
            saving = file.write(at := rng.randrange(len(text)), change := rng.randbytes(20))
            text = text[:at] + change + text[at + len(change) :]
        self._texts[file.cap] = None if isinstance(await outcome(saving), TenfoldError) else text

    async def read(self):
        async def read_afresh(cap):
            device = self.world.device(timeout_s=5)
            with contextlib.suppress(TenfoldError):
                await (await device.open(cap)).read()
            device.kill()

        self._calls += (asyncio.ensure_future(read_afresh(file.cap)) for file in self.random.sample(self.files, 2))

    async def midnight(self):
        await asyncio.gather(*self._calls)
        if len({night for _, night in self._held}) < 3:
            await self._move_clocks(DAY_S)
            self.world.note(f"night {(night := int(self._wall_s() // DAY_S))}")
            self._held |= {(cap, night): text for cap, text in self._texts.items() if text}


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        world, violations = run_schedule(seed)
        print(f"seed {seed}:", *violations, world.story() if sys.argv[2] == "1" else "", flush=True)
