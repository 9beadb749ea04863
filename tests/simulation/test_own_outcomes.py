"""Each edit is told its own outcome, and a version that holds nothing which came after it."""

import asyncio

import pytest

from tenfold.errors import ConflictError, RefusedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Stored
from tests.operations.test_quotas import set_quota
from tests.simulation.splicing import created, opened
from tests.simulation.world import simulated


@pytest.mark.parametrize("rival", [b"", b" rival"])
@simulated()
async def test_a_save_that_a_rival_built_on_returns_its_own_version(world, rival):
    file = await created(world, b"old")
    unheard = world.hold(Stored, targets=[file.device])
    saving = file.replace(b"mine")
    await asyncio.sleep(0.5)
    if rival:
        await (await opened(world, file.cap)).append(rival)
    unheard.lift()
    stat = await saving
    assert stat.size == 4
    for version in stat.version, stat.last_change:
        if rival:
            with pytest.raises(ConflictError):
                await file.replace(b"mine again", if_version=version)
    if not rival:
        await file.replace(b"mine again", if_version=stat.version)
    assert await file.read() == b"mine" + (rival or b" again")


@simulated()
async def test_the_version_of_an_update_holds_no_later_edit_of_the_same_program(world):
    file = await created(world, b"")
    _, updated, _ = await asyncio.gather(file.append(b"a"), file.update(bytes.upper), file.append(b"b"))
    with pytest.raises(ConflictError):
        await file.replace(b"A, edited", if_version=updated.version)


@pytest.mark.parametrize("how", ["replace", "append"])
@simulated()
async def test_a_repeat_names_a_version_only_if_nothing_has_followed_the_edit(world, how):
    file = await created(world, b"")
    before = await file.stat()

    def call():
        return getattr(file, how)(b"mine", if_version=before.version, once="editor:1")

    first, again = await call(), await call()
    assert again.version == (first.version if how == "replace" else "0" * 64)  # An append's record has its offset.
    await (await opened(world, file.cap)).write(0, b"M")
    repeat = await call()
    assert repeat.repeated
    with pytest.raises(ConflictError):
        await file.replace(b"mine again", if_version=repeat.version)


@simulated()
async def test_a_repeated_append_with_a_fresh_condition_does_not_name_a_colleagues_version(world):
    file = await created(world, b"")
    seen = await file.append(b"mine", once="till:1")
    await (await opened(world, file.cap)).write(0, b"M")
    repeat = await file.append(b"mine", if_version=seen.version, once="till:1")
    assert (repeat.repeated, repeat.offset) == (True, 0)
    with pytest.raises(ConflictError):
        await file.replace(b"mine, edited", if_version=repeat.version)


@simulated()
async def test_an_edit_that_awaits_a_cancelled_task_cancels_no_other(world):
    file = await created(world, b"")

    async def wait_in_vain(draft):
        (task := asyncio.create_task(asyncio.sleep(1))).cancel()
        await task

    async def together():
        calls = file.file.append(b"a"), file.file.append(b"b"), file.file.edit(wait_in_vain), file.file.append(b"c")
        return await asyncio.gather(*calls, return_exceptions=True)

    results = await file.device.run(together())
    assert [isinstance(result, asyncio.CancelledError) for result in results] == [False, False, True, False]
    assert await file.device.run(file.file.read()) == b"abc"


@simulated()
async def test_an_edit_that_does_not_fit_is_refused_alone(world):
    file = await created(world, bytes(10))
    await file.append(b"1", once="till:1")
    await set_quota(world, 0)
    results = await asyncio.gather(
        file.write(0, b"a"),
        file.append(b"1", once="till:1"),
        file.write(1, b"b"),
        file.append(bytes(2 * CHUNK_BYTES), once="till:2"),
        file.write(1, b"c"),
        file.append(bytes(2 * CHUNK_BYTES)),
        return_exceptions=True,
    )
    told = [type(result) if isinstance(result, Exception) else result.repeated for result in results]
    assert told == [False, True, False, RefusedError, False, RefusedError]
    assert await file.read() == b"ac" + bytes(8) + b"1"


@simulated()
async def test_a_slow_edit_whose_base_a_rival_has_superseded_runs_again(world):
    rival = await created(world, world.random.randbytes(100 * CHUNK_BYTES))
    file = await opened(world, rival.cap)

    async def slow(draft):
        await asyncio.sleep(8)
        await draft.write(50 * CHUNK_BYTES + 1, b"slow")

    editing = file.edit(slow)
    while not editing.done():
        await rival.append(b"line")
        await asyncio.sleep(1)
    await editing
    assert await file.read(50 * CHUNK_BYTES + 1, 4) == b"slow"


@simulated()
async def test_a_retry_with_the_same_condition_works_after_any_number_of_refusals(world):
    file = await created(world, b"text")
    await set_quota(world, 0)
    version = None
    for _ in range(3):
        with pytest.raises(RefusedError, match="quota"):
            await file.append(bytes(2 * CHUNK_BYTES), if_version=version)
        version = version or (await file.stat()).version
    await file.write(0, b"T", if_version=version)
    with pytest.raises(ConflictError):
        await file.write(0, b"t", if_version=version)


@simulated()
async def test_a_colleagues_fast_clock_does_not_leave_an_edit_unknown(world):
    file = await created(world, b"")
    colleagues = [await opened(world, file.cap) for _ in range(15)]
    colleagues[0].device.skew_s = 3600.0
    for colleague in colleagues:
        await colleague.append(b".")
    await asyncio.sleep(130)
    await colleagues[0].append(b".")
    await file.append(b"!")
    assert await file.read() == b"." * 16 + b"!"
