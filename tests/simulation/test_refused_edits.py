"""An edit that is reported as refused never takes effect, whoever has kept it."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.client.directory.entry import Entry
from tenfold.errors import ConflictError, OutcomeUnknownError, RefusedError
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.refusal import Reason
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Look, Pin, Pinned, Refused, Write
from tests.operations.test_quotas import set_quota
from tests.simulation.machines import outcome
from tests.simulation.test_meddling_servers import always, answer
from tests.simulation.world import simulated


async def keep_a_refused_truncation(world, file, liar):
    """Its writer gets no further version through, which would settle it."""
    await set_quota(world, 100 * CHUNK_BYTES)
    liar.server.writes.admit = lambda *_: None
    answer(liar, Write, lambda *_: Refused(Reason.OVER_QUOTA))
    settling = world.hold(Write, where=lambda write: not Header.parse(write.header).size)
    assert isinstance((await outcome(file.truncate(1 << 30))).__cause__, RefusedError)
    settling.lift()
    await asyncio.sleep(1)
    refused = (await liar.state(file.cap.index)).head
    assert refused.size == 1 << 30
    answer(liar, Look, lambda _, report: replace(report, copies=[(refused.raw, share) for share in range(3)]))
    always(liar, Pin, Pinned([0, 1, 2]))


@pytest.mark.parametrize("restarts", [0, 6])
@pytest.mark.parametrize("meanwhile", ["nothing", "read", "append"])
@simulated(servers=14, seeds=range(2), converges=False)
async def test_it_is_not_spread_while_three_holders_are_away(world, restarts, meanwhile):
    """Their stand-ins, and holders that restart, hear only six denials. They come to doubt it, which proves nothing."""
    file = await world.device().create(b"")
    liar, *others = world.holders(file)
    await keep_a_refused_truncation(world, file, liar)
    for server in others[:3]:
        server.kill()
    for server in others[3 : 3 + restarts]:
        server.kill()
        server.start()
        await asyncio.sleep(3)
    await asyncio.sleep(150)
    if meanwhile != "nothing":
        other = await world.device().open(file.cap)
        await outcome(other.stat() if meanwhile == "read" else other.append(b"x"))
    for server in others[:3]:
        server.start()
    await asyncio.sleep(40)
    assert (await (await world.device().open(file.cap)).stat()).size <= 1


def keep_and_refuse(liar, reason):
    """It stores whatever it is sent, and says that it had no room for a version that brings data."""
    liar.server.writes.admit = lambda *_: None
    answer(liar, Write, lambda write, reply: Refused(reason) if write.runs else reply)


async def repeat_without(world, file, away, line):
    """The member has made room. Nobody who hears the liars and those who kept the edit may build on it."""
    for server in away:
        server.pause()
    other = await world.device().open(file.cap)
    await other.append(line)
    assert (await other.read()).count(line) == 1


@simulated(seeds=range(5))
async def test_eight_full_disks_and_a_liar(world):
    file = await world.device().create(bytes(CHUNK_BYTES))
    await file.write(0, b"ledger\n")
    liar, *others = world.holders(file)
    for server in others[:7]:
        server.drive.fill()
    answer(liar, Write, lambda *_: Refused(Reason.DISK_FULL))
    await asyncio.sleep(5)
    assert (await outcome(file.append(b"payment\n"))).reason == Reason.DISK_FULL
    for server in others:
        server.drive.make_room()
    await repeat_without(world, file, others[:1], b"payment\n")


@simulated(seeds=range(5))
async def test_a_full_quota_and_three_liars(world):
    file = await world.device().create(bytes(CHUNK_BYTES))
    await set_quota(world, 0)
    await file.write(0, b"ledger\n")
    holders = world.holders(file)
    for liar in holders[:3]:
        keep_and_refuse(liar, Reason.OVER_QUOTA)
    assert (await outcome(file.append(b"payment\n"))).reason == Reason.OVER_QUOTA
    for server in holders:
        server.server.writes.admit = lambda *_: None
    await repeat_without(world, file, holders[3:4], b"payment\n")


@simulated(converges=False)
async def test_a_refusal_that_cannot_be_settled_is_an_unknown_outcome_that_names_its_cause(world):
    file = await world.device().create(bytes(CHUNK_BYTES))
    await set_quota(world, 0)
    await file.write(0, b"ledger\n")
    world.hold(Write, where=lambda write: not write.runs)
    error = await outcome(file.append(b"payment\n"))
    assert isinstance(error, OutcomeUnknownError) and "over quota" in str(error)


@simulated(converges=False)
async def test_a_refused_edit_does_not_count_as_a_change(world):
    """A synced folder or a conditional edit would otherwise find a conflict with nobody."""
    file = await world.device().create(bytes(CHUNK_BYTES))
    await set_quota(world, 0)
    before = await file.write(0, b"ledger\n")
    read = await file.snapshot()
    for _ in range(20):
        error = await outcome(file.append(b"x", read))
        assert error.reason == Reason.OVER_QUOTA
    other = await world.device().open(file.cap)
    after = await other.stat()
    assert (after.last_change, after.modified_ns, after.size) == (before.version, before.modified_ns, before.size)
    read = await other.snapshot()
    assert (await outcome(other.append(b"x", read))).reason == Reason.OVER_QUOTA
    changed = await other.write(0, b"L", read)
    assert changed.last_change == changed.version
    assert isinstance(await outcome(other.write(0, b"l", read)), ConflictError)


@simulated(converges=False)
async def test_a_time_that_was_set_outlasts_refused_edits(world):
    file = await world.device().create(bytes(CHUNK_BYTES))
    await set_quota(world, 0)
    first = await file.stat()
    before = await file.write(0, b"ledger\n")
    entry = Entry.for_cap("ledger", file.cap)
    for _ in range(3):
        assert (await outcome(file.append(b"x"))).reason == Reason.OVER_QUOTA
    after = await file.stat()
    assert after.sequence > before.sequence
    assert entry.timed(10**12, before).modified_ns(after) == 10**12
    assert entry.timed(10**12, first).modified_ns(after) == before.modified_ns
    changed = await file.write(0, b"L")
    assert entry.timed(10**12, before).modified_ns(changed) == changed.modified_ns


@simulated()
async def test_a_conflict_with_a_saved_version_saves_nothing(world):
    """The first try went out under a standing claim. The rival's save has settled that."""
    file = await world.device().create(b"old")
    read = await file.snapshot()
    theirs = await (await world.device().open(file.cap)).append(b" theirs")
    assert isinstance(await outcome(file.append(b" mine", read)), ConflictError)
    assert await file.stat() == theirs


async def taken_by_two_and_refused_by_five(world):
    """Returns the file, and the three holders that are away."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    holders = world.holders(file)
    for server in holders[:3]:
        server.kill()
    for server in holders[3:8]:
        server.drive.fill()
    await asyncio.sleep(5)
    assert isinstance(await outcome(file.append(bytes(range(256)) * 100)), OutcomeUnknownError)
    return file, holders[:3]


@simulated(converges=False)
async def test_an_edit_that_two_took_and_five_refused_is_passed_over_once_seven_deny_it(world):
    file, away = await taken_by_two_and_refused_by_five(world)
    for server in away[:2]:
        server.start()
    await asyncio.sleep(5)
    assert await (await world.device().open(file.cap.read_cap())).read() == b"_"
