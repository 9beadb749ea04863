"""A save costs its member once however often it is tried, and a silent server changes nothing about the quota."""

import asyncio
from unittest import mock

import pytest

from tenfold.client.api import usage
from tenfold.errors import OutcomeUnknownError, RefusedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.accounting import grid_total, over_quota_detail, over_quota_numbers, share_bytes
from tenfold.protocol.wire.messages import Commit, Look, Part, Write
from tenfold.server.limits.audit import TRUST_NEAR_S
from tests.operations.test_quotas import MEMBER, set_quota
from tests.simulation.test_giving_way import PART, filled
from tests.simulation.world import simulated


def refuse(server, reason, detail=""):
    def admit(*_):
        raise Refusal(reason, detail)

    server.server.quota._audits.check = admit


@pytest.mark.parametrize("is_new", [True, False], ids=["a new file", "a replacement"])
@simulated(converges=False)
async def test_the_attempts_at_one_save_are_charged_once(world, is_new):
    device = world.device(timeout_s=120)
    file = device.grid.file(WriteCap(world.random.randbytes(32)))
    if not is_new:
        await device.run(file.create(b"small", None, new_key=True))
    takers, others = world.servers[:6], world.servers[6:]
    for server in others:
        refuse(server, Reason.BUSY)
    world.hold(Look, sources=others)  # Or repair would bring them an attempt.
    content = world.random.randbytes(PART)
    saving = device.run(file.create(content, None, new_key=True) if is_new else file.replace(content))
    await asyncio.sleep(20)
    assert len((await takers[0].state(file.cap.index)).copies) >= 6
    assert takers[0].server.store.usage(MEMBER) < share_bytes(PART * 3 // 2)
    for server in others:
        del server.server.quota._audits.check
    world.calm()
    await saving
    for server in world.servers[4:]:
        server.kill()
    reader = world.device()
    assert await reader.run(reader.grid.file(file.cap).read()) == content


async def split_verdict(world, trashed):
    """Six holders take anything, three go by the quota, and one is silent."""
    device = world.device(timeout_s=20)
    for _ in range(20):
        await device.run(device.grid.create(world.random.randbytes(PART)))
    root = device.grid.path(await filled(world, trashed))
    file = device.grid.file(WriteCap(world.random.randbytes(32)))
    *takers, silent = world.holders(file)[3:]
    for server in world.servers:
        await server.run(server.server.quota._audits._audit(MEMBER, 0, 0, b""))
    for server in takers:
        server.server.quota.admit = lambda *_: None
    for server in world.holders(file)[:3]:
        audits = server.server.quota._audits
        audits._sample = audits._sample._replace(fair_part=0.01)  # As if it had many of the member's files.
    world.hold(Write, Part, Commit, targets=[silent])
    return device, root, file


@simulated(servers=14, group_bits=3, converges=False)
async def test_the_trash_gives_way_if_three_refuse_and_one_is_silent(world):
    device, root, file = await split_verdict(world, 8)
    await device.run(file.create(world.random.randbytes(3 * PART), None, new_key=True))
    assert len(await device.run(root.trash())) in (3, 4)  # Three are needed, and counts may be an eighth too high.


@simulated(servers=14, group_bits=3, converges=False)
async def test_the_quota_is_named_if_three_refuse_and_one_is_silent(world):
    device, root, file = await split_verdict(world, 1)
    with pytest.raises(Exception, match="you are over quota") as raised:
        await device.run(file.create(world.random.randbytes(6 * PART), None, new_key=True))
    assert isinstance(raised.value, RefusedError) or isinstance(raised.value.__cause__, RefusedError)
    assert len(await device.run(root.trash())) == 1


@simulated(servers=14, group_bits=3, converges=False)
async def test_the_trash_gives_way_although_the_devices_own_count_is_a_little_low(world):
    device, root, file = await split_verdict(world, 8)
    with mock.patch.object(usage, "grid_total", lambda *counted: 0.95 * grid_total(*counted)):
        await device.run(file.create(world.random.randbytes(PART // 2), None, new_key=True))
    assert len(await device.run(root.trash())) == 7


@simulated(servers=14, group_bits=3, converges=False)
async def test_three_liars_cost_no_trash_while_a_fourth_holder_is_silent(world):
    device = world.device(timeout_s=20)
    root = device.grid.path(await filled(world, 8))
    await set_quota(world, 20 * PART)
    file = device.grid.file(WriteCap(world.random.randbytes(32)))
    silent, *liars = world.holders(file)[:4]
    for server in liars:
        refuse(server, Reason.OVER_QUOTA, over_quota_detail(*map(share_bytes, (20 * PART, 20 * PART, 3 * PART))))
    world.hold(Write, Part, Commit, targets=[silent])
    world.hold(Look, sources=[silent, *liars])
    with pytest.raises((UnavailableError, OutcomeUnknownError), match=r"only . of the 7"):
        await device.run(file.create(world.random.randbytes(3 * PART), None, new_key=True))
    assert len(await device.run(root.trash())) == 8


@simulated(servers=14, group_bits=3, converges=False)
async def test_a_count_waits_only_once_for_a_silent_server(world):
    counter, silent = world.servers[:2]
    silent.pause()
    await counter.run(counter.server.quota._audits._audit(MEMBER, 0, 0, b""))
    began_s = world.clock()
    await counter.run(counter.server.quota._audits._audit(MEMBER, 0, 0, world.random.randbytes(32)))
    assert world.clock() - began_s < TRUST_NEAR_S


@pytest.mark.parametrize("lie", ["9000 1000 50", "990 1 50", "990 1000 9000", "0 0 9000"])
@pytest.mark.parametrize("honest", [1, 4, 7])
def test_three_liars_cannot_make_a_shortage_larger(lie, honest):
    used, allowed, needed = over_quota_numbers([lie] * 3 + ["990 1000 50"] * honest)
    assert used <= 990 and allowed >= 1000 and needed <= 50
