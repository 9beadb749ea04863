"""A save takes no round that it does not need. Requests are counted, and nothing is timed."""

import asyncio
from unittest import mock

import pytest

from tenfold.format.chunks import CHUNK_BYTES
from tenfold.peers.survey import NO_HINT
from tenfold.protocol.wire.messages import Announce, Fetch, Propose, Stored, Write
from tests.simulation.world import simulated


def sent_by(world, file, kind):
    """The distinct claims or headers that the device sends from now on."""
    sent = set()
    world.hold(kind, sources=[file.device], where=lambda m: sent.add(m.claim if kind is Propose else m.header))
    return sent


async def spread(world, file):
    """Seven holders are near, one is four times as far, and two are silent. Returns them in that order."""
    holders = world.holders(file)
    for server, latency_s in zip(holders, [0.02] * 7 + [0.08] * 3, strict=True):
        server.latency_s = latency_s
    for _ in range(30):
        await file.append(b".")
        await asyncio.sleep(0.3)
    for server in holders[8:]:
        server.pause()
    return holders


@pytest.mark.parametrize("is_foreseen", [True, False])
@pytest.mark.parametrize("length", [100, 5 * CHUNK_BYTES])
@simulated()
async def test_an_edit_whose_fetch_overtakes_the_write_that_it_follows_keeps_the_claim(world, length, is_foreseen):
    """One whose place is known beforehand fetches from the saved version instead, and need not wait."""
    content = bytearray(world.random.randbytes(400 * CHUNK_BYTES))
    created = await world.device().create(bytes(content))
    file = await world.device().open(created.cap)
    await file.write(0, content[:1])
    await asyncio.sleep(1)
    claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
    slow = world.hold(Write, where=lambda write: len(write.runs[0][1]) > 50_000)
    saves = [file.write(0, b"L" * 64 * CHUNK_BYTES)]
    await world.until(lambda: slow.caught)
    if not is_foreseen:
        world.patches.enter_context(mock.patch("tenfold.client.api.file.hint_for", return_value=NO_HINT))
    saves.append(file.write(300 * CHUNK_BYTES + 1, b"s" * length))
    await asyncio.sleep(0.5)
    assert len(headers) == (2 if is_foreseen else 1)
    slow.release()
    await asyncio.gather(*saves)
    assert (len(claims), len(headers)) == (0, 2)
    at = 300 * CHUNK_BYTES
    assert await created.read(at, length + 1) == content[at : at + 1] + b"s" * length


@simulated()
async def test_edits_that_followed_an_overtaken_one_follow_it_again(world):
    file = await world.device().create(b"_")
    await (await world.device().open(file.cap)).append(b"R")
    await asyncio.sleep(2)
    for server in world.servers:
        server.latency_s = 0.05
    claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
    confirmations = world.hold(Stored, targets=[file.device], where=lambda stored: stored.acknowledged)
    saves = []
    for letter in b"A", b"B", b"C":
        saves.append(file.append(letter))
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.5)
    assert (len(claims), len(headers)) == (0, 6)
    confirmations.release()
    await asyncio.gather(*saves)
    assert await file.read() == b"_RABC"


@simulated(servers=12)
async def test_a_save_goes_on_when_it_hears_that_a_silent_holder_has_been_replaced(world):
    file = await world.device().create(b"_")
    holders = await spread(world, file)
    holders[0].pause()
    holders[8].resume()
    holders[9].resume()
    holders[1].latency_s = holders[2].latency_s = 0.001
    paused_s = world.clock()
    await world.until(lambda: holders[0] not in world.holders(file), 3600)
    file.device.skew_s -= world.clock() - paused_s  # After so long a pause, it would not use its standing claim.
    claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
    await file.append(b"A")
    assert (len(claims), len(headers)) == (0, 1)


@simulated()
async def test_a_claim_that_went_along_is_completed_where_the_write_came_before_the_rival(world):
    file = await world.device().create(b"_")
    holders = world.holders(file)
    await asyncio.sleep(2)
    world.hold(Propose, Write, Announce, sources=[(rival := world.device())], targets=holders[:3])
    world.hold(Write, sources=[rival])
    rival.run((await rival.run(rival.grid.open(file.cap))).append(b"never"))
    await asyncio.sleep(0.5)
    rival.kill()
    holders[9].pause()
    await asyncio.sleep(0.1)
    carried = set()
    world.hold(Write, where=lambda write: write.fallback and carried.add(write.fallback.claim))
    claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
    await file.append(b"A")
    assert claims == carried
    assert len(headers) == 2


@simulated()
async def test_a_holder_that_lags_does_not_take_a_devices_later_saves_for_a_rivals(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(2)
    late = world.hold(Write, targets=world.holders(file)[:1])
    await file.append(b"A")
    late.lift()
    await file.append(b"B")
    await asyncio.sleep(0.5)
    late.release()
    await asyncio.sleep(0.2)
    claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
    for server in world.holders(file)[1:]:
        server.latency_s = 0.01
    for _ in range(3):
        await file.append(b"C")
    assert (len(claims), len(headers)) == (0, 3)


@simulated()
async def test_a_write_waits_for_a_far_holder_when_a_rivals_claim_has_reached_only_a_few(world):
    file = await world.device().create(b"_")
    holders = await spread(world, file)
    rival = world.device()
    world.hold(Propose, sources=[rival], targets=holders[1:])
    rival.run((await rival.run(rival.grid.open(file.cap))).append(b"never"))
    await asyncio.sleep(0.5)
    rival.kill()
    headers = sent_by(world, file, Write)
    await file.append(b"A")
    assert len(headers) == 1


@simulated()
async def test_an_append_fetches_its_chunk_while_a_claim_ahead_is_on_its_way(world):
    created = await world.device().create(b"_" * 10_000)
    await asyncio.sleep(1)
    file = await world.device().open(created.cap)
    claims = world.hold(Propose)

    async def expect():
        file.recorded.file.expect_edit()

    await file.device.run(expect())
    save = file.append(b"A")
    await asyncio.sleep(0.5)
    fetches, later = world.hold(Fetch), sent_by(world, file, Propose)
    claims.release()
    await save
    assert not (fetches.caught or later)


@simulated()
async def test_a_handover_among_many_nearly_always_costs_one_extra_round(world):
    created = await world.device().create(b"_")
    files = [await world.device().open(created.cap) for _ in range(8)]
    for machine in *world.servers, *(file.device for file in files):
        machine.latency_s = world.random.uniform(0.005, 0.03)
    extra = []

    async def work(file):
        await file.append(b"first")
        claims, headers = sent_by(world, file, Propose), sent_by(world, file, Write)
        for _ in range(15):
            await asyncio.sleep(world.random.expovariate(1))
            claims.clear()
            headers.clear()
            await file.append(b"x")
            extra.append(len(claims) + len(headers) - 1)

    await asyncio.gather(*map(work, files))
    assert sum(rounds > 1 for rounds in extra) <= len(extra) / 10
