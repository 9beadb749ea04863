"""`tenfold coop`, which needs the cooperative's key and no network, and `tenfold publish`, which is the reverse."""

import argparse
import re
import sys
import textwrap
from collections.abc import Callable
from contextlib import closing, redirect_stdout
from pathlib import Path

from msgspec.structs import replace

from tenfold.admin.census import ENOUGH_FOR_NEWS, Census
from tenfold.cli.members import ask_usage, print_members
from tenfold.cli.options import Verbs, add_home, checked
from tenfold.cli.table import print_table
from tenfold.config.cooperative import Applicant, Cooperative, Offer
from tenfold.config.device import load_device
from tenfold.config.invitations import Invitation
from tenfold.config.keys import ROSTER_FILE, keep_roster, read_roster
from tenfold.config.offers import DEFAULT_QUOTA_BYTES, parse_zone, read_applicants, read_offers
from tenfold.config.private import make_private_folder, write_private
from tenfold.config.settings import parse_disk
from tenfold.config.table import Table
from tenfold.config.text import parse_address, parse_name
from tenfold.config.units import show_size
from tenfold.errors import BadInputError, OutcomeUnknownError, RefusedError
from tenfold.format.refusal import Refusal
from tenfold.net.host import Host
from tenfold.protocol.membership.addresses import AddressBook
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.group_messages import News
from tenfold.protocol.wire.status_messages import Status

SERVERS_ROSTER_FILE = "servers-roster"


def add_coop(parser: argparse.ArgumentParser) -> None:
    verbs = Verbs(parser, "the cooperative's folder, which holds its key", default="cooperative")
    found = verbs.add("found", _found, "make the cooperative's key, and an invitation for each of its first servers")
    found.add_argument("servers", type=Path, metavar="SERVERS.csv", help="ten or more rows of name,address,disk,zone")
    listing = verbs.add("list", _list, "show the servers and the members")
    listing.add_argument("--usage", action="store_true", help="ask the servers what each member stores")

    def named(verb: str, run: Callable[[argparse.Namespace], None], summary: str) -> argparse.ArgumentParser:
        command = verbs.add(verb, run, summary)
        command.add_argument("name", type=checked(parse_name), metavar="NAME")
        return command

    def name_or_table(verb: str, run: Callable[[argparse.Namespace], None], summary: str) -> argparse.ArgumentParser:
        command = verbs.add(verb, run, summary)
        either = command.add_mutually_exclusive_group(required=True)
        either.add_argument("name", nargs="?", type=checked(parse_name), metavar="NAME")
        either.add_argument("--table", type=Path, metavar="MEMBERS.csv", help="rows of name,quota; printed with codes")
        return command

    size = checked(parse_disk)
    invite = name_or_table("invite", _invite, "admit a member, or a table of them, and print their invitation codes")
    invite.add_argument("--quota", type=size, metavar="SIZE", help=f"default: {show_size(DEFAULT_QUOTA_BYTES)}")
    named("quota", _quota, "change a member's quota").add_argument("quota", type=size, metavar="SIZE")
    named("rekey", _rekey, "shut a member's lost device out, and print the new key for their other devices")
    named("revoke", _revoke, "shut a member out; their files stay")
    for verb, run, summary in (
        ("admit", _admit, "admit a server and write its invitation"),
        ("change", _change, "change what the roster says of a server"),
    ):
        command, required = named(verb, run, summary), verb == "admit"
        command.add_argument("--address", type=checked(parse_address), required=required, metavar="HOST:PORT")
        command.add_argument("--disk", type=size, required=required, metavar="SIZE", help="how much it gives")
        command.add_argument("--zone", type=checked(parse_zone), help="shared by servers that may fail together")
    retire = named("retire", _retire, "have a server hand its shares over")
    retire.add_argument("--gone", action="store_true", help="it has left, died or been stolen: shut its key out too")
    named("recall", _recall, "let a server that was retired with --gone run again, to hand its groups over")
    catch_up = verbs.add("catch-up", _catch_up, "bring an outdated copy of the folder up to the servers' roster")
    catch_up.add_argument("roster", type=Path, metavar="ROSTER", help="the file that 'tenfold publish' names")
    code = name_or_table("code", _code, "print an invitation again")
    code.add_argument("--server", action="store_true", help="NAME is a server's, not a member's")


