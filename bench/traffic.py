"""The bytes that each process sends and receives, by UDP and TCP, with their IP headers. Needs `nft` and `ss`.

The kernel keeps no count for a UDP socket. So the benchmark moves to a network namespace of its own, where the firewall
counts by pair of ports.
"""

import json
import os
import re
import subprocess
import sys
from collections import Counter

_INSIDE = "TENFOLD_BENCH_NAMESPACE"
_FLOW = "meta l4proto . th sport . th dport"
_RULES = f"""table inet traffic {{
    set flows {{ typeof {_FLOW}; flags dynamic; size 1000000; counter; }}
    chain input {{ type filter hook input priority 0; meta l4proto {{ tcp, udp }} add @flows {{ {_FLOW} }}; }}
}}"""


def _output(*command: str) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def enter_own_network() -> None:
    """Runs this program again, in a namespace where only its own traffic is."""
    if _INSIDE not in os.environ:
        command = ["unshare", "--map-root-user", "--net", *sys.orig_argv]
        os.execvpe(command[0], command, os.environ | {_INSIDE: "1"})
    _output("ip", "link", "set", "lo", "up")
    _output("nft", _RULES)


class Traffic:
    """Counts from when it is made. Only one can be in use at a time."""

    def __init__(self) -> None:
        self._owners: dict[tuple[str, str, str], int] = {}
        self.note_sockets()
        _output("nft", "flush set inet traffic flows")

    def note_sockets(self) -> Counter[int]:
        """Each process's number of sockets. One that opens and closes between two calls is counted for nobody."""
        sockets: Counter[int] = Counter()
        for line in _output("ss", "-HOtuanp").splitlines():
            if owner := re.search(r"pid=(\d+)", line):
                protocol, _, _, _, here, there, *_ = line.split()
                self._owners[protocol, here.rpartition(":")[2], there.rpartition(":")[2]] = int(owner[1])
                sockets[int(owner[1])] += 1
        return sockets

    def sent_and_received(self) -> tuple[Counter[int], Counter[int]]:
        """By process id, with 0 for nobody."""
        flows = json.loads(_output("nft", "--json", "list set inet traffic flows"))["nftables"][1]["set"]
        self.note_sockets()
        sent: Counter[int] = Counter()
        received: Counter[int] = Counter()
        for flow in (item["elem"] for item in flows.get("elem", ())):
            protocol, source, destination = map(str, flow["val"]["concat"])
            sent[self._owner(protocol, source, destination)] += flow["counter"]["bytes"]
            received[self._owner(protocol, destination, source)] += flow["counter"]["bytes"]
        return sent, received

    def _owner(self, protocol: str, here: str, there: str) -> int:
        return self._owners.get((protocol, here, there)) or self._owners.get((protocol, here, "*"), 0)
