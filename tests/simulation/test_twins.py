"""Promise 5 with copies of a device, which all have the same standing claim."""

import asyncio

import pytest
from msgspec.structs import replace

from tenfold.client.api.health import check
from tenfold.errors import DeletedError, UnavailableError
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header
from tenfold.protocol.wire.messages import Announce, Commit, Look, Part, Propose, Refused, Report, Stored, Write
from tests.history.convergence import eventually
from tests.simulation.by_hand import Hand
from tests.simulation.copies import Turncoat, copy_of, follow, note_conflicts
from tests.simulation.liars import Liar
from tests.simulation.machines import outcome
from tests.simulation.planted import edit, swap
from tests.simulation.world import World, simulated

LARGE = 257 * 4096
"""Too much for one message."""


async def pair(world):
    file = await world.device().create(b"_")
    await file.append(b"_")
    await asyncio.sleep(1)
    return file, await copy_of(world, file)


SAVES = {
    "small": (lambda file: file.append(b"b"), b"b"),
    "following": (lambda file: follow(file, b"b", b"c", b"d"), b"bcd"),
    "in parts": (lambda file: file.append(b"b" * LARGE), b"b" * LARGE),
}


@pytest.mark.parametrize("kind", SAVES)
@pytest.mark.parametrize(("saves_since", "other_device"), [(1, False), (1, True), (2, False)])
@simulated(seeds=range(3))
async def test_a_restored_device_saves_after_what_it_has_forgotten(world, kind, saves_since, other_device):
    file, twin = await pair(world)
    for _ in range(saves_since):
        await file.append(b"A")
    if other_device:
        await (await world.device().open(file.cap)).append(b"O")
    save, added = SAVES[kind]
    await save(twin)
    assert await file.read() == b"__" + b"A" * saves_since + b"O" * other_device + added


@simulated(seeds=range(4))
async def test_a_restored_device_deletes_the_file_above_what_it_has_forgotten(world):
    file, twin = await pair(world)
    forgotten = await file.append(b"A")
    assert (await twin.delete()).sequence > forgotten.sequence
    assert isinstance(await outcome(file.append(b"B")), DeletedError)


@simulated(seeds=range(4))
async def test_only_one_copy_creates_the_file_of_a_new_key(world):
    world.history.siblings = True
    cap, devices = WriteCap(world.random.randbytes(32)), [world.device(), world.device()]

    async def create(device, data):
        file = await device.grid.open(cap)
        return await file.create(data, None, new_key=True, shared=True), await file.read()

    assert await devices[0].run(create(devices[0], b"first")) == (True, b"first")
    assert await devices[1].run(create(devices[1], b"second")) == (False, b"first")


async def lose_to_three(world, kind, *, notice, liars=0, survives=False):
    """Seven confirm one copy's append. The other copy's version reaches the other three, and its writer dies."""
    file, twin = await pair(world)
    holders = world.holders(file)
    world.network.partition(holders, holders)
    for server in holders[:liars]:
        Liar(server, world.random, ("deny",))
    missed = world.hold(Write, Announce, sources=[file.device], targets=holders[7:])
    if not notice:
        world.lose_notices(sources=[file.device])
    await file.append(b"A")
    await asyncio.sleep(0.1)
    file.device.kill()
    held = world.hold(Write, Part, Commit, sources=[twin.device], targets=holders[:7])
    claims = world.hold(Propose, sources=[twin.device])
    saving = asyncio.ensure_future(outcome(SAVES[kind][0](twin)))
    await asyncio.sleep(1)
    assert missed.caught and held.caught
    if survives:
        held.release()
        claims.release()
    else:
        twin.device.kill()
    await saving
    world.network.heal()
    await asyncio.sleep(30)
    third = await world.device().open(file.cap)
    content = await third.read()
    await third.append(b"T")
    assert await third.read() == content + b"T" == b"__A" + SAVES[kind][1] * survives + b"T"


