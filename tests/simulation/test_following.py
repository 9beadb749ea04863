"""Small writes are sent before earlier ones are confirmed, and are still applied once each, in order."""

import asyncio
import contextlib
from unittest import mock

import pytest

from tenfold.client.write.line import MAX_IN_FLIGHT
from tenfold.errors import OutcomeUnknownError, RefusedError
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.protocol.file.accept import PROMISED
from tenfold.protocol.wire.messages import Fetch, Stored, Write
from tests.simulation.machines import outcome
from tests.simulation.planted import swap
from tests.simulation.world import simulated

LETTERS = b"ABCD"


def sequences(rule):
    return sorted({Header.parse(write.header).sequence for _, _, write in rule.caught})


async def appends(file, letters=LETTERS):
    """Start them one at a time, so that none shares a version with another."""
    saves = []
    for letter in letters:
        saves.append(file.append(bytes([letter])))
        await asyncio.sleep(0.01)
    return saves


def hold_writes(world, file, above, servers):
    """Hold back the device's writes of the next few numbers above this one."""
    numbers = range(above + 1, above + PROMISED)
    targets = world.holders(file)[servers]
    return world.hold(
        Write,
        sources=[file.device],
        targets=targets,
        where=lambda write: Header.parse(write.header).sequence in numbers,
    )


@simulated()
async def test_a_few_go_out_at_once_and_the_rest_wait_to_go_together(world):
    file = await world.device().create(b"_")
    writes = world.hold(Write)
    saves = await appends(file, b"ABCDEFG")
    assert sequences(writes) == list(range(2, 2 + MAX_IN_FLIGHT))
    assert MAX_IN_FLIGHT <= PROMISED
    assert not any(save.done() for save in saves)
    writes.release()
    assert [stat.sequence for stat in await asyncio.gather(*saves)] == [2, 3, 4, 5, 6, 6, 6]
    assert await file.read() == b"_ABCDEFG"


@pytest.mark.parametrize("rival", [False, True])
@pytest.mark.parametrize("reached", [0, 2, 3, 6])
@pytest.mark.parametrize("whole", range(len(LETTERS)))
@simulated()
async def test_each_is_applied_once_however_far_they_got(world, whole, reached, rival):
    """Some versions reach all ten, and those after them only some servers. No acknowledgement arrives."""
    file = await world.device().create(b"_")
    writes = hold_writes(world, file, 1 + whole, slice(reached, None))
    acknowledgements = world.hold(Stored, targets=[file.device])
    saves = await appends(file)
    acknowledgements.lift()
    if rival:
        await (await world.device().open(file.cap)).append(b"r")
    await asyncio.gather(*saves)
    writes.release()
    content = await file.read()
    assert content.replace(b"r", b"") == b"_" + LETTERS
    assert content.count(b"r") == rival


def test_a_retry_must_remember_which_followers_its_base_contains():
    forgetful = swap("client.write.line.Line.needless_tags", lambda line, batch, tags: tags)
    with forgetful(), pytest.raises(AssertionError, match="_ABABCD"):
        test_each_is_applied_once_however_far_they_got(whole=3, reached=6, rival=False)


@pytest.mark.parametrize("cancelled", range(len(LETTERS)))
@pytest.mark.parametrize("reached", [0, 10])
@simulated()
async def test_cancelling_one_does_not_harm_the_others_or_reuse_a_number(world, cancelled, reached):
    file = await world.device().create(b"_")
    hold_writes(world, file, 2, slice(reached, None))
    acknowledgements = world.hold(Stored, targets=[file.device])
    saves = await appends(file)
    saves.pop(cancelled).cancel()
    await asyncio.sleep(0.01)
    acknowledgements.release()
    await asyncio.gather(*saves)
    assert (await file.append(b"E")).sequence > 1 + len(LETTERS)
    assert await file.read() in (b"_ABCDE", b"_ABCDE".replace(LETTERS[cancelled : cancelled + 1], b""))


@simulated()
async def test_those_that_follow_a_refused_version_are_refused_too_and_not_left_in_doubt(world):
    def over_quota(state, header, added_chunks, staged_chunks):
        if added_chunks:  # As with a real quota, a version that changes nothing passes.
            raise Refusal(Reason.OVER_QUOTA)

    file = await world.device().create(b"_")
    with contextlib.ExitStack() as stack:
        for server in world.servers:
            stack.enter_context(mock.patch.object(server.server.writes, "admit", over_quota))
        writes = world.hold(Write)
        saves = await appends(file)
        writes.release()
        assert [type(await outcome(save)) for save in saves] == [RefusedError] * len(LETTERS)
    assert await file.read() == b"_"


@simulated()
async def test_an_outage_ends_them_all_at_about_the_same_time(world):
    file = await world.device().create(b"_")
    world.network.partition([file.device], world.servers)
    first, *rest = await appends(file)
    assert isinstance(await outcome(first), OutcomeUnknownError)
    await asyncio.sleep(1)
    assert [type(save.exception()) for save in rest] == [OutcomeUnknownError] * len(rest)


@pytest.mark.parametrize(("offset", "length"), [(5000, 10), (5000, 4096), (5000, 8192), (4096, 100), (4096, 5000)])
@simulated()
async def test_a_write_fetches_its_edges_once(world, offset, length):
    file = await world.device().create(bytes(range(256)) * 4096)
    for _ in range(3):
        await file.append(bytes(range(256)) * 4096)
    fetches = []
    world.hold(Fetch, where=fetches.append)
    writes = world.hold(Write)
    saving = file.write(offset, b"x" * length)
    await world.until(lambda: writes.caught)
    assert len({(fetch.first, fetch.count) for fetch in fetches}) == 1
    assert len({fetch.share for fetch in fetches}) == len(fetches) >= 3
    writes.release()
    await saving


@simulated()
async def test_a_save_returns_once_one_that_follows_it_is_saved(world):
    """A holder that catches up takes only the newest version in flight, so the first may never get its seventh."""
    file = await world.device().create(b"0")
    await file.append(b"1")
    late = world.hold(Stored, sources=world.holders(file)[:4])
    first = file.append(b"2")
    await world.until(lambda: len(late.caught) == 4)
    late.lift()
    began_s = world.clock()
    await asyncio.gather(first, file.append(b"3"))
    assert world.clock() - began_s < 0.3
    assert await (await world.device().open(file.cap)).read() == b"0123"
