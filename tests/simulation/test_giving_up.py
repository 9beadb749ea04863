"""A save waits out rivals for 30 timeouts, and an outage for three at most. It must not take one for the other."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from tenfold.errors import OutcomeUnknownError, UnavailableError
from tenfold.format.statements import parse_statement
from tenfold.net.link import QUIET_REQUESTS
from tenfold.peers.timing import LATE_S
from tenfold.protocol.file.accept import PROMISED
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Propose, Report
from tests.simulation.endings import leftovers
from tests.simulation.taps import decode, kind_of
from tests.simulation.world import simulated

TIMEOUT_S = 10


async def without_four(world):
    """Nobody can replace them. The others are far away, which gives claims a long lead."""
    file = await world.device().create(b"_")
    for server in world.servers:
        server.latency_s = world.random.uniform(0.01, 0.2)
    for server in world.servers[:4]:
        server.kill(power=True)
    return file


async def gives_up_in_time(world, cap, edit=lambda file: file.append(b"A"), errors=UnavailableError):
    began_s = world.clock()
    with pytest.raises(errors, match=r"holders needed could answer$"):
        await edit(await world.device(timeout_s=TIMEOUT_S).open(cap))
    assert TIMEOUT_S < world.clock() - began_s < 2 * TIMEOUT_S + LATE_S


@simulated(seeds=range(3))
async def test_a_claim_is_above_those_of_its_device_that_too_few_answered(world):
    file = await world.device().create(b"_")
    device = world.device(timeout_s=TIMEOUT_S)
    device.skew_s = 1000
    for server in world.servers[:4]:
        server.kill(power=True)
    sequences = []

    def note(claim):
        sequences.append(parse_statement(claim.claim).sequence)
        device.skew_s -= 10  # A shorter lead does the same as a clock that steps back.

    world.hold(Propose, targets=world.servers[-1:], where=note)
    with pytest.raises(UnavailableError):
        await (await device.open(file.cap)).append(b"A")
    assert len(sequences) > 3
    assert all(later > earlier + PROMISED for earlier, later in itertools.pairwise(sequences))


@pytest.mark.parametrize("devices", [1, 2, 5, 20])
@simulated(seeds=range(2))
async def test_rivals_in_an_outage_do_not_keep_each_other_trying(world, devices):
    file = await without_four(world)
    await asyncio.gather(*(gives_up_in_time(world, file.cap, lambda one: one.write(0, b"A")) for _ in range(devices)))


@pytest.mark.parametrize("devices", [1, 2, 5, 20])
@simulated(seeds=range(2))
async def test_appenders_in_an_outage_do_not_keep_each_other_trying(world, devices):
    """One that has posted its append for a rival to save cannot know the outcome."""
    file, errors = await without_four(world), (UnavailableError, *[OutcomeUnknownError] * (devices > 2))
    await asyncio.gather(*(gives_up_in_time(world, file.cap, errors=errors) for _ in range(devices)))


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="a rival could still save what one has posted")
@simulated(seeds=range(2))
async def test_five_appenders_in_an_outage_all_learn_that_nothing_was_saved(world):
    file = await without_four(world)
    await asyncio.gather(*(gives_up_in_time(world, file.cap) for _ in range(5)))


@simulated(servers=14, group_bits=0, seeds=range(2))
async def test_nor_do_those_who_reach_seven_holders_and_too_few_of_the_council(world):
    file = await world.device().create(b"_")
    holders = world.holders(file)
    for server in world.servers:
        server.latency_s = world.random.uniform(0.01, 0.2)
        if server not in holders[:7]:
            server.kill(power=True)
    began_s = world.clock()
    files = [await world.device(timeout_s=TIMEOUT_S).open(file.cap) for _ in range(8)]
    errors = await asyncio.gather(*(one.append(b"A") for one in files), return_exceptions=True)
    assert world.clock() - began_s < 10 * TIMEOUT_S  # Each learns of the outage only in its turn.
    assert all("servers that look after it" in str(error) for error in errors)


@simulated(seeds=range(2))
async def test_a_holder_that_refuses_every_claim_does_not_make_an_outage_look_like_a_queue(world):
    file = await without_four(world)

    def refuse(end, number, body):
        if end.local is world.servers[-1] and kind_of(body) == Report.__name__:
            return messages.encode(replace(decode(end, body), granted=False))
        return body

    world.network.taps.append(refuse)
    await gives_up_in_time(world, file.cap)
    world.network.taps.remove(refuse)


@simulated(seeds=range(2))
async def test_rivals_all_save_when_the_outage_ends_in_time(world):
    file = await without_four(world)
    saves = [(await world.device(timeout_s=TIMEOUT_S).open(file.cap)).append(b"A") for _ in range(20)]
    await asyncio.sleep(TIMEOUT_S / 3)
    world.calm()
    await asyncio.gather(*saves)
    assert await file.read() == b"_" + 20 * b"A"


@simulated(packets=True)
async def test_abandoned_claims_do_not_pile_up_for_a_paused_holder(world):
    file = await world.device().create(b"_")
    for server in world.servers[:4]:
        server.pause()
    saving = (await (device := world.device(timeout_s=200)).open(file.cap)).append(b"A")
    most = 0
    for _ in range(150):
        await asyncio.sleep(1)
        most = max([most, *(len(call._requests) for call in device.host.calls._members.values())])
    assert 1 < most <= QUIET_REQUESTS
    world.calm()
    await saving


@simulated(servers=14, group_bits=0)
async def test_the_search_for_leftovers_waits_while_only_a_server_without_a_seat_is_up(world):
    await world.device().create(b"_")
    old = list(world.servers)
    for server in old:
        server.kill(power=True)
    world.loop.call_later(5, world.calm)
    [new] = await world.add_servers(1, wait=False)
    await world.until(lambda: new.server)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(new.server.membership, "_seats", {})
        world.loop.call_later(0, patch.undo)
        assert not list(await leftovers(world))
