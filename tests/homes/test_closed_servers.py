"""Servers that nobody can call hold shares all the same."""

import json
import os

from tenfold.config.cooperative import Cooperative
from tests.homes.lab import each, in_a_lab
from tests.live_grid import wait_for

CLOSED = "cone", "restricted", "symmetric", "double", "carrier"


def holders(member, cap):
    return {server["id"] for server in json.loads(member.tenfold("check", cap, "--json", code=None))["servers"]}


@in_a_lab
def test_members_behind_every_router_save_to_servers_behind_every_router(lab):
    """With five of ten closed, no save does without them."""
    servers = lab.found([*["forwarded"] * 5, *CLOSED])
    members = each(lab.member, ["public", *CLOSED, servers[7]])
    lab.wait_until_up(members[0])

    def save_and_read(number):
        for content in b"minutes", os.urandom(400_000):
            cap = members[number].tenfold("put", "-", stdin=content)
            assert members[number - 1].tenfold("get", cap) == content
        wait_for(lambda: len(holders(members[number], cap)) == 10, 120)

    each(save_and_read, range(len(members)))

    dead = lab.states(members[0])[servers[7].name]["introducers"]
    for server in servers:
        if server.name in dead:
            server.server.kill()

    def are_replaced():
        lines = [line for name, line in lab.states(members[3]).items() if name not in dead]
        return all(line["state"] == "up" and {*dead}.isdisjoint(line["introducers"]) for line in lines)

    wait_for(are_replaced, 120)
    members[3].tenfold("put", "-", stdin=os.urandom(400_000))


@in_a_lab
def test_the_next_roster_leaves_closed_servers_three_slots_of_a_group(lab):
    servers = lab.found([*["public"] * 7, *["restricted"] * 5])
    lab.wait_until_up(member := lab.member("restricted"))
    caps = each(lambda _: member.tenfold("put", "-", stdin=b"minutes"), range(8))
    with Cooperative.open(lab.keeper.folder / "cooperative") as cooperative:
        closed = {cooperative.server(server.name).key.hex() for server in servers[7:]}

    def counts():
        return {(len(ids), len(ids & closed)) for ids in each(lambda cap: holders(member, cap), caps)}

    wait_for(lambda: max(counts()) > (10, 3))
    assert "out of date on 5 servers" in member.tenfold("status")
    lab.keeper.tenfold("coop", "quota", member.name, "2 GB")
    member.tenfold("publish", lab.keeper.folder / "cooperative/roster")
    wait_for(lambda: [server.status()["groups"] for server in servers[:7]] == [16] * 7, 200)
    wait_for(lambda: sum(server.status()["groups"] for server in servers[7:]) == 3 * 16, 100)
    assert "out of date" not in member.tenfold("status")
    assert {member.tenfold("get", cap) for cap in caps} == {b"minutes"}


@in_a_lab
def test_closed_servers_are_reached_by_their_own_keys_after_a_succession(lab):
    lab.found([*["forwarded"] * 5, *CLOSED])
    lab.wait_until_up(member := lab.member("restricted"))
    run = lab.keeper.tenfold
    run("coop", "trustees", *(run("trustee", "new", name, "--dir", name) for name in "abcde"))
    member.tenfold("publish", lab.keeper.folder / "cooperative/roster")
    wait_for(lambda: member.tenfold("put", "-") and "1 of 1 member" in run("coop", "trustees"), 120)
    mark = run("coop", "propose", "cooperative/roster", "--not-stolen", "--dir", "new").split()[-1]
    codes = [run("trustee", "sign", "new/succession.txt", "--fingerprint", mark, "--dir", name) for name in "abc"]
    assert "shut out" not in run("coop", "take-over", *codes, "--dir", "new")
    cap = member.tenfold("put", "-", stdin=os.urandom(400_000))
    wait_for(lambda: len(holders(member, cap)) == 10, 120)


@in_a_lab
def test_the_last_introducer_catches_up_behind_a_router_that_loops_no_call_back(lab):
    first, last, *closed = lab.found([*["forwarded"] * 2, *["restricted"] * 8])
    lab.wait_until_up(member := lab.member("restricted"))
    first.stop()
    wait_for(lambda: all(lab.states(member)[one.name]["introducers"] == [last.name] for one in closed), 120)
    last.stop()
    last.start()
    wait_for(lambda: last.status().get("state") == "up", 60)
    member.tenfold("put", "-", stdin=b"minutes")
