"""What a device keeps in its folder between runs."""

import contextlib
import math
import os
import shutil
import sqlite3
import struct
import zlib

import msgspec
import pytest

import tenfold
from tenfold.client.api.grid import Grid
from tenfold.client.cache import device
from tenfold.client.write.line import RolledBackError
from tenfold.config.device import load_device
from tenfold.format.refusal import Reason
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.wire import messages

SECRET = b"the seed list of the allotment " * 400


@pytest.fixture
def home(shared_grid, tmp_path):
    return shutil.copytree(shared_grid.home, tmp_path / "home", ignore=shutil.ignore_patterns("device.db*"))


async def create(home, data=SECRET):
    async with tenfold.connect(home) as grid:
        return (await grid.create(data)).cap


async def append(home, cap, data):
    async with tenfold.connect(home) as grid:
        return await (await grid.open(cap)).append(data)


async def read(home, cap):
    async with tenfold.connect(home) as grid:
        return await (await grid.open(cap.read_cap())).read()


async def test_the_next_run_saves_under_the_standing_claim(home):
    cap = await create(home)
    assert [(await append(home, cap, b"x")).sequence for _ in range(3)] == [2, 3, 4]
    assert await read(home, cap) == SECRET + b"xxx"


@pytest.mark.parametrize("restored", ["elsewhere", "whole", "database"])
async def test_a_copy_of_the_folder_does_not_use_the_same_standing_claim(home, tmp_path, restored):
    cap = await create(home)
    copy = shutil.copytree(home, tmp_path / "copy")
    assert (await append(home, cap, b"A")).sequence == 2
    if restored != "elsewhere":
        for name in ["device.db"] + ["device.seal"] * (restored == "whole"):
            shutil.copy2(copy / name, home / name)
    with sqlite3.connect((copy if restored == "elsewhere" else home) / "device.db") as database:
        assert database.execute("SELECT count(*) FROM sessions").fetchone() == (1,)
    database.close()
    async with tenfold.connect(copy if restored == "elsewhere" else home) as grid:
        assert grid.cache.sessions.take(cap.index) is None
        await (await grid.open(cap)).append(b"B")
    assert await read(home, cap) == SECRET + b"AB"


async def test_only_one_of_two_runs_gets_the_standing_claim(home):
    cap = await create(home)
    async with tenfold.connect(home) as one, tenfold.connect(home) as two:
        assert [bool(grid.cache.sessions.take(cap.index)) for grid in (one, two)] == [True, False]


async def test_the_cache_holds_no_plaintext(home):
    await read(home, await create(home))
    assert (home / "device.db").stat().st_size > len(SECRET)
    assert not any(SECRET[:20] in path.read_bytes() for path in home.rglob("*") if path.is_file())


@pytest.mark.parametrize("at", [0, 100, 5000, 9000, 20_000, -5000])
async def test_a_damaged_database_costs_only_what_it_remembered(home, at):
    cap = await create(home)
    damaged = bytearray((home / "device.db").read_bytes())
    damaged[at : at + 3000] = os.urandom(3000)
    (home / "device.db").write_bytes(damaged)
    await append(home, cap, b"A")
    assert await read(home, cap) == SECRET + b"A"


async def test_the_cache_is_bounded(home, monkeypatch):
    monkeypatch.setattr(device, "MAX_MEMORY_BYTES", 300_000)
    monkeypatch.setattr(device, "MAX_DISK_BYTES", 1_000_000)
    async with tenfold.connect(home) as grid:
        files = [(await grid.create(data := os.urandom(100_000)), data) for _ in range(40)]
        for file, data in files:
            assert await file.read() == data
    assert (home / "device.db").stat().st_size < 1_500_000


async def test_a_deleted_file_leaves_nothing_on_the_device(home):
    cap = await create(home)
    async with tenfold.connect(home) as grid:
        await (await grid.open(cap)).delete()
    with sqlite3.connect(home / "device.db") as database:
        for table in "floors", "contents", "sessions":
            assert database.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)
    database.close()


