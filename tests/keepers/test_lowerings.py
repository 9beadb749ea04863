"""Where there are trustees, a lower quota or a smaller disk erases no earlier version."""

import asyncio
import time
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from model.approvals import START, consented
from model.keepers import FIRST, signer
from tenfold.config.server import ServerFolder
from tenfold.config.settings import Settings
from tenfold.format.deed import Pass, Role
from tenfold.protocol.file.keeping import DAYS
from tenfold.protocol.membership import lowerings
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.approvals import Approval
from tenfold.protocol.membership.quotas import SECTION
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.status_messages import Holdup
from tenfold.server.history.space import AUDIT_S
from tests.keepers.test_approvals import guarded, sign, spread
from tests.repair.test_leaving import publish as publish_to_all
from tests.simulation.world import simulated
from tests.versions.helpers import contents, later, settled, shelved
from tests.versions.holding import held, limit, reviewed
from tests.versions.test_handing_over import causes, read_anew, see_off
from tests.versions.test_keeping import publish

ANN, BEN = b"a" * 32, b"b" * 32


def servers_book(roster=START):
    book = AddressBook(roster, roster.sign(FIRST))
    book.needs_quotas = True
    return book


def set_quotas(book, quotas):
    listed = book.quotas.changed(quotas)
    assert book.take_roster(book.roster.amended(sections=book.roster.sections | {SECTION: listed.root}).sign(FIRST))
    assert book.take_quotas(listed.edition.raw)


def test_history_keeps_the_highest_recent_quota_until_its_time_is_over():
    book = servers_book()
    for size in 900, 500, 1:
        set_quotas(book, {ANN: size})
    book.lowerings = lowerings.dated(book.lowerings, 1000, 50)
    assert book.quota_of(ANN, 100) == 1
    assert [book.quota_for_history(ANN, 100, now_s) for now_s in (1049, 1050)] == [900, 1]
    assert not lowerings.dated(book.lowerings, 1050, 50)


def test_a_roster_that_drops_the_list_of_quotas_lowers_them_too():
    book = servers_book()
    set_quotas(book, {ANN: 900})
    assert book.take_roster(book.roster.amended(sections=START.sections).sign(FIRST))
    assert (book.quota_of(ANN, 100), book.quota_for_history(ANN, 100, 0)) == (100, 900)


@pytest.mark.parametrize("place", ["list", "roster"])
def test_a_made_up_key_with_a_members_id_does_not_hide_that_their_quota_is_lowered(place):
    book, decoy = servers_book(), {ANN[:-1] + b"?": 900}
    set_quotas(book, {ANN: 900})
    book.lowerings = {}
    assert book.take_roster(book.roster.amended(quotas=({ANN: 1} if place == "roster" else {}) | decoy).sign(FIRST))
    if place == "list":
        set_quotas(book, {ANN: 1})
    assert (book.quota_of(ANN, 100), book.quota_for_history(ANN, 100, 0)) == (1, 900)


def test_a_flood_of_lowerings_crowds_none_out_and_is_remembered_in_bounded_room():
    book = servers_book()
    set_quotas(book, {ANN: 900})
    set_quotas(book, {at.to_bytes(12): 1 for at in range(2 * lowerings.MOST_LOWERINGS)})
    set_quotas(book, {ANN: 1, BEN: 1})
    assert [book.quota_for_history(member, 100, 0) for member in (ANN, BEN)] == [900, 100]
    assert len(book.lowerings) <= lowerings.MOST_LOWERINGS + 1


def test_either_of_a_servers_two_copies_of_the_roster_remembers_a_lowering():
    book = servers_book()
    set_quotas(book, {ANN: 900})
    set_quotas(book, {ANN: 1})
    restored = servers_book()
    restored.restore(book.file())
    for one in AddressBook(book.roster, book.file()), restored:
        assert one.quota_for_history(ANN, 100, 0) == 900


@pytest.mark.parametrize(("left_s", "disk_bytes"), [(1000, 5000), (-1000, 7)])
def test_a_server_that_restarts_keeps_the_disk_that_the_roster_has_lately_taken(left_s, disk_bytes):
    book, own = servers_book(), signer(5)
    for size in 5000, 7:
        servers = tuple(replace(one, capacity_bytes=size) for one in book.roster.servers)
        assert book.take_roster(book.roster.amended(servers=servers).sign(FIRST))
    book.lowerings = lowerings.dated(book.lowerings, int(time.time()), left_s)
    identity = Identity(own, Pass.issue(FIRST, Role.SERVER, own.key))
    assert ServerFolder(identity, book.roster, Path(), book.file(), Settings("", Path())).disk_bytes == disk_bytes


