"""Thin, crowded and unkind lines cost little. In virtual time."""

import asyncio

import pytest

from tenfold.net import packets
from tests.net.test_sessions import ask
from tests.net.test_uplink import percentile, save
from tests.net.wire import wired


@pytest.mark.parametrize("grown_s", [0.03, 0.1])
@wired(servers=10, trips_s=(0.02, 0.12))
async def test_an_upload_goes_on_filling_the_line_when_its_route_grows(wire, grown_s):
    links = wire.device()

    async def upload(saves):
        for _ in range(saves):
            await save(wire, links, 250_000)

    await asyncio.gather(upload(2), upload(2), upload(2))
    for server in wire.servers:
        server.trip_s += grown_s
    began_at = wire.now()
    await asyncio.gather(upload(10), upload(10), upload(10))
    assert 300 * 250_000 / (wire.now() - began_at) > 0.85 * wire.bytes_s


@pytest.mark.parametrize("queue_s", [0.02, 0.05, 0.09])
@wired(servers=10)
async def test_an_upload_gets_its_share_beside_a_flow_that_keeps_a_queue(wire, queue_s):
    """The flow has a fixed window, and so gives way only to whoever queues more."""

    async def flow():
        while True:
            await asyncio.sleep(wire.climb(1448, drops=False) + 0.04)

    flows = [asyncio.ensure_future(flow()) for _ in range(int((0.04 + queue_s) * wire.bytes_s / 1488))]
    links = wire.device()
    assert await save(wire, links, 1_000_000) < 4 * 10 * 1_000_000 / wire.bytes_s
    for one in flows:
        one.cancel()


@pytest.mark.parametrize("reply_length", [3000, 22_000, 380_000])
@pytest.mark.parametrize("mbit_s", [2, 10])
@wired(servers=10)
async def test_a_flood_of_reads_comes_down_a_thin_line_and_little_is_sent_twice(wire, mbit_s, reply_length):
    wire.down_bytes_s, links, count = mbit_s * 125_000, wire.device(), 12_000_000 // reply_length // 10
    began_at = wire.now()
    await asyncio.gather(*(ask(wire, link, 100, reply_length, reply_bytes=reply_length) for link in links * count))
    once = 10 * count * (reply_length + packets.OVERHEAD_BYTES * (1 + reply_length // packets.UNIT_BYTES))
    assert wire.sent["bytes down"] < 1.2 * once
    assert wire.now() - began_at < 1.5 * once / wire.down_bytes_s


@wired(servers=10)
async def test_three_silent_servers_do_not_keep_the_window_from_the_others(wire):
    links = wire.device()
    await save(wire, links, 100)
    for server, link in zip(wire.servers[:3], links, strict=False):
        server.up = False
        for _ in range(4):
            link.send(bytes(100), lambda reply: None, reply_bytes=22_000)
    assert await ask(wire, links[3], 100, 22_000, reply_bytes=22_000) < 0.6
    assert await ask(wire, links[3], 100, 22_000, reply_bytes=22_000) < 0.06


def full_ones_vanish(wire, data):
    return len(data) < 1000


def a_third_are_lost(wire, data):
    return wire.random.random() > 0.3


def only_small_replies_come(wire, data):
    return len(data) < 1000 or any(data == sent for sent, _ in wire.recorded[-100:])


@pytest.mark.parametrize("passes", [full_ones_vanish, a_third_are_lost, only_small_replies_come])
@wired(servers=10, seeds=range(3))
async def test_whatever_befalls_datagrams_a_save_soon_does_as_well_as_over_tcp(wire, passes):
    links, waits_s = wire.device(), []
    wire.meddle = lambda data, deliver: passes(wire, data) and deliver(data)
    for _ in range(200):
        waits_s.append(sorted(await asyncio.gather(*(ask(wire, link, 2500, 2500) for link in links)))[6])
        await asyncio.sleep(0.3)
    assert percentile(waits_s[10:], 0.98) < 0.1


@wired()
async def test_a_resent_request_gives_no_round_trip(wire):
    (link,), seen = wire.device(), set()
    for _ in range(10):
        await ask(wire, link, 100)
    usual_s = link.round_trip_s
    wire.meddle = lambda data, deliver: deliver(data) if data[25:29] in seen else seen.add(data[25:29])
    for _ in range(3):
        assert await ask(wire, link, 100) > 2 * usual_s
    assert link.round_trip_s == usual_s


@wired()
async def test_a_server_that_has_become_slow_is_soon_left_alone(wire):
    (link,), (server,) = wire.device(), wire.servers
    for _ in range(10):
        await ask(wire, link, 100)
    server.trip_s = 0.3
    for _ in range(30):
        await ask(wire, link, 100)
    before = wire.sent["datagrams"]
    await ask(wire, link, 100)
    assert (wire.sent["datagrams"] - before, wire.sent["dials"]) == (1, 0)


@pytest.mark.parametrize("dark_s", [1, 2, 3])
@wired(servers=10, seeds=range(5))
async def test_the_first_answer_after_a_blackout_wakes_every_session(wire, dark_s):
    links = wire.device()
    await save(wire, links, 2500)
    wire.udp = wire.tcp = False
    saving = asyncio.ensure_future(save(wire, links, 2500))
    await asyncio.sleep(dark_s)
    wire.udp = wire.tcp = True
    await asyncio.wait_for(saving, 0.6)
