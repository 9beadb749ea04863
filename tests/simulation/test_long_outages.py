"""A program that keeps trying to save throughout an outage must not wear the file out."""

import asyncio

from tenfold.errors import TenfoldError
from tenfold.protocol.file import accept
from tenfold.protocol.wire.messages import Write
from tenfold.protocol.wire.repair_messages import Supply
from tests.simulation.world import simulated


@simulated()
async def test_saves_resume_after_unconfirmed_versions_have_piled_up_to_the_limit(world, monkeypatch):
    monkeypatch.setattr(accept, "MAX_HEADERS_BYTES", 12_000)
    file = await world.device(timeout_s=2).create(bytes(100_000))
    filled = world.holders(file)[:4]
    no_room = [world.hold(Write, targets=filled), world.hold(Supply, sources=filled)]
    for number in range(20):
        (failure,) = await asyncio.gather(file.write(0, b"%d" % number), return_exceptions=True)
        assert isinstance(failure, TenfoldError)
    for rule in no_room:
        rule.lift()
    await asyncio.sleep(120)
    await file.write(0, b"again")
    assert await file.read(0, 5) == b"again"


@simulated(converges=False)
async def test_a_long_upload_waits_out_an_outage_although_its_first_attempt_was_overtaken(world):
    file = await world.device(timeout_s=2).create(b"_")
    await file.append(b"A")
    await (await world.device().open(file.cap)).append(b"B")
    file.device.set_line(100, 4)
    saving = file.replace(content := world.random.randbytes(8 << 20))
    await asyncio.sleep(30)
    assert not saving.done()
    world.isolate(file.device)
    await asyncio.sleep(80)
    world.calm()
    await saving
    assert await file.read(0, 100) == content[:100]
