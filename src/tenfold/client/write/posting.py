"""One batch of small appends or of new names, which another device may save. `protocol/file/offers.py` has the rules.

claim ── turned away ──► post an offer ── a receipt for a version that lists it ──► saved
  ▲                       │  │  ▲   │
  └─── nothing happens ───┘  │  └───┘ a version without it
                             └── made the combiner, or let down twice, or anything unusual ──► its own turn
"""

import re
from contextlib import suppress

from msgspec import msgpack
from msgspec.structs import replace

from tenfold.client.read.snapshot import Stat
from tenfold.client.write.claims import Proposal
from tenfold.client.write.combiner import Combiner
from tenfold.client.write.crowd import Crowd
from tenfold.client.write.draft import Draft
from tenfold.client.write.edits import Declined, Results, apply_all
from tenfold.client.write.line import Batch
from tenfold.client.write.once import Landed
from tenfold.client.write.spool import Spool
from tenfold.errors import OutcomeUnknownError
from tenfold.format.refusal import Reason, Refusal
from tenfold.format.sections import Tag
from tenfold.format.statements import SESSION_BYTES, Header
from tenfold.net.link import Link
from tenfold.peers.gathering import FetchError
from tenfold.peers.survey import Survey
from tenfold.protocol.file import offers
from tenfold.protocol.file.offers import Appended, Offer, RowChange
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM
from tenfold.protocol.file.saving import Session
from tenfold.protocol.membership.credits import credit_by
from tenfold.protocol.wire.mailbox_messages import HELD_S, Post, Posted
from tenfold.protocol.wire.messages import Refused

_MOST_MISSES = 12
_MOST_MISSES_OF_ROWS = 48
"""Most that add names are new to the directory, so a large crowd has to wait for places among its editors."""
_MOST_WAITS = 4
"""So often it takes a mailbox's word that a combiner is still at work."""
_MOST_LETDOWNS = 2
_SURROGATE = re.compile("[\ud800-\udfff]")
"""Python makes these of bytes that are not UTF-8. An offer cannot carry them."""


class _OwnTurn(Exception):
    """Only a claim can take the batch further."""


