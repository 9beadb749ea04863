"""Twins on a running grid: two copies of a device each reach some holders, and die."""

import asyncio
import json
import os
from types import SimpleNamespace

import pytest

from tenfold.errors import DeletedError
from tenfold.format.statements import Header
from tests.cluster.raw import Built, raw_member
from tests.live_grid import wait_for


@pytest.fixture
def split(shared_grid):
    """`split(count)` gives the lower twin to so many holders, and the higher to the rest."""

    async def plant(count, base):
        with raw_member(shared_grid) as raw:
            base = base or await raw.store(raw.build([0, 1, 2]))
            fields = {"sequence": base.header.sequence + 1, "saved": base.header.version, "parent": base.header.id}
            pair = [raw.build([at], base, editors={os.urandom(8): 1}, **fields) for at in (0, 0)]
            lower, higher = sorted(pair, key=lambda built: built.header.id)
            sides = [lower] * count + [higher] * (10 - count)
            await asyncio.gather(*(raw.ask(base.cap, share, one.write(share)) for share, one in enumerate(sides)))
            return SimpleNamespace(cap=base.cap, lower=lower, higher=higher)

    return lambda count, base=None: asyncio.run(plant(count, base))


@pytest.mark.parametrize(("count", "winner"), [(8, "lower"), (5, "higher")])
def test_every_holder_gets_the_winner(cli, split, count, winner):
    twins = split(count)
    built = getattr(twins, winner)

    def is_healed():
        health = json.loads(cli("check", twins.cap, "--json", code=None).stdout)
        return health["shares"] == 10 and {one["version"] for one in health["servers"]} == {built.header.id.hex()}

    wait_for(is_healed)
    assert cli("get", twins.cap).stdout == built.plaintext


def test_a_twin_that_may_have_been_saved_is_listed_until_it_is_cleared(cli, fails, split):
    twins = split(5)
    cli("append", twins.cap, "-", stdin=b"next")
    got = cli("get", twins.cap)
    assert got.stdout == twins.higher.plaintext + b"next"
    assert b"tenfold conflicts" in got.stderr
    cli("append", twins.cap, "-", stdin=b"later")
    [kept] = cli("conflicts", twins.cap).text.split()
    assert cli("get", kept).stdout == twins.lower.plaintext
    assert "write cap" in fails(4, "conflicts", twins.cap.read_cap())
    cli("conflicts", twins.cap, "--clear")
    assert cli("conflicts", twins.cap).stdout == cli("get", twins.cap).stderr == b""
    assert "deleted" in cli("get", kept, code=None).stderr.decode()


def test_conflicts_are_freed_with_their_file(grid, split):
    file = grid.open(split(5).cap)
    file.append(b"next")
    [kept] = file.conflicts()
    file.delete()
    with pytest.raises(DeletedError):
        grid.open(kept).read()


def test_conflicts_outlast_unsharing_under_new_caps(cli, grid, root, split):
    place = f"{root.cap()}/ledger"
    cli("put", "-", place)
    file = grid.open(place)
    twins = split(5, Built(file.cap, Header.parse(file.stat().header), b"", [], None, []))
    cli("append", place, "-", stdin=b"next")
    [old] = cli("conflicts", place).text.split()
    cli("unshare", place)
    [new] = cli("conflicts", place).text.split()
    assert grid.open(new).read() == twins.lower.plaintext
    with pytest.raises(DeletedError):
        grid.open(old).read()
