"""How changes of a large roster and of its list of quotas get around, among liars and old disks."""

import asyncio
import random
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold.admin.overview import take_overview
from tenfold.admin.status_page.render import verdict
from tenfold.client.api.usage import own_usage
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.deed import Role
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.editions import Edition
from tenfold.protocol.membership.quotas import SECTION
from tenfold.protocol.wire.group_messages import Beat, Changes, News
from tenfold.protocol.wire.status_messages import GetQuota, QuotaProof
from tests.operations.test_census import enlarge_roster, with_census
from tests.simulation.test_meddling_servers import always, answer
from tests.simulation.world import identity, simulated

MEMBER, THIEF = (identity(name, Role.MEMBER).signer.key for name in ("member", "thief"))
CROWD = [random.Random(number).randbytes(32) for number in range(4000)]


def amend(world, quotas=(), **changes):
    """As the keeper does. Returns their book."""
    book = AddressBook(world.roster, world.roster_raw)
    listed = book.quotas.changed(dict(quotas))
    world.amend(sections={SECTION: listed.root}, **changes)
    book.advance(world.roster, world.roster_raw)
    book.quotas = listed
    world.roster_raw = book.file()
    return book


def revoke(world, key):
    return amend(world, revoked=(*world.roster.revoked, key))


async def tell(server, news):
    await server.run(server.server.membership._answer_self(news))


def are_current(world):
    books = [server.server and server.server.membership.book for server in world.servers]
    return all(book and book.roster.serial == world.roster.serial and not book.lacks_quotas for book in books)


async def spread(world, *firsts):
    for server in firsts or world.servers[:1]:
        await tell(server, News(roster=world.roster_raw))
    await world.until(lambda: are_current(world), 30)


def count_news(world):
    """The bytes of rosters and lists that each key's requests carry, either way."""
    counts = Counter()
    for server in world.servers:

        async def handler(peer, request, honest=server.server.connections.handlers[News]):
            reply = await honest(peer, request)
            counts[peer.admission.key] += spreading.carried_bytes(request) + spreading.carried_bytes(reply)
            return reply

        server.server.handle(News, handler)
    return counts


async def quota_seen(device):
    return (await device.run(own_usage(device.grid.peers))).quota_bytes


@simulated(packets=True)
async def test_a_device_gets_one_small_patch_when_every_quota_changes_and_each_server_one_list(world):
    await enlarge_roster(world)
    device, counts = world.device(), count_news(world)
    whole = amend(world, dict.fromkeys([*CROWD, MEMBER], 10**7)).quotas.edition.whole
    await spread(world)
    assert await quota_seen(device) == 10**7
    assert 0 < counts[MEMBER] < 400 and max(counts.values()) < len(whole) + 400
    counts.clear()
    amend(world, {MEMBER: 5})
    await spread(world)
    assert await quota_seen(device) == 5 and max(counts.values()) < 500


@simulated(packets=True)
async def test_a_server_without_patches_is_passed_over_and_a_whole_roster_comes_once_down_a_thin_line(world):
    file = await world.device().create(b"data")
    slow = file.device
    slow.kill()
    await enlarge_roster(world)
    device = world.device("thief")
    revoke(world, bytes(32))
    await spread(world)
    for server in world.servers[:3]:
        book = server.server.membership.book
        book.edition = Edition(book.roster_raw)
    for server in world.servers[3:]:
        server.latency_s += 0.01
    counts, device.latency_s = count_news(world), 0.03
    slow.set_line(1, 1)
    slow.start()
    for one in device, slow:
        await (await one.open(file.cap)).read()
    await asyncio.sleep(20)
    assert {one.grid.peers.groups.roster.serial for one in (device, slow)} == {world.roster.serial}
    assert counts[THIEF] < 400 and counts[MEMBER] == len(book.edition.whole)


def swollen(changes):
    return replace(changes, roster=(), quotas=(), more_bytes=1 << 40)


LIES = {
    "nothing": lambda changes: replace(changes, roster=(), quotas=(), more_bytes=0),
    "no list": lambda changes: replace(changes, quotas=(), more_bytes=0),
    "rubbish": lambda changes: replace(changes, roster=(b"rubbish",)),
    "another list": lambda changes: replace(changes, quotas=(Edition(MEMBER[:12] + b"\1" * 8).whole,), more_bytes=0),
    "promises much": swollen,
}


@pytest.mark.parametrize("lie", LIES)
@simulated(converges=False)
async def test_three_liars_who_hear_first_hold_up_neither_a_revocation_nor_a_large_list(world, lie):
    await enlarge_roster(world)
    liars, honest = world.servers[:3], world.servers[3]
    book = amend(world, dict.fromkeys([*CROWD, MEMBER], 1000), revoked=(*world.roster.revoked, THIEF))
    if lie == "promises much":
        world.hold(News, targets=liars, where=lambda news: news.changes.room_bytes > spreading.FEW_BYTES)
    for liar in liars:
        answer(liar, News, lambda request, news: replace(news, changes=LIES[lie](news.changes)))
        await tell(liar, News(roster=world.roster_raw))
    await asyncio.sleep(0.5)
    await tell(honest, spreading.answer(book, spreading.question(honest.server.membership.book)))
    await world.until(lambda: all(THIEF in server.server.membership.roster.barred for server in world.servers), 3)
    await world.until(lambda: are_current(world), 20)
    with pytest.raises(RefusedError, match="quota"):
        await world.device().create(bytes([1]) * 100_000)


