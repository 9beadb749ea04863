"""The keys of the files that decide moves and hard links. `format/verdict.py` says what a ticket is.

A key follows from what is being changed, so it can be found again without the rows that had the ticket. A directory
that has lost its last changes learns that way which names had left it, and a register which of its names were made.
"""

from contextlib import suppress

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.lost_disks import knows_of_loss
from tenfold.client.directory.shortages.overdraft import making
from tenfold.errors import BygoneError, DeletedError
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import KEY_BYTES, tagged_hash
from tenfold.format.verdict import NUMBER_BYTES, Ticket


def for_move(session: Session, source: WriteCap, entry: Entry) -> Ticket:
    """Each attempt has another `serial`. A symlink or a link frees nothing, so its move need not be found again."""
    random = session.peers.host.random
    cap = move_cap(source, entry) if entry.counted else WriteCap(random.randbytes(KEY_BYTES))
    return Ticket(cap, random.randbytes(NUMBER_BYTES))


def move_cap(source: WriteCap, entry: Entry) -> WriteCap:
    name = entry.write_cap.index + entry.token.to_bytes(8) + entry.serial.to_bytes(8)
    return WriteCap(tagged_hash("move-verdict", source.body + name))


def next_attempt(entry: Entry) -> Entry:
    return entry.but(serial=(entry.serial + 1) % (1 << 63))


def for_link(register: WriteCap, token: int) -> Ticket:
    number = token.to_bytes(NUMBER_BYTES)
    return Ticket(WriteCap(tagged_hash("link-verdict", register.body + number)), number)


async def issue(session: Session, ticket: Ticket) -> None:
    """Comes before a ticket is written anywhere, so that an open verdict never passes for a lost one."""
    if knows_of_loss(session, ticket.cap):
        file = session.file(ticket.cap)
        with suppress(DeletedError, BygoneError):  # The key was used before, so this attempt is called off.
            await making(lambda sections: file.create(b"", None, new_key=False, sections=sections))
