"""Many devices append to one file, and one of them saves for the others. Waits are in simulated time."""

import asyncio
import io
import re
from unittest import mock

import pytest

from tenfold.client.read.snapshot import Stat
from tenfold.client.write import combiner
from tenfold.errors import ConflictError, DeletedError, RefusedError, TenfoldError
from tenfold.format.authors import appenders_of
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.crypto import Signer
from tenfold.format.deed import Role
from tenfold.format.refusal import Reason
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.protocol.wire.mailbox_messages import Collect, Collected, Confirm, Post, Posted, Writer
from tenfold.protocol.wire.messages import Announce, Propose, Refused, Write
from tenfold.server.serving.mailboxes import Mailboxes
from tests.operations.test_quotas import set_quota
from tests.simulation import crowds
from tests.simulation.crowds import Postmaster, combine_at_any_rival
from tests.simulation.loop import KilledError
from tests.simulation.machines import outcome
from tests.simulation.splicing import created, opened
from tests.simulation.test_meddling_servers import always, answer
from tests.simulation.test_replaced_files import Log
from tests.simulation.world import simulated


def far_apart(world):
    for server in world.servers:
        server.latency_s = 0.02


async def crowd_of(world, count):
    """Recorded files, each on a device of its own."""
    far_apart(world)
    cap = (await world.device().create(b"head\n")).cap
    return [await world.device().open(cap) for _ in range(count)]


async def unrecorded_crowd(world, cap, count):
    far_apart(world)
    return [await opened(world, cap) for _ in range(count)]


def line(number, turn=0):
    return b"%d.%d\n" % (number, turn)


async def append_all(files, times=1):
    """Returns each line with its result or error."""

    async def work(number, file):
        for turn in range(times):
            results[line(number, turn)] = result = await outcome(file.append(line(number, turn)))
            if isinstance(result, KilledError):
                return

    results = {}
    await asyncio.gather(*(work(number, file) for number, file in enumerate(files)))
    return results


def assert_landed(content, results):
    for data, result in results.items():
        if not isinstance(result, KilledError):
            assert content[result.offset : result.size] == data
    assert len(set(lines := content.splitlines())) == len(lines)


def combined_versions(world):
    return [header for header in world.headers.values() if header.section(Tag.APPENDERS)]


def is_combined(write):
    return bool(Header.parse(write.header).section(Tag.APPENDERS))


@simulated()
async def test_sixty_devices_that_append_at_once_share_a_few_versions(world):
    files = await crowd_of(world, 60)
    results = await append_all(files, 3)
    assert_landed(await files[0].read(), results)
    assert len(world.headers) < 20


@simulated()
async def test_one_device_or_three_use_no_mailbox_even_if_three_liars_turn_them_away(world):
    files = await crowd_of(world, 3)
    posts, head = world.hold(Post), next(iter(world.headers.values()))
    for liar in world.holders(files[0])[:3]:
        always(liar, Propose, Refused(Reason.CROWDED, highest=head.raw))
    await files[0].append(b"alone\n")
    results = await append_all(files, 5)
    assert_landed(await files[0].read(), results)
    assert not posts.caught


@simulated()
async def test_a_device_that_is_left_alone_stops_posting(world):
    files = await crowd_of(world, 12)
    await append_all(files, 3)
    for _ in range(2):
        await files[-1].append(b"more\n")
    posts = world.hold(Post)
    await files[-1].append(b"alone\n")
    assert combined_versions(world) and not posts.caught


@simulated(converges=False)
async def test_no_result_lets_its_caller_overwrite_a_later_append_unseen(world):
    files = await unrecorded_crowd(world, (await created(world, b"")).cap, 12)
    stats = await asyncio.gather(*(file.append(io.BytesIO(b"line\n")) for file in files))
    assert combined_versions(world) and len({stat.version for stat in stats}) == 12
    *earlier, last = sorted(stats, key=lambda stat: (stat.sequence, stat.version))
    assert [stat.offset for stat in (*earlier, last)] == list(range(0, 60, 5))
    for stat in earlier:
        assert isinstance(await outcome(files[0].truncate(0, if_version=stat.version)), ConflictError)
    await files[0].truncate(0, if_version=last.version)


