"""The requests that change what a server holds. Every reply waits until its change is on disk."""

from collections.abc import Awaitable, Callable

from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.deed import Role, owner_of
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Header, Notice
from tenfold.format.tree import Node
from tenfold.protocol.file import accept
from tenfold.protocol.file.state import FileState
from tenfold.protocol.wire.messages import (
    MAX_RUN_CHUNKS,
    Announce,
    Commit,
    Done,
    Message,
    Part,
    Propose,
    Refused,
    Report,
    Stored,
    Withdraw,
    Write,
)
from tenfold.server.serving.connection import Connection
from tenfold.server.serving.reads import Reads, StandingOf
from tenfold.server.serving.shares import Shares
from tenfold.server.serving.staging import Staging
from tenfold.server.serving.turns import Turns
from tenfold.server.serving.uploads import Uploads
from tenfold.store.store import Run

Admit = Callable[[FileState, Header, int, int], None]
"""Raises a refusal if a version may not be stored, such as for quota. The numbers are the chunks that it brings, and
those that its sender already has in unfinished uploads for the same owner."""

CATCH_UP_S = 5.0
"""How long a write waits for this server to fetch what it has missed."""
MAX_CATCHING_UP = 2048
_BLIND_CLAIMS = 1024
_BLIND_CLAIM_S = 10.0
"""A claim on a file unknown here is charged to nobody, so each member gets a burst of them, and then one this often."""


