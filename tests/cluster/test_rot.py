"""Bits flipped on a server's disk never reach a reader, and are never signed into an edit."""

import os
import random

import pytest

import tenfold
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.wire.messages import Fetch, Records
from tests.cluster.raw import raw_member
from tests.live_grid import wait_for
from tests.refusals import flipped

CHUNK = 100
AT = CHUNK * CHUNK_BYTES


async def store_in_parts(raw):
    """Parts go straight to their final place, and not through the server's log."""
    built = raw.build(range(300))
    for share in range(10):
        for request in built.part(share, 0, 256), built.part(share, 256, 44), built.commit(share):
            reply = await raw.ask(built.cap, share, request)
        assert reply.acknowledged
    return built


async def grid_with_a_rotten_chunk(make_grid, shares):
    grid, rng = make_grid(), random.Random(len(shares))
    with raw_member(grid) as raw:
        built = await store_in_parts(raw)
        numbers = [raw.number(built.cap, share) for share in shares]
    grid.kill(*numbers)
    for share, number in zip(shares, numbers, strict=True):
        record = built.records(share, CHUNK, 1)
        paths = [path for path in grid.servers[number].dir.iterdir() if record in path.read_bytes()]
        assert paths
        for path in paths:
            path.write_bytes(path.read_bytes().replace(record, flipped(record, rng.randrange(RECORD_BYTES))))
    grid.start(*numbers)
    return grid, built


async def test_three_good_records_of_a_chunk_are_enough_to_read_and_edit_it(make_grid):
    grid, built = await grid_with_a_rotten_chunk(make_grid, range(7))
    async with tenfold.connect(grid.home, timeout_s=60) as reader, tenfold.connect(grid.home, timeout_s=60) as writer:
        assert await (await reader.open(built.cap)).read() == built.plaintext
        await (await writer.open(built.cap)).write(AT + 5, b"edit")
        assert await (await reader.open(built.cap)).read() == (
            built.plaintext[: AT + 5] + b"edit" + built.plaintext[AT + 9 :]
        )


async def test_with_two_good_records_only_that_chunk_is_lost_and_writing_it_anew_mends_it(make_grid):
    grid, built = await grid_with_a_rotten_chunk(make_grid, range(8))
    async with tenfold.connect(grid.home, timeout_s=60) as client:
        file = await client.open(built.cap)
        await file.write(0, built.plaintext[:10])
        stat = await file.stat()
        with raw_member(grid) as raw:
            for share in range(8):
                reply = await raw.ask(
                    file.cap, share, Fetch(file.cap.index, bytes.fromhex(stat.version), share, CHUNK, 1)
                )
                assert not isinstance(reply, Records)
        async with tenfold.connect(grid.home, timeout_s=1) as hasty:
            same = await hasty.open(built.cap)
            for operation in same.read(AT, 10), same.write(AT + 5, b"edit"):
                with pytest.raises(tenfold.UnavailableError):
                    await operation
        assert await file.stat() == stat
        assert await file.read(0, AT) == built.plaintext[:AT]
        await file.write(AT, built.plaintext[AT : AT + CHUNK_BYTES])
    assert grid.cli("get", built.cap).stdout == built.plaintext


@pytest.mark.parametrize("command", ["put", "revive"])
async def test_the_owner_saves_a_file_with_a_lost_chunk_anew(make_grid, command):
    grid, built = await grid_with_a_rotten_chunk(make_grid, range(8))
    grid.cli(command, *(("-", built.cap) if command == "put" else (built.cap, "-")), stdin=built.plaintext)
    assert grid.cli("get", built.cap).stdout == built.plaintext


@pytest.mark.parametrize("seed", range(3))
async def test_flips_anywhere_on_three_disks_change_no_answer(make_grid, seed):
    grid, rng = make_grid(), random.Random(seed)
    contents = {}
    async with tenfold.connect(grid.home) as client:
        for size in 10, 50_000, 1_500_000:
            content = bytearray(rng.randbytes(size))
            contents[(await client.create(content)).cap] = content
    rotten = rng.sample(range(10), 3)
    grid.kill(*rotten)
    for number in rotten:
        for path in sorted(grid.servers[number].dir.iterdir()):
            data = path.read_bytes()
            used = len(data.rstrip(b"\0"))
            for _ in range(rng.choice([0, 1, 20]) if used else 0):
                data = flipped(data, rng.randrange(used), rng.randrange(8))
            path.write_bytes(data)
    grid.start(*rotten)
    for _ in range(10):
        async with tenfold.connect(grid.home) as client:
            for cap, content in contents.items():
                file, offset = await client.open(cap), rng.randrange(len(content))
                await file.write(offset, b"!")
                content[offset] = ord("!")
                assert (await file.read() == content) is True


@pytest.mark.parametrize("rate", [0.003, 0.03])
async def test_sectors_lost_anywhere_on_all_ten_disks_cost_no_file(make_grid, rate):
    grid, rng = make_grid(), random.Random(0)
    async with tenfold.connect(grid.home) as client:
        sizes = 8_000_000, *(rng.randrange(1, 20_000) for _ in range(20))
        contents = {(await client.create(content)).cap: content for content in map(rng.randbytes, sizes)}
    large = next(iter(contents))
    wait_for(lambda: len(grid.holders(large)) == 10)
    grid.kill(*range(10))
    for path in (path for server in grid.servers for path in sorted(server.dir.iterdir())):
        with path.open("r+b") as file:
            for at in range(0, path.stat().st_size - 4095, 4096):
                if rng.random() < rate:
                    os.pwrite(file.fileno(), bytes(4096), at)
    grid.start(*range(10))
    for _ in "before repair", "after":
        for cached in grid.home.glob("device.db*"):
            cached.unlink()
        for cap, content in contents.items():
            async with tenfold.connect(grid.home, timeout_s=60) as client:
                assert (await (await client.open(cap.read_cap())).read() == content) is True
        grid.cli("repair", large)
    assert len(grid.holders(large)) == 10
