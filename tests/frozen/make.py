"""Stores a small grid in today's formats: `python -m tests.frozen.make tests/frozen/RELEASE.tar.xz`.

A release that changes a format adds an archive. None is ever replaced. Their keys guard nothing else.
"""

import asyncio
import contextlib
import hashlib
import json
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import tenfold
from tenfold.grid.layout import MEMBER
from tests.frozen.archive import EXPECTED_FILE, pack, store_of, stored_views
from tests.live_grid import LiveGrid, wait_for

SEGMENT_BYTES = 128 << 10
QUIET_S = 8
"""Long enough for notices to go out, and for every store to write a checkpoint."""
RENEWAL_S = 200
"""Long enough for every group, and every holder in it, to take its turn in a new generation."""


def lose_seven_disks(servers):
    """Leaves every group in its second era. Returns the caps of a file that was revived, and of one that was not."""
    caps = {name: servers.cli("put", "-", stdin=name.encode()).text for name in ("revived", "bygone")}
    for cap in caps.values():
        servers.cli("repair", cap)
    servers.kill(*range(7))
    servers.wipe(*range(7))
    servers.start(*range(7))
    servers.cli("revive", caps["revived"])
    servers.cli("revive")  # The list of aliases.
    return caps


def change_the_roster(servers):
    """Leaves an added server, a retired one, a quota, a revoked member, a contact and a change of address.

    Returns an unused invitation.
    """
    cooperative = "--dir", servers.folder / "cooperative"
    invitation = servers.cli("coop", "invite", "Zoë", *cooperative).text
    servers.cli("coop", "quota", "Zoë", "1 GB", *cooperative)
    servers.cli("coop", "invite", "Sam", *cooperative)
    servers.cli("coop", "revoke", "Sam", *cooperative)
    servers.cli("coop", "change", "server-1", "--contact", "amal@example.org", *cooperative)
    servers.add(1)
    servers.cli("coop", "retire", "server-9", *cooperative)
    servers.cli("publish", servers.folder / "cooperative" / "roster")
    servers.cli("server", "leave", "--dir", servers.settings_folder(9))
    time.sleep(RENEWAL_S)
    settings = servers.settings_folder(0) / "server.conf"
    usual, port = settings.read_text(), servers.servers[0].address.rpartition(":")[2]
    for text in (f"{usual}\naddress = localhost:{port}\n", usual):
        settings.write_text(text)
        servers.restart(0)
        servers.command("up")
    return invitation


def make_sparse_file(path):
    """Several edits across a segment's edge, a long hole, and a cut inside a chunk. Returns the content."""
    file, content, rng = path.put(b""), bytearray(), random.Random(1)
    for offset, length in (0, 500), (SEGMENT_BYTES - 600, 1200), (40 * SEGMENT_BYTES, 3000), (SEGMENT_BYTES - 3, 9):
        file.write(offset, data := rng.randbytes(length))
        content += bytes(max(0, offset - len(content)))
        content[offset : offset + length] = data
    file.truncate(len(content) - 2000)
    return content[:-2000]


def make_files(grid):
    """Returns the content of each file, and the target of each symlink, by path."""
    grid.aliases.add("home", grid.create(directory=True).cap)
    grid.path("home:été/many").mkdir(parents=True)
    contents = {"home:été/notes.txt": b"sow in May\n", "home:empty": b"", "home:ledger": b"seeds 12\n"}
    for place, content in contents.items():
        grid.path(place).create(content, mode=0o640)
    contents["home:sparse"] = make_sparse_file(grid.path("home:sparse"))
    links = {f"home:été/many/link {number:02}": f"{'../' * 60}{number}" for number in range(20)}  # Over a page.
    for place, target in links.items():
        grid.path(place).symlink(target)
    grid.aliases.add("shared", grid.path("home:été").cap().read_cap())
    return contents, links