async def test_the_floors_of_format_1_still_hold(home):
    cap = await create(home)
    entry = struct.pack(">Q32s", 99, bytes(range(32)))
    (home / "floors").mkdir()
    (home / "floors" / cap.index.hex()).write_bytes(entry + zlib.crc32(entry).to_bytes(4))
    for _ in range(2):
        async with tenfold.connect(home, timeout_s=0.2) as grid:
            with pytest.raises(tenfold.UnavailableError):
                await (await grid.open(cap.read_cap())).read()
        assert not (home / "floors").exists()


async def test_the_next_run_knows_who_holds_the_file(home):
    async with tenfold.connect(home) as grid:
        index = (await grid.create()).cap.index
        holders = grid.peers.groups.holders(index)
    async with tenfold.connect(home) as grid:
        assert grid.peers.groups.holders(index) == holders


class DeafHost(Host):
    """It never hears why a version was stale."""

    def dial(self, server, receiver):
        on_frame = receiver.on_frame

        def take(number, body):
            reply = messages.decode_reply(body)
            stale = isinstance(reply, messages.Refused) and reply.reason == Reason.STALE
            on_frame(number, messages.encode(messages.Refused(Reason.FAILED)) if stale else body)

        receiver.on_frame = take
        return super().dial(server, receiver)


async def test_a_rolled_back_device_that_hears_no_refusal_does_not_take_the_lost_save_for_its_edit(home):
    folder = load_device(home)
    async with tenfold.connect(home) as grid:
        file = await grid.create()
        grid.cache.sessions.take(file.cap.index)  # After a claim, two versions of one number also have one mark.
        await file.append(b"_")
        session = grid.cache.sessions.take(file.cap.index)
        snapshot = msgspec.structs.replace(session, saved_at=-math.inf)
        grid.cache.sessions.put_back(file.cap.index, session)
        await file.append(b"A")
        restored = Grid(Peers(DeafHost(), folder.identity, folder.roster, folder.roster_raw))
        restored.cache.sessions.put_back(file.cap.index, snapshot)
        confirmed = b""
        with contextlib.suppress(RolledBackError):
            await (await restored.open(file.cap)).append(b"B")
            confirmed = b"B"
        await restored.close()
        assert await file.read() == b"_A" + confirmed


@pytest.mark.parametrize("saves_since", [1, 2])
async def test_a_device_that_is_rolled_back_while_running_drops_no_save(home, saves_since):
    async with tenfold.connect(home) as grid:
        for _ in range(8):  # Between two versions of one number, each wins half of the time.
            file = await grid.create(b"_")
            session = grid.cache.sessions.take(file.cap.index)
            snapshot = msgspec.structs.replace(session, saved_at=-math.inf)
            grid.cache.sessions.put_back(file.cap.index, session)
            folder = shutil.copytree(home, home.with_name(file.cap.index.hex()), ignore=shutil.ignore_patterns("*.db*"))
            for _ in range(saves_since):
                await file.append(b"A")
            async with tenfold.connect(folder) as restored:
                restored.cache.sessions.put_back(file.cap.index, snapshot)
                again = await restored.open(file.cap)
                confirmed = b""
                with contextlib.suppress(RolledBackError):  # It may instead find its base gone, and claim anew.
                    await again.append(b"B")
                    confirmed = b"B"
                await again.append(b"C")
            assert await file.read() == b"_" + b"A" * saves_since + confirmed + b"C"


async def test_so_does_one_whose_schema_is_no_longer_text(home):
    cap = await create(home)
    (home / "device.db").write_bytes((home / "device.db").read_bytes().replace(b"contents", b"c\xefntents", 1))
    await append(home, cap, b"A")
    assert await read(home, cap) == SECRET + b"A"
