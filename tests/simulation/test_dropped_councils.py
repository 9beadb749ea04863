"""A council is dropped from a view only once the next one has all that it knew. A liar's word is not enough."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tenfold.errors import TenfoldError
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.certificates import believe
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import NO_SLOT, Certificate, Council, Stage, View
from tenfold.protocol.wire.group_messages import Endorse, Endorsed, Invite, Poll
from tests.simulation.machines import outcome
from tests.simulation.test_membership_schedules import read_from, stored_everywhere
from tests.simulation.test_stolen_keys import view_on
from tests.simulation.world import simulated

GROUP = Group(0, 0)


async def signatures(liar, servers, request):
    async def ask(server):
        with suppress(Refusal, TenfoldError):
            reply = await liar.run(liar.server.peers.ask(server.key, request, 30))
            return (server.key, reply.signature) if isinstance(reply, Endorsed) else None

    return tuple(filter(None, await asyncio.gather(*map(ask, servers))))


async def split_during_a_hand_over(world):
    """A liar has had the next council named. Then most of that is cut off with four holders, and the file is saved."""
    file, holders = await stored_everywhere(world, b"old")
    founders, invitations = world.servers.copy(), world.hold(Invite)
    liar = next(server for server in founders if server not in holders)
    others = [server for server in founders if server is not liar]
    world.hold(Endorse, sources=others, where=lambda request: request.slot == NO_SLOT)
    newcomers = await world.add_servers(12)
    await asyncio.sleep(70)
    council = Council.of(world.roster, GROUP)
    signed = await signatures(liar, holders[:8], Endorse(GROUP, NO_SLOT, council.serial))
    assert len(signed) == 8
    cut_off = [*[server for server in holders if server.key in council.members][:4], *newcomers]
    assert sum(server.key in council.members for server in cut_off) >= 14
    world.isolate(*cut_off)
    invitations.release()
    await asyncio.sleep(120)
    await file.replace(b"new")
    return file, cut_off, replace(council, certificate=Certificate(GROUP, signed))


@simulated(servers=14, group_bits=0, converges=False)
async def test_a_liar_that_drops_the_old_council_brings_back_no_older_version(world):
    file, cut_off, council = await split_during_a_hand_over(world)
    accomplice, stale = world.device(), view_on(cut_off[0], file)

    async def show(view):
        for server in cut_off:
            await outcome(accomplice.run(accomplice.grid.peers.ask(server.key, Poll(GROUP, view=view), 5)))

    await show(stale.with_council(council))
    request = Endorse(GROUP, NO_SLOT, council.serial, holding=True)
    assert not await signatures(cut_off[0], cut_off[1:], request), "they cannot reach the old council"
    for stage in Stage:
        await show(replace(stale, councils=(replace(council, stage=stage),)))
    await asyncio.sleep(5)
    assert await read_from(world, file, cut_off) is None


@pytest.mark.parametrize("is_upgraded", [False, True])
@simulated(servers=14, group_bits=0, protocol_6=False)
async def test_a_hand_over_ends_with_a_view_that_a_new_device_believes(world, is_upgraded):
    file = await world.device().create(b"text")
    for stage in Stage.UNSTAGED, Stage.ALONE if is_upgraded else Stage.UNSTAGED:
        if stage:
            await world.enable_protocol_6()
        await world.add_servers(3)
        await world.until(lambda: world.holders(file)[0].server.membership.seat(file.cap.index).has_council(), 300)
        view = view_on(world.holders(file)[0], file)
        assert [council.stage for council in view.councils] == [stage]
        assert believe(View.first(world.roster, GROUP), view, GROUP, world.roster) == view
