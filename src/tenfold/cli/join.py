"""Setting up a member's device."""

import argparse
import sys
from collections.abc import Sequence
from contextlib import closing, nullcontext, suppress
from pathlib import Path

from msgspec.structs import replace

from tenfold.admin.census import Census
from tenfold.cli.options import add_home
from tenfold.cli.pasted import add_code, read_invitation
from tenfold.client.api.grid import connect
from tenfold.client.api.usage import usage_of
from tenfold.client.directory.leaving import HOME
from tenfold.config.device import create_device, load_device
from tenfold.config.invitations import Invitation
from tenfold.config.keys import KEYS_FILE, Keys, add_badge, check_unused, keep_roster, read_roster
from tenfold.config.records import write_record
from tenfold.errors import BadInputError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.deed import Role
from tenfold.net.host import Host
from tenfold.peers.peers import Peers
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import ServerEntry

FIRST_SAVE_S = 5
_UNCONFIRMED = (
    "Too few servers answered to confirm that the invitation is used. Do not use it again: other devices join with"
    " the recovery code."
)


def add_join(parser: argparse.ArgumentParser) -> None:
    add_code(parser)
    parser.add_argument("--roster", type=Path, metavar="FILE", help="use this roster, and ask no server for one")
    parser.add_argument("--anew", action="store_true", help="use an invitation again, without the files made before")
    parser.add_argument("--rekey", metavar="CODE", help="the new key, if it is newer than the recovery code")
    add_home(parser)
    parser.set_defaults(run=_join)


async def _join(arguments: argparse.Namespace) -> None:
    invitation = read_invitation(arguments.code, Role.MEMBER)
    known = invitation.servers() if arguments.rekey else []
    if arguments.rekey:
        new = read_invitation([arguments.rekey], Role.MEMBER)
        invitation = replace(new, keys=invitation.keys.rekeyed(new.keys))
    keys = invitation.keys
    if keys.identity().signer.key != keys.identity().key:
        raise BadInputError(
            "this code has only a new key; give it to 'tenfold rekey', or to --rekey with the recovery code"
        )
    if add_badge(arguments.home, keys):
        return print(f"This device had already joined. From now on its saves show the name {keys.identity().name}.")
    check_unused(arguments.home)
    if arguments.roster:
        book = _rightful(invitation, AddressBook(*read_roster(arguments.roster, keys.cooperative)))
    else:
        try:
            book = await _fetch_roster(invitation, known)
        except UnavailableError as error:
            raise UnavailableError(f"{error}, or get the cooperative's roster file and add --roster FILE") from None
    if not (keys.secret or arguments.anew):
        with suppress(UnavailableError) if arguments.roster else nullcontext():  # That option works offline too.
            await _check_first_use(keys, book)
    create_device(arguments.home, keys, book.roster_raw)
    load_device(arguments.home).keep(book)
    print(f"This device has joined. Its folder is {arguments.home}.")
    if not keys.secret:
        print("Now run 'tenfold recovery-code' and keep what it prints: the invitation will not bring your files back.")
        try:
            async with connect(arguments.home, timeout_s=FIRST_SAVE_S) as grid:
                await grid.aliases.make(new_secret=True)
                with suppress(TenfoldError):  # Whoever misses it is told how to make it.
                    await grid.aliases.provide(HOME)
        except TenfoldError:  # The list is also made when it is first needed.
            print(_UNCONFIRMED, file=sys.stderr)
    if arguments.rekey:
        _say_rekeyed(arguments.home)


async def _check_first_use(keys: Keys, book: AddressBook) -> None:
    """Joining saves an empty list of aliases, so a member who has joined is never without usage."""
    identity = keys.identity()
    with closing(Peers(Host(), identity, book.roster, book.roster_raw)) as peers:
        peers.groups.book.take_moves(book.moves.values())
        (used_bytes,) = (await usage_of(peers, [identity.admission.key])).values()
    if used_bytes:
        raise RefusedError(
            "this invitation has been used, and would not bring that device's files here; run 'tenfold recovery-code'"
            " there and join with what it prints, or add --anew if that device and its recovery code are lost"
        )


async def _fetch_roster(invitation: Invitation, known: Sequence[ServerEntry]) -> AddressBook:
    """The cooperative's codes have the roster's addresses. The member may have `known` those that servers moved to."""

    async def fetch(contacts: Sequence[ServerEntry]) -> AddressBook:
        with closing(Census(invitation.keys.identity())) as census:
            book = _rightful(invitation, await census.fetch_roster(contacts, invitation.keys.cooperative))
            if book.roster.term > invitation.term:  # So far it was a guest, and may yet be turned away.
                await census.exchange_news(book)
            return book

    try:
        return await fetch(invitation.servers())
    except UnavailableError:
        if {*known} <= {*invitation.servers()}:
            raise
    return await fetch(known)


def _rightful(invitation: Invitation, book: AddressBook) -> AddressBook:
    if not invitation.leads_to(book.roster):
        raise RefusedError("that roster lacks the trustees whom this code knows of: it is an old one, or a thief's")
    return book


def add_rekey(parser: argparse.ArgumentParser) -> None:
    add_code(parser)
    add_home(parser)
    parser.set_defaults(run=_rekey)


async def _rekey(arguments: argparse.Namespace) -> None:
    """The servers are asked first, so that an outdated code cannot take the place of a key that works."""
    invitation = read_invitation(arguments.code, Role.MEMBER)
    device = load_device(arguments.home)
    keys = device.keys.rekeyed(invitation.keys)
    book = await _fetch_roster(
        replace(invitation, keys=keys), Invitation.for_member(device.keys, device.book()).servers()
    )
    roster, identity = book.roster, keys.identity()
    listed = device.roster.device_keys.get(identity.admission.key)
    if device.roster.serial > roster.serial and identity.device and listed not in (None, identity.device.key):
        raise RefusedError("this code's key is not the one in this device's roster, which is newer than the servers'")
    keep_roster(arguments.home, roster, book.roster_raw)
    write_record(arguments.home / KEYS_FILE, keys)
    _say_rekeyed(arguments.home)


def _say_rekeyed(home: Path) -> None:
    device = load_device(home)
    if device.identity.admission.key in device.roster.device_keys:
        print("This device has the new key, and devices without it are shut out.")
    else:
        print("This device has the new key, but the lost one still works: the cooperative must publish its roster.")
    print("Restart any sync, mount or WebDAV server here. Then run 'tenfold recovery-code', and keep what it prints.")


def add_recovery_code(parser: argparse.ArgumentParser) -> None:
    add_home(parser)
    parser.set_defaults(run=_recovery_code)


def _recovery_code(arguments: argparse.Namespace) -> None:
    device = load_device(arguments.home)
    print(Invitation.for_member(device.keys, device.book()).code())
    print("Whoever has this code has your files. Give it to 'tenfold join' on another device.", file=sys.stderr)
