"""One random schedule, drawn from a seed: a few rounds of calls and faults, and then a calm."""

import asyncio
import contextlib

from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.features import PROTOCOL_6
from tenfold.protocol.wire.messages import Write
from tests.history.checker import needless_failures
from tests.history.convergence import CALM_S, eventually
from tests.history.record import EDITS, Violation
from tests.history.workload import Workload
from tests.simulation.cramped import cramp
from tests.simulation.endings import leftovers
from tests.simulation.faults import Faults
from tests.simulation.liars import LIES, Liar
from tests.simulation.loop import KilledError, StuckError
from tests.simulation.machines import outcome
from tests.simulation.network import settle_at_home
from tests.simulation.packets import POOR_PATHS, leaks
from tests.simulation.staying import StayWatch, read_afresh
from tests.simulation.storms import StormWatch
from tests.simulation.world import World

LONGEST_CALL_S = 600.0
CRAMPED = 0.2
MILD = 0.15
ONE_RING = 0.15
"""These keep the placement of the first release."""
POOR = 0.2
"""Before so many rounds, some routers begin to spoil datagrams. TCP works, so that outlasts the calm."""
AT_HOME_TRIP_S = 0.1
"""Schedules of this pace have hard disks and home lines: limited bandwidth, and round trips of 20 to 250 ms."""


def run_schedule(seed, only=None, *, upgrading=False):
    """Returns the world and the violations. `only` names the one kind of fault to use. Else odd seeds have packets.

    A grid that is `upgrading` has not enabled the newest protocol, and its files are from before history.
    """
    world = World(seed, packets=not only and seed % 2 == 1, protocol_6=not upgrading)
    return world, world.run(lambda world: Schedule(world, only, ends_in_a_race=not only and seed % 10 == 4).play())


