"""A large change becomes a version only when seven holders have all of it."""

import asyncio

import pytest

from tenfold.protocol.wire.messages import Commit, Fetch, Part
from tenfold.protocol.wire.repair_messages import Supply
from tenfold.server.serving.uploads import IDLE_S
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.test_twins import LARGE
from tests.simulation.world import simulated


@simulated()
async def test_a_small_save_works_after_an_upload_that_five_had_finished_is_broken_off(world):
    file = await world.device().create(b"_")
    slow = world.holders(file)[:5]
    world.hold(Part, targets=slow)
    world.hold(Fetch, Supply, sources=slow)
    uploading = asyncio.ensure_future(outcome(file.append(b"b" * LARGE)))
    await asyncio.sleep(2)
    file.device.kill()
    await uploading
    other = await world.device().open(file.cap)
    await other.append(b"A")
    assert await other.read() == b"_A"


@simulated(servers=14, group_bits=0)
async def test_an_upload_goes_on_with_the_stand_ins_of_four_holders_that_it_has_lost(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(file)
    world.hold(Fetch, Supply, sources=world.servers)
    parts = world.hold(Part, targets=holders[:4])
    uploading = file.append(b"b" * LARGE)
    await world.until(lambda: parts.caught)
    for server in holders[:4]:
        server.pause()
    assert (await uploading).size == 1 + LARGE


@simulated()
async def test_quick_holders_keep_their_parts_for_as_long_as_the_slow_ones_take(world, monkeypatch):
    monkeypatch.setattr("tenfold.server.serving.uploads.IDLE_S", IDLE_S / 100)
    monkeypatch.setattr("tenfold.client.write.multipart._RENEW_S", IDLE_S / 400)
    file = await world.device().create(b"_")
    holders, sent = world.holders(file), []
    slow, commits = world.hold(Part, targets=holders[:5]), world.hold(Commit)
    world.hold(Part, targets=holders[5:], where=lambda part: part.records and sent.append((part.share, part.first)))
    uploading = file.append(b"b" * LARGE)
    await asyncio.sleep(IDLE_S / 50)
    assert not commits.caught
    commits.lift()
    slow.release()
    await uploading
    assert len(sent) == len(set(sent))


async def leave_holes(draft):
    await draft.truncate(4096)
    await draft.write(8 * 4096, b"b" * LARGE)


EDITS = {
    "append": lambda file: file.append(b"b" * LARGE),
    "replace": lambda file: file.replace(b"b" * LARGE),
    "holes": lambda file: file.edit(leave_holes),
}


@pytest.mark.parametrize("edit", EDITS)
@simulated(converges=False)
async def test_holders_that_have_all_the_parts_need_not_fetch_what_five_others_have_committed(world, edit):
    file = await created(world, b"a" * 20 * 4096)
    slow = world.holders(file)[:5]
    commits, _ = world.hold(Commit, targets=slow), world.hold(Fetch, Supply, sources=slow)
    uploading = asyncio.ensure_future(outcome(EDITS[edit](file)))
    await asyncio.sleep(2)
    file.device.kill()
    await uploading
    commits.lift()
    other = await opened(world, file.cap)
    await other.append(b"!")
    assert (await other.read()).count(b"b") == LARGE
