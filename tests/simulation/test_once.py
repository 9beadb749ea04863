"""An edit with `once` may be repeated by any device, at any time, and is applied exactly once."""

import asyncio
import contextlib

import pytest

from tenfold.client.write.once import MAX_NAMES
from tenfold.errors import BadInputError, ConflictError, OutcomeUnknownError, RefusedError, TenfoldError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.protocol.wire.messages import Announce, Stored, Write
from tests.operations.test_quotas import set_quota
from tests.simulation.loop import KilledError
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened, random_file, scatter
from tests.simulation.world import simulated


@pytest.mark.parametrize("reached", range(11))
@simulated()
async def test_after_a_crash_and_many_other_saves(world, reached):
    """The writer dies when so many holders have its payment. Others make the very same one."""
    file = await created(world, b"")
    rules = world.hold(Stored, targets=[file.device]), world.hold(Write, targets=world.holders(file)[reached:])
    paying = file.append(b"pay 40\n", once="till:1")
    await asyncio.sleep(0.5)
    file.device.kill()
    await outcome(paying)
    for rule in rules:
        rule.lift()
    for number in range(15):
        await (await opened(world, file.cap)).append(b"pay 40\n", once=f"other:{number + 1}")
        await asyncio.sleep(20)
    heir = await opened(world, file.cap)
    stat = await heir.append(b"pay 40\n", once="till:1")
    assert await heir.read() == b"pay 40\n" * 16
    assert stat.offset == (0 if stat.repeated else 15 * 7)
    assert stat.repeated if reached >= 7 else reached or not stat.repeated


@simulated(seeds=range(6))
async def test_writers_that_repeat_until_they_succeed_amid_faults(world):
    rng, cap, offsets = world.random, (await created(world, b"")).cap, {}

    async def pay(name):
        file = await opened(world, cap)
        for number in range(1, 9):
            while (row := f"{name}:{number}") not in offsets:
                dying = world.loop.call_later(rng.choice((rng.random() / 50, 99)), file.device.kill)
                with contextlib.suppress(TenfoldError, KilledError):
                    offsets[row] = (await file.append(row.encode(), once=row)).offset
                dying.cancel()
                file = file if file.device.up else await opened(world, cap)
            await asyncio.sleep(rng.random() * 5)

    paying = asyncio.gather(*map(pay, "abc"))
    while not paying.done():
        lost = world.hold(rng.choice((Write, Stored, Announce)), where=lambda _: rng.random() < 0.5)
        await asyncio.sleep(rng.uniform(0, 15))
        lost.lift()
        await asyncio.sleep(rng.uniform(0, 3))
    await paying
    content = await (await opened(world, cap)).read()
    assert len(content) == 3 * 24
    assert {row: content.index(row.encode()) for row in offsets} == offsets


@simulated()
async def test_a_repeat_while_the_first_try_lies_on_three_servers(world):
    """Looking would find nothing, and the next writer might still build on it."""
    file = await created(world, b"")
    lost = world.hold(Write, targets=world.holders(file)[3:])
    assert isinstance(await outcome(file.append(b"pay", once="till:1")), OutcomeUnknownError)
    lost.lift()
    world.holders(file)[9].pause()
    await file.append(b"pay", once="till:1")
    assert await file.read() == b"pay"


@simulated()
async def test_every_kind_of_edit_and_a_whole_run_again(world):
    file = await created(world, b"")

    async def add(draft):
        await draft.write(draft.size, b"!")

    edits = (
        lambda once: file.replace(b"41", once=once),
        lambda once: file.update(lambda old: b"%d" % (int(old) + 1), once=once),
        lambda once: file.append(b"abc", once=once),
        lambda once: file.splice(0, 0, b"= ", once=once),
        lambda once: file.write(4, b"A", once=once),
        lambda once: file.truncate(6, once=once),
        lambda once: file.commit(add, once=once),
    )
    first = await asyncio.gather(*(edit(f"job:{number}") for number, edit in enumerate(edits, 1)))
    again = [await edit(f"job:{number}") for number, edit in enumerate(edits, 1)]
    assert await file.read() == b"= 42Ab!"
    assert [stat.offset for stat in first] == [None, None, 2, None, None, None, None]
    assert not any(stat.repeated for stat in first)
    assert all(stat.repeated and (stat.size, stat.sequence) == (7, first[-1].sequence) for stat in again)
    assert [stat.version for stat in again] == ["0" * 64] * 6 + [first[-1].version]


@simulated()
async def test_appends_that_share_a_version_each_say_where_they_landed(world):
    file = await created(world, b"head")
    files, rows = [file, await opened(world, file.cap)], [b"<%d>" % number for number in range(40)]
    stats = await asyncio.gather(*(files[at % 2].append(row) for at, row in enumerate(rows)))
    content = await file.read()
    assert [stat.offset for stat in stats] == list(map(content.index, rows))


@simulated()
async def test_a_number_is_used_up_only_by_an_edit_that_is_applied(world):
    file = await created(world, bytes(CHUNK_BYTES))
    await set_quota(world, 0)
    with pytest.raises(RefusedError, match="quota"):
        await file.append(b"x", once="till:1")
    with pytest.raises(ConflictError, match="no record of till:1"):
        await file.write(0, b"y", once="till:2")
    before = await file.stat()
    assert not (await file.write(0, b"y", if_version=before.version, once="till:1")).repeated
    assert (await file.write(0, b"y", if_version=before.version, once="till:1")).repeated


@simulated()
async def test_names_are_never_dropped_and_fit_beside_a_table_of_extents(world):
    file, content = await random_file(world, 300)
    await scatter(world, file, content, 12)
    for number in range(MAX_NAMES):
        await file.append(b"x", once=f"Zoë's till:{number}:1")
    with pytest.raises(RefusedError, match="64 names"):
        await file.append(b"x", once="one more:1")
    for offset in range(0, len(content), 30_000):
        await file.splice(offset, 0, b"inserted")
    assert (await file.append(b"x", once="Zoë's till:0:1")).repeated
    assert b"till" not in file.header.raw


@pytest.mark.parametrize("once", ["", "till", "till:", ":1", "till:0", "till:-1", "till:1.5", "till:" + "9" * 12, 17])
@simulated()
async def test_an_id_that_is_not_a_name_and_a_number_changes_nothing(world, once):
    file = await created(world, b"")
    with pytest.raises(BadInputError, match="till:17"):
        await file.append(b"x", once=once)
    assert await file.read() == b""
