"""Calls to a closed server: through every pair of routers, and past introducers that are dead or lie."""

import asyncio

import pytest

from tenfold.format.crypto import Signer
from tenfold.net import introductions, names, packets, tcp
from tenfold.net.hello import new_session
from tenfold.net.introductions import KEEP_S, Secret
from tests.net.routers import KINDS, LEG_S, MEMORY_S, PORT, Machine, routed
from tests.net.wire import request

BYSTANDER = "198.18.9.9", 53
LARGE = 300_000


def relayed_bytes(internet, introducers):
    return sum(internet.sent[one.ip] for one in introducers)


@pytest.mark.parametrize("home", KINDS)
@pytest.mark.parametrize("kind", KINDS[1:])
@routed()
async def test_every_pair_of_routers_connects_and_by_the_shortest_way_that_it_has(internet, kind, home):
    server, introducers = await internet.closed_server(kind)
    ask = Machine(internet, home).link(server)
    punches_streams = "symmetric" not in (kind, home)
    punches = punches_streams or not {"public", "cone"}.isdisjoint((kind, home))
    assert await ask() == pytest.approx((3 if punches and home != "symmetric" else 4) * LEG_S, abs=0.005)
    await asyncio.sleep(0.2)
    before = relayed_bytes(internet, introducers)
    assert await ask(9000, 9000) == pytest.approx((2 if punches else 4) * LEG_S, abs=0.005)
    assert (relayed_bytes(internet, introducers) == before) == punches
    assert await ask(LARGE, LARGE) < 5
    assert (relayed_bytes(internet, introducers) < LARGE) == punches_streams
    assert len(server.served) == 3


def deaf_relay(introducer):
    def accept(member, is_revoked, onward, stream, joined):
        stream.on_packet = tcp.ignore
        stream.send(joined)

    introducer.relay.open = accept


