"""Firewalls and changing addresses. Each test runs in a network namespace of its own."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.live_grid import TENFOLD, LiveGrid, tenfold, wait_for


def run(*command):
    subprocess.run(list(map(str, command)), check=True)


def drop(packets):
    run("nft", f"flush ruleset; table ip wall {{ chain in {{ type filter hook input priority 0; {packets} drop; }}; }}")


def doctor_tells_when_only_udp_or_only_tcp_gets_through(folder):
    with LiveGrid(folder / "grid") as grid:
        server, port = grid.settings_folder(0), grid.servers[0].address.rpartition(":")[2]
        assert "by UDP and TCP" in tenfold("doctor", "--dir", server).text
        assert "both UDP and TCP" in tenfold("server", "status", "--dir", server).text
        for shut, works, code in ("UDP", "TCP", 0), ("TCP", "UDP", 1):
            drop(f"{shut.lower()} dport {port}")
            assert f"by {works}, but not by {shut}" in tenfold("doctor", "--dir", server, code=1).text
            assert f"{shut} does not get through to server-0 (" in tenfold("doctor", "--home", grid.home).text
            drop(f"meta l4proto {shut.lower()}")
            assert f"network blocks {shut}" in tenfold("doctor", "--home", grid.home, code=code).text


def a_server_whose_address_changes_is_found_again_unaided(folder):
    """Server 0 is in a namespace of its own, at the end of a cable."""

    def at_home(*command):
        run("nsenter", "--net", "--target", home.pid, *command)

    def is_up_at(address):
        line = json.loads(grid.cli("status", "--json").stdout)["servers"][0]
        return (line["state"], line["address"]) == ("up", f"{address}:7000")

    run("ip", "address", "add", "10.9.0.1/32", "dev", "lo")
    with LiveGrid(folder / "grid") as grid:
        cap, cooperative = grid.cli("put", "-", stdin=b"before").text, grid.folder / "cooperative"
        grid.command("down")
        for index in range(10):
            address = f"10.9.0.{1 if index else 2}:{7000 + index}"
            tenfold("coop", "change", f"server-{index}", "--address", address, "--dir", cooperative)
            settings = f"data = {grid.servers[index].dir}\nlisten = 0.0.0.0:{7000 + index}\n"
            (grid.settings_folder(index) / "server.conf").write_text(settings)
        for place in grid.home, *map(grid.settings_folder, range(10)):
            (place / "roster").write_bytes((cooperative / "roster").read_bytes())
        grid.start(*range(1, 10))
        home = subprocess.Popen(["unshare", "--net", *TENFOLD, "server", "run", "--dir", grid.settings_folder(0)])
        try:
            wait_for(lambda: os.readlink(f"/proc/{home.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
            run("ip", "link", "add", "street", "type", "veth", "peer", "home", "netns", home.pid)
            run("ip", "address", "add", "10.9.0.1/24", "dev", "street")
            run("ip", "link", "set", "street", "up")
            at_home("ip", "link", "set", "home", "up")
            for address in "10.9.0.2", "10.9.0.77", "10.9.0.78", "10.9.0.2":
                at_home("sh", "-c", f"ip address flush dev home && ip address add {address}/24 dev home")
                began = time.monotonic()
                wait_for(lambda: is_up_at(address))  # noqa: B023
                print(f"up at {address} after {time.monotonic() - began:.1f} s")
                grid.pause(1, 2, 3)
                grid.cli("append", cap, "-", stdin=b".")
                grid.resume(1, 2, 3)
        finally:
            home.kill()


@pytest.mark.parametrize(
    "case", [doctor_tells_when_only_udp_or_only_tcp_gets_through, a_server_whose_address_changes_is_found_again_unaided]
)
def test(case, tmp_path):
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-m", __spec__.name, case.__name__, tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    run("ip", "link", "set", "lo", "up")
    globals()[sys.argv[1]](Path(sys.argv[2]))
