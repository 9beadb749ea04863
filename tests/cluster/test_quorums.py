"""Seven servers save, four read, and fewer give an error, never a wrong answer."""

import contextlib
import itertools
import random

import pytest

import tenfold
from tests.cluster.raw import raw_member

DATA = random.Random(1).randbytes(1_500_000)
SHORT_S = 1.0
"""The patience of operations that are meant to fail."""


async def read_as_a_new_device(grid, cap, **options):
    """A device that remembers nothing, so that only the servers' answers keep it from old data."""
    grid.forget()
    async with tenfold.connect(grid.home, **options) as client:
        return await (await client.open(cap)).read()


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_saves_succeed_without_three_servers_and_not_without_four(make_grid, fault):
    grid = make_grid()
    async with tenfold.connect(grid.home) as client:
        file = await client.create(DATA)
        await client.create(b"all ten connections are up")
        getattr(grid, fault)(1, 4, 8)
        await file.write(5, b"small")
        await file.append(DATA)
        expected = DATA[:5] + b"small" + DATA[10:] + DATA
        assert await (await client.create(DATA)).read() == DATA
    async with tenfold.connect(grid.home) as cold:
        await (await cold.open(file.cap)).write(0, b"cold")
    expected = b"cold" + expected[4:]
    assert await read_as_a_new_device(grid, file.cap) == expected

    async with tenfold.connect(grid.home, timeout_s=SHORT_S) as client:
        warm = await client.create(b"warm")
        getattr(grid, fault)(6)
        with pytest.raises((tenfold.UnavailableError, tenfold.OutcomeUnknownError)):
            await warm.append(b"!")
        with pytest.raises(tenfold.UnavailableError):
            await (await client.open(file.cap)).write(0, b"never")
    assert await read_as_a_new_device(grid, file.cap) == expected
    with contextlib.suppress(tenfold.UnavailableError):  # If the append was sent, six holders cannot decide it.
        assert await read_as_a_new_device(grid, warm.cap, timeout_s=SHORT_S) == b"warm"
    (grid.start if fault == "kill" else grid.resume)(6)
    assert await read_as_a_new_device(grid, warm.cap, timeout_s=60) in (b"warm", b"warm!")


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_four_servers_serve_reads_and_three_do_not(make_grid, fault):
    grid = make_grid()
    with raw_member(grid) as raw:
        saved = await raw.store(raw.build(range(20)))
        await raw.announce(saved, range(10))
    getattr(grid, fault)(0, 1, 2, 5, 7, 9)
    assert await read_as_a_new_device(grid, saved.cap) == saved.plaintext
    getattr(grid, fault)(3)
    with pytest.raises(tenfold.UnavailableError):
        await read_as_a_new_device(grid, saved.cap, timeout_s=SHORT_S)


async def test_any_four_servers_give_the_saved_version_or_say_unavailable(make_grid):
    """All 210 fours. Each has its own file, whose newest version reached only the servers numbered 3 to 9."""
    grid = make_grid()
    with raw_member(grid) as raw:
        for four in itertools.combinations(range(10), 4):
            old = await raw.store(raw.build(range(2)))
            new = raw.build([1], old, saved=old.header.version)
            seven = [share for share in range(10) if raw.number(old.cap, share) >= 3]
            await raw.announce(await raw.store(new, seven), seven)
            enough = sum(number >= 3 for number in four) >= 3
            async with tenfold.connect(grid.home, timeout_s=60 if enough else 0.01) as client:
                for number, key in enumerate(raw.links):
                    if number not in four:
                        client.peers.link(key).close()
                try:
                    assert await (await client.open(old.cap)).read() == new.plaintext
                except tenfold.UnavailableError:
                    assert not enough
