"""Where there are trustees, the keeper's key alone cannot split groups, replace many servers, or pass for them."""

import asyncio
import functools
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from model.approvals import START, consented
from model.keepers import FIRST
from tenfold.config.cooperative import Cooperative
from tenfold.config.server import load_server
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.approvals import SECTION, Approval, has_own_key
from tenfold.protocol.membership.placement import BUCKET_BITS, Group
from tenfold.protocol.membership.roster import EIGHT_SIGN_FROM, Identity, ServerEntry
from tenfold.protocol.membership.takeover import with_key
from tenfold.protocol.membership.view import View
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.messages import Refused
from tenfold.protocol.wire.status_messages import Leave
from tests.keepers import test_live, test_namesakes
from tests.keepers.test_commands import consents, contents, name_trustees, run  # noqa: F401
from tests.keepers.test_namesakes import opened
from tests.keepers.test_simulated import ask, device_of, prepare, publish, renewed, spread, take_over
from tests.live_grid import wait_for
from tests.simulation.machines import SimServer
from tests.simulation.test_stolen_keys import seizures, view_on
from tests.simulation.test_usurpers import tell
from tests.simulation.world import COOPERATIVE, identity, simulated

coop, live = test_namesakes.coop, test_live.coop


async def guarded(world):
    """As `prepare`, and then the roster that the keeper's command signs: own keys in force, and a first approval."""
    device, time_s = await prepare(world)
    serial = world.roster.serial + 1
    world.amend(servers=tuple(with_key(one, one.keys.own, serial, one.keys.own) for one in world.roster.servers))
    sign(world, Approval.of(world.roster).put_in(world.roster))
    await publish(world, device)
    await spread(world)
    return device, time_s


def sign(world, roster):
    world.roster, world.roster_raw = roster, roster.sign(COOPERATIVE)


@simulated(packets=True)
async def test_a_server_to_which_alone_a_thief_shows_a_split_refuses_it_and_takes_the_successors_roster(world):
    _, stolen_at_s = await guarded(world)
    base, misled, thief = world.roster, world.servers[0], world.device()
    split = replace(base.amended(), least_bits=base.placement.bits + 1)
    world.network.partition([misled, thief], [*world.servers[1:], *world.devices[:-1]])
    reply = await ask(thief, base.by_key[misled.key], News(split.serial, split.sign(COOPERATIVE)))
    assert "splits the groups" in reply.detail
    await take_over(world, base, stolen_at_s)
    world.network.heal()
    await asyncio.sleep(150)
    assert misled.roster[0].serial == world.roster.serial


@pytest.mark.parametrize("is_approved", [False, True])
@simulated(servers=11, packets=True, group_bits=0, converges=False)
async def test_holders_are_replaced_one_by_one_only_as_far_as_the_trustees_approve(world, is_approved):
    """Each roster admits one server and retires one. A thief then destroys those that were let in."""
    device, _ = await guarded(world)
    file, honest = await device.create(b"precious"), list(world.servers)
    await renewed(world, file)
    for leaver in honest[:9]:
        world.retire(leaver)
        (newcomer,) = await world.add_servers(1, wait=False)
        if is_approved:
            newcomer.kill()
            sign(world, consented(Approval.of(world.roster), "t0 t1 t2").put_in(world.roster))
            newcomer.roster = world.roster, world.roster_raw
            newcomer.start()
        await publish(world, device)
        await asyncio.sleep(60)
    planted = world.servers[len(honest) :]
    if is_approved:
        await world.until(lambda: len({*world.holders(file)} & {*planted}) >= 8, 600)
    else:
        assert max(len(server.roster[0].servers) for server in honest) == len(honest) + 1
        for server in planted:
            server.bury()
        world.roster, world.roster_raw = honest[-1].roster
    assert await (await world.device().open(file.cap)).read() == b"precious"


@pytest.mark.parametrize("role", list(Role))
@simulated(packets=True)
async def test_the_key_of_its_invitation_cannot_tell_a_server_to_leave(world, role):
    await guarded(world)
    victim = world.servers[0]
    thief = device_of(world, Identity(victim.identity.signer, Pass.issue(COOPERATIVE, role, victim.key)))
    assert isinstance(await ask(thief, world.roster.by_key[victim.key], Leave()), Refused)
    assert not victim.server.membership.leaving


