"""The window for small replies tells late servers from a full line. In virtual time."""

import asyncio

import pytest

from tests.net.test_sessions import ask
from tests.net.wire import wired

REPLY_BYTES = 1500


async def fetched(wire, links, length_s, at_once=100):
    """How many replies a second so many callers get."""

    async def fetch(link):
        nonlocal count
        while wire.now() < ends_at:
            await ask(wire, link, 100, REPLY_BYTES, reply_bytes=REPLY_BYTES)
            count += 1

    count, began_at, ends_at = 0, wire.now(), wire.now() + length_s
    await asyncio.gather(*(fetch(links[number % len(links)]) for number in range(at_once)))
    return count / (wire.now() - began_at)


async def behind_late_servers(wire):
    links = wire.device()
    await fetched(wire, links, 0.5, 10)
    for server in wire.servers:
        server.work_s = 0.4
    await fetched(wire, links, 15)
    return links, links[0]._downlink.small


@wired(servers=10)
async def test_late_servers_are_still_asked_for_much_at_once_after_minutes(wire):
    links, _ = await behind_late_servers(wire)
    for _ in range(6):
        await asyncio.sleep(25)
        assert await fetched(wire, links, 2) > 180  # Of 227. The least window would bring 25.


@pytest.mark.parametrize("work_s", [0.4, 0.005])
@wired(servers=10)
async def test_the_window_then_still_shrinks_for_a_line_that_gets_thinner(wire, work_s):
    links, window = await behind_late_servers(wire)
    assert window.size_bytes > 150_000
    wire.down_bytes_s = 125_000
    for server in wire.servers:
        server.work_s = work_s
    await fetched(wire, links, 15, 300)
    wire.sent.clear()
    began_at, rate = wire.now(), await fetched(wire, links, 10, 300)
    assert window.size_bytes < 80_000
    assert rate > 55 and wire.sent["bytes down"] < 1.5 * rate * (wire.now() - began_at) * REPLY_BYTES


@wired(servers=10, down_mbit_s=0.3)
async def test_a_line_too_thin_for_the_least_window_does_not_pass_for_late_servers(wire):
    links = wire.device()
    window = links[0]._downlink.small
    window.size_bytes = 16 << 10
    for _ in range(6):
        assert await fetched(wire, links, 10, 40) > 15
        assert window.size_bytes < 40_000


@wired(servers=10)
async def test_three_late_servers_set_no_delay_to_put_up_with(wire):
    links = wire.device()
    await fetched(wire, links, 0.5, 10)
    for server in wire.servers[:3]:
        server.work_s = 0.4
    await fetched(wire, links[:3], 15)
    assert links[0]._downlink.small.size_bytes < 20_000


@wired(servers=10)
async def test_a_claim_passes_the_fetches_that_wait(wire):
    links = wire.device()
    links[0]._downlink.small.size_bytes = 16 << 10
    fetching = asyncio.ensure_future(fetched(wire, links, 0.1, 1000))
    await asyncio.sleep(0.01)
    assert await ask(wire, links[0], 200, 4500, reply_bytes=4500, patient=True) < 0.15
    await fetching
