"""Edits that queue behind a save fetch ahead from its base, and must not bring back what that save changed."""

import asyncio
import io
import random

import pytest

import tenfold


async def edit_in_bursts(home, rng, *, bursts, edits, spread, longest, turns):
    """The edits of a burst lie within `spread` bytes, and start `turns()` turns of the event loop apart."""
    plain = bytearray(rng.randbytes(4 << 20))
    async with tenfold.connect(home) as grid:
        file = await grid.create(bytes(plain))
        for _ in range(bursts):
            near, saves = rng.randrange(len(plain)), []
            for _ in range(edits):
                offset, data = min(len(plain), near + rng.randrange(spread)), rng.randbytes(rng.randint(1, longest))
                plain[offset : offset + len(data)] = data
                saves.append(asyncio.create_task(file.write(offset, data)))
                for _ in range(turns()):
                    await asyncio.sleep(0)
            await asyncio.gather(*saves)
        assert await file.read() == plain


@pytest.mark.parametrize("seed", range(4))
async def test_queued_edits_near_one_another_agree_with_a_plain_file(shared_grid, seed):
    rng = random.Random(seed)
    await edit_in_bursts(shared_grid.home, rng, bursts=100, edits=3, spread=6000, longest=3000, turns=lambda: 1)


@pytest.mark.parametrize("seed", range(2))
async def test_staggered_edits_whose_fetches_are_several_versions_old_agree_with_a_plain_file(shared_grid, seed):
    rng = random.Random(seed)
    await edit_in_bursts(
        shared_grid.home, rng, bursts=40, edits=12, spread=40_000, longest=6000, turns=lambda: rng.randrange(8)
    )


class Stream(io.BytesIO):
    def seekable(self):
        return False


async def _add(draft):
    await draft.write(draft.size, b"2")


@pytest.mark.parametrize(
    ("second", "expected"),
    [
        (lambda file: file.append(b"2"), b"0123"),
        (lambda file: file.append(Stream(b"2")), b"0123"),
        (lambda file: file.truncate(1), b"03"),
        (lambda file: file.replace(io.BytesIO()), b"3"),
        (lambda file: file.update(lambda old: old[::-1]), b"103"),
        (lambda file: file.edit(_add), b"0123"),
        (lambda file: file.commit(_add), b"0123"),
    ],
)
async def test_no_edit_overtakes_one_whose_data_has_to_be_read_first(client, second, expected):
    file = await client.create(b"0")
    await asyncio.gather(file.append(Stream(b"1")), second(file), file.append(b"3"))
    assert await file.read() == expected


async def test_a_deletion_waits_for_the_stream_before_it(client):
    file = await client.create(b"0")
    appended, deleted = await asyncio.gather(file.append(Stream(b"1")), file.delete())
    assert appended.sequence < deleted.sequence


async def test_a_stream_that_is_cancelled_or_fails_holds_up_nothing(client):
    file, closed = await client.create(b"0"), Stream()
    closed.close()
    calls = [asyncio.create_task(file.append(data)) for data in (Stream(b"x"), closed, b"1")]
    await asyncio.sleep(0)
    calls[0].cancel()
    await asyncio.gather(*calls, return_exceptions=True)
    assert await file.read() == b"01"
