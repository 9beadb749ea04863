"""The faults that a random schedule draws from. Each returns a function that undoes it, if it can be undone."""

import asyncio
import contextlib
from unittest import mock

from msgspec.structs import replace

from tenfold.errors import TenfoldError
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, TOTAL_SHARES
from tenfold.format.refusal import Reason
from tenfold.protocol.membership.quorum import ROLLBACKS
from tenfold.protocol.wire.compare_messages import Changed, Digests, States
from tenfold.protocol.wire.group_messages import Poll, Seen
from tenfold.protocol.wire.messages import (
    Announce,
    Commit,
    GetHashes,
    Look,
    Part,
    Propose,
    Records,
    Report,
    Stored,
    Write,
)
from tenfold.protocol.wire.repair_messages import Supply
from tests.history.record import NO_VERSION
from tests.simulation import endings
from tests.simulation.liars import Hoarders, flip
from tests.simulation.staying import FalseOverload, read_afresh, sleep_and_die
from tests.simulation.taps import kind_of

_OF_DEVICES = {"kill_device": 3, "pause_device": 1, "step_clock": 0.5, "probe": 2}
_OF_THE_GRID = {
    "kill": 4,
    "kill_while_writing": 3,
    "pause": 2,
    "hang_disk": 0.7,
    "fill_disk": 0.5,
    "power_cut": 1.5,
    "partition": 3,
    "cut_device_off": 4,
    "reset": 1,
    "replay": 1.5,
    "corrupt_writes": 0.5,
    "old_disk": 2,
    "empty_disk": 1,
    "rot": 1,
    "grow": 0.2,
    "retire": 1,
    "bury": 1,
    "delay_one_kind": 4,
    "miss_a_save": 1.5,
    "lose_a_notice": 1,
    "defy_a_deletion": 0.5,
    "replace_holders": 2,
    "miss_edits_in_turn": 1.5,
    "plead_overload": 1,
    "leave_undecided": 2,
    "run_out_of_room": 1,
}
_MILD = ("kill", "kill_while_writing", "pause", "hang_disk", "fill_disk", "partition", "old_disk", "empty_disk", "rot")
_KINDS = (
    Write,
    Write,
    Stored,
    Stored,
    Propose,
    Report,
    Announce,
    Commit,
    Records,
    Poll,
    Seen,
    Digests,
    States,
    Changed,
)


