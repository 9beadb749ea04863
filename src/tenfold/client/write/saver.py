"""Saving one open file's edits, each exactly once.

This is single-register Paxos with the sequence number as the ballot. A session claims a number, builds on the
version that the grants show, and has saved when seven servers acknowledge. That also claims the next few numbers,
so a session that edits alone goes on in one round trip, and need not wait for one version before it sends the next.
"""

from pathlib import Path
from typing import NoReturn

from msgspec import Struct, field

from tenfold.client.read.finder import Finder
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.announcer import Announcer
from tenfold.client.write.author import Author
from tenfold.client.write.claims import Claims, Contended
from tenfold.client.write.draft import Draft
from tenfold.client.write.edits import SMALL_BYTES, Batch, EditQueue, Results, apply_all
from tenfold.client.write.lookahead import ask_for_edges, must_fetch
from tenfold.client.write.multipart import upload_of
from tenfold.client.write.spool import Spool
from tenfold.client.write.uplink import is_near, sending_order, unpace_one
from tenfold.client.write.upload import Delivery, Upload
from tenfold.errors import (
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.format.crypto import Signer
from tenfold.peers.gathering import FetchError, GoneError
from tenfold.peers.patience import Patience
from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.eras import least_sequence
from tenfold.protocol.wire.group_messages import Reopen
from tenfold.protocol.wire.messages import Write

_QUEUED_IN_OVERLOAD_S = 2.0
"""A backlog older than this would outlast the overload that caused it."""
_ABANDON_S = 0.5
_CONTENTION_TIMEOUTS = 30
"""Waiting for other sessions is not a fault, so it may go on for this many timeouts."""


class _Save(Struct, eq=False):
    """What one batch keeps across its attempts."""

    batch: Batch
    spool: Spool
    delivered: set[tuple[bytes, int]] = field(default_factory=set)
    delivery: Delivery | None = None
    losses: int = 0
    work_s: float = 0.0


class _Attempt(Struct, eq=False):
    """One try at saving a batch, under one number."""

    base: Snapshot | None
    sequence: int
    standing: bool
    """It goes under a standing claim. No server was asked for it, so the base may be out of date."""
    started_at: float
    near: bool
    leads: bool = False
    """Other batches may follow it before it is confirmed."""


class Saver(EditQueue):
    def __init__(self, finder: Finder, signer: Signer, announcer: Announcer, scratch: Path | None) -> None:
        super().__init__(finder)
        self._peers = finder.peers
        self._author = Author(self._peers, signer, finder.index)
        self._announcer = announcer
        self._scratch = scratch
        self._claims = Claims(finder, signer, self._author.session)
        self._strewn = 0
        """The highest number of an attempt that failed, but that some server may have stored."""
        self._unconfirmed = False
        """The last attempt got too few answers, perhaps because servers could not get its base."""

    def start_new_file(self) -> None:
        """Nobody else has a new key yet, so its first number needs no claim."""
        self._claims.standing = None, least_sequence(self._peers.groups.view(self._finder.index)) + 1

    def expect_write(self, offset: int, length: int) -> None:
        """Let the servers work on the fetch while this device sets the save up."""
        base = self._claims.standing[0] if self._claims.standing else None
        if base and self._is_free(may_follow=True) and (self._line or not self._claims.expects_rival()):
            ask_for_edges(base, offset, length)

    async def abandon_new_file(self) -> None:
        """Free what a failed creation left on servers. Nobody has its key, so nobody could delete it later.

        For the same reason nobody can be misled when the deletion is announced as saved without seven holding it.
        """
        if not self._strewn:
            return
        header = self._author.sign_deletion(self._strewn + 1)
        delivery = Delivery(self._peers, header)
        for share, key in enumerate(delivery.holders.servers):
            delivery.send(key, Write(delivery.holders.stamp, header.raw, None, share, [], [], b""))
        self._announcer.saved(self._author.signer, header)
        await delivery.signal.until(lambda: not delivery.expects_more(), _ABANDON_S)

    async def _save_batch(self, batch: Batch) -> None:
        self._claims.begin()
        save = _Save(batch, Spool(self._peers.host, self._finder.read_key, self._scratch))
        try:
            results, stat = await self._save(save)
        except Exception as error:
            self._fail(batch, error)
        else:
            for edit, (result, failure) in zip(batch.edits, results, strict=True):
                edit.settle(failure or (result, stat))
        finally:
            if self._line[0] is batch:
                self._claims.end()
            self._announcer.finish(save.delivery, save.spool)

    async def _save(self, save: _Save) -> tuple[Results, Stat]:
        peers, batch = self._peers, save.batch
        peers.retries.check_rested()
        patience = Patience(peers.host, peers.timeout_s)
        give_up_at = peers.host.now() + _CONTENTION_TIMEOUTS * peers.timeout_s
        while True:
            try:
                return await self._attempt(save, patience)
            except Contended:
                save.losses += 1
                if peers.host.now() > give_up_at + 4 * save.work_s:
                    raise UnavailableError("other devices kept the file busy for too long") from None
                if save.losses > 8:
                    await patience.pause()
                await self._until_first(batch)
                patience.renew()
            except NotFoundError:
                raise
            except OverloadedError as error:
                self._refuse_queued(error, _QUEUED_IN_OVERLOAD_S)
                if patience.spent():
                    raise
                # An edit that may have taken effect is worth finding out about.
                await (peers.retries.wait() if batch.exposed else peers.retries.wait_or_raise())
            except UnavailableError:
                if patience.spent():
                    raise
                if batch.edits[0].creates:
                    self._reopen()
                if not await peers.groups.refresh(self._finder.index):
                    await patience.pause()
            await self._until_first(batch)
            if batch.outage:
                raise batch.outage
            batch.stranded = False

    def _reopen(self) -> None:
        index = self._finder.index
        for key in self._peers.groups.holders(index).servers:
            self._peers.link(key).send(Reopen(index), lambda reply: None)

    async def _attempt(self, save: _Save, patience: Patience) -> tuple[Results, Stat]:
        """Get a base and a number, apply the edits, and deliver the version."""
        attempt = await self._begin(save)
        base, draft = attempt.base, Draft(attempt.base, save.spool)
        try:
            results = save.batch.earlier_results(base, self._author.session) or await apply_all(save.batch.edits, draft)
            if all(failure for _, failure in results) and self._may_end_unsaved(save.batch, attempt):
                return results, draft.base
            if base and self._unconfirmed and draft.kept_chunks:
                await self._finder.check_readable(base)
                patience.excuse(self._peers.host.now() - attempt.started_at)
            upload = upload_of(self._peers, draft, self._finder.read_key, save.delivered)
            await upload.seal()
        except FetchError as error:
            if base:
                self._finder.note_failure(base)
            if attempt.standing and isinstance(error, GoneError):
                raise Contended from None
            raise
        return results, await self._deliver(save, attempt, upload, results, patience)

    async def _begin(self, save: _Save) -> _Attempt:
        batch = save.batch
        if standing := self._claims.take_standing():
            base, sequence = standing
            attempt = _Attempt(base, sequence, True, self._peers.host.now(), is_near(self._finder.links()))
            for edit in batch.edits:
                if base and edit.ahead:
                    await self._lookahead.hand_over(edit.ahead, base)
            # A claim brings chunks in the same round trip as a fetch, and from the right version.
            if not (self._prefers_claim(batch) and any(must_fetch(base, edit.hint) for edit in batch.edits)):
                return attempt
        elif self._line[0] is not batch:
            raise Contended
        base, sequence = await self._claims.claim(batch.edits[0], save.losses, save.work_s)
        near = is_near(self._finder.links())
        if base and not near:
            self._look_ahead_from(base)
        return _Attempt(base, sequence, False, self._peers.host.now(), near)

    def _prefers_claim(self, batch: Batch) -> bool:
        return self._line[0] is batch and self._claims.expects_rival()

    def _may_end_unsaved(self, batch: Batch, attempt: _Attempt) -> bool:
        """Every edit has failed. Whether that can be reported without saving a version."""
        base = attempt.base
        if attempt.standing and base:
            raise Contended  # The failure may only be due to a base that is out of date.
        if batch.exposed:
            return False  # It is certain not to take effect only once a version without it is saved above it.
        if base and base.header.deleted and base.header.version > self._finder.floor:
            return False  # A deletion gets no next save, so this is the only chance to have it known as saved.
        if base and base.header.version == self._finder.floor:
            # The unused claim keeps watchers from seeing for themselves that the base is settled.
            self._announcer.saved(self._author.signer, base.header)
        return True

    async def _deliver(
        self, save: _Save, attempt: _Attempt, upload: Upload, results: Results, patience: Patience
    ) -> Stat:
        batch, first, draft, sequence = save.batch, save.batch.edits[0], upload.draft, attempt.sequence
        sealed_at = self._peers.host.now()
        async with self._peers.sending:
            floor = self._finder.floor
            if batch.stranded or floor.sequence >= sequence:
                raise Contended
            patience.excuse(self._peers.host.now() - sealed_at)
            header = self._author.sign(draft, sequence, upload.root, floor, anew=first.anew)
            self._announcer.stop(save.delivery)
            delivery = save.delivery = Delivery(self._peers, header)
            self._note_attempt(batch, attempt.base, header, results)
            self._claims.numbers.used(sequence)
            more = not draft.slots and self._claims.keeps_turn(first.queued_at)
            order = range(TOTAL_SHARES) if attempt.near else sending_order(self._finder.links())
            upload.send(delivery, order, first.progress, more=more)
            successor = upload.successor(header)
            self._lookahead.note_sent(successor)
            if attempt.standing and attempt.base and not attempt.near and self._may_lead(batch):
                attempt.leads = True
                self._claims.standing = successor, sequence + 1
                self._lead(batch, successor)
            saved = await self._is_saved(batch, delivery)
        if not saved:
            self._claims.unconfirmed.append(header.id)
            self._raise_failure(save, attempt, delivery, patience)
        self._claims.saved(kept_turn=more, contended=delivery.contended)
        self._note_saved(attempt, delivery, successor)
        return successor.stat

    def _note_saved(self, attempt: _Attempt, delivery: Delivery, saved: Snapshot) -> None:
        header = saved.header
        self._unconfirmed = False
        self._finder.note_saved(header.version)
        self._finder.latest, self._finder.latest_at_us = saved, self._peers.host.wall_us()
        saved.fetcher.take_acknowledgers([(key, standing.slot) for key, standing in delivery.counted.items()])
        if not attempt.leads:
            self._claims.standing = saved, attempt.sequence + 1
        if not attempt.near:
            unpace_one(self._finder.links())
        self._announcer.saved(self._author.signer, header)

    def _may_lead(self, batch: Batch) -> bool:
        small = all(edit.may_follow for edit in batch.edits) and sum(edit.size for edit in batch.edits) <= SMALL_BYTES
        return small and self._line[-1] is batch and not self._claims.contended

    async def _is_saved(self, batch: Batch, delivery: Delivery) -> bool:
        """Versions are confirmed in order. Unless this one is, the session has no standing claim."""
        saved = False
        try:
            await self._until_first(batch, unless_stranded=True)
            saved = (
                not batch.stranded and await delivery.outcome() and delivery.header.sequence >= delivery.least_sequence
            )
        finally:
            if not (saved or batch.stranded):
                self._claims.standing = None
                self._strand_followers(batch)
        if batch.stranded:
            raise Contended
        return saved

    def _raise_failure(self, save: _Save, attempt: _Attempt, delivery: Delivery, patience: Patience) -> NoReturn:
        sequence = attempt.sequence
        if attempt.standing and not attempt.base and not delivery.highest:
            # The key is still new, and servers ration claims on unknown files.
            self._claims.standing = None, max(sequence, delivery.least_sequence) + 1
        if delivery.may_be_stored:
            self._strewn = sequence
        if delivery.may_be_stored < NEEDED_SHARES:
            for batch in self._line:  # Without it, a server cannot store the versions that follow it either.
                batch.exposed = [number for number in batch.exposed if number < sequence]
        if refusal := delivery.lasting_refusal():
            raise refusal
        if delivery.highest:
            self._claims.note(delivery.highest)
            save.work_s = self._peers.host.now() - attempt.started_at
            raise Contended
        if len(save.batch.exposed) == 1 and delivery.progressed_at > delivery.started_at:
            patience.renew()  # Time spent on a first, long upload was not spent on an outage.
        self._unconfirmed = True
        raise UnavailableError(f"only {len(delivery.counted)} of the {WRITE_QUORUM} servers needed confirmed it")
