"""`rekey` never puts an outdated code in the place of a key that works."""

from argparse import Namespace

import pytest

from tenfold.cli import join
from tenfold.config.device import load_device
from tenfold.errors import RefusedError
from tests.live_grid import wait_for
from tests.operations.test_cooperative import Member, coop, publish


async def test_not_even_if_only_lagging_servers_answer(shared_grid, monkeypatch):
    member, codes, rosters = Member(shared_grid, "twice robbed"), [], []
    for _ in range(2):
        codes.append(coop(shared_grid, "rekey", "twice robbed").text)
        publish(shared_grid)
        wait_for(lambda: not member("rekey", codes[-1], "--no-unshare", code=None).returncode)
        rosters.append(load_device(member.home).book())

    async def lagging(invitation, known):
        return rosters[0]

    monkeypatch.setattr(join, "fetch_roster", lagging)
    keys = load_device(member.home).keys
    with pytest.raises(RefusedError):
        await join._rekey(Namespace(code=[codes[0]], home=member.home))
    assert load_device(member.home).keys == keys
