"""A share that is too large for one message, while its parts arrive. Nothing unproved reaches the disk."""

from collections.abc import Sequence
from functools import partial

import msgspec

from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node, Span
from tenfold.peers.fetch import compute
from tenfold.protocol.file.state import FileState
from tenfold.server.serving.shares import Shares
from tenfold.store.store import Extent, Run


class StagedPart(msgspec.Struct):
    count: int
    nodes: dict[Node, bytes]
    """The hashes that cover it."""
    data: Extent | Run


class Staging:
    """Parts outlive the version that they came for, since the next attempt usually has them too.

    The first `memory_chunks` stay in memory, so that a small change costs one entry in the log and no more.
    """

    def __init__(self, shares: Shares, header: Header, share: int) -> None:
        self.header = header
        self.share = share
        self.parts: dict[int, StagedPart] = {}
        """By first chunk."""
        self.chosen: dict[int, StagedPart] = {}
        """The parts known to belong to `header`."""
        self.staged_chunks = 0
        self._shares = shares
        self.memory_chunks = 0
        self._closed = False

    def aim(self, header: Header) -> None:
        if header.id != self.header.id:
            self.header, self.chosen = header, {}

    async def add(self, first: int, records: bytes, proof: bytes) -> None:
        header = self.header
        check = partial(validate.check_records, header, self.share, first, records, proof)
        count = len(records) // RECORD_BYTES
        leaves, nodes = await compute(self._shares.peers.host, count, check)
        if count <= self.memory_chunks:
            self.memory_chunks -= count
            part = StagedPart(count, nodes, Run(first, records, leaves))
        else:
            part = StagedPart(count, nodes, await self._shares.store.stage(first, records, leaves))
        self._drop(first)
        self.parts[first] = part
        self.staged_chunks += count
        if self._closed:
            self.close()
        elif header is self.header:
            self.chosen[first] = part

    def reuse(self, first: int, proof: bytes) -> None:
        part = self.parts.get(first)
        if not part or first + part.count > self.header.chunks:
            raise Refusal(Reason.NOT_HELD, "no such part is staged")
        around = tree.around([(first, part.count)], self.header.chunks)
        validate.check_tiling(self.header, tree.unpack(around, proof) | part.nodes)
        self.chosen[first] = part

    def keep_matching(self, proved: dict[Node, bytes]) -> None:
        """Choose the parts that agree with these hashes of the version, and free the rest."""
        for first, part in list(self.parts.items()):
            if part.nodes.items() <= proved.items():
                self.chosen[first] = part
            else:
                self._drop(first)

    async def commit(self, base: Header | None, holes: Sequence[Span]) -> FileState:
        """Keep the version, if the base, the holes and the chosen parts make all of it. Not yet durable."""
        shares, header, chosen = self._shares, self.header, dict(sorted(self.chosen.items()))
        spans = [(first, part.count) for first, part in chosen.items()]
        change = validate.Change(base.chunks if base else 0, header.chunks, spans, holes)
        kept = await shares.hashes(base, self.share, change.kept) if base else []
        written = {node: hashed for part in chosen.values() for node, hashed in part.nodes.items()}
        try:
            change.check(header, b"".join(kept), written)
        except Refusal:
            raise Refusal(Reason.INCOMPLETE, "the parts received do not make up the version") from None
        state = await shares.store.load(header.index)
        if state.find(header.id, self.share) and not (base and base.id == header.id):
            return state
        shares.check_header(state, header)
        if base and not shares.store.has(header.index, base.id, self.share):
            raise Refusal(Reason.UNKNOWN_BASE, "the base has just been dropped")
        if any(self.parts.get(first) is not part for first, part in chosen.items()):
            raise Refusal(Reason.INCOMPLETE, "a part has been replaced")
        runs = [part.data for part in chosen.values() if isinstance(part.data, Run)]
        extents = [part.data for part in chosen.values() if isinstance(part.data, Extent)]
        added = sum(count for _, count in spans)
        state = shares.keep(state, header, self.share, base.id if base else None, runs, extents, change.holes, added)
        for first in chosen:
            del self.parts[first]
        self.staged_chunks -= added
        self.chosen = {}
        return state

    def close(self) -> None:
        """Free whatever was not committed."""
        self._closed = True
        for first in list(self.parts):
            self._drop(first)

    def _drop(self, first: int) -> None:
        self.chosen.pop(first, None)
        if part := self.parts.pop(first, None):
            self.staged_chunks -= part.count
            if isinstance(part.data, Extent):
                self._shares.store.release([part.data])