@simulated(converges=False)
async def test_a_combiner_does_not_take_the_others_appends_for_its_own(world):
    """Whoever has made all of a young file removes it without the trash."""
    files = await unrecorded_crowd(world, (await created(world, b"")).cap, 12)
    stats = await asyncio.gather(*(file.append(b"line\n") for file in files))
    [header] = combined_versions(world)
    [file] = [file for file, stat in zip(files, stats, strict=True) if stat.version == header.id.hex()]
    before = Stat.of(world.headers[header.parent])
    assert file.file.own_through(before) == before.sequence


@simulated(converges=False)
async def test_a_version_names_each_member_whose_append_it_has(world):
    far_apart(world)
    cap = (await world.device().create(b"")).cap
    files = [await world.device(f"m{number}").open(cap) for number in range(12)]
    stats = await asyncio.gather(*(file.append(b"line\n") for file in files))
    names = [f"m{number}" for number, stat in enumerate(stats) if stat.saved_in]
    listed = [name for header in combined_versions(world) for name in appenders_of(header, cap.read_cap().read_key)]
    assert names and sorted(listed) == sorted(names)
    revisions = await files[0].device.run(files[0].recorded.file.history())
    shown = {name for revision in revisions for name in re.findall(r"m\d+", revision.author)}
    assert shown == {f"m{number}" for number in range(12)}
    assert not Header.parse((await files[0].write(0, b"L")).header).section(Tag.APPENDERS)


@pytest.mark.parametrize(
    ("kind", "reached"), [(Collect, 0), (Collected, 0), (Write, 0), (Write, 3), (Write, 7), (Announce, 0), (Confirm, 0)]
)
@pytest.mark.parametrize("fate", ["dies", "sleeps"])
@simulated()
async def test_the_others_appends_succeed_once_whenever_their_combiner_stops(world, kind, reached, fate):
    files = await crowd_of(world, 14)
    where = {Write: is_combined, Announce: lambda _: combined_versions(world)}.get(kind, bool)
    held = world.hold(kind, targets=world.holders(files[0])[reached:] if kind is Write else None, where=where)
    appending = asyncio.ensure_future(append_all(files))
    await world.until(lambda: held.caught)
    held.lift()
    combiner = held.caught[0][kind is Collected]
    (combiner.kill if fate == "dies" else combiner.pause)()
    await asyncio.sleep(8)
    waiting = [call for call in world.history.calls if call.kind == "append" and not call.version]
    assert all(call.session.startswith(f"{combiner.name}.") for call in waiting)
    held.release()
    combiner.resume()
    results = await appending
    assert_landed(await (await world.device().open(files[0].cap)).read(), results)
    assert combined_versions(world)


@pytest.mark.parametrize("lie", ["meddles", "is silent", "keeps receipts", "is older"])
@simulated(seeds=range(2))
async def test_every_append_succeeds_once_although_the_first_three_mailboxes_are_no_good(world, lie):
    files = await crowd_of(world, 12)
    liars = world.holders(files[0])[:3]
    world.hold(*{"is silent": [Posted], "keeps receipts": [Confirm]}.get(lie, []), sources=liars + world.devices)
    for liar in liars:
        if lie == "meddles":
            Postmaster(liar, world.random)
        elif lie == "is older":
            del liar.server.connections.handlers[Post]
    results = await append_all(files, 4)
    assert_landed(await files[0].read(), results)
    assert combined_versions(world)


@simulated(converges=False)
async def test_a_wrong_clock_does_not_hide_the_outcome_of_appends_whose_receipt_is_lost(world):
    files = await crowd_of(world, 24)
    lost, ahead = world.hold(Confirm), await world.device().open(files[0].cap)
    ahead.device.skew_s = 300
    appending = asyncio.ensure_future(append_all(files))
    await world.until(lambda: lost.caught)
    for _ in range(3):
        await ahead.write(0, b"H")
    assert not [result for result in (await appending).values() if isinstance(result, TenfoldError)]


@simulated(converges=False)
async def test_more_devices_than_a_version_can_list_take_places_in_turn(world):
    world.patches.enter_context(mock.patch.object(combiner, "_MOST_YOUNG", 16))
    files = await crowd_of(world, 18)
    results = await append_all(files, 6)
    assert_landed(await files[0].read(), results)
    firsts = [results[line(number)].offset for number in range(18)]
    assert max(firsts) < min(results[line(number, 4)].offset for number in range(18))