class Schedule:
    def __init__(self, world, only, *, ends_in_a_race=False):
        self.only, self._ends_in_a_race = only, ends_in_a_race
        self.world = world
        self.random = rng = world.random
        (self.server_count,) = rng.choices((10, 11, 12, 14, 16, 24), (72, 6, 4, 12, 4, 2))
        (world.group_bits,) = rng.choices((0, 1, 2, 16), (800, 180, 19, 1))
        world.one_ring = bool(only) or rng.random() < ONE_RING
        self.lying = only in ("outvote", "run_out_of_room") if only else rng.random() < 0.12
        if only == "replace_holders":
            self.server_count = 16
        self.mild = not only and rng.random() < MILD
        """Seven holders stay well, so every call must succeed."""
        self.trip_s = rng.choice((0.001, 0.004, 0.04, AT_HOME_TRIP_S))
        large = rng.random() < 0.03
        self.workload = Workload(
            rng,
            span_bytes=rng.choice((2, 5, 5, 40, 5000 if large else 9)) * CHUNK_BYTES // (16 if large else 1) + 1,
            large=0.3 if large else 0.0,
            cancel=rng.choice((0, 0, 0.2)),
            patience_s=4 * self.trip_s,
        )
        self._busy = {}
        self._watchers = []
        self._watching = []

    async def play(self):
        await self.run()
        if self.world.packets:
            self.world.found += await leaks(
                self.world, [device for device in self.world.devices if device not in self._watching]
            )

    async def run(self):
        world, rng = self.world, self.random
        StormWatch(world)
        shown = StayWatch(world)
        world.network.jitter_s = min(self.trip_s / 2, 0.02)
        if cramped := not self.mild and rng.random() < CRAMPED:
            cramp(world)
        await world.add_servers(self.server_count)
        devices = [
            world.device(timeout_s=10 if self.mild else rng.choice((3, 10)))
            for _ in range(rng.choice((1, 2, 2, 3, 3, 4)))
        ]
        for machine in (*world.servers, *devices):
            machine.latency_s = self.trip_s * rng.choice((0.1, 0.25, 0.25, 0.25, 1)) * rng.uniform(0.5, 1.5)
            machine.skew_s = rng.choice((0, 0, 0, 0.01, 100, 1e8)) * rng.uniform(-1, 1)
        for server in world.servers:
            server.drive.latency_s = rng.choice((0.0002, min(self.trip_s, 0.04)))
        if self.trip_s == AT_HOME_TRIP_S:
            self._go_home(devices)
        files = [
            await devices[0].create(self.workload.data(), history=PROTOCOL_6 in world.features)
            for _ in range(rng.choice((1, 2, 5) if cramped else (1, 1, 1, 2)))
        ]
        world.note(f"{self.server_count} servers, held by {world.holders(files[0])}")
        liars = rng.sample(world.holders(files[0]), rng.choice((1, 3, 3))) if self.lying else []
        for server in liars:
            lies, often = rng.sample(LIES, rng.randint(1, 4)), rng.choice((0.3, 1))
            world.note(f"{server} lies: {lies}, {often}")
            Liar(server, rng, lies, often)
        if not (liars or self.mild):
            world.network.loss = rng.choice((0, 0, 0.01, 0.1))
            world.network.resets = rng.choice((0, 0, 0, 0.01))
        if rng.random() < 0.15:
            file = await world.device().open(files[0].cap)
            self._watching.append(file.device)
            watching = file.watch(seen := [])
            watching.add_done_callback(lambda done: done.exception())
            self._watchers.append((watching, seen))
        faults = Faults(world, devices, files, liars, self.only, mild=self.mild)
        for _ in range(rng.randint(2, 5)):
            await self._round(devices, faults)
        world.note("calm")
        world.calm()
        if self._busy and (await asyncio.wait(self._busy.values(), timeout=LONGEST_CALL_S))[1]:
            raise StuckError("a call never returned")
        for task in self._busy.values():
            task.result()
        if self.mild:
            world.found += needless_failures(world.history, {server.name for server in liars or faults.forgetful})
        world.found += await leftovers(world)
        await world.converge()
        await self._check_watchers()
        if self._ends_in_a_race:
            await self._overtake(files[0].cap)
            world.found += await leftovers(world)
            await world.converge()
            await self._check_watchers()
        world.found += shown.violations()

    def _go_home(self, devices):
        for server in self.world.servers:
            settle_at_home(server, self.random)
            if self.random.random() < 0.85:
                server.drive.spin()
        for device in devices:
            device.latency_s = 0.001
            device.set_line(100, 20)

    def _spoil_datagrams(self, machines):
        poor = {machine: self.random.choice(list(POOR_PATHS)) for machine in machines}
        self.world.note(f"spoil datagrams: {poor}")
        self.world.network.poor = {machine: POOR_PATHS[how] for machine, how in poor.items()}

    async def _round(self, devices, faults):
        rng = self.random
        if self.world.packets and rng.random() < POOR:
            self._spoil_datagrams(rng.sample(self.world.servers, rng.choice((0, 1, 4))) + devices[: rng.randint(1, 4)])
        for device in devices:
            if rng.random() < 0.85 and (device not in self._busy or self._busy[device].done()):
                self._busy[device] = asyncio.create_task(self._work(device, self._busy.get(device)))
        for _ in range(rng.choice((0, 1, 1, 2, 3))):
            await asyncio.sleep(rng.random() * 3 * self.trip_s)
            await faults.change()
        await asyncio.sleep(
            rng.choice((3 * self.trip_s, 20 * self.trip_s, 20 * self.trip_s, 0.5, 5, faults.long_s))
            * rng.uniform(0.5, 1.5)
        )

    async def _work(self, device, earlier):
        rng = self.random
        if earlier:
            earlier.result()
        with contextlib.suppress(KilledError):
            for _ in range(rng.randint(1, 3)):
                await asyncio.sleep(rng.random() * self.trip_s)
                device.start()
                file = await device.open(rng.choice(self.world.caps))
                if rng.random() < 0.004:
                    with contextlib.suppress(TenfoldError):
                        await file.delete()
                elif device.up and file.alive:
                    await device.run(self.workload.step(file.recorded))

    async def _overtake(self, cap):
        """Each of two devices pauses between its claim and its write. With turns, chance seldom brings that."""
        world, paused = self.world, []
        for device in world.device(), world.device():
            unsent = world.hold(Write, sources=[device])
            saving = asyncio.ensure_future(outcome((await device.open(cap)).append(self.random.randbytes(8))))
            await world.until(lambda unsent=unsent, saving=saving: unsent.caught or saving.done())
            device.pause()
            paused.append((device, unsent, saving))
        for _, unsent, _ in paused:
            unsent.release()
            await asyncio.sleep(0.05 + 2 * self.trip_s)
        for device, _, saving in paused:
            device.resume()
            await saving
        await read_afresh(world, cap)

    async def _check_watchers(self):
        """A watch that has begun outlasts every outage, and reaches the last save."""
        calls = [call for call in self.world.history.calls if call.file == self.world.caps[0].index.hex()]
        last = max((call.version for call in calls if call.kind in EDITS and call.version), default=None)
        for watching, seen in self._watchers:

            async def behind(watching=watching, seen=seen):
                return not watching.done() and not (seen and seen[-1].sequence >= last[0])

            if last and await eventually(behind):
                self.world.found.append(Violation("watch fell behind", f"after {CALM_S} s it had seen {seen}"))
            if watching.done() and seen and not any(call.kind == "delete" for call in calls):
                self.world.found.append(Violation("watch ended", repr(watching.exception())))
