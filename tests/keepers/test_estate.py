"""What a successor makes of the servers' answers, when a few of them lie."""

import asyncio

import pytest
from msgspec.structs import replace

from model.keepers import FIRST, NAMED, SERVERS, naming, signer
from tenfold.admin import estate as estates
from tenfold.errors import RefusedError
from tenfold.format.deed import Pass, Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.enrolment import Enrolment, Inherited, believed
from tenfold.protocol.membership.placement import Group, free_spot
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire import keeper_messages as asked
from tenfold.protocol.wire.messages import Refused


@pytest.fixture(scope="module")
def roster():
    servers = []
    for at in range(200):
        servers.append(ServerEntry(signer(at).key, f"h:{at}", 1, "", spot=free_spot(servers)))
    return naming("t", Roster(FIRST.key, 1, tuple(servers)))


class Servers:
    """In place of a census. The liars give `lie` in answer to one kind of request."""

    def __init__(self, roster, liars, kind, lie):
        self.roster, self.liars, self.kind, self.lie = roster, liars, kind, lie

    async def ask(self, server, request, **_):
        roster = self.roster
        truth = {
            asked.GetKeys: asked.OwnKeys(None, roster.serial, roster.mark, roster.placement.bits, ()),
            asked.GetEnrolments: asked.Enrolments([], 0),
        }.get(type(request))
        return await self.lie(truth) if server.key in self.liars and type(request) is self.kind else truth

    def estate(self):
        heir = estates.Heir(self, AddressBook(self.roster), self.roster.successions)
        return asyncio.run(asyncio.wait_for(heir.estate(None), 30))


def scattered(roster):
    return {server.key for server in sorted(roster.servers, key=lambda server: server.spot)[::40]}


def test_only_four_of_one_council_can_refuse_a_successor(roster):
    async def refuse(_):
        return Refused(Reason.STALE, "no")

    assert len(Servers(roster, scattered(roster), asked.GetKeys, refuse).estate().registrars) == 195
    with pytest.raises(RefusedError):
        Servers(
            roster, roster.placement.councillors(Group.of(bytes(32), roster.placement.bits))[:4], asked.GetKeys, refuse
        ).estate()


def test_scattered_liars_cannot_have_a_successor_split_the_groups(roster):
    async def overstate(truth):
        return replace(truth, bits=truth.bits + 1)

    assert Servers(roster, scattered(roster), asked.GetKeys, overstate).estate().bits == roster.placement.bits


def test_a_server_whose_enrolments_never_end_is_not_waited_for(roster, monkeypatch):
    async def dawdle(_):
        await asyncio.sleep(1)
        return asked.Enrolments([], 1)

    monkeypatch.setattr(estates, "STRAGGLERS_S", 0.1, raising=False)
    liars = scattered(roster)
    assert Servers(roster, liars, asked.GetEnrolments, dawdle).estate().registrars == roster.by_key.keys() - liars


def test_three_registrars_cannot_change_a_members_quota_or_name():
    member = signer("member").key
    true = Enrolment(Pass.issue(FIRST, Role.MEMBER, member, 10**9).raw, signer("own").key, b"badge", 0, 50)
    false = replace(true, admission=Pass.issue(signer("liar"), Role.MEMBER, member, 0).raw, badge=b"")
    for at in range(8):
        copies = [true] * at + [false] * 3 + [true] * (7 - at)
        reports = {server.key: [copy] for server, copy in zip(SERVERS, copies, strict=True)}
        assert believed(reports, NAMED, Inherited(), None) == {member: [true]}
        assert believed(reports, NAMED, Inherited.of([true]), None) == {member: [replace(true, time_s=0)]}


def test_a_thief_cannot_change_the_rings_by_which_certificates_are_judged():
    with pytest.raises(Refusal):
        AddressBook(NAMED).take_roster(NAMED.amended(rings=NAMED.rings + 1).sign(FIRST))