@simulated()
async def test_a_notice_is_no_receipt(world):
    files = await crowd_of(world, 12)
    held = world.hold(Announce, where=lambda _: combined_versions(world))

    def forge(_, reply):
        return Posted(combined_versions(world)[0].raw, held.caught[0][2].notice) if held.caught else reply

    answer(world.holders(files[0])[0], Post, forge)
    appending = asyncio.ensure_future(append_all(files))
    await asyncio.sleep(5)
    first = combined_versions(world)[0].sequence
    assert all(call.version[0] < first for call in world.history.calls if call.version)
    held.release()
    results = await appending
    assert_landed(await files[0].read(), results)


@simulated()
async def test_the_next_save_settles_the_offer_of_a_device_that_has_died(world):
    files = await crowd_of(world, 12)
    posts = world.hold(Post)
    appending = asyncio.ensure_future(append_all(files))
    await asyncio.sleep(1)
    posts.lift()
    for device, _, _ in posts.caught:
        device.kill()
    await appending
    others = [await world.device().open(files[0].cap) for _ in range(12)]
    settled = (await others[0].append(b"next\n")).size
    old = [post.offer for _, _, post in posts.caught]
    answer(posts.caught[0][1], Collect, lambda _, reply: Collected(old + reply.offers))
    await asyncio.gather(*(file.append(b"!") for file in others))
    assert old and combined_versions(world) and await others[0].read(settled) == b"!" * 12


@simulated()
async def test_an_append_does_not_overtake_one_that_was_given_up(world):
    files = await crowd_of(world, 12)
    answer(world.holders(files[0])[0], Collect, lambda _, reply: Collected(reply.offers[::-1]))
    combine_at_any_rival(world)
    await files[0].append(b"takes a claim\n")
    world.hold(Write, sources=[files[1].device])
    files[1].append(b"keeps the turn, and dies\n").add_done_callback(lambda done: done.exception())
    await asyncio.sleep(0.05)
    others = asyncio.ensure_future(append_all(files[3:]))
    await asyncio.sleep(0.02)

    async def impatient(file):
        await outcome(asyncio.wait_for(file.append(b"given up\n"), 0.1))
        await file.append(b"next\n")

    both = files[2].device.run(impatient(files[2].recorded))
    await asyncio.sleep(0.25)
    files[1].device.kill()
    await asyncio.gather(both, others)
    content = await files[0].read()
    assert combined_versions(world) and 0 < content.find(b"given up") < content.find(b"next")


