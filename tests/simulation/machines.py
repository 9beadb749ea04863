"""Production servers and clients, each in a simulated process, with what a script may do to them."""

import asyncio
import functools
import random

from tenfold.client.api.grid import Grid
from tenfold.format import tree, validate
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES
from tenfold.format.refusal import Refusal
from tenfold.peers.peers import DEFAULT_TIMEOUT_S, Peers
from tenfold.server.membership import found
from tenfold.server.server import Server
from tenfold.server.serving import rot
from tenfold.store.errors import DamagedError, ForgottenError, StoreError
from tenfold.store.store import KeyFolder, Store
from tests.history.recorder import RecordedFile, Recorder, change_of, holding_of
from tests.simulation.disk import CAPACITY_BYTES, Drive, SimDisk
from tests.simulation.network import Machine


class SimServer(Machine):
    """`server` is the running `tenfold.server.server.Server`, or None."""

    def __init__(self, world, name, identity):
        super().__init__(world.network, name)
        self.world = world
        self.identity = identity
        self.key = identity.signer.key
        self.drive = Drive(random.Random(world.random.getrandbits(64)))
        self.key_drive = Drive(random.Random(self.key))
        """Where its keys are, which a lost or restored disk leaves alone."""
        self.is_log_apart = False
        self.has_reserve = False
        """As on a local grid. Without one, a disk that is filled is in the state after its reserve has been used up."""
        """Whether its next start puts the log on the key drive."""
        self.server = None
        self.roster = None
        """The signed roster in its settings, which a lost disk does not take with it."""
        self.bandwidth_bytes_s = None
        self.disks = 0
        self.runs = 0
        self.rotted = False
        self._founded = self._buried = False

    def start(self):
        """Start it on whatever its disk holds, unless it is running."""
        if not (self.up or self._buried):
            self.boot()
            self.host.loop.create_task(self._serve(self.host))

    def kill(self, *, power=False):
        super().kill(power=power)
        self.server = self.drive.tripwire = None
        if power:
            self.drive.lose_power()
            self.key_drive.lose_power()

    def bury(self):
        """It never starts again."""
        self.kill(power=True)
        self._buried = True

    def kill_after(self, changes, *, power=True):
        """Kill it straight after that many more writes, syncs and removals on its disk."""
        self.drive.tripwire = self.drive.changes + changes, functools.partial(self.kill, power=power)

    def snapshot(self):
        return self.drive.snapshot()

    def restore(self, snapshot):
        """Kill it and give it an old disk."""
        self.kill()
        self.drive.restore(snapshot)
        self.disks += 1

    def clone(self):
        """A backup of the whole machine."""
        return self.drive.snapshot(), self.key_drive.snapshot()

    def revert(self, clone):
        self.restore(clone[0])
        self.key_drive.restore(clone[1])

    def wipe(self):
        self.restore({})

    def set_up_again(self):
        """Kill it, and use its invitation a second time with an empty disk."""
        self.wipe()
        self.key_drive.restore({})
        self._founded = False

    def rot(self, inside=None):
        self.drive.rot(inside)
        self.rotted = True
        self.disks += 1

    def standing(self, file):
        return self.server.membership.standing(file.cap.index, 0)

    async def state(self, index):
        return await self.run(self.server.store.load(index))

    async def is_intact(self, copy):
        """Whether all that a share claims to have validates. One that has just been dropped is not held against it."""
        header = copy.header
        try:
            header.verify(header.index)
            for first, count in copy.present():
                if self.server:
                    records, proof = await self.run(rot.read(self.server.store, copy, first, count))
                    validate.check_records(header, copy.share, first, records, proof)
        except KeyError:
            pass
        except (Refusal, DamagedError, StoreError):
            return False
        return True

    async def rotten_chunks(self, copy):
        """The chunks of a share that cannot be read, or do not match their leaves."""
        header, found = copy.header, set()
        for chunk in range(header.chunks):
            where, nodes = (header.index, header.id, copy.share), tree.around([(chunk, 1)], header.chunks)
            await self.world.until(lambda: self.server)  # One that finds its own records rotten starts again.
            store = self.server.store
            try:
                record = await self.run(store.read(*where, chunk, 1))
                proof = b"".join(await self.run(store.nodes(*where, nodes)))
                validate.check_records(header, copy.share, chunk, record, proof)
            except (KeyError, Refusal, DamagedError, StoreError):
                found.add(chunk)
        return found

    async def _serve(self, host):
        while True:
            self.runs += 1
            self.disks += self.rotted
            keys = SimDisk(self.key_drive, host.loop)
            try:
                beside = KeyFolder(keys, self.key, self.is_log_apart)
                store = Store.open(SimDisk(self.drive, host.loop), keys=beside, has_reserve=self.has_reserve)
            except StoreError:
                if self.drive.capacity_bytes == CAPACITY_BYTES:
                    raise
                await asyncio.sleep(1)  # The process exits on a disk too full to start on, and is started again.
                continue
            self._record(store)
            server = Server(host, self.identity, *self.roster, store, keys, self.address, self.bandwidth_bytes_s)
            if not self._founded:
                await found(store)
                self._founded = True
            server.membership.on_roster(functools.partial(self._keep_roster, server.membership))
            await server.start()
            self.server = server
            error = await store.failed()
            if not isinstance(error, ForgottenError):
                raise error
            self.server = None
            await server.close()
            await store.close()

    def _keep_roster(self, membership, roster):
        self.roster = roster, membership.roster_raw

    def _record(self, store):
        """Put each file's first state in this run, and every later one, into the history."""
        load, save, loaded = store.load, store.save, set()

        def note(index, state, saved=False):
            loaded.add(index)
            self.world.headers.update((copy.header.id, copy.header) for copy in state.copies)
            self.world.history.sizes.setdefault(index.hex(), set()).update(copy.header.size for copy in state.copies)
            slot = self.server.membership.seat(index).share if saved and self.server else None
            holding = holding_of(
                state, self.world.clock(), self.name, index, slot=slot, disk=self.disks, run=self.runs, told=False
            )
            holding.claimed = state.claim.sequence if state.claim else 0
            holding.ended = any(header.deleted and header.version == state.floor() for header in state.headers())
            self.world.history.holdings.append(holding)

        async def recording_load(index):
            state = await load(index)
            if index not in loaded:
                note(index, state)
            return state

        def recording_save(index, state, delta=None, **options):
            save(index, state, delta, **options)
            if delta:  # The first server to store a version has it from the writer.
                self.world.history.changes.setdefault(delta.version.hex(), change_of(delta))
            note(index, state, saved=True)

        store.load, store.save = recording_load, recording_save


