"""A simulated grid, and the API for scripting one.

    @simulated(servers=10)
    async def test_a_save_needs_seven(world):
        file = await world.device().create(b"old")
        for server in world.holders(file)[:4]:
            server.kill()
        assert isinstance(await outcome(file.append(b"new")), UnavailableError)

A script runs in virtual time, so `asyncio.sleep` is free. When it returns, the faults are undone, every file must
converge, and the whole history goes through the checker.

Every feature is on, as on a new grid. `@simulated(protocol_6=False)` gives a grid in the middle of its upgrade, which
`world.enable_protocol_6()` ends. `device.create(data, history=False)` makes a file as releases before 0.6.0 did,
and `world.old_files` does that for whole trees.
"""

import asyncio
import contextlib
import functools
import gc
import inspect
import logging
import random
import traceback
from unittest import mock

from msgspec.structs import replace
from nacl import bindings

from tenfold.client.api.file import File
from tenfold.errors import UnavailableError
from tenfold.format.authors import make_badge
from tenfold.format.crypto import Signer, tagged_hash
from tenfold.format.deed import Pass, Role
from tenfold.protocol.membership.balance import balanced
from tenfold.protocol.membership.placement import RINGS, Group, bits_for, free_spot
from tenfold.protocol.membership.roster import Identity, Roster, ServerEntry
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.features import FEATURES, PROTOCOL_6, PROTOCOL_7
from tenfold.protocol.wire.group_messages import News
from tenfold.store.errors import ForgottenError
from tests.history.checker import check
from tests.history.convergence import CALM_S, converge, eventually
from tests.history.record import History, Violation
from tests.simulation.loop import Loop, Scheduler, StuckError
from tests.simulation.machines import SimDevice, SimServer
from tests.simulation.network import Network
from tests.simulation.packets import PacketNetwork
from tests.simulation.taps import LostNotices, Observer, Rule

COOPERATIVE = Signer(bytes(32))
LIMIT_S = 24 * 3600.0
_GIVING_HISTORY = "_give_history", "lacks_history"

# Signing and verifying are pure functions, and every process of a simulation repeats the same ones.
_REMEMBERED = {name: functools.lru_cache(8192)(getattr(bindings, name)) for name in ("crypto_sign", "crypto_sign_open")}


@functools.cache
def identity(name, role):
    signer = Signer(tagged_hash("simulation", name.encode()))
    badge = make_badge(COOPERATIVE, signer.key, name) if role == Role.MEMBER else b""
    return Identity(
        signer,
        Pass.issue(COOPERATIVE, role, signer.key, 1 << 40),
        badge=badge,
        own=Signer(tagged_hash("own", signer.seed)),
    )


