"""Saving one open file's edits, each exactly once.

This is single-register Paxos with the sequence number as the ballot. A session claims a number, builds on the
version that the grants show, and has saved when seven servers acknowledge. That also claims the next few numbers,
so a session that edits alone goes on in one round trip, and need not wait for one version before it sends the next.
"""

from pathlib import Path

from msgspec import Struct, field

from tenfold.client.announcer import Announcer
from tenfold.client.author import Author
from tenfold.client.claims import Claims, Contended
from tenfold.client.draft import Draft
from tenfold.client.edits import SMALL_BYTES, Batch, EditQueue, Results, apply_all
from tenfold.client.finder import Finder
from tenfold.client.gathering import FetchError, GoneError
from tenfold.client.lookahead import ask_for_edges
from tenfold.client.multipart import upload_of
from tenfold.client.snapshot import Snapshot, Stat
from tenfold.client.spool import Spool
from tenfold.client.upload import Delivery
from tenfold.client.waiting import Patience
from tenfold.errors import (
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    TenfoldError,
    UnavailableError,
)
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.crypto import Signer
from tenfold.protocol.editors import STANDING_US, last_by
from tenfold.protocol.eras import ERA_SEQUENCES
from tenfold.protocol.group_messages import Reopen
from tenfold.protocol.messages import Write
from tenfold.protocol.reading import WRITE_QUORUM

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


