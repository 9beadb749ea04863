"""Quotas against members and servers that do not play along, in the simulator."""

import asyncio
import contextlib
from functools import partial

import pytest

from tenfold.client.directory.errors import NoSuchEntryError
from tenfold.client.directory.trash.missing_trash import has_trash
from tenfold.errors import RefusedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.state import FILE_OVERHEAD_BYTES
from tenfold.protocol.wire.messages import Announce, Stored, Write
from tenfold.protocol.wire.status_messages import GetUsage, Leave, Usage
from tenfold.server.limits import audit
from tenfold.server.limits.audit import Finding
from tests.simulation.by_hand import Hand
from tests.simulation.machines import outcome
from tests.simulation.world import identity, simulated

MEMBER = identity("member", Role.MEMBER).signer.key
FILE_BYTES = 10 * 4096
CHARGED_BYTES = FILE_BYTES + 5700


async def set_quota(world, quota_bytes):
    world.amend(quotas={MEMBER: quota_bytes})
    for server in world.servers:
        server.kill()
        server.roster = world.roster, world.roster_raw
        server.start()
    await world.until(lambda: all(server.server and server.server.membership.ready for server in world.servers))


async def fill(world, attempts):
    """Every attempt has a new key, and so perhaps other servers."""
    device, files = world.device(), []
    for _ in range(attempts):
        with contextlib.suppress(RefusedError):
            files.append(await device.create(world.random.randbytes(FILE_BYTES)))
        await asyncio.sleep(2)
    return files


@simulated(servers=25, group_bits=4, converges=False, seeds=range(2))
async def test_the_quota_holds_across_servers_and_deleting_frees_it_at_once(world):
    await set_quota(world, 8 * CHARGED_BYTES)
    files = await fill(world, 30)
    # Cutting down the three highest reports hides less than a file. After that each server may let one save through
    # while it audits, and a save needs seven.
    assert 8 <= len(files) <= 9 + 25 // 7
    assert not await fill(world, 30)
    for file in files:
        await file.delete()
    await asyncio.sleep(2)
    assert len(await fill(world, 5)) == 5


@pytest.mark.parametrize("budget", [audit.ASKED_AT_ONCE, 2 * 44])
@simulated(servers=45, group_bits=0, converges=False)
async def test_a_server_of_a_large_grid_counts_all_that_a_member_stores(world, monkeypatch, budget):
    async def verdict():
        try:
            audits.check(MEMBER, 100, 4400)
        except Refusal as refusal:
            return refusal.reason

    async def verdicts(count):
        found = set()
        for _ in range(count):
            await auditor.run(verdict())
            await asyncio.sleep(0.7)
            found.add(await auditor.run(verdict()))
        return found

    monkeypatch.setattr(audit, "ASKED_AT_ONCE", budget)
    auditor, each = world.servers[0], 1000
    for server in world.servers:
        server.server.ledger.usage = lambda member: each
    (audits := auditor.server.quota._audits)._usage = lambda member: 1000
    assert await verdicts(20) - {Reason.BUSY} == {Reason.OVER_QUOTA}
    each = 900
    await asyncio.sleep(1.1 if budget > 1000 else 44 / audit.ASKED_PER_S)
    assert await verdicts(1) == {None}


@simulated(servers=14, converges=False)
async def test_three_servers_that_overstate_cannot_lock_a_member_out(world):
    await set_quota(world, 8 * CHARGED_BYTES)

    async def overstate(peer, request):
        return Usage([1 << 60])

    for liar in world.servers[:3]:
        liar.server.handle(GetUsage, overstate)
    assert len(await fill(world, 7)) == 7


@simulated()
async def test_far_over_quota_a_member_still_edits_shrinks_and_deletes(world):
    file = await world.device().create(world.random.randbytes(FILE_BYTES))
    await set_quota(world, 0)
    for _ in range(20):
        await file.write(0, world.random.randbytes(FILE_BYTES))
    with pytest.raises(RefusedError, match="quota"):
        await file.append(b"x")
    with pytest.raises(RefusedError, match="quota"):
        await file.truncate(1 << 30)
    await file.truncate(5000)
    await file.delete()