@pytest.mark.parametrize("kind", SAVES)
@pytest.mark.parametrize("survives", [False, True])
@pytest.mark.parametrize(("notice", "liars"), [(False, 0), (True, 0), (True, 3)])
@simulated(seeds=range(4))
async def test_a_twin_on_three_holders_does_not_replace_the_confirmed_one(world, kind, notice, liars, survives):
    await lose_to_three(world, kind, notice=notice, liars=liars, survives=survives)


async def split(world, first, *, higher, notice=False, liars=0, both=False):
    """The first so many holders take one copy's append, and the rest the other's. Then both copies die.

    The first appends A, and its version is the `higher` or the lower. With `both`, each write then reaches the other
    holders too. Returns the cap, the holders, and a rule that keeps them from repairing.
    """
    while True:
        files = await pair(world)
        holders = world.holders(files[0])
        rules = [world.hold(Write, sources=[file.device], targets=[server]) for file in files for server in holders]
        saves = [
            asyncio.ensure_future(outcome(file.append(data))) for file, data in zip(files, (b"A", b"B"), strict=True)
        ]
        await asyncio.sleep(0.01)
        ids = [Header.parse(rules[at].caught[0][2].header).id for at in (0, 10)]
        if (ids[0] > ids[1]) == higher:
            break
        for rule in rules:
            rule.release()
        await asyncio.gather(*saves)
    starved = world.hold(Look, sources=holders)
    mute = world.hold(Propose, sources=[file.device for file in files])
    lost = world.lose_notices(sources=[file.device for file in files], where=lambda _: not notice)
    for server in holders[first - liars : first]:
        Turncoat(server, world.random)
    for rule in *rules[:first], *rules[10 + first :]:
        rule.release()
    await asyncio.sleep(0.1)
    assert saves[0].done() == (first >= 7)
    deaf = world.hold(Stored, Refused, targets=[file.device for file in files])
    for rule in rules * both:
        rule.release()
    await asyncio.sleep(0.1)
    for file in files:
        file.device.kill()
    await asyncio.gather(*saves)
    for rule in *rules, mute, lost, deaf:
        rule.lift()
    return files[0].cap, holders, starved


async def quick_read(world, cap):
    started_s = world.clock()
    content = await (await world.device().open(cap)).read()
    assert world.clock() - started_s < 0.5
    return content


@pytest.mark.parametrize("both", [False, True])
@pytest.mark.parametrize(
    ("first", "higher", "notice", "content"),
    [
        (8, False, True, b"__A"),
        (8, False, False, b"__A"),
        (7, False, True, b"__A"),
        (7, False, False, b"__A"),
        (7, True, False, b"__A"),
        (6, False, False, b"__B"),
        (6, True, False, b"__A"),
        (5, True, False, b"__A"),
    ],
)
@simulated(seeds=range(2))
async def test_the_winner_gets_ten_shares_and_is_then_read_at_once(world, first, higher, notice, content, both):
    cap, holders, starved = await split(world, first, higher=higher, notice=notice, both=both)
    starved.release()
    await asyncio.sleep(20)
    judge = await world.device().open(cap)
    health, stat = await judge.device.run(check(judge.device.grid.peers, cap.index)), await judge.stat()
    assert (health.shares, {holding.version for holding in health.servers}) == (10, {stat.version})
    assert await quick_read(world, cap) == content
    for server in holders:
        server.kill(power=True)
        server.start()
    await asyncio.sleep(20)
    for server in world.random.sample(holders, 3):
        server.kill()
    assert await quick_read(world, cap) == content
    await judge.append(b"T")
    assert await judge.read() == content + b"T"


@pytest.mark.parametrize("higher", [False, True])
@simulated(seeds=range(4))
async def test_an_emptied_disk_gets_no_vote_from_repair(world, higher):
    """Seven confirm one twin, and its notice is lost. One of them loses its disk, and repairs from the other three."""
    cap, holders, starved = await split(world, 7, higher=higher)
    emptied, away = holders[0], holders[1:4]
    emptied.wipe()
    emptied.start()
    await world.until(lambda: emptied.server and emptied.server.membership.ready)
    far = world.hold(Look, sources=[emptied], targets=holders[1:7])
    starved.lift()
    others = world.hold(Look, sources=holders[1:])

    async def has_no_twin():
        return all(copy.header.sequence < 3 for copy in (await emptied.state(cap.index)).copies)

    assert not await eventually(has_no_twin)
    for server in away:
        server.pause()
    third = await world.device().open(cap)
    early = await outcome(third.append(b"T"))
    for server in away:
        server.resume()
    for rule in far, others, starved:
        rule.release()
    await asyncio.sleep(30)
    assert await third.read() == b"__A" + b"T" * (not isinstance(early, UnavailableError))


