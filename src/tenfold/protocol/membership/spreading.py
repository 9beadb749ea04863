"""What two machines tell each other, so that the one with the older roster gets only what has changed.

The asker names the editions that it has, and says how much it will take. The answer has the patches from those
editions, or else says how large they are. So an asker can try other servers before it fetches much, and can give a
large transfer its time. An offer is such an answer that nobody asked for. `model/rosters.py` tries these rules:

1. What patches make of a roster counts only if it would have counted whole: signed, newer, and of the same line.
2. A list of quotas counts only if the roster here has its hash.
3. A roster never waits for its list, so withholding a list holds up no revocation.
4. Until the list comes, the one before it stays in force, and the server asks everyone whose roster is as new.
"""

from contextlib import suppress

from tenfold.format.refusal import Refusal
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.editions import rebuilt
from tenfold.protocol.wire.group_messages import Changes, News
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES

FEW_BYTES = 16 << 10
"""So much is taken from any server at once."""
MOST_BYTES = MAX_FRAME_BYTES * 7 // 8
"""The rest of a message is for changes of address."""


def wants(book: AddressBook, serial: int) -> bool:
    """Whether a machine with that roster may have a roster or a list that this book lacks."""
    return serial > book.roster.serial or (serial == book.roster.serial and book.lacks_quotas)


def question(book: AddressBook, room_bytes: int = FEW_BYTES) -> News:
    return News(book.roster.serial, digests=book.digests, changes=Changes(*_names(book), room_bytes))


def answer(book: AddressBook, theirs: News, room_bytes: int = MOST_BYTES) -> News:
    """An asker who names no editions gets the roster whole."""
    serial, asked = book.roster.serial, theirs.changes
    news = News(serial, b"", book.differing(theirs.digests), book.digests)
    has_roster = serial > theirs.serial and bool(book.roster_raw)
    if not asked:
        news.roster = book.roster_raw if has_roster else b""
        return news
    roster = book.edition.patches_from(asked.has_roster) if has_roster else ()
    quotas: tuple[bytes, ...] = ()
    listed = book.quotas.edition
    is_current = serial >= theirs.serial and book.quotas.belongs_to(book.roster)
    if asked.has_quotas is not None and asked.has_quotas != listed.name and is_current:
        quotas = listed.patches_from(asked.has_quotas)
    size = size_of(*roster, *quotas)
    if size > room_bytes:
        roster, quotas = roster if size_of(*roster) <= room_bytes else (), ()
    news.changes = Changes(*_names(book), 0, roster, quotas, min(MOST_BYTES, size - size_of(*roster, *quotas)))
    return news


def reply(book: AddressBook, request: News) -> News:
    return answer(book, request, min(MOST_BYTES, request.changes.room_bytes) if request.changes else MOST_BYTES)


def take(book: AddressBook, news: News) -> bool:
    """Whether it had a newer roster, or the list that was lacking. Raises a refusal for a false roster."""
    changes, listed, raw = news.changes, book.quotas.edition.raw, roster_in(news, book)
    is_news = bool(raw) and book.take_roster(raw)
    if changes and changes.quotas and book.lacks_quotas:
        with suppress(Refusal):
            is_news |= book.take_quotas(rebuilt(listed, changes.quotas))
    return is_news


def roster_in(news: News, book: AddressBook) -> bytes:
    """Unchecked, and empty if there is none."""
    if news.changes and news.changes.roster and news.serial > book.roster.serial:
        return rebuilt(book.roster_raw, news.changes.roster)
    return news.roster


def carried_bytes(news: News) -> int:
    """Of the roster and the list."""
    return size_of(news.roster, *((*news.changes.roster, *news.changes.quotas) if news.changes else ()))


def size_of(*parts: bytes) -> int:
    return sum(map(len, parts))


def _names(book: AddressBook) -> tuple[bytes, bytes | None]:
    return book.edition.name, book.quotas.edition.name if book.needs_quotas else None