@simulated(converges=False)
async def test_versions_that_are_never_confirmed_cannot_pile_up_past_the_quota(world):
    file = await world.device().create(bytes(FILE_BYTES))
    await set_quota(world, 2 * CHARGED_BYTES)
    hand = Hand(world, file)
    server = hand.holders[0]
    base = (await hand.look(server)).head
    replies = [
        await hand.send(hand.sign(base, world.random.randbytes(FILE_BYTES), base.sequence + step), server)
        for step in range(1, 21)
    ]
    assert [type(reply) for reply in replies[:2]] == [Stored, Stored]
    assert {reply.reason for reply in replies[5:]} == {Reason.OVER_QUOTA}


@simulated()
async def test_a_member_cannot_dismiss_a_server_or_see_what_others_store(world):
    file = await world.device().create(b"mine")
    hand = Hand(world, file)
    server = hand.holders[0]
    assert (await hand.ask(server, Leave())).reason == Reason.NOT_ADMITTED
    assert (await hand.ask(server, GetUsage([bytes(32)]))).reason == Reason.NOT_ADMITTED
    assert not server.server.membership.leaving


@simulated(converges=False)
async def test_a_creation_that_fails_leaves_no_data_that_nobody_could_delete(world):
    for server in world.servers[:4]:
        server.kill()
    with pytest.raises(UnavailableError):
        await world.device().create(world.random.randbytes(FILE_BYTES))
    world.calm()
    await asyncio.sleep(30)
    assert not any(server.server.store.usage(MEMBER) for server in world.servers)


@simulated(servers=14, converges=False)
async def test_a_server_never_refuses_on_a_finding_that_is_more_than_a_second_old(world):
    """The member was far over quota, and has since deleted some of what this server held."""
    server = world.servers[0]
    audits, limit = server.server.quota._audits, 1000
    audits._usage = lambda member: limit - 200
    audits._findings[MEMBER] = Finding(server.host.now() - 2, limit + 1000, 1700)

    async def check():
        audits.check(MEMBER, 100, limit)

    assert (await outcome(server.run(check()))).reason == Reason.BUSY


@simulated(converges=False)
async def test_a_member_who_deletes_without_end_is_slowed_down(world):
    files = [await world.device().create(b"x") for _ in range(12)]
    for server in world.servers:
        server.server.quota.deletions_at_once, server.server.quota.deletions_per_s = 10, 0.01
    for file in files:
        await file.delete()
    with pytest.raises(UnavailableError):
        await world.device().create(b"x")
    await asyncio.sleep(200)
    await world.device().create(b"x")


@simulated()
async def test_files_cannot_take_all_of_a_servers_memory(world):
    for server in world.servers:
        server.server.quota.max_row_bytes = 800
    files = [await world.device().create(b"x") for _ in range(12)]
    await asyncio.sleep(120)
    with pytest.raises(RefusedError):
        await world.device().create(b"x")
    hand = Hand(world, files[0])
    hand.cap = WriteCap(bytes(32))
    deletion = hand.sign((await Hand(world, files[0]).look(hand.holders[0])).head, b"", deleted=True)
    world.history.calls.pop()
    assert (await hand.send(deletion, hand.holders[0])).reason == Reason.DISK_FULL
    await files[0].write(0, b"y")
    await files[1].delete()


@simulated(converges=False)
async def test_a_creation_that_is_cancelled_leaves_nothing(world):
    device = world.device()

    async def create():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(5):
                await device.grid.create(bytes(FILE_BYTES))

    rule = world.hold(Stored)
    creating = device.run(create())
    await world.until(lambda: all(server.server.store.usage(MEMBER) for server in world.servers))
    await creating
    rule.lift()
    await world.until(lambda: not any(server.server.store.usage(MEMBER) for server in world.servers))


