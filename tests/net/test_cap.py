"""A volunteer's cap holds for large messages both ways, and small ones do not wait for it. In virtual time."""

import asyncio
import math
import struct

import pytest

from tenfold.net.cap import Cap
from tests.net.test_sessions import ask
from tests.net.wire import wired

CAP_BYTES_S = 125_000
PART_BYTES = 100_000


@pytest.mark.parametrize("udp", [True, False])
@pytest.mark.parametrize("devices", [1, 8])
@pytest.mark.parametrize("sizes", [(PART_BYTES, 100), (100, PART_BYTES)], ids=["in", "out"])
@wired(mbit_s=100)
async def test_bulk_keeps_to_the_cap_and_small_requests_pass_it(wire, sizes, devices, udp):
    wire.udp = udp
    wire.servers[0].uplink.limit(CAP_BYTES_S)
    links = [wire.device()[0] for _ in range(devices)]
    alone_s = [await ask(wire, links[0]) for _ in range(3)][-1]

    async def transfer(link):
        for _ in range(80 // devices):
            await ask(wire, link, *sizes)

    began_at, waits_s = wire.now(), []
    bulk = asyncio.gather(*map(transfer, links))
    while not bulk.done():
        await asyncio.sleep(0.3)
        waits_s.append(await ask(wire, links[0]))
    await bulk
    assert 0.8 < 80 * PART_BYTES / (wire.now() - began_at) / CAP_BYTES_S < 1.02
    assert max(waits_s) < 2 * alone_s


@wired(servers=2, mbit_s=100)
async def test_one_servers_cap_does_not_slow_what_goes_to_another(wire):
    wire.servers[0].uplink.limit(CAP_BYTES_S)
    capped, free = wire.device()
    slow = asyncio.ensure_future(ask(wire, capped, 2_000_000))
    assert await ask(wire, free, 2_000_000) < 1.5
    assert await slow > 14


@pytest.mark.parametrize("told", [0.0, -1.0, math.nan, math.inf, 1e300])
def test_no_receiver_can_stop_a_sender(told):
    cap = Cap()
    cap.obey(struct.pack(">dd", told, told), 0.0)
    cap.charge(1000, 0.0)
    assert cap.free_at <= 1.1
