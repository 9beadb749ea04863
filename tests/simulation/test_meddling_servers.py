"""One server that forges nothing, but says true things at the wrong moment, or promises what it does not have."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.refusal import Reason
from tenfold.protocol.wire.messages import Done, Fetch, Look, Pin, Pinned, Propose, Refused, Watch, Write
from tenfold.protocol.wire.repair_messages import Mend
from tests.repair.scripts import check, head, restored
from tests.simulation.by_hand import Hand
from tests.simulation.world import simulated


def answer(liar, kind, reply):
    """`reply` gets the request and the honest handler's answer to it."""
    honest = liar.server.connections.handlers[kind]

    async def handler(peer, request):
        return reply(request, await honest(peer, request))

    liar.server.handle(kind, handler)


def always(liar, kind, reply):
    async def handler(peer, request):
        return reply

    liar.server.handle(kind, handler)


def offer(liar, header, shares):
    def reply(request, report):
        return replace(report, copies=[*report.copies, *((header.raw, share) for share in shares)])

    answer(liar, Look, reply)


@pytest.mark.parametrize("stage", [Propose, Write])
@simulated()
async def test_the_nearest_server_cannot_pass_a_writers_own_claim_off_as_a_rival(world, stage):
    cap = (await world.device().create(b"_")).cap
    liar, *others = world.servers
    for server in others:
        server.latency_s = 0.02
    claims = []

    def propose(request, report):
        claims.append(request.claim)
        return replace(report, granted=False, claim=request.claim) if stage is Propose else report

    async def write(peer, request):
        return Refused(Reason.STALE, highest=claims[-1])

    file = await world.device().open(cap)
    answer(liar, Propose, propose)
    if stage is Write:
        liar.server.handle(Write, write)
    await asyncio.wait_for(file.append(b"x"), 1)
    liar.kill()
    assert await file.read() == b"_x"


@simulated()
async def test_a_server_that_cries_change_does_not_make_a_watcher_spin(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    liar, watcher = world.servers[0], world.device()
    for server in world.servers[1:]:
        server.latency_s = 0.002
    always(liar, Watch, Done())
    sizes = []

    async def watch():
        async for stat in (await watcher.grid.open(file.cap)).watch():
            sizes.append(stat.size)

    watcher.run(watch())
    looks = []
    world.hold(Look, sources=[watcher], where=looks.append)
    await asyncio.sleep(10)
    assert len(looks) < 10 * 25
    await file.append(b"x")
    await asyncio.sleep(0.1)
    assert sizes == [1, 2]


@pytest.mark.parametrize("away", [0, 3, 5])
@simulated(converges=False)
async def test_one_server_cannot_make_repair_spread_a_deletion_that_nobody_kept(world, away):
    file = await world.device().create(b"precious")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    liar, victim = hand.holders[:2]
    base = await head(victim, file)
    offer(liar, hand.sign(base, b"", deleted=True).header, range(3))
    for server in hand.holders[10 - away :]:
        server.kill()
    await hand.ask(victim, Mend(file.cap.index, 1))
    await asyncio.sleep(10)
    assert await head(victim, file) == base


@simulated()
async def test_a_server_that_always_pleads_overload_holds_up_neither_repair_nor_a_check(world):
    file = await world.device().create(b"_")
    liar, victim = world.servers[:2]
    always(liar, Look, Refused(Reason.OVERLOADED))
    victim.wipe()
    victim.start()
    await restored(world, file, limit_s=8)
    assert (await check(world, file)).shares == 9
    liar.kill()


@simulated()
async def test_servers_that_plead_overload_when_asked_for_proof_only_fail_their_proofs(world):
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    for liar in (liars := world.servers[:3]):
        always(liar, Fetch, Refused(Reason.OVERLOADED))
    health = await check(world, file)
    assert (health.shares, len(health.damaged)) == (7, 3)
    for liar in liars:
        liar.kill()
        liar.start()


@pytest.mark.parametrize("others_s", [0.0005, 0.05])
@simulated(converges=False)
async def test_one_server_cannot_pass_off_an_edit_that_needs_no_data_as_three_shares(world, others_s):
    """Everyone refused it. The liar's answer is among the first seven, and the last three may be much later."""
    file = await world.device().create(b"precious")
    hand = Hand(world, file)
    liar = hand.holders[0]
    refused = hand.sign(await head(liar, file), b"").header
    world.history.calls.pop()
    offer(liar, refused, range(3))
    always(liar, Pin, Pinned([0, 1, 2]))
    liar.latency_s /= 10
    for server in hand.holders[7:]:
        server.latency_s = others_s
    assert await (await world.device().open(file.cap)).read() == b"precious"