@simulated(converges=False)
async def test_a_roster_without_its_list_revokes_at_once_and_the_earlier_quotas_stay(world):
    generous = amend(world, {MEMBER: 10**9})
    amend(world, {MEMBER: 1000})
    await spread(world)
    book = amend(world, {THIEF: 1}, revoked=(THIEF,))
    replayed = Changes(b"", None, 0, (book.edition.whole,), (generous.quotas.edition.whole,))
    await tell(world.servers[0], News(world.roster.serial, changes=replayed))
    await world.until(lambda: all(THIEF in server.server.membership.roster.barred for server in world.servers), 3)
    with pytest.raises(RefusedError, match="quota"):
        await world.device().create(bytes([1]) * 100_000)
    with pytest.raises(UnavailableError, match="quotas of roster"):
        await quota_seen(world.device())
    statuses = await with_census(world.device(), lambda census, own: census.all_statuses(own))
    assert all(status.lacks_quotas for status in statuses.values())
    assert "quotas have yet to reach s0 and 9 more" in verdict(await with_census(world.device(), take_overview))[1]
    assert await with_census(world.device(), lambda census, _: census.offer(book, world.roster.servers[0]))
    await world.until(lambda: are_current(world), 20)


@pytest.mark.parametrize("fault", ["restart", "empty disk", "old disk", "old machine"])
@simulated(converges=False)
async def test_servers_that_come_back_have_the_lowered_quota_or_get_it(world, fault):
    amend(world, {MEMBER: 10**9})
    await spread(world)
    backups = [(server, server.clone(), server.roster) for server in world.servers[:3]]
    amend(world, {MEMBER: 1000})
    await spread(world)
    for server, clone, roster in backups:
        server.kill(power=True)
        if fault == "old machine":
            server.revert(clone)
            server.roster = roster
        else:
            world.isolate(server)
            if fault != "restart":
                server.restore(clone[0] if fault == "old disk" else {})
        server.start()
    await world.until(lambda: are_current(world), 10)
    assert {server.server.membership.book.quota_of(MEMBER, 0) for server in world.servers} == {1000}


@simulated()
async def test_nine_servers_cannot_make_a_device_believe_an_old_quota(world):
    old = amend(world, {MEMBER: 1})
    amend(world, {MEMBER: 10**9})
    await spread(world)
    for liar in world.servers[1:]:
        always(liar, GetQuota, QuotaProof(*old.quotas.proof(MEMBER)))
    assert await quota_seen(world.device()) == 10**9


@simulated()
async def test_a_device_alone_brings_a_revocation_to_the_servers_as_a_patch(world):
    await enlarge_roster(world)
    counts = count_news(world)
    revoke(world, THIEF)
    await world.device().create(b"data")
    await world.until(lambda: are_current(world), 3)
    assert 0 < counts[MEMBER] < 2500


@pytest.mark.parametrize("starts_old", [True, False])
@simulated()
async def test_a_server_that_knows_no_patches_gives_and_gets_the_roster_whole(world, starts_old):
    old, new = world.servers[:2]
    honest = old.server.connections.handlers[News]
    old.server.handle(News, lambda peer, request: honest(peer, replace(request, changes=None)))
    old.server.membership.contacts.compare = lambda *_: None
    revoke(world, THIEF)
    await tell(old if starts_old else new, News(roster=world.roster_raw))
    await world.until(lambda: are_current(world), 45)


@simulated()
async def test_servers_that_lack_a_list_ask_for_it_without_waiting_for_a_beat(world):
    world.hold(Beat)
    book = amend(world, {MEMBER: 1000})
    for server in world.servers:
        await tell(server, News(roster=book.file() if server in world.servers[:5] else book.roster_raw))
    await world.until(lambda: are_current(world), 5)


@simulated()
async def test_the_earlier_quotas_outlast_a_restart_with_an_old_key_folder(world):
    server = world.servers[0]
    backup = server.roster
    amend(world, {MEMBER: 1000})
    await spread(world)
    await tell(server, News(roster=amend(world, {THIEF: 1}).roster_raw))
    await asyncio.sleep(5)
    server.kill()
    server.roster = backup
    server.start()
    await world.until(lambda: server.server)
    book = server.server.membership.book
    assert book.lacks_quotas and book.quota_of(MEMBER, 0) == 1000


@simulated()
async def test_false_patches_cannot_keep_a_server_busy_or_hold_up_others_news(world):
    async def pester():
        changes = Changes(b"", None, 0, (Edition(bytes(1 << 20)).whole,))
        for _ in range(50):
            await thief.grid.peers.ask(world.servers[0].key, News(99, changes=changes), 1)

    thief = world.device("thief")
    with mock.patch.object(spreading, "rebuilt", wraps=spreading.rebuilt) as rebuilt:
        await thief.run(pester())
    assert rebuilt.call_count == 1
    book = revoke(world, THIEF)
    assert await with_census(world.device(), lambda census, _: census.offer(book, world.roster.servers[0]))