@pytest.mark.parametrize("accepting", range(1, 10))
def test_an_edit_that_only_some_servers_refuse_has_a_certain_outcome(accepting):
    """Servers learn of a lowered quota at different moments."""

    @simulated(converges=False)
    async def run(world):
        def refuse_growth(admit, state, header, *chunks):
            if header.chunks > state.head.chunks:
                raise Refusal(Reason.OVER_QUOTA, "")
            admit(state, header, *chunks)

        file = await world.device().create(bytes(FILE_BYTES))
        for server in world.servers[accepting:]:
            server.server.writes.admit = partial(refuse_growth, server.server.writes.admit)
        try:
            await file.append(b"more")
            size = FILE_BYTES + 4
        except RefusedError:
            size = FILE_BYTES
        await asyncio.sleep(30)
        assert len(await (await world.device().open(file.cap)).read()) == size

    run()


async def plant(grid):
    """A tree of a few pages. Returns its cap."""
    root = grid.path((await grid.create(directory=True)).cap)
    await (root / "a/b").mkdir(parents=True)
    await asyncio.gather(*((root / "a" / f"{number:0100}").create(b"x") for number in range(40)))
    await (root / "a/b/file").create(bytes(FILE_BYTES))
    await grid.chores.finished()
    return root.root


async def clear(grid, top):
    for entry in await grid.directory(top).tidy():
        await grid.directory(top).remove(entry.name, recursive=True, final=True)
    await grid.chores.finished()


EMPTIED_BYTES = FILE_OVERHEAD_BYTES + RECORD_BYTES
"""An emptied directory keeps its root page."""


def holds_only_an_empty_directory(world):
    return all(server.server.store.usage(MEMBER) == EMPTIED_BYTES for server in world.servers)


async def use_the_trash(world, top):
    """The member's list of trashes exists from now on."""
    await asyncio.sleep(10)  # What has lived only moments skips the trash.
    device = world.device()
    root = device.grid.path(top)
    await device.run((root / "a" / f"{39:0100}").remove())
    await device.run(root.empty_trash())


async def assert_nothing_leaks(world, heir, top, final):
    await heir.run(clear(heir.grid, top))
    if not final:
        await heir.run(heir.grid.path(top).empty_trash())
    # The directory is left, and its trash too if a removal got as far as to need one.
    kept = EMPTIED_BYTES * (2 if not final and await heir.run(has_trash(heir.grid, top)) else 1)
    await world.until(lambda: all(server.server.store.usage(MEMBER) == kept for server in world.servers))


@simulated(converges=False)
async def test_far_over_quota_a_member_still_removes_names(world):
    device = world.device()
    top = await device.run(plant(device.grid))
    await set_quota(world, 0)
    for number in range(0, 40, 3):
        await device.run((device.grid.path(top) / "a" / f"{number:0100}").remove())
    await device.run(clear(device.grid, top))
    await world.until(lambda: holds_only_an_empty_directory(world))


@pytest.mark.parametrize("final", [True, False])
@simulated(converges=False, seeds=[*range(3), 32])
async def test_a_device_that_dies_in_the_middle_of_a_save_leaves_nothing_behind(world, final):
    """Its last messages reach only some of the servers, and it is never seen again."""
    maker, rng = world.device(), world.random
    top = await maker.run(plant(maker.grid))
    if not final:
        await use_the_trash(world, top)
    for change in (
        lambda root: (root / "new").create(bytes(FILE_BYTES)),
        lambda root: (root / "a/b/file").create(b"other", replace=True),
        lambda root: (root / "a/c/d").mkdir(parents=True),
        lambda root: (root / "link").link(root / "a/b/file"),
        lambda root: (root / "a/b").rename(root / "b"),
        lambda root: (root / "a" / f"{0:0100}").remove(final=final),
        lambda root: (root / "a").remove(recursive=True, final=final),
    ):
        device = world.device()
        device.latency_s = 0.05
        running = device.run(change(device.grid.path(top)))
        await asyncio.sleep(rng.uniform(0.2, 1.2))
        rule = world.hold(Write, Announce, sources=[device], targets=rng.sample(world.servers, rng.randrange(10)))
        await asyncio.sleep(0.1)
        device.kill()
        running.cancel()
        rule.lift()
    heir = world.device()
    try:
        await assert_nothing_leaks(world, heir, top, final)
    except NoSuchEntryError as error:  # The last save had no outcome yet, and the heir's first one has completed it.
        assert str(error) == "'a' does not exist" and not await heir.run(heir.grid.directory(top).get("a"))
        await assert_nothing_leaks(world, heir, top, final)