@simulated(servers=16, seeds=range(2))
async def test_votes_go_with_a_slot_that_is_handed_over(world):
    cap, holders, starved = await split(world, 7, higher=False, both=True)
    leaving = holders[:5]
    file = await world.device().open(cap)
    world.retire(*leaving)
    await world.device().create(b"")  # It brings the roster.
    await world.until(lambda: set(world.holders(file)).isdisjoint(leaving), 600)
    starved.release()
    await asyncio.sleep(60)
    states = [await server.state(cap.index) for server in world.holders(file)]
    assert [len(state.votes.against) for state in states] == [1] * 10
    assert await quick_read(world, cap) == b"__A"


async def conflicts_of(file):
    grid = file.device.grid
    caps = await file.device.run(file.recorded.file.conflicts())
    return [await file.device.run(grid.file(cap).read()) for cap in caps]


@pytest.mark.parametrize("healed", [False, True])
@pytest.mark.parametrize("liars", [1, 3])
@simulated(seeds=range(2))
async def test_a_confirmed_twin_that_liars_displace_is_kept_as_a_conflict(world, liars, healed):
    cap, _, starved = await split(world, 7, higher=False, liars=liars)
    starved.release()
    await asyncio.sleep(30 * healed)
    third = await world.device().open(cap)

    async def claim_ahead():
        third.recorded.file.expect_edit()

    await third.device.run(claim_ahead())
    await third.append(b"T")
    assert (await third.read(), await conflicts_of(third)) == (b"__BT", [b"__A"])
    await note_conflicts(world, cap)


class Punctual(Turncoat):
    """Also says that it knew the higher twin in time."""

    def _reply(self, request, reply):
        reply = super()._reply(request, reply)
        return replace(reply, late=[]) if isinstance(reply, Report) else reply


@pytest.mark.parametrize(("liars", "restart"), [(1, False), (3, False), (1, True)])
@simulated(seeds=range(3))
async def test_repair_follows_readers_back_to_the_lower_twin_when_a_lie_ends(world, monkeypatch, liars, restart):
    """Seven grant a claim before they hear of the higher twin. Unfenced, it wins only while some of them deny that."""
    monkeypatch.setattr("tenfold.protocol.file.fences.needed_for", lambda *_: None)
    cap, holders, starved = await split(world, 7, higher=False)
    lying = [Punctual(server, world.random) for server in holders[:liars]]
    hand = Hand(world, await world.device().open(cap))
    assert all([await hand.claim(server, 1000) for server in holders])
    starved.release()
    await asyncio.sleep(30)
    (lost,) = (await holders[-1].state(cap.index)).votes.lost
    for server in holders * restart:
        server.kill()
        server.start()
        await asyncio.sleep(2)
    await asyncio.sleep(20 * restart)
    for liar in lying:
        liar.stop()
    await asyncio.sleep(30)
    judge = await world.device().open(cap)
    assert await judge.read() == b"__A"
    states = await world.states(cap.index)
    assert sum(copy.header.version == lost for state in states.values() for copy in state.copies) == 10


