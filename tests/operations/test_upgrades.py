"""A grid goes to the next release one server at a time, and the roster then switches its feature on."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

import tenfold as api
from tenfold.admin.overview import Overview
from tenfold.admin.upgrades import check_enough_have
from tenfold.config.cooperative import Cooperative, Offer
from tenfold.grid.layout import Layout
from tenfold.net import hello
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.prospects import relied_on
from tenfold.protocol.membership.view import View
from tests.frozen.archive import ARCHIVES, unpack
from tests.live_grid import LiveGrid, is_alive, tenfold, wait_for
from tests.simulation.machines import outcome
from tests.simulation.world import simulated

ADDITIONS = {
    "protocol/wire/features.py": 'FEATURES |= {"wave"}',
    "protocol/wire/status_messages.py": "class Wave(Message): pass\nStatusRequest |= Wave",
    "server/server.py": """
import asyncio, logging

class Server(Server):
    async def start(self, *arguments):
        self.handle(status_messages.Wave, self.on_wave)
        await super().start(*arguments)
        self.membership.contacts.spawn(self.wave())

    async def on_wave(self, peer, request):
        return messages.Done()

    async def wave(self):
        while await asyncio.sleep(0.5, True):
            for key in self.membership.roster.by_key if "wave" in self.membership.roster.features else ():
                reply = await self.peers.ask(key, status_messages.Wave(), 5)
                logging.getLogger(__name__).info(f"waved to {key.hex()}: {type(reply).__name__}")
