"""After seven lost disks and the `revive` commands of the members' guide, every feature works again."""

import json
import os
from unittest import mock

import pytest

from tenfold.client.api.own_lists import revive_all
from tenfold.client.sharing import reviving
from tenfold.client.sharing.records import Grant, Record, grant_in, people_of
from tenfold.format.weblink import Code
from tests.live_grid import wait_for
from tests.lost_disks import declare_lost
from tests.operations.test_cooperative import Member, coop, publish
from tests.sharing import office
from tests.simulation.world import simulated


def share(owner, path, other, name, *options):
    other("share", "accept", owner("share", "add", path, name, *options).text.splitlines()[-1])


def links_of(member):
    return [row["address"] for row in json.loads(member("link", "list", "--json").text)]


def lose_seven_disks(grid, *caps):
    wait_for(lambda: all(len(grid.holders(cap)) == 10 for cap in caps))
    grid.kill(*range(7))
    grid.wipe(*range(7))
    grid.start(*range(7))
    declare_lost(grid)


def revive(member):
    wait_for(lambda: not member("revive", code=None).returncode)
    member("revive", "-r", "home:")


@pytest.fixture
def grid(make_grid):
    coop(grid := make_grid(), "gateway", "https://gateway.example.org", "--page", "https://example.org/links")
    publish(grid)
    return grid


def test_people_can_be_removed_added_and_forgotten_after_lost_disks(grid):
    robin, sam, kim = (Member(grid, name) for name in ("robin", "sam", "kim"))
    robin("mkdir", "home:team")
    robin("put", "-", "home:team/plan", stdin=b"old")
    share(robin, "home:team", sam, "sam", "--write")
    share(robin, "home:team", kim, "kim")
    kept = sam("cap", "write", "team:plan").text
    lose_seven_disks(grid, kept)
    for member in robin, sam, kim:
        revive(member)
    assert sam("get", "team:plan").text == "old"

    robin("share", "remove", "home:team", "sam")
    robin("put", "-", "home:team/plan", stdin=b"secret")
    assert kim("get", "team:plan").text == "secret"
    for place in "team:plan", kept:
        assert sam("get", place, code=3).stdout == b""
    share(robin, "home:team", ann := Member(grid, "ann"), "ann")  # She has joined since, and has revived nothing.
    assert ann("get", "team:plan").text == "secret"
    robin("share", "forget", "sam")
    assert "sam" not in robin("share", "list").text


def test_links_that_were_on_lost_disks_are_ended_and_freed_and_new_ones_work(grid):
    robin, ann = Member(grid, "robin"), Member(grid, "ann")
    for member in robin, ann:
        member("put", "-", "home:f", stdin=os.urandom(500_000))
    ticket = Code.parse(robin("link", "create", "home:f").text).ticket
    lose_seven_disks(grid, ticket)
    wait_for(lambda: b"revive" in robin("link", "list", code=3).stderr)
    said = []
    wait_for(lambda: said.append(robin("revive", code=None)) or not said[-1].returncode)
    assert any(b"the link to home:f was on lost disks, and has ended" in one.stderr for one in said)
    assert b"deleted" in grid.cli("get", ticket, code=3).stderr
    for member in robin, ann:
        revive(member)
    assert json.loads(robin("usage", "--json").text)["used_bytes"] < 800_000

    (newcomer := Member(grid, "newcomer"))("put", "-", "home:f", stdin=b"f")
    for member in robin, ann, newcomer:
        assert links_of(member) == []
        assert [member("link", "create", "home:f").text] == links_of(member)
        member("rm", "home:f")
        member("trash", "restore", "home:f")


@simulated(servers=10)
async def test_a_list_of_people_that_has_gone_back_still_changes_the_grants(world):
    olga = await office.Member(world, "olga").set_up("a/f", "b/f", "c/f")
    bob = office.Member(world, "bob")
    await olga.share("home:a", bob, write=True)
    earlier = await olga(lambda grid: people_of(grid, grid.secret).file.read())
    await olga.share("home:b", bob)
    await olga.share("home:a", bob)
    await olga(lambda grid: people_of(grid, grid.secret).file.replace(earlier))

    with mock.patch.object(reviving, "log") as log:
        await olga(revive_all)
    assert [call.args[1:] for call in log.warning.call_args_list] == [("bob", "a"), ("bob", "b")]
    await olga.share("home:c", bob)
    grant = await bob(lambda grid: Record(grid, grant_in(bob.code), Grant).read())
    assert "c" in [one.name for one in grant.shares]
    assert "write" not in (await bob.aliases()).values()
