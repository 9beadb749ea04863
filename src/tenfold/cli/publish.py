"""`tenfold publish`, which takes a roster to the servers. It needs the network, and not the cooperative's key."""

import argparse
import asyncio
from collections.abc import Mapping
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from tenfold.admin.census import ENOUGH_FOR_NEWS, Census, Rival, is_too_old
from tenfold.admin.foresight import missed_under, shut_out_of
from tenfold.cli.options import add_home
from tenfold.config.device import Device, load_device
from tenfold.config.keys import keep_roster, read_roster
from tenfold.config.private import write_private
from tenfold.errors import BadInputError, OutcomeUnknownError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.refusal import Refusal
from tenfold.net.host import Host
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.approvals import has_own_key, objection
from tenfold.protocol.membership.keepers import leads_on, term_of
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.membership.spreading import FEW_BYTES
from tenfold.protocol.wire.status_messages import Status

SERVERS_ROSTER_FILE = "servers-roster"


def add_publish(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("roster", type=Path, metavar="ROSTER", help="the file 'roster' from the cooperative's folder")
    parser.add_argument("--force", action="store_true", help="even if saves would then fail, as for a stolen key")
    add_home(parser)
    parser.set_defaults(run=_publish)


async def _publish(arguments: argparse.Namespace) -> None:
    device = load_device(arguments.home)
    roster, raw = read_roster(arguments.roster, device.roster.cooperative)
    _check_keeper(roster, device.roster)
    try:
        roster.check_admitted(device.identity.admission, device.identity.device.key if device.identity.device else b"")
    except Refusal:
        raise BadInputError("this roster revokes this very device; publish it from another member's") from None
    if roster.continues(device.roster) and (why := objection(device.roster, roster)):
        raise RefusedError(f"nothing was changed: servers refuse this roster without the trustees, because it {why}")
    book = AddressBook(roster, raw)
    book.take_moves(device.moves())
    with closing(Census(device.identity)) as census:
        await census.exchange_news(book)
        if book.roster is not roster:
            _check_keeper(roster, book.roster)
            book.needs_quotas = True
            await census.exchange_news(book)
            raise _outdated(device, roster, Rival(book.roster.serial, book.file(), is_stray=False))
        statuses = await census.all_serials(book)
        _check_taken_over(roster, statuses)
        if roster.term > device.roster.term:  # A thief's roster may have hidden the servers from this device.
            keep_roster(device.path, roster, raw)
        count, rival = await _spread(census, book, device.book(), statuses, force=arguments.force)
    if rival and not (count or rival.is_stray):
        raise _outdated(device, roster, rival)
    if count:
        keep_roster(device.path, roster, book.file(with_quotas=False))
        print(f"{count} servers have taken roster {roster.serial}, and pass it on to any others.")
    if rival:
        raise TenfoldError(
            f"some servers cannot take roster {roster.serial}: theirs was signed from another copy of the cooperative's"
            f" folder. Take {_leave(device, rival)} to this one, run 'tenfold coop catch-up' on it, and publish again"
        )
    if not count:
        raise OutcomeUnknownError("no server confirmed that it took this roster; publish it again")


def _check_keeper(roster: Roster, known: Roster) -> None:
    if roster.term < known.term:
        raise RefusedError("nothing was changed: this roster is a former keeper's")
    if roster.successions and not leads_on(known.successions, roster.successions):
        raise RefusedError("nothing was changed: the trustees whom this grid knows have not named this roster's keeper")


def _check_taken_over(roster: Roster, statuses: Mapping[ServerEntry, Status | None]) -> None:
    """Only `take-over` brings the list of members, and sees what a succession would undo."""
    terms = [term_of(status.roster) for status in statuses.values() if status]
    if min(terms, default=roster.term) < roster.term and terms.count(roster.term) <= LIARS:
        raise RefusedError(
            "nothing was changed: the servers still follow the former keeper. Finish the succession by running"
            " 'tenfold coop take-over' again"
        )


async def _check_harmless(
    census: Census, roster: Roster, present: AddressBook, statuses: Mapping[ServerEntry, Status | None]
) -> None:
    with suppress(UnavailableError, RefusedError):  # This device may need the new roster to reach them.
        await census.exchange_news(present)
    shut_out = await shut_out_of(present, census, statuses)
    # A closed server that only moves on to its own key is out of reach until it has signed its introducers again.
    if staying := [server for server in shut_out if _takes_own_key(server, roster)]:
        statuses = {**statuses, **dict(zip(staying, await census.statuses(staying), strict=True))}
        shut_out = [server for server in shut_out if server not in staying]
    too_old = {server: status for server, status in statuses.items() if status and is_too_old(status, roster)}
    statuses = {server: None if server in too_old else status for server, status in statuses.items()}
    outdated = [server for server, status in too_old.items() if not is_too_old(status, present.roster)]
    if not (missed := await missed_under(roster, census, statuses, [*shut_out, *outdated])):
        return
    running, causes = {server.key for server in shut_out}, []
    if names := ", ".join(server.name for server in missed if server.key in running):
        causes.append(f"It shuts out or moves these servers, which are running: {names}.")
    old = {server.key for server in too_old}
    if names := ", ".join(server.name for server in missed if server.key in old):
        causes.append(
            f"It shuts out the release of these servers, which must upgrade even if they are retired: {names}."
        )
    if names := ", ".join(server.name for server in missed if server.key not in running | old):
        causes.append(
            f"It counts on these servers that do not answer: {names}. Start them, or retire them with --gone."
        )
    raise RefusedError(
        f"nothing was changed: saves would fail under roster {roster.serial}. {' '.join(causes)} To shut a stolen key"
        " out at that price, add --force"
    )


def _takes_own_key(server: ServerEntry, roster: Roster) -> bool:
    listed = roster.by_key.get(server.key)
    return bool(listed and has_own_key(listed) and not has_own_key(server)) and server.key not in roster.barred


async def _spread(
    census: Census,
    book: AddressBook,
    present: AddressBook,
    statuses: Mapping[ServerEntry, Status | None],
    *,
    force: bool,
) -> tuple[int, Rival | None]:
    """How many servers took the book's roster, and any rival to it.

    One server gets it ahead of the rest, the same for everyone. Of two rivals that are published at once, it takes one.
    """
    roster, find_rival = book.roster, partial(census.find_rival, book.roster, with_quotas=True)
    rival = await find_rival(statuses)
    if rival and not rival.is_stray:
        return 0, rival
    lacking = [server for server, status in statuses.items() if status and not _has(status, book)]
    if not lacking:
        raise RefusedError(f"nothing was changed: every server that answers already has roster {roster.serial}")
    if not (
        force
        or book.quotas.belongs_to(roster)
        or any(_has(one, book) and not one.lacks_quotas for one in statuses.values() if one)
    ):
        raise RefusedError(
            f"nothing was changed: this copy of roster {roster.serial} lacks the members' quotas, as a device's does."
            " Publish the file from the cooperative's folder, or add --force to leave the servers' quotas as they are"
        )
    if not force:
        await _check_harmless(census, roster, present, statuses)
    first = min(lacking, key=lambda server: server.key)
    await census.offer(book, first)
    if not _has((await census.statuses([first]))[0], book):
        rival = await find_rival(await census.all_serials(book))
        if rival and not rival.is_stray:
            return 0, rival
    await _offer_to(Host().random.sample(lacking, min(len(lacking), ENOUGH_FOR_NEWS)), census, book)
    statuses = await census.all_serials(book)
    return sum(_has(status, book) for status in statuses.values()), await find_rival(statuses)


async def _offer_to(servers: list[ServerEntry], census: Census, book: AddressBook) -> None:
    """A few changes go to all. More go to one after another, until an honest one must have them to pass on."""
    have = await asyncio.gather(*(census.offer(book, server, FEW_BYTES) for server in servers))
    for at, server in enumerate(servers):
        if not have[at] and sum(have) <= LIARS:
            have[at] = await census.offer(book, server)


def _has(status: Status | None, book: AddressBook) -> bool:
    """Whether the server has all that the book could give it."""
    if status is None or status.roster_mark != book.roster.mark:
        return False
    return not (status.lacks_quotas and book.quotas.belongs_to(book.roster))


def _leave(device: Device, rival: Rival) -> Path:
    write_private(path := device.path / SERVERS_ROSTER_FILE, rival.raw)
    return path


def _outdated(device: Device, roster: Roster, ahead: Rival) -> RefusedError:
    return RefusedError(
        f"nothing was changed: this roster {roster.serial} does not descend from the servers' roster {ahead.serial}."
        f" If it is its folder's newest, take {_leave(device, ahead)} there and run 'tenfold coop catch-up' on it"
    )
