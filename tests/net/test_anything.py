"""Random requests under random faults, with few streams to go round."""

import asyncio
from collections import Counter
from functools import partial
from unittest import mock

from tenfold.net.channel import KEPT_S
from tests.net.test_sessions import LENGTHS, ask
from tests.net.wire import reply_to, request, wired

RECOVERY_S = 45


def change(wire, host):
    rng = wire.random
    server = rng.choice(wire.servers)
    match rng.randrange(9):
        case 0:
            wire.udp = not wire.udp
        case 1:
            wire.tcp = not wire.tcp
        case 2:
            server.up = not server.up
        case 3:
            server.restart()
        case 4:
            wire.loss = rng.choice((0, 0.02, 0.3))
        case 5:
            host.address, wire.generation = f"10.1.0.{rng.randrange(256)}", wire.generation + 1
        case 6:
            wire.sockets, wire.reports_errors = wire.sockets + 1, rng.random() < 0.5
        case 7:
            server.work_s = rng.choice((0.005, 0.5, 5))
        case 8:
            most_bytes = rng.choice((1000, 2000))
            wire.meddle = lambda data, deliver: len(data) < most_bytes and deliver(data)


@wired(servers=5, seeds=range(12), trips_s=(0.002, 0.2), down_mbit_s=50)
async def test_every_request_ends_once_and_afterwards_all_works_and_nothing_is_held(wire):
    rng, ended = wire.random, Counter()
    with mock.patch("tenfold.net.calls.MOST_STREAMS", rng.choice((2, 512))):
        links = wire.device()
    host, bodies = links[0]._host, []

    def on_reply(body, reply):
        assert reply in (None, reply_to(body))
        ended[body] += 1

    for _ in range(40):
        if rng.random() < 0.4:
            change(wire, host)
        for link in rng.choices(links, k=rng.choice((1, 1, 6))):
            reply_length = rng.choice(LENGTHS)
            bodies.append(body := request(rng, rng.choice(LENGTHS), reply_length, rng.choice(("Look", "Mend"))))
            options = rng.choice(({}, {"reply_bytes": reply_length}, {"about": b"a file"}, {"patient": True}))
            link.send(body, partial(on_reply, body), **options)
        await asyncio.sleep(rng.choice((0, 0.01, 0.1, 1)))
    wire.udp, wire.tcp, wire.loss, wire.meddle = True, True, 0, lambda data, deliver: deliver(data)
    for server in wire.servers:
        server.up, server.work_s = True, 0.005
    await asyncio.sleep(RECOVERY_S)
    assert ended == Counter(bodies)
    for link in links:
        assert not link.backlog
        patience_s = 2 * link.known.round_trip.probe_s  # The socket may still be stuck, and the server was slow.
        assert await ask(wire, link) < 2 + patience_s
        assert await ask(wire, link, 100_000, 100_000) < 5
    await asyncio.sleep(2 * KEPT_S)
    assert not (host.calls._members or host.calls._streams or host.calls._sockets or host.calls._timer)
    assert not (host.downlink.small._inside or host.downlink.large._inside)
