"""What a later release has stored is refused in words that say so, and left as it is."""

import asyncio
import json
from contextlib import closing
from unittest import mock

import pytest
from msgspec.structs import replace

from tenfold import RefusedError, connect_blocking
from tenfold.admin.census import Census
from tenfold.config.cooperative import Cooperative
from tenfold.config.device import load_device
from tenfold.config.keys import keep_roster
from tenfold.grid.layout import Layout
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.messages import Look, Propose
from tenfold.protocol.wire.status_messages import Status
from tenfold.store import manifest
from tests.frozen.archive import store_of
from tests.live_grid import tenfold
from tests.operations.test_upgrades import speaking
from tests.simulation.test_meddling_servers import answer
from tests.simulation.world import COOPERATIVE, simulated

NEWER = "needs a newer release of Tenfold"


def contents(folder):
    ignored = "running.pid", "server.log"
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file() and path.name not in ignored}


def check_refused(folder, *command, **options):
    before = contents(folder)
    result = tenfold(*command, code=None, cwd=folder, env={"TENFOLD_HOME": "home"}, **options)
    (line,) = result.stderr.decode().splitlines()
    assert result.returncode and NEWER in line
    assert contents(folder) == before


def newer_record(folder):
    return json.dumps({"format": 2, "unknown": []}).encode()


def newer_roster(folder):
    with Cooperative.open(folder / "cooperative") as cooperative:
        return b"\2unknown" + cooperative._signer.sign("roster", b"\2unknown")


def newer_manifest(folder):
    return manifest.wrap(b"unknown", manifest.NEWEST_FORMAT + 1)


PUT = "put", "expected.json"
RUN = "server", "run", "--dir", "servers/1"
INVITE = "coop", "invite", "Robin"


@pytest.mark.parametrize(
    ("name", "newer", "command"),
    [
        ("home/keys.json", newer_record, PUT),
        ("home/roster", newer_roster, PUT),
        ("servers/1/keys.json", newer_record, RUN),
        ("servers/1/roster", newer_roster, RUN),
        ("data/1/manifest-0", newer_manifest, RUN),
        ("data/1/manifest-1", newer_manifest, RUN),
        ("cooperative/cooperative-key.json", newer_record, INVITE),
        ("cooperative/members.json", newer_record, INVITE),
        ("cooperative/roster", newer_roster, INVITE),
        ("cooperative/roster", newer_roster, ("publish", "cooperative/roster")),
    ],
)
def test_a_file(frozen, name, newer, command):
    Layout(frozen.folder).upgrade()
    (frozen.folder / name).write_bytes(newer(frozen.folder))
    check_refused(frozen.folder, *command)


@pytest.mark.parametrize("start", ["tf2fw-", "tf10xy-"])
def test_a_cap(frozen, start):
    check_refused(frozen.folder, "get", start + frozen.deleted[6:])


@pytest.mark.parametrize("kind", ["invitation", "recovery_code"])
def test_a_code(frozen, kind):
    check_refused(frozen.folder, "join", getattr(frozen, kind).replace("tenfold1", "tenfold2"), "--home", "new")


def test_a_running_process_does_not_replace_a_roster_that_a_later_release_has_written(frozen):
    (path := frozen.folder / "home" / "roster").write_bytes(newer := newer_roster(frozen.folder))
    with Cooperative.open(frozen.folder / "cooperative") as cooperative:
        keep_roster(path.parent, cooperative.roster, cooperative.roster_raw)
    assert path.read_bytes() == newer


def serving(roster):
    async def ask(server, request, **_):
        return (
            News(9, roster)
            if isinstance(request, News)
            else mock.Mock(Status, roster=9, disk_stalled_ms=0, lacks_members=False)
        )

    return ask


async def test_the_roster_that_a_joining_device_is_sent(frozen):
    device = load_device(frozen.folder / "home")
    with closing(census := Census(device.identity)), pytest.raises(RefusedError, match=NEWER):
        census.ask = serving(newer_roster(frozen.folder))
        await census.fetch_roster(device.roster.servers, device.keys.cooperative)


async def test_the_roster_that_doctor_and_status_are_sent(frozen):
    device = load_device(frozen.folder / "home")
    with closing(census := Census(device.identity)), pytest.raises(RefusedError, match=NEWER):
        census.ask = serving(newer_roster(frozen.folder))
        await census.exchange_news(AddressBook(device.roster))


@pytest.mark.parametrize("genuine", [True, False])
@simulated()
async def test_a_running_device_and_server_each_say_once_that_they_cannot_read_the_roster(world, genuine):
    file = await world.device().create(b"data")
    upgraded, other = world.servers[:2]
    raw = b"\2unknown" + (COOPERATIVE if genuine else upgraded.identity.signer).sign("roster", b"\2unknown")
    answer(upgraded, News, lambda request, news: News(9, raw))
    answer(upgraded, Look, lambda request, report: replace(report, standing=replace(report.standing, roster=9)))
    for _ in range(3):
        assert await file.read() == b"data"
        await upgraded.run(upgraded.server.peers.ask(other.key, News(9, raw), 5))
        await asyncio.sleep(2)
    said = sorted(text.split()[0] for _, text in world.notes if NEWER in text)
    assert said == ([file.device.name, other.name] if genuine else [])


async def test_a_roster_in_a_store(frozen):
    """Membership's other values have no number of their own: the manifest's stands for them."""
    Layout(frozen.folder).upgrade()
    async with store_of(frozen.folder, 1) as store:
        store.put_meta(b"roster", newer := newer_roster(frozen.folder))
        await store.sync()
    assert NEWER in tenfold(*RUN, code=1, cwd=frozen.folder).stderr.decode()
    async with store_of(frozen.folder, 1) as store:
        assert store.get_meta(b"roster") == newer


def test_a_directory(shared_grid):
    page = b"TFD\4unknown".ljust(4096, b"\0")
    with connect_blocking(shared_grid.home) as grid:
        directory = grid.create(directory=True)
        directory.edit(lambda draft: draft.write(0, page))
        cap, before = str(directory.cap), directory.stat()
        for command in ("ls", cap), ("put", "-", f"{cap}/new"), ("mkdir", f"{cap}/new"), ("rm", "-r", cap):
            result = shared_grid.cli(*command, code=None)
            assert result.returncode and NEWER in result.stderr.decode()
        assert directory.stat() == before


@pytest.mark.parametrize("count", [3, 7, 10])
@simulated()
async def test_a_header(world, count):
    """An older version is neither read nor built on. Three servers alone cannot stop a device by saying so."""
    file = await world.device().create(b"old")
    await asyncio.sleep(5)
    later = world.holders(file)[:count]

    def reply(request, report):
        return replace(report, copies=[*report.copies, (b"\2unknown", 0)]) if later else report

    for server in later:
        answer(server, Look, reply)
        answer(server, Propose, reply)
    other = await world.device().open(file.cap)
    if count == 3:
        assert await other.read() == b"old"
    else:
        for call in other.read, lambda: other.append(b"x"):
            with pytest.raises(RefusedError, match=NEWER):
                await call()
    later.clear()
    assert await other.read() == b"old"


def test_a_device_that_speaks_a_later_protocol(shared_grid):
    cap = shared_grid.cli("put", "-").text
    with speaking(99), connect_blocking(shared_grid.home) as grid:
        for call in grid.open(cap).read, grid.create:
            with pytest.raises(RefusedError, match="run a release of Tenfold that does not understand"):
                call()
