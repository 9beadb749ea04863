"""A device fills its line, keeps the router's queue short, and sends little twice. In virtual time."""

import asyncio

import pytest

from tenfold.net.pace import FIRST_BYTES_S, Flight, Pace
from tenfold.net.packets import OVERHEAD_BYTES
from tenfold.net.pieces import units_in
from tenfold.net.uplink import SERVER_UNITS
from tests.net.test_sessions import ask
from tests.net.wire import request, wired


async def save(wire, links, length):
    """How long seven of ten took."""
    waits_s = await asyncio.gather(*(ask(wire, link, length) for link in links))
    return sorted(waits_s)[6]


def percentile(values, share):
    return sorted(values)[int(share * len(values))]


@pytest.mark.parametrize("mbit_s", [5, 20, 100])
@wired(servers=10, seeds=range(2), trips_s=(0.02, 0.12), loss=0.005)
async def test_an_upload_fills_any_line_with_a_short_queue(wire, mbit_s):
    wire.bytes_s, links, began_at = mbit_s * 125_000, wire.device(), wire.now()
    length = min(mbit_s, 20) * 25_000

    async def upload():
        for _ in range(2 + mbit_s // 30):
            await save(wire, links, length)

    await asyncio.gather(upload(), upload(), upload())
    payload = 30 * (2 + mbit_s // 30) * length
    assert payload / (wire.now() - began_at) > 0.8 * wire.bytes_s
    assert wire.sent["bytes"] < 1.1 * payload
    assert percentile(wire.waits_s[len(wire.waits_s) // 2 :], 0.9) < 0.03


@pytest.mark.parametrize("same_device", [False, True])
@wired(servers=10, seeds=range(2))
async def test_small_saves_hardly_wait_for_large_ones_on_the_same_line(wire, same_device):
    small = wire.device()
    large = small if same_device else wire.device()
    alone_s = max([await save(wire, small, 2500) for _ in range(5)])

    async def save_large():
        for _ in range(30):
            length = int(37_000 * 20 ** wire.random.random())
            assert await save(wire, large, length) < 0.2 + 1.5 * 10 * length / wire.bytes_s
            await asyncio.sleep(wire.random.random())

    saving, waits_s = asyncio.ensure_future(save_large()), []
    while not saving.done():
        waits_s.append(await save(wire, small, 2500))
        await asyncio.sleep(wire.random.expovariate(5))
    await saving
    assert percentile(waits_s, 0.9) < 1.5 * alone_s and max(waits_s) < 2.5 * alone_s


@pytest.mark.parametrize("length", [2500, 25_000, 400_000])
@wired(servers=10, mbit_s=1)
async def test_a_flood_of_saves_arrives_on_a_thin_line_and_little_is_sent_twice(wire, length):
    """The first rate is twenty times too high, which costs a few hundred kilobytes once."""
    links, count = wire.device(), min(600, 2_000_000 // length)
    await asyncio.gather(*(save(wire, links, length) for _ in range(count)))
    once = 10 * count * (length + OVERHEAD_BYTES * units_in(length))
    assert wire.sent["bytes"] < 1.1 * once
    assert {len(server.served) for server in wire.servers} == {count}


@wired(servers=10)
async def test_three_silent_servers_do_not_hold_an_upload_to_the_others_up(wire):
    links = wire.device()
    await save(wire, links, 400_000)
    for server, link in zip(wire.servers[:3], links, strict=False):
        server.up = False
        link.send(bytes(2_000_000), lambda reply: None)
    waits_s = await asyncio.gather(*(ask(wire, link, 2_000_000) for link in links[3:]))
    assert max(waits_s) < 1.3 * 7 * 2_000_000 / wire.bytes_s


@wired(servers=10)
async def test_another_program_that_keeps_the_queue_full_does_not_starve_an_upload(wire):
    async def hog():
        while True:
            while wire.climb(1448, drops=True):
                pass
            await asyncio.sleep(0.005)

    links = wire.device()
    await save(wire, links, 2500)
    hogging = asyncio.ensure_future(hog())
    assert await save(wire, links, 2_000_000) < 3 * 10 * 2_000_000 / wire.bytes_s
    hogging.cancel()


@wired(servers=10, mbit_s=5)
async def test_a_servers_small_replies_do_not_starve_its_large_ones(wire):
    """The device stands for a server here. Its small messages leave at once, in bursts that make a queue."""
    links = wire.device()
    links[0]._host.uplink.least_units = SERVER_UNITS

    async def chatter():
        while True:
            for link in links[1:] * 3:
                link.send(request(wire.random, 1200), lambda reply: None)
            await asyncio.sleep(0.09)

    await ask(wire, links[0], 400_000)
    chattering = asyncio.ensure_future(chatter())
    for _ in range(5):
        assert await asyncio.wait_for(ask(wire, links[0], 400_000), 60) < 8
        await asyncio.sleep(3)
    chattering.cancel()


def test_an_old_echo_from_a_fourth_peer_does_not_raise_the_rate():
    """The end of a large save goes to three holders only."""
    pace = Pace()
    pace.echoed(Flight(0.0, 10_000, 10_000, False), 0.04, 0.04, "finished")
    for n in range(100):
        sent_at = 0.05 + n * 0.004
        pace.echoed(Flight(sent_at, 10_000, 10_000 * (n + 2), True), sent_at + 0.04 + 0.05, 0.04, n % 3)
    assert pace.bytes_s <= FIRST_BYTES_S


def test_one_very_late_echo_does_not_stop_the_line():
    pace, total = Pace(), 50_000_000
    pace.echoed(Flight(30, 1000, total, held_back=False), 30.03, 0.03, "prompt")
    pace.echoed(Flight(0, 1000, 1000, held_back=False), 31, 0.03, "clogged")
    assert pace.free_at(total) <= 31


def test_two_peers_that_stay_late_do_not_keep_the_rate_at_its_least():
    pace, peers, total = Pace(), (object(), object()), 0
    for trip in range(20):
        for peer in peers:
            total += (length := int(pace.bytes_s * 0.02))
            pace.echoed(Flight(trip / 4, length, total, held_back=True), (trip + 1) / 4, 0.03, peer)
    assert pace.bytes_s > 1e6 and not pace.slack_s(5)
