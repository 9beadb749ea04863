"""Setting up a member's device."""

import argparse
import sys
from contextlib import closing
from pathlib import Path

from tenfold.admin.census import Census
from tenfold.cli.options import add_home
from tenfold.cli.pasted import add_code, read_invitation
from tenfold.config.device import create_device, load_device
from tenfold.config.invitations import Invitation
from tenfold.config.keys import check_unused, read_roster
from tenfold.format.deed import Role
from tenfold.protocol.membership.roster import ServerEntry


def add_join(parser: argparse.ArgumentParser) -> None:
    add_code(parser)
    parser.add_argument("--roster", type=Path, metavar="FILE", help="use this roster, and ask no server for one")
    add_home(parser)
    parser.set_defaults(run=_join)


async def _join(arguments: argparse.Namespace) -> None:
    invitation = read_invitation(arguments, Role.MEMBER)
    keys = invitation.keys
    check_unused(arguments.home)
    if arguments.roster:
        _, raw = read_roster(arguments.roster, keys.cooperative)
    else:
        contacts = [ServerEntry(key, address, 0, "") for key, address in invitation.contacts]
        with closing(Census(keys.identity())) as census:
            raw = await census.fetch_roster(contacts, keys.cooperative)
    create_device(arguments.home, keys, raw)
    print(f"This device has joined. Its folder is {arguments.home}.")
    if not keys.secret:
        print("Now run 'tenfold recovery-code' and keep what it prints: the invitation will not bring your files back.")


def add_recovery_code(parser: argparse.ArgumentParser) -> None:
    add_home(parser)
    parser.set_defaults(run=_recovery_code)


def _recovery_code(arguments: argparse.Namespace) -> None:
    device = load_device(arguments.home)
    print(Invitation.for_member(device.keys, device.roster).code())
    print("Whoever has this code has your files. Give it to 'tenfold join' on another device.", file=sys.stderr)
