"""When a server concludes that nobody can connect to it."""

import random
from types import SimpleNamespace

import pytest

from tenfold.protocol.wire.status_messages import Reached
from tenfold.server.membership import port_check

KEYS = [bytes([number]) for number in range(11)]
CLOSED, OPEN, THREE_LIARS = dict.fromkeys(KEYS, False), dict.fromkeys(KEYS, True), dict.fromkeys(KEYS[1:4], False)


@pytest.mark.parametrize(
    ("rounds", "verdicts"),
    [
        ([CLOSED, CLOSED, CLOSED, {}, OPEN], [False, False, True, True, False]),
        ([CLOSED, CLOSED, OPEN, CLOSED, CLOSED], [False] * 5),
        ([THREE_LIARS] * 5, [False] * 5),
        ([CLOSED | {KEYS[5]: True}] * 5, [False] * 5),
    ],
)
async def test_it_takes_more_than_three_peers_failing_three_times_running(rounds, verdicts, monkeypatch):
    seen = []

    async def ask_all(keys, request, kind, timeout_s):
        says = rounds[len(seen) - 1]
        return {key: Reached("", says[key], False) for key in keys if key in says}

    async def sleep(_):
        seen.append(local.unreachable)
        if len(seen) > len(rounds):
            raise EOFError

    book = SimpleNamespace(roster=SimpleNamespace(by_key=KEYS, ends={}))
    host = SimpleNamespace(random=random.Random(0))
    local = SimpleNamespace(key=KEYS[0], book=book, host=host, ask_all=ask_all, unreachable=False)
    monkeypatch.setattr(port_check, "asyncio", SimpleNamespace(sleep=sleep))
    with pytest.raises(EOFError):
        await port_check.watch_port(local)
    assert seen[1:] == verdicts