def _found(arguments: argparse.Namespace) -> None:
    offers = read_offers(arguments.servers)
    cooperative = Cooperative.found(arguments.dir, offers)
    print(f"Founded in {cooperative.path}. Keep that folder offline, and keep a copy of it.")
    print("Send each volunteer their invitation, privately:")
    print_table(
        (f"  {offer.name}", show_size(offer.capacity_bytes), offer.zone, _write_invitation(cooperative, offer.name))
        for offer in offers
    )


def _admit(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.admit([Offer(arguments.name, arguments.address, arguments.disk, arguments.zone or "")])
        print(f"Send the volunteer {_write_invitation(cooperative, arguments.name)}, privately.")
    print("The server brings the new roster to the others when it starts.")


def _write_invitation(cooperative: Cooperative, name: str) -> Path:
    make_private_folder(folder := cooperative.path / "invitations")
    stem = re.sub(r"[^\w-]", "_", name)
    if stem != name:
        stem += "." + cooperative.server(name).key[:4].hex()
    code = cooperative.server_invitation(name).code()
    write_private(path := folder / f"{stem}.txt", textwrap.fill(code, 100).encode() + b"\n")
    return path


def _change(arguments: argparse.Namespace) -> None:
    given = {"address": arguments.address, "capacity_bytes": arguments.disk, "zone": arguments.zone}
    if not (changes := {field: value for field, value in given.items() if value is not None}):
        raise BadInputError("say what changes, with --address, --disk or --zone")
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.change_servers([replace(cooperative.server(arguments.name), **changes)])
    _say_signed(cooperative)


def _retire(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        server = cooperative.server(arguments.name)
        cooperative.change_servers([replace(server, retired=True)], [server.key] if arguments.gone else [])
    _say_signed(cooperative)


def _recall(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.recall(arguments.name)
        path = _write_invitation(cooperative, arguments.name)
    _say_signed(cooperative)
    print(f"Then set the server up from {path}, on any machine.")


def _invite(arguments: argparse.Namespace) -> None:
    if arguments.table:
        applicants = read_applicants(arguments.table, arguments.quota)
    else:
        applicants = [Applicant(arguments.name, arguments.quota or DEFAULT_QUOTA_BYTES)]
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.invite_all(applicants)
        _print_codes(cooperative.member_invitation, arguments)


def _code(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        _print_codes(cooperative.server_invitation if arguments.server else cooperative.member_invitation, arguments)


def _print_codes(invitation: Callable[[str], Invitation], arguments: argparse.Namespace) -> None:
    """A table keeps its other columns, such as the addresses to mail the codes to."""
    if not arguments.table:
        print(invitation(arguments.name).code())
        return
    table = Table(arguments.table, ["name"])
    codes = table.parse(lambda cells: invitation(parse_name(cells["name"])).code())
    sys.stdout.buffer.write(table.with_column("invitation", codes).encode())


def _quota(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.set_quota(arguments.name, arguments.quota)
    _say_signed(cooperative)


def _rekey(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.rekey(arguments.name)
        print(cooperative.member_invitation(arguments.name).code())
    with redirect_stdout(sys.stderr):
        _say_signed(cooperative)
        print("Send the member this code, by a way that the lost device cannot read.")


def _revoke(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.revoke(arguments.name)
    _say_signed(cooperative)


def _catch_up(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        own = cooperative.roster
        grid, raw = read_roster(arguments.roster, own.cooperative)
        rekeyed = cooperative.catch_up(grid, raw)
    names, roster = {member.key: member.name for member in cooperative.members.values()}, cooperative.roster
    for key, quota_bytes in own.quotas.items():
        if roster.quotas[key] != quota_bytes:
            print(f"The quota of {names.get(key, key.hex())} is the servers': {show_size(roster.quotas[key])}.")
    for server in own.servers:
        if _server_row(roster, roster.by_key[server.key]) != _server_row(own, server):
            print(
                f"A server is now listed as: {', '.join(filter(None, _server_row(roster, roster.by_key[server.key])))}."
            )
    for key in rekeyed:
        print(f"Both copies had rekeyed {names.get(key, key.hex())}. Send them the new key: 'tenfold coop code'.")
    print("Members who were invited from the other copy keep their keys; invite them by the same names to list them.")
    if roster is grid:
        print(f"This folder now has roster {roster.serial}, as the servers do.")
    else:
        _say_signed(cooperative)


def _server_row(roster: Roster, server: ServerEntry) -> tuple[str, ...]:
    state = "gone" if server.key in roster.barred else "retired" if server.retired else ""
    return server.name, server.address, show_size(server.capacity_bytes), server.zone, state


def _say_signed(cooperative: Cooperative) -> None:
    path = cooperative.path / ROSTER_FILE
    print(f"Signed roster {cooperative.roster.serial}. It takes effect when you copy {path}")
    print("to any member's device and run 'tenfold publish' on it.")


async def _list(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        roster, members = cooperative.roster, list(cooperative.members.values())
    used = None
    if arguments.usage:
        used = await ask_usage(cooperative.identity(), roster, cooperative.roster_raw, members)
    print(f"Roster {roster.serial}\n")
    print_table(
        [("SERVER", "ADDRESS", "DISK", "ZONE", ""), *(_server_row(roster, server) for server in roster.servers)]
    )
    print()
    print_members(members, roster, used)


def add_publish(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("roster", type=Path, metavar="ROSTER", help="the file 'roster' from the cooperative's folder")
    add_home(parser)
    parser.set_defaults(run=_publish)


async def _publish(arguments: argparse.Namespace) -> None:
    device = load_device(arguments.home)
    roster, raw = read_roster(arguments.roster, device.roster.cooperative)
    try:
        roster.check_admitted(device.identity.admission, device.identity.device.key if device.identity.device else b"")
    except Refusal:
        raise BadInputError("this roster revokes this very device; publish it from another member's") from None
    book = AddressBook(roster, raw)
    with closing(Census(device.identity)) as census:
        await census.exchange_news(book)
        statuses = await census.all_statuses(book)
        newer = book.roster_raw if book.roster is not roster else None
        if ahead := newer or await census.find_rival(roster, statuses):
            write_private(path := device.path / SERVERS_ROSTER_FILE, ahead)
            serial = Roster.verify(ahead, roster.cooperative).serial
            raise RefusedError(
                f"nothing was changed: this roster {roster.serial} does not descend from the servers' roster {serial}."
                f" If it is its folder's newest, take {path} there and run 'tenfold coop catch-up' on it"
            )
        if not (lacking := [server for server, status in statuses.items() if status and not _has(status, roster)]):
            raise RefusedError(f"nothing was changed: every server that answers already has roster {roster.serial}")
        chosen = Host().random.sample(lacking, min(len(lacking), ENOUGH_FOR_NEWS))
        await census.ask_all(chosen, News(roster.serial, raw))
        count = sum(_has(status, roster) for status in await census.statuses(chosen))
    if not count:
        raise OutcomeUnknownError("no server confirmed that it took this roster; publish it again")
    keep_roster(device.path, roster, raw)
    print(f"{count} servers have taken roster {roster.serial}, and pass it on to any others.")


def _has(status: Status | None, roster: Roster) -> bool:
    return status is not None and status.roster_mark == roster.mark
