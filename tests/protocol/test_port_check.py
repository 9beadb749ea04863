"""When a server concludes that nobody can connect to it."""

import asyncio
import random
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from tenfold.format.refusal import Reason
from tenfold.net import names
from tenfold.net.knock import Ports
from tenfold.protocol.wire.status_messages import Reach, Reached
from tenfold.server import status
from tenfold.server.membership.port_check import FAILURES, PortCheck
from tests.net.wire import wired
from tests.simulation.world import simulated

KEYS = [bytes([number]) for number in range(11)]
CLOSED, OPEN, THREE_LIARS = dict.fromkeys(KEYS, False), dict.fromkeys(KEYS, True), dict.fromkeys(KEYS[1:4], False)


class Peers:
    key, book = KEYS[0], SimpleNamespace(roster=SimpleNamespace(by_key=KEYS, ends={}))

    def __init__(self):
        self.host, self.says, self.tries = SimpleNamespace(random=random.Random(0)), CLOSED, 0
        self.port = PortCheck(self, str, False, lambda: None)

    async def ask_all(self, keys, request, kind, timeout_s):
        self.tries += len(keys)
        return {key: Reached("", True, self.says[key]) for key in keys if key in self.says}


@pytest.mark.parametrize(
    ("rounds", "verdicts"),
    [
        ([CLOSED, CLOSED, CLOSED, {}, OPEN], [False, False, True, True, False]),
        ([CLOSED, CLOSED, OPEN, CLOSED, CLOSED], [False] * 5),
        ([THREE_LIARS] * 5, [False] * 5),
        ([CLOSED | {KEYS[5]: True}] * 5, [False] * 5),
    ],
)
async def test_it_takes_more_than_three_peers_failing_three_times_running(rounds, verdicts):
    """That is for handing slots over. Three peers are enough for taking introducers, if no others answer."""
    peers = Peers()
    for number, (peers.says, verdict) in enumerate(zip(rounds, verdicts, strict=True), 1):
        await peers.port.check()
        assert (peers.port.failures >= FAILURES) == verdict
        if len(set(peers.says.values())) <= 1:  # The next test has peers that disagree.
            assert peers.port.is_closed == (verdict or (peers.says is THREE_LIARS and number >= FAILURES))


@pytest.mark.parametrize("through", [1, 2, 3, 4])
async def test_three_peers_that_say_they_get_through_cannot_keep_it_from_its_introducers(through):
    """They may be liars, or live in its house."""
    peers, verdicts = Peers(), []
    peers.says = CLOSED | dict.fromkeys(KEYS[-through:], True)
    for _ in range(200):
        await peers.port.check()
        verdicts.append(peers.port.is_closed)
        assert not peers.port.failures
    assert set(verdicts[20:]) == {through <= 3}


@wired()
async def test_a_new_server_knows_at_once_and_one_that_stays_closed_seldom_asks_again(wire):
    running = asyncio.create_task((peers := Peers()).port.run(is_hasty=True))
    await asyncio.sleep(3)
    assert peers.port.is_closed
    await asyncio.sleep(86_400)
    assert peers.tries < 140
    peers.says = OPEN
    await asyncio.sleep(901)
    assert not peers.port.is_closed
    running.cancel()


async def test_a_server_that_is_too_busy_to_answer_knocks_does_not_take_itself_for_closed():
    class Busy(Peers):
        async def ask_all(self, *arguments):
            time.sleep(0.25)
            return await super().ask_all(*arguments)

    peers = Busy()
    for _ in range(FAILURES):
        await peers.port.check()
    assert not (peers.port.is_closed or peers.port.failures)


@simulated()
async def test_a_peer_that_fell_behind_as_it_knocked_gives_no_verdict(world):
    asker, peer = world.servers[:2]

    async def knock(*_):
        await asyncio.sleep(2)
        return Ports(udp=False, tcp=False)

    def verdict():
        return asker.run(asker.server.peers.ask(peer.key, Reach(), 10))

    with mock.patch.object(status, "knock", knock), mock.patch.object(names, "is_unanswered", return_value=False):
        assert isinstance(await verdict(), Reached)
        asking = asyncio.ensure_future(verdict())
        await asyncio.sleep(0.5)
        peer.pause()
        await asyncio.sleep(2)
        peer.resume()
        assert (await asking).reason == Reason.BUSY


async def test_a_server_that_accepts_every_try_and_answers_too_late_is_closed_only_if_that_lasts():
    peers = Peers()
    peers.port.accepted = lambda: peers.tries
    for has_lasted in False, True:
        for _ in range(2 * FAILURES):
            await peers.port.check()
        assert peers.port.is_closed == has_lasted
