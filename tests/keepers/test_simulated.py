"""Successions under faults, on the simulator's network of real packets."""

import asyncio
import functools
from unittest import mock

import pytest
from msgspec.structs import replace

from model.keepers import board, signer
from tenfold.admin.census import Census
from tenfold.admin.estate import Heir
from tenfold.errors import RefusedError, TenfoldError
from tenfold.format.authors import make_badge, make_credit
from tenfold.format.deed import Pass, Role, make_deed
from tenfold.format.refusal import Reason
from tenfold.protocol.membership import spreading
from tenfold.protocol.membership.addresses import AddressBook, Move
from tenfold.protocol.membership.editions import MAX_REBUILT_BYTES, Edition
from tenfold.protocol.membership.keepers import Succession, first_serial
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Identity, ServerKeys
from tenfold.protocol.membership.takeover import first_roster
from tenfold.protocol.wire.group_messages import Changes, News, Poll
from tenfold.protocol.wire.keeper_messages import Enrol, GetEnrolments, PutInherited
from tenfold.protocol.wire.messages import Look, Refused
from tenfold.protocol.wire.status_messages import Leave
from tenfold.server.server import Server
from tenfold.server.serving.connection import MAX_CONNECTIONS
from tests.simulation.machines import SimDevice, outcome
from tests.simulation.test_stolen_keys import seizures, view_on
from tests.simulation.world import COOPERATIVE, identity, simulated


def device_of(world, who):
    world.devices.append(device := SimDevice(world, f"d{len(world.devices)}", who))
    return device


def ask(device, server, request):
    async def run():
        device.census = getattr(device, "census", None) or Census(device.identity, device.host)
        return await device.census.ask(server, request)

    return device.run(run())


async def spread(world):
    running = [server for server in world.servers if server.up and server.key not in world.roster.barred]
    await world.until(lambda: all(server.roster[0].serial == world.roster.serial for server in running))


async def publish(world, by):
    news = News(world.roster.serial, world.roster_raw)
    await asyncio.gather(*(ask(by, server, news) for server in by.roster[0].servers))


async def prepare(world):
    """Names trustees, and has the usual member enrol. Returns a device of theirs, and a time after that."""
    first = Succession(COOPERATIVE.key, 0, COOPERATIVE.key, board("t")).signed_by(COOPERATIVE)
    pairs = zip(world.roster.servers, world.servers, strict=True)
    servers = tuple(replace(entry, keys=ServerKeys(own=server.identity.own.key)) for entry, server in pairs)
    world.amend(successions=(first,), servers=servers)
    await publish(world, device := world.device())
    await enrol(device)
    return device, device.host.wall_us() // 10**6


async def enrol(device):
    device.host.loop.call_soon(device.grid.enrolling.check)
    await asyncio.sleep(5)


async def take_over(world, base, stolen_at_s=None, *, term=1, trustees="t", signers="t0 t1 t2", cut_off=()):
    keeper = signer(f"keeper {term}")
    succession = Succession(COOPERATIVE.key, term, keeper.key, board(trustees), stolen_at_s=stolen_at_s)
    for name in signers.split():
        succession = succession.signed_by(signer(name))
    device = device_of(world, Identity(keeper, Pass.issue(keeper, Role.MEMBER, keeper.key)))
    if cut_off:
        world.network.partition([device], cut_off)

    async def run():
        heir = Heir(Census(device.identity, device.host), AddressBook(base), successions)
        estate = await heir.estate(stolen_at_s)
        roster = first_roster(base, successions, estate, lambda key: signer(key).key)
        await heir.deliver(estate.inherited)
        await heir.publish(AddressBook(roster, roster.sign(keeper)))
        return roster

    successions = (*base.successions, succession)
    roster = await device.run(run())
    world.keeper, world.roster, world.roster_raw = keeper, roster, roster.sign(keeper)


async def renewed(world, file):
    def is_renewed(view):
        return min(view.councils[0].serial, *(holder.generation for holder in view.holders)) >= world.roster.serial

    await world.until(lambda: all(is_renewed(view_on(holder, file)) for holder in world.holders(file)), 300)


