"""When a server concludes that nobody can connect to it."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from tenfold.protocol.wire.status_messages import Reached
from tenfold.server.membership.port_check import FAILURES, PortCheck
from tests.net.wire import wired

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
