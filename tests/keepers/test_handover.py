"""What a succession needs of the time before it: enrolments, and the keys that have signed in views."""

import asyncio

from msgspec.structs import replace

from model.keepers import FIRST, NAMED, SERVERS, signer
from tenfold.admin.foresight import missed_under
from tenfold.client.api.health import check
from tenfold.format.deed import Pass, Role
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.enrolment import Enrolment, Inherited, believed, copied
from tenfold.protocol.membership.keepers import NO_TERM, Succession, first_serial
from tenfold.protocol.membership.takeover import Estate, first_roster, with_key
from tenfold.protocol.wire.keeper_messages import Enrol
from tenfold.protocol.wire.messages import Refused
from tenfold.protocol.wire.status_messages import GetStatus
from tenfold.server.keepers.enrolments import _CELL_BYTES
from tenfold.server.membership.key_notes import framed
from tests.keepers.test_simulated import ask, device_of, enrol, prepare, publish, spread, take_over
from tests.repair.test_leaving import status
from tests.simulation.test_spreading import with_census
from tests.simulation.world import identity, simulated

ENROLMENT = Enrolment(Pass.issue(FIRST, Role.MEMBER, signer("member").key).raw, signer("own").key, b"", 0, 50)


def everywhere(*enrolments):
    return {server.key: enrolments for server in SERVERS}


@simulated(packets=True, group_bits=0, converges=False)
async def test_a_member_who_is_away_stays_one_although_seven_of_ten_servers_leave(world):
    device, _ = await prepare(world)
    await enrol(traveller := world.device("traveller"))
    file = await traveller.create(b"thesis")
    traveller.kill()
    leavers = world.servers[:7]
    await world.add_servers(7)
    world.retire(*leavers)
    await publish(world, device)
    for server in leavers:
        for _ in range(600):
            await asyncio.sleep(1)
            if (told := await status(server)).departing and not told.groups:
                break
        assert not told.groups
    for server in leavers:
        server.bury()
    world.amend(revoked=tuple(server.key for server in leavers))
    await publish(world, world.device())
    await spread(world)
    await take_over(world, world.roster)
    await spread(world)
    assert await (await world.device("traveller").open(file.cap)).read() == b"thesis"


def test_a_thief_who_passes_for_four_registrars_cannot_have_an_enrolment_backdated_by_copying():
    assert believed(everywhere(copied(ENROLMENT, NAMED, 99)), NAMED, Inherited(), 100)
    assert not believed(everywhere(copied(ENROLMENT, NAMED, 100)), NAMED, Inherited(), 100)


def test_the_last_of_a_members_keys_stays_the_last_in_whichever_order_they_are_copied():
    later = replace(ENROLMENT, own_key=signer("anew").key, time_s=60)
    copies = everywhere(copied(later, NAMED, 70), copied(ENROLMENT, NAMED, 80))
    assert believed(copies, NAMED, Inherited(), None)[later.member][-1].own_key == later.own_key


def test_the_largest_copy_fits_its_cell():
    largest = replace(ENROLMENT, badge=bytes(128), term=NO_TERM, time_s=1 << 35, first_s=1 << 35)
    assert len(framed(largest)) <= _CELL_BYTES


def succeeded(estate, stolen_at_s=None):
    succession = Succession(FIRST.key, 1, signer("next").key, NAMED.successions[0].trustees, stolen_at_s=stolen_at_s)
    return first_roster(NAMED, (*NAMED.successions, succession), estate, lambda key: signer(key).key)


def test_without_the_list_an_earlier_thiefs_enrolment_still_counts_for_nothing():
    thiefs = replace(ENROLMENT, own_key=signer("thief").key, time_s=100)
    found = believed(everywhere(ENROLMENT, thiefs), succeeded(Estate(), 100), None, None)
    assert found == {ENROLMENT.member: [ENROLMENT]}


def test_a_servers_key_that_is_undone_has_signed_until_the_succession_and_no_longer():
    server, undone_key = NAMED.servers[0], signer("undone").key
    undone = NAMED.amended(servers=(with_key(server, undone_key, NAMED.serial + 1), *NAMED.servers[1:]))
    entry = succeeded(Estate(undone=(undone,), in_views=frozenset(NAMED.by_key))).by_key[server.key]
    assert {server.key, undone_key} <= {*entry.keys_for(undone.serial)}
    assert {server.key, undone_key}.isdisjoint(entry.keys_for(first_serial(1)))


def test_a_successor_counts_only_on_the_servers_that_answered():
    base = replace(NAMED, servers=tuple(replace(one, keys=replace(one.keys, own=one.key)) for one in NAMED.servers))
    keys = list(base.by_key)
    assert not Estate({key: key for key in keys[3:]}).missed_under(base)
    assert Estate({key: key for key in keys[4:]}).missed_under(base) == list(base.servers[:4])


@simulated(packets=True, seeds=range(3))
async def test_a_devices_first_check_after_a_succession_finds_all_shares(world):
    device, _ = await prepare(world)
    file, sleeper = await device.create(b"precious"), world.device()
    await asyncio.sleep(5)
    await take_over(world, world.roster)
    await spread(world)
    await asyncio.sleep(60)
    assert (await sleeper.run(check(sleeper.grid.peers, file.cap.index))).shares == 10


@simulated(packets=True)
async def test_a_command_that_has_missed_a_succession_is_not_told_that_its_server_holds_nothing(world):
    await prepare(world)
    before, volunteer = world.roster, device_of(world, world.servers[0].identity)
    await take_over(world, before)
    await spread(world)
    assert isinstance(await ask(volunteer, before.servers[0], GetStatus()), Refused)
    told = await volunteer.run(volunteer.census.all_serials(AddressBook(before)))
    assert all(status.groups and status.roster == world.roster.serial for status in told.values())


@simulated(servers=11, packets=True, group_bits=0, converges=False)
async def test_a_member_with_too_many_keys_does_not_keep_a_server_from_leaving(world):
    await prepare(world)
    hostile, leaver = device_of(world, replace(identity("hostile", Role.MEMBER), own=None)), world.servers[0]
    for at, server in enumerate(world.roster.servers):
        for number in range(8):
            await ask(hostile, server, Enrol(signer(f"{at % 2} {number}").key, b""))
    await leaver.run(leaver.server.membership.leave())
    await status(leaver)
    await asyncio.sleep(120)
    assert not (await status(leaver)).groups


@simulated(servers=14, group_bits=0, converges=False)
async def test_servers_that_have_left_are_not_counted_on_to_hold_shares(world):
    await world.device().create(b"minutes")
    for server in world.servers[:4]:
        await server.run(server.server.membership.leave())
    await asyncio.sleep(200)
    for server in world.servers[4:7]:
        server.kill()
    rekeyed = world.roster.servers[7]

    async def missed(census, book):
        return await missed_under(world.roster, census, await census.all_statuses(book) | {rekeyed: None}, [rekeyed])

    assert rekeyed in await with_census(world.device(), missed)
    running = {server.key: server.key for server in (*world.servers[:4], *world.servers[8:])}
    assert Estate(running, left=frozenset(list(running)[:4])).missed_under(world.roster)


def test_a_rekeyed_servers_old_move_hides_no_other():
    movers = signer("rekeyed"), signer("other")
    first, second = (replace(NAMED.servers[at], key=one.key) for at, one in enumerate(movers))
    book = AddressBook(replace(NAMED, servers=(with_key(first, signer("new").key, NAMED.serial), second)))
    book.take_moves([Move.sign(one, 1, "old:1", "new:1") for one in movers])
    assert list(book.moves) == [second.key]
