"""A former holder frees an earlier version only on proof, and says what it waits for until then."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.admin import holdups
from tenfold.client.api.health import repair
from tenfold.errors import OutcomeUnknownError
from tenfold.protocol.file.keeping import DAYS
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.wire.history_messages import GetKept, KeptLacking, MendKept
from tenfold.protocol.wire.messages import Done, Fetch
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.history.space import AUDIT_S
from tenfold.store import cleaner
from tests.repair.scripts import offers
from tests.repair.test_leaving import has_left, leave, publish, status, until_left
from tests.simulation.test_meddling_servers import always
from tests.versions.helpers import contents, kept_bytes, later, on_device, settled, shelved
from tests.versions.test_full_lists import give_way
from tests.versions.test_mending import edited, spoil, until_up


async def replace_all(world, file):
    """Returns the old servers, once the new ones hold every slot."""
    old = [server for server in world.servers if server.server]
    await world.add_servers(10, wait=False)
    world.retire(*old)
    await publish(world)
    await world.until(lambda: not set(old) & set(world.holders(file)), 600)
    return old


def slow_history(world):
    return world.hold(Fetch, sources=world.servers, where=lambda fetch: fetch.kept)


async def see_off(servers):
    for server in servers:
        await until_left(server, 300)
        server.bury()


def read_anew(world, cap, name=""):
    device = world.device()
    return device.run(contents(device.grid.path(cap) / name if name else device.grid.file(cap)))


async def causes(server):
    return [held_up.cause for held_up in (await status(server)).owed]


@on_device(group_bits=0)
async def test_former_holders_that_return_three_at_a_time_keep_what_nobody_has_fetched(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    copying = slow_history(world)
    old = await replace_all(world, file)
    for server in old:
        server.kill()
    copying.lift()
    await asyncio.sleep(120)
    for first in range(0, 10, 3):
        for server in old[first : first + 3]:
            server.start()
        await asyncio.sleep(60)
    await see_off(old)
    assert await read_anew(world, file.cap) == texts


@pytest.mark.parametrize("is_buried", [False, True])
@on_device(group_bits=0)
async def test_leavers_wait_for_the_versions_of_a_name_that_was_saved_by_renaming(world, grid, is_buried):
    if is_buried:
        world.patches.enter_context(mock.patch.object(cleaner, "DEAD_ROW_BYTES", 0))
    root, texts = grid.path((directory := await grid.create(directory=True)).cap), [b"0", b"1", b"2", b"3"]
    for text in texts:
        await (root / "tmp").create(text)
        await (root / "tmp").rename(root / "f")
    await settled()
    await settled()
    assert all(bool(server.server.store._parts.graves.plots) == is_buried for server in world.servers)
    deleted = {revision.cap.index for revision in (await (root / "f").history())[1:-1]}
    copying = world.hold(Fetch, where=lambda fetch: fetch.kept and fetch.index in deleted)
    old = await replace_all(world, directory)
    await asyncio.sleep(120)
    assert not any([await has_left(server) for server in old])
    copying.lift()
    await world.until(lambda: not any(map(kept_bytes, old)), 600)
    await see_off(old)
    assert await read_anew(world, root.root, "f") == texts


async def leaver_with_one_of_the_last_shares(world, grid):
    """Three holders have one version sound. The first is off, and the second has been leaving for two minutes."""
    file, texts = await edited(world, grid)
    await settled()
    off, leaver, _, *rotten = world.holders(file)
    off.kill()
    for server in rotten:
        spoil(server, "kept-0", 0.1)
    await leave(leaver)
    await asyncio.sleep(120)
    return file, texts, off, leaver


@on_device(servers=12, group_bits=0)
async def test_a_leaver_names_a_version_that_its_successor_cannot_get_and_keeps_it(world, grid):
    file, texts, off, leaver = await leaver_with_one_of_the_last_shares(world, grid)
    assert not await has_left(leaver)
    [text] = holdups.owed(await status(leaver))
    assert "too few shares" in text and file.cap.index.hex()[:16] in text
    off.start()
    await see_off([leaver])
    assert await read_anew(world, file.cap) == texts


@pytest.mark.parametrize("end", ["forgotten", "deleted", "expired"])
@on_device(servers=12, group_bits=0)
async def test_such_a_wait_ends_when_the_version_does(world, grid, end):
    file, _, _, leaver = await leaver_with_one_of_the_last_shares(world, grid)
    assert kept_bytes(leaver)
    await (
        later(world, DAYS, reviewed=False)
        if end == "expired"
        else file.delete()
        if end == "deleted"
        else file.forget_history()
    )
    await until_left(leaver, 600)
    assert not kept_bytes(leaver)


@on_device(servers=11, group_bits=0)
async def test_a_successors_bare_word_that_it_is_done_frees_nothing(world, grid):
    file, _ = await edited(world, grid)
    await settled()
    leaver, [successor] = world.holders(file)[0], set(world.servers) - set(world.holders(file))
    world.hold(GetKept, sources=[successor])
    always(successor, MendKept, Done())
    await leave(leaver)
    await asyncio.sleep(300)
    assert (await shelved(leaver, file), await causes(leaver)) == (3, [Holdup.FEW_SHARES])


async def with_unconfirmed_appends(world, grid, pause=settled):
    files = [await grid.create(b"first") for _ in range(4)]
    for file in files:
        await file.replace(b"second")
    for server in world.servers[:4]:
        server.kill()
    outcomes = await asyncio.gather(*(file.append(b"!") for file in files), return_exceptions=True)
    assert all(isinstance(outcome, Exception) for outcome in outcomes)
    for server in world.servers[:4]:
        server.start()
    await pause()
    return files


@on_device(group_bits=3)
async def test_an_unconfirmed_save_holds_up_neither_a_leaver_nor_those_who_change_slots(world, grid):
    await with_unconfirmed_appends(world, grid)
    await world.add_servers(1)
    await settled()
    await leave(leaver := world.servers[9])
    await until_left(leaver, 300)
    await until_up(world.devices[0].grid, world.servers[:9])


@on_device(group_bits=3)
async def test_nor_a_leaver_whose_successor_keeps_another_share_of_the_saved_version(world, grid):
    for file in await with_unconfirmed_appends(world, grid, lambda: asyncio.sleep(5)):
        await repair(grid.peers, file.cap.index)
        await file.read()
    await world.add_servers(1)
    await asyncio.sleep(5)
    await leave(leaver := world.servers[9])
    await until_left(leaver, 300)


@on_device(group_bits=0)
async def test_nor_a_leaver_that_a_failed_whole_save_has_reached(world, grid):
    file = await grid.create(b"first")
    await file.replace(b"second")
    await asyncio.sleep(1)
    leaver, _, *others = world.holders(file)
    for server in others:
        server.kill()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(file.replace(b"failed"), 0.5)
    await asyncio.sleep(30)
    for server in others:
        server.start()
    await settled()
    assert [len((await server.state(file.cap.index)).copies) for server in (leaver, others[0])] == [2, 1]
    await world.add_servers(1)
    await leave(leaver)
    await asyncio.sleep(120)  # The version is owed only from the second sweep on.
    await until_left(leaver, 120)
    leaver.bury()
    await file.replace(b"third")
    await settled()
    assert await contents(file) == [b"first", b"second", b"third"]
    assert [await shelved(server, file) for server in world.holders(file)] == [2] * 10


@on_device()
async def test_nor_a_holder_that_has_missed_the_save_before_it(world, grid):
    file, late = await grid.create(b"first"), world.servers[0]
    await asyncio.sleep(1)
    late.kill()
    await file.replace(b"second")
    for server in world.servers[1:4]:
        server.kill()
    with pytest.raises(OutcomeUnknownError):
        await file.append(b"!")
    for server in world.servers[:4]:
        server.start()
    await settled()
    assert (await status(late)).is_caught_up and await shelved(late, file) == 2
    await file.replace(b"third")
    await settled()
    assert await shelved(late, file) == await shelved(world.servers[9], file)


@on_device(group_bits=0)
async def test_an_unconfirmed_save_and_what_it_replaced_outlast_all_their_holders(world, grid):
    files = await with_unconfirmed_appends(world, grid)
    before = [await read_anew(world, file.cap) for file in files]
    assert before == [[b"first", b"second", b"second!"]] * len(files)
    saved = [(await world.servers[0].state(file.cap.index)).floor() for file in files]
    await see_off(await replace_all(world, files[0]))
    assert [len(await offers(world, *one)) for one in zip(files, saved, strict=True)] == [10] * len(files)
    assert [await read_anew(world, file.cap) for file in files] == before


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one has the saved version only as an earlier one")
@on_device(group_bits=0, converges=False)
async def test_what_an_older_unconfirmed_save_replaced_stays_current_on_ten_new_holders(world, grid):
    files = await with_unconfirmed_appends(world, grid)
    await asyncio.sleep(600)
    before = [await read_anew(world, file.cap) for file in files]
    assert before == [[b"first", b"second", b"second!"]] * len(files)
    saved = [(await world.servers[0].state(file.cap.index)).floor() for file in files]
    await see_off(await replace_all(world, files[0]))
    await asyncio.sleep(600)
    shares = [len(await offers(world, *one)) for one in zip(files, saved, strict=True)]
    assert [await read_anew(world, file.cap) for file in files] == before
    if shares != [10] * len(files):
        pytest.fail(f"the saved versions have {shares} shares")


@on_device(group_bits=0)
async def test_earlier_versions_are_read_from_former_holders_until_they_have_moved(world, grid):
    file, texts = await edited(world, grid)
    await settled()
    slow_history(world)
    await replace_all(world, file)
    await settled()
    assert await read_anew(world, file.cap) == texts


@on_device(servers=20, group_bits=2)
async def test_a_new_holder_takes_more_of_a_members_history_than_it_had_at_its_last_audit(world, grid):
    def council(file):
        return world.roster.placement.councillors(Group.of(file.cap.index, world.roster.placement.bits))

    world.amend(quotas={grid.peers.key: 2_000_000})
    await publish(world)
    files = [await grid.create(b"") for _ in range(12)]
    had, coming = next((one, other) for one in files for other in files if council(other)[10] in council(one)[:10])
    for file, size in (had, 550_000), (coming, 350_000):
        await file.replace(world.random.randbytes(size))
        await file.replace(b"")
    await asyncio.sleep(AUDIT_S + 150)
    await leave(leaver := next(one for one in world.holders(coming) if one not in world.holders(had)))
    await until_left(leaver, 300)
    for file in had, coming:
        assert [await shelved(server, file) for server in world.holders(file)] == [2] * 10


@pytest.mark.parametrize("is_marked", [True, False])
@on_device(group_bits=3)
async def test_a_server_that_has_changed_slots_keeps_new_versions_while_it_hands_old_ones_over(world, grid, is_marked):
    def swappers():
        cards = (
            (one, file, one.server.store.archive.card(file.cap.index)) for file in files for one in world.holders(file)
        )
        return [(one, file) for one, file, card in cards if card and world.holders(file)[card.share] is not one]

    async def unmark(server, index):
        """As when a sweep has ended before an undecided copy was found to be kept."""
        server.repair.surplus._unmark((server.membership.seat(index).group, server.store.archive.card(index).share))

    files = [await grid.create(b"0") for _ in range(4)]
    for file in files:
        await file.replace(b"1")
    await settled()
    for server in world.servers:
        server.server.repair.surplus.tick = lambda: None
    await world.add_servers(1)
    await asyncio.sleep(20)
    await leave(leaver := world.servers[9])
    await asyncio.sleep(30)
    swapper, file = swappers()[0]
    if not is_marked:
        await swapper.run(unmark(swapper.server, file.cap.index))
    for text in b"2", b"3":
        await file.replace(text)
    await settled()
    listed = await swapper.run(swapper.server.history.reads.versions(None, GetKept(file.cap.index)))
    assert len({version.share for version in listed.versions}) == 2
    for server in world.servers[:10]:
        del server.server.repair.surplus.tick
    await until_left(leaver, 300)
    await settled()
    assert not swappers() and [await shelved(server, file) for server in world.holders(file)] == [3] * 10


@on_device(group_bits=0)
async def test_a_small_change_to_a_large_file_moves_although_it_is_only_held(world, grid):
    world.amend(quotas={grid.peers.key: 1_000_000})
    await publish(world)
    file = await grid.create(text := world.random.randbytes(570_000))
    await file.replace(b"!" + text[1:])
    await see_off(await replace_all(world, file))
    assert await read_anew(world, file.cap) == [text, b"!" + text[1:]]


@on_device(servers=13, group_bits=0)
async def test_a_leaver_with_a_leftover_does_not_wait_for_servers_that_left_before_it(world, grid):
    file, _ = await edited(world, grid)
    world.retire(*(gone := world.holders(file)[:2]))
    await publish(world)
    await see_off(gone)
    await settled()
    leaver, *others = world.holders(file)
    oldest = (await file.history())[-1]
    await asyncio.gather(*(give_way([server], file, oldest) for server in others))
    await leave(leaver)
    await until_left(leaver, 120)
    assert await shelved(leaver, file) == 1


@on_device(servers=12, group_bits=0, converges=False)
async def test_a_former_holder_erases_history_at_once(world, grid):
    file, _, _, leaver = await leaver_with_one_of_the_last_shares(world, grid)
    await file.forget_history()
    await asyncio.sleep(0.5)
    assert not kept_bytes(leaver)


@on_device(servers=12, group_bits=0, converges=False)
async def test_a_holders_bare_word_erases_nothing_there(world, grid):
    file, _, _, leaver = await leaver_with_one_of_the_last_shares(world, grid)
    liar, size = world.holders(file)[-1], kept_bytes(leaver)
    reply = await liar.run(liar.server.peers.ask(leaver.key, MendKept(file.cap.index, is_erased=True), 5))
    assert (reply, kept_bytes(leaver)) == (KeptLacking(0), size)


@on_device(servers=11, group_bits=0)
async def test_four_servers_that_have_swapped_slots_in_a_ring_get_their_own_shares(world, grid):
    async def unseat(server):
        world.amend(servers=tuple(replace(one, retired=one.key == server.key) for one in world.roster.servers))
        await publish(world)
        await world.until(lambda: server not in world.holders(file), 600)
        await settled()

    file, texts = await edited(world, grid)
    await settled()
    ring, [spare] = world.holders(file)[:4], set(world.servers) - set(world.holders(file))
    copying = world.hold(GetKept, sources=world.servers)
    for server in *ring, spare:
        await unseat(server)
    assert world.holders(file)[:4] == [ring[-1], *ring[:-1]]
    copying.lift()
    await asyncio.sleep(600)
    assert [one.server.store.archive.card(file.cap.index).share for one in world.holders(file)] == list(range(10))
    assert await read_anew(world, file.cap) == texts