class World:
    """Above ten servers the product has one or two groups for each, and joining them all costs most of a run.

    So a world has at most `2 ** group_bits` groups. Pass 16 for the product's own number.
    """

    def __init__(self, seed, group_bits=1, *, packets=False, protocol_6=True):
        self.features = tuple(sorted(FEATURES if protocol_6 else FEATURES - {PROTOCOL_6, PROTOCOL_7}))
        """Those of its first roster."""
        self.old_files = False
        """While this is set, devices give history to no file or directory, like those before release 0.6.0."""
        self.group_bits = group_bits
        self.one_ring = True
        """The placement of the first release, in which scripts can foresee the stand-ins."""
        self.bandwidth_bytes_s = None
        """The limit on repair of the servers that are added from now on."""
        self.random = random.Random(seed)
        self.scheduler = Scheduler()
        self.loop = Loop(self.scheduler, "the script")
        self.packets = packets
        network = PacketNetwork if packets else Network
        self.network = network(self.scheduler, random.Random(self.random.getrandbits(64)))
        self.network.taps.append(Observer(self))
        self.history = History(complete=True)
        self.servers = []
        self.devices = []
        self.caps = []
        self.headers = {}
        """Every version that any server has held, by id."""
        self.found = []
        self.notes = []
        self.patches = contextlib.ExitStack()
        """Closed when the run ends."""
        self.keeper = COOPERATIVE
        self.roster = self.roster_raw = None
        self._clock_s = 0.0

    def clock(self):
        """The time, made to differ from every earlier reading."""
        self._clock_s = max(self.scheduler.now, self._clock_s + 1e-9)
        return self._clock_s

    def note(self, text):
        self.notes.append((self.clock(), text))

    # ---- Building ----

    async def add_servers(self, count, *, wait=True):
        """Admit and start more servers. Only they are given the new roster."""
        entries = list(self.roster.servers if self.roster else ())
        names = [f"s{number}" for number in range(len(entries), len(entries) + count)]
        added = [SimServer(self, name, identity(name, Role.SERVER)) for name in names]
        for server in added:
            entries.append(ServerEntry(server.key, server.address, 1 << 40, "", server.name, free_spot(entries)))
        self.amend(servers=tuple(entries))
        self.servers += added
        for server in added:
            server.roster = self.roster, self.roster_raw
            server.bandwidth_bytes_s = self.bandwidth_bytes_s
            server.start()
        if wait:
            await self.until(lambda: all(server.server and server.server.membership.ready for server in added))
        return added

    def amend(self, **changes):
        """Sign the next roster."""
        if self.roster:
            roster = self.roster.amended(**changes)
        else:
            roster = Roster(COOPERATIVE.key, 1, rings=1 if self.one_ring else RINGS, features=self.features, **changes)
        self.roster = roster if self.one_ring else balanced(roster)
        self.roster_raw = self.roster.sign(self.keeper)

    async def enable_protocol_6(self):
        """Returns once the running servers have the new roster. Devices get it with their next answers."""
        self.amend(features=tuple(sorted(FEATURES)))
        news, keeper = News(self.roster.serial, self.roster_raw), self.device()
        for server in self.servers:
            if server.server:
                await keeper.run(keeper.grid.peers.ask(server.key, news, 10))
        await keeper.close()

    def retire(self, *servers):
        keys = {server.key for server in servers}
        self.amend(
            servers=tuple(replace(entry, retired=entry.retired or entry.key in keys) for entry in self.roster.servers)
        )

    def device(self, name="member", **options):
        """A new device with the newest roster, no connections and no memory of any file."""
        device = SimDevice(self, f"d{len(self.devices)}", identity(name, Role.MEMBER), **options)
        self.devices.append(device)
        return device

    # ---- Faults, besides those of `SimServer`, `Machine` and `Network` ----

    def isolate(self, *machines):
        """Cut these off from all others, but not from each other."""
        self.network.partition(machines, [other for other in self.network.machines.values() if other not in machines])

    def hold(self, *kinds, sources=None, targets=None, where=lambda message: True):
        return Rule(self.network, kinds, sources, targets, where)

    def lose_notices(self, *, sources=None, targets=None, where=lambda message: True):
        return LostNotices(self.network, sources, targets, where)

    def calm(self, *, dead=()):
        """End every fault, and start every server but the `dead`."""
        network = self.network
        network.loss = network.resets = 0.0
        for tap in network.taps[1:]:
            (tap.release if isinstance(tap, Rule) else tap.stop)()
        network.heal()
        for machine in network.machines.values():
            machine.resume()
        for server in self.servers:
            server.drive.tripwire = None
            server.drive.make_room()
            if server not in dead:
                server.start()

    # ---- Looking ----

    def views(self, file):
        """Those that running servers have of the file's group. A ready server may have none."""
        # Asking a server for a seat that it does not have yet would start its work in the script's loop.
        seats = [seat for server in self.servers if server.server for seat in server.server.membership._seats.values()]
        return [seat.view for seat in seats if seat.group == Group.of(file.cap.index, seat.group.bits)]

    def holders(self, file):
        """The file's ten holders by share number, by all that the running servers know."""
        by_key = {server.key: server for server in self.servers}
        return [by_key[key] for key in functools.reduce(View.merged, self.views(file)).servers]

    async def states(self, index):
        """The file's state on each server that is running and not paused."""
        states = {}
        for server in self.servers:
            if server.server and server.host.loop.held is None:
                with contextlib.suppress(ForgottenError):
                    states[server] = await server.state(index)
        return states

    async def until(self, condition, limit_s=60.0):
        async def attempt():
            return not condition()

        if await eventually(attempt, limit_s):
            raise StuckError(f"still not true after {limit_s} s: {inspect.getsource(condition).strip()}")

    async def converge(self, limit_s=CALM_S):
        """Demand what `history.convergence` does of every file, and that what the servers then hold is valid."""
        judge = self.device()
        rotten = {}

        async def look(index):
            states = await self.states(index)
            rotten.clear()
            for server, state in states.items():
                for copy in state.copies if server.rotted else ():
                    if not await server.is_intact(copy):
                        rotten[server, copy.header.version, copy.share] = await server.rotten_chunks(copy)
            return states

        for cap in self.caps:
            self.found += await converge(await judge.open(cap), look, rotten, limit_s)
            await self._read_history(await judge.open(cap))
            await self.check_shares(cap)

    async def check_shares(self, cap):
        """Demand that what the running servers hold of a file is valid, unless the script has made it rot."""
        for server, state in (await self.states(cap.index)).items():
            for copy in () if server.rotted else state.copies:
                if not await server.is_intact(copy):
                    self.found.append(Violation("invalid share stored", f"on {server}"))

    async def _read_history(self, file):
        made = [call.end_s for call in self.history.calls if (call.file, call.kind) == (file.cap.index.hex(), "create")]
        with contextlib.suppress(UnavailableError):
            if made:
                await file.earlier(made[0] + 1e-10)

    # ---- Running ----

    def run(self, script):
        """Run `await script(world)`. Returns the violations."""
        handler = _LogHandler(self)
        logger = logging.getLogger("tenfold")
        collecting = gc.isenabled()
        gc.disable()  # A collection could run finalizers at a moment that the seed does not fix.
        try:
            with (
                self.patches,
                mock.patch.multiple(bindings, **_REMEMBERED),
                mock.patch(
                    "tenfold.protocol.membership.roster.bits_for", lambda count: min(bits_for(count), self.group_bits)
                ),
                mock.patch.multiple(File, **{name: self._unless_old(getattr(File, name)) for name in _GIVING_HISTORY}),
                mock.patch.multiple(logger, handlers=[handler], propagate=False),
            ):
                for patch in self.network.patches():
                    self.patches.enter_context(patch)
                self.scheduler.run(self.loop.create_task(script(self)), LIMIT_S)
        except StuckError as error:
            self.found.append(Violation("stuck", str(error)))
        finally:
            if collecting:
                gc.enable()
        for name, error in self.scheduler.errors:
            self.found.append(Violation("unexpected error", f"in {name}: {''.join(traceback.format_exception(error))}"))
        return check(self.history) + self.found

    def _unless_old(self, method):
        return lambda *arguments: not self.old_files and method(*arguments)

    def story(self):
        """The faults, calls and log messages, in order."""
        lines = [(call.start_s, str(call)) for call in self.history.calls]
        lines += [(at_s, f"[{at_s:.4f}] {text}") for at_s, text in self.notes]
        return "\n".join(line for _, line in sorted(lines))