@simulated(servers=14, packets=True)
async def test_no_save_fails_or_waits_long_while_the_keeper_changes(world):
    device, _ = await prepare(world)
    file = await device.create(b"")

    async def change():
        await take_over(world, world.roster)
        await renewed(world, file)

    changing = asyncio.create_task(change())
    while not changing.done():
        began_s = world.clock()
        await file.append(b"x")
        assert world.clock() - began_s < 2
        await asyncio.sleep(0.1)
    await changing


@simulated(packets=True, group_bits=0)
async def test_the_former_seed_passes_for_nobody(world):
    device, stolen_at_s = await prepare(world)
    file, base, victim = await device.create(b"precious"), world.roster, world.servers[0]
    stolen = [replace(one, own=signer("thief")) for one in (device.identity, victim.identity)]
    thieves = [device_of(world, one) for one in (*stolen, identity("made up", Role.MEMBER), identity("x", Role.SERVER))]
    await enrol(thieves[0])
    await enrol(thieves[2])
    await take_over(world, base, stolen_at_s)
    await renewed(world, file)
    successions = world.roster.successions
    requests = Look(0, file.cap.index), Leave(), Enrol(bytes(32), b""), GetEnrolments(successions)
    for thief in thieves:
        for keys in ServerKeys(), ServerKeys(1), ServerKeys(2), world.roster.servers[0].keys:
            for request in *requests, PutInherited(successions, b""):
                assert isinstance(await ask(thief, replace(base.servers[0], keys=keys), request), Refused)
    assert not (await ask(thieves[0], replace(base.servers[0], keys=ServerKeys(2)), News())).roster

    other, view = world.roster.servers[1], view_on(world.servers[1], file)
    move = Move.sign(victim.identity.signer, 1 << 59, victim.address, "thief:1")
    assert not (await ask(device, other, News(moves=(move,)))).moves
    for generation in base.serial, world.roster.serial - 1, world.roster.serial:
        for forged in seizures(view, Group(0, 0), victim, world.servers[:4], generation):
            assert (await ask(device, other, Poll(Group(0, 0), view=forged))).mark == view.mark


@simulated(packets=True, converges=False)
async def test_nobody_speaks_to_a_server_that_has_only_the_key_of_its_invitation(world):
    device, _ = await prepare(world)
    await take_over(world, base := world.roster)
    for server in world.servers:
        server.kill()
    (impostor := world.servers[0]).set_up_again()
    impostor.identity, impostor.roster = replace(impostor.identity, own=None), device.roster
    impostor.start()
    await world.until(lambda: impostor.server)
    assert await ask(device, base.servers[0], News())
    assert not await ask(device, world.roster.servers[0], News())


@simulated(packets=True, converges=False)
async def test_a_former_keeper_who_is_a_member_cannot_charge_files_to_another(world, monkeypatch):
    device, _ = await prepare(world)
    await enrol(victim := world.device("victim"))
    theirs = await victim.create(b"old")
    await take_over(world, world.roster)
    await (await device.open(theirs.cap)).append(b" and new")
    deed = victim.identity.signer, victim.identity.admission
    monkeypatch.setattr("tenfold.client.write.author.make_deed", lambda _, __, index: make_deed(*deed, index))
    assert isinstance(await outcome(device.create(b"forged")), TenfoldError)


@simulated(servers=12, packets=True, group_bits=0, converges=False)
async def test_a_thief_who_revokes_everyone_and_gets_servers_in_is_undone(world):
    device, stolen_at_s = await prepare(world)
    file, base = await device.create(b"precious"), world.roster
    world.retire(*world.holders(file)[:4])
    planted = await world.add_servers(2)
    await world.until(lambda: {*planted} <= {*world.holders(file)}, 600)
    world.roster = replace(world.roster, least_bits=2)
    world.amend(revoked=(device.identity.key, *base.by_key))
    await publish(world, device)
    await take_over(world, base, stolen_at_s)
    await spread(world)
    assert world.roster.barred == {server.key for server in planted}
    for server in planted:
        server.bury()
    await world.until(lambda: {*planted}.isdisjoint(world.holders(file)), 600)
    await renewed(world, file)
    await file.append(b"!")
    assert await (await world.device().open(file.cap)).read() == b"precious!"