class Posting:
    def __init__(self, crowd: Crowd, batch: Batch, session: Session, lines: list[Appended]) -> None:
        self.may_post = True
        self.combiner: Combiner | None = None
        self._crowd, self._batch, self._session, self._lines = crowd, batch, session, lines
        self._finder, self._host = crowd.finder, crowd.finder.peers.host
        self._offers: dict[Header, Offer] = {}
        """By base."""
        self._guessed: dict[Header, list[object]] = {}
        """By base, what the edits of a directory give if that offer is applied."""
        self._count = len(batch.edits)
        self._misses = self._letdowns = 0
        self._waited_at: tuple[Link, Header] | None = None
        """The mailbox at which nothing happened, and the base then."""

    @classmethod
    def of(cls, crowd: Crowd, batch: Batch, session: Session) -> "Posting | None":
        if all(edit.rows for edit in batch.edits):
            return None if batch.was_refused else cls(crowd, batch, session, [])
        lines = [edit.appended for edit in batch.edits if edit.appended]
        if not (len(batch.edits) == len(lines) <= offers.MAX_OFFERED_LINES) or batch.was_refused:
            return None
        if any(_SURROGATE.search(line.once or "") for line in lines):
            return None
        is_small = sum(len(line.data) + 4 * len(line.once or "") for line in lines) <= offers.MAX_OFFERED_BYTES
        return cls(crowd, batch, session, lines) if is_small else None

    def is_turned_away(self, claim: Proposal, *, has_rival: bool) -> bool:
        """Whether a claim has failed because holders have a queue. Liars alone cannot send a device to a mailbox."""
        self._close_offers(claim)
        replies = (reply for reply in claim.replies.values() if isinstance(reply, Refused))
        newest = [self._header(reply.highest) for reply in replies if reply.reason == Reason.CROWDED]
        if not (self.may_post and newest) or (has_rival and len(newest) <= LIARS):
            return False
        if claim.suspects_outage and len(claim.replies) < WRITE_QUORUM:  # No combiner could save it either.
            return False
        base = max(filter(None, newest), key=lambda header: header.version, default=None)
        if len(newest) <= LIARS or not base:
            self.may_post = False
            return True
        waited, self._waited_at = self._waited_at, None
        if waited and waited[1].version < base.version:  # Or else one long turn is holding everybody up.
            self._let_down(waited[0])
        self._crowd.note_turned_away(base)
        return True

    async def post(self, spool: Spool) -> tuple[Results, Header] | None:
        """If there is a crowd. What the edits gave, and a saved version that has them, or None if it has to claim."""
        base = self._crowd.take_base()
        try:
            while base and self.may_post:
                if not (mailbox := self._crowd.mailbox()):
                    raise _OwnTurn
                letdowns = self._letdowns
                results, base = await self._post_at(mailbox, base, spool)
                if results:
                    return results, base
                if self._letdowns == letdowns:
                    break
        except (_OwnTurn, OutcomeUnknownError, FetchError):  # A mailbox's header may not even be in the file's line.
            self.may_post = False
        return None

    def recognize(self, header: Header) -> None:
        """Add the offers that a version lists to the batch's attempts."""
        editors = header.editors if self._offers else {}
        for base, offer in self._offers.items():
            place = offer.place_in(editors)
            if place is not None and (tag := offer.tag_at(place)) not in self._batch.attempts.results:
                self._batch.attempts.results[tag] = self._results(header, base, place)
                self._session.note_tag(tag)

    def end(self, saved: Header | None, began_at: float) -> None:
        if self.combiner:
            self.combiner.finish(saved)
        if self._offers:
            self._crowd.offered_on = max(self._crowd.offered_on, *(base.version for base in self._offers))
        if saved:
            self._crowd.note_saved(saved, began_at)

    async def _post_at(self, mailbox: Link, base: Header, spool: Spool) -> tuple[Results | None, Header]:
        seed, is_listed = self._crowd.signer.seed, bool(self._look_in(base, is_saved=False))
        waits = 0
        for _ in range(_MOST_MISSES if self._lines else _MOST_MISSES_OF_ROWS):
            sealed = b"" if is_listed else (await self._offer_on(base, spool)).sealed(seed, base)
            post = Post(self._crowd.writer, base.version, sealed, self._misses)
            reply = await mailbox.ask(post, HELD_S + 2 * mailbox.overdue_s(), patient=True)
            if not isinstance(reply, Posted):
                break
            if reply.combines:
                self.combiner = Combiner(self._crowd, mailbox, {offer.tag for offer in self._offers.values()})
                if not self._lines:
                    self.combiner.remind()
                raise _OwnTurn
            if reply.is_pending and not self._lines and (waits := waits + 1) <= _MOST_WAITS:
                continue
            if not reply.header:
                self._waited_at = mailbox, base
                return None, base
            if not (header := self._header(reply.header)):
                break
            if header.saved == base.version:  # That closes older offers, which the next header may have forgotten.
                self._look_in(base, is_saved=True)
            base, has_receipt = header, reply.receipt == offers.receipt_for(seed, header)
            results = self._look_in(base, is_saved=has_receipt)
            if results and has_receipt:
                return results, base
            is_listed, self._misses = bool(results), self._misses + 1
        self._let_down(mailbox)
        return None, base

    def _close_offers(self, claim: Survey) -> None:
        """A claim may wait in a long queue. By the end of that, the file could have forgotten too much to do this."""
        known = (header for answer in claim.answers.values() for header in answer.known.values())
        if self._offers and (newest := max(known, key=lambda header: header.version, default=None)):
            with suppress(OutcomeUnknownError):
                self._look_in(newest, is_saved=False)

    def _look_in(self, header: Header, *, is_saved: bool) -> Results | None:
        self.recognize(header)
        return self._batch.attempts.results_in(header, header.version if is_saved else header.saved)

    async def _offer_on(self, base: Header, spool: Spool) -> Offer:
        """The base lacks all of the batch's earlier attempts."""
        if base in self._offers:
            return self._offers[base]
        finder, random, identity = self._finder, self._host.random, self._finder.peers.identity
        is_as_begun = self._batch.is_wanted and len(self._batch.edits) == self._count  # See `Line.top_up`.
        if base.version <= self._crowd.offered_on or base.section(Tag.HEIR) or not is_as_begun:
            raise _OwnTurn
        draft = Draft(finder.presume(base), spool)
        rows = () if self._lines else await self._guess_rows(base, draft)
        if self._lines and any(failure for _, failure in (await apply_all(self._batch.edits, draft)).each):
            raise _OwnTurn
        marks = offers.least_mark(base, self._host.wall_us()), *(offer.mark for offer in self._offers.values())
        tag, mark = random.randbytes(SESSION_BYTES), max(marks) + random.randrange(offers.MARKS)
        offer = Offer(tag, mark, tuple(self._session.tags), tuple(self._lines), rows=rows)
        credit = credit_by(identity, finder.peers.groups.roster, finder.read_key, offer.digest(base))
        self._batch.attempts.open.append((base.sequence, mark))
        return self._offers.setdefault(base, replace(offer, credit=credit))

    async def _guess_rows(self, base: Header, draft: Draft) -> tuple[RowChange, ...]:
        guesses = [guess for edit in self._batch.edits if edit.rows and (guess := await edit.rows.guess(draft))]
        rows = tuple(change for changes, _ in guesses for change in changes)
        if not rows or len(guesses) < self._count or len(msgpack.encode(rows)) > offers.MAX_OFFERED_BYTES:
            raise _OwnTurn
        self._guessed[base] = [result for _, result in guesses]
        return rows

    def _results(self, header: Header, base: Header, place: int) -> Results:
        """Others' appends follow in that version. So the result's sorts before it, and matches no `if_version`."""
        if not self._lines:
            return Results([(None, Declined()) if place else (result, None) for result in self._guessed[base]])
        results, offset = Results(), base.size + place
        for line in self._lines:
            results.each.append((Landed(offset), None))
            offset += len(line.data)
        version = (offset.to_bytes(20) + header.id[:12]).hex()
        results.stat = Stat(offset, header.sequence, version, 1000 * header.modified_us)
        return results

    def _header(self, raw: bytes) -> Header | None:
        with suppress(Refusal):
            return Header.expect(self._finder.peers.verified(raw, self._finder.index))
        return None

    def _let_down(self, mailbox: Link) -> None:
        self._crowd.shun(mailbox)
        self._letdowns += 1
        self.may_post = self._letdowns < _MOST_LETDOWNS