FORGERIES = {
    "one founder": lambda roster: replace(roster, founders=roster.servers[:1]),
    "one founder ten times": lambda roster: replace(roster, founders=roster.servers[:1] * 10),
    "no founders": lambda roster: replace(roster, founders=()),
    "four sign": lambda roster: replace(roster, sections={SECTION: roster.sections[SECTION]}),
    "four signed so far": lambda roster: replace(
        roster, sections=roster.sections | {EIGHT_SIGN_FROM: roster.serial.to_bytes(8)}
    ),
}


@pytest.mark.parametrize("forgery", FORGERIES)
@pytest.mark.parametrize("has_new_approval", [False, True])
def test_the_keepers_key_alone_changes_neither_the_founders_nor_how_many_sign(forgery, has_new_approval):
    book, honest = AddressBook(START), START.amended()
    if has_new_approval:
        honest = consented(Approval.of(honest), "t0 t1 t2").put_in(honest)
    with pytest.raises(Refusal, match="changes the founders, or how many"):
        book.take_roster(FORGERIES[forgery](honest).sign(FIRST))
    assert book.take_roster(honest.sign(FIRST))


def test_an_approval_that_a_server_has_yet_to_see_does_not_let_the_keys_of_invitations_sign_again():
    book, honest = AddressBook(START), START.amended()
    servers = (
        replace(one, keys=replace(one.keys, later=((honest.serial, one.signing_key),) if one.keys.later else ()))
        for one in honest.servers
    )
    forged = consented(Approval.of(honest), "t0 t1 t2").put_in(replace(honest, servers=tuple(servers)))
    with suppress(Refusal):
        book.take_roster(forged.sign(FIRST))
    assert all(one.keys_for(START.serial) == [one.signing_key] for one in book.roster.servers)


def test_a_new_approval_undoes_nothing_that_was_signed_while_the_trustees_thought():
    approval, book = consented(Approval.of(START.amended()), "t0 t1 t2"), AddressBook(START)
    meanwhile = START.amended(servers=(*START.servers[:-1], replace(START.servers[-1], retired=True)))
    assert book.take_roster(meanwhile.sign(FIRST))
    with pytest.raises(Refusal, match="undoes a change"):
        book.take_roster(approval.put_in(meanwhile.amended(servers=START.servers)).sign(FIRST))
    assert book.take_roster(approval.put_in(meanwhile.amended()).sign(FIRST))


@pytest.mark.parametrize("end", ["own keys", "retired"])
@simulated(servers=21, packets=True, group_bits=0, converges=False)
async def test_the_invitations_of_eight_later_servers_cannot_take_over_a_group_that_they_never_sat_on(world, end):
    """Those keys have ended, but still sign for earlier generations. The thief's roster puts them on every council."""
    device, _ = await guarded(world)
    file = await device.create(b"precious")
    await renewed(world, file)
    late = [SimServer(world, f"late{at}", identity(f"late{at}", Role.SERVER)) for at in range(8)]
    entries = [ServerEntry(one.key, one.address, 1 << 20, "", one.name, 21 + at) for at, one in enumerate(late)]
    founders = world.roster.servers
    world.amend(servers=(*founders, *entries))
    sign(world, consented(Approval.of(world.roster), "t0 t1 t2").put_in(world.roster))
    generation, keys = world.roster.serial, [one.identity.own.key for one in late]
    owning = (with_key(one, key, generation + 1, key) for one, key in zip(entries, keys, strict=True))
    retired = (replace(one, retired=True) for one in entries)
    world.amend(servers=(*founders, *(retired if end == "retired" else owning)))
    sign(world, consented(Approval.of(world.roster), "t0 t1 t2").put_in(world.roster))
    await publish(world, device)
    await spread(world)
    await asyncio.sleep(60)

    sign(world, replace(world.roster.amended(), reaches=dict.fromkeys(world.roster.by_key, 1 << BUCKET_BITS)))
    holder, thief = world.holders(file)[0], world.device()
    view, entry = view_on(holder, file), world.roster.by_key[holder.key]
    forged = functools.reduce(View.merged, seizures(view, Group(0, 0), late[0], late, generation))
    await ask(thief, entry, News(world.roster.serial, world.roster_raw))
    assert holder.roster[0].serial == world.roster.serial
    await tell(world.holders(file)[1], holder, Group(0, 0), forged)
    assert view_on(holder, file).servers == view.servers


def admit(number):
    return "admit", f"new{number}", "--address", f"127.0.0.1:{40 + number}", "--disk", "1 GB"


def follower():
    return AddressBook((keeper := opened()).roster, keeper.roster_raw)


