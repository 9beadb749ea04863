"""A grid goes to the next release one server at a time, and the roster then switches its feature on."""

import asyncio
import contextlib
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
from tenfold.protocol.membership.placement import Group
from tests.frozen.archive import ARCHIVES, unpack
from tests.live_grid import LiveGrid, is_alive, tenfold, wait_for

WITHOUT_FEATURES = next(one for one in ARCHIVES if "0.5.0" in one.name)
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


def test_history_stays_off_while_older_devices_are_let_in(tmp_path):
    roster = Cooperative.found(tmp_path / "coop", [Offer(f"s{n}", f"s{n}:1", 10**12, "") for n in range(10)]).roster
    overview = Overview.of(roster.serial, [(server, None) for server in roster.servers])
    for line in overview.servers:
        line.features = roster.features
    check_enough_have("history", roster, overview)
    with pytest.raises(api.RefusedError, match="coop enable protocol-5"):
        check_enough_have("history", replace(roster, features=()), overview)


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


def speaking(protocol):
    return mock.patch.multiple("tenfold.net.hello", PROTOCOL=protocol, OLDEST_PROTOCOL=3)


def check_shut_out(grid, cap):
    for call in grid.open(cap).read, lambda: grid.open(cap).append(b"!"), grid.create:
        with pytest.raises(api.RefusedError, match="a release of Tenfold that does not understand this one"):
            call()


def test_a_new_grid_refuses_devices_of_earlier_releases(shared_grid):
    cap = shared_grid.cli("put", "-", stdin=b"text").text
    with speaking(4), api.connect_blocking(shared_grid.home) as grid:
        check_shut_out(grid, cap)
    assert shared_grid.cli("get", cap).text == "text"


def test_an_upgraded_grid_serves_devices_of_protocol_4_until_its_keeper_shuts_them_out(tmp_path):
    def is_refused():
        with contextlib.suppress(api.RefusedError):
            return not file.stat()
        return True

    unpack(WITHOUT_FEATURES, folder := tmp_path / "grid")
    with LiveGrid(folder) as servers:
        with speaking(4), api.connect_blocking(servers.home) as older:
            file = older.create(b"text")
            with speaking(3), api.connect_blocking(servers.home) as oldest:
                check_shut_out(oldest, file.cap)
            tenfold("coop", "enable", "protocol-5", "--dir", folder / "cooperative")
            servers.cli("publish", folder / "cooperative" / "roster")
            wait_for(is_refused, timeout_s=5)  # Its sessions are still open.
        with speaking(4), api.connect_blocking(servers.home) as older:
            check_shut_out(older, file.cap)
        servers.cli("append", file.cap, "-", stdin=b" and more")
        assert servers.cli("get", file.cap).text == "text and more"


def test_an_older_grid_is_told_what_waiting_costs_and_needs_one_switch_for_history(tmp_path):
    unpack(WITHOUT_FEATURES, folder := tmp_path / "grid")
    with LiveGrid(folder) as servers:
        assert all("every overwrite is final" in servers.cli(verb, code=None).text for verb in ("status", "doctor"))
        assert "history on" in tenfold("coop", "enable", "protocol-5", "--dir", folder / "cooperative").text
        servers.cli("publish", folder / "cooperative" / "roster")
        said = servers.cli("status", code=None).text
        assert "Feature history: on" in said and "is final" not in said
        tenfold("coop", "enable", "history", "--dir", folder / "cooperative")
