"""A device that cannot reach some servers goes through others, which carry only so much, and only to the roster."""

import asyncio
import contextlib
import os
import socket

import pytest
from msgspec.structs import replace

from tenfold.client.api.grid import Grid
from tenfold.config.device import load_device
from tenfold.format.crypto import Signer
from tenfold.net.host import Host
from tenfold.net.tcp import Stream
from tenfold.net.ways import proved_stream
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.placement import COUNCIL_SIZE
from tenfold.protocol.membership.roster import Identity, ServerEntry
from tenfold.protocol.wire import messages
from tenfold.server.serving import relay
from tests.cluster.raw import raw_member
from tests.net.test_frames import Echo, Inbox


class CutOff(Host):
    """Its direct calls to some servers end up at `nowhere`."""

    def __init__(self, keys, nowhere):
        super().__init__()
        self.keys, self.nowhere = keys, nowhere

    def dial(self, server, receiver):
        return super().dial(replace(server, address=self.nowhere) if server.key in self.keys else server, receiver)


@pytest.fixture(params=["refused", "unanswered"])
async def cut_off(request, shared_grid, port):
    """A client that cannot reach four of the ten servers, and its peers."""
    device = load_device(shared_grid.home)
    with socket.socket() as nowhere, socket.socket(type=socket.SOCK_DGRAM) as deaf:
        nowhere.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)  # An earlier test's streams may linger there.
        nowhere.bind(("127.0.0.1", port))
        if request.param == "unanswered":
            nowhere.listen()
            deaf.bind(nowhere.getsockname())
        host = CutOff(list(device.roster.by_key)[:4], f"127.0.0.1:{port}")
        peers = Peers(host, device.identity, device.roster, device.roster_raw)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback((grid := Grid(peers)).close)
            yield grid, peers


async def test_saves_small_and_large_are_confirmed_with_four_holders_out_of_reach(cut_off, other):
    grid, peers = cut_off
    content = os.urandom(3 << 20)
    file = await grid.create(content)
    await file.append(b"more")
    assert await (await other.open(file.cap)).read() == await file.read() == content + b"more"
    assert any(peers.link(key).relayed for key in peers.host.keys)


async def test_the_relay_is_left_once_the_direct_way_works(cut_off):
    grid, peers = cut_off
    file = await grid.create(b"a")
    link = next(peers.link(key) for key in peers.host.keys if peers.link(key).relayed)
    peers.host.keys = []
    async with asyncio.timeout(120):
        while link.relayed or not link.connected:
            await file.append(b"a")
            await asyncio.sleep(0.5)


async def test_a_member_cannot_go_outside_the_roster(raw):
    with pytest.raises(ConnectionRefusedError):
        await proved_stream(raw.device.roster.servers[0], raw.identity, bytes(32))


@pytest.fixture
async def unspent(make_grid):
    """On a grid of its own. The saves above use up the member's allowance at the shared grid's relays."""
    with raw_member(make_grid()) as member:
        yield member


async def test_a_member_has_only_so_many_tunnels_and_gets_them_back(unspent):
    raw = unspent
    through, target = raw.device.roster.servers[8:]

    async def tunnel(stack):
        channel = Host().dial_through(through, target, inbox := Inbox(raw.identity))
        stack.callback(channel.close)
        return await inbox.get()

    with contextlib.ExitStack() as stack:
        opened = [await tunnel(stack) for _ in range(relay.MAX_MEMBER_TUNNELS + 1)]
        assert opened[0] == "open" and opened[-1] is None
        assert opened.count("open") >= 2 * (COUNCIL_SIZE - 1), "two devices may each reach a council through it"
    with contextlib.ExitStack() as stack:
        async with asyncio.timeout(60):
            while not await tunnel(stack):
                await asyncio.sleep(0.05)


async def test_nothing_is_passed_to_an_address_where_the_key_is_not_proved(raw, port):
    """Or a server that names some other machine as its address could have relays talk to that."""
    heard = []

    class Device(Stream):
        def send(self, packet):
            heard.append(packet)

        def close(self):
            closed.set()

    closed, entry = asyncio.Event(), ServerEntry(raw.identity.signer.key, f"127.0.0.1:{port}", 0, "")
    impostor = Identity(Signer(bytes(32)), None)
    with contextlib.closing(await Host().listen(entry.address, impostor, lambda *got: heard.append(got) or Echo(*got))):
        relay.Relay(Host(), raw.identity, lambda _: entry).open(b"member", bool, entry.key, Device(), b"joined")
        await closed.wait()
    assert not heard


def test_each_member_has_a_rate_and_all_together_have_one():
    class Clock:
        time_s = 0.0

        def now(self):
            return self.time_s

    clock = Clock()
    limits, burst = relay.Relay(clock, None, None), int(relay.MEMBER_BYTES_S * relay.BURST_S)
    assert not limits.charge(b"a", burst)
    assert limits.charge(b"a", relay.MEMBER_BYTES_S)
    assert not limits.charge(b"b", burst // 2)
    assert limits.charge(b"c", burst // 2)
    clock.time_s += 1.1
    assert not limits.charge(b"a", 0)


async def test_no_relay_is_asked_while_seven_holders_answer(cut_off):
    grid, peers = cut_off
    peers.host.keys.pop()
    for key in peers.groups.roster.by_key.keys() - set(peers.host.keys):
        assert await peers.ask(key, messages.Look(0, bytes(32), 0, 0), 30)
    file = await grid.create(b"a")
    await asyncio.sleep(1)
    await file.read()
    assert not any(peers.link(key).connected for key in peers.host.keys)
