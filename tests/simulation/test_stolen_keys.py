"""The keys of servers that have left, in the hands of someone who can still reach the grid."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.format.refusal import Refusal
from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import Certificate, Council, Tenure, Term, View
from tenfold.protocol.wire.group_messages import News, Poll
from tests.simulation.machines import outcome
from tests.simulation.test_eras import declaring_lost
from tests.simulation.test_membership_schedules import read_from, replaced, stored_everywhere
from tests.simulation.test_usurpers import bid, tell
from tests.simulation.world import simulated


def signed(part, subject, group, keys):
    signatures = tuple((old.key, certificates.endorse(old.identity.signer, group, subject)) for old in keys)
    return replace(part, certificate=Certificate(group, signatures))


def seizures(view, group, liar, keys, generation):
    """Views that give the liar the council, or one of the slots, with the highest numbers of a generation."""
    council, tenure = Council(generation, (liar.key,)), Tenure((generation + 1 << 32) - 1, liar.key)
    yield replace(view, councils=(signed(council, certificates.about_council(council), group, keys),))
    for slot in range(10):
        term = bid(liar, group, slot, Term(signed(tenure, certificates.about_tenure(slot, tenure), group, keys), 1, 1))
        holder = signed(tenure, certificates.about_holder(slot, tenure), group, keys)
        yield view.with_bid(slot, term).with_holder(slot, holder)


def view_on(server, file):
    return server.server.membership.seat(file.cap.index).view


async def end(world, servers, how):
    if how == "retired":
        world.retire(*servers)
    else:
        world.amend(revoked=(*world.roster.revoked, *(server.key for server in servers)))
        for server in servers:
            server.bury()
    await world.device().create(b"brings the roster")
    await asyncio.sleep(120)


@pytest.mark.parametrize("how", ["retired", "revoked"])
@pytest.mark.parametrize("holding", [True, False])
@simulated(servers=18, group_bits=0)
async def test_eight_keys_of_servers_that_have_left_can_change_nothing(world, how, holding):
    file = await world.device().create(b"precious")
    ranked = sorted(world.servers, key=lambda server: server in world.holders(file))
    old = ranked[4:12] if holding else ranked[:8]
    await end(world, old, how)
    liar, *honest = holders = world.holders(file)
    view, group = view_on(liar, file), Group(0, 0)
    for generation in 1, world.roster.serial, world.roster.serial + 1, 1 << 29:
        for forged in seizures(view, group, liar, old, generation):
            await tell(liar, honest[0], group, forged)
            assert view_on(honest[0], file) == view
    await (await world.device().open(file.cap)).append(b"!")
    assert world.holders(file) == holders


@simulated(servers=18, group_bits=0)
async def test_whoever_was_fooled_before_hearing_of_the_new_generation_recovers(world):
    file = await world.device().create(b"precious")
    liar, *holders = world.holders(file)
    group, founding = Group(0, 0), world.roster
    old = [*holders[:4], *[server for server in world.servers if server not in (liar, *holders)][:4]]
    await end(world, old, "revoked")
    first, true = View.first(founding, group), view_on(liar, file)
    for forged in seizures(first, group, liar, old, 1):
        for roster in founding, world.roster:
            fooled = certificates.believe(first, forged, group, roster)
            assert fooled != first
            assert certificates.believe(fooled, true, group, world.roster) == true
    for forged in seizures(first, group, liar, old, 2):
        with pytest.raises(Refusal, match="no certificate"):
            certificates.believe(first, forged, group, founding)


@simulated(servers=24, group_bits=0, converges=False)
async def test_a_replacement_is_still_believed_after_all_who_signed_for_it_are_revoked(world):
    file = await world.device().create(b"old")
    replaced = world.holders(file)[:4]
    world.isolate(*replaced)
    await asyncio.sleep(60)
    await file.write(0, b"new")
    view = view_on(world.holders(file)[0], file)
    signers = {key for holder in view.holders if holder.certificate for key, _ in holder.certificate.signatures}
    assert len(signers) >= 4
    world.amend(revoked=tuple(sorted(signers)))
    group = Group(0, 0)
    assert certificates.believe(View.first(world.roster, group), view, group, world.roster) == view


@simulated(servers=11, group_bits=0)
async def test_saves_go_on_while_a_group_renews_and_one_idle_holder_stops_nobody(world):
    file = await world.device().create(b"")
    idle, *others = world.holders(file)
    for duty in idle.server.membership._duties.values():
        duty.task.cancel()
    ending = asyncio.create_task(end(world, [s for s in world.servers if s not in (idle, *others)], "revoked"))
    for _ in range(200):
        began_s = world.clock()
        await file.append(b"x")
        assert world.clock() - began_s < 1
        await asyncio.sleep(0.1)
    view = view_on(others[0], file)
    assert [holder.generation for holder in view.holders] == [0] + [2] * 9
    assert [council.serial for council in view.councils] == [2]
    await ending
    idle.kill()


@simulated(servers=24, group_bits=0)
async def test_revoked_keys_cannot_make_four_replaced_holders_their_own_council(world):
    file, holders = await stored_everywhere(world, b"v1")
    stale, group = holders[:4], Group(0, 0)
    world.isolate(*stale)
    await replaced(world, file, stale)
    await file.replace(b"v2")
    view = view_on(stale[0], file)
    old = [server for server in world.servers if server.key in view.everyone and server not in world.holders(file)]
    old = [server for server in old if server not in stale]
    world.amend(revoked=tuple(server.key for server in old))
    council = Council(1, tuple(server.key for server in stale))
    forged = replace(view, councils=(signed(council, certificates.about_council(council), group, [*old, stale[0]]),))
    for server in stale:
        await tell(stale[stale.index(server) - 1], server, group, forged)
        assert view_on(server, file) == forged
    for server in old:
        server.bury()
    assert await read_from(world, file, stale) is None


@simulated(servers=18, group_bits=0)
async def test_the_slot_of_an_absent_holder_gives_revoked_keys_no_way_to_a_new_era(world):
    file = await world.device().create(b"precious")
    liar, *honest, absent = holders = world.holders(file)
    old, group = [server for server in world.servers if server not in holders], Group(0, 0)
    absent.kill()
    await end(world, old, "revoked")
    *_, forged = seizures(view_on(liar, file), group, liar, old, 1)
    assert forged.holders[9].era
    for server in honest:
        await tell(liar, server, group, forged)
    await asyncio.sleep(60)
    assert await (await world.device().open(file.cap)).read() == b"precious"
    absent.start()
    await world.until(lambda: world.holders(file) == holders, 400)


@simulated(servers=11, group_bits=0)
async def test_an_era_is_not_opened_in_a_generation_that_another_tenure_could_outrank(world):
    file = await world.device().create(b"lost")
    holders = world.holders(file)
    (spare,) = (server for server in world.servers if server not in holders)
    spare.bury()
    for server in holders[3:]:
        server.wipe()
        server.start()
    await asyncio.sleep(5)
    bids = world.hold(Poll, where=lambda poll: poll.view is not None and poll.view.era > 0)
    world.patches.enter_context(declaring_lost(world))
    creating = asyncio.ensure_future(outcome(world.device().create(b"needs an era")))
    await world.until(lambda: any(view_on(server, file).era for server in holders))
    world.amend(revoked=(spare.key,))
    for server in holders:
        await server.run(server.server.membership._answer_self(News(world.roster.serial, world.roster_raw)))
    bids.release()
    held = set()

    def all_are_witnesses():
        held.update((holder.era, holder.generation) for server in holders for holder in view_on(server, file).holders)
        return all(server.server.membership.ready for server in holders)

    await world.until(all_are_witnesses)
    await creating
    assert {generation for era, generation in held if era} == {2}
    await world.device().create(b"new")
    world.caps.remove(file.cap)
