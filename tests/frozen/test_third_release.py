"""What 0.3.0 was the first to store: extents, pointers, synced folders, graves, and a roster's ancestors."""

import hashlib
import sqlite3
import zlib
from contextlib import closing

import msgspec
import pytest

import tenfold
from tenfold.client.api.change_logs import log_of
from tenfold.config.device import load_device
from tenfold.format.caps import parse_cap
from tenfold.frontends.sync.disk.system import identity_of
from tests.frozen.archive import LATER, store_of
from tests.live_grid import LiveGrid

pytestmark = pytest.mark.parametrize("frozen", LATER[1:], indirect=True, ids=[archive.name for archive in LATER[1:]])


def test_spliced_files_are_read_and_spliced_again(frozen):
    assert [stored["depth"] for stored in frozen.spliced] == [0, 1]
    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        for stored in frozen.spliced:
            servers.forget()
            content = servers.cli("get", stored["cap"]).stdout
            assert hashlib.sha256(content).hexdigest() == stored["sha256"]
            file = grid.open(stored["cap"])
            with file.snapshot() as snapshot:
                assert not snapshot.twin.layout.is_plain and snapshot.twin.layout.depth == stored["depth"]
            file.splice(5050, 3, b"an insertion")
            assert servers.cli("get", stored["cap"]).stdout == content[:5050] + b"an insertion" + content[5053:]


def test_a_pointer_leads_to_the_last_save_and_to_the_next(frozen):
    write_cap, read_cap = frozen.pointer
    with LiveGrid(frozen.folder) as servers:
        servers.cli("append", write_cap, "-", stdin=b", amended")
        assert servers.cli("get", read_cap).text == servers.cli("get", "saves:letter").text == "third, amended"
        servers.cli("put", "-", "saves:draft", stdin=b"fourth")
        servers.cli("mv", "-f", "saves:draft", "saves:letter")
        assert servers.cli("get", read_cap).text == "fourth"


def test_caps_that_were_taken_back_stay_so(frozen):
    with LiveGrid(frozen.folder) as servers:
        assert servers.cli("get", "saves:private").text == "third"
        for cap in frozen.unshared:
            assert b"deleted" in servers.cli("get", cap, code=3).stderr


def test_a_synced_folder_remembers_what_both_sides_had(frozen):
    """Without its database, each of these changes would be a conflict."""
    folder = frozen.folder / "synced"
    # Unpacking has made it a copy, whose edits are not trusted. It is to stand for a folder that stayed where it was.
    lock = folder / ".tenfold-sync/lock"
    notes = {"folder": identity_of(lock, lock.stat()), "lock changed": lock.stat().st_ctime_ns}
    notes["database"] = lock.with_name("synced.db").stat().st_ino
    with closing(sqlite3.connect(lock.with_name("synced.db"))) as record, record:
        for key, value in notes.items():
            record.execute("UPDATE notes SET value = ? WHERE key = ?", [str(value).encode(), key])
        local, remote, *checksum = msgspec.msgpack.decode(
            *record.execute("SELECT node FROM synced WHERE path = 'inner'").fetchone()
        )
        local[2] = identity_of(folder / "inner", (folder / "inner").stat())
        row = [local, remote, *(zlib.crc32(msgspec.msgpack.encode([local, remote])) for _ in checksum)]
        record.execute("UPDATE synced SET node = ? WHERE path = 'inner'", [msgspec.msgpack.encode(row)])
    with LiveGrid(frozen.folder) as servers, tenfold.connect_blocking(servers.home) as grid:
        (directory := grid.open("synced:")).stat()
        log = grid.open(log_of(directory.twin))
        before = log.read()
        (folder / "list").write_text("labels")
        servers.cli("put", "-", "synced:inner/plan", stdin=b"sow")
        servers.cli("sync", "synced:", folder, "--once")
        assert servers.cli("ls", "-r", "synced:").text.splitlines() == ["inner", "inner/plan", "list"]
        assert (servers.cli("get", "synced:list").text, (folder / "inner" / "plan").read_text()) == ("labels", "sow")
        assert int.from_bytes(log.read()[:8]) > int.from_bytes(before[:8]) > 0


async def test_a_deleted_file_is_known_from_its_grave(frozen):
    index = parse_cap(frozen.deleted).index
    async with store_of(frozen.folder, frozen.buried) as store:
        assert not store.fresh and not store.heads(index, index + b"\0", 1)
        assert (await store.load(index)).newest().deleted


def test_the_roster_keeps_its_ancestors_and_contacts(frozen):
    roster = load_device(frozen.folder / "home").roster
    assert [serial for serial, _ in roster.ancestors] == list(range(roster.ancestors[0][0], roster.serial))
    assert len(roster.ancestors) > 5
    assert {server.name: server.contact for server in roster.servers if server.contact} == {
        "server-1": "amal@example.org"
    }