@pytest.mark.parametrize("fault", ["away", "old disk", "whole backup"])
@simulated(packets=True)
async def test_a_server_that_missed_two_successions_catches_up(world, fault):
    sleeper, (late, *others) = world.device(), world.servers
    backup, roster = late.clone(), late.roster
    device, _ = await prepare(world)
    file = await device.create(b"precious")
    if fault == "away":
        late.kill()
    await take_over(world, world.roster, trustees="u")
    await take_over(world, world.roster, term=2, signers="u0 u1 u2")
    await spread(world)
    if fault == "old disk":
        late.restore(backup[0])
    elif fault == "whole backup":
        late.revert(backup)
        late.roster = roster
    late.start()
    await world.until(lambda: late.server and late.server.membership.ready and late.roster[0].term == 2)
    await renewed(world, file)
    await asyncio.sleep(30)
    for server in others[:3]:
        server.kill()
    await (await sleeper.open(file.cap)).append(b"!")


@simulated(packets=True)
async def test_rival_successions_with_different_trustees_are_mended_by_both(world):
    device, _ = await prepare(world)
    file, base, (east, west) = await device.create(b"precious"), world.roster, (world.servers[:5], world.servers[5:])
    world.network.partition(east, west)
    await take_over(world, base, trustees="u", cut_off=west)
    await take_over(world, base, term=2, trustees="v", signers="t2 t3 t4", cut_off=east)
    world.network.heal()
    await asyncio.sleep(60)
    assert [server.roster[0].term for server in world.servers] == [1] * 5 + [2] * 5
    with pytest.raises(RefusedError, match="10 servers refuse"):
        await take_over(world, base, term=3)
    await take_over(world, world.roster, term=3, signers="u0 u1 u2 v0 v1 v2")
    await spread(world)
    assert len(world.roster.keepers) == 4
    await file.append(b"!")


@simulated(packets=True, converges=False)
async def test_a_member_can_enrol_only_a_few_keys(world):
    device, _ = await prepare(world)
    replies = [await ask(device, world.roster.servers[0], Enrol(signer(at).key, b"")) for at in range(7)]
    world.servers[0].kill(power=True)
    world.servers[0].start()
    await world.until(lambda: world.servers[0].server)
    assert not any(isinstance(reply, Refused) for reply in replies)
    assert (await ask(device, world.roster.servers[0], Enrol(bytes(32), b""))).reason == Reason.TOO_LARGE


async def saved_as(device, monkeypatch, member, badge, key=b""):
    forge = functools.partial(make_credit, member, badge, member_key=key)
    monkeypatch.setattr("tenfold.client.write.author.credit_by", lambda _, __, *rest: forge(*rest))
    return await author_of_a_new_file(device)


async def author_of_a_new_file(device):
    [revision] = await device.run(device.grid.file((await device.create(b"text")).cap).history())
    return revision.author, [author.key for author in revision.authors]


@pytest.mark.parametrize("badge", ["the former keeper's", "none", "the successor's"])
@simulated(packets=True, converges=False)
async def test_a_former_keeper_cannot_name_another_as_an_author(world, monkeypatch, badge):
    device, _ = await prepare(world)
    victim, newcomer = identity("victim", Role.MEMBER), signer("newcomer")
    assert await saved_as(device, monkeypatch, victim.signer, victim.badge) == ("victim", [victim.key])
    await take_over(world, world.roster)
    new_badge = make_badge(world.keeper, newcomer.key, "new")
    assert await saved_as(device, monkeypatch, newcomer, new_badge) == ("new", [newcomer.key])
    shown = b"" if badge == "none" else victim.badge
    if badge == "the successor's":  # As after `coop rekey`. Any reader of the victim's files can copy it.
        world.amend(device_keys={victim.key: signer("device").key})
        device = world.device()
        shown = make_badge(world.keeper, victim.key, "victim")
    name, proved = await saved_as(device, monkeypatch, victim.signer, shown)
    assert name == "unknown"
    assert not proved


