"""What a change of the roster costs a device, and whether `join`, `doctor` and `publish` work on a thin line.

    python -m bench.roster [--servers 1000] [--members 40000] [--mbit 1]

The keeper, the commands and the packets are the product's, in the simulator. So many real servers would not fit there,
so these hold no files: they swap news by the product's rules, and report the groups that the roster gives them.
"""

import argparse
import asyncio
import contextlib
import io
import random
import tempfile
from collections import defaultdict
from functools import partial
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from tenfold.admin.doctor import examine_device
from tenfold.cli import publish
from tenfold.client.api.joining import _check_first_use, fetch_roster
from tenfold.config.cooperative import Cooperative, Offer
from tenfold.config.device import create_device, load_device
from tenfold.config.members import Applicant
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.net.link import Links
from tenfold.peers.contacts import Contacts
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire import messages
from tenfold.protocol.wire import status_messages as told
from tenfold.protocol.wire.features import FEATURES, PROTOCOL
from tenfold.protocol.wire.group_messages import News
from tests.net.parts import HEADER_BYTES, Queue
from tests.simulation.network import Machine
from tests.simulation.world import World


class CountedLine(Queue):
    carried_bytes = 0

    def carry(self, length, now, *, drops):
        delay_s = super().carry(length, now, drops=drops)
        self.carried_bytes += 0 if delay_s is None else length + HEADER_BYTES
        return delay_s


class Session:
    """At one of the servers, which all share one book."""

    protocol = PROTOCOL

    def __init__(self, book, groups, host, channel, hello, binding):
        self._book, self._groups, self._host, self._channel = book, groups, host, channel

    def on_frame(self, number, body):
        self._channel.send(number, messages.encode(self._answer(messages.decode_request(body))))

    def _answer(self, request):
        roster = self._book.roster
        match request:
            case News():
                spreading.take(self._book, request)
                return spreading.reply(self._book, request)
            case told.GetGroups():
                return told.GroupStatuses(
                    [replace(one, holders=()) if request.is_brief else one for one in self._groups]
                )
            case told.GetUsage():
                return told.Usage([0], self._host.wall_us())
        counts = 10**6, 10**11, 10**12, 0, len(self._groups), 100, [0] * TOTAL_SHARES + [10**5], 0, 0, 0, 10**11, 0
        return told.Status(True, False, roster.serial, *counts, roster_mark=roster.mark, features=tuple(FEATURES))

    def on_onward(self, key, stream, joined):
        stream.close()

    def on_close(self):
        pass


def offer(number):
    rng = random.Random(number)
    disk_bytes, zone = rng.choice([1, 2, 4, 8]) * 10**12, f"zone-{rng.randrange(300)}"
    return Offer(f"server-{number}", f"server-{number}:1", disk_bytes, zone, f"volunteer-{number}@example.org")


async def start_servers(world, keeper):
    book, groups = keeper.book.copy(), defaultdict(list)
    book.needs_quotas, placement = True, keeper.roster.placement
    for group in Group(0, 0).at(placement.bits):
        for key in (holders := placement.councillors(group)[:TOTAL_SHARES]):
            groups[key].append(told.GroupStatus(group, True, holders, ()))
    for server in keeper.roster.servers:
        (machine := Machine(world.network, server.name)).boot()
        machine.latency_s = world.random.uniform(0.005, 0.04)
        identity = keeper._keys(Role.SERVER, keeper._seed(Role.SERVER, server.name), server.key).identity()
        accept = partial(Session, book, groups[server.key], machine.host)
        await machine.run(machine.host.listen(server.address, identity, accept))
    return book


def measure(folder, servers, members, mbit_s):
    """For each thing that a device does: its seconds, the bytes on its line both ways, and what it found."""
    keeper, home, results = Cooperative.found(folder / "keeper", [*map(offer, range(servers - 1))]), folder / "home", {}
    keeper.admit([offer(servers - 1)])
    keeper.invite_all([Applicant(f"member-{number}", 10**10) for number in range(members)])
    keeper.revoke(*(f"member-{number}" for number in range(members - members // 13, members)))

    async def joining():
        invitation = keeper.member_invitation("member-0")
        book = await fetch_roster(invitation, ())
        await _check_first_use(invitation.keys, book)
        create_device(home, invitation.keys, book.roster_raw)

    async def doctor():
        return [finding.text async for finding in examine_device(home) if finding.grade != "ok"]

    async def publishing():
        with contextlib.redirect_stdout(io.StringIO()) as said:
            await publish._publish(argparse.Namespace(home=home, roster=keeper.path / "roster", force=False))
        return said.getvalue().strip()

    async def script(world):
        async def timed(name, work):
            device.boot()
            device.set_line(mbit_s, mbit_s)
            began_s, found = world.clock(), await device.run(work())
            results[name] = world.clock() - began_s, device.uplink.carried_bytes + device.downlink.carried_bytes, found
            device.kill()
            await asyncio.sleep(5)

        async def hearing():
            """As when a file's ten holders all name a newer roster. Their sessions are open by then."""
            own, heard = load_device(home), asyncio.Event()
            contacts = Contacts(device.host, Links(device.host, own.identity), own.book(), heard.set)
            holders = own.roster.placement.councillors(Group(0, 0).at(own.roster.placement.bits)[0])[:TOTAL_SHARES]
            await contacts.ask_all(holders, told.GetStatus(), told.Status, 5)
            await asyncio.sleep(1)
            device.uplink.carried_bytes = device.downlink.carried_bytes = 0
            for key in holders:
                contacts.compare(key, grid.roster.serial, 0)
            await heard.wait()
            await asyncio.sleep(1)
            own.keep(contacts.book)
            return f"a server is sent {spreading.carried_bytes(news):,} bytes"

        world.network.line = CountedLine
        grid, device = await start_servers(world, keeper), Machine(world.network, "device")
        for module in "admin.census", "client.api.joining":
            world.patches.enter_context(mock.patch(f"tenfold.{module}.Host", lambda: device.host))
        await timed("join", joining)
        await timed("doctor", doctor)
        keeper.raise_quotas(2 * 10**10)
        await timed("publish everyone's quota", publishing)
        for name, change in {
            "raise everyone's quota": lambda: keeper.raise_quotas(3 * 10**10),
            "change a quota": lambda: keeper.set_quota("member-1", 10**9),
            "revoke a member": lambda: keeper.revoke("member-2"),
            "rekey a member": lambda: keeper.rekey("member-3"),
            "retire a server": lambda: keeper.change_servers([replace(keeper.roster.servers[0], retired=True)]),
            "admit a server": lambda: keeper.admit([offer(servers)]),
        }.items():
            change()
            spreading.take(grid, news := spreading.answer(keeper.book, spreading.question(grid)))
            await timed(name, hearing)

    if violations := World(0, 16, packets=True).run(script):
        raise AssertionError(violations)
    return len(keeper.book.roster_raw), results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=1000)
    parser.add_argument("--members", type=int, default=40_000)
    parser.add_argument("--mbit", type=float, default=1, help="the device's line, each way")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        size, results = measure(Path(folder), arguments.servers, arguments.members, arguments.mbit)
    print(f"The roster has {size:,} bytes")
    for name, (time_s, line_bytes, found) in results.items():
        print(f"{name:26} {time_s:6.1f} s {line_bytes:12,} bytes   {found or ''}")


if __name__ == "__main__":
    main()
