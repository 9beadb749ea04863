"""Random schedules in which devices are copied with their standing claims, and the copies then race."""

import asyncio
import contextlib
import copy

from msgspec.structs import replace

from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.conflicts import cap_of
from tenfold.format.statements import Header
from tenfold.protocol.file.twins import Votes, are_twins
from tenfold.protocol.wire.messages import Announce, Propose, Report, Write
from tests.history.recorder import version_of
from tests.simulation.liars import Liar
from tests.simulation.loop import KilledError
from tests.simulation.machines import outcome
from tests.simulation.schedule import Schedule
from tests.simulation.world import World


def run_schedule(seed, *, upgrading=False):
    world = World(seed, packets=True, protocol_6=not upgrading)
    return world, world.run(lambda world: Copies(world).play())


class Turncoat(Liar):
    """Says that it knows only the highest of any twins, or only the lowest, and that the others have lost."""

    def __init__(self, server, rng, pick=max):
        super().__init__(server, rng, ())
        self._pick = pick

    def _reply(self, request, reply):
        if not isinstance(reply, Report):
            return reply
        held = [Header.parse(raw) for raw, _ in reply.copies]
        signed = self._server.world.headers.values()
        twins = [other for other in signed if any(h.index == other.index and are_twins(h, other) for h in held)]
        if not twins:
            return reply
        twins += [header for header in held if any(are_twins(header, other) for other in twins)]
        chosen = self._pick(twins, key=lambda header: header.version)
        others = {header.raw: header.version for header in twins if are_twins(header, chosen)}
        copies = [copy for copy in reply.copies if copy[0] not in others]
        votes = Votes(lost=tuple(others.values()))
        return replace(reply, copies=copies, doubts=[chosen.raw], notice=b"", data=None, receipt=None, votes=votes)


async def copy_of(world, file):
    """The same file, open on a snapshot of its device."""
    world.history.siblings = True
    sessions, device = file.device.grid.cache.sessions, world.device()
    if session := sessions.take(file.cap.index):
        sessions.put_back(file.cap.index, session)
        device.grid.cache.sessions.put_back(file.cap.index, copy.copy(session))
    twin = await device.open(file.cap)
    await twin.read()
    return twin


async def follow(file, *parts):
    """Appends, each sent before the one ahead is confirmed."""
    saves = []
    for part in parts:
        saves.append(file.append(part))
        await asyncio.sleep(file.device.latency_s / 4)
    await asyncio.gather(*saves)


async def note_conflicts(world, cap):
    """Tell the checker of each version that has been kept as a conflict, and what a member reads there."""
    device = world.device()
    headers = {cap_of(cap, header.id[:8]): header for header in world.headers.values() if header.index == cap.index}
    kept = await outcome(device.run((await device.open(cap)).recorded.file.conflicts()))
    if isinstance(kept, NotFoundError):
        return
    for conflict in kept:
        header = headers[conflict]
        content = await device.run((await device.run(device.grid.open(conflict))).read())
        version = version_of(header.version)
        while header and header.version > headers[conflict].saved:
            world.history.conflicts[version_of(header.version)] = version, content
            header = world.headers.get(header.parent)


class Copies(Schedule):
    """More of these have liars, and none is mild: a race between copies may need all ten holders."""

    def __init__(self, world):
        super().__init__(world, None)
        self.mild = False
        self.lying = self.random.random() < 0.35
        self._races = 0

    async def run(self):
        await super().run()
        await note_conflicts(self.world, self.world.caps[0])

    async def _round(self, devices, faults):
        if not self._races and faults._liars and self.random.random() < 0.7:
            for liar in [tap for tap in self.world.network.taps if isinstance(tap, Liar)]:
                liar.stop()
            self.world.history.liars = 0
            for server in faults._liars:
                Turncoat(server, self.random, self.random.choice((max, max, min)))
        if self._races < 2 and self.random.random() < 0.7:
            self._races += 1
            with contextlib.suppress(TenfoldError):
                await self._race(faults)
        await super()._round(devices, faults)

    async def _race(self, faults):
        """Each copy's writes reach some holders first. Notices may be lost, copies die, and disks be emptied."""
        world, rng = self.world, self.random
        first = await world.device().open(world.caps[0])
        await first.append(rng.randbytes(4))
        await asyncio.sleep(rng.choice((0, 1)))
        files = [first, *[await copy_of(world, first) for _ in range(rng.choice((1, 1, 1, 2)))]]
        holders, cut = rng.sample(faults.holders, 10), rng.choice((3, 3, 4, 5, 7))
        sides = [holders[:cut], holders[cut:], rng.sample(holders, 7)]
        sources = [file.device for file in files]
        late = [world.hold(Write, sources=[device], targets=side) for device, side in zip(sources, sides, strict=False)]
        kinds = rng.choice(((Announce,), (Announce, Propose), (Propose,)))
        unawaited = [world.lose_notices(sources=sources)] if self._races == 2 and Announce in kinds else []
        mute = world.hold(*kinds, sources=sources)
        world.note(f"the copies {sources} race, and at first miss {sides[: len(files)]}")
        saves = [follow(file, *[rng.randbytes(4) for _ in range(rng.choice((1, 1, 2)))]) for file in files]
        saving = asyncio.gather(*saves, return_exceptions=True)
        await asyncio.sleep(4 * self.trip_s + 0.05)
        for rule in late:
            if rng.random() < 0.3:
                rule.release()
        await asyncio.sleep(2 * self.trip_s)
        for device in sources:
            if rng.random() < 0.75:
                world.note(f"kill {device}")
                device.kill()
        for rule in *late, mute, *unawaited:
            rule.release()
        if not self.lying and rng.random() < 0.4 and (start := await faults.empty_disk()):
            start()
        await asyncio.sleep(rng.choice((0, 0, 1, 15)))
        self._busy[first.device] = asyncio.create_task(_finished(saving))


async def _finished(saving):
    for result in await saving:
        if isinstance(result, BaseException) and not isinstance(result, TenfoldError | KilledError):
            raise result
