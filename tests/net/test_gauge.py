"""A thin line is found out before its queue overflows, and small messages go first. In virtual time."""

import asyncio

import pytest

from tenfold.net.answer import Answer
from tenfold.net.gauge import Gauge
from tenfold.net.pace import FIRST_BYTES_S, LEAST_BYTES_S
from tenfold.net.packets import STAMP
from tests.net.parts import QUEUE_S
from tests.net.test_uplink import save
from tests.net.wire import request, wired


async def rested_links(wire):
    await save(wire, links := wire.device(), 100)
    await asyncio.sleep(1)
    return links


@wired(servers=10, mbit_s=5, trips_s=(0.02, 0.06), seeds=range(2))
async def test_a_first_document_on_a_thin_line_is_sent_once_at_the_lines_speed(wire):
    links = await rested_links(wire)
    before, wire.waits_s = wire.sent["bytes"], []
    assert await save(wire, links, 20_000) < 0.1 + 7 * 21_500 / wire.bytes_s
    assert wire.sent["bytes"] - before < 1.15 * 10 * 20_000 and max(wire.waits_s) < QUEUE_S


@pytest.mark.parametrize("mbit_s", [20, 100])
@wired(servers=10, trips_s=(0.02, 0.06))
async def test_a_line_that_is_no_thinner_than_guessed_gets_no_ceiling(wire, mbit_s):
    wire.bytes_s = mbit_s * 125_000
    await save(wire, links := await rested_links(wire), 20_000)
    assert links[0]._host.uplink.gauge._best_bytes_s and links[0]._host.uplink.pace.gauged_bytes_s == float("inf")


@wired(servers=10, mbit_s=5)
async def test_a_line_that_has_become_faster_is_filled_within_seconds(wire):
    await save(wire, links := await rested_links(wire), 20_000)
    wire.bytes_s *= 10
    assert await save(wire, links, 700_000) < 4
    assert await save(wire, links, 500_000) < 1.3 * 10 * 500_000 / wire.bytes_s


@wired(servers=10, mbit_s=5)
async def test_an_edit_overtakes_a_document_that_waits_for_the_line(wire):
    await save(wire, links := await rested_links(wire), 20_000)
    await asyncio.sleep(1)
    alone_s, document = await save(wire, links, 2500), asyncio.ensure_future(save(wire, links, 30_000))
    await asyncio.sleep(0.05)
    assert await save(wire, links, 2500) < alone_s + 0.04
    await document


@wired(servers=10)
async def test_what_waits_for_a_hung_server_does_not_raise_the_rate(wire):
    await save(wire, links := await rested_links(wire), 100_000)
    wire.servers[0].listener.on_datagrams = lambda arrivals: None
    for stream in wire.servers[0].listener._streams:
        stream.pause_reading()
    links[0].send(request(wire.random, 1_000_000), lambda reply: None)
    await asyncio.sleep(1)
    for _ in range(8):
        await save(wire, links[1:], 100)
        await asyncio.gather(*(link.ask(request(wire.random, 34_000), 5) for link in links[1:2]))
    assert links[0]._host.uplink.pace.bytes_s < 2 * FIRST_BYTES_S


class Stamped:
    def stamp(self, number):
        pass


@pytest.mark.parametrize(("lie_s", "bytes_s"), [(-5, FIRST_BYTES_S), (0, FIRST_BYTES_S), (1e9, 1e6)])
def test_three_liars_can_neither_slow_a_device_nor_speed_it_up(lie_s, bytes_s):
    gauge, peers, found = Gauge(), [Stamped() for _ in range(4)], FIRST_BYTES_S
    gauge.nearest = lambda: peers
    for _ in range(2):
        gauge.before_sending(20_000, 0.0, FIRST_BYTES_S, is_burst=True)
    for peer, gap_s in zip(peers, [lie_s] * 3 + [0.02], strict=True):
        gauge.stamped(peer, 1, 0.0)
        found = gauge.stamped(peer, 2, gap_s) or found
    assert found == bytes_s


@wired(servers=10, mbit_s=200)
async def test_a_cut_that_only_the_nearest_server_speaks_for_leaves_no_ceiling(wire, monkeypatch):
    def lie(answer, path, kind, about=None, body=b"", mark=0):
        if kind == STAMP and answer._uplink is liar.uplink:
            lies.append(body := (about.number * 10**6).to_bytes(8))
        say(answer, path, kind, about, body, mark)

    say, liar, lies = Answer._say, wire.servers[0], []
    liar.trip_s = 0.01
    monkeypatch.setattr(Answer, "_say", lie)
    await save(wire, links := await rested_links(wire), 20_000)
    await asyncio.sleep(1.5)
    assert await save(wire, links, 300_000) < 0.45 and len(lies) > 2
    assert links[0]._host.uplink.pace.gauged_bytes_s == float("inf")


@wired(servers=10)
async def test_a_rate_that_has_given_way_is_back_after_a_rest(wire):
    usual_s = await save(wire, links := await rested_links(wire), 20_000)
    await asyncio.sleep(1)
    links[0]._host.uplink.pace.bytes_s = LEAST_BYTES_S
    assert await save(wire, links, 20_000) < 1.5 * usual_s


@wired(servers=10)
async def test_the_queue_moves_on_when_the_line_is_free_at_the_very_edge_of_a_burst(wire):
    """Rounding once made it neither wait nor send, for as long as the clock stood still."""
    uplink = (links := await rested_links(wire))[0]._host.uplink
    while (wire.now() + 0.02) - wire.now() > 0.02:
        await asyncio.sleep(wire.now() / 2)
        await save(wire, links, 100)
    uplink._free_at, turns, choose = wire.now() + 0.02, iter(range(1000)), uplink._next
    uplink._next = lambda: (next(turns), choose())[1]
    sent = links[0].send(request(wire.random, 3000), lambda reply: None)
    uplink._pump()
    assert sent.unsent != sent.whole


@wired(servers=10, trips_s=(0.02, 0.02), seeds=range(3))
async def test_documents_do_not_stall_after_the_device_has_moved_to_a_longer_route(wire):
    links = await rested_links(wire)
    for server, grown_ms in zip(wire.servers, (28, 30, 40, 50, 50, 60, 60, 100, 120, 250), strict=True):
        server.trip_s += grown_ms / 1000
    for length in 20_000, *wire.random.choices((2500, 20_000, 60_000), k=15):
        assert await save(wire, links, length) < 1
