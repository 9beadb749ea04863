"""A quota counts the size of a member's files, also while their saves are under way."""

import asyncio

from tenfold.errors import RefusedError, TenfoldError
from tenfold.protocol.wire.messages import Stored
from tests.operations.test_quotas import set_quota
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated

MB = 1_000_000


@simulated(converges=False)
async def test_files_that_are_extended_in_quick_succession_share_one_quota(world):
    await set_quota(world, 5 * MB)
    files = [await created(world, b"") for _ in range(4)]
    results = [await outcome(file.truncate(4 * MB)) for file in files]
    assert [isinstance(result, RefusedError) for result in results] == [False, True, True, True]


@simulated(converges=False)
async def test_an_overwrite_that_is_under_way_does_not_count_twice(world):
    await set_quota(world, 3 * MB)
    large, log = await created(world, world.random.randbytes(2 * MB)), await created(world, b"")
    slow = world.hold(Stored, targets=[large.device])
    overwriting = large.replace(world.random.randbytes(2 * MB))
    await world.until(lambda: len(slow.caught) == 10)
    await asyncio.sleep(0.05)
    await log.append(b"line\n")
    slow.release()
    await overwriting


@simulated(converges=False)
async def test_a_replacement_needs_room_only_for_what_it_adds(world):
    await set_quota(world, 3 * MB)
    file = await created(world, world.random.randbytes(2 * MB))
    await file.replace(world.random.randbytes(2 * MB + 100_000))
    assert isinstance(await outcome(file.replace(world.random.randbytes(3 * MB + 100_000))), RefusedError)


@simulated(converges=False)
async def test_overwrites_that_follow_each_other_pass_a_full_quota(world):
    file = await created(world, world.random.randbytes(64 << 10))
    await set_quota(world, 0)
    await file.write(0, b"takes a claim")
    saves = []
    for _ in range(40):
        saves.append(file.write(0, world.random.randbytes(64 << 10)))
        await asyncio.sleep(0.0005)
    await asyncio.gather(*saves)


@simulated(converges=False)
async def test_trimming_the_file_of_a_revoked_member_takes_it_over_only_within_the_quota(world):
    owner = world.device(name="departing")
    cap = (await owner.run(owner.grid.create(world.random.randbytes(4 * MB)))).cap
    world.amend(revoked=(owner.identity.signer.key,))
    await set_quota(world, MB)
    file = await opened(world, cap)
    assert isinstance(await outcome(file.truncate(4 * MB - 10_000)), TenfoldError)
    assert (await file.truncate(MB // 2)).size == MB // 2


@simulated(converges=False)
async def test_a_file_that_is_cut_and_grows_again_at_once_counts_once(world):
    await set_quota(world, 3 * MB)
    file = await created(world, world.random.randbytes(2 * MB))
    await asyncio.gather(file.truncate(0), file.truncate(2 * MB))
