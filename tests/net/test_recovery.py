"""No slow server, spell of loss or change of route holds a device back for long. In virtual time."""

import asyncio

import pytest

from tenfold.base.waiting import together
from tenfold.net.answer import Answer
from tenfold.net.pieces import units_in
from tests.net.test_sessions import ask
from tests.net.test_uplink import percentile, save
from tests.net.wire import request, wired


@pytest.mark.parametrize("repeats", [False, True])
@wired(servers=10)
async def test_a_server_that_trickles_its_replies_does_not_hold_the_window(wire, monkeypatch, repeats):
    async def trickle(answer, number, body):
        exchange, path = answer._exchanges[number], answer.datagrams
        for unit in [0] * 100 if repeats else range(units_in(len(body)) - 1):
            units = range(unit, unit + 1)
            path.carrier.send(answer.keys.pieces(answer.epoch, 0, number, exchange.tag, body, units, 0, False))
            await asyncio.sleep(0.25)

    def send(answer, number, body):
        if answer.receiver._server is wire.servers[0]:
            trickling.append(asyncio.ensure_future(trickle(answer, number, body)))
        else:
            honest(answer, number, body)

    (slow, *others), honest, trickling = wire.device(), Answer.send, []
    await asyncio.gather(*(ask(wire, link, 100, 1500, reply_bytes=1500) for link in (slow, *others)))
    monkeypatch.setattr(Answer, "send", send)
    slow._downlink.small.size_bytes = 16 << 10
    for _ in range(12):
        slow.send(request(wire.random, 100, 31_000), lambda reply: None, reply_bytes=1500)
    assert max(await asyncio.gather(*(ask(wire, link, 100, 1500, reply_bytes=1500) for link in others))) < 1
    for task in trickling:
        task.cancel()


@wired(servers=10)
async def test_one_servers_losses_do_not_shrink_the_window(wire):
    links = wire.device()
    await save(wire, links, 100)
    window, before = links[0]._downlink.small, links[0]._downlink.small.size_bytes
    for _ in range(5):
        asked = [link.send(request(wire.random, 100, 100), lambda reply: None, reply_bytes=15_000) for link in links]
        asked[0].lost_units = 100
        await asyncio.gather(*(one.answered() for one in reversed(asked)))
    assert window.size_bytes >= before


@pytest.mark.parametrize("trouble", ["loss", "no datagrams"])
@wired(servers=10, seeds=range(3))
async def test_a_device_whose_streams_are_refused_recovers_with_its_datagrams(wire, trouble):
    async def answers():
        return sum(map(bool, await asyncio.gather(*(link.ask(request(wire.random, 2500, 100), 5) for link in links))))

    links = wire.device()
    wire.loss, wire.udp, wire.resets_tcp = (0.3, True, True) if trouble == "loss" else (0, False, False)
    for _ in range(50):
        await answers()
        await asyncio.sleep(0.2)
    wire.loss, wire.udp, wire.resets_tcp, wire.generation = 0, True, True, wire.generation + 1
    for _ in range(5):
        await answers()
        await asyncio.sleep(1.1)
    assert [await answers() for _ in range(20)] == [10] * 20


@pytest.mark.parametrize(("trip_s", "grown_s"), [(0.005, 0.04), (0.005, 0.023), (0.02, 0.04), (0.02, 0.015)])
@wired(servers=10)
async def test_an_upload_fills_the_line_if_its_route_has_grown_during_a_rest(wire, trip_s, grown_s):
    links = wire.device()
    for server in wire.servers:
        server.trip_s = trip_s
    await save(wire, links, 2500)
    for server in wire.servers:
        server.trip_s += grown_s
    await asyncio.sleep(5)
    assert await save(wire, links, 1_000_000) < 1.3 * 10 * 1_000_000 / wire.bytes_s


async def assert_line_is_filled(wire, late, used):
    await save(wire, links := wire.device(), 100_000)
    for server in wire.servers[:late]:
        server.trip_s += 0.05
    waits_s = await asyncio.gather(*(ask(wire, links[number % used], 1_000_000) for number in range(10)))
    assert max(waits_s) < 1.3 * 10 * 1_000_000 / wire.bytes_s


@pytest.mark.parametrize(("late", "used"), [(1, 1), (3, 3), (7, 10), (9, 10)])
@wired(servers=10, trips_s=(0.02, 0.06), seeds=range(2))
async def test_an_upload_fills_the_line_if_only_some_routes_grow(wire, late, used):
    await assert_line_is_filled(wire, late, used)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the longer routes pass for a queue on the line")
@wired(servers=10, trips_s=(0.02, 0.06))
async def test_an_upload_fills_the_line_if_eight_of_ten_routes_grow(wire):
    await assert_line_is_filled(wire, 8, 10)


@wired(servers=10, mbit_s=0.128, trips_s=(0.1, 0.1))
async def test_the_rate_falls_as_far_as_a_very_thin_line_needs(wire):
    links = wire.device()
    await save(wire, links, 200_000)
    assert percentile(wire.waits_s[len(wire.waits_s) // 2 :], 0.9) < 0.5


@wired(mbit_s=0.5)
async def test_what_is_sent_again_after_a_broken_stream_does_not_count_against_the_server(wire):
    (link,), silences_s = wire.device(), []
    await ask(wire, link, 40_000)
    asking = asyncio.ensure_future(ask(wire, link, 600_000))
    await asyncio.sleep(0.5)
    (asked,) = link._waiting.values()
    asked.unsent = asked.last_unit  # As if the rest had been written to the stream, and lost with it.
    link._session.channel._carriers.drop_stream()
    while not asking.done():
        silences_s.append(link.silent_s())
        await asyncio.sleep(0.1)
    assert len(silences_s) > 50 and max(silences_s) < 1


@wired()
async def test_a_server_that_falls_behind_is_probed_only_as_the_budget_allows(wire):
    def take_in_turn(*arrival):
        nonlocal free_at
        free_at = max(free_at, wire.now()) + 0.02
        asyncio.get_running_loop().call_later(free_at - wire.now(), take, *arrival)

    (server,), (link,), free_at, count = wire.servers, wire.device(), 0.0, 1000
    await ask(wire, link)
    take, server.take, wire.tcp = server.take, take_in_turn, False
    await together((ask(wire, link, 100, 100) for _ in range(count)), 100)
    assert wire.sent["datagrams"] < 4 * count
