"""Repair on real processes, with default settings, through the command line and the library alone."""

import asyncio
import json
import random

import tenfold
from tenfold.protocol.wire.status_messages import GetStatus
from tests.live_grid import wait_for
from tests.repair.scripts import KIB, MIB, budget


def put(grid, size):
    data = random.Random(size).randbytes(size)
    cap = grid.cli("put", "-", stdin=data).text
    wait_for(lambda: check(grid, cap)["shares"] == 10)
    return cap, data


def check(grid, cap):
    return json.loads(grid.cli("check", cap, "--json", code=None).stdout)


def settled(grid, cap):
    """Wait for exactly ten copies, one on each of ten servers, all of one version. Returns that version."""

    def version():
        report = check(grid, cap)
        versions = {server["version"] for server in report["servers"]}
        return report["shares"] == len(report["servers"]) == 10 and len(versions) == 1 and versions.pop()

    return wait_for(version, 120, 0.25)


def fetched_bytes(grid, index):
    async def ask():
        async with tenfold.connect(grid.home) as client:
            return await client.peers.ask(bytes.fromhex(grid.servers[index].id), GetStatus(), 30)

    return asyncio.run(ask()).repair_bytes


def disk_bytes(grid, index):
    return sum(path.stat().st_blocks * 512 for path in grid.servers[index].dir.iterdir() if path.exists())


def test_laggards_fetch_what_changed_and_an_empty_disk_keeps_to_the_budget(make_grid):
    """Tahoe-LAFS ticket 2386."""
    grid = make_grid()
    cap, data = put(grid, 4 * MIB)
    grid.kill(0, 1, 2)
    grid.cli("write", cap, "-", "--offset", 0, stdin=b"first")
    grid.wipe(0)
    grid.start(0, 1, 2)
    grid.cli("write", cap, "-", "--offset", 2 * MIB, stdin=b"second")
    assert settled(grid, cap) == json.loads(grid.cli("stat", cap, "--json").stdout)["version"]
    assert 4 * MIB < fetched_bytes(grid, 0) <= budget(4 * MIB)
    assert all(4 * KIB < fetched_bytes(grid, index) < 24 * KIB for index in (1, 2))
    wait_for(lambda: "catching up" not in grid.command("status").text)
    grid.kill(*range(4, 10))
    assert grid.cli("get", cap).stdout == b"first" + data[5 : 2 * MIB] + b"second" + data[2 * MIB + 6 :]


def test_stand_ins_restore_ten_shares_under_a_writer_and_surplus_copies_go(make_grid):
    """Tahoe-LAFS tickets 1628 and 2106."""
    grid = make_grid(14)
    cap, data = put(grid, 2 * MIB)
    lost = grid.holders(cap)[:4]
    grid.kill(*lost)

    async def edit_until_restored():
        sequences, lines = {}, []
        async with tenfold.connect(grid.home, timeout_s=60) as client:
            file = await client.open(cap)
            watching = asyncio.create_task(asyncio.to_thread(wait_for, lambda: restored(sequences), 120))
            while not watching.done():
                lines.append(f"line {len(lines)}\n".encode())
                await file.append(lines[-1])
            await watching
        return b"".join(lines)

    def restored(sequences):
        report = check(grid, cap)
        for server in report["servers"]:
            assert server["sequence"] >= sequences.get(server["id"], 0)
            sequences[server["id"]] = server["sequence"]
        return report["shares"] == 10

    data += asyncio.run(edit_until_restored())
    version = settled(grid, cap)
    grid.start(*lost)
    assert check(grid, cap)["shares"] <= 10
    wait_for(lambda: set(lost) <= set(holders := grid.holders(cap)) and len(holders) == 10, 120, 0.25)
    assert settled(grid, cap) == version
    assert grid.cli("get", cap).stdout == data


def test_a_verify_cap_repairs_at_once_from_three_shares_and_two_are_reported(make_grid):
    grid = make_grid(20)
    cap, _ = put(grid, MIB)
    verify_cap = grid.cli("cap", "verify", cap).text
    version, holders = settled(grid, verify_cap), grid.holders(verify_cap)
    grid.kill(*holders[:8])
    assert check(grid, verify_cap)["shares"] == 2
    assert b"2 of 10 shares" in grid.cli("repair", verify_cap, code=3).stderr
    grid.start(holders[0])
    assert "10 of 10 shares: it cannot be read" in grid.cli("repair", verify_cap, code=3).text
    report = check(grid, verify_cap)
    assert report["shares"] == 10 and {server["version"] for server in report["servers"]} == {version}


def test_deleting_frees_the_disks_of_servers_that_were_away(make_grid):
    """Syncthing issue 1075."""
    grid = make_grid()
    cap, _ = put(grid, 48 * MIB)
    full = [disk_bytes(grid, index) for index in range(10)]
    grid.kill(0, 1, 2)

    async def delete():
        async with tenfold.connect(grid.home) as client:
            await (await client.open(cap)).delete()

    asyncio.run(delete())
    grid.start(0, 1, 2)
    wait_for(lambda: all(disk_bytes(grid, index) < full[index] - 8 * MIB for index in range(10)), 120, 0.5)
    assert check(grid, cap)["deleted"]
    assert b"deleted" in grid.cli("get", cap, code=3).stderr


def test_a_server_whose_files_were_cut_short_fetches_its_share_again(make_grid):
    """From Garage's manual."""
    grid = make_grid()
    cap, data = put(grid, 2 * MIB)
    version = settled(grid, cap)
    grid.kill(0)
    for path in grid.servers[0].dir.iterdir():
        path.write_bytes(path.read_bytes()[:100])
    grid.start(0)
    assert grid.cli("get", cap).stdout == data
    assert settled(grid, cap) == version
    assert fetched_bytes(grid, 0) > 2 * MIB