def make_names(grid):
    """What directory format 2 added: a hard link across directories, a name not in form NFC, and a moved file."""
    grid.aliases.add("names", grid.create(directory=True).cap)
    grid.path("names:inner").mkdir()
    grid.path("names:first").create(b"two names")
    grid.path("names:inner/second").link(grid.path("names:first"))
    grid.path("names:inner/draft").create(b"moved")
    grid.path("names:inner/draft").rename(grid.path(decomposed := "names:cafe\u0301"))
    return {"linked": ["names:first", "names:inner/second"], "decomposed": decomposed}


def make_spliced_files(grid):
    """One file with its table of extents in the header, and one with pages. Both are mostly holes, to stay small."""
    spliced, rng = [], random.Random(2)
    for depth in range(2):
        file, content = grid.create(start := rng.randbytes(9000)), bytearray(start).ljust(4 << 20, b"\0")
        file.truncate(len(content))
        for offset in 5000, *range(SEGMENT_BYTES + 77, len(content), SEGMENT_BYTES):
            file.splice(offset, 10, data := rng.randbytes(100))
            content[offset : offset + 10] = data
            with file.snapshot() as snapshot:
                if snapshot.twin.layout.depth == depth:
                    break
        spliced.append({"cap": str(file.cap), "sha256": hashlib.sha256(content).hexdigest(), "depth": depth})
    return {"spliced": spliced}


def make_pointers(grid):
    """A name that was saved twice by renaming, and one that was then unshared. Returns the caps given out before."""
    grid.aliases.add("saves", grid.create(directory=True).cap)
    caps = {}
    for name in "letter", "private":
        (path := grid.path(f"saves:{name}")).create(b"first")
        caps[name] = [str(cap := path.cap()), str(cap.read_cap())]
        for content in b"second", b"third":
            (draft := grid.path("saves:draft")).create(content)
            draft.rename(path)
    grid.path("saves:private").unshare()
    return {"pointer": caps["letter"], "unshared": caps["private"]}


def make_trash_and_counts(grid):
    """A removed tree, and a file with the count of an edit that may be repeated."""
    grid.aliases.add("bin", grid.create(directory=True).cap)
    grid.path("bin:tree/inner").mkdir(parents=True)
    for place in "bin:tree/inner/leaf", "bin:till":
        grid.path(place).create(place.encode())
    grid.open("bin:till").append(b"+1", once="till:1")
    grid.path("bin:tree").remove(recursive=True)


def make_versions(grid):
    """A file that was saved whole, edited and renamed over, and a name that has left its directory since."""
    grid.aliases.add("past", grid.create(directory=True).cap)
    (path := grid.path("past:minutes")).create(b"first draft")
    grid.path("past:agenda").create(b"gone since")
    path.put(b"second draft")
    path.put(b"third draft")
    path.open().append(b", amended")
    grid.path("past:draft").create(b"final")
    grid.path("past:draft").rename(path)
    grid.path("past:agenda").remove()
    versions = [{"version": one.version, "author": one.author, "text": one.read().decode()} for one in path.history()]
    return {"versions": versions, "directory_versions": [one.version for one in grid.path("past:").history()]}


def make_synced_folder(servers):
    """Leaves a directory with a change log, and its local folder with a database."""
    (folder := servers.folder / "synced" / "inner").mkdir(parents=True)
    (folder / "plan").write_text("dig")
    (folder.parent / "list").write_text("twine")
    servers.cli("alias", "create", "synced")
    servers.cli("sync", "synced:", folder.parent, "--once")


def rekey(servers):
    """Shuts out the grid's own device, and gives it the new key. Returns the recovery code that it had before."""
    cooperative, other = ("--dir", servers.folder / "cooperative"), ("--home", servers.folder / "other-home")
    roster, before = servers.folder / "cooperative" / "roster", servers.cli("recovery-code").text
    servers.cli("join", servers.cli("coop", "invite", "Jun", *cooperative).text, *other)
    new_key = servers.cli("coop", "rekey", MEMBER, *cooperative).text
    servers.cli("publish", roster, *other)
    servers.cli("rekey", new_key, "--no-unshare")
    return before


