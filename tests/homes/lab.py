"""Real servers and devices behind real NATs, in network namespaces from which no packet can leave.

A test is a function that takes a `Lab`. `in_a_lab` runs it in a process of its own, as root of a new user namespace.

| A home's kind | Its routers, from the outside in |
|---|---|
| public | None |
| forwarded | One that keeps ports, and forwards the server's |
| cone | One that lets anyone's datagrams in to a port that has lately sent some |
| restricted | One that keeps ports, and lets only answers in |
| symmetric | One that draws a port for each destination |
| double | Two restricted ones |
| carrier | A symmetric one, and then one that forwards the port in vain |
"""

import contextlib
import functools
import importlib
import inspect
import itertools
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenfold.config.cooperative import Cooperative, Offer
from tests.live_grid import TENFOLD, wait_for

PORT = 7310
ROUTERS = {"public": (), "double": ("restricted", "restricted"), "carrier": ("symmetric", "forwarded")}
_WAY_IN = {"forwarded": f"meta l4proto {{ udp, tcp }} th dport {PORT}-{PORT + 1}", "cone": "udp dport @used"}
_RULES = """flush ruleset
table inet home {{
    set used {{ type inet_service; flags dynamic, timeout; timeout 30s; }}
    chain mapped {{ }}
    chain mapped_out {{ }}
    chain mapped_through {{ }}
    chain inward {{ type nat hook prerouting priority dstnat; jump mapped; {way_in}
    }}
    chain outward {{ type nat hook postrouting priority srcnat; oif up masquerade {ports}; }}
    chain own {{ type filter hook input priority 0; iif up ct state new drop; }}
    chain passing {{
        type filter hook forward priority 0
        oif up meta l4proto udp update @used {{ udp sport }}
        iif up ct state new ct status & dnat == 0 drop
    }}
}}
"""


def in_a_lab(test):
    """Everything that the test starts ends with its process, which is the first of a PID namespace."""

    @functools.wraps(test)
    def run(tmp_path, **arguments):
        command = (
            *Lab.ALONE,
            sys.executable,
            "-m",
            __name__,
            test.__module__,
            test.__name__,
            tmp_path,
            json.dumps(arguments),
        )
        subprocess.run(command, check=True, cwd=Path(__file__).parents[2])

    _, *others = inspect.signature(test).parameters.values()
    run.__signature__ = inspect.Signature(
        [inspect.Parameter("tmp_path", inspect.Parameter.POSITIONAL_OR_KEYWORD), *others]
    )
    return run


def each(work, items):
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(work, items))