class Saver(EditQueue):
    def __init__(self, finder: Finder, signer: Signer, announcer: Announcer, scratch: Path | None) -> None:
        super().__init__(finder)
        self._peers = finder.peers
        self._author = Author(self._peers, signer, finder.index)
        self._announcer = announcer
        self._scratch = scratch
        self._claims = Claims(finder, signer, self._author.session)
        self._claimed: tuple[Snapshot | None, int] | None = None
        """A base, and the number above it that an earlier save claimed."""
        self._strewn = 0
        """The highest number of an attempt that failed, but that some server may have stored."""
        self._unconfirmed = False
        """The last attempt got too few answers, perhaps because servers could not get its base."""

    def start_new_file(self) -> None:
        """Nobody else has a new key yet, so its first number needs no claim."""
        self._claimed = None, self._peers.groups.view(self._finder.index).era * ERA_SEQUENCES + 1

    def expect_write(self, offset: int, length: int) -> None:
        """Let the servers work on the fetch while this device sets the save up."""
        if self._claimed and (base := self._claimed[0]) and self._is_free(may_follow=True):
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
        self._announcer.saved(self._author.signer, header, soon=True)
        await delivery.signal.until(lambda: not delivery.expects_more(), _ABANDON_S)

    async def _save_batch(self, batch: Batch) -> None:
        if not self._claims.begin():
            self._claimed = None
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

    def _fail(self, batch: Batch, error: Exception) -> None:
        outage = isinstance(error, UnavailableError)
        if isinstance(error, OSError):
            error = TenfoldError(f"cannot use this device's disk: {error.strerror or error}")
        failure = error
        if batch.exposed and not isinstance(error, OutcomeUnknownError):
            failure = OutcomeUnknownError(f"the edit was sent but not confirmed, and may yet take effect: {error}")
            failure.__cause__ = error
        for edit in batch.edits:
            edit.settle(failure)
        if outage:
            self._refuse_queued(error, self._peers.timeout_s)
            for follower in self._followers(batch):
                follower.outage = error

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
        batch, first = save.batch, save.batch.edits[0]
        claimed = self._take_claimed()
        if not claimed and self._line[0] is not batch:
            raise Contended
        base, sequence = claimed or await self._claims.claim(first, save.losses, save.work_s)
        started_at = self._peers.host.now()
        if claimed and base:
            for edit in batch.edits:
                if edit.ahead:
                    await self._lookahead.hand_over(edit.ahead, base)
        draft = Draft(base, save.spool)
        try:
            if base and self._unconfirmed:
                await self._finder.check_readable(base)
                patience.excuse(self._peers.host.now() - started_at)
            results = self._earlier_results(batch, base) or await apply_all(batch.edits, draft)
            if all(failure for _, failure in results):
                if claimed and base:
                    raise Contended  # The failure may only be due to a base that is out of date.
                # An exposed attempt is certain not to take effect only once a version without it is saved above it.
                # A deletion gets no next save, so this is the only chance to have it known as saved.
                if not (batch.exposed or (base and base.header.deleted and base.header.version > self._finder.floor)):
                    if base and base.header.version == self._finder.floor:
                        # The unused claim keeps watchers from seeing for themselves that the base is settled.
                        self._announcer.saved(self._author.signer, base.header, soon=True)
                    return results, draft.base
            upload = upload_of(self._peers, draft, self._finder.read_key, save.delivered)
            await upload.seal()
        except FetchError as error:
            if base:
                self._finder.note_failure(base)
            if claimed and isinstance(error, GoneError):
                raise Contended from None
            raise
        sealed_at = self._peers.host.now()
        async with self._peers.sending:
            floor = self._finder.floor
            if batch.stranded or floor.sequence >= sequence:
                raise Contended
            patience.excuse(self._peers.host.now() - sealed_at)
            header = self._author.sign(draft, sequence, upload.root, floor, anew=first.anew)
            self._announcer.stop(save.delivery)
            delivery = save.delivery = Delivery(self._peers, header)
            self._note_attempt(batch, base, sequence, results)
            more = not draft.slots and self._claims.keeps_turn(first.queued_at)
            upload.send(delivery, first.progress, more=more)
            successor = upload.successor(header)
            self._lookahead.note_sent(successor)
            leads = bool(claimed and base) and self._may_lead(batch, delivery)
            if leads:
                self._claimed = successor, sequence + 1
                self._lead(batch, successor)
            saved = await self._is_saved(batch, delivery)
        if not saved:
            if claimed and not base and not delivery.highest:
                # The key is still new, and servers ration claims on unknown files.
                self._claimed = None, max(sequence, delivery.least_sequence) + 1
            self._explain_failure(save, delivery, patience, started_at)
        self._unconfirmed = False
        self._claims.saved(kept_turn=more, contended=delivery.contended)
        self._finder.note_saved(header.version)
        self._finder.latest, self._finder.latest_at_us = successor, self._peers.host.wall_us()
        successor.fetcher.take_acknowledgers([(key, standing.slot) for key, standing in delivery.counted.items()])
        if not leads:
            self._claimed = successor, sequence + 1
        frees_space = bool(delivery.tasks) or bool(base and header.chunks < base.header.chunks)
        self._announcer.saved(self._author.signer, header, soon=frees_space or delivery.watched)
        return results, successor.stat

    def _note_attempt(self, batch: Batch, base: Snapshot | None, sequence: int, results: Results) -> None:
        """The new version contains this batch, and every other in the line that its base does."""
        if base and len(self._line) > 1:
            last = last_by(base.header, self._author.session)
            for other in self._line:
                if last in other.attempts:
                    other.attempts[sequence] = other.attempts[last]
        batch.attempts[sequence] = results
        batch.exposed.append(sequence)
        self._claims.note(sequence)

    def _may_lead(self, batch: Batch, delivery: Delivery) -> bool:
        """With seven holders near, the time goes on work and not on waiting, and edits had better share a version."""
        if [self._peers.link(key).far for key in delivery.holders.servers].count(False) >= WRITE_QUORUM:
            return False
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
                self._claimed = None
                self._strand_followers(batch)
        if batch.stranded:
            raise Contended
        return saved

    def _explain_failure(self, save: _Save, delivery: Delivery, patience: Patience, started_at: float) -> None:
        sequence = delivery.header.sequence
        if delivery.may_be_stored:
            self._strewn = sequence
        if delivery.may_be_stored < NEEDED_SHARES:
            for batch in self._line:  # Without it, a server cannot store the versions that follow it either.
                batch.exposed = [number for number in batch.exposed if number < sequence]
        if refusal := delivery.lasting_refusal():
            raise refusal
        if delivery.highest:
            self._claims.note(delivery.highest)
            save.work_s = self._peers.host.now() - started_at
            raise Contended
        if len(save.batch.exposed) == 1 and delivery.progressed_at > delivery.started_at:
            patience.renew()  # Time spent on a first, long upload was not spent on an outage.
        self._unconfirmed = True
        raise UnavailableError(f"only {len(delivery.counted)} of the {WRITE_QUORUM} servers needed confirmed it")

    def _take_claimed(self) -> tuple[Snapshot | None, int] | None:
        """The standing claim, once, unless a write under it is already known to be futile."""
        claimed, self._claimed = self._claimed, None
        latest = self._finder.latest
        if not claimed or (latest and not (claimed[0] and claimed[0].header.version >= latest.header.version)):
            return None
        if claimed[0] and abs(self._peers.host.wall_us() - self._finder.latest_at_us) > STANDING_US:
            return None
        links = map(self._peers.link, self._peers.groups.holders(self._finder.index).servers)
        return claimed if [link.down for link in links].count(False) >= WRITE_QUORUM else None

    def _earlier_results(self, batch: Batch, base: Snapshot | None) -> Results | None:
        """What the edits returned, if the base already contains them."""
        if not (base and batch.attempts):
            return None
        last = last_by(base.header, self._author.session)
        if not last and batch.exposed and base.header.forgotten >= batch.exposed[0]:
            raise OutcomeUnknownError("the edit was sent, but too many others have followed to tell if it took effect")
        return batch.attempts.get(last)
