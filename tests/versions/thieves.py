"""A client that has a member's keys and follows no rule, holders that lie for it, and a reader that outlasts both."""

import asyncio
from collections import deque
from contextlib import suppress
from types import SimpleNamespace

from msgspec.structs import replace

from tenfold.client.cache.contents import Contents
from tenfold.client.history.revision import KeptSnapshot
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import TenfoldError
from tenfold.format import chunks, tree
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES, chunk_count
from tenfold.format.deed import make_deed
from tenfold.format.history import NO_NAME, UNREFUSED, History
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.sections import Tag
from tenfold.format.statements import MAX_SEQUENCE, Header, Notice
from tenfold.peers.gathering import FetchError
from tenfold.peers.kept import KeptFetcher, Offer
from tenfold.protocol.file import holding
from tenfold.protocol.file.holding import Nights
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.wire.history_messages import GetKept, GetKeptHeaders, KeptVersions, Listed
from tenfold.protocol.wire.messages import Announce, Fetch, Write
from tests.simulation.test_miscoded_versions import two_faced
from tests.versions.holding import held_lists, today


class Thief:
    """Each move takes a file as the member last saved it. None names an ancestor to keep."""

    def __init__(self, world, grid):
        self._world, self._grid, self._random = world, grid, world.random
        self._sequence = 1000
        world.history.holdings = deque(maxlen=0)  # The checker demands what only honest writers keep to.

    def _sign(self, cap, size=20_000, **fields):
        count, choice, identity = chunk_count(size), self._random.choice, self._grid.peers.identity
        content, salts = self._random.randbytes(count * CHUNK_BYTES), self._random.randbytes(count * SALT_BYTES)
        coded, leaves = chunks.code(cap.read_cap().read_key, 0, content, salts)
        self._sequence += 100
        history = History(UNREFUSED, choice((0, 255)), choice((0, (1 << 64) - 1)), NO_NAME, choice((0, MAX_SEQUENCE)))
        day = choice((b"", *(holding.day_section(today(self._grid) + days) for days in (-99, -2, -1, 0, 1, 9999))))
        usual = {
            "sequence": self._sequence,
            "size": size,
            "root": tree.fold(tree.cover_hashes(0, leaves), count),
            "deed": make_deed(identity.signer, identity.admission, cap.index),
            "session": self._random.randbytes(8),
            "sections": {Tag.HISTORY: choice((b"", history.pack())), Tag.DAY: day},
        }
        return Header.sign(cap.signer, **usual | fields), coded

    async def _ask_all(self, index, request_for, slots=range(10)):
        holders = [server.key for server in self._world.holders(SimpleNamespace(cap=SimpleNamespace(index=index)))]
        return await asyncio.gather(*(self._grid.peers.ask(holders[at], request_for(at), 10) for at in slots))

    async def _write(self, header, coded, slots=range(10)):
        def write(share):
            return Write(0, header.raw, None, share, [(0, chunks.records(coded, share))] if coded else [], [], b"")

        return await self._ask_all(header.index, write, slots)

    async def _announce(self, cap, header):
        request = Announce(Notice.sign(cap.signer, header.version).raw, header.raw * header.deleted)
        await self._ask_all(cap.index, lambda _: request)

    async def overwrite(self, cap, saved, **fields):
        header, coded = self._sign(cap, **fields)
        await self._write(header, coded)
        await self._announce(cap, header)

    async def empty(self, cap, saved):
        await self.overwrite(cap, saved, size=0)

    async def delete(self, cap, saved):
        await self.overwrite(cap, saved, size=0, deleted=True)

    async def delete_by_a_lower_number(self, cap, saved):
        await self._announce(cap, self._sign(cap, size=0, deleted=True, sequence=1)[0])

    async def take_the_last_number(self, cap, saved):
        await self.overwrite(cap, saved, sequence=MAX_SEQUENCE)

    async def overwrite_after_a_twin(self, cap, saved):
        while (twin := self._sign(cap, sequence=saved.sequence))[0].id < saved.id:
            pass
        await self._write(*twin)
        await self._announce(cap, twin[0])
        await self.overwrite(cap, saved)

    async def call_saved_what_nobody_has(self, cap, saved):
        await self._announce(cap, self._sign(cap)[0])

    async def call_saved_what_two_have(self, cap, saved):
        header, coded = self._sign(cap)
        await self._write(header, coded, self._random.sample(range(10), 2))
        await self._announce(cap, header)

    async def leave_unconfirmed(self, cap, saved):
        await self._write(*self._sign(cap), self._random.sample(range(10), 6))

    async def pile_up(self, cap, saved):
        for _ in range(12):
            await self._write(*self._sign(cap, size=100), self._random.sample(range(10), 5))

    async def reuse_its_chunks(self, cap, saved):
        """Under a header that has a section on history only if the member's had none."""
        sections = {} if saved.history else {Tag.HISTORY: History(0, 30, 0, NO_NAME).pack()}
        header, _ = self._sign(cap, saved.size, root=saved.root, parent=saved.id, sections=sections)
        await self._ask_all(cap.index, lambda share: Write(0, header.raw, saved.id, share, [], [], saved.root))
        await self._announce(cap, header)

    async def build_on_what_nobody_has(self, cap, saved):
        """Holders take the change, and then lack every chunk of the saved version."""
        base, _ = self._sign(cap)
        header, _ = self._sign(cap, root=base.root, parent=base.id, saved=base.version)
        await self._ask_all(cap.index, lambda at: Write(0, header.raw, base.id, at, [], [], base.root, False, base.raw))
        await self._announce(cap, header)

    async def miscode(self, cap, saved, **fields):
        """No holder's share can be rebuilt from the others."""
        leaf, records = two_faced(cap.read_cap().read_key, 0)
        header, _ = self._sign(cap, CHUNK_BYTES, root=leaf, **fields)
        await self._ask_all(cap.index, lambda at: Write(0, header.raw, None, at, [(0, records[at])], [], b""))
        await self._announce(cap, header)

    async def flood(self, cap, saved):
        """With new files, which it deletes or overwrites on other days."""
        for _ in range(3):
            await self.overwrite(WriteCap(self._random.randbytes(32)), None, size=100_000)