class _LogHandler(logging.Handler):
    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        loop = asyncio.get_running_loop()
        if loop.alive:
            self._world.note(f"{loop.name} logs: {record.getMessage()}")
            if record.exc_info:
                loop.call_exception_handler({"exception": record.exc_info[1]})


def simulated(
    servers=10, seeds=(0,), converges=True, group_bits=1, bandwidth_bytes_s=None, packets=False, protocol_6=True
):
    """Turn `async def test(world, ...)` into a test that runs once for each seed.

    Stored shares must be valid in the end, even where the script leaves files that cannot converge.
    """

    def decorate(script):
        @functools.wraps(script)
        def test(**arguments):
            async def whole(world):
                world.bandwidth_bytes_s = bandwidth_bytes_s
                await world.add_servers(servers)
                await script(world, **arguments)
                if converges:
                    world.calm()
                    await world.converge()
                else:
                    for cap in world.caps:
                        await world.check_shares(cap)

            for seed in seeds:
                world = World(seed, group_bits, packets=packets, protocol_6=protocol_6)
                try:
                    violations = world.run(whole)
                    assert not violations, "\n".join(map(str, violations))
                except BaseException:
                    print(f"seed {seed}", world.story(), *world.scheduler.errors, sep="\n")
                    raise

        test.__signature__ = inspect.Signature(list(inspect.signature(script).parameters.values())[1:])
        del test.__wrapped__
        return test

    return decorate
