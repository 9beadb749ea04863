"""Schedules that try to get old data from servers that were replaced or rolled back, or to wedge a group.

A to J are a file's holders. Each schedule runs once on the product, and once with a bug that it must catch.
"""

import asyncio

import pytest

from tenfold.errors import TenfoldError, UnavailableError
from tenfold.protocol.wire.messages import Announce, Write
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.planted import edit, swap, together
from tests.simulation.world import simulated


async def read_from(world, file, near):
    """What a new device gets that reaches only these servers: data, or None for "unavailable"."""
    device = world.device()
    world.network.partition([device], [server for server in world.servers if server not in near])
    result = await outcome((await device.open(file.cap)).read())
    return None if isinstance(result, UnavailableError) else result


async def replaced(world, file, servers):
    def done():
        holders = world.holders(file)
        return not set(holders) & set(servers) and all(new.standing(file).witness for new in holders if new.up)

    await world.until(done)


async def stored_everywhere(world, data):
    file = await world.device(timeout_s=60).create(data)
    await asyncio.sleep(70)  # Every councillor has polled by now, so its answers count in full.
    return file, world.holders(file)


async def paused_holders_wake_after_being_replaced(world):
    file, holders = await stored_everywhere(world, b"v1")
    old = holders[:4]
    world.isolate(*old)
    for server in old:
        server.pause(suspend=True)
    await replaced(world, file, old)
    await file.replace(b"v2")
    for server in old:
        server.resume()
    assert await read_from(world, file, old) is None


async def _late_acknowledgements(world, lose):
    """A acknowledges v2 and loses it. Its successor catches up. Then B to G acknowledge, and H to J never do."""
    file, holders = await stored_everywhere(world, b"v1")
    late = world.hold(Write, targets=holders[1:7])
    world.hold(Write, targets=holders[7:])
    saving = file.replace(b"v2")
    await asyncio.sleep(0.1)
    ignorant = [await lose(file, holders), *holders[7:]]
    world.hold(Write, targets=ignorant)
    world.isolate(*ignorant)
    notices = world.hold(Announce)
    late.release()
    await asyncio.sleep(1)
    assert not (saving.done() or notices.caught)
    assert await read_from(world, file, ignorant) in (b"v1", None)
    world.calm()
    await saving


async def a_stand_in_joins_between_acknowledgements(world):
    async def replace_a(file, holders):
        holders[0].kill()
        await holders[1].run(holders[1].server.membership.hurry(file.cap.index))
        await replaced(world, file, holders[:1])
        return world.holders(file)[0]

    await _late_acknowledgements(world, replace_a)


async def an_acknowledgement_is_lost_with_a_disk(world):
    disks = {server: server.snapshot() for server in world.servers}

    async def roll_a_back(file, holders):
        holders[0].restore(disks[holders[0]])
        holders[0].start()
        await world.until(lambda: holders[0].server and holders[0].standing(file).witness)
        return holders[0]

    await _late_acknowledgements(world, roll_a_back)


async def six_replaced_holders_return_with_a_rolled_back_seventh(world):
    file, holders = await stored_everywhere(world, b"v1")
    old_disk = holders[6].snapshot()
    for server in holders[:6]:
        server.kill(power=True)
    await replaced(world, file, holders[:6])
    await file.replace(b"v2")
    world.isolate(*holders[:7])
    holders[6].restore(old_disk)
    for server in holders[:7]:
        server.start()
    await asyncio.sleep(30)
    assert not any(server.standing(file).witness for server in holders[:7])
    assert await read_from(world, file, holders[:7]) is None


async def a_councillor_forgets_a_replacement(world):
    """Just eleven of the 21 record it. One of them is rolled back, and joins the ten that never heard."""
    file, holders = await stored_everywhere(world, b"v1")
    others = [server for server in world.servers if server not in holders]
    unaware = holders[:4] + others[:6]
    disks = {server: server.snapshot() for server in others}
    world.isolate(*unaware)
    await world.until(lambda: not set(world.holders(file)) & set(unaware))
    await file.replace(b"v2")
    (forgetful,) = set(others[6:]) - set(world.holders(file))
    forgetful.restore(disks[forgetful])
    forgetful.key_drive.restore({})  # So it cannot tell.
    world.network.cut.clear()
    world.isolate(forgetful, *unaware)
    forgetful.start()
    assert await read_from(world, file, [forgetful, *unaware]) is None


