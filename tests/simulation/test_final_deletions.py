"""A deletion that is known to be saved is final, whatever a holder of the old write cap signs."""

import asyncio

import pytest

from tenfold.errors import DeletedError, OutcomeUnknownError
from tenfold.format.refusal import Reason
from tenfold.format.statements import Notice, Version
from tenfold.protocol.wire.compare_messages import Changed
from tenfold.protocol.wire.messages import Announce, Write
from tests.history.record import Call, Outcome
from tests.simulation.by_hand import Hand
from tests.simulation.endings import announce, black_out, save_over
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated

INVENTED = Version(1 << 60, b"\1" * 32)


async def doomed(world):
    """Its writer signs false notices, so the checker is left only what a server's own states must show."""
    file = await created(world, b"ledger")
    world.history.complete = False
    world.history.calls.append(
        Call(file.cap.index.hex(), "", "create", 0, data=b"ledger", end_s=0, outcome=Outcome.DONE)
    )
    hand = Hand(world, file)
    return file, hand, (await hand.look(hand.holders[0])).head


async def reads(world, file):
    return await outcome((await opened(world, file.cap)).read())


async def is_ended_everywhere(world, file):
    states = (await world.states(file.cap.index)).values()
    return all(state.final_deletion() and [c.header.deleted for c in state.copies] == [True] for state in states)


@pytest.mark.parametrize("says", ["nothing", "the deletion", "an invention"])
@simulated()
async def test_nothing_is_saved_over_a_deletion_even_straight_after_a_blackout(world, says):
    file, hand, _ = await doomed(world)
    await file.delete()
    black_out(world)
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))
    hand = Hand(world, file)
    deletion = file.header
    saved = {"the deletion": deletion.version, "an invention": Version(deletion.sequence + 5, INVENTED.id)}
    await announce(hand, INVENTED, hand.holders if says == "an invention" else ())
    header, acknowledged = await save_over(hand, deletion, hand.holders, saved=saved.get(says, deletion.saved))
    await announce(hand, header.version, hand.holders)
    assert acknowledged <= 3 and isinstance(await reads(world, file), DeletedError)
    await asyncio.sleep(30)
    assert await is_ended_everywhere(world, file)


@simulated()
async def test_a_save_that_slips_in_before_the_notice_is_dropped(world):
    file, hand, base = await doomed(world)
    slow = world.hold(Announce, sources=[file.device])
    deleting = file.delete()
    await world.until(lambda: len(slow.caught) == 10)
    header, acknowledged = await save_over(hand, file.header, hand.holders, saved=base.version)
    await announce(hand, header.version, hand.holders)
    assert acknowledged == 10 and not deleting.done()
    reader = await opened(world, file.cap)

    async def watch():
        async for _ in reader.file.watch():
            pass

    watching = reader.device.run(watch())
    assert await reader.read() == b"back again"
    slow.release()
    await deleting
    for call in reader.read(), watching, (await opened(world, file.cap)).append(b"more"):
        assert isinstance(await outcome(call), DeletedError)
    await asyncio.sleep(30)
    assert all(state.final_deletion() and not state.charges() for state in (await world.states(base.index)).values())


@pytest.mark.parametrize("joins", [False, True])
@simulated()
async def test_one_holder_with_the_proof_convinces_readers_and_the_other_nine(world, joins):
    file, hand, base = await doomed(world)
    others = hand.holders[1:]
    lost, quiet = world.hold(Announce, sources=[file.device], targets=others), world.hold(Changed)
    deleting = file.delete()
    await asyncio.sleep(0.2)
    file.device.kill()
    await outcome(deleting)
    header, acknowledged = await save_over(hand, file.header, hand.holders, saved=base.version)
    await announce(hand, header.version, hand.holders)
    assert acknowledged == 9
    for server in others[:3]:
        server.kill()
    assert isinstance(await reads(world, file), DeletedError)
    if joins:
        others[0].wipe()
        others[0].start()
        await world.until(lambda: others[0].server and others[0].server.membership.ready)
        assert (await others[0].state(base.index)).final_deletion()
    for server in others[:3]:
        server.start()
    lost.lift()
    quiet.release()
    await asyncio.sleep(40)
    assert await is_ended_everywhere(world, file)


@simulated()
async def test_an_unconfirmed_deletion_blocks_nothing(world):
    file = await world.device().create(b"kept")
    await asyncio.sleep(1)
    laptop, holders = world.device(), world.holders(file)
    lost = world.hold(Write, sources=[laptop], targets=holders[2:])
    deleting = (await laptop.open(file.cap)).delete()
    await world.until(lambda: len(lost.caught) == 8)
    await asyncio.sleep(0.5)
    laptop.kill()
    await outcome(deleting)
    await asyncio.sleep(60)
    await file.append(b" and changed")
    await asyncio.sleep(20)
    assert await file.read() == b"kept and changed"
    assert not any(state.head.deleted for state in (await world.states(file.cap.index)).values())


@simulated()
async def test_a_deletion_is_not_reported_before_seven_have_its_notice(world):
    file = await world.device().create(b"ledger")
    world.hold(Announce, targets=world.holders(file)[:4])
    assert isinstance(await outcome(file.delete()), OutcomeUnknownError)


@simulated()
async def test_only_a_signed_notice_of_that_very_deletion_makes_it_final(world):
    file, hand, base = await doomed(world)
    server, live = hand.holders[0], hand.sign(base, b"live").header
    deletion = hand.sign(base, b"", deleted=True).header
    notice = Notice.sign(file.cap.signer, deletion.version).raw
    for request, reason in (
        (Announce(notice[:-1] + bytes([notice[-1] ^ 1]), deletion.raw), Reason.BAD_SIGNATURE),
        (Announce(notice, deletion.raw[:-1] + bytes([deletion.raw[-1] ^ 1])), Reason.BAD_SIGNATURE),
        (Announce(Notice.sign(file.cap.signer, base.version).raw, deletion.raw), Reason.MALFORMED),
        (Announce(Notice.sign(file.cap.signer, live.version).raw, live.raw), Reason.MALFORMED),
    ):
        assert (await hand.ask(server, request)).reason == reason
    assert await reads(world, file) == b"ledger"
    assert (await hand.ask(server, Announce(notice, deletion.raw))).stored
    assert (await server.state(base.index)).final_deletion() == deletion
