"""What a deletion or a save must leave behind when its notice is lost, and who may undo it."""

from tenfold.format.statements import Notice
from tenfold.protocol.file.twins import are_twins
from tenfold.protocol.wire.messages import Announce
from tests.history.convergence import eventually
from tests.history.record import Outcome, Violation


def black_out(world):
    for server in world.servers:
        server.kill(power=True)
    for server in world.servers:
        server.start()


async def save_over(hand, base, servers, **fields):
    """A holder of the write cap ignores a deletion. Returns its version, and how many acknowledged that."""
    draft = hand.sign(base, b"back again", base.sequence + 10**9, **fields)
    replies = [await hand.send(draft, server) for server in servers]
    return draft.header, sum(getattr(reply, "acknowledged", False) for reply in replies)


async def announce(hand, version, servers):
    for server in servers:
        await hand.ask(server, Announce(Notice.sign(hand.cap.signer, version).raw))


async def leftovers(world):
    """Violations of: with no further save, holders free what a deletion, or a version that all ten have, replaced."""
    deleted = {call.file for call in world.history.calls if call.kind == "delete" and call.outcome is Outcome.DONE}

    async def complaint():
        for cap in world.caps:
            states = await world.states(cap.index)
            states = {server: states[server] for server in world.holders(_Named(cap)) if server in states}
            if cap.index.hex() in deleted and (charged := [at for at, state in states.items() if state.charges()]):
                return Violation("a deleted file is charged", f"{cap.index.hex()[:6]} on {charged}")
            if len(states) == 10 and (kept := _keeping_replaced(states)):
                return Violation("a replaced version is kept", f"{cap.index.hex()[:6]} on {kept}")

    return filter(None, [await eventually(complaint)])


class _Named:
    def __init__(self, cap):
        self.cap = cap


def _keeping_replaced(states):
    head = next(iter(states.values())).head
    for state in states.values():
        if not head or head.deleted or state.head != head or state.doubts or state.copies[-1].missing:
            return []
        if (state.claim and state.claim.sequence > head.sequence) or any(are_twins(h, head) for h in state.headers()):
            return []
    return [at for at, state in states.items() if sum(c.share == state.copies[-1].share for c in state.copies) > 1]