class Writes:
    def __init__(self, shares: Shares, reads: Reads, standing: StandingOf) -> None:
        self.admit: Admit = lambda state, header, added_chunks, staged_chunks: None
        self.uploads = Uploads(shares)
        self._shares = shares
        self._store = shares.store
        self._now = shares.peers.host.now
        self._reads = reads
        self._standing = standing
        self._turns = Turns()
        self._catching_up = 0
        self._blind_until: dict[bytes, float] = {}

    async def propose(self, peer: Connection, request: Propose) -> Report:
        claim = Claim.expect(self._shares.peers.verified(request.claim))
        if peer.admission.role != Role.MEMBER:
            raise Refusal(Reason.NOT_ADMITTED, "only members claim")
        index = claim.index
        state = await self._store.load(index)
        if not (state.copies or state.doubts or state.claim):
            self._allow_blind_claim(peer.admission.key)
        granted = accept.may_grant(state, claim)
        # A claim gets one turn. Any reader can see the claim that is held, and could take turns with it for ever.
        if granted and state.claim != claim:
            granted = await self._turns.take(peer, claim, request.turn_ms / 1000)
        state = await self._store.load(index)
        granted = granted and accept.may_grant(state, claim)
        if granted:
            # The report still shows the claim before this one, which tells the writer whether its base is settled.
            self._shares.update(index, state, accept.with_grant(state, claim, self._standing(index, request.stamp)))
        else:
            self._turns.end(index, claim.session, claim.sequence)
        count = request.count if granted else 0
        return await self._reads.report(index, state, request.stamp, request.first, count, granted=granted)

    async def withdraw(self, peer: Connection, request: Withdraw) -> Done:
        self._turns.withdraw(peer, request.index, request.session)
        return Done()

    async def write(self, peer: Connection, request: Write) -> Message:
        return await self._store_version(peer, request, self._apply_write)

    async def commit(self, peer: Connection, request: Commit) -> Message:
        return await self._store_version(peer, request, self._apply_commit)

    async def part(self, peer: Connection, request: Part) -> Message:
        header = self._shares.header(request.header)
        state = await self._store.load(header.index)
        if refused := self._wrong_share(header, request.share, 0):
            return refused
        if len(request.records) > MAX_RUN_CHUNKS * RECORD_BYTES:
            raise Refusal(Reason.TOO_LARGE, f"a part has at most {MAX_RUN_CHUNKS} chunks")
        if state.find(header.id, request.share):
            return Done()  # Its commit needs no parts, and any reader could send these.
        sender = peer.admission.key
        upload = self.uploads.find(sender, header, request.share)
        # An upload that has begun goes on even if it is overtaken, because its next attempt reuses the parts.
        if not upload or upload.header.id != header.id:
            if header.version < state.high:
                return self._stale(state)
            self._shares.check_header(state, header)
        staging = self.uploads.open(sender, header, request.share)
        if request.records:
            self._admit_upload(sender, state, staging, len(request.records) // RECORD_BYTES)
            await staging.add(request.first, request.records, request.proof)
        else:
            staging.reuse(request.first, request.proof)
        return Done()

    async def announce(self, peer: Connection, request: Announce) -> Done:
        notice = Notice.expect(self._shares.peers.verified(request.notice))
        state = await self._store.load(notice.index)
        if state.copies or state.doubts:
            self._shares.update(notice.index, state, accept.with_notice(state, notice))
        if state.high < notice.saved:
            self._shares.on_behind(notice.index, False)
        return Done()

    def close(self) -> None:
        self.uploads.close()

    async def _store_version(
        self,
        peer: Connection,
        request: Write | Commit,
        apply: Callable[..., Awaitable[FileState]],
    ) -> Message:
        header, share = self._shares.header(request.header), request.share
        index = header.index
        try:
            state = await self._store.load(index)
            if refused := self._wrong_share(header, share, request.stamp):
                return refused
            if request.base and not state.find(request.base, share):
                state = await self._catch_up(state, header, share, request.base)
                peer.waited()
            base = state.find(request.base, share) if request.base else None
            if state.find(header.id, share) and (isinstance(request, Commit) or (request.base and not base)):
                pass
            elif header.version < state.high:
                return self._stale(state)
            elif request.base and not base:
                raise Refusal(Reason.UNKNOWN_BASE, "this server does not hold the base")
            else:
                self._shares.check_header(state, header)
                accept.check_room(state, header)
                state = await apply(peer, request, state, header, base)
            reply = Stored(self._standing(index, request.stamp), accept.acknowledges(state, header, share))
            if not reply.acknowledged and (rival := accept.highest(state)):
                reply.highest = rival.raw
            reply.contended = self._turns.is_contended(index, header.session)
            reply.watched = index in self._reads.watchers
        finally:
            if not (isinstance(request, Write) and request.more):
                self._turns.end(index, header.session, header.sequence)
        await self._store.durable(index)
        self._shares.prepare(header, share)
        return reply

    async def _apply_write(
        self, peer: Connection, request: Write, state: FileState, header: Header, base: Header | None
    ) -> FileState:
        """Everything is checked against the two signed roots, so no disk read stands before the acknowledgement."""
        runs, spans, added = [], [], 0
        written: dict[Node, bytes] = {}
        for first, records in request.runs:
            if added * RECORD_BYTES + len(records) > MAX_RUN_CHUNKS * RECORD_BYTES:
                raise Refusal(Reason.TOO_LARGE, f"a write has at most {MAX_RUN_CHUNKS} chunks")
            leaves, count = validate.leaves_of(records, request.share), len(records) // RECORD_BYTES
            runs.append(Run(first, records, leaves))
            spans.append((first, count))
            written |= tree.cover_hashes(first, leaves)
            added += count
        change = validate.Change(base.chunks if base else 0, header.chunks, spans, request.holes)
        change.check(header, change.check_kept(base, request.hashes), written)
        if state.find(header.id, request.share):
            # The same again. Its records are written afresh, in case the first ones have rotted.
            return self._shares.keep(state, header, request.share, header.id, runs) if runs else state
        self.admit(state, header, added, 0)
        return self._shares.keep(state, header, request.share, request.base, runs, (), change.holes, added)

    async def _apply_commit(
        self, peer: Connection, request: Commit, state: FileState, header: Header, base: Header | None
    ) -> FileState:
        sender = peer.admission.key
        staging = self.uploads.open(sender, header, request.share)
        self._admit_upload(sender, state, staging, 0)
        state = await staging.commit(base, request.holes)
        self.uploads.end(sender, header, request.share)
        return state

    async def _catch_up(self, state: FileState, header: Header, share: int, base: bytes) -> FileState:
        """Wait until this server has the base or the version itself, from an earlier write or from its peers."""
        deadline = self._now() + CATCH_UP_S
        while header.version > state.high and not state.find(base, share) and self._now() < deadline:
            self._shares.on_behind(header.index, True)
            if self._catching_up >= MAX_CATCHING_UP:
                break
            self._catching_up += 1
            try:
                await self._shares.changed(header.index, deadline - self._now() + 0.01)
            finally:
                self._catching_up -= 1
            state = await self._store.load(header.index)
        return state

    def _wrong_share(self, header: Header, share: int, stamp: int) -> Refused | None:
        standing = self._standing(header.index, stamp)
        if standing.slot == share:
            return None
        return Refused(Reason.WRONG_SHARE, "this server does not hold that share number", standing=standing)

    def _stale(self, state: FileState) -> Refused:
        rival = accept.highest(state)
        return Refused(Reason.STALE, "this server has held a newer version", rival.raw if rival else b"")

    def _admit_upload(self, sender: bytes, state: FileState, staging: Staging, more_chunks: int) -> None:
        """An upload that does not fit is dropped at once, or its parts would keep the disk full."""
        staged = self.uploads.staged_chunks(sender, owner_of(staging.header.deed).key)
        try:
            self.admit(state, staging.header, staging.staged_chunks + more_chunks, staged if more_chunks else 0)
        except Refusal:
            self.uploads.end(sender, staging.header, staging.share)
            raise

    def _allow_blind_claim(self, member: bytes) -> None:
        now = self._now()
        until = max(self._blind_until.get(member, now), now) + _BLIND_CLAIM_S
        if until > now + _BLIND_CLAIMS * _BLIND_CLAIM_S:
            raise Refusal(Reason.BUSY, "too many claims on files that this server does not have")
        self._blind_until[member] = until