async def four_councillors_forget_a_replacement(world):
    """With the ten that never heard they are fourteen, which would outvote three old disks."""
    file, holders = await stored_everywhere(world, b"v1")
    others = [server for server in world.servers if server not in holders]
    unaware, forgetful = holders[:4] + others[:6], holders[4:8]
    world.isolate(*unaware)
    await world.until(lambda: not set(world.holders(file)) & set(unaware))
    await file.replace(b"v2")
    await asyncio.sleep(5)
    for server in forgetful:
        server.wipe()
        keys = server.key_drive.snapshot()
        server.key_drive.restore({name: data for name, data in keys.items() if not name.startswith("view-")})
    world.network.cut.clear()
    world.isolate(*forgetful, *unaware)
    for server in forgetful:
        server.start()
    assert await read_from(world, file, [*forgetful, *unaware]) is None


async def power_fails_while_two_hold_an_unsaved_version(world):
    """Seven return first, too few to show that it was never saved, so they adopt it."""
    file, holders = await stored_everywhere(world, b"v2")
    hand = Hand(world, file)
    base = (await holders[0].state(file.cap.index)).head
    v3 = hand.sign(base, b"v3", saved=base.version)
    for server in holders[:2]:
        await hand.send(v3, server)
    for server in holders:
        server.kill(power=True)
    for server in holders[:7]:
        server.start()
    await world.until(lambda: all(server.server and server.standing(file).witness for server in holders[:7]))
    assert await read_from(world, file, holders) is None
    for server in holders[7:]:
        server.start()
    await asyncio.sleep(15)
    assert await read_from(world, file, holders) == b"v2"
    await (await world.device(timeout_s=5).open(file.cap)).append(b"!")
    assert await read_from(world, file, holders) == b"v2!"


async def _unsaved_version_on_a(world):
    file, holders = await stored_everywhere(world, b"v2")
    hand = Hand(world, file)
    base = (await holders[0].state(file.cap.index)).head
    await hand.send(hand.sign(base, b"v3", saved=base.version), holders[0])
    return file, holders


async def an_unsaved_version_meets_a_power_cut_and_three_empty_disks(world):
    file, holders = await _unsaved_version_on_a(world)
    for server in holders:
        server.kill(power=True)
    for server in holders[7:]:
        server.wipe()
    world.calm()
    await asyncio.sleep(15)
    assert await read_from(world, file, holders) == b"v2"


async def an_unsaved_version_outlives_six_holders_until_they_return(world):
    """For all that the stand-ins can tell, the six had saved it."""
    file, holders = await _unsaved_version_on_a(world)
    for server in holders[4:]:
        server.kill(power=True)
    await replaced(world, file, holders[4:])
    assert await read_from(world, file, world.servers) is None
    world.calm()
    await asyncio.sleep(90)
    assert await read_from(world, file, world.servers) == b"v2"


async def power_fails_just_after_stand_ins_join(world):
    file, holders = await stored_everywhere(world, b"v1")
    for server in holders[:4]:
        server.kill(power=True)
    await replaced(world, file, holders[:4])
    for server in world.servers:
        server.kill(power=True)
    world.calm(dead=holders[:4])
    await file.replace(b"v2")
    assert await read_from(world, file, world.servers) == b"v2"


async def one_of_four_survivors_sleeps_for_an_hour(world):
    file, holders = await stored_everywhere(world, b"v1")
    for server in holders[4:]:
        server.kill(power=True)
    holders[0].pause(suspend=True)
    await asyncio.sleep(3600)
    holders[0].resume()
    assert await read_from(world, file, holders) == b"v1"


async def three_laggards_and_an_old_disk(world):
    file, holders = await stored_everywhere(world, b"v1")
    laggards, fourth = holders[:3], holders[3]
    old_machine = fourth.clone()
    world.isolate(*laggards)
    await file.replace(b"v2")
    fourth.revert(old_machine)
    world.network.cut.clear()
    world.isolate(*laggards, fourth)
    fourth.start()
    await asyncio.sleep(30)
    assert await read_from(world, file, holders[:4]) is None


