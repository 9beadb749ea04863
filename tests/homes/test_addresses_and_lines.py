"""What homes do to addresses and lines."""

import json
import os
import shutil

from tests.homes.lab import PORT, Home, each, in_a_lab
from tests.live_grid import wait_for


@in_a_lab
def test_most_addresses_change_at_once_and_newcomers_still_get_in(lab):
    servers = lab.found(["forwarded"] * 10)
    lab.wait_until_up(member := lab.member("restricted"))
    shutil.copytree(lab.keeper.folder / "cooperative", (offline := Home(lab, "public")).folder / "cooperative")
    offline.machine.ip("link set dev up down")

    def are_found():
        found = {line["address"] for line in lab.states(member).values() if line["state"] == "up"}
        return found == {f"{server.address}:{PORT}" for server in servers}

    for moving in servers[:8], servers[8:]:
        lab.keeper.tenfold("coop", "code", member.name)
        for server in moving:
            server.renumber()
        wait_for(are_found, 130)
    (offline.folder / "status.json").write_text(member.tenfold("status", "--json", code=None))
    codes = [
        lab.keeper.tenfold("coop", "invite", "zoe"),
        offline.tenfold("coop", "invite", "kai", "--status", "status.json"),
    ]
    each(lambda code: Home(lab, "restricted").tenfold("join", code), codes)
    home = Home(lab, "forwarded")
    lab.keeper.tenfold("coop", "admit", home.name, "--address", f"{home.address}:{PORT}", "--disk", "10 GB")
    home.tenfold("server", "join", lab.keeper.folder / f"cooperative/invitations/{home.name}.txt", "--data", "data")
    home.start()
    wait_for(lambda: servers[0].status().get("roster") == 2, 100)


@in_a_lab
def test_a_household_reaches_its_own_two_servers_and_they_reach_each_other(lab):
    """No router here loops a call to its own address back in."""
    house = lab.found(["forwarded", *["public"] * 9])[0]
    lab.keeper.tenfold("coop", "admit", "second", "--address", f"{house.address}:{PORT + 1}", "--disk", "10 GB")
    invitation = lab.keeper.folder / "cooperative/invitations/second.txt"
    house.tenfold("server", "join", invitation, "--dir", "second", "--data", "second-data")
    house.start("--dir", "second")
    lab.wait_until_up(lab.member(house))
    wait_for(lambda: [line["state"] for line in lab.states(house).values()] == ["up"] * 11)
    wait_for(lambda: house.status()["silent_s"] == house.status("--dir", "second")["silent_s"] == [])
    wait_for(lambda: house.status()["unreached"] == house.status("--dir", "second")["unreached"] == [])
    cap = house.tenfold("put", "-", stdin=os.urandom(400_000))
    wait_for(lambda: json.loads(house.tenfold("check", cap, "--json", code=None))["shares"] == 10)


@in_a_lab
def test_a_line_that_silently_drops_full_packets_carries_files_of_any_size(lab):
    servers = lab.found(["public"] * 10)
    for server in servers:
        server.machine.ip("link set dev up gso_max_segs 1")

    def save_and_read(most_bytes):
        writer, reader = lab.member("restricted"), lab.member("restricted")
        for member in writer, reader:
            member.machine.ip("link set dev up gso_max_segs 1")
            member.edge.drop(f"meta length > {most_bytes}")
        for content in os.urandom(9000), os.urandom(2_000_000):
            assert reader.tenfold("get", writer.tenfold("put", "-", stdin=content)) == content

    lab.wait_until_up(lab.member("public"))
    each(save_and_read, [1492, 1280])
