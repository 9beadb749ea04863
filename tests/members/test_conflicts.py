"""Twins on a running grid: two copies of a device each reach some holders, and die."""

import asyncio
import json
import os
from types import SimpleNamespace

import pytest

from tenfold.errors import DeletedError
from tenfold.format import chunks, tree
from tenfold.format.caps import ReadCap, WriteCap
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Look
from tests.cluster.raw import Built, raw_member
from tests.live_grid import wait_for
from tests.simulation.by_hand import Draft


def with_content(raw, base, content, **fields):
    count, key = chunks.chunk_count(len(content)), base.cap.read_cap().read_key
    coded, leaves = chunks.code(key, 0, content.ljust(count * CHUNK_BYTES, b"\0"), os.urandom(count * SALT_BYTES))
    root = tree.fold(tree.cover_hashes(0, leaves), count)
    header = raw.build([], base, size=len(content), root=root, editors={os.urandom(8): 1}, **fields).header
    return SimpleNamespace(header=header, plaintext=content, write=Draft(header, coded).write)


@pytest.fixture
def split(shared_grid):
    """`split(count)` gives the lower twin to so many holders, and the higher to the rest."""

    async def plant(count, base, contents, tries=5):
        with raw_member(shared_grid) as raw:
            base = base or await raw.store(raw.build([0]))
            fields = {"sequence": base.header.sequence + 1, "saved": base.header.version, "parent": base.header.id}
            pair = [with_content(raw, base, content, **fields) for content in contents]
            lower, higher = sorted(pair, key=lambda built: built.header.id)
            sides = [lower] * count + [higher] * (10 - count)
            # Repair spreads a twin within a second, so the links are opened before any write is sent.
            await asyncio.gather(*(raw.ask(base.cap, share, Look(0, base.cap.index)) for share in range(10)))
            writes = (raw.ask(base.cap, share, one.write(share)) for share, one in enumerate(sides))
            taken = [getattr(reply, "acknowledged", False) for reply in await asyncio.gather(*writes)]
            if sum(taken[:count]) > 3 and (count < 7 or sum(taken[:count]) >= 7):
                return SimpleNamespace(cap=base.cap, lower=lower, higher=higher)
            # After a stall, repair has spread the higher twin first. That is no split, so the next is made on it.
            assert tries, f"repair keeps overtaking the lower twin: {taken}"
            await asyncio.gather(*(raw.ask(base.cap, share, higher.write(share)) for share in range(10)))
        return await plant(count, Built(base.cap, higher.header, b"", [], None, []), contents, tries - 1)

    return lambda count, base=None, contents=(b"one", b"two"): asyncio.run(plant(count, base, contents))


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


def empty_at(cli, grid, place):
    cli("put", "-", place)
    file = grid.open(place)
    return Built(file.cap, Header.parse(file.stat().header), b"", [], None, [])


def test_conflicts_outlast_unsharing_under_new_caps(cli, grid, root, split):
    place = f"{root.cap()}/ledger"
    twins = split(5, empty_at(cli, grid, place))
    cli("append", place, "-", stdin=b"next")
    [old] = cli("conflicts", place).text.split()
    cli("unshare", place)
    [new] = cli("conflicts", place).text.split()
    assert grid.open(new).read() == twins.lower.plaintext
    with pytest.raises(DeletedError):
        grid.open(old).read()


def test_conflicts_outlast_a_save_by_renaming(cli, grid, root, split):
    place = f"{root.cap()}/ledger"
    twins = split(5, empty_at(cli, grid, place))
    cli("put", "-", f"{place}.new", stdin=b"new")
    cli("mv", "-f", f"{place}.new", place)
    assert [grid.open(cap).read() for cap in cli("conflicts", place).text.split()] == [twins.lower.plaintext]


@pytest.mark.parametrize(
    "steps",
    [
        "twins unshare",
        "twins rename unshare",
        "twins rename rename",
        "rename twins rename",
        "rename twins append rename rename",
    ],
)
def test_a_twin_outlasts_whatever_gives_its_file_another_key(cli, grid, root, split, steps):
    place = f"{root.cap()}/ledger"
    cli("put", "-", place)
    for step in steps.split():
        if step == "twins":
            file = grid.open((root / "ledger").entry().cap)
            twins = split(5, Built(file.cap, Header.parse(file.stat().header), b"", [], None, []))
        elif step == "rename":
            cli("put", "-", f"{place}.new")
            cli("mv", "-f", f"{place}.new", place)
        else:
            cli(step, place, *["-"] * (step == "append"), stdin=b"next")
    assert [grid.open(cap).read() for cap in cli("conflicts", place).text.split()] == [twins.lower.plaintext]


def test_a_directorys_conflict_can_be_listed(cli, grid, split):
    listings = {}
    for name in "ab":
        folder = grid.create(directory=True).cap
        cli("put", "-", f"{folder}/{name}", stdin=b"content")
        listings[grid.open(ReadCap(folder.read_cap().body)).read()] = name
    cap = grid.create(directory=True).cap
    base = Built(WriteCap(cap.body), Header.parse(grid.open(cap).stat().header), b"", [], None, [])
    twins = split(5, base, listings)
    cli("mkdir", f"{cap}/c")
    [kept] = cli("conflicts", cap).text.split()
    assert cli("get", f"{kept}/{listings[twins.lower.plaintext]}").stdout == b"content"
