"""What becomes of grants when a member takes caps back from a stolen device.

The thief can read and write the grants that the member has given, so all are deleted, and the new list of people starts
empty. Those that the member has accepted pass to the new list. The thief can read them too, which only their owners can
end. A thief may have spoilt either list, so their held versions count as well, and no failure stops the rest.
"""

import logging

from tenfold.client.directory.session import Session
from tenfold.client.sharing.records import Accepted, accepted_of, people_of
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap, parse_cap

log = logging.getLogger(__name__)


async def end_grants(session: Session) -> None:
    books = await people_of(session, session.secret).every_version()
    for grant, name in {person.grant_text: name for book in books for name, person in book.people.items()}.items():
        try:
            await session.file(parse_cap(grant)).delete(missing_ok=True, itself=True)
        except TenfoldError as error:
            log.warning("the code of %r could not be ended, so tell them to trust it no longer: %s", name, error)
    for share in next((book.shares for book in reversed(books) if book.shares), []):
        people = ", ".join(f"{name!r} ({access})" for name, access in share.people.items())
        log.warning("%r was shared with %s; 'tenfold share add' gives each a new code", share.path, people)


async def carry_accepted(session: Session, new_secret: bytes) -> None:
    def take_over(accepted: Accepted) -> None:
        accepted.grants = grants | accepted.grants

    lists = await accepted_of(session, session.secret).every_version()
    if grants := {cap: ids for accepted in lists for cap, ids in accepted.grants.items()}:
        await accepted_of(session, new_secret).change(take_over)


async def accepted_grants(session: Session) -> list[Cap]:
    return [parse_cap(cap) for one in await accepted_of(session, session.secret).every_version() for cap in one.grants]
