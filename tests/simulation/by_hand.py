"""A holder of the write key that signs and sends whatever a script tells it to, rules or no rules."""

from unittest import mock

from tenfold.format import chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES, chunk_count
from tenfold.format.deed import make_deed
from tenfold.format.statements import SESSION_BYTES, Claim, Header
from tenfold.protocol.file import accept
from tenfold.protocol.wire.messages import Look, Propose, Write
from tests.history.record import Call, Outcome
from tests.history.recorder import state_in


class Draft:
    """A whole version, signed."""

    def __init__(self, header, coded):
        self.header = header
        self.coded = coded

    def write(self, share):
        runs = [(0, chunks.records(self.coded, share))] if self.coded else []
        return Write(0, self.header.raw, None, share, runs, [], b"")


class Hand:
    def __init__(self, world, file, device=None):
        self.world = world
        self.cap = file.cap
        self.device = device or world.device()
        self.holders = world.holders(file)
        self.session = world.random.randbytes(SESSION_BYTES)
        # Servers take its versions without their parents, as release 0.6.0 did, or as once repair has given those up.
        rule = accept.would_bar_parent
        world.patches.enter_context(
            mock.patch.object(
                accept,
                "would_bar_parent",
                lambda state, header, share: header.session != self.session and rule(state, header, share),
            )
        )

    async def ask(self, server, request):
        return await self.device.run(self.device.grid.peers.ask(server.key, request, 10))

    async def look(self, server):
        return state_in(await self.ask(server, Look(0, self.cap.index)))

    async def claim(self, server, sequence, session=None):
        claim = Claim.sign(self.cap.signer, sequence, session or self.session)
        return (await self.ask(server, Propose(0, claim.raw, 0))).granted

    async def send(self, draft, server):
        return await self.ask(server, draft.write(self.holders.index(server)))

    def sign(self, base, content, sequence=None, **fields):
        """A version that replaces `base`'s content. To the checker it is an edit whose outcome nobody knows."""
        count, identity = chunk_count(len(content)), self.device.identity
        salts = self.world.random.randbytes(count * SALT_BYTES)
        coded, leaves = chunks.code(self.cap.read_cap().read_key, 0, content.ljust(count * CHUNK_BYTES, b"\0"), salts)
        usual = {
            "sequence": sequence or base.sequence + 1,
            "size": len(content),
            "root": tree.fold(tree.cover_hashes(0, leaves), count),
            "deed": make_deed(identity.signer, identity.admission, self.cap.index),
            "session": self.session,
            "parent": base.id,
            "saved": base.saved,
        }
        now_s = self.world.clock()
        call = Call(
            self.cap.index.hex(),
            self.session.hex(),
            "replace",
            now_s,
            data=content,
            end_s=now_s,
            outcome=Outcome.UNKNOWN,
        )
        self.world.history.calls.append(call)
        return Draft(Header.sign(self.cap.signer, **usual | fields), coded)
