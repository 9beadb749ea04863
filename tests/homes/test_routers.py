"""Asking a real router, Debian's miniupnpd, for the port; and what a volunteer is told about the outcome."""

import json
import subprocess

from tests.homes.lab import PORT, Home, each, in_a_lab
from tests.live_grid import wait_for

SETTINGS = """ext_ifname=up
listening_ip=lan
ext_ip=11.0.0.1
enable_upnp={upnp}
enable_natpmp={natpmp}
uuid=00000000-0000-0000-0000-000000000007
upnp_table_name=home
upnp_nat_table_name=home
upnp_nat_chain=mapped
upnp_nat_postrouting_chain=mapped_out
upnp_forward_chain=mapped_through
{rule}
allow 1024-65535 192.168.1.0/24 1024-65535
"""
"""It insists on a public address, which it only reports. No route in the lab leads there."""
TO_A_ROUTER = "udp dport { 53, 1900, 5351 }"


def grant(home, method, rule=""):
    """Has the home's own router forward ports when it is asked in that way."""
    router, settings = home.routers[-1], home.folder / "miniupnpd.conf"
    upnp, natpmp = ("yes", "no") if method == "UPnP" else ("no", "yes")
    settings.write_text(SETTINGS.format(upnp=upnp, natpmp=natpmp, rule=rule))
    if method == "NAT-PMP":
        router.drop("udp dport 5351 @th,64,8 2")
    process = subprocess.Popen(router.command("/usr/sbin/miniupnpd", "-d", "-f", settings, "-P", home.folder / "pid"))
    wait_for(lambda: (":1900" if method == "UPnP" else ":5351") in router.run("ss", "-uln"))
    return process


def count_questions(home):
    chain = f"chain out {{ type filter hook output priority 0; {TO_A_ROUTER} counter name asked; }}"
    home.machine.run("nft", f"table inet watch {{ counter asked {{ }}; {chain}; }}")
    return lambda: json.loads(home.machine.run("nft", "-j", "list counters"))["nftables"][1]["counter"]["packets"]


@in_a_lab
def test_a_server_has_its_router_open_the_port_and_says_what_came_of_that(lab):
    servers = lab.found([*["restricted"] * 6, "double", *["public"] * 3], start=False)
    pcp, nat_pmp, upnp, crowded, unwilling, unanswered, doubled = servers[:7]
    methods = {pcp: "PCP", nat_pmp: "NAT-PMP", upnp: "UPnP", unwilling: "PCP", doubled: "PCP"}
    daemons = {home: grant(home, method) for home, method in methods.items()}
    grant(crowded, "UPnP", f"deny {PORT} 0.0.0.0/0 0-65535")
    with (unwilling.folder / ".tenfold-server/server.conf").open("a") as settings:
        settings.write("router = off\n")
    questions = count_questions(unwilling), count_questions(pcp)
    for server in servers:
        server.start()
    member, closed = lab.member("symmetric"), {unwilling.name, unanswered.name, doubled.name}

    def is_settled():
        lines = lab.states(member)
        is_up = {line["state"] for line in lines.values()} == {"up"}
        return is_up and {name for name in lines if lines[name]["introducers"]} == closed

    wait_for(is_settled, 200)
    assert not crowded.status()["address"].endswith(f":{PORT}")
    assert questions[0]() == 0 < questions[1]()
    assert "3 closed servers" in member.tenfold("doctor")

    def is_told(home, words):
        wait_for(lambda: words in home.tenfold("doctor", code=None))
        return words in home.tenfold("server", "status")

    told = {home: f"as asked by {methods[home]}" for home in (pcp, nat_pmp, upnp)}
    told |= {unwilling: "take 'router = off' out", doubled: "a second router is in the way"}
    told[unanswered] = (
        f"switch on UPnP, NAT-PMP or PCP in the router, or have it forward port {PORT} to 192.168.1.2:{PORT}"
    )
    assert all(each(lambda home: is_told(home, told[home]), told))

    daemons[pcp].terminate()
    daemons[pcp].wait()
    pcp.set_router("restricted")
    grant(pcp, "PCP")
    wait_for(lambda: "by UDP and TCP" in pcp.tenfold("doctor", code=None))


@in_a_lab
def test_a_local_grid_in_a_home_asks_no_router_and_no_name_server(lab):
    questions = count_questions(home := Home(lab, "restricted"))
    home.tenfold("grid", "up", "--dir", "grid", "--servers", 10)
    home.tenfold(
        "coop", "admit", "inside", "--address", f"192.168.1.2:{PORT}", "--disk", "1 GB", "--dir", "grid/cooperative"
    )
    home.tenfold("server", "join", "grid/cooperative/invitations/inside.txt", "--data", "data")
    home.start()
    wait_for(lambda: home.status().get("uptime_s", 0) >= 2)
    assert questions() == 0