""",
}


def next_release(folder):
    """The environment that runs a copy of this release, with a new message that servers send each other."""
    package = shutil.copytree(Path(api.__file__).parent, folder / "tenfold")
    for path, code in ADDITIONS.items():
        with (package / path).open("a") as file:
            file.write(f"\n{code}\n")
    (folder / "tenfold-99.0.dist-info").mkdir()
    (folder / "tenfold-99.0.dist-info" / "METADATA").write_text("Name: tenfold\nVersion: 99.0\n")
    return {"PYTHONPATH": str(folder)}


async def keep_saving(home, stop):
    """Small and large appends, none of which may fail. Returns how many were made."""

    async def append(size):
        file, records = await grid.create(b""), []
        while not stop.is_set():
            records.append(os.urandom(size))
            await file.append(records[-1])
            await asyncio.sleep(0.02 + size / 1e6)
        async with api.connect(home) as reader:
            assert await (await reader.open(file.cap)).read() == b"".join(records)
        return len(records)

    async with api.connect(home) as grid:
        return await asyncio.gather(*map(append, (100, 4096, 200_000)))


def test_a_grid_under_load_is_upgraded_one_server_at_a_time_with_no_failed_save(make_grid, tmp_path):
    def upgrade(index):
        os.kill(pid := grid.servers[index].pid, signal.SIGTERM)
        wait_for(lambda: not is_alive(pid))
        grid.command("start", index, env=release)
        tenfold("server", "status", "--wait", "--dir", grid.settings_folder(index))

    def enable(*options, code=0):
        return tenfold("coop", "enable", "wave", "--dir", cooperative, *options, code=code).stderr.decode()

    grid, release, stop = make_grid(), next_release(tmp_path / "next"), threading.Event()
    cooperative, last = grid.folder / "cooperative", grid.servers[9].id
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(asyncio.run, keep_saving(grid.home, stop))
        try:
            for index in range(8):
                upgrade(index)
            assert "2 of 10 lack it or are down (server-8, server-9)" in enable(code=4)
            report = grid.cli("status").text
            assert "Feature wave: off, and 8 of 10" in report and report.count(" 99.0") == 8
            upgrade(8)
            assert "waved" not in grid.log(0)
            (saved := tmp_path / "status.json").write_bytes(grid.cli("status", "--json").stdout)
            assert "is not from" in enable("--status", cooperative / "members.json", code=2)
            enable("--status", saved)
            grid.cli("publish", cooperative / "roster")
            wait_for(lambda: f"{last}: Refused" in grid.log(0) and f"{grid.servers[1].id}: Done" in grid.log(0))
            assert "lacks wave" in tenfold("doctor", "--dir", grid.settings_folder(9), code=1).text
            upgrade(9)
            wait_for(lambda: f"{last}: Done" in grid.log(0))
            assert "Feature wave: on, and 10 of 10" in grid.cli("status").text
        finally:
            stop.set()
        assert min(load.result()) > 1


def test_a_feature_stays_off_while_one_group_could_not_save_with_it(tmp_path):
    roster = Cooperative.found(tmp_path / "coop", [Offer(f"s{n}", f"s{n}:1", 10**12, "") for n in range(50)]).roster
    holders = roster.placement.councillors(Group(roster.placement.bits, 0))

    def check(lacking):
        overview = Overview.of(roster.serial, [(server, None) for server in roster.servers])
        for line in overview.servers:
            line.features = () if bytes.fromhex(line.id) in lacking else ("wave",)
        check_enough_have("wave", roster, overview)

    check(holders[:3])
    with pytest.raises(api.RefusedError, match="fewer than 7 holders"):
        check(holders[:4])


@pytest.mark.parametrize(("state", "is_refused"), [("leaving", True), ("left", False), ("down", False)])
def test_a_feature_stays_off_while_retired_servers_without_it_hand_over(tmp_path, state, is_refused):
    roster = Cooperative.found(tmp_path / "coop", [Offer(f"s{n}", f"s{n}:1", 10**12, "") for n in range(18)]).roster
    roster = roster.amended(servers=tuple(replace(one, retired=at < 8) for at, one in enumerate(roster.servers)))
    overview = Overview.of(roster.serial, [(replace(server, retired=False), None) for server in roster.servers])
    for line, server in zip(overview.servers, roster.servers, strict=True):
        line.state, line.features = (state, ()) if server.retired else ("up", ("wave",))
    with pytest.raises(api.RefusedError, match="8 of 18 lack it") if is_refused else contextlib.nullcontext():
        check_enough_have("wave", roster, overview)


def test_a_roster_is_harmful_if_it_shuts_out_those_who_still_have_the_holders_shares(tmp_path):
    roster = Cooperative.found(tmp_path / "coop", [Offer(f"s{n}", f"s{n}:1", 10**12, "") for n in range(21)]).roster
    view = View.first(roster, group := Group(roster.placement.bits, 0))
    former = [key for key in view.everyone if key not in view.servers]
    for count, is_harmful in (6, False), (7, True):
        up = {*view.everyone} - {*former[:count]}
        assert bool(relied_on(view, group, roster, view.everyone, up, set(), former[:count])) == is_harmful


def last_release(folder):
    """The environment that runs a copy of this release which claims to be the one before."""
    package = shutil.copytree(Path(api.__file__).parent, folder / "tenfold")
    with (package / "protocol/wire/features.py").open("a") as file:
        file.write("\nPROTOCOL, FEATURES = 6, FEATURES - {PROTOCOL_7}\noldest_protocol = lambda _: 6\n")
    return {"PYTHONPATH": str(folder)}


def test_servers_that_a_roster_shuts_out_count_as_down(tmp_path):
    with LiveGrid(folder := tmp_path / "grid", protocol_6=False) as grid:
        cap, old = grid.cli("put", "-", stdin=b"text").text, last_release(tmp_path / "last")
        tenfold("coop", "enable", "--dir", folder / "cooperative")
        grid.kill(*range(4))
        grid.command("start", *range(4), env=old)
        refusal = grid.cli("publish", folder / "cooperative/roster", code=4).stderr.decode()
        assert "shuts out the release of these servers" in refusal and "server-3" in refusal
        assert grid.cli("get", cap).text == "text"
        grid.cli("publish", folder / "cooperative/roster", "--force")
        assert grid.cli("status", code=3).text.count("down, release too old") == 4
        assert "the roster shuts out the release on server-0" in grid.cli("doctor", code=1).text


@contextlib.contextmanager
def speaking(protocol):
    with (
        mock.patch("tenfold.net.hello.PROTOCOL", protocol),
        mock.patch("tenfold.peers.contacts.oldest_protocol", lambda _: protocol),
    ):
        yield


def check_shut_out(grid, cap):
    for call in grid.open(cap).read, lambda: grid.open(cap).append(b"!"), grid.create:
        with pytest.raises(api.RefusedError, match="a release of Tenfold that does not understand this one"):
            call()


@pytest.mark.parametrize("protocol", [5, 6])
def test_a_new_grid_refuses_devices_of_earlier_releases(shared_grid, protocol):
    cap = shared_grid.cli("put", "-", stdin=b"text").text
    with speaking(protocol), api.connect_blocking(shared_grid.home) as grid:
        check_shut_out(grid, cap)
    assert shared_grid.cli("get", cap).text == "text"


def test_an_upgraded_grid_serves_devices_of_the_last_release_until_its_keeper_shuts_them_out(tmp_path):
    def is_refused():
        with contextlib.suppress(api.RefusedError):
            return not file.stat()
        return True

    with LiveGrid(folder := tmp_path / "grid", protocol_6=False) as servers:
        assert all("coop enable" in servers.cli(verb, code=None).text for verb in ("status", "doctor"))
        with speaking(5), api.connect_blocking(servers.home) as older:
            file = older.create(b"text")
            with speaking(4), api.connect_blocking(servers.home) as oldest:
                check_shut_out(oldest, file.cap)
            assert "before 0.9.0 are then shut out" in tenfold("coop", "enable", "--dir", folder / "cooperative").text
            servers.cli("publish", folder / "cooperative" / "roster")
            wait_for(is_refused, timeout_s=5)  # Its sessions are still open.
        with speaking(5), api.connect_blocking(servers.home) as older:
            check_shut_out(older, file.cap)
        servers.cli("append", file.cap, "-", stdin=b" and more")
        assert servers.cli("get", file.cap).text == "text and more"
        assert "coop enable" not in servers.cli("status").text
        assert b"already on" in tenfold("coop", "enable", "--dir", folder / "cooperative", code=4).stderr


def run_last_release(world, servers):
    """From their next sessions on, these servers speak only its protocol, and know nothing of the new feature."""

    def older(function):
        def call(*arguments):
            if asyncio.get_running_loop().name not in names:
                return function(*arguments)
            with mock.patch.multiple(hello, PROTOCOL=5, oldest_protocol=lambda _: 5):
                return function(*arguments)

        return call

    names = {server.name for server in servers}
    for name in "__init__", "welcome":
        world.patches.enter_context(mock.patch.object(hello.Credentials, name, older(getattr(hello.Credentials, name))))


@pytest.mark.parametrize("packets", [False, True])
def test_servers_of_the_last_release_count_only_until_the_feature_is_on(packets):
    @simulated(protocol_6=False, converges=False, packets=packets)
    async def play(world):
        run_last_release(world, world.servers[:4])
        file = await world.device().create(b"saved with their help")
        await world.enable_protocol_6()
        await file.read()  # That brings the roster, while the sessions are open.
        await asyncio.sleep(2)
        assert isinstance(await outcome(file.device.create(b"!")), api.TenfoldError)
        assert await (await world.device().open(file.cap)).read() == b"saved with their help"

    play()


def digests(folder):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("archive", [one for one in ARCHIVES if one.name < "0.7"], ids=lambda archive: archive.name)
def test_a_stopped_grid_without_the_required_features_is_left_alone_until_its_keeper_enables_them(archive, tmp_path):
    expected = unpack(archive, folder := tmp_path / "grid")
    Layout(folder).take_ports_back()
    servers, cooperative, before = LiveGrid(folder), folder / "cooperative", digests(folder / "data")
    try:
        refusal = tenfold("server", "run", "--dir", servers.settings_folder(1), code=4).stderr.decode()
        assert "coop enable" in refusal and digests(folder / "data") == before
        assert b"--stopped" in tenfold("coop", "enable", "--dir", cooperative, code=4).stderr
        assert "protocol-6" in tenfold("coop", "enable", "--stopped", "--dir", cooperative).text
        shutil.copy(cooperative / "roster", servers.settings_folder(1))
        servers.start(1)
        servers.start(*(server.index for server in servers.servers if server.index != 1))  # These fetch the roster.
        for place, file in list(expected["files"].items())[:3]:
            found = wait_for(lambda place=place: (got := servers.cli("get", place, code=None)).returncode == 0 and got)
            assert hashlib.sha256(found.stdout).hexdigest() == file["sha256"]
    finally:
        servers.command("down")