@pytest.mark.parametrize("higher", [False, True])
@simulated(seeds=range(3))
async def test_the_saved_version_gets_ten_shares_beneath_twins_that_readers_pass_over(world, higher):
    """Three holders miss a save and take a twin. The seven that have the save get both twins late."""
    world.history.siblings = True
    file = await world.device().create(b"_")
    await asyncio.sleep(1)
    hand = Hand(world, file)
    seven, three = hand.holders[:7], hand.holders[7:]
    starved = world.hold(Look, sources=hand.holders)
    world.hold(Write, sources=[file.device], targets=three)
    await file.append(b"A")
    file.device.kill()
    saved = (await seven[0].state(file.cap.index)).head
    assert all([await hand.claim(server, saved.sequence + 1000) for server in seven])
    drafts = [hand.sign(saved, data, saved=saved.version) for data in (b"B", b"C")]
    first, second = sorted(drafts, key=lambda draft: draft.header.id, reverse=higher)
    for draft, servers in (first, three + seven[:4]), (second, seven[4:]):
        for server in servers:
            await hand.send(draft, server)
    starved.release()
    await asyncio.sleep(30)
    assert await (await world.device().open(file.cap)).read() == b"_A"
    states = await world.states(file.cap.index)
    for header in saved, first.header:
        assert sum(copy.header == header for state in states.values() for copy in state.copies) == 10


@pytest.mark.parametrize(("first", "higher", "notice"), [(7, True, False), (7, False, False), (7, False, True)])
@simulated()
async def test_a_twin_that_cannot_have_been_saved_is_no_conflict(world, first, higher, notice):
    cap, _, _ = await split(world, first, higher=higher, notice=notice)
    third = await world.device().open(cap)
    await third.append(b"T")
    assert (await third.read(), await conflicts_of(third)) == (b"__AT", [])


async def race(world, copies, liars=0, silent=0):
    first = await world.device().create(b"_")
    await first.append(b"_")
    await asyncio.sleep(1)
    files = [first, *[await copy_of(world, first) for _ in range(copies - 1)]]
    holders = world.random.sample(world.holders(first), 10)
    for server in holders[:liars]:
        Liar(server, world.random, ("replay", "deny", "pretend", "disown"), often=0.7)
    for server in holders[10 - silent :]:
        server.pause()
    late = [world.hold(Write, sources=[f.device], targets=world.random.sample(holders, 5)) for f in files]
    saves = [follow(file, b"%d" % at, b"%c" % (65 + at)) for at, file in enumerate(files)]
    saving = asyncio.gather(*saves)
    await asyncio.sleep(0.05)
    for rule in world.random.sample(late, copies):
        rule.release()
    await saving
    wanted = b"__" + b"".join(b"%d%c" % (at, 65 + at) for at in range(copies))
    assert sorted(await first.read()) == sorted(wanted)


@pytest.mark.parametrize(("liars", "silent"), [(0, 0), (0, 3), (3, 0)])
@pytest.mark.parametrize("copies", [2, 4])
@simulated(seeds=range(6))
async def test_copies_that_save_at_once_each_have_their_edits_applied_once(world, copies, liars, silent):
    await race(world, copies, liars, silent)


BUGS = {
    "take-a-second-twin": swap("protocol.file.accept.has_twin", lambda *_: False),
    "the-higher-twin-wins": edit(
        "protocol.file.twins.stands", "    if any(has_twin", "    return True\n    if any(has_twin"
    ),
    "followers-are-no-twins": edit("protocol.file.twins.are_twins", "tag is not None and", "False and"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_drops_an_edit(bug):
    async def script(world):
        await world.add_servers(10)
        if bug == "take-a-second-twin":
            file, twin = await pair(world)
            world.lose_notices()
            await file.append(b"A")
            await twin.append(b"B")
        else:
            await lose_to_three(world, "following", notice=False)

    def fails(seed):
        try:
            return bool(World(seed).run(script))
        except AssertionError:
            return True

    with BUGS[bug]():
        seed = next(seed for seed in range(20) if fails(seed))
    assert not fails(seed)


@simulated(seeds=range(3))
async def test_twins_have_been_judged_by_the_time_that_one_has_ten_shares(world):
    """Until then the four that had the higher first must all answer."""
    cap, holders, starved = await split(world, 6, higher=False)
    starved.release()
    device = world.device()
    while (await device.run(check(device.grid.peers, cap.index))).shares < 10:
        await asyncio.sleep(0.1)
    holders[9].kill()
    assert await (await device.open(cap)).read() == b"__B"
