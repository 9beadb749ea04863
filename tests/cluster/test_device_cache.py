"""What a device keeps in its folder between runs."""

import asyncio
import contextlib
import math
import os
import shutil
import sqlite3
import struct
import sys
import zlib

import msgspec
import pytest

import tenfold
from tenfold.client.api.grid import Grid
from tenfold.client.cache import device
from tenfold.config.device import load_device
from tenfold.format.caps import parse_cap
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


async def test_a_run_that_has_paused_goes_on_under_the_claim_that_a_command_has_left(home, caplog):
    async with tenfold.connect(home) as grid:
        file = await grid.create(SECRET)
        left = await append(home, file.cap, b"command")
        await asyncio.sleep(1.1)
        with caplog.at_level("DEBUG", "tenfold.client.write.saver"):
            assert (await file.append(b"mount")).sequence == left.sequence + 1
        assert caplog.messages == ["BEGIN", "BUILD", "WRITE", "NOTICE"]
    assert await read(home, file.cap) == SECRET + b"commandmount"


@pytest.mark.parametrize("has_saved", [False, True])
async def test_an_edit_that_follows_under_a_commands_claim_is_no_twin_of_its_version(home, has_saved):
    cap = await create(home)
    async with tenfold.connect(home) as grid:
        file = await grid.open(cap)
        await (file.append(b"") if has_saved else file.read())
        left = await append(home, cap, b"command")
        await asyncio.sleep(1.1)
        saves = await asyncio.gather(*(file.commit(lambda draft: draft.write(0, b"T")) for _ in range(2)))
        assert [saved.sequence for saved in saves] == [left.sequence + 1, left.sequence + 2]


@pytest.mark.parametrize("other_device", [False, True])
@pytest.mark.parametrize("data", [b"B", b"B" * (2 << 20)], ids=["small", "in parts"])
async def test_each_copy_of_the_folder_has_its_append_applied(home, tmp_path, other_device, data):
    """As do two runs of one container image."""
    cap = await create(home)
    copy = shutil.copytree(home, tmp_path / "copy")
    assert (await append(home, cap, b"A")).sequence == 2
    if other_device:
        await append(shutil.copytree(home, tmp_path / "other", ignore=shutil.ignore_patterns("device.db*")), cap, b"O")
    with contextlib.closing(sqlite3.connect(copy / "device.db")) as database:
        assert database.execute("SELECT count(*) FROM sessions").fetchone() == (1,)
    await append(copy, cap, data)
    assert await read(home, cap) == SECRET + b"A" + b"O" * other_device + data


async def test_copies_of_the_folder_may_all_save_at_once(home, tmp_path):
    cap = await create(home)
    copies = {bytes([letter]): shutil.copytree(home, tmp_path / chr(letter)) for letter in b"ABCDEF"}
    await asyncio.gather(*(append(copy, cap, letter) for letter, copy in copies.items()))
    assert sorted((await read(home, cap)).removeprefix(SECRET)) == list(b"ABCDEF")


FORKING = """
import asyncio, os, shutil, sys, tenfold

home = sys.argv[1]

async def run(session, edit):
    async with tenfold.connect(home) as grid:
        if session:
            grid.cache.sessions.put_back(cap.index, session)
        return await edit(grid)

async def create(grid):
    file = await grid.create(bytes(3 << 20))
    return file.cap, grid.cache.sessions.take(file.cap.index)

async def write(grid, offset, data):
    await (await grid.open(cap)).write(offset, data)

for _ in range(8):  # Between two versions of one number, each has the higher id half of the time.
    cap, session = asyncio.run(run(None, create))
    if not (child := os.fork()):
        home = shutil.copytree(home, f"{home}-{os.getpid()}")
        asyncio.run(run(session, lambda grid: write(grid, 0, b"child")))
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    asyncio.run(run(session, lambda grid: write(grid, 1 << 20, b"p" * (2 << 20))))
    print(cap)
"""


async def test_a_save_in_parts_does_not_drop_the_edit_of_a_forked_child(home):
    """The session is in memory at the fork, and the child has its own folder, as after a snapshot of a machine."""
    script = await asyncio.create_subprocess_exec(sys.executable, "-c", FORKING, home, stdout=asyncio.subprocess.PIPE)
    caps = (await script.communicate())[0].decode().split()
    assert (script.returncode, len(caps)) == (0, 8)
    for cap in caps:
        assert await read(home, parse_cap(cap)) == b"child".ljust(1 << 20, b"\0") + b"p" * (2 << 20)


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

        def take(request, body, now):
            reply = messages.decode_reply(body)
            stale = isinstance(reply, messages.Refused) and reply.reason == Reason.STALE
            on_frame(request, messages.encode(messages.Refused(Reason.FAILED)) if stale else body, now)

        receiver.on_frame = take
        return super().dial(server, receiver)


async def test_a_rolled_back_device_that_hears_no_refusal_does_not_take_the_lost_save_for_its_edit(home):
    folder = load_device(home)
    async with tenfold.connect(home) as grid:
        file = await grid.create()
        grid.cache.sessions.take(file.cap.index)
        await file.append(b"_")
        session = grid.cache.sessions.take(file.cap.index)
        snapshot = msgspec.structs.replace(session, saved_at=-math.inf)
        grid.cache.sessions.put_back(file.cap.index, session)
        await file.append(b"A")
        restored = Grid(Peers(DeafHost(), folder.identity, folder.roster, folder.roster_raw))
        restored.cache.sessions.put_back(file.cap.index, snapshot)
        await (await restored.open(file.cap)).append(b"B")
        await restored.close()
        assert await file.read() == b"_AB"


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
                await again.append(b"B")
                await again.append(b"C")
            assert await file.read() == b"_" + b"A" * saves_since + b"BC"


async def test_so_does_one_whose_schema_is_no_longer_text(home):
    cap = await create(home)
    (home / "device.db").write_bytes((home / "device.db").read_bytes().replace(b"contents", b"c\xefntents", 1))
    await append(home, cap, b"A")
    assert await read(home, cap) == SECRET + b"A"