def describe(servers, grid, place, content):
    file = grid.open(place)
    return {
        "caps": [str(cap) for cap in (file.cap, file.cap.read_cap(), file.cap.verify_cap())],
        "sha256": hashlib.sha256(content).hexdigest(),
        "version": file.stat().version,
        "holders": servers.holders(str(file.cap)),
    }


def leave_a_receipt(servers, place):
    """A refused edit leaves a claim that is never used."""
    servers.cli("append", place, "-", "--if-version", "0" * 64, stdin=b"x", code=4)


def leave_a_doubt(servers, running):
    """Interrupts a write after two servers, and restarts too few of the others to refute it. Returns the cap."""
    with tenfold.connect_blocking(servers.home, timeout_s=2) as grid:
        file = grid.create(b"saved")
        time.sleep(QUIET_S)
        servers.pause(*running[2:])
        with contextlib.suppress(tenfold.OutcomeUnknownError):
            file.write(0, b"never")
        servers.kill(*running)
    servers.start(*running[:7])
    for index in running[:7]:
        servers.cli("server", "status", "--wait", "--dir", servers.settings_folder(index))
    time.sleep(2 * QUIET_S)  # Idle stores trim their logs.
    return str(file.cap)


async def describe_views(folder):
    async with store_of(folder, 1) as store:
        return stored_views(store)


async def bury_deleted_files(folder, index):
    """As a server does by itself after thousands of deletions."""
    with mock.patch("tenfold.store.cleaner.DEAD_ROW_BYTES", 0):
        async with store_of(folder, index):
            await asyncio.sleep(QUIET_S)
    assert any((folder / "data" / str(index)).glob("graves-*"))


def catalog_of(folder):
    """It changes at each checkpoint."""
    return {path.name: path.read_bytes() for path in folder.glob("catalog-*")}


def fill(servers):
    expected = lose_seven_disks(servers) | {"stolen_code": rekey(servers)}
    expected |= {"invitation": change_the_roster(servers), "recovery_code": servers.cli("recovery-code").text}
    with tenfold.connect_blocking(servers.home) as grid:
        contents, expected["symlinks"] = make_files(grid)
        expected |= make_names(grid) | make_spliced_files(grid) | make_pointers(grid) | make_versions(grid)
        make_trash_and_counts(grid)
        make_synced_folder(servers)
        (deleted := grid.create(b"gone")).delete()
        expected["deleted"] = str(deleted.cap)
        for alias in "home:", "names:", "saves:", "synced:", "bin:", "past:":
            servers.cli("repair", "-r", alias)
        leave_a_receipt(servers, "home:empty")
        time.sleep(QUIET_S)

        expected["killed"] = killed = servers.holders(str(grid.open("home:ledger").cap))[-1]
        checkpoint = catalog_of(servers.servers[killed].dir)
        grid.open("home:ledger").append(b"twine 3\n")
        contents["home:ledger"] += b"twine 3\n"
        wait_for(lambda: killed in servers.holders(str(grid.open("home:ledger").cap)))
        files = expected["files"] = {"home:ledger": describe(servers, grid, "home:ledger", contents.pop("home:ledger"))}
        servers.pause(killed)
        assert catalog_of(servers.servers[killed].dir) == checkpoint, (
            "the last save must be in the log alone; run again"
        )
        servers.kill(killed)
        files |= {place: describe(servers, grid, place, content) for place, content in contents.items()}
    expected["doubted"] = leave_a_doubt(
        servers, [index for index in files["home:ledger"]["holders"] if index != killed]
    )
    return expected


def main(archive):
    assert not archive.exists(), "an archive is never replaced"
    with tempfile.TemporaryDirectory() as scratch:
        with LiveGrid(Path(scratch, "grid")) as servers:
            expected = fill(servers)
        expected["buried"] = max({*expected["files"]["home:ledger"]["holders"]} - {expected["killed"]})
        asyncio.run(bury_deleted_files(servers.folder, expected["buried"]))
        expected["views"] = asyncio.run(describe_views(shutil.copytree(servers.folder, Path(scratch, "copy"))))
        (servers.folder / EXPECTED_FILE).write_text(json.dumps(expected, indent=2))
        pack(servers.folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