@simulated(packets=True, converges=False)
async def test_a_version_that_a_former_keeper_has_forged_does_not_show_its_victims_name(world, monkeypatch):
    device, _ = await prepare(world)
    await take_over(world, world.roster)
    victim = identity("victim", Role.MEMBER)
    assert "victim" not in (await saved_as(device, monkeypatch, victim.signer, victim.badge))[0]


@simulated(packets=True, converges=False)
async def test_an_inherited_member_is_still_named_and_nobody_else_can_use_their_proof(world, monkeypatch):
    device, _ = await prepare(world)
    await enrol(world.device("mallory"))
    await take_over(world, world.roster)
    await enrol(mallory := world.device("mallory"))
    await enrol(device := world.device())
    member, thief = device.grid.peers.identity, mallory.grid.peers.identity
    assert await author_of_a_new_file(device) == ("member", [member.key])
    renamed = thief.listing.replace(b"mallory", b"member\0")
    for signing, listing, key in [
        (member.signer, member.listing, member.key),
        (thief.own, member.listing, member.key),
        (thief.own, thief.listing, member.key),
        (thief.own, renamed, thief.key),
        (thief.signer, make_badge(COOPERATIVE, thief.key, "member"), thief.key),
    ]:
        assert await saved_as(mallory, monkeypatch, signing, listing, key) == ("unknown", [])


@simulated(packets=True, converges=False)
async def test_a_member_whom_the_successor_has_rekeyed_is_named(world):
    await prepare(world)
    await take_over(world, world.roster)
    late, device_key = identity("late", Role.MEMBER), signer("device")
    world.amend(device_keys={late.key: device_key.key})
    admission = Pass.issue(world.keeper, Role.MEMBER, late.key, 1 << 40)
    badge = make_badge(world.keeper, late.key, "Lee")
    device = device_of(world, replace(late, admission=admission, badge=badge, device=device_key))
    assert await author_of_a_new_file(device) == ("Lee", [late.key])


@simulated(packets=True)
async def test_strangers_who_fill_the_allowance_of_sessions_do_not_keep_a_successor_out(world):
    await prepare(world)
    for server in world.servers:
        connections = server.server.connections
        connections.places.take(b"", MAX_CONNECTIONS)
        while not connections.places.has_room(b""):
            connections.places.take(b"", -1)
    nobody = signer("nobody")
    stranger = device_of(world, Identity(nobody, Pass.issue(nobody, Role.MEMBER, nobody.key)))
    for server in world.roster.servers:
        assert await ask(stranger, replace(server, keys=ServerKeys(1)), News(first_serial(1)))
    assert not any(server.server.connections.places.has_room(b"") for server in world.servers)
    await take_over(world, world.roster)
    await spread(world)


@simulated(packets=True)
async def test_members_stay_in_although_no_key_folder_had_room_for_their_list(world):
    device, _ = await prepare(world)
    file = await device.create(b"old")
    for server in world.servers:
        server.key_drive.fill()
    await take_over(world, world.roster)
    await asyncio.sleep(10)
    for server in world.servers:
        server.key_drive.make_room()
    await asyncio.sleep(30)
    for server in world.servers:
        server.kill()
    for server in world.servers:
        server.start()
    await asyncio.sleep(30)
    assert await file.read() == b"old"


@simulated(packets=True)
async def test_a_colleague_saves_through_holders_that_missed_a_former_keepers_deed(world):
    device, _ = await prepare(world)
    await enrol(owner := world.device("owner"))
    await take_over(world, world.roster)
    await renewed(world, await owner.create(b""))
    world.network.partition(world.servers[:3], [owner, *world.servers[3:]])
    file = await owner.create(b"old")
    world.network.heal()
    for server in world.servers[7:]:
        server.kill()
    await (await device.open(file.cap)).append(b" and new")


def each_server(roster, **changes):
    return {"servers": tuple(replace(server, **changes) for server in roster.servers)}