class Space:
    """A network namespace."""

    def __init__(self, *, is_new=True):
        self.pid = os.getpid()
        if is_new:
            self.pid = os.posix_spawnp("unshare", ["unshare", "--net", "sleep", "infinity"], os.environ)
            wait_for(lambda: os.readlink(f"/proc/{self.pid}/ns/net") != os.readlink("/proc/self/ns/net"), poll_s=0.005)
        self.ip("link set lo up")

    def command(self, *words):
        return ["nsenter", "--net", "--target", str(self.pid), *map(str, words)]

    def run(self, *words, text=None):
        return subprocess.run(self.command(*words), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout

    def ip(self, *lines):
        self.run("ip", "-batch", "-", text="\n".join(lines))

    def drop(self, packets):
        """In place of whatever was dropped before."""
        chain = f"chain in {{ type filter hook prerouting priority -300; {packets and packets + ' drop;'} }}"
        self.run("nft", f"table inet wall; flush table inet wall; table inet wall {{ {chain}; }}")


class Home:
    """`routers` and `machine` are spaces. `address` is the one that the internet sees."""

    def __init__(self, lab, kind):
        self.lab, self.kind, self.address = lab, kind, lab.new_address()
        self.name = f"{kind}-{self.address.rpartition('.')[2]}"
        (folder := lab.folder / self.name).mkdir()
        self.folder, self.server = folder, None
        kinds = ROUTERS.get(kind, (kind,))
        *self.routers, self.machine = spaces = [Space() for _ in range(len(kinds) + 1)]
        self.edge, self.cable = spaces[0], f"cable{spaces[0].pid}"
        lab.internet.ip(f"link add {self.cable} master internet up type veth peer name up netns {self.edge.pid}")
        self.edge.ip(f"address add {self.address}/16 dev up", "link set dev up up")
        for depth, (router, below) in enumerate(itertools.pairwise(spaces)):
            net = f"192.168.{len(kinds) - depth}"
            router.ip(f"link add lan up type veth peer name up netns {below.pid}", f"address add {net}.1/24 dev lan")
            below.ip(f"address add {net}.2/24 dev up", "link set dev up up", f"route add default via {net}.1")
            router.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
            self.set_router(kinds[depth], depth)

    def set_router(self, kind, depth=0):
        inside = f"192.168.{len(self.routers) - depth}.2"
        way_in = f"iif up {_WAY_IN[kind]} dnat ip to {inside}" if kind in _WAY_IN else ""
        rules = _RULES.format(way_in=way_in, ports="fully-random" * (kind == "symmetric"))
        self.routers[depth].run("nft", "-f", "-", text=rules)

    def renumber(self):
        old, self.address = self.address, self.lab.new_address()
        self.edge.drop(f"ip daddr {old}")
        self.edge.ip(f"address del {old}/16 dev up", f"address add {self.address}/16 dev up")

    def tenfold(self, *words, stdin=b"", code=0):
        """What it printed. The exit code is checked, unless `code` is None."""
        command = self.machine.command(*TENFOLD, *words)
        done = subprocess.run(command, input=stdin, capture_output=True, **self._surroundings())
        assert code in (None, done.returncode), f"{self.name}: exit code {done.returncode}: {done.stdout + done.stderr}"
        return done.stdout if words[0] == "get" else done.stdout.decode().strip()

    def start(self, *options):
        self.server = subprocess.Popen(
            self.machine.command(*TENFOLD, "server", "run", *options), **self._surroundings()
        )

    def stop(self):
        self.server.terminate()
        self.server.wait()

    def status(self, *options):
        return json.loads(self.tenfold("server", "status", "--json", *options, code=None) or "{}")

    def _surroundings(self):
        places = {"HOME": str(self.folder), "TENFOLD_HOME": str(self.folder / "device")}
        return {"env": os.environ | places, "cwd": self.folder}


class Lab:
    ALONE = "unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"

    def __init__(self, folder):
        self.folder, self.internet, self._numbers = folder, Space(is_new=False), itertools.count(1)
        assert [link["ifname"] for link in json.loads(self.internet.run("ip", "-json", "link", "show", "up"))] == ["lo"]
        self.internet.ip("link add internet up type bridge")
        self.keeper = Home(self, "public")

    def new_address(self):
        return f"198.18.0.{next(self._numbers)}"

    def found(self, kinds, start=True):
        """A cooperative with a server in each such home."""
        homes = [Home(self, kind) for kind in kinds]
        offers = [Offer(home.name, f"{home.address}:{PORT}", 10**10, "") for home in homes]
        cooperative = Cooperative.found(self.keeper.folder / "cooperative", offers)

        def join(home):
            home.tenfold(
                "server", "join", "-", "--data", "data", stdin=cooperative.server_invitation(home.name).code().encode()
            )

        each(join, homes)
        for home in homes if start else ():
            home.start()
        return homes

    def member(self, home):
        """In a home, or in a new one of that kind."""
        home = Home(self, home) if isinstance(home, str) else home
        code = self.keeper.tenfold("coop", "invite", home.name).encode()
        wait_for(lambda: home.tenfold("join", "-", stdin=code, code=None), 120)
        return home

    def states(self, member):
        """By the servers' names."""
        with contextlib.suppress(ValueError):
            return {line["name"]: line for line in json.loads(member.tenfold("status", "--json", code=None))["servers"]}
        return {}

    def wait_until_up(self, member):
        wait_for(lambda: {line["state"] for line in self.states(member).values()} == {"up"}, 200)


if __name__ == "__main__":
    module, name, folder, arguments = sys.argv[1:]
    getattr(importlib.import_module(module), name).__wrapped__(Lab(Path(folder)), **json.loads(arguments))
