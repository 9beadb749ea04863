"""A holder frees a copy only on the day on which it came. Any other it holds for eight days, whatever a key says."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from tenfold.format.caps import WriteCap
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag
from tenfold.format.statements import Header, Notice
from tenfold.format.tree import EMPTY
from tenfold.peers.days import Days
from tenfold.protocol.file import accept, holding
from tenfold.protocol.wire.history_messages import GetKeptHeaders
from tenfold.protocol.wire.messages import Announce, Fetch, Records
from tenfold.server.serving.bases import _empty
from tests.versions.helpers import contents, kept_bytes, later, on_device, settled
from tests.versions.holding import held, held_lists, limit, reviewed, set_time, today
from tests.versions.test_small_disks import stored_bytes

SIZE = 50_000


async def overwrite(world, grid, file):
    await file.write(0, world.random.randbytes(SIZE))


async def overwrite_and_forget(world, grid, file):
    await file.replace(world.random.randbytes(SIZE))
    await file.forget_history()


async def edit_bit_by_bit(world, grid, file):
    """Each edit replaces the copy on which the held version lies."""
    for at in range(0, SIZE, 10_000):
        await file.write(at, world.random.randbytes(10_000))
        await file.forget_history() if at else None
        await settled()


async def delete(world, grid, file):
    await file.delete()


async def edit_and_delete(world, grid, file):
    await file.write(0, b"x")
    await settled()
    await file.delete()


async def drop_the_section_on_history(world, grid, file):
    async def apply(draft):
        draft.history_key = b""
        await draft.write(0, b"x")

    await file.edit(apply)
    await settled()
    await overwrite(world, grid, file)


async def delete_by_a_lower_number(world, grid, file):
    """Servers take this deletion from a notice alone, and drop every version above it."""
    deed, signer = (await file.own_header()).deed, file.cap.signer
    end = Header.sign(signer, sequence=1, size=0, root=EMPTY, deed=deed, session=bytes(8), deleted=True)
    for server in world.servers:
        await grid.peers.ask(server.key, Announce(Notice.sign(signer, end.version).raw, end.raw), 5)
    world.history.holdings.clear()  # The checker takes writers to be honest.


ERASURES = [
    overwrite,
    overwrite_and_forget,
    edit_bit_by_bit,
    delete,
    edit_and_delete,
    drop_the_section_on_history,
    delete_by_a_lower_number,
]


async def two_days_old(world, grid, *, history=True):
    world.old_files = not history
    file = await grid.create(b"a draft")
    await file.replace(text := world.random.randbytes(SIZE))
    await later(world, 2, reviewed=False)
    return file, text


async def restart_all(world, *, power):
    for server in world.servers:
        server.kill(power=power)
    for server in world.servers:
        server.start()
    await asyncio.sleep(20)


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("erase", ERASURES)
@on_device(converges=False)
async def test_what_a_file_held_at_midnight_outlasts_any_erasure(world, grid, erase, history):
    file, text = await two_days_old(world, grid, history=history)
    await erase(world, grid, file)
    await asyncio.sleep(1)
    night = today(grid)
    assert await held(grid, file, night) == [text]
    await settled()
    assert await held(grid, file, night) == await held(grid, file, night - 1) == [text]
    await later(world, 7.5, reviewed=False)
    await reviewed(world)
    assert await held(grid, file, night) == [text]


@pytest.mark.parametrize("power", [False, True], ids=["killed", "power cut"])
@pytest.mark.parametrize("wait_s", [0.5, 20, 50, 200])
@pytest.mark.parametrize("erase", [overwrite_and_forget, edit_and_delete])
@on_device(converges=False)
async def test_holds_outlast_a_restart_of_all_servers(world, grid, erase, wait_s, power):
    file, text = await two_days_old(world, grid, history=power)
    await restart_all(world, power=power)  # The copy's day must last too.
    await erase(world, grid, file)
    await asyncio.sleep(wait_s)
    for _ in range(2):
        await restart_all(world, power=power)
        assert await held(grid, file, today(grid)) == [text]
        assert all(server.server.history.ceiling.held_bytes(grid.peers.key) > SIZE // 4 for server in world.servers)
        await settled()


@on_device(converges=False)
async def test_holds_outlast_a_second_crash_after_a_start_that_made_a_checkpoint(world, grid):
    file, text = await two_days_old(world, grid, history=False)
    await settled()
    await delete(world, grid, file)
    await asyncio.sleep(0.5)
    with mock.patch("tenfold.store.recovery.note_shortfall", mock.AsyncMock(return_value=True)):
        for server in world.servers:
            server.kill(power=True)
        world.calm()
        await asyncio.sleep(5)
    await restart_all(world, power=True)
    assert await held(grid, file, today(grid)) == [text]


@on_device(converges=False)
async def test_a_restart_after_midnight_holds_nothing_that_was_replaced_before(world, grid):
    file = await grid.create(b"0")
    for number in range(1, 5):
        await file.write(0, b"%d" % number)
    await asyncio.sleep(0.5)
    for server in world.servers:
        server.kill(power=True)
    await later(world, 1, reviewed=False)
    await restart_all(world, power=True)
    assert await held(grid, file, holders=1) == []


@on_device(converges=False)
async def test_the_room_of_a_deleted_file_comes_back_after_eight_days_and_two_hours(world, grid):
    file = await grid.create(world.random.randbytes(3_000_000))
    await later(world, 1, reviewed=False)
    await file.delete()
    await settled()
    assert (await grid.usage()).used_bytes == 0
    await set_time(world, grid, 8 * 24 + 1.5)
    await reviewed(world)
    assert len(await held(grid, file)) == 1
    await later(world, 1 / 24, reviewed=False)
    await reviewed(world)
    assert not any(map(kept_bytes, world.servers)) and max(map(stored_bytes, world.servers)) < 200_000


@on_device(converges=False)
async def test_a_temporary_file_costs_nothing(world, grid):
    file = await grid.create(world.random.randbytes(SIZE))
    await file.replace(world.random.randbytes(SIZE))
    await file.delete()
    await asyncio.sleep(2)
    assert not any(server.server.history.ceiling.held_bytes(grid.peers.key) for server in world.servers)
    await settled()
    assert not any(map(kept_bytes, world.servers))


@on_device()
async def test_a_held_version_that_was_erased_is_no_history_and_one_that_was_not_stays_for_thirty_days(world, grid):
    files = [await grid.create(b"old") for _ in range(2)]
    await later(world, 1, reviewed=False)
    for file in files:
        await file.replace(b"new")
    await files[0].forget_history()
    assert [await held(grid, file) for file in files] == [[b"old"], [b"old"]]
    await later(world, 9, reviewed=False)
    await reviewed(world)
    assert [await held(grid, file) for file in files] == [[], [b"old"]]
    assert [await contents(file) for file in files] == [[b"new"], [b"old", b"new"]]


@pytest.mark.parametrize("history", [True, False], ids=["with history", "from before history"])
@pytest.mark.parametrize("is_shelved", [False, True])
@on_device(converges=False)
async def test_servers_hand_what_they_hold_only_to_a_write_cap(world, grid, history, is_shelved):
    file, _ = await two_days_old(world, grid, history=history)
    version, index = (await file.own_header()).id, file.cap.index
    await file.delete()
    await (settled() if is_shelved else asyncio.sleep(10))
    own, holder = holding.proof_for(file.cap.signer, grid.peers.key), world.holders(file)[0].key
    others = holding.proof_for(file.cap.signer, holder), holding.proof_for(WriteCap(bytes(32)).signer, grid.peers.key)
    for proof in b"", *others:
        assert not (await held_lists(grid, file, proof)).offers
        assert not (await grid.peers.ask(holder, GetKeptHeaders(index, [version], proof), 5)).headers
        for kept in False, True:
            reply = await grid.peers.ask(holder, Fetch(index, version, 0, 0, 1, kept=kept, proof=proof), 5)
            assert reply.reason == Reason.NOT_HELD
    assert isinstance(await grid.peers.ask(holder, Fetch(index, version, 0, 0, 1, kept=True, proof=own), 5), Records)


@on_device(converges=False)
async def test_holds_do_not_give_way_to_a_lowered_quota(world, grid):
    file, text = await two_days_old(world, grid)
    await file.delete()
    await limit(world, grid, 1)
    await reviewed(world)
    assert await held(grid, file) == [text]


@on_device(converges=False)
async def test_holds_do_not_give_way_to_full_disks(world, grid):
    file = await grid.create(text := world.random.randbytes(3_000_000))
    await later(world, 1, reviewed=False)
    for server in world.servers:
        server.drive.fill()
    await file.delete()
    with pytest.raises(Exception, match="full"):
        await grid.create(world.random.randbytes(3_000_000))
    await reviewed(world)
    assert await held(grid, file) == [text]


@pytest.mark.parametrize("device_skew_s", [0, -3 * 86400, 400 * 86400 + 7000])
@on_device()
async def test_holders_whose_clocks_differ_hold_the_same_version_of_a_busy_file(world, grid, device_skew_s):
    file = await grid.create(b"00")
    await set_time(world, grid, 23.5)
    night = today(grid) + 1
    for number, server in enumerate(world.servers):
        server.skew_s += (number - 5) * 240
    world.devices[0].skew_s += device_skew_s
    await file.stat()
    for number in range(1, 13):
        await file.write(0, b"%02d" % number)
        assert await file.read() == b"%02d" % number
        await asyncio.sleep(0.1)  # A reply that was in flight as the clocks jump would seem seven minutes slow.
        await later(world, 7 / 1440, reviewed=False)
    assert await held(grid, file, night) == await held(grid, file, holders=1) == [b"05"]


@pytest.mark.parametrize("days", [-99, -1, 1, 99])
@pytest.mark.parametrize("hours", [24.5, 25.5, 47.5])
@on_device(converges=False)
async def test_a_false_day_frees_nothing_that_came_before_the_last_midnight_but_one(world, grid, days, hours):
    file = await grid.create(b"true")
    await later(world, 1, reviewed=False)
    night = today(grid)
    await set_time(world, grid, hours - 24 * (hours > 25))
    with mock.patch.object(Days, "to_sign", lambda *_: today(grid) + days):
        for text in b"fake", b"junk":
            await file.write(0, text)
        await file.delete()
    assert await held(grid, file, night) == [b"true"]


@on_device()
async def test_a_copy_that_came_while_the_clocks_were_far_ahead_is_held_once_they_are_right(world, grid):
    for machine in world.network.machines.values():
        machine.skew_s += 400 * 86400
    file = await grid.create(b"old")
    for machine in world.network.machines.values():
        machine.skew_s -= 400 * 86400
    await file.delete()
    assert await held(grid, file) == [b"old"]


@on_device(protocol_6=False)
async def test_no_day_is_signed_until_the_feature_is_on_and_then_an_old_file_is_held_at_once(world, grid):
    world.old_files = True
    file = await grid.create(b"one")
    await file.write(0, b"two")
    assert Tag.DAY not in (await file.own_header()).tags and await held(grid, file, holders=1) == []
    await world.enable_protocol_6()
    await file.stat()
    await asyncio.sleep(5)
    for text in b"3rd", b"4th":
        await file.write(0, text)
    assert await held(grid, file) == [b"two"] and await held(grid, file, today(grid), holders=1) == []


@pytest.mark.parametrize("is_shelved", [False, True])
@on_device(converges=False)
async def test_a_held_version_is_not_laid_on_a_copy_that_lacks_its_chunks(world, grid, is_shelved):
    """A thief has the holders take a saved version by its header alone, and deletes the file before they fill it."""

    async def attack(server):
        def with_empty_copy(state):
            state, share = accept.with_notice(state, Notice.sign(signer, empty.version)), state.copies[0].share
            return accept.with_empty_copy(state, empty, share), _empty(empty, share)

        await server.shares.learn(index, with_empty_copy)
        await server.history.keeper._settle_file(index)
        await server.shares.store_notice(Announce(Notice.sign(signer, end.version).raw, end.raw))

    file, text = await two_days_old(world, grid)
    await file.write(0, b"x")
    await (settled() if is_shelved else asyncio.sleep(1))
    last, signer, index = await file.own_header(), file.cap.signer, file.cap.index
    sign = partial(Header.sign, signer, deed=last.deed, session=bytes(8))
    empty = sign(sequence=last.sequence + 100, size=last.size, root=last.root, parent=last.id)
    end = sign(sequence=last.sequence + 200, size=0, root=EMPTY, deleted=True)
    await asyncio.gather(*(server.run(attack(server.server)) for server in world.servers))
    world.history.holdings.clear()
    await settled()
    assert await held(grid, file, today(grid)) == [text]


@pytest.mark.parametrize("how", ["a small edit", "all in place", "a splice"])
@on_device(protocol_6=False)
async def test_what_an_edit_overwrites_in_a_file_from_before_history_can_be_restored(world, grid, how):
    """The file has had an insertion, so no edit in place begins its history."""
    world.old_files = True
    file = await grid.create(world.random.randbytes(400_000))
    await file.splice(0, 0, b"a line at the top")
    world.old_files, old = False, await file.read()
    await world.enable_protocol_6()
    await file.stat()
    await asyncio.sleep(5)
    if how == "a splice":
        await file.splice(0, 360_000, world.random.randbytes(350_000))
    else:
        await file.write(0, world.random.randbytes(3 if how == "a small edit" else len(old)))
    await settled()
    assert (await contents(file))[0] == old
    await file.restore((await file.history())[-1])
    assert await file.read() == old