SABOTAGE = {
    "last serial": lambda roster: {"serial": first_serial(1) - 1},
    "addresses": lambda roster: each_server(roster, address=roster.servers[0].address),
    "keys": lambda roster: each_server(roster, keys=ServerKeys(0, ((roster.serial, signer("thief").key),))),
    "terms": lambda roster: each_server(roster, keys=ServerKeys(1)),
    "founders": lambda roster: {"founders": roster.servers[:1]},
    "all retired": lambda roster: each_server(roster, retired=True) | {"ends": dict.fromkeys(roster.by_key, 1)},
    "late ends": lambda roster: {"ends": dict.fromkeys(list(roster.by_key)[:5], 1 << 29)},
}


@pytest.mark.parametrize("how", SABOTAGE)
@simulated(packets=True)
async def test_nothing_that_a_thief_can_sign_outlasts_the_succession(world, how):
    device, stolen_at_s = await prepare(world)
    file, base = await device.create(b"precious"), world.roster
    world.roster = replace(next_one := base.amended(), **SABOTAGE[how](next_one))
    world.roster_raw = world.roster.sign(COOPERATIVE)
    await publish(world, device)
    await asyncio.sleep(30)
    world.roster, world.roster_raw = device.roster
    await take_over(world, base, stolen_at_s)
    await spread(world)
    await renewed(world, file)
    await (await world.device().open(file.cap)).append(b"!")
    assert {holder.generation for view in world.views(file) for holder in view.holders} == {world.roster.serial}


@simulated(packets=True, converges=False)
async def test_a_servers_id_is_not_inherited_as_a_members(world):
    await prepare(world)
    server = world.servers[0].identity
    admission = Pass.issue(COOPERATIVE, Role.MEMBER, server.key)
    await enrol(thief := device_of(world, Identity(server.signer, admission, own=signer("thief"))))
    await take_over(world, world.roster)
    assert isinstance(await ask(thief, world.roster.servers[0], Leave()), Refused)


@simulated(packets=True, converges=False)
async def test_servers_that_followed_a_thief_to_other_addresses_are_listed_where_they_are(world):
    for server in world.servers:
        server.kill()
    with mock.patch("tests.simulation.machines.Server", lambda *given: Server(*given[:-2], None, given[-1])):
        for server in world.servers:  # With no address in its settings, as is usual.
            server.start()
        await world.until(lambda: all(server.server for server in world.servers))
    device, stolen_at_s = await prepare(world)
    base = world.roster
    wrong = [f"{server.ip}:9" for server in world.servers]
    world.amend(servers=tuple(replace(one, address=wrong[at - 1]) for at, one in enumerate(base.servers)))
    await publish(world, device)
    await take_over(world, base, stolen_at_s)
    assert [one.address for one in world.roster.servers] == [one.address for one in base.servers]
    await world.device().create(b"saved")


@simulated(packets=True, converges=False)
async def test_a_stranger_cannot_have_a_server_unfold_patches(world, monkeypatch):
    nobody = signer("nobody")
    stranger = device_of(world, Identity(nobody, Pass.issue(nobody, Role.MEMBER, nobody.key)))
    monkeypatch.setattr(spreading, "rebuilt", unfold := mock.Mock(wraps=spreading.rebuilt))
    news = News(first_serial(1), changes=Changes(bytes(8), None, 0, (Edition(bytes(MAX_REBUILT_BYTES)).whole,)))
    assert await ask(stranger, replace(world.roster.servers[0], keys=ServerKeys(1)), news)
    assert not unfold.call_count


async def take_over_with_three_open(world):
    """The others are closed, and a thief's roster has ended their introductions."""
    device, stolen_at_s = await prepare(world)
    closed = {server.key for server in world.servers[3:]}
    with mock.patch("tenfold.admin.estate.introducers_of", lambda server: [server] * (server.key in closed)):
        await take_over(world, world.roster, stolen_at_s + 1, cut_off=world.servers[3:])
    await spread(world)
    return device


@simulated(packets=True, converges=False)
async def test_a_successor_who_reaches_only_three_open_servers_can_take_over(world):
    await take_over_with_three_open(world)
    assert all(server.roster[0].term == 1 for server in world.servers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three servers could all be lying about an enrolment")
@simulated(packets=True, converges=False)
async def test_such_a_successor_keeps_the_members(world):
    device = await take_over_with_three_open(world)
    assert not isinstance(await outcome(device.run(device.grid.create(b"text"))), TenfoldError)
