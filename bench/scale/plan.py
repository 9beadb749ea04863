"""A test cooperative: its servers, members and files. Every machine of a run gets a copy of the plan's folder."""

import hashlib
import heapq
import os
import random
import time
from functools import cached_property
from pathlib import Path

import msgspec

from tenfold.config.cooperative import Cooperative, Offer
from tenfold.config.device import create_device
from tenfold.config.keys import Keys
from tenfold.config.server import create_server
from tenfold.format.caps import WriteCap
from tenfold.grid.layout import Layout

PLAN_FILE = "plan.json"
SKEW = 0.9
LARGE_SHARE = 0.1
"""The most popular tenth of the files are large. They take about seven saves in ten."""
MOST_SPLIT = 8
_QUOTA_BYTES = 10**12
_CAPACITY_BYTES = 3 * 10**12


class Plan(msgspec.Struct, dict=True):
    seed: bytes
    files: int
    processes: int
    """Files and devices are dealt to this many processes. A file's history is recorded on one clock."""
    members: list[Keys]
    roster: bytes
    made_s: int = 0
    """The time of day from which filler files are dated."""

    @classmethod
    def load(cls, folder: Path) -> "Plan":
        return msgspec.json.decode((folder / PLAN_FILE).read_bytes(), type=cls)

    def files_of(self, process: int) -> list[int]:
        """A file's number is its rank by popularity, from 0."""
        return self._dealt[process]

    def is_split(self, process: int) -> bool:
        """A file so busy that it has a process to itself gets a second one for its readers."""
        return process < MOST_SPLIT and self.files_of(process) == [process]

    def members_of(self, process: int) -> list[Keys]:
        return self.members[process :: self.processes]

    def cap(self, file: int) -> WriteCap:
        return WriteCap(hashlib.sha256(b"%b %d" % (self.seed, file)).digest())

    def size(self, file: int) -> int:
        rng = random.Random(file)
        if file < self.files * LARGE_SHARE:
            return rng.choices((1, 2, 4, 8), (80, 12, 5, 3))[0] << 20
        return rng.randrange(4 << 10, 64 << 10)

    def popularity(self, file: int) -> float:
        """The file's share of all operations."""
        return (file + 1) ** -SKEW / self._all_popularity

    @cached_property
    def _dealt(self) -> list[list[int]]:
        """Each file goes to the process with the least to do, so the busiest files have processes of their own."""
        hands: list[list[int]] = [[] for _ in range(self.processes)]
        loads = [(0.0, process) for process in range(self.processes)]
        for file in range(self.files):
            load, process = loads[0]
            hands[process].append(file)
            heapq.heapreplace(loads, (load + self.popularity(file), process))
        return hands

    @cached_property
    def _all_popularity(self) -> float:
        return sum(rank**-SKEW for rank in range(1, self.files + 1))


def found(folder: Path, hosts: list[str], servers: int, first_port: int) -> None:
    """A cooperative whose servers are dealt to the hosts. Each is its own failure zone, as in a volunteer's home."""
    addresses = (f"{hosts[number % len(hosts)]}:{first_port + number // len(hosts)}" for number in range(servers))
    offers = [Offer(f"server-{n}", address, _CAPACITY_BYTES, f"zone-{n}") for n, address in enumerate(addresses)]
    Cooperative.found(Layout(folder).cooperative, offers)


def write_plan(folder: Path, files: int, devices: int, processes: int) -> Plan:
    """Invite a member for each device to the cooperative in `folder`."""
    with Cooperative.open(Layout(folder).cooperative) as cooperative:
        members = [cooperative.invite(f"member-{number}", _QUOTA_BYTES).keys for number in range(devices)]
    plan = Plan(os.urandom(16), files, processes, members, cooperative.roster_raw, int(time.time()))
    (folder / PLAN_FILE).write_bytes(msgspec.json.encode(plan))
    return plan


def lay_out_servers(folder: Path, host: str, grid: Path) -> int:
    """Make a grid folder that has only this host's servers, for the `tenfold grid` commands. Returns their number."""
    layout = Layout(grid)
    with Cooperative.open(Layout(folder).cooperative) as cooperative:
        entries = [entry for entry in cooperative.roster.servers if entry.address.rpartition(":")[0] == host]
        for index, entry in enumerate(entries):
            listen = entry.address.replace(host, "0.0.0.0", 1)
            settings = {"data": f"../../data/{index}", "listen": listen, "router": "off"}
            create_server(layout.server(index), cooperative.server_invitation(entry.name), settings)
    create_device(layout.home, Plan.load(folder).members[0], cooperative.roster_raw)
    layout.write_listing([entry.key.hex() for entry in entries])
    return len(entries)