@pytest.mark.parametrize("final", [True, False])
@simulated(converges=False)
async def test_removing_while_four_disks_are_full_leaks_nothing(world, final):
    device = world.device()
    top = await device.run(plant(device.grid))
    if not final:
        await use_the_trash(world, top)
    for server in world.servers[:4]:
        server.drive.fill()
    file = device.grid.path(top) / "a/b/file"
    error = await outcome(device.run(file.remove(final=final)))
    await outcome(device.run((device.grid.path(top) / "a").remove(recursive=True, final=final)))
    device.kill()
    world.calm()
    heir = world.device()
    if isinstance(error, RefusedError | UnavailableError):
        assert await heir.run((heir.grid.path(top) / "a/b/file").find())
    await assert_nothing_leaks(world, heir, top, final)


@simulated(converges=False)
async def test_an_edit_that_is_refused_does_not_cost_the_holders_their_notice_of_the_last_save(world):
    file = await world.device().create(bytes([1]) * FILE_BYTES)
    for server in world.servers:
        server.server.quota.max_row_bytes = 0  # No file may grow.
    await asyncio.sleep(20)
    stat = await file.write(0, b"saved")
    await asyncio.sleep(1)
    world.hold(Write, where=lambda write: not write.runs)  # The version that would settle it names the last save too.
    assert isinstance((await outcome(file.append(bytes([2]) * FILE_BYTES))).__cause__, RefusedError)
    hand = Hand(world, file)
    assert [(await hand.look(server)).floor().id.hex() for server in hand.holders] == [stat.version] * 10


@pytest.mark.parametrize("gap_s", [0.02, 0.06, 0.15])
@simulated(converges=False)
async def test_a_small_edit_does_not_slip_past_one_that_needs_room_from_the_trash(world, gap_s):
    await set_quota(world, 6 * CHARGED_BYTES)
    device = world.device()
    device.latency_s = 0.05

    async def work(grid):
        root = grid.path((await grid.create(directory=True)).cap)
        log = await (root / "log").create(b"")
        await (root / "old").create(world.random.randbytes(5 * FILE_BYTES))
        await (root / "old").remove()
        await grid.chores.finished()
        parts, appends = [world.random.randbytes(70_000), *(bytes([number]) for number in range(60))], []
        for part in parts:
            appends.append(asyncio.ensure_future(log.append(part)))
            await asyncio.sleep(gap_s)
        await asyncio.gather(*appends)
        assert await log.read() == b"".join(parts) and not await root.trash()

    await device.run(work(device.grid))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a version that five hold can only be completed")
@simulated(converges=False)
async def test_two_devices_that_are_near_different_halves_do_not_pass_the_quota_together(world):
    await set_quota(world, 10_000_000)
    files = [await world.device().create(b"x") for _ in range(2)]
    halves = world.servers[:5], world.servers[5:]
    late = [world.hold(Write, sources=[file.device], targets=half) for file, half in zip(files, halves, strict=True)]
    saves = asyncio.gather(*(outcome(file.truncate(8_000_000)) for file in files))
    await asyncio.sleep(0.15)
    for rule in late:
        rule.release()
    await saves
    await asyncio.sleep(60)
    assert sum([len(await file.read()) for file in files]) <= 10_000_000
