"""Putting other devices' offers into this one's version. `protocol/file/offers.py` has the rules."""

import asyncio
from collections.abc import Container
from contextlib import suppress
from functools import partial

from msgspec import Struct

from tenfold.base.waiting import together
from tenfold.client.write.crowd import Crowd
from tenfold.client.write.draft import Draft
from tenfold.client.write.edits import Declined, Edit, Results, RowEdit, apply_all
from tenfold.client.write.once import AlreadyApplied, Landed, only_once
from tenfold.errors import BadInputError, ConflictError, RefusedError
from tenfold.format.authors import MAX_NAME_BYTES, NONCE_BYTES, appenders_section
from tenfold.format.sections import Tag, has_room
from tenfold.format.statements import Header
from tenfold.net.link import Link
from tenfold.peers import timing
from tenfold.protocol.file import offers
from tenfold.protocol.file.offers import Offer
from tenfold.protocol.membership.credits import Credited, check_credit
from tenfold.protocol.wire.mailbox_messages import MAX_COLLECTED, Collect, Collected, Confirm

COLLECTING_S = 0.4
"""About the most that collecting adds to a turn."""
_RESERVED = bytes(300)
"""For the sections that are added in signing."""
_PARTS_OF_ROWS = 3
"""A version's worth of new names then comes in replies that are short enough for datagrams."""
_REMINDER_S = 0.5
_YOUNG_US = 5_000_000
_MOST_YOUNG = 192
"""Offers leave the rest of the 256 editors alone, so that the file remembers an attempt for as long as turns would."""


class Combined(Struct):
    """What a version's editors must say of the offers in it."""

    marks: dict[bytes, int] = {}
    replaced: set[bytes] = set()


async def _append(data: bytes, draft: Draft) -> Landed:
    await draft.write(end := draft.size, data)
    return Landed(end)


async def _change_rows(rows: RowEdit, offer: Offer, draft: Draft) -> int:
    """All of its changes or none. Returns the place to list it under."""
    with suppress(Declined):
        async with draft.apart() as part:
            if not await rows.apply(offer.rows, part):
                raise Declined
        return 0
    return offers.DECLINED


async def _apply(offer: Offer, draft: Draft) -> bool:
    """All of its lines or none. If none, its device finds the reason for itself."""
    with suppress(AlreadyApplied, BadInputError, ConflictError, RefusedError):
        async with draft.apart() as part:
            for line in offer.lines:
                append = partial(_append, line.data)
                await (append if line.once is None else only_once(line.once, append, None))(part)
        return True
    return False


class Combiner:
    def __init__(self, crowd: Crowd, mailbox: Link, own: Container[bytes]) -> None:
        self._crowd, self._mailbox, self._own = crowd, mailbox, own
        self._peers = crowd.finder.peers
        self._reminder: asyncio.TimerHandle | None = None

    def remind(self) -> None:
        """Tells the mailbox, until `finish`, that it is at work. New names can need many pages fetched and sent."""

        def remind() -> None:
            self._mailbox.send(Confirm(self._crowd.writer, is_pending=True), lambda reply: None)
            self.remind()

        self._reminder = asyncio.get_running_loop().call_later(_REMINDER_S, remind)

    async def apply_all(self, edits: list[Edit], draft: Draft) -> tuple[Results, Combined | None]:
        """Appends go first, so that this device's result holds no later edit. Offers never make its own edits fail."""
        if rows := edits[0].rows:
            results = await apply_all(edits, draft)
            if not draft.snapshot or any(failure for _, failure in results.each):
                return results, None
            combined = await self._add_offers(draft, draft.snapshot.header, rows)
            return results, combined if combined.marks else None
        if draft.snapshot and (combined := await self._add_offers(draft, draft.snapshot.header, None)).marks:
            results = await apply_all(edits, draft)
            if not any(failure for _, failure in results.each) and has_room(draft.sections, _RESERVED):
                return results, combined
            draft.reset()
        return await apply_all(edits, draft), None

    def finish(self, saved: Header | None) -> None:
        """`saved` is a version whose notice seven holders have stored."""
        if self._reminder:
            self._reminder.cancel()
        confirm = Confirm(self._crowd.writer)
        if saved:
            confirm.header, confirm.receipt = saved.raw, offers.receipt_for(self._crowd.signer.seed, saved)
        self._mailbox.send(confirm, lambda reply: None)

    async def _collect(self, base: Header, parts: int) -> list[bytes]:
        async def ask(part: int) -> list[bytes]:
            request = Collect(self._crowd.writer, base.raw, int(1000 * quiet_s), part, parts)
            reply = await self._mailbox.ask(request, COLLECTING_S + 2 * quiet_s, patient=True)
            return reply.offers if isinstance(reply, Collected) else []

        quiet_s = 1.5 * self._mailbox.round_trip_s + timing.MOMENT_S
        return [offer for offered in await together(map(ask, range(parts)), parts) for offer in offered]

    async def _add_offers(self, draft: Draft, base: Header, rows: RowEdit | None) -> Combined:
        combined, members, host = Combined(), dict[Credited, None](), self._peers.host
        since = offers.least_mark(base, host.wall_us()) - _YOUNG_US
        sealed = await self._collect(base, _PARTS_OF_ROWS if rows else 1)
        collected = list(offers.usable(sealed, self._crowd.signer.seed, base, self._own))
        collected = [offer for offer in collected if bool(offer.rows) == bool(rows)]
        if rows:
            await rows.fetch_for((change for offer in collected for change in offer.rows), draft)
        combined.replaced = {tag for offer in collected for tag in offer.replaced}
        young = sum(mark > since for tag, mark in base.editors.items() if tag not in combined.replaced)
        most, names_bytes = min(_MOST_YOUNG - young, MAX_COLLECTED // 2), 0
        for offer in collected:
            roster, place = self._peers.groups.roster, 0 if rows else draft.size - base.size
            is_full = len(combined.marks) >= most or place >= offers.PLACES
            if is_full or not has_room(draft.sections, _RESERVED + bytes(names_bytes + 2 * MAX_NAME_BYTES)):
                break
            signer = check_credit(offer.credit, offer.digest(base), draft.spool.key, roster)
            if not (signer and signer.member.key not in roster.revoked and (rows or await _apply(offer, draft))):
                continue
            place = await _change_rows(rows, offer, draft) if rows else place
            combined.marks[offer.tag_at(place)] = offer.mark
            if not (rows and place == offers.DECLINED):
                names_bytes += 0 if signer in members else len(str(signer).encode()) + 1
                members[signer] = None
        if members:
            draft.sections[Tag.APPENDERS] = appenders_section(
                map(str, members), draft.spool.key, host.random.randbytes(NONCE_BYTES)
            )
        return combined
