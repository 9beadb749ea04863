"""Failed saves have filled some holders' room for a file's headers, and the holders cannot fetch from each other."""

import asyncio

import pytest

from tenfold.errors import TenfoldError
from tenfold.protocol.file import accept
from tests.simulation.machines import outcome
from tests.simulation.test_staying import unfinished
from tests.simulation.world import simulated


class Forgetful(list):
    """A holder of release 0.6.0 remembers no refused version."""

    def append(self, _):
        pass


async def piled_up(world, monkeypatch, *, holders=4, room_bytes=4000):
    monkeypatch.setattr(accept, "MAX_HEADERS_BYTES", room_bytes)
    file, hand, draft, starved = await unfinished(world, holders)
    for _ in range(12 * room_bytes // 4000):
        draft = hand.sign(draft.header, b"more")
        for server in hand.holders[:holders]:
            await hand.send(draft, server)
    return file, hand, starved


def make_older(servers):
    for server in servers:
        server.server.writes._crowded_out = Forgetful()


@simulated(converges=False)
async def test_a_file_is_saved_although_failed_saves_have_piled_up_on_four_holders(world, monkeypatch):
    file, _, _ = await piled_up(world, monkeypatch)
    result = await outcome((await world.device().open(file.cap)).replace(b"!"))
    assert not isinstance(result, TenfoldError), result


@pytest.mark.parametrize(
    ("size", "holders", "older", "down"), [(3 << 20, 4, 0, 0), (1, 6, 0, 0), (1, 4, 3, 0), (1, 4, 0, 3), (1, 3, 0, 3)]
)
@simulated()
async def test_that_save_ends_the_pile(world, monkeypatch, size, holders, older, down):
    file, hand, starved = await piled_up(world, monkeypatch, holders=holders, room_bytes=16_000)
    make_older(hand.holders[:older])
    for server in hand.holders[10 - down :]:
        server.kill()
    await (file := await world.device().open(file.cap)).replace(content := world.random.randbytes(size))
    await file.append(b"!")
    await asyncio.sleep(1)
    assert await (await world.device().open(file.cap)).read() == content + b"!"
    assert len((await hand.look(hand.holders[holders - 1])).copies) == 1
    starved.release()


@simulated()
async def test_repeats_that_never_make_seven_leave_repair_its_room(world, monkeypatch):
    file, hand, starved = await piled_up(world, monkeypatch, room_bytes=16_000)
    make_older(hand.holders[:1])
    for server in hand.holders[7:]:
        server.kill()
    file = await world.device(timeout_s=2).open(file.cap)
    for _ in range(3):
        assert isinstance(await outcome(file.replace(b"!")), TenfoldError)
    sizes = [len(header.raw) for header in (await hand.look(hand.holders[1])).headers()]
    assert sum(sizes) > 12_000 and sum(sizes[:-1]) <= 13_000  # A holder looks at the pile before it adds to it.
    starved.release()
    world.calm()
    await asyncio.sleep(120)
    await file.replace(b"again")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an append needs its base, which only four holders have")
@simulated(converges=False)
async def test_an_append_is_saved_although_failed_saves_have_piled_up_on_four_holders(world, monkeypatch):
    file, _, _ = await piled_up(world, monkeypatch)
    result = await outcome((await world.device().open(file.cap)).append(b"!"))
    assert not isinstance(result, TenfoldError), result