class Faults:
    """With `liars` about, the promises hold only while the other servers respond, so those suffer no faults.

    `mild` faults touch only the same three servers, and besides that only kill devices and step clocks.
    """

    def __init__(self, world, devices, files, liars, only=None, *, mild=False):
        self.world = world
        self.random = rng = world.random
        self.devices = devices
        self.files = files
        self.holders = world.holders(files[0])
        self.long_s = 15.0 if len(world.servers) > 10 else 1.0
        """How long a long wait is: enough for stand-ins to take over, where there are any."""
        self._liars = liars
        # Leaving some kinds out of each schedule makes runs of the others likelier.
        kinds = _OF_DEVICES | (
            {"outvote": 2, "lose_a_notice": 1, "defy_a_deletion": 0.5, "run_out_of_room": 2} if liars else _OF_THE_GRID
        )
        if mild:
            kinds = {kind: kinds[kind] for kind in (*_MILD, "kill_device", "step_clock") if kind in kinds}
        self._mild = mild
        self._weights = {kind: weight for kind, weight in kinds.items() if rng.random() < 0.6} or kinds
        if only:
            self._weights = {only: 1}
        self.forgetful = rng.sample(self.holders, ROLLBACKS)
        self._snapshots = {server: [server.snapshot()] for server in self.forgetful}
        self._just_forgot = []
        self._undo = []

    async def change(self):
        rng = self.random
        for server in self.forgetful:
            if rng.random() < 0.2:
                self._snapshots[server].append(server.snapshot())
        if self._undo and rng.random() < 0.4:
            name, undo = self._undo.pop(rng.randrange(len(self._undo)))
            self.world.note(f"undo {name}")
            undo()
        (name,) = rng.choices(list(self._weights), self._weights.values())
        if undo := await getattr(self, name)():
            self._undo.append((name, undo))

    def _pick(self, what, among=None, counts=(1, 2, 3, 3, 3, 4, 4, 5, 6, 7)):
        among = (
            among
            or (self._mild and self.forgetful)
            or (self.holders if self.random.random() < 0.7 else self.world.servers)
        )
        chosen = self.random.sample(among, min(len(among), self.random.choice(counts)))
        self.world.note(f"{what} {chosen}")
        return chosen

    def _restart(self, servers):
        """At once, or when undone."""

        def start():
            for server in servers:
                server.start()

        return start() if self.random.random() < 0.4 else start

    # ---- Servers ----

    async def kill(self):
        power = self.random.random() < 0.5
        for server in (servers := self._pick("cut the power of" if power else "kill")):
            server.kill(power=power)
        return self._restart(servers)

    async def kill_while_writing(self):
        for server in (servers := self._pick("kill while writing", counts=(1, 3, 4, 7, 10))):
            server.kill_after(
                self.random.choice((1, 1, 2, 3, self.random.randint(1, 30))), power=self.random.random() < 0.8
            )
        return lambda: [server.start() for server in servers]

    async def power_cut(self):
        self.world.note("cut the power everywhere")
        for server in self.world.servers:
            server.kill(power=True)
        return self._restart(self.world.servers)

    async def pause(self):
        suspend = self.random.random() < 0.3
        for server in (servers := self._pick("suspend" if suspend else "pause")):
            server.pause(suspend=suspend)
        return lambda: [server.resume() for server in servers]

    async def plead_overload(self):
        return FalseOverload(self.world, self._pick("plead overload on", counts=(1, 1, 2, 3))).stop

    async def hang_disk(self):
        until_s = self.world.scheduler.now + self.random.random() * 2 * self.long_s
        for server in self._pick(f"hang until {until_s:.3f} the disks of"):
            server.drive.hung_until = until_s

    async def fill_disk(self):
        for server in (servers := self._pick("fill the disks of")):
            server.drive.fill(self.random.choice((0, 1000, 100_000)))
        return lambda: [server.drive.make_room() for server in servers]

    async def old_disk(self):
        for server in (servers := self._pick("roll back", self.forgetful, (1, 3, 3))):
            server.restore(self.random.choice(self._snapshots[server]))
        return self._restart(servers)

    async def empty_disk(self):
        for server in (servers := self._pick("wipe", self.forgetful, (1, 3))):
            server.wipe()
        return self._restart(servers)

    async def rot(self):
        for server in self._pick("rot", self.forgetful, (1, 3)):
            for _ in range(self.random.choice((1, 3, 20))):
                server.rot()

    async def grow(self):
        self.world.note(f"add {await self.world.add_servers(self.random.randint(1, 4), wait=False)}")

    async def retire(self):
        if sum(not entry.retired for entry in self.world.roster.servers) - len(self.forgetful) > TOTAL_SHARES:
            self.world.retire(*self._pick("retire", self.holders, (1,)))
            self._spread_roster()

    async def bury(self):
        """Servers die for good, and the cooperative revokes them."""
        world = self.world
        if sum(not entry.retired for entry in world.roster.servers) - len(self.forgetful) >= TOTAL_SHARES:
            for server in (servers := self._pick("bury", self.forgetful, (1, 3))):
                server.bury()
            world.amend(revoked=(*world.roster.revoked, *(server.key for server in servers)))
            self._spread_roster()

    def _spread_roster(self):
        """The next device to connect brings the new roster with it."""
        for device in self.devices:
            device.roster = self.world.roster, self.world.roster_raw

    # ---- The network ----

    async def delay_one_kind(self):
        kind = self.random.choice(_KINDS)
        side = self.random.choice(("sources", "targets"))
        machines = self._pick(f"delay {kind.__name__} with the {side}", self.holders + self.devices, (3, 5, 7, 9))
        return self.world.hold(kind, **{side: machines}).release

    async def partition(self):
        world, one_way = self.world, self.random.random() < 0.3
        side = self._pick("cut off one way" if one_way else "cut off")
        side += self._pick("with", self.devices, (0,) if self._mild else (0, 1))
        sides = [side, [machine for machine in world.network.machines.values() if machine not in side]]
        self.random.shuffle(sides)
        world.network.partition(*sides, one_way=one_way)
        return world.network.heal

    async def cut_device_off(self):
        one_way = self.random.random() < 0.4
        sides = [
            self._pick("cut", self.devices, (1,)),
            self._pick("one way from" if one_way else "from", counts=(3, 3, 4, 5, 7, 8, 9)),
        ]
        self.random.shuffle(sides)
        self.world.network.partition(*sides, one_way=one_way)
        return self.world.network.heal

    async def reset(self):
        for machine in self._pick("break the connections of", self.world.servers + self.devices):
            for end in list(machine.host.ends if machine.up else ()):
                end.close()

    async def replay(self):
        """The network delivers some old requests once more."""
        count = self.random.choice((3, 30, 300))
        self.world.note(f"replay {count} sessions")
        self.world.network.replay(count)

    async def corrupt_writes(self):
        """A device with bad memory spoils some records after it has signed them."""
        servers, left = self._pick("corrupt writes to"), [self.random.randint(1, 10)]
        kinds = {kind.__name__ for kind in (Write, Part)}

        def tap(end, number, body):
            if not (left[0] and end.remote in servers and kind_of(body) in kinds and len(body) > 2 * RECORD_BYTES):
                return body
            left[0] -= 1
            middle = len(body) // 2
            return body[:middle] + flip(self.random, body[middle : middle + 1]) + body[middle + 1 :]

        tap.stop = lambda: self.world.network.taps.remove(tap)
        self.world.network.taps.append(tap)

    # ---- Devices ----

    async def kill_device(self):
        for device in self._pick("kill", self.devices, (1,)):
            device.kill(power=self.random.random() < 0.5)

    async def pause_device(self):
        suspend = self.random.random() < 0.5
        (device,) = self._pick("suspend" if suspend else "pause", self.devices, (1,))
        device.pause(suspend=suspend)
        return device.resume

    async def step_clock(self):
        for machine in self._pick("step the clocks of", self.world.servers + self.devices):
            machine.skew_s += self.random.choice((1, 1000, 1e8)) * self.random.uniform(-1, 1)

    # ---- Plots: runs of faults that chance alone seldom lines up ----

    async def probe(self, counts=(3, 4, 4, 4, 5, 6)):
        """A new device reads from the few servers that know least."""
        world, rng = self.world, self.random
        cap, device = self.files[0].cap, world.device(timeout_s=0.5)
        if not self._liars:
            known = dict.fromkeys((server.name for server in world.servers), NO_VERSION)
            for held in world.history.holdings:
                if held.whole and held.file == cap.index.hex():
                    known[held.server] = held.known
            known |= {server.name: NO_VERSION for server in self._just_forgot}
            ranked = sorted(self.holders, key=lambda server: (known[server.name], rng.random()))
            near = ranked[: rng.choice(counts)]
            world.note(f"{device} reaches only {near}")
            world.network.join(near)
            far = [server for server in world.servers if server not in near]
            world.network.partition([device, *near] if rng.random() < 0.5 else [device], far)
            for server in near:
                server.start()
                server.resume()
            await asyncio.sleep(rng.choice((0, 0.3)))
        with contextlib.suppress(TenfoldError):
            await (await device.open(cap)).snapshot()
        device.kill()
        self._just_forgot = []
        return world.network.heal

    async def lose_a_notice(self):
        self.world.note("lose a notice")
        await endings.lose_a_notice(self.world, self.files[0].cap)
        if not self._liars and self.random.random() < 0.5:
            return await self.power_cut()

    async def defy_a_deletion(self):
        self.world.note("save over a deletion")
        await endings.defy_a_deletion(self.world, blackout=not self._liars and self.random.random() < 0.5)

    async def miss_a_save(self):
        """Three holders miss a save, and others forget it. A reader comes before they forget, and one after."""
        behind = self._pick("leave behind", [s for s in self.holders if s not in self.forgetful], (2, 3, 3, 3))
        disks = {server: self.random.choice(({}, server.snapshot())) for server in self.forgetful}
        await self._save_without(behind)
        # They can still take part in a join, but their repair hears nothing.
        starved = self.world.hold(Look, sources=behind + self.forgetful)
        await self.probe((3,))  # Those that forget know even less, and would be among the three.
        if self.random.random() < 0.6:
            self.world.network.heal()
        self._just_forgot = self._pick("make forget", self.forgetful, (1, 1, 3))
        for server in self._just_forgot:
            server.restore(disks[server])
            server.start()
        heal = await self.probe()
        starved.release()
        return heal

    async def leave_undecided(self):
        """One writer dies in mid-append and another sleeps in mid-save. Readers come before and after it wakes."""
        world, rng, cap = self.world, self.random, self.files[0].cap
        wake = await sleep_and_die(world, cap, self.holders, self._pick("reach only", self.holders, (2, 3, 3, 3, 4, 5)))
        if rng.random() < 0.4:
            undo = await rng.choice((self.plead_overload, self.kill, self.reset))()
            world.loop.call_later(rng.choice((0.01, 1, 6)), undo or list)
        await asyncio.sleep(rng.choice((0, 0.5, 4)))
        await read_afresh(world, cap)
        wake()
        await asyncio.sleep(1)
        await read_afresh(world, cap)

    async def miss_edits_in_turn(self):
        """Different holders miss each of some edits and cannot catch up, so ever more of them have only changes."""
        world, rng = self.world, self.random
        starved = world.hold(rng.choice((Look, GetHashes, Supply)), sources=world.servers)
        file = await world.device(timeout_s=1).open(self.files[0].cap)
        with contextlib.suppress(TenfoldError):  # More edits of unknown outcome would be too many for the checker.
            for _ in range(rng.randint(2, 5)):
                behind = self._pick("leave behind", self.holders, (2, 3, 3, 3, 3, 3, 4, 7))
                missed = world.hold(Write, Announce, targets=behind)
                try:
                    await file.write(rng.randrange(4) * CHUNK_BYTES, rng.randbytes(CHUNK_BYTES))
                    await asyncio.sleep(rng.choice((0.1, 2.5, 2.5)))
                finally:
                    missed.lift()
        file.device.kill()
        return starved.release

    async def replace_holders(self):
        """Holders stay away until stand-ins have saved without them."""
        if len(self.world.servers) >= 14:
            await self._save_without(self._pick("replace", self.holders, (4, 4, 5, 6)), timeout_s=25)
            return await self.probe()

    async def outvote(self):
        """Three honest holders miss a save, and a reader hears from them and the liars before the rest."""
        world, honest = self.world, [server for server in self.holders if server not in self._liars]
        behind = self._pick("leave behind", honest, (3,))
        writer, reader = world.device(timeout_s=0.5), world.device()
        rules = [
            world.hold(Write, Announce, sources=[writer], targets=behind),
            world.hold(Look, sources=behind),
        ]
        await self._append(writer)
        slow = world.hold(Report, sources=[server for server in honest if server not in behind], targets=[reader])
        world.loop.call_later(1, slow.release)
        with contextlib.suppress(TenfoldError):
            await (await reader.open(self.files[0].cap)).snapshot()
        for rule in rules:
            rule.release()

    async def run_out_of_room(self):
        """Full disks or a full quota refuse an append, which the liars keep. Then a writer misses an honest holder."""
        world, rng = self.world, self.random
        honest = [server for server in self.holders if server not in self._liars]
        reason = rng.choice((Reason.DISK_FULL, Reason.OVER_QUOTA))
        full = self._pick(f"{reason} on", honest, (4, 5, 7, 8, 10))
        with contextlib.ExitStack() as stack:
            for server in filter(lambda server: server.server, full):
                if reason is Reason.DISK_FULL:
                    server.drive.fill()
                    stack.callback(server.drive.make_room)
                else:
                    roster = replace(world.roster, quotas={self.devices[0].identity.signer.key: 0})
                    stack.enter_context(mock.patch.object(server.server.quota, "_roster", return_value=roster))
            stack.callback(Hoarders(world, self._liars, reason).stop)
            await self._append(world.device(timeout_s=1), 2 * CHUNK_BYTES)
        slow = world.hold(Report, sources=rng.sample(full, rng.randint(1, 3)))
        await self._append(world.device(timeout_s=1))
        slow.release()

    async def _save_without(self, servers, timeout_s=1):
        self.world.isolate(*servers)
        if self.random.random() < 0.3:
            for server in servers:
                server.pause(suspend=True)
        await self._append(self.world.device(timeout_s=timeout_s))

    async def _append(self, device, length=8):
        with contextlib.suppress(TenfoldError):
            await (await device.open(self.files[0].cap)).append(self.random.randbytes(length))
        device.kill()
