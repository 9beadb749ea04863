"""An append that takes longer to send than a turn lasts, while a colleague keeps changing the file's end."""

import asyncio
import random
from itertools import product
from unittest import mock

import pytest

from tenfold.format.statements import Header
from tests.simulation.test_stripes import at_home
from tests.simulation.world import simulated


async def beside_lines(world, file, size, uplink_mbit_s, line=b"line\n"):
    """Returns the append's result, and what was sent, as a multiple of its ten shares."""
    theirs, data = await world.device().open(file.cap), random.Random(1).randbytes(size)
    before, sent_before, lines = await theirs.read(), file.device.host.uplink.sent_bytes, 0
    file.device.set_line(20, uplink_mbit_s)
    large = file.append(data)
    while not (await asyncio.wait([large], timeout=20))[0]:
        await theirs.append(line)
        lines += 1
    content, stat = await (await world.device().open(file.cap)).read(), large.result()
    assert content[stat.offset : stat.offset + size] == data
    assert content[: stat.offset] + content[stat.offset + size :] == before + lines * line
    return stat, (file.device.host.uplink.sent_bytes - sent_before) / (3.7 * size)


@pytest.mark.parametrize(("size", "uplink_mbit_s"), [(1_500_000, 0.5), (700_000, 0.2)])
@simulated(packets=True, converges=False)
async def test_an_append_that_takes_over_a_minute_to_send_lands_between_a_colleagues_lines(world, size, uplink_mbit_s):
    file = await world.device().create(b"head\n")
    _, sendings = await beside_lines(world, file, size, uplink_mbit_s)
    assert 1 < sendings < 2.5


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the first two attempts each send a part that has to move"
)
def test_only_the_parts_whose_chunks_a_colleague_has_reached_are_sent_again():
    @simulated(packets=True, converges=False, seeds=range(3))
    async def play(world):
        file = await world.device().create(bytes(1_000_000))
        results.append(await beside_lines(world, file, 4_000_000, 1.5, b"line\n" * 4000))

    results = []
    play()
    sendings = max(sendings for _, sendings in results)
    assert all(sendings > 1 for _, sendings in results) and sendings < 2.3
    if sendings >= 1.6:  # Not an assertion, so that wrong content, or more waste, is no expected failure.
        pytest.fail(f"sent {sendings:.1f} times")


@simulated(packets=True, converges=False)
async def test_only_the_stripes_that_a_colleague_has_reached_are_sent_again(world):
    file = await at_home(world, 0.5).create(bytes(1_000_000))
    stat, sendings = await beside_lines(world, file, 4_000_000, 0.5, b"line\n" * 4000)
    assert stat.offset > 1_000_000 and 1 < 3.7 * sendings < 2


@simulated(packets=True, converges=False)
async def test_one_that_fits_into_a_turn_leaves_the_file_plain(world):
    file = await world.device().create(b"head\n")
    stat, _ = await beside_lines(world, file, 1_500_000, 1.4)
    assert stat.offset > 5 and Header.parse(stat.header).plain


@pytest.mark.parametrize(("after_s", "short_ends"), list(product((5, 30), (None, False, True))))
@simulated(packets=True, converges=False)
async def test_it_lands_in_a_file_that_is_emptied_meanwhile_and_later_appends_fill_the_gap(world, after_s, short_ends):
    theirs, data = await world.device().create(bytes(900_000)), random.Random(1).randbytes(1_200_000)
    file = await world.device().open(theirs.cap)
    file.device.set_line(20, 0.3)
    if short_ends is not None:
        world.patches.enter_context(mock.patch("tenfold.client.write.multipart.is_worth_it", return_value=short_ends))
    large = file.append(data)
    await asyncio.sleep(after_s)
    await theirs.truncate(0)
    gapped = await large
    filled = await theirs.append(b"more" * 50_000)
    assert await theirs.read() == data + b"more" * 50_000
    before, after = Header.parse(gapped.header), Header.parse(filled.header)
    # By a short first part it hears of an early rival in time to leave no gap. Without one, that is up to chance.
    if after_s == 5 and (short_ends is not False or before.plain):
        assert before.plain and after.plain
    else:
        assert after.chunks == before.chunks
