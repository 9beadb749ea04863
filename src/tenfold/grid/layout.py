"""A local grid's folder.

grid.json       what other programs read: the home, and each server's id, process, address and data folder
cooperative/    the key that admitted everyone
home/           a member's device folder
gateway/        the device folder of the member who serves links, if there is one
servers/N/      a server's keys, settings and log
data/N/         all that it stores
"""

import contextlib
import math
import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from tenfold.config.cooperative import Cooperative, Offer
from tenfold.config.device import create_device, load_device
from tenfold.config.gateway import Sites, sites_in
from tenfold.config.keys import keep_roster
from tenfold.config.private import write_private
from tenfold.config.running import last_pid
from tenfold.config.server import GRID_FILE, create_server, load_server
from tenfold.config.settings import SETTINGS_FILE, read_settings
from tenfold.errors import BadInputError
from tenfold.grid import ports
from tenfold.net.names import split_address
from tenfold.protocol.membership.placement import RINGS
from tenfold.protocol.wire.features import FEATURES, REQUIRED

MEMBER, GATEWAY = "member", "gateway"
QUOTA_BYTES = 10**15
MANY_SERVERS = 100
"""A larger grid has one ring. With four, each server has four times the neighbours, and one machine pays for all."""
WRITERS = 64
"""Processes that make the servers' folders. They spend most of their time waiting for the disk."""
_BATCH = 4


class ListedServer(msgspec.Struct):
    index: int
    id: str
    pid: int | None
    address: str
    dir: str


class Listing(msgspec.Struct):
    home: str
    servers: list[ListedServer]


