"""A large save leaves a home once, and no coder can cost it more than time."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from model.stripes import RULES, exhaust_stripes
from tenfold.client.write import striper
from tenfold.errors import RefusedError
from tenfold.format.refusal import Reason
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Commit, Done, Part, PassedOn, Refused
from tenfold.protocol.wire.stripe_messages import Gather, Stripe, TakeShare
from tenfold.server.serving import stripes
from tenfold.store.store import Store
from tests.refusals import flipped
from tests.simulation.machines import outcome
from tests.simulation.taps import decode, kind_of
from tests.simulation.world import simulated

SIZE, MBIT = 6_000_000, 5
COPY_S = 8 * SIZE / MBIT / 1e6
"""Sent directly, a save takes 3.8 times this."""


def at_home(world, mbit=MBIT, name="member"):
    for number, server in enumerate(world.servers):
        server.latency_s = 0.01 + 0.002 * number
        server.set_line(1000, 20)
    device = world.device(name)
    device.set_line(1000, mbit)
    world.network.jitter_s = 0
    return device


def listen(world, *kinds):
    """The list gains (sender, receiver, message) for each."""

    def tap(end, number, body):
        if kind_of(body) in {kind.__name__ for kind in kinds}:
            heard.append((end.local, end.remote, decode(end, body)))
        return body

    heard = []
    meddle(world, tap)
    return heard


def meddle(world, tap):
    tap.stop = lambda: world.network.taps.remove(tap)
    world.network.taps.append(tap)


async def save(world, device, size=SIZE):
    """The bytes that the device sent for each byte, and the time. Seven disks must have it when it returns."""
    began_at, before = world.clock(), device.host.uplink.sent_bytes
    file = await device.create(data := world.random.randbytes(size))
    figures = (device.host.uplink.sent_bytes - before) / size, world.clock() - began_at
    held = {server: state.copies[-1] for server, state in (await world.states(file.cap.index)).items() if state.copies}
    assert sum([not copy.missing and await server.is_intact(copy) for server, copy in held.items()]) >= 7
    assert await (await world.device().open(file.cap)).read() == data
    return figures


def test_the_model_holds():
    result = exhaust_stripes(3)
    assert not result.failure and result.saves > 100


@pytest.mark.parametrize("rule", RULES)
def test_the_model_fails_without_any_one_rule(rule):
    assert exhaust_stripes(2, without=rule).failure


@pytest.mark.parametrize("history", [False, True])
def test_all_ten_get_a_save_that_is_sent_once(history):
    @simulated(packets=True)
    async def play(world):
        world.old_files = not history
        commits = listen(world, Commit)
        sent, took_s = await save(world, at_home(world))
        assert sent < 1.5 and took_s < 1.6 * COPY_S
        await world.until(lambda: len(commits) == 10)
        assert not any(server.server.stripes.memory.used for server in world.servers)

    play()


@simulated(packets=True)
async def test_a_fast_line_asks_nothing_of_volunteers(world):
    sent = listen(world, Stripe)
    await save(world, at_home(world, 1000))
    assert not sent


@simulated(packets=True)
async def test_a_members_own_limit_counts_as_a_thin_line(world):
    (device := at_home(world, 1000)).host.uplink.limit(MBIT * 1e6 / 8)
    sent, took_s = await save(world, device)
    assert sent < 1.5 and COPY_S < took_s < 1.6 * COPY_S


@simulated(packets=True)
async def test_passing_on_keeps_within_volunteers_limits_and_lines(world):
    async def watch():
        while True:
            seen.append([(one.host.uplink.sent_bytes, one.uplink.free_at - world.clock()) for one in world.servers])
            await asyncio.sleep(0.05)

    device, seen = at_home(world), []
    for capped, thin in zip(world.servers[:5], world.servers[5:], strict=True):
        capped.host.uplink.limit(700_000)
        thin.set_line(1000, 15)
    watching = asyncio.create_task(watch())
    await device.create(world.random.randbytes(SIZE))
    watching.cancel()
    in_a_second = [after[n][0] - before[n][0] for before, after in zip(seen, seen[20:], strict=False) for n in range(5)]
    assert 300_000 < max(in_a_second) < 800_000
    # A small save needs seven holders, so it waits only if four have a queue at once.
    queued = [sum(queue_s > 0.01 for _, queue_s in one) for one in seen]
    assert max(queued) < 4 and sum(queued) < len(seen) / 4


@simulated(packets=True)
async def test_coders_are_used_again_after_an_outage(world):
    world.patches.enter_context(mock.patch.object(striper, "REST_S", 3.0))
    held, passed = world.hold(TakeShare), listen(world, PassedOn)
    saving = asyncio.create_task(save(world, at_home(world, 2)))
    await world.until(lambda: len({coder for _, coder, _ in held.caught}) >= 7)
    await asyncio.sleep(30)
    failed = {coder for _, coder, _ in held.caught}
    held.lift()
    await saving
    assert failed & {coder for coder, _, _ in passed}


@simulated(packets=True)
async def test_a_stripe_may_take_longer_than_any_timeout(world):
    headers = listen(world, Stripe, Commit)
    sent, _ = await save(world, at_home(world, 0.15), 2_000_000)
    assert sent < 2 and len({message.header for *_, message in headers}) == 1


@pytest.mark.parametrize("fault", ["silent", "corrupt", "refuses", "swallows", "boasts", "dies", "away"])
@simulated(packets=True)
async def test_three_bad_holders_cost_only_time(world, fault):
    def tap(end, number, body):
        kind = kind_of(body)
        if end.local in bad and kind == "PassedOn" and fault in ("corrupt", "refuses"):
            reply = decode(end, body)
            altered = replace(reply, records=flipped(reply.records, 9))
            return messages.encode(altered if fault == "corrupt" else Refused(Reason.BUSY))
        if end.remote in bad and kind == {"boasts": "Gather", "swallows": "Stripe"}.get(fault, "TakeShare"):
            if fault == "boasts":
                end.peer.inject(number, messages.encode(Done()))
            if fault == "dies":
                world.loop.call_soon(end.remote.kill)
            return body if fault in ("corrupt", "refuses") else None
        return body

    device, bad = at_home(world), world.servers[:3]
    meddle(world, tap)
    for server in bad if fault == "away" else ():
        server.pause()
    sent, took_s = await save(world, device)
    assert sent < 2.2 and took_s < 2.6 * COPY_S


@pytest.mark.parametrize("fault", ["swallows", "trickles"])
@simulated(packets=True, converges=False)
async def test_bad_coders_cost_little_although_a_longer_save_keeps_the_line_busy(world, fault):
    device, sent, bad = at_home(world), listen(world, Stripe), world.servers[:3]
    file = await device.create(b"first")
    longer = device.run(device.grid.create(world.random.randbytes(6 * SIZE)))
    await world.until(lambda: len(sent) > 5)
    if fault == "swallows":
        world.hold(Stripe, targets=bad)
    for server in bad if fault == "trickles" else ():
        server.set_line(1000, 0.05)
    began_at = world.clock()
    stat = await file.write(0, world.random.randbytes(SIZE * 2 // 3))
    # That is how long ten shares of it would take on half of the line.
    assert world.clock() - began_at < 5 * COPY_S and stat.sequence == 2 and not longer.done()
    device.kill()
    await outcome(longer)


@simulated(packets=True)
async def test_holders_that_cannot_reach_each_other_get_their_shares_directly(world):
    held = world.hold(TakeShare)
    _, took_s = await save(world, at_home(world))
    assert held.caught and took_s < 4.6 * COPY_S


@simulated(packets=True)
async def test_volunteers_without_traffic_or_bandwidth_to_spare_pass_nothing_on(world):
    sent = listen(world, Stripe, TakeShare)
    for server in world.servers[:2]:
        server.server.budget.has_traffic_to_spare = False
    for server in world.servers[2:4]:
        server.host.uplink.limit(500_000)
    assert (await save(world, at_home(world)))[0] < 1.5
    assert {receiver for _, receiver, _ in sent}.isdisjoint(world.servers[:4])


@simulated(packets=True, converges=False)
async def test_a_coder_gives_each_share_once_and_only_to_its_holder(world):
    async def ask(machine, request):
        peers = machine.grid.peers if machine is device else machine.server.peers
        return await machine.run(peers.ask(coder.key, request, 30))

    device, gathers, sent = at_home(world), world.hold(Gather), listen(world, Stripe)
    saving = device.run(device.grid.create(world.random.randbytes(SIZE)))
    await world.until(lambda: gathers.caught)
    device.kill()
    await outcome(saving)
    device.start()
    gathers.lift()
    _, holder, gather = gathers.caught[0]
    coder, stripe = next((to, one) for _, to, one in sent if one.first == gather.first)
    take = TakeShare(coder.server.shares.header(gather.header).id, gather.share, gather.first, gather.count)
    other = next(server for server in world.servers if server not in (holder, coder))
    replies = [await ask(machine, take) for machine in (device, other, holder, holder)]
    assert [type(reply) for reply in replies] == [Refused, Refused, PassedOn, Refused]
    assert (await ask(other, stripe)).reason == (await ask(other, gather)).reason == Reason.NOT_ADMITTED
    assert (await ask(device, replace(gather, share=stripe.share, coder=bytes(32)))).reason == Reason.NOT_HELD
    await asyncio.sleep(stripes.KEPT_S)
    for sealed, reason in (flipped(stripe.sealed, 9), Reason.BAD_PROOF), (stripe.sealed[1:], Reason.INCOMPLETE):
        assert (await ask(device, replace(stripe, sealed=sealed))).reason == reason
    assert not coder.server.stripes.memory.used


@simulated(packets=True)
async def test_shares_that_come_late_disturb_no_later_attempt(world):
    device = at_home(world)
    file = await device.create(b"first")
    late, first = world.hold(PassedOn), listen(world, Gather)

    def refuse_first_attempt(end, number, body):
        if kind_of(body) != "Commit" or decode(end, body).header != first[0][2].header:
            return body
        return end.peer.inject(number, messages.encode(Refused(Reason.BUSY)))

    meddle(world, refuse_first_attempt)
    commits, saving = world.hold(Commit), file.write(0, data := world.random.randbytes(2_000_000))
    await world.until(lambda: late.caught)
    late.lift()
    await world.until(lambda: len(commits.caught) >= 10)
    refusals = listen(world, Refused)
    late.release()
    await asyncio.sleep(0.5)
    commits.release()
    await saving
    reasons = {refusal.reason for *_, refusal in refusals}
    assert Reason.STALE in reasons and Reason.INCOMPLETE not in reasons and await file.read() == data


@simulated(packets=True)
async def test_a_stripe_that_comes_late_spoils_no_commit(world):
    async def sync_slowly(store, extents):
        syncing.add(store)
        while not released:
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.5)
        await sync(store, extents)

    sync, syncing, released = Store.sync_staged, set(), False
    world.patches.enter_context(mock.patch.object(Store, "sync_staged", sync_slowly))
    late, refusals = world.hold(Stripe, targets=world.servers[:4]), listen(world, Refused)
    saving = asyncio.create_task(save(world, at_home(world), SIZE // 3))
    await world.until(lambda: len(syncing) == 10)
    late.release()
    released = True
    await saving
    assert late.caught and not refusals


@simulated(packets=True)
async def test_an_interrupted_save_goes_on_where_it_stopped(world):
    device, data, gathers = at_home(world), world.random.randbytes(3 * SIZE), listen(world, Gather)
    file = await device.create(b"first")
    saving = file.write(0, data)
    await world.until(lambda: gathers and gathers[-1][2].first * 4096 > 0.85 * len(data))
    device.kill()
    await outcome(saving)
    device.start()
    await (file := await device.open(file.cap)).write(0, data)
    assert device.host.uplink.sent_bytes < 0.5 * len(data) and await file.read() == data


@simulated(packets=True)
async def test_a_save_over_quota_is_not_passed_on(world):
    device, sent = at_home(world), listen(world, Part, Stripe, TakeShare)
    world.patches.enter_context(mock.patch("tenfold.server.limits.quota._limit", lambda *_: 100_000))
    assert isinstance(await outcome(device.create(world.random.randbytes(SIZE))), RefusedError)
    assert device.host.uplink.sent_bytes < SIZE and not any(isinstance(one, TakeShare) for *_, one in sent)


@pytest.mark.parametrize(("running_s", "stopped_s"), [(0.02, 0.2), (0.01, 0.5), (0.005, 1.0)])
@simulated(packets=True, converges=False)
async def test_a_device_that_is_short_of_processor_time_still_sends_its_data_about_once(world, running_s, stopped_s):
    async def starve():
        while True:
            await asyncio.sleep(running_s)
            device.pause()
            await asyncio.sleep(stopped_s)
            device.resume()

    device, starving = at_home(world, 20), asyncio.ensure_future(starve())
    sent, _ = await save(world, device, 24 << 20)
    starving.cancel(), device.resume()
    assert sent < 1.4
