"""What any release has stored, this one opens, reads and saves on top of. Never change an archive to pass."""

import contextlib
import hashlib
import json

import pytest

import tenfold
from tenfold.config.device import load_device
from tenfold.format import validate
from tenfold.format.caps import parse_cap
from tenfold.protocol.file.summary import summarize
from tenfold.protocol.membership.eras import ERA_SEQUENCES
from tenfold.protocol.membership.roster import Roster
from tenfold.server.membership.seat import stored_groups
from tests.frozen.archive import ARCHIVES, store_of, stored_views
from tests.live_grid import LiveGrid, ports_taken, wait_for


def test_the_first_release_is_kept():
    assert "0.1.0.tar.xz" in [archive.name for archive in ARCHIVES]


async def test_each_server_has_its_shares_without_help(frozen):
    """On a running grid, repair would hide a store that had been thrown away as damaged."""
    assert frozen.killed in frozen.files["home:ledger"]["holders"]
    for file in frozen.files.values():
        assert len(file["holders"]) >= 9
        index = parse_cap(file["caps"][2]).index
        for holder in file["holders"]:
            async with store_of(frozen.folder, holder) as store:
                assert not store.fresh and stored_groups(store)
                copy = (await store.load(index)).copies[-1]
                header = copy.header
                header.verify(index)
                assert header.id.hex() == file["version"]
                if header.chunks:
                    records = await store.read(index, header.id, copy.share, 0, header.chunks)
                    validate.check_records(header, copy.share, 0, records, b"")


def read_everything(grid, frozen):
    contents = {place: grid.open(place).read() for place in frozen.files}
    for place, file in frozen.files.items():
        write_cap, read_cap, verify_cap = file["caps"]
        assert hashlib.sha256(contents[place]).hexdigest() == file["sha256"]
        assert grid.open(read_cap).read() == grid.open(write_cap).read() == contents[place]
        assert grid.open(verify_cap).stat().version == file["version"]
        assert grid.path(place).entry().mode == (0o644 if place == "home:sparse" else 0o640)
    entries = {str(path): entry for path, entry in grid.path("home:").walk()}
    assert entries.keys() == {*frozen.files, *frozen.symlinks, "home:", "home:été", "home:été/many"}
    assert {place: entry.target for place, entry in entries.items() if entry.target} == frozen.symlinks
    assert grid.open("shared:notes.txt").read() == contents["home:été/notes.txt"]
    with pytest.raises(tenfold.RefusedError):
        grid.open("shared:notes.txt").append(b"x")
    with pytest.raises(tenfold.NotFoundError, match="deleted"):
        grid.open(frozen.deleted).read()
    return contents


def check_what_was_lost(servers, frozen):
    assert servers.cli("get", frozen.revived).text == "revived"
    assert json.loads(servers.cli("stat", frozen.revived, "--json").stdout)["sequence"] // ERA_SEQUENCES == 1
    assert b"tenfold revive" in servers.cli("get", frozen.bygone, code=3).stderr
    servers.cli("revive", frozen.bygone)
    assert servers.cli("get", frozen.bygone).text == "bygone"
    assert wait_for(lambda: servers.cli("get", frozen.doubted, code=None).text) == "saved"


def test_everything_is_read_and_saved_on_top_of(frozen, tmp_path):
    with contextlib.ExitStack() as stack:
        with ports_taken(frozen.folder):
            servers = stack.enter_context(LiveGrid(frozen.folder))
        with tenfold.connect_blocking(servers.home) as grid:
            contents = read_everything(grid, frozen)
            check_what_was_lost(servers, frozen)
            for place, content in contents.items():
                grid.open(place).write(len(content) // 2, b"later")
                contents[place] = content[: len(content) // 2] + b"later" + content[len(content) // 2 + 5 :]
            grid.path("home:été/many/new").put(contents.setdefault("home:été/many/new", b"new"))

        roster = "--roster", frozen.folder / "cooperative" / "roster"
        servers.cli("join", frozen.invitation, "--home", tmp_path / "invited", *roster)
        servers.cli("put", "-", "--home", tmp_path / "invited", stdin=b"first file")
        servers.cli("join", frozen.recovery_code, "--home", tmp_path / "recovered", *roster)
        assert "revoked" in servers.cli("coop", "list", "--dir", frozen.folder / "cooperative").text
        servers.add(1)
        servers.command("down")
        servers.command("up")
        with tenfold.connect_blocking(tmp_path / "recovered") as grid:
            assert {place: grid.open(place).read() for place in contents} == contents
        for server in servers.servers:
            assert '"error"' not in servers.log(server.index) and "Traceback" not in servers.log(server.index)


@pytest.mark.parametrize("frozen", ARCHIVES[-2:], indirect=True, ids=lambda archive: archive.name)
def test_the_last_releases_grid_opens_whole_once_its_keeper_has_enabled_the_new_feature(frozen):
    cooperative = frozen.folder / "cooperative"
    with LiveGrid(frozen.folder) as servers:
        assert "Feature protocol-7: off" in servers.cli("status", code=None).text
        servers.cli("coop", "enable", "--dir", cooperative)
        servers.cli("publish", cooperative / "roster")
        for _ in "running", "restarted":
            status = servers.cli("status", code=None).text
            assert "Feature protocol-6: on" in status and "Feature protocol-7: on" in status
            with tenfold.connect_blocking(servers.home) as grid:
                read_everything(grid, frozen)
                assert grid.open(grid.create(b"new").cap).read() == b"new"
            servers.command("down")
            servers.command("up")


async def test_the_summaries_are_those_of_the_stored_files(frozen):
    async with store_of(frozen.folder, 1) as store:
        states = await store.scan(0, 1 << 16)
        assert store.heads(b"", b"\xff" * 33, 1000) == [(index, summarize(state)) for index, state in states] != []
        assert store.totals(0, 1 << 16).files == sum(not state.newest().deleted for _, state in states)


async def test_views_keep_their_eras_and_generations(frozen):
    async with store_of(frozen.folder, 1) as store:
        assert stored_views(store) == frozen.views
        raw = store.get_meta(b"roster")
    roster = Roster.verify(raw, load_device(frozen.folder / "home").keys.cooperative)
    (generation,) = roster.ends.values()
    present = [view for name, view in frozen.views.items() if name.startswith(f"{roster.placement.bits}/")]
    assert present and all(view["era"] == 1 and set(view["generations"]) == {generation} for view in present)


async def test_an_unused_claim_keeps_its_receipt(frozen):
    file, stamps = frozen.files["home:empty"], []
    for holder in file["holders"]:
        async with store_of(frozen.folder, holder) as store:
            state = await store.load(parse_cap(file["caps"][2]).index)
        assert state.claim.sequence > state.head.sequence and state.receipt[0].hex() == file["version"]
        stamps.append(state.receipt[1])
    assert len(set(stamps)) == 1


async def test_five_servers_doubt_a_write_that_two_have(frozen):
    """The running grid refutes it only if their records of the doubt are understood."""
    index, held, doubted = parse_cap(frozen.doubted).index, 0, 0
    for holder in frozen.files["home:ledger"]["holders"]:
        async with store_of(frozen.folder, holder) as store:
            state = await store.load(index)
            held += len(state.copies) == 2
            doubted += bool(state.doubts and store.meta_items(b"doubt/" + index))
    assert (held, doubted) == (2, 5)
