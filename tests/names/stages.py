"""Where a history runs: on simulated servers, or on files in memory, which is some thirty times as fast.

Either way each device is a process in virtual time, which can be killed or paused just before or after any save.
"""

import asyncio
from types import SimpleNamespace
from unittest import mock

from tenfold.client.api.grid import Grid
from tenfold.client.write.batcher import Batcher
from tenfold.errors import UnavailableError
from tenfold.format.deed import Role
from tests.members import memory
from tests.simulation.network import Machine
from tests.simulation.world import identity

SECRET = b"secret"
LATENCIES_S = 0.002, 0.01, 0.03


class Stage:
    def __init__(self, world):
        self.world = world
        self.at_save = {}
        """By a process's loop, what it awaits before and after each of its saves."""
        self._ahead_s = 0

    async def onlooker(self, look):
        """Runs `look(grid)` on a device that cannot save, so that it finishes nothing which others have left."""

        async def refuse():
            raise UnavailableError("this device only looks")

        device = self.device()
        self.at_save[device.host.loop] = refuse
        try:
            return await device.run(look(device.grid))
        finally:
            device.kill()

    def skip(self, seconds):
        """Moves the date on."""
        self._ahead_s += seconds
        for machine in self.world.network.machines.values():
            machine.skew_s = self._ahead_s

    async def _saving(self):
        if hook := self.at_save.get(asyncio.get_running_loop()):
            await hook()


class Simulated(Stage):
    async def start(self):
        async def save(saver, *arguments, **options):
            await self._saving()
            result = await real(saver, *arguments, **options)
            await self._saving()
            return result

        real = Batcher.save
        self.world.patches.enter_context(mock.patch.object(Batcher, "save", save))
        await self.world.add_servers(10)

    def device(self):
        device = self.world.device()
        device.grid = Grid(device.grid.peers, secret=SECRET)
        device.skew_s, device.latency_s = self._ahead_s, self.world.random.choice(LATENCIES_S)
        return device

    def leave_room(self, size):
        """These servers' quota is never reached."""

    def used_bytes(self):
        key = identity("member", Role.MEMBER).signer.key
        return max(server.server.store.usage(key) for server in self.world.servers)


class InMemory(Stage):
    async def start(self):
        def hooked(real):
            async def save(file, *arguments, **options):
                await self._saving()
                result = await real(file, *arguments, **options)
                await self._saving()
                return result

            return save

        async def now_us(index):
            return clock.host.wall_us()

        (clock := Machine(self.world.network, "clock")).boot()
        self.files = memory.World(self.world.random.getrandbits(64))
        self.files.now_us = now_us
        saves = {name: hooked(getattr(memory.MemoryFile, name)) for name in ("_edit", "create", "delete", "decide")}
        self.world.patches.enter_context(mock.patch.multiple(memory.MemoryFile, **saves))

    def device(self):
        async def turn(*, saved=False):
            await asyncio.sleep(rng.expovariate(1 / device.latency_s))

        rng, network = self.world.random, self.world.network
        (device := Machine(network, f"d{len(network.machines)}")).boot()
        device.skew_s, device.grid = self._ahead_s, memory.MemoryGrid(self.files, secret=SECRET)
        device.grid.turn, device.latency_s = turn, rng.choice(LATENCIES_S)
        device.grid.peers.host = SimpleNamespace(random=rng, wall_us=device.host.wall_us)
        return device

    def leave_room(self, size):
        self.files.quotas = {} if size is None else {"ann": self.used_bytes() + size}

    def used_bytes(self):
        return self.files.used_bytes("ann")