ERASURES = [
    Thief.overwrite,
    Thief.empty,
    Thief.delete,
    Thief.delete_by_a_lower_number,
    Thief.take_the_last_number,
    Thief.overwrite_after_a_twin,
    Thief.call_saved_what_nobody_has,
    Thief.call_saved_what_two_have,
    Thief.leave_unconfirmed,
    Thief.pile_up,
]
SPOILS = [Thief.reuse_its_chunks, Thief.build_on_what_nobody_has, Thief.miscode]
"""Each leaves a version on which the member's must not come to depend."""


def hide(reply, day):
    return KeptVersions([], reply.now_s)


def postdate(reply, day):
    """All has only just come."""
    return replace(reply, versions=[], current=tuple(replace(copy, day=day) for copy in reply.current))


def backdate(reply, day):
    """All has been there for ever, with the thief's versions."""
    versions = [replace(one, nights=Nights(1, day + 99)) for one in reply.versions]
    return replace(reply, versions=versions, current=tuple(replace(copy, day=1) for copy in reply.current))


LIES = [hide, postdate, backdate]


def corrupt(server, lie):
    """It edits its lists, and sends nothing that it holds."""
    handlers = server.server.connections.handlers
    list_versions, fetch = handlers[GetKept], handlers[Fetch]

    async def listing(peer, request):
        reply = await list_versions(peer, request)
        return lie(reply, reply.now_s // holding.DAY_S)

    async def withhold(peer, request):
        if isinstance(request, GetKeptHeaders) or request.kept:
            raise Refusal(Reason.NOT_HELD)
        return await fetch(peer, request)

    handlers |= {GetKept: listing, GetKeptHeaders: withhold, Fetch: withhold}


async def at_midnight(world, cap, night):
    """The highest version that four holders list for it, as a new device of the member's reads it."""
    grid = (device := world.device()).grid

    async def read():
        with suppress(TenfoldError):
            await grid.file(cap).stat()  # That finds the holders.
        lists = await held_lists(grid, grid.file(cap))
        proof, found = holding.proof_for(cap.signer, grid.peers.key), {}
        for version, copies in lists.current.items():
            found[version] = {k: Listed(c.sequence, c.id, c.share, 0, 0) for k, c in copies.items() if c.day < night}
        for version, offer in lists.offers.items():
            found.setdefault(version, {}).update(one for one in offer.by_server.items() if one[1].nights.covers(night))
        offers = {one: Offer(one, listers, 0, proof) for one, listers in found.items() if len(listers) > LIARS}
        for header in (await lists.headers([*offers.values()]))[-1:]:
            fetcher, contents = KeptFetcher(grid.peers, header, offers[header.id]), Contents(cap.read_cap().read_key)
            with suppress(FetchError, TenfoldError):
                return await (KeptSnapshot(fetcher, cap) if header.history else Snapshot(fetcher, contents)).read()
        return None

    content = await device.run(read())
    await device.close()
    return content