@simulated(converges=False)
async def test_appends_with_once_are_applied_once_although_two_devices_make_each(world):
    files = await unrecorded_crowd(world, (await created(world, b"")).cap, 24)

    async def till(file, number):
        return [await file.append(line(number, turn), once=f"till{number}:{turn}") for turn in range(1, 5)]

    stats = await asyncio.gather(*(till(file, at // 2) for at, file in enumerate(files)))
    content = await files[0].read()
    assert sorted(content.splitlines(True)) == sorted(line(n, turn) for n in range(12) for turn in range(1, 5))
    for number in range(12):
        for turn, pair in enumerate(zip(*stats[2 * number : 2 * number + 2], strict=True), 1):
            [first] = [stat for stat in pair if not stat.repeated]
            assert content[first.offset : first.size] == line(number, turn)
    skipping = await asyncio.gather(*(outcome(file.append(b"x", once="till0:9")) for file in files))
    assert combined_versions(world) and {type(error) for error in skipping} == {ConflictError}


@simulated(converges=False)
async def test_long_names_and_a_full_record_of_once_take_several_versions(world):
    far_apart(world)
    cap, devices = (await created(world, b"")).cap, [world.device(f"{number:50}") for number in range(64)]

    async def first(device):
        return await device.grid.file(cap).append(b"x", once=f"{device.name}:1")

    stats = await asyncio.gather(*(device.run(first(device)) for device in devices))
    assert sorted(stat.offset for stat in stats) == list(range(64))
    assert 1 < len(combined_versions(world)) < 12


@simulated(seeds=range(2))
async def test_only_the_appends_that_do_not_fit_the_quota_are_refused(world):
    await set_quota(world, 12 * CHUNK_BYTES)
    files = await crowd_of(world, 20)
    posted = []
    world.hold(Post, where=posted.append)
    results = await asyncio.gather(*(outcome(file.append(bytes([at]) * CHUNK_BYTES)) for at, file in enumerate(files)))
    saved = [result for result in results if not isinstance(result, RefusedError)]
    assert posted and 5 < len(saved) < 20
    assert (await files[0].stat()).size == 5 + len(saved) * CHUNK_BYTES == max(stat.size for stat in saved)
    assert isinstance(await outcome(files[0].append(bytes(CHUNK_BYTES))), RefusedError)


@pytest.mark.parametrize("after_s", [0.3, 0.4, 0.5])
@simulated(converges=False)
async def test_appends_follow_a_file_that_is_renamed_onto_theirs(world, after_s):
    log = await Log().make(world)
    files = await unrecorded_crowd(world, log.cap, 10)
    appending = asyncio.ensure_future(append_all(files, 12))
    await asyncio.sleep(after_s)
    await log.rotate()
    results, content = await appending, await files[0].read()
    sequences = {header.sequence for header in world.headers.values() if header.index == log.cap.index}
    later = {data: stat for data, stat in results.items() if stat.sequence not in sequences}
    assert_landed(content, later)
    assert sorted(content.splitlines(True)) == sorted(later)
    assert combined_versions(world) and later


@simulated(converges=False)
async def test_unsharing_keeps_each_confirmed_append_and_no_refused_one(world):
    log = await Log().make(world)
    files = await unrecorded_crowd(world, log.cap, 12)
    held = world.hold(Collected)
    appending = asyncio.ensure_future(append_all(files, 2))
    await world.until(lambda: held.caught)
    for file in files:
        file.device.pause()
    await log.device.run((log.folder / "log").unshare())
    world.calm()
    results = await appending
    content = await (await opened(world, await log.device.run((log.folder / "log").cap()))).read()
    assert {type(result) for result in results.values() if isinstance(result, TenfoldError)} == {DeletedError}
    assert sorted(content.splitlines(True)) == sorted(
        data for data in results if not isinstance(results[data], DeletedError)
    )


@simulated(converges=False)
async def test_only_a_files_writers_use_its_mailbox(world):
    file, other = await world.device().create(b""), world.device("other")
    signer, own_key = file.cap.signer, other.identity.signer.key
    for writer, reason in (
        (Writer(signer.key, signer.sign("mailbox", file.device.identity.signer.key)), Reason.BAD_SIGNATURE),
        (Writer((stranger := Signer(bytes(32))).key, stranger.sign("mailbox", own_key)), Reason.NOT_HELD),
    ):
        reply = await other.run(other.grid.peers.ask(world.servers[0].key, Confirm(writer), 5))
        assert reply.reason == reason


@pytest.mark.parametrize("first", [3, 103])
def test_random_schedules_with_combined_appends_keep_the_promises(first):
    combined = 0
    for seed in range(first, first + 100, 10):
        world, violations = crowds.run_schedule(seed)
        assert not violations, f"python -m tests.simulation --seed {seed} --kind crowds\n{violations[0]}"
        combined += len(combined_versions(world))
    assert combined >= 10


@simulated(converges=False)
async def test_a_name_that_is_not_utf_8_is_counted_in_a_crowd_too(world):
    async def count(number, file):
        for turn in range(1, 5):
            await file.append(line(number, turn), once=f"caf\udce9 {number}:{turn}")

    files = await unrecorded_crowd(world, (await created(world, b"")).cap, 10)
    await asyncio.gather(*(count(number, file) for number, file in enumerate(files)))
    assert len(set((await files[0].read()).split())) == 40


@simulated(converges=False)
async def test_a_mailbox_that_expires_just_before_its_collection_ends_only_once(world):
    """As on a server that has been paused. The second time it would take its successor along, or log an error."""

    async def collect_late():
        box = await mailboxes._box(peer, Writer(signer.key, signer.sign("mailbox", peer.admission.key)))
        await asyncio.sleep(2)
        return await box.collect(peer, base, 0.0)

    file, server = await world.device().create(b""), world.servers[0]
    await asyncio.sleep(1)
    signer, base, mailboxes = file.cap.signer, next(iter(world.headers.values())), Mailboxes(server.server.store)
    peer = mock.Mock(admission=mock.Mock(role=Role.MEMBER, key=bytes(32)))
    assert await server.run(collect_late()) == []
    await asyncio.sleep(5)
    assert not (world.scheduler.errors or mailboxes._boxes)
