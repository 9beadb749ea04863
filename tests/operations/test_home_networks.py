"""Firewalls and changing addresses. Each test runs in a network namespace of its own."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.live_grid import LiveGrid, tenfold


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


@pytest.mark.parametrize("case", [doctor_tells_when_only_udp_or_only_tcp_gets_through])
def test(case, tmp_path):
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-m", __spec__.name, case.__name__, tmp_path]
    subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


if __name__ == "__main__":
    run("ip", "link", "set", "lo", "up")
    globals()[sys.argv[1]](Path(sys.argv[2]))