async def three_laggards_and_four_empty_disks(world):
    """Seven can publish a bid, but none of them knows of the save."""
    file, holders = await stored_everywhere(world, b"v1")
    world.isolate(*holders[:3])
    await file.replace(b"v2")
    world.network.cut.clear()
    world.isolate(*holders[:7])
    for server in holders[3:7]:
        server.wipe()
        server.start()
    await asyncio.sleep(30)
    assert not any(server.standing(file).witness for server in holders[3:7])
    assert await read_from(world, file, holders[:7]) is None


async def a_claim_hides_behind_an_unsaved_version(world):
    """Of the holders that A catches up from, three granted the claim, and one of those has since stored its write."""
    file, holders = await stored_everywhere(world, b"v1")
    hand, old_disk = Hand(world, file), holders[0].snapshot()
    base = (await holders[0].state(file.cap.index)).head
    for server in holders[:7]:
        assert await hand.claim(server, base.sequence + 100)
    v2 = hand.sign(base, b"v2", base.sequence + 100, saved=base.version)
    await hand.send(v2, holders[1])
    world.network.partition(holders[:1], holders[2:5])
    holders[0].restore(old_disk)
    holders[0].start()
    await world.until(lambda: holders[0].server and holders[0].standing(file).witness)
    assert (await holders[0].state(file.cap.index)).claim
    assert not await hand.claim(holders[0], base.sequence + 50, session=bytes(8))


NO_POLL = edit("peers.groups:Groups.confirm", "if self.are_poll(index, slots, view, spare):", "if True:")
ANY_STAMP = edit("protocol.file.witnesses:Witnesses.add", "setdefault(standing.stamp,", "setdefault(0,")
NEVER_OUTBID = swap("protocol.file.witnesses.Witnesses.are_outbid", lambda *_: False)
NO_JOIN = edit("protocol.membership.seating:Seating.restate", "witness = ", "witness = self.slot != NO_SLOT or ")

SCHEDULES = [
    (
        an_unsaved_version_meets_a_power_cut_and_three_empty_disks,
        10,
        edit("protocol.membership.refutation:_refutes", "never - lost", "never"),
    ),
    (
        an_unsaved_version_outlives_six_holders_until_they_return,
        16,
        edit("protocol.membership.refutation:to_ask", "_Trial(holders, heard, ())", "_Trial(holders, {}, ())"),
    ),
    (paused_holders_wake_after_being_replaced, 14, NO_POLL),
    (a_stand_in_joins_between_acknowledgements, 14, together(ANY_STAMP, NEVER_OUTBID)),
    (an_acknowledgement_is_lost_with_a_disk, 10, ANY_STAMP),
    (six_replaced_holders_return_with_a_rolled_back_seventh, 21, NO_JOIN),
    (
        a_councillor_forgets_a_replacement,
        21,
        swap("protocol.membership.quorum.ROLLBACKS", 0),
    ),
    (
        four_councillors_forget_a_replacement,
        21,
        edit("protocol.membership.quorum:is_answered", "informed, emptied,", "informed, (),"),
    ),
    (
        power_fails_while_two_hold_an_unsaved_version,
        10,
        edit("protocol.membership.refutation:is_refuted", "return True", "return False"),
    ),
    (
        power_fails_just_after_stand_ins_join,
        14,
        edit("protocol.membership.seating:Seating.stored", "**changes)\n", "**changes | {'kept': NO_SLOT})\n"),
    ),
    (
        one_of_four_survivors_sleeps_for_an_hour,
        10,
        edit("protocol.membership.quorum:majority", "max(WRITE_QUORUM,", "max(0,"),
    ),
    (three_laggards_and_an_old_disk, 10, NO_JOIN),
    (
        three_laggards_and_four_empty_disks,
        10,
        together(
            *(swap(f"protocol.membership.quorum.{rule}", lambda *_: True) for rule in ("may_adopt_from", "is_polled"))
        ),
    ),
    (
        a_claim_hides_behind_an_unsaved_version,
        10,
        edit("protocol.membership.adoption:adopt", "state = claiming", "pass"),
    ),
]
each_schedule = pytest.mark.parametrize(
    ("schedule", "servers", "bug"), SCHEDULES, ids=[schedule.__name__ for schedule, _, _ in SCHEDULES]
)


@each_schedule
def test_the_product_holds(schedule, servers, bug):
    simulated(servers, seeds=range(2))(schedule)()


@each_schedule
def test_the_planted_bug_is_caught(schedule, servers, bug):
    with bug(), pytest.raises((AssertionError, TenfoldError)):
        simulated(servers, converges=False)(schedule)()