class SimDevice(Machine):
    """A member's device. Calls that a kill interrupts raise `loop.KilledError`."""

    def __init__(self, world, name, identity, timeout_s=DEFAULT_TIMEOUT_S):
        super().__init__(world.network, name)
        self.world = world
        self.identity = identity
        self.roster = world.roster, world.roster_raw
        self.timeout_s = timeout_s
        self._runs = 0
        self.start()

    def start(self):
        if not self.up:
            self.boot()
            self._runs += 1
            self._files = {}
            loop = self.host.loop
            self.recorder = Recorder(self.world.clock, self.world.history.calls.append, alive=lambda: loop.alive)
            self.grid = Grid(Peers(self.host, self.identity, *self.roster, self.timeout_s))

    def kill(self, *, power=False):
        if self.up:
            super().kill(power=power)
            self.world.history.bury(f"{self.name}.{self._runs}", self.world.clock())

    async def close(self):
        """Leave as a program does that ends normally."""
        await self.run(self.grid.close())
        self.kill()

    async def create(self, data=b"", *, history=True):
        """A file without `history` gets it when it is overwritten, as one from before release 0.6.0 does."""
        options = {} if history else {"cap": WriteCap(self.host.random.randbytes(KEY_BYTES)), "history": False}
        file = await self.run(self.recorder.create(self.grid, self._session(), data, **options))
        self._files[file.cap] = Remote(self, file)
        self.world.caps.append(file.cap)
        return self._files[file.cap]

    async def open(self, cap):
        if cap not in self._files:
            file = await self.run(self.grid.open(cap))
            self._files.setdefault(cap, Remote(self, RecordedFile(self.recorder, file, self._session())))
        return self._files[cap]

    def _session(self):
        return f"{self.name}.{self._runs}/{len(self._files)}"


class Remote:
    """A `RecordedFile` for scripts. Each call starts at once in the device's process, and gives a future."""

    def __init__(self, device, recorded):
        self.device = device
        self.recorded = recorded
        self.cap = recorded.cap
        self._loop = device.host.loop

    @property
    def alive(self):
        return self._loop.alive

    def __getattr__(self, name):
        method = getattr(self.recorded, name)
        return lambda *args, **options: self._loop.run(method(*args, **options))


async def outcome(call):
    """The call's result, or what it raised."""
    (result,) = await asyncio.gather(call, return_exceptions=True)
    return result