FAULTS = {
    "dead": lambda one: setattr(one, "is_up", False),
    "restarted": lambda one: one.serve(),
    "passes nothing on": lambda one: setattr(one, "passes", lambda data: data[0] == packets.KEPT),
    "passes only introductions": lambda one: setattr(one, "passes", lambda data: data[0] >= packets.CALLER),
    "passes no pieces": lambda one: setattr(one, "passes", lambda data: data[0] != packets.PIECE),
    "lets streams die": deaf_relay,
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("kind", ["restricted", "symmetric"])
@routed(seeds=range(3))
async def test_a_dead_or_lying_introducer_costs_only_time(internet, kind, fault):
    server, introducers = await internet.closed_server(kind)
    FAULTS[fault](introducers[0])
    for length in 100, 9000, LARGE:
        assert await Machine(internet, "restricted").link(server)(length, length) < (8 if length == LARGE else 1.5)
    assert len(server.served) == 3


@pytest.mark.parametrize("event", ["rest", "caller's router", "server's router", "introducers", "server"])
@pytest.mark.parametrize("kind", ["restricted", "symmetric"])
@routed(seeds=range(2))
async def test_a_session_goes_on_when_something_on_its_way_forgets_it(internet, kind, event):
    server, introducers = await internet.closed_server(kind)
    ask = (device := Machine(internet, "restricted")).link(server)
    await ask()
    await asyncio.sleep(KEEP_S - 2)
    for forget in {
        "caller's router": [device.forget],
        "server's router": [server.forget],
        "introducers": [one.serve for one in introducers],
        "server": [server.serve],
    }.get(event, ()):
        forget()
    await asyncio.sleep(MEMORY_S - 10 if event == "rest" else 3)
    assert await ask() < (0.1 if event == "rest" else 1)
    await asyncio.sleep(0.2)
    assert await ask() < (2.5 if kind == "restricted" else 4.5) * LEG_S


@pytest.mark.parametrize("kind", ["restricted", "symmetric"])
@routed(seeds=range(3), loss=0.05)
async def test_lost_packets_cost_no_request(internet, kind):
    server, _ = await internet.closed_server(kind)
    for _ in range(15):
        ask = Machine(internet, "restricted").link(server)
        for length in 3000, 100, 20_000:
            await ask(length, length)
    assert len(server.served) == len(set(server.served)) == 45


def forged_call(internet, server):
    """A member's opening, and early requests for long replies."""
    opening, keys = new_session(Machine(internet, "public").identity, server.entry)
    bodies = [request(internet.random, 30, length) for length in (100, 500, 1200, 30_000) * 5]
    return opening, [keys.pieces(0, 0, number, 1, body) for number, body in enumerate(bodies, 1)]


@routed()
async def test_a_forged_source_gets_at_most_three_times_the_bytes_and_the_introducer_adds_none(internet):
    server, (introducer, _) = await internet.closed_server("restricted")
    opening, pieces = forged_call(internet, server)
    guess = bytes([packets.PROOF]) + opening[packets.SESSION_ID] + bytes(8)
    for data in introductions.introduce(opening, server.entry.key), guess, *pieces:
        internet.carry(BYSTANDER, (introducer.ip, PORT), data)
        await asyncio.sleep(0.2)
        assert internet.sent[introducer.ip] <= internet.received[introducer.ip]
        assert 0 < internet.received[BYSTANDER[0]] <= 3 * internet.sent[BYSTANDER[0]]
    assert len(server.served) == len(pieces)


@routed()
async def test_an_introducer_that_names_a_bystander_gains_no_more_than_a_forger(internet):
    server, (liar, _) = await internet.closed_server("restricted")
    opening, pieces = forged_call(internet, server)
    secret = Secret.of(liar.identity.signer, server.entry.key, liar.entry.key)
    false = names.numeric("{}:{}".format(*BYSTANDER))
    spent = [introductions.caller(secret, introductions.introduce(opening, server.entry.key), false), *pieces]
    for data in spent:
        liar.transmit(PORT, (server.ip, PORT), data)
    await asyncio.sleep(1)
    assert len(server.served) == len(pieces) and 0 < internet.received[BYSTANDER[0]] <= 2 * sum(map(len, spent))


@routed()
async def test_a_punch_from_a_forged_address_draws_no_requests_there(internet):
    server, _ = await internet.closed_server("symmetric")
    ask = (device := Machine(internet, "public")).link(server)

    def divert(data):
        if data[0] == packets.PUNCH:
            internet.carry(BYSTANDER, (device.ip, *device.readers), data)
        return data[0] != packets.PUNCH

    server.passes = divert
    for _ in range(5):
        await ask(20_000)
    assert 0 < internet.received[BYSTANDER[0]] <= internet.sent[BYSTANDER[0]]


@routed()
async def test_nobody_else_can_lead_a_flow_away(internet):
    server, introducers = await internet.closed_server("symmetric")
    recorded = []
    server.passes = lambda data: recorded.append(data) or True
    await asyncio.sleep(KEEP_S + 1)
    for introducer in introducers:
        forged = introductions.keep(
            Secret.of(Signer(bytes(32)), server.entry.key, bytes(32)), server.entry.key, 1 << 63
        )
        for data in *recorded, forged:
            internet.carry(BYSTANDER, (introducer.ip, PORT), data)
    assert len(recorded) == 2 and await Machine(internet, "restricted").link(server)() < 0.1
    assert not internet.received[BYSTANDER[0]]


@routed()
async def test_any_bytes_leave_an_introducer_and_its_closed_server_at_work(internet):
    server, introducers = await internet.closed_server("symmetric")
    rng, secret = internet.random, Secret.of(server.identity.signer, server.entry.key, introducers[0].entry.key)
    for kind in range(packets.PUNCH, packets.CALLED_BACK + 1):
        for length in 0, 1, 8, 9, 17, 18, 26, 40, 56, 100, 1300:
            for start in b"", server.entry.key, bytes(8) + server.entry.key:
                body = (start + rng.randbytes(length))[:length]
                internet.carry(BYSTANDER, (introducers[0].ip, PORT), bytes([kind]) + body)
                introducers[0].transmit(PORT, names.numeric(server.entry.outside).address, secret.seal(kind, body))
    await asyncio.sleep(1)
    introducers[1].is_up = False
    await Machine(internet, "restricted").link(server)(LARGE)


@pytest.mark.parametrize(("length", "callers"), [(LARGE, 2), (5000, 12)])
@routed()
async def test_introducers_keep_to_their_volunteers_bandwidth(internet, length, callers):
    server, introducers = await internet.closed_server("symmetric")
    for introducer in introducers:
        introducer.uplink.limit(50_000)
        introducer.serve()
    await asyncio.sleep(KEEP_S + 1)

    async def call_often(ask):
        while internet.now() < began_at + 30:
            await ask(length)

    began_at = internet.now()
    await asyncio.gather(*(call_often(Machine(internet, "restricted").link(server)) for _ in range(callers)))
    assert 25_000 < max(internet.sent[one.ip] for one in introducers) / (internet.now() - began_at) < 55_000


@routed()
async def test_keeping_two_flows_open_takes_under_45_megabytes_a_month(internet):
    server, _ = await internet.closed_server("restricted")
    datagrams = []
    server.passes = lambda data: datagrams.append(data) or True
    await asyncio.sleep(3600)
    hourly_bytes = internet.sent[server.ip] + internet.received[server.ip] + 2 * 28 * len(datagrams)
    assert 30e6 < hourly_bytes * 24 * 31 < 45e6
