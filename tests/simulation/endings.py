"""What a deletion or a save must leave behind when its notice is lost, and who may undo it."""

import asyncio
import contextlib
from types import SimpleNamespace

from tenfold.errors import TenfoldError
from tenfold.format.statements import Notice
from tenfold.protocol.file.twins import are_twins
from tenfold.protocol.wire.messages import Announce
from tests.history.convergence import eventually
from tests.history.record import Outcome, Violation
from tests.simulation.by_hand import Hand


def black_out(world):
    for server in world.servers:
        server.kill(power=True)
    for server in world.servers:
        server.start()


async def save_over(hand, base, servers, **fields):
    """A holder of the write cap ignores a deletion. Returns its version, and how many acknowledged that."""
    draft = hand.sign(base, b"back again", base.sequence + 10**9, **fields)
    replies = await asyncio.gather(*(hand.send(draft, server) for server in servers))
    return draft.header, sum(getattr(reply, "acknowledged", False) for reply in replies)


async def announce(hand, version, servers):
    hand.world.history.false_notices.add((version.sequence, version.id.hex()))
    for server in servers:
        await hand.ask(server, Announce(Notice.sign(hand.cap.signer, version).raw))


async def lose_a_notice(world, cap):
    """A writer dies straight after a save or a deletion, and its notice with it."""
    device = world.device(timeout_s=1)
    lost = world.hold(Announce, sources=[device])
    with contextlib.suppress(TenfoldError):
        if world.random.random() < 0.3:
            await (await device.create(world.random.randbytes(9000))).delete()
        else:
            await (await device.open(cap)).write(0, world.random.randbytes(8))
    device.kill()
    lost.lift()


async def defy_a_deletion(world, *, blackout):
    """A changed client saves over a deletion that has returned. The checker knows that no read may show that."""
    device = world.device(timeout_s=1)
    with contextlib.suppress(TenfoldError):
        file = await device.create(b"shared")
        hand = Hand(world, file, device) if _are_seated(world, [file]) else None
        await file.delete()
        deletion = file.recorded.file.latest.header
        if blackout:
            black_out(world)
            await asyncio.sleep(world.random.choice((0.5, 5)))
        if hand:
            forged, _ = await save_over(hand, deletion, hand.holders)
            await announce(hand, forged.version, hand.holders if world.random.random() < 0.5 else ())
        await (await world.device(timeout_s=1).open(file.cap)).read()
    device.kill()


async def leftovers(world):
    """Violations of: with no further save, holders free what a deletion, or a version that all ten have, replaced."""
    deleted = {call.file for call in world.history.calls if call.kind == "delete" and call.outcome is Outcome.DONE}

    async def complaint():
        files = [SimpleNamespace(cap=cap) for cap in world.caps]
        if not _are_seated(world, files):
            return Violation("stuck", "no server is ready, or none has a view of some file's group")
        for cap, holders in [(file.cap, world.holders(file)) for file in files]:
            states = {server: state for server, state in (await world.states(cap.index)).items() if server in holders}
            if cap.index.hex() in deleted and (charged := [at for at, state in states.items() if state.charges()]):
                return Violation("a deleted file is charged", f"{cap.index.hex()[:6]} on {charged}")
            if len(states) == 10 and (kept := _keeping_replaced(states)):
                return Violation("a replaced version is kept", f"{cap.index.hex()[:6]} on {kept}")

    return filter(None, [await eventually(complaint)])


def _are_seated(world, files):
    is_any_ready = any(server.server and server.server.membership.ready for server in world.servers)
    return is_any_ready and all(map(world.views, files))


def _keeping_replaced(states):
    head = next(iter(states.values())).head
    for state in states.values():
        if not head or head.deleted or state.head != head or state.doubts or state.copies[-1].missing:
            return []
        if (state.claim and state.claim.sequence > head.sequence) or any(are_twins(h, head) for h in state.headers()):
            return []
    return [at for at, state in states.items() if sum(c.share == state.copies[-1].share for c in state.copies) > 1]