KNOWS = {ANN: lowerings.Former(900, 50)}
NEW = lowerings.FOR_A_NEWCOMER
BOASTS = {ANN: lowerings.Former(10**9, 10**9), BEN: lowerings.Former(10**9), b"": lowerings.Former(10**9)}


@pytest.mark.parametrize(
    ("answers", "remembered"),
    [
        ([KNOWS] * 4 + [NEW] * 8 + [None] * 6, KNOWS),
        ([KNOWS] + [{}] * 3 + [None] * 6, KNOWS),
        ([KNOWS] * 4 + [{}] * 3, KNOWS),
        ([KNOWS] * 4 + [BOASTS] * 3, KNOWS),
        ([{}] * 3 + [NEW] * 8 + [None] * 4, NEW),
        ([KNOWS] + [NEW] * 8, KNOWS),
        ([NEW] * 6 + [None] * 3, {}),
    ],
)
def test_a_newcomer_takes_the_lowerings_that_its_fellows_remember(answers, remembered):
    assert lowerings.learned(NEW, answers, 100) == remembered


async def rewritten_and_left_no_quota(world):
    """The keeper's key alone lowers it, although there are trustees. The second text is held."""

    async def script(grid):
        file = await grid.create(texts[0])
        for days, text in zip((0, 1, 0), texts[1:], strict=True):
            await later(world, days, reviewed=False)
            await file.replace(text)
        await settled()
        if await contents(file) != texts:
            pytest.fail("history was not whole to begin with")
        await limit(world, grid, 1)
        await reviewed(world)
        return await contents(file), await held(grid, file)

    (device, _), texts = await guarded(world), [world.random.randbytes(50_000) for _ in range(4)]
    return texts, *await device.run(script(device.grid))


@simulated(packets=True, converges=False)
async def test_a_thief_of_the_keepers_key_ends_no_hold_by_lowering_a_quota(world):
    texts, _, still_held = await rewritten_and_left_no_quota(world)
    assert still_held == [texts[1]]


@simulated(packets=True, converges=False)
async def test_a_thief_of_the_keepers_key_erases_no_history_by_lowering_a_quota(world):
    texts, history, _ = await rewritten_and_left_no_quota(world)
    assert history == texts


@simulated(packets=True, converges=False)
async def test_a_lower_quota_binds_history_once_the_versions_from_before_it_have_expired(world):
    device, _ = await guarded(world)
    owner = device.grid.peers.key

    def quotas():
        books = [server.server.membership.book for server in world.servers]
        return {book.quota_for_history(owner, 1000, world.servers[0].host.wall_us() / 1e6) for book in books}

    await device.run(limit(world, device.grid, 1))
    await later(world, DAYS, reviewed=False)
    for server in world.servers:
        server.kill()
        server.start()
    await world.until(lambda: all(server.server for server in world.servers))
    assert quotas() == {1000}
    await later(world, 1, reviewed=False)
    assert quotas() == {1}


async def replaced_after_a_lowering(world, device):
    """Returns a file with three earlier versions, its texts, and the ten servers that had it."""

    async def script(grid):
        file = await grid.create(texts[0])
        for text in texts[1:]:
            await file.replace(text)
        await settled()
        await limit(world, grid, 1)
        await spread(world)
        return file

    texts, old = [world.random.randbytes(50_000) for _ in range(4)], list(world.servers)
    file = await device.run(script(device.grid))
    for server in (new := await world.add_servers(10, wait=False)):
        server.kill()
    world.retire(*old)
    sign(world, consented(Approval.of(world.roster), "t0 t1 t2").put_in(world.roster))
    for server in new:
        server.roster = world.roster, world.roster_raw
        server.start()
    await publish_to_all(world)
    await world.until(lambda: not set(old) & set(world.holders(file)), 600)
    return file, texts, old


@simulated(group_bits=0, packets=True, converges=False)
async def test_servers_that_join_after_a_lowering_keep_history_in_its_former_room_and_no_more(world):
    device, _ = await guarded(world)
    await device.run(limit(world, device.grid, 10**6))
    await spread(world)
    file, texts, old = await replaced_after_a_lowering(world, device)
    books, now_s = [one.server.membership.book for one in world.servers], world.servers[0].host.wall_us() / 1e6
    assert [book.quota_for_history(device.grid.peers.key, 1000, now_s) for book in books] == [10**6] * 20
    assert {book.quota_for_history(BEN, 1000, now_s) for book in books} == {1000}
    await reviewed(world)
    await see_off(old)
    assert await read_anew(world, file.cap) == texts


