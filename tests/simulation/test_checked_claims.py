"""An old standing claim is checked with the nearest holders, and a write under one holds rivals off for its notice."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce, Fetch, Propose, Report, Write
from tenfold.server.serving.turns import HOLD_S
from tests.simulation.taps import decode, kind_of
from tests.simulation.test_retries import sent_by
from tests.simulation.world import simulated


async def saved_yesterday(world, content=b"_"):
    file = await world.device().create(content)
    await asyncio.sleep(2)
    for device in world.devices:
        device.skew_s += 86_400
    return file


def grants_to(world, file):
    grants = []
    world.hold(Report, targets=[file.device], where=lambda report: report.granted and grants.append(report))
    return grants


@simulated()
async def test_four_holders_renew_an_old_claim_and_bring_the_chunks(world):
    content = world.random.randbytes(400 * CHUNK_BYTES)
    file = await saved_yesterday(world, content)
    with_chunks = world.hold(Propose, where=lambda claim: claim.count)
    world.hold(Propose, where=lambda claim: not claim.count)
    grants, headers = grants_to(world, file), sent_by(world, file, Write)
    world.hold(Fetch, sources=[file.device])
    save = file.write(CHUNK_BYTES + 1, b"A")
    await world.until(lambda: with_chunks.caught)
    world.hold(Report, sources=[server for _, server, _ in with_chunks.caught[4:]], targets=[file.device])
    with_chunks.release()
    await save
    assert (len(grants), len(headers)) == (0, 1)
    assert await (await world.device().open(file.cap)).read(CHUNK_BYTES, 2) == content[CHUNK_BYTES:][:1] + b"A"


@simulated()
async def test_the_check_of_a_claim_that_has_gone_is_the_next_claim(world):
    file = await saved_yesterday(world)
    await (await world.device().open(file.cap)).append(b"R")
    world.holders(file)[0].pause()
    asked, headers = [], sent_by(world, file, Write)
    world.hold(Propose, Fetch, sources=[file.device], where=asked.append)
    await file.append(b"A")
    assert len(headers) == 1
    assert all(request.unless for request in asked)
    assert await file.read() == b"_RA"


@simulated()
async def test_a_check_that_arrives_after_its_write_leaves_the_claim_standing(world):
    file = await saved_yesterday(world)
    grants, late = grants_to(world, file), world.hold(Propose, targets=world.holders(file)[4:])
    await file.append(b"A")
    late.release()
    await asyncio.sleep(0.5)
    headers = sent_by(world, file, Write)
    await file.append(b"B")
    assert (len(late.caught), len(grants), len(headers)) == (6, 0, 1)


@simulated()
async def test_an_outage_after_a_long_pause_leaves_the_edit_unsent(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(200)
    for server in world.holders(file)[:4]:
        server.pause()
    headers = sent_by(world, file, Write)
    with pytest.raises(UnavailableError) as failure:
        await file.append(b"A")
    assert not (headers or isinstance(failure.value, OutcomeUnknownError))


@pytest.mark.parametrize("older", [1, 3, 4, 6, 10])
@simulated()
async def test_servers_of_an_older_release_take_a_check_for_a_claim(world, older):
    def forget_condition(end, number, body):
        is_misread = kind_of(body) == "Propose" and end.remote in world.holders(file)[:older]
        return messages.encode(replace(decode(end, body), unless=0)) if is_misread else body

    file = await saved_yesterday(world)
    world.network.taps.append(forget_condition)
    for letter in b"A", b"B":
        await file.append(letter)
    world.network.taps.remove(forget_condition)
    assert await file.read() == b"_AB"


@simulated()
async def test_a_rival_that_saves_between_check_and_write_loses_nothing(world):
    file = await saved_yesterday(world)
    rival = await world.device().open(file.cap)
    writes = world.hold(Write, sources=[file.device])
    save = file.append(b"A")
    await world.until(lambda: writes.caught)
    await rival.append(b"R")
    writes.release()
    await save
    assert await rival.read() == b"_RA"


@pytest.mark.parametrize("followers", [0, 2])
@simulated()
async def test_a_claim_waits_for_the_notice_of_a_write_under_a_standing_claim(world, followers):
    file = await world.device().create(b"_")
    rival = await world.device().open(file.cap)
    await rival.read()
    notices, headers, saves = world.hold(Announce, sources=[file.device]), sent_by(world, file, Write), []
    for _ in range(1 + followers):
        saves.append(file.append(b"A"))
        while len(notices.caught) < 10 * len(saves):
            await asyncio.sleep(0.001)
    saves.append(rival.append(b"R"))
    await asyncio.sleep(HOLD_S / 3)
    notices.release()
    await asyncio.gather(*saves)
    assert len(headers) == 1 + followers
    assert await file.read() == b"_A" + b"A" * followers + b"R"


@simulated()
async def test_a_writer_that_dies_before_its_notice_costs_a_rival_no_second_claim(world):
    file = await world.device().create(b"_")
    notices = world.hold(Announce, sources=[file.device])
    file.append(b"A").add_done_callback(lambda save: save.cancelled() or save.exception())
    await world.until(lambda: notices.caught)
    file.device.kill()
    claims = sent_by(world, rival := await world.device().open(file.cap), Propose)
    await rival.append(b"R")
    assert (len(claims), await rival.read()) == (1, b"_AR")
