"""Setting up a member's device."""

import argparse
import sys
from pathlib import Path

from msgspec.structs import replace

from tenfold.cli.asking import agrees
from tenfold.cli.options import add_home
from tenfold.cli.pasted import add_code, read_invitation
from tenfold.client.api.joining import (
    UsedInvitationError,
    begin_as_member,
    fetch_roster,
    finish_joining,
    join,
    mark_as_used,
    recovery_code,
)
from tenfold.client.api.rekeying import follow_aliases, is_exposed, note_former_key, take_caps_back
from tenfold.config.device import load_device
from tenfold.config.invitations import Invitation
from tenfold.config.keys import KEYS_FILE, add_badge, keep_roster
from tenfold.config.records import write_record
from tenfold.errors import BadInputError, RefusedError
from tenfold.format.deed import Role

_UNCONFIRMED = (
    "Too few servers answered to confirm that the invitation is used. Do not use it again: other devices join with"
    " the recovery code."
)
_EXPOSED = (
    "The lost device still knows your caps. With any member's help, whoever has it can read and change your files, new"
    " ones too. 'tenfold rekey CODE --unshare' copies your own trees to fresh keys. That erases their earlier"
    " versions, except those that servers hold for eight days, and ends every cap that you have given to others."
)


def add_join(parser: argparse.ArgumentParser) -> None:
    add_code(parser)
    parser.add_argument("--roster", type=Path, metavar="FILE", help="use this roster, and ask no server for one")
    parser.add_argument("--anew", action="store_true", help="use an invitation again, without the files made before")
    parser.add_argument("--rekey", metavar="CODE", help="the new key, if it is newer than the recovery code")
    _add_unshare(parser)
    add_home(parser)
    parser.set_defaults(run=_join)


async def _join(arguments: argparse.Namespace) -> None:
    if arguments.unshare and not arguments.rekey:
        raise BadInputError("--unshare goes with --rekey")
    invitation = read_invitation(arguments.code, Role.MEMBER)
    known = invitation.servers() if arguments.rekey else []
    if arguments.rekey:
        new = read_invitation([arguments.rekey], Role.MEMBER)
        invitation = replace(new, keys=invitation.keys.rekeyed(new.keys))
        _check_can_ask(arguments.unshare)
    keys = invitation.keys
    if add_badge(arguments.home, keys):
        return print(f"This device had already joined. From now on its saves show the name {keys.identity().name}.")
    if not (has_begun := await finish_joining(arguments.home, keys, anew=arguments.anew)):
        await join(arguments.home, invitation, known=known, roster=arguments.roster, anew=arguments.anew)
    if not (keys.secret or has_begun):
        try:
            has_begun = await begin_as_member(arguments.home, anew=arguments.anew)
        except UsedInvitationError:  # The new keys open nothing, and would be in the way of the recovery code.
            (arguments.home / KEYS_FILE).unlink()
            raise
    print(f"This device has joined. Its folder is {arguments.home}.")
    if not keys.secret:
        print("Now run 'tenfold recovery-code' and keep what it prints: the invitation will not bring your files back.")
        if not has_begun:
            await mark_as_used(arguments.home)
            print(_UNCONFIRMED, file=sys.stderr)
    if arguments.rekey:
        _say_rekeyed(arguments.home)
        await _see_to_caps(arguments.home, arguments.unshare)


def add_rekey(parser: argparse.ArgumentParser) -> None:
    add_code(parser)
    _add_unshare(parser)
    add_home(parser)
    parser.set_defaults(run=_rekey)


def _add_unshare(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--unshare",
        action=argparse.BooleanOptionalAction,
        help="whether to move your files to keys that the lost device lacks; needed unless a terminal can ask",
    )


async def _rekey(arguments: argparse.Namespace) -> None:
    """The servers are asked first, so that an outdated code cannot take the place of a key that works."""
    invitation = read_invitation(arguments.code, Role.MEMBER)
    device = load_device(arguments.home)
    keys = device.keys.rekeyed(invitation.keys)
    if invitation.term < device.roster.term and device.keys.keeper == device.roster.keeper:
        await note_former_key(arguments.home, invitation.keys)
        return print("That code is a former keeper's. It was used only to look for your aliases, so this key stays.")
    book = await fetch_roster(
        replace(invitation, keys=keys), Invitation.for_member(device.keys, device.book()).servers()
    )
    roster, identity = book.roster, keys.identity()
    listed = device.roster.device_keys.get(identity.admission.key)
    if device.roster.serial > roster.serial and identity.device and listed not in (None, identity.device.key):
        raise RefusedError("this code's key is not the one in this device's roster, which is newer than the servers'")
    _check_can_ask(arguments.unshare)
    keep_roster(arguments.home, roster, book.roster_raw)
    write_record(arguments.home / KEYS_FILE, keys)
    _say_rekeyed(arguments.home)
    await follow_aliases(arguments.home)
    await _see_to_caps(arguments.home, arguments.unshare)


def _check_can_ask(unshare: bool | None) -> None:
    """Before the new key lets this device save what the thief could open."""
    if unshare is None and not (sys.stdin and sys.stdin.isatty()):
        raise BadInputError(
            "nothing was changed: without a terminal, add --unshare, or else --no-unshare if no device was stolen or"
            f" another of yours has taken the caps back.\n{_EXPOSED}"
        )


async def _see_to_caps(home: Path, unshare: bool | None) -> None:
    if unshare or (unshare is None and is_exposed(home) and _wants_caps_back()):
        if kept := await take_caps_back(home):
            reasons = "".join(f"\n  {name!r}: {reason}" for name, reason in kept.items())
            raise RefusedError(f"these were not moved, so the lost device may still open them:{reasons}")
        print("The lost device's caps open nothing under your aliases. Run 'tenfold rekey' on each other device now.")
        print("Then keep a new 'tenfold recovery-code': one from before the theft may not lead to your files.")
        print("If files were changed or erased, run 'tenfold restore home: --at TIME' within a week of that.")


def _wants_caps_back() -> bool:
    print(_EXPOSED, file=sys.stderr)
    return agrees("Do that now?")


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
    print(recovery_code(arguments.home))
    print("Whoever has this code has your files. Give it to 'tenfold join' on another device.", file=sys.stderr)