class Layout:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.home = path / "home"
        self.gateway = path / "gateway"
        self.cooperative = path / "cooperative"

    def exists(self) -> bool:
        return (self.path / GRID_FILE).exists()

    def server(self, index: int) -> Path:
        return self.path / "servers" / str(index)

    def listing(self) -> Listing:
        if not self.exists():
            raise BadInputError(f"there is no grid in {self.path}; 'tenfold grid up' makes one")
        try:
            return msgspec.json.decode((self.path / GRID_FILE).read_bytes(), type=Listing)
        except msgspec.DecodeError as error:
            raise BadInputError(f"{self.path / GRID_FILE} is damaged: {error}") from None

    def servers(self) -> list[Path]:
        return [self.server(server.index) for server in self.listing().servers]

    def ports(self) -> list[int]:
        return [split_address(server.address)[1] for server in self.listing().servers]

    def create(self, count: int, disk_bytes: int) -> None:
        for name in ("home", "cooperative", "servers", "data"):
            if (self.path / name).exists():
                raise BadInputError(f"{self.path / name} is in the way; give the grid a folder of its own")
        offers = self._offers(range(count), disk_bytes)
        cooperative = Cooperative.found(self.cooperative, offers, RINGS if count <= MANY_SERVERS else 1)
        create_device(self.home, cooperative.invite(MEMBER, QUOTA_BYTES).keys, cooperative.roster_raw)
        self._create_servers(cooperative, range(count), offers)

    def grow(self, count: int, disk_bytes: int) -> list[Path]:
        indexes = range(first := len(self.servers()), first + count)
        offers = self._offers(indexes, disk_bytes)
        with Cooperative.open(self.cooperative) as cooperative:
            cooperative.admit(offers)
        keep_roster(self.home, cooperative.roster, cooperative.roster_raw)
        self._create_servers(cooperative, indexes, offers)
        return [self.server(index) for index in indexes]

    def take_ports_back(self) -> None:
        """For a grid that is wholly down. Servers whose ports were taken meanwhile get new ones."""
        old = self.ports()
        lost = ports.reserve_again(self.path, old)
        if not lost:
            return
        moved = []
        with Cooperative.open(self.cooperative) as cooperative:
            for port, new in zip(lost, ports.reserve_new(self.path, len(lost)), strict=True):
                index = old.index(port)
                settings = self.server(index) / SETTINGS_FILE
                write_private(settings, settings.read_text().replace(_address(port), _address(new)).encode())
                moved.append(replace(cooperative.server(_name(index)), address=_address(new)))
            cooperative.change_servers(moved)
        self._hand_out(cooperative)
        self.write_listing()

    def sites(self) -> Sites | None:
        """Where the grid's own gateway listens, if it has one."""
        sites = sites_in(load_device(self.gateway).roster) if self.gateway.exists() else None
        return sites if sites and sites.gateway.startswith(f"http://{ports.LOOPBACK}:") else None

    def gateway_ports(self) -> list[int]:
        sites = self.sites()
        return [urlsplit(url).port or 0 for url in ((sites.gateway, sites.page) if sites else ())]

    def provide_gateway(self) -> bool:
        """For one that is not running. It keeps its ports, which are in its links, if it can. True if it got others."""
        if (old := self.gateway_ports()) and not ports.reserve_again(self.path, old):
            return False
        ports.release(self.path, old)
        sites = Sites(*(f"http://{_address(port)}/" for port in ports.reserve_new(self.path, 2)))
        with Cooperative.open(self.cooperative) as cooperative:
            if not cooperative.members.find(GATEWAY):
                cooperative.invite(GATEWAY, QUOTA_BYTES)
            cooperative.name_gateway(sites)
        if not self.gateway.exists():
            create_device(self.gateway, cooperative.member_invitation(GATEWAY).keys, cooperative.roster_raw)
        self._hand_out(cooperative)
        return True

    def upgrade(self) -> None:
        """For a grid that is wholly down. Does what 'coop enable --stopped' does, if the servers cannot run without."""
        if all(map(_can_run, self.servers())):
            return
        with Cooperative.open(self.cooperative) as cooperative:
            if not REQUIRED.issubset(cooperative.roster.features):
                cooperative.enable(FEATURES)
        self._hand_out(cooperative)

    def _hand_out(self, cooperative: Cooperative) -> None:
        for folder in (self.home, *self.servers(), *filter(Path.exists, [self.gateway])):
            keep_roster(folder, cooperative.roster, cooperative.roster_raw)

    def write_listing(self, new_ids: Sequence[str] = ()) -> None:
        """Brings grid.json up to date with the folders."""
        servers = self.listing().servers if self.exists() else []
        servers += [ListedServer(index, new_id, None, "", "") for index, new_id in enumerate(new_ids, len(servers))]
        for server in servers:
            server.pid = last_pid(folder := self.server(server.index))
            # A server with bad settings says so when it is started.
            with contextlib.suppress(BadInputError, FileNotFoundError):
                settings = read_settings(folder)
                server.address, server.dir = settings.listen, os.path.normpath(settings.data)
        write_private(self.path / GRID_FILE, msgspec.json.format(msgspec.json.encode(Listing(str(self.home), servers))))

    def _offers(self, indexes: range, disk_bytes: int) -> list[Offer]:
        chosen = zip(indexes, ports.reserve_new(self.path, len(indexes)), strict=True)
        return [Offer(_name(index), _address(port), disk_bytes, f"zone-{index}") for index, port in chosen]

    def _create_servers(self, cooperative: Cooperative, indexes: range, offers: list[Offer]) -> None:
        invitations = [cooperative.server_invitation(offer.name) for offer in offers]
        # A relative path, so that the grid's folder can be moved or copied.
        values = [{"data": f"../../data/{at}", "listen": one.address} for at, one in zip(indexes, offers, strict=True)]
        count = min(WRITERS, math.ceil(len(offers) / _BATCH))
        with ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as writers:
            list(writers.map(create_server, map(self.server, indexes), invitations, values, chunksize=_BATCH))
        self.write_listing([invitation.keys.identity().signer.key.hex() for invitation in invitations])


def _can_run(server: Path) -> bool:
    """A server whose folder is damaged says so when it is started."""
    with contextlib.suppress(BadInputError, OSError):
        return REQUIRED.issubset(load_server(server).roster.features)
    return True


def _name(index: int) -> str:
    return f"server-{index}"


def _address(port: int) -> str:
    return f"{ports.LOOPBACK}:{port}"
