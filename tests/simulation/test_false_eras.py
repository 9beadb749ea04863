"""A server that asks for certificates at the right time can neither hide files nor bring old ones back."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.protocol.membership import certificates
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import Certificate, Tenure, Term
from tenfold.protocol.wire.group_messages import Beat, Endorse, Endorsed, News, Poll
from tests.simulation.test_doubts import written_to
from tests.simulation.test_eras import new_file
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.test_stolen_keys import end, view_on
from tests.simulation.test_usurpers import bid, tell
from tests.simulation.world import simulated

GROUP = Group(0, 0)


async def endorsed(liar, endorsers, slot, tenure, *, holding=False):
    """The tenure with the liar's own signature and up to three of theirs."""
    request, keys = Endorse(GROUP, slot, tenure.number, holding), [server.key for server in endorsers]
    replies = await liar.run(liar.server.membership._local.ask_all(keys, request, Endorsed, 20))
    subject = (certificates.about_holder if holding else certificates.about_tenure)(slot, tenure)
    signatures = {liar.key: certificates.endorse(liar.identity.signer, GROUP, subject)}
    signatures |= {key: reply.signature for key, reply in replies.items()}
    return replace(tenure, certificate=Certificate(GROUP, tuple(signatures.items())[: certificates.ENDORSERS]))


def keep_uninformed(world, servers, but=lambda message: False):
    """They hear of no view until the next calm, but can be asked for anything else."""
    world.hold(Poll, Beat, sources=servers)
    world.hold(Poll, Beat, targets=servers, where=lambda message: not but(message))


async def give_roster(world, liar, servers):
    for server in servers:
        await liar.run(liar.server.peers.ask(server.key, News(world.roster.serial, world.roster_raw), 5))


@pytest.mark.parametrize("era", [0, 1])
@simulated(servers=24, group_bits=0)
async def test_councillors_that_know_only_holders_long_revoked_give_no_slot_and_no_era(world, era):
    file, founders = await stored_everywhere(world, b"v1")
    view = view_on(founders[0], file)
    stale = [server for server in world.servers if server.key in view.everyone and server not in founders][-3:]
    keep_uninformed(world, stale)
    await end(world, founders, "retired")
    await world.until(lambda: not set(founders) & set(world.holders(file)), 600)
    await end(world, founders, "revoked")
    liar, *others = world.holders(file)
    await give_roster(world, liar, stale)
    view = view_on(liar, file)
    number = Tenure(0, liar.key).next_number(world.roster.generation(GROUP), era)
    tenure = await endorsed(liar, stale, 1, Tenure(number, liar.key))
    for server in others:
        await tell(liar, server, GROUP, view.with_bid(1, bid(liar, GROUP, 1, Term(tenure, 1, 1))))
    world.calm()
    assert await read_from(world, file, world.servers) == b"v1"
    assert [key for key, _ in tenure.certificate.signatures] == [liar.key]


@simulated(servers=0, group_bits=0)
async def test_a_founder_cannot_save_up_an_era_while_the_others_have_yet_to_begin(world):
    liar, *others = await world.add_servers(10, wait=False)
    first_polls = world.hold(Poll, targets=[liar])
    await asyncio.sleep(0.3)
    first_polls.lift()
    liar_seat = liar.server.membership.seat_of(GROUP)
    tenure = Tenure(liar_seat.view.holders[liar_seat.slot].next_number(0, 1), liar.key)
    tenure = await endorsed(liar, others, liar_seat.slot, tenure)
    await asyncio.sleep(5)
    file, _ = await stored_everywhere(world, b"v1")
    forged = liar_seat.view.with_bid(liar_seat.slot, bid(liar, GROUP, liar_seat.slot, Term(tenure, 1, 1)))
    for server in others:
        await tell(liar, server, GROUP, forged)
    assert await read_from(world, file, world.servers) == b"v1"


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_new_generation_cannot_take_a_group_back_to_an_earlier_era(world):
    first = await world.device().create(b"shows the holders")
    spare, *stale = (server for server in world.servers if server not in world.holders(first))
    forgeries = []
    keep_uninformed(world, stale, but=lambda message: getattr(message, "view", None) in forgeries)
    file, holders = await written_to(world, 7)
    for server in holders[:7]:
        server.wipe()
        server.start()
    await new_file(world)
    liar, *others = holders
    spare.bury()
    world.amend(revoked=(spare.key,))
    for server in liar, *stale:
        await server.run(server.server.membership._answer_self(News(world.roster.serial, world.roster_raw)))
        for duty in server.server.membership._duties.values():
            duty.task.cancel()
    tenure = Tenure(Tenure(0, liar.key).next_number(world.roster.serial, 0), liar.key)
    term = bid(liar, GROUP, 0, Term(await endorsed(liar, stale, 0, tenure), 1, 1))
    forgeries.append(view_on(stale[0], file).with_bid(0, term))
    for server in stale:
        await tell(liar, server, GROUP, forgeries[0])
    forged = forgeries[0].with_holder(0, await endorsed(liar, stale, 0, tenure, holding=True))
    for server in others:
        await tell(liar, server, GROUP, forged)
    world.calm()
    await asyncio.sleep(60)
    assert await read_from(world, file, world.servers) is None
