"""Members who sign and send whatever costs the servers, or other members, most."""

import asyncio
from unittest import mock

from tenfold.format import tree
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES, RECORD_BYTES
from tenfold.format.deed import Role
from tenfold.format.statements import MAX_EDITORS, Claim, Header
from tenfold.protocol.wire.messages import Done, Fetch, Part, Pin, Propose, Refused, Withdraw
from tenfold.server.serving import writes
from tests.operations.test_quotas import set_quota
from tests.simulation.by_hand import Draft, Hand
from tests.simulation.machines import SimDevice
from tests.simulation.world import identity, simulated

CHUNKS = 64
SHARE_BYTES = CHUNKS * RECORD_BYTES


def another_member(world):
    return SimDevice(world, "stranger", identity("stranger", Role.MEMBER))


async def staged_bytes(hand, headers):
    """Send a holder overlapping parts of its own share, under these headers. Returns how much it then keeps."""
    server, index = hand.holders[0], hand.cap.index
    version = (await hand.look(server)).head.id
    parts = [await hand.ask(server, Fetch(index, version, 0, first, CHUNKS - first)) for first in range(CHUNKS // 2)]
    for header in headers:
        for part in parts:
            await hand.ask(server, Part(header.raw, 0, part.first, part.records, part.proof))
    return sum(extent.count for extent in server.server.store._parts.staged) * RECORD_BYTES


@simulated()
async def test_a_reader_cannot_fill_a_disk_with_parts_of_the_current_version(world):
    file = await world.device().create(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    hand = Hand(world, file, another_member(world))
    assert await staged_bytes(hand, [(await hand.look(hand.holders[0])).head]) < SHARE_BYTES


@simulated()
async def test_unfinished_uploads_take_two_quotas_at_most(world):
    file = await world.device().create(world.random.randbytes(CHUNKS * CHUNK_BYTES))
    await set_quota(world, 4 * CHUNKS * CHUNK_BYTES)
    hand = Hand(world, file)
    head = (await hand.look(hand.holders[0])).head
    same = {"sequence": head.sequence + 1, "size": head.size, "root": head.root, "deed": head.deed}
    headers = [Header.sign(file.cap.signer, session=bytes([n]) * 8, **same) for n in range(4)]
    assert await staged_bytes(hand, headers) < 2.2 * 4 * SHARE_BYTES


@simulated(converges=False)
async def test_unconfirmed_versions_never_outgrow_a_message(world):
    """Such a file could be neither read nor listed, and so no server could join its group again."""
    file = await world.device().create(b"_")
    await asyncio.sleep(5)
    hand = Hand(world, file)
    base = (await hand.look(hand.holders[0])).head
    editors = {number.to_bytes(8): 1 for number in range(MAX_EDITORS)}
    same = {"size": 0, "root": tree.EMPTY, "deed": base.deed, "saved": base.version, "session": hand.session}
    for step in range(2, 482):
        header = Header.sign(file.cap.signer, sequence=base.sequence + step, editors=editors, **same)
        await hand.send(Draft(header, b""), hand.holders[0])
    state = await hand.look(hand.holders[0])
    assert state.copies[0].header == base
    joiner = hand.holders[1]
    joiner.wipe()
    joiner.start()
    await world.until(lambda: joiner.server and joiner.server.membership.ready)
    await file.append(b"!")


@simulated()
async def test_only_its_own_member_can_give_up_a_sessions_turn(world):
    file = await world.device().create(b"_")
    hand, stranger = Hand(world, file), Hand(world, file, another_member(world))
    server = hand.holders[0]
    first, second = (Claim.sign(file.cap.signer, 100 * n, bytes([n]) * 8) for n in (1, 2))
    assert (await hand.ask(server, Propose(0, first.raw, 500))).granted
    waiting = asyncio.ensure_future(hand.ask(server, Propose(0, second.raw, 0)))
    await asyncio.sleep(0.1)
    assert await stranger.ask(server, Withdraw(file.cap.index, second.session)) == Done()
    assert (await waiting).granted


@simulated(converges=False)
async def test_a_member_keeps_only_so_much_superseded_data_pinned(world):
    """Nobody is charged for it. Another member's long read is not affected."""
    file = await world.device().create()
    hand, reader = Hand(world, file), Hand(world, file, another_member(world))
    server, pins = hand.holders[0], []
    for _ in range(7):
        await file.truncate(MAX_FILE_BYTES - len(pins))
        await asyncio.sleep(0.1)
        pins.append(Pin(file.cap.index, (await hand.look(server)).head.id))
        await hand.ask(server, pins[-1])
    await reader.ask(server, pins[-1])
    await file.truncate(0)
    world.history.calls.clear()  # The checker would build the content.
    for _ in range(9):
        await asyncio.sleep(10)
        kept = [bool((await hand.ask(server, pin)).shares) for pin in pins[:-1]]
        assert (await reader.ask(server, pins[-1])).shares
    assert kept == [True] * 4 + [False] * 2


@simulated(converges=False)
async def test_only_claims_that_no_version_follows_are_rationed(world):
    """Unsharing begins the copy of each file with a claim."""

    def new_cap():
        return WriteCap(world.random.randbytes(32))

    device = world.device()
    hand = Hand(world, await device.create(b"text"))
    with mock.patch.object(writes, "_BLIND_CLAIMS", 8):
        for _ in range(40):
            assert await device.run(device.grid.file(new_cap()).create(b"", None, new_key=False))
        claims = [Claim.sign(new_cap().signer, 1, bytes(8)) for _ in range(12)]
        replies = [await hand.ask(hand.holders[0], Propose(0, claim.raw, 0)) for claim in claims]
    assert [isinstance(reply, Refused) for reply in replies] == [False] * 8 + [True] * 4