def test_the_keeper_changes_three_servers_alone_and_more_with_three_trustees(coop, run):  # noqa: F811
    coop(*admit(0))
    name_trustees(Path("cooperative"))
    server = follower()
    for command in admit(1), admit(2), ("retire", "s0"), ("retire", "s0", "--gone"), ("invite", "Sam"):
        coop(*command)
    before = opened().roster
    refusal = coop(*admit(3), code=4)
    assert "4 servers" in refusal and opened().roster == before
    shown = run("trustee", "sign", "cooperative/request.txt", "--dir", "t0", code=2)
    assert "new3 at 127.0.0.1:43" in shown and "gone" in shown
    codes = consents(run, refusal, 0, 2, 4, 5)
    assert "T1, T3, T4" in coop("approve", *codes[:2], codes[0], code=4)
    assert "code 4 is no trustee's" in coop("approve", *codes, code=4)
    coop(*admit(3), code=4)
    coop("approve", *codes[:3])
    for command in ("revoke", "Sam"), admit(3), admit(4), ("retire", "s1"), ("retire", "s2"):
        coop(*command)
    assert server.take_roster(opened().roster_raw)
    coop("retire", "s3", code=4)
    assert "last request" in coop("approve", *codes[:3], code=4)


def test_an_eleventh_server_needs_the_trustees_because_it_splits_the_groups(coop, run):  # noqa: F811
    name_trustees(Path("cooperative"))
    server, refusal = follower(), coop(*admit(0), code=4)
    assert "splits the groups" in refusal
    wrong = "trustee", "sign", "cooperative/request.txt", "--fingerprint", "0000", "--dir", "t0"
    assert "another fingerprint" in run(*wrong, code=4)
    coop("approve", *consents(run, refusal, 0, 1, 2))
    coop(*admit(0))
    assert server.take_roster(opened().roster_raw) and server.roster.placement.bits


def test_two_copies_changes_count_together_when_they_are_joined(coop, run):  # noqa: F811
    coop(*admit(0))
    name_trustees(Path("cooperative"))
    shutil.copytree("cooperative", "other")
    for number, folder in enumerate(["cooperative", "other"] * 2, 1):
        coop(*admit(number), "--dir", folder)
    servers = follower(), AddressBook(opened("other").roster)
    coop("approve", *consents(run, coop("catch-up", "other/roster", code=4), 0, 1, 2))
    coop("catch-up", "other/roster")
    assert all(server.take_roster(opened().roster_raw) for server in servers)


def test_a_copy_from_before_the_trustees_can_get_their_approval_for_catching_up(coop, run):  # noqa: F811
    shutil.copytree("cooperative", "other")
    name_trustees(Path("other"))
    server = AddressBook(opened("other").roster)
    coop(*admit(0))
    coop("approve", *consents(run, coop("catch-up", "other/roster", code=4), 0, 1, 2))
    coop("catch-up", "other/roster")
    assert server.take_roster(opened().roster_raw)


def test_approving_without_a_request_changes_nothing(coop, run):  # noqa: F811
    name_trustees(folder := Path("cooperative"))
    codes = consents(run, coop(*admit(0), code=4), 0, 1, 2)
    (folder / "request.txt").unlink()
    before = contents(folder)
    assert "no command has asked" in coop("approve", *codes, code=2)
    assert "not the code" in coop("approve", "t0.txt", code=2)
    assert contents(folder) == before


def test_running_servers_refuse_a_thiefs_roster_and_take_the_one_that_the_trustees_approve(live):
    grid = live.grid
    cap = grid.cli("put", "-", stdin=b"minutes").text
    with test_live.saving(grid.home):
        live.name_trustees()
        wait_for(lambda: all(has_own_key(load_server(grid.settings_folder(at)).entry) for at in range(10)))
        with Cooperative.open(shutil.copytree(live.keeper, live.path / "thief")) as thief:
            forged = thief.roster.amended(revoked=tuple(thief.roster.by_key)[:4])
            (thief.path / "roster").write_bytes(forged.sign(thief._signer))
        assert b"trustees" in live.publish("--force", folder=thief.path, code=4).stderr
        live.add_server()
        wait_for(lambda: all(len(load_server(grid.settings_folder(at)).roster.servers) == 11 for at in range(10)))
        wait_for(lambda: "lacks the own key of 1 server" in grid.cli("status", code=None).text)
        live.run("refresh")
        live.publish()
        wait_for(lambda: has_own_key(load_server(grid.settings_folder(10)).entry))
    assert grid.cli("get", cap).text == "minutes"
