"""What real servers' records make of a save whose writer died while a rival had claimed."""

import os

import pytest

from tenfold.format.statements import Claim
from tenfold.protocol.wire.messages import Propose, Write
from tests.cluster.raw import raw_member
from tests.cluster.test_quorums import read_as_a_new_device
from tests.live_grid import wait_for


@pytest.mark.parametrize("in_time", [3, 4])
async def test_a_read_goes_by_how_many_had_it_in_time_also_after_all_have_restarted(make_grid, in_time):
    grid = make_grid()
    with raw_member(grid) as raw:
        base = await raw.store(raw.build([0]))
        unfinished = raw.build([1], base, saved=base.header.version)
        cap, claim = base.cap, Claim.sign(base.cap.signer, 1000, os.urandom(8))
        for share in range(in_time, 10):
            assert (await raw.ask(cap, share, Propose(0, claim.raw, 0))).granted
        for share in range(10):
            assert (await raw.ask(cap, share, unfinished.write(share))).acknowledged == (share < in_time)
    expected = (unfinished if in_time == 4 else base).plaintext
    assert await read_as_a_new_device(grid, cap.read_cap()) == expected
    grid.kill(*range(10))
    grid.start(*range(10))
    assert await read_as_a_new_device(grid, cap.read_cap()) == expected


async def test_a_read_cap_needs_no_save_after_two_failed_saves_and_a_new_disk(make_grid):
    grid = make_grid()
    with raw_member(grid) as raw:
        await raw.announce(base := await raw.store(raw.build([0])))
        first = await raw.store(raw.build([0], base, saved=base.header.version), range(3))
        second = raw.build([0], first, saved=base.header.version)
        cap, claim = base.cap, Claim.sign(base.cap.signer, 1000, os.urandom(8))
        for share in range(10):
            assert (await raw.ask(cap, share, Propose(0, claim.raw, 0))).granted
        for share in range(10):
            await raw.ask(cap, share, Write(0, second.header.raw, None, share, [(0, second.records(share))], [], b""))
        emptied = raw.number(cap, 9)
    grid.kill(emptied)
    grid.wipe(emptied)
    grid.start(emptied)
    wait_for(
        lambda: (
            grid.cli("get", str(cap.read_cap()), code=None).stdout
            in (base.plaintext, first.plaintext, second.plaintext)
        )
    )
