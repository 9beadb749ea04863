"""A reply that waited through a stall does not make the caller slow to recover from the next fault. In virtual time."""

import asyncio

import pytest

from tenfold.peers.peers import DEFAULT_TIMEOUT_S
from tests.net.test_sessions import ask
from tests.net.wire import wired


async def stall(wire, link, for_s):
    """The caller's process stands still while a reply is on its way."""
    asking = asyncio.ensure_future(ask(wire, link, 100))
    await asyncio.sleep(0.03)
    loop = asyncio.get_running_loop()
    loop.pause(suspend=True)
    wire.scheduler.now += for_s
    loop.resume()
    await asking


@pytest.mark.parametrize("for_s", [10, 600])
@pytest.mark.parametrize("first", [True, False])
@wired()
async def test_a_lost_request_is_soon_sent_again(wire, first, for_s):
    (link,) = wire.device()
    if not first:
        await ask(wire, link)
    await stall(wire, link, for_s)
    fates = iter([False])
    wire.meddle = lambda data, deliver: next(fates, True) and deliver(data)
    assert await ask(wire, link, 100) < 2


@pytest.mark.parametrize("for_s", [10, 600])
@pytest.mark.parametrize("first", [True, False])
@pytest.mark.parametrize("new_session", [True, False])
@wired()
async def test_a_stream_is_soon_tried_when_datagrams_are_blocked(wire, new_session, first, for_s):
    (link,) = wire.device()
    if not first:
        await ask(wire, link)
    await stall(wire, link, for_s)
    if new_session:
        link.reset()
    wire.udp = False
    assert await ask(wire, link, 100) < DEFAULT_TIMEOUT_S - 2