@simulated(group_bits=0, packets=True, converges=False)
async def test_a_newcomer_that_hears_from_nobody_takes_any_quota_to_have_been_lowered(world):
    device, _ = await guarded(world)
    world.hold(News, where=lambda news: news.lowerings is not None)
    file, texts, old = await replaced_after_a_lowering(world, device)
    await reviewed(world)
    await see_off(old)
    assert await read_anew(world, file.cap) == texts


@simulated(group_bits=0, packets=True, converges=False)
async def test_leavers_keep_the_versions_for_which_their_successors_know_of_no_room(world):
    """As when those run release 0.8.0."""
    device, _ = await guarded(world)
    world.patches.enter_context(mock.patch.object(lowerings, "FOR_A_NEWCOMER", {}))
    file, texts, old = await replaced_after_a_lowering(world, device)
    await asyncio.sleep(300)
    assert [await shelved(server, file) for server in old] == [3] * 10
    assert {cause for server in old for cause in await causes(server)} == {Holdup.NO_ROOM}
    assert await read_anew(world, file.cap) == texts


async def kept_after_a_burst_beside_newcomers(world, are_told):
    """For each file, how many earlier versions each holder keeps. All the originals can be read."""

    async def script(grid):
        files = [await grid.create(text) for text in texts]
        for _ in range(20):
            await asyncio.gather(*(file.replace(world.random.randbytes(len(texts[0]))) for file in files))
        await asyncio.sleep(3 * AUDIT_S)
        assert [(await contents(file))[0] for file in files] == texts
        return [{server: await shelved(server, file) for server in world.holders(file)} for file in files]

    await world.add_servers(4)
    await (owner := world.device()).run(limit(world, owner.grid, 500_000))
    await spread(world)
    device, _ = await guarded(world)
    if not are_told:
        world.hold(News, where=lambda news: news.lowerings is not None)
    for server in world.servers[10:]:  # As if they had come only now.
        server.server.membership.book.lowerings = lowerings.FOR_A_NEWCOMER
        server.server.membership._newsroom.keep()
        await asyncio.sleep(5)
        server.kill()
        server.start()
    await asyncio.sleep(60)
    assert sum(bool(server.server.membership.book.lowerings) for server in world.servers) == 4 * (not are_told)
    texts = [world.random.randbytes(30_000) for _ in range(8)]
    return await device.run(script(device.grid))


@simulated(group_bits=2, packets=True, converges=False)
async def test_newcomers_who_know_of_no_lowering_do_not_make_the_others_cut_more_history(world):
    """Servers of release 0.8.0 do not tell them which quotas were lowered."""
    files = await kept_after_a_burst_beside_newcomers(world, are_told=False)
    assert all(all(kept.values()) for kept in files)


@simulated(group_bits=2, packets=True, converges=False)
async def test_newcomers_who_are_told_of_lowerings_leave_every_holder_some_history(world):
    files = await kept_after_a_burst_beside_newcomers(world, are_told=True)
    assert all(any(kept.get(server) for kept in files) for holders in files for server in holders)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each holder cuts its own part by one fraction")
@simulated(seeds=range(2), group_bits=2, packets=True, converges=False)
async def test_a_guarded_version_keeps_ten_shares_while_other_files_keep_later_ones(world):
    files = await kept_after_a_burst_beside_newcomers(world, are_told=True)
    if not all(all(kept.values()) for kept in files):
        pytest.fail("a holder has cut a file's original")


@simulated(servers=40, group_bits=0, packets=True, converges=False)
async def test_a_thief_of_the_keepers_key_erases_no_history_by_making_one_disk_huge(world):
    """Servers judge the whole grid by a sample, which they weigh by the roster's disks."""

    async def script(grid):
        file = await grid.create(texts[0])
        for text in texts[1:]:
            await file.replace(text)
        await settled()
        holders = world.holders(file)
        servers = (replace(one, capacity_bytes=1 << (62 if one.key == holders[0].key else 20)) for one in before)
        await publish(world, grid, servers=tuple(servers))
        await reviewed(world)
        await later(world, 0)
        return [await shelved(server, file) for server in holders]

    (device, _), texts = await guarded(world), [world.random.randbytes(50_000) for _ in range(4)]
    before = world.roster.servers
    assert await device.run(script(device.grid)) == [3] * 10
