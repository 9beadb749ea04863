"""The check that what was shown stays: it follows a version's whole descent, and still catches a real loss."""

import asyncio
import contextlib

import pytest

from tenfold.errors import DeletedError
from tenfold.format.statements import Header, Notice
from tenfold.protocol.wire.messages import Announce, Write
from tests.simulation.by_hand import Hand
from tests.simulation.staying import StayWatch
from tests.simulation.world import simulated


@simulated()
async def test_a_version_descends_through_one_that_no_server_stored(world):
    watch = StayWatch(world)
    file = await world.device().create(b"_")
    await file.append(b"shown")
    assert await (await world.device().open(file.cap)).read() == b"_shown"
    slow = world.hold(Write)
    first = file.append(b"overtaken")
    await world.until(lambda: len(slow.caught) == 10)
    slow.lift()
    second = file.truncate(0)
    await asyncio.sleep(0.2)
    slow.release()
    await asyncio.gather(first, second)
    await file.append(b"A")
    await asyncio.sleep(5)
    skipped = Header.parse(slow.caught[0][2].header)
    assert skipped.id not in world.headers and any(header.parent == skipped.id for header in world.headers.values())
    assert not list(watch.violations())


async def save_by_hand(hand, base, sequence, *, deleted):
    draft = hand.sign(base, b"", sequence, saved=base.version, deleted=deleted)
    if deleted:
        hand.world.history.calls[-1].kind = "delete"
    notice = Announce(Notice.sign(hand.cap.signer, draft.header.version).raw)
    for server in hand.holders:
        await hand.send(draft, server)
    for server in hand.holders:
        await hand.ask(server, notice)
    await asyncio.sleep(5)


@pytest.mark.parametrize(("final", "deleted"), [(True, True), (False, True), (False, False)])
@simulated(converges=False)
async def test_only_a_repeat_of_a_final_deletion_may_be_left_out(world, final, deleted):
    watch = StayWatch(world)
    file = await world.device().create(b"_")
    hand = Hand(world, file)
    if final:
        await file.delete()
    await asyncio.sleep(5)
    base = (await hand.look(hand.holders[0])).head
    await save_by_hand(hand, base, base.sequence + 100, deleted=deleted)
    with pytest.raises(DeletedError) if deleted else contextlib.nullcontext():
        await (await world.device().open(file.cap)).read()
    await save_by_hand(hand, base, base.sequence + 200, deleted=deleted)
    assert [violation.check for violation in watch.violations()] == ([] if final else ["shown and dropped"])
