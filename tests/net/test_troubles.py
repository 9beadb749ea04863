"""One trouble, such as a silent server or a sleep, costs the rest of a process's calls little. In virtual time."""

import asyncio
from unittest import mock

import pytest

from tenfold.net.channel import Request
from tests.net.test_sessions import ask
from tests.net.wire import request, wired


@wired(servers=2)
async def test_a_lost_request_is_probed_promptly_after_a_suspension(wire):
    watched, other = wire.device()
    await asyncio.gather(ask(wire, watched), ask(wire, other))
    wire.servers[0].work_s = 25
    watched.send(request(wire.random, 100, 100), lambda reply: None, patient=True)
    await asyncio.sleep(8)
    loop = asyncio.get_running_loop()
    loop.pause(suspend=True)
    wire.scheduler.now += 20
    loop.resume()
    fates = iter([False])
    wire.meddle = lambda data, deliver: next(fates, True) and deliver(data)
    assert await ask(wire, other, 100) < 0.5


@wired(servers=3)
async def test_one_far_silent_server_does_not_lose_the_replies_that_others_hold(wire):
    wire.servers[2].trip_s = 0.2
    watched, near, far = links = wire.device()
    await asyncio.gather(*(ask(wire, link) for link in links))
    wire.servers[0].work_s = 12
    watching = asyncio.ensure_future(ask(wire, watched, 100, patient=True))
    await asyncio.sleep(8)
    wire.servers[2].up = False
    far.send(request(wire.random, 100, 100), lambda reply: None)
    await ask(wire, near)
    assert await watching < 12.5


@wired(servers=10, mbit_s=1000)
async def test_silent_servers_do_not_keep_the_large_window_from_the_others(wire):
    links = wire.device()
    await asyncio.gather(*(ask(wire, link) for link in links))
    for server, link in zip(wire.servers[:3], links, strict=False):
        server.up = False
        for _ in range(2):
            link.send(request(wire.random, 100, 380_000), lambda reply: None, reply_bytes=380_000)
    assert await ask(wire, links[3], 100, 380_000, reply_bytes=380_000) < 1


@wired(servers=9)
async def test_where_udp_is_blocked_watches_do_not_keep_every_stream(wire):
    with mock.patch("tenfold.base.system.most_descriptors", return_value=32):
        *watched, other = wire.device()
    wire.udp = False
    for server, link in zip(wire.servers, watched, strict=False):
        server.work_s = 25
        link.send(request(wire.random, 100, 100), lambda reply: None, patient=True)
    await asyncio.sleep(2)
    assert await ask(wire, other) < 2


@wired()
async def test_a_first_read_takes_one_round_trip_when_the_cookie_has_expired(wire):
    (link,) = wire.device()
    await ask(wire, link)
    await asyncio.sleep(7200)
    assert await ask(wire, link, 200, 25_000, reply_bytes=25_000) < 0.06


@wired()
async def test_a_device_that_shunned_datagrams_uses_them_when_only_they_work(wire):
    (link,) = wire.device()
    wire.udp = False
    for _ in range(130):
        await ask(wire, link)
        await asyncio.sleep(1)
    wire.udp, wire.tcp, began_at = True, False, wire.now()
    while not await link.ask(request(wire.random, 100, 100), 60):
        await asyncio.sleep(0.1)
    assert wire.now() - began_at < 10


@pytest.mark.parametrize("next_too", [False, True])
@wired(servers=2)
async def test_a_socket_that_sticks_is_replaced_though_a_last_reply_came_or_the_next_sticks_too(wire, next_too):
    first, second = wire.device()
    await asyncio.gather(ask(wire, first), ask(wire, second))
    last = asyncio.ensure_future(ask(wire, first))
    await asyncio.sleep(0.1 if next_too else 0.01)
    wire.sockets += 1
    await asyncio.gather(last, ask(wire, second))
    wire.sockets += next_too
    for _ in range(60):
        await ask(wire, second)
        await asyncio.sleep(1)
    assert not second.known.needs_stream


@wired()
async def test_a_packet_on_a_stream_costs_no_look_at_every_request_that_waits(wire):
    (link,) = wire.device()
    await ask(wire, link, 100_000)
    wire.servers[0].work_s, looks, slot = 0.5, [], Request.probes
    counted = property(lambda request: looks.append(None) or slot.__get__(request), slot.__set__)
    with mock.patch.object(Request, "probes", counted):
        await asyncio.gather(*(ask(wire, link, 40_000) for _ in range(100)))
    assert not link.known.needs_stream
    assert len(looks) < 10 * 100
