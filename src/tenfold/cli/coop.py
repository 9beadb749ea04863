"""`tenfold coop`, which needs the cooperative's key. If it has a network, it first asks where the servers are now."""

import argparse
import re
import sys
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, closing, redirect_stdout
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.admin.census import Census, listed_servers
from tenfold.admin.groups import counted
from tenfold.admin.overview import Overview
from tenfold.admin.upgrades import check_enough_have
from tenfold.cli.members import ask_usage, print_members
from tenfold.cli.options import Verbs, checked
from tenfold.cli.passphrase import add_passphrase_option, chosen_passphrase
from tenfold.cli.signed import invitation_path, say_signed, write_invitation
from tenfold.cli.succession import add_succession_verbs, ask_own_keys, some
from tenfold.cli.table import print_table
from tenfold.config.cooperative import DEFAULT_QUOTA_BYTES, KEY_FILE, Cooperative, Offer
from tenfold.config.gateway import Sites, parse_url, sites_in
from tenfold.config.keys import ROSTER_FILE, read_roster
from tenfold.config.loans import LOAN_DAYS
from tenfold.config.members import Member
from tenfold.config.offers import (
    full_names,
    members_table,
    parse_contact,
    parse_zone,
    read_applicants,
    read_leavers,
    read_offers,
    read_quotas,
)
from tenfold.config.settings import parse_disk
from tenfold.config.table import Table
from tenfold.config.text import MAX_LIST_BYTES, parse_address, parse_name, read_text
from tenfold.config.units import show_size
from tenfold.errors import BadInputError, RefusedError
from tenfold.frontends.gateway.site import write_page
from tenfold.protocol.membership.addresses import Move
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.features import FEATURES, PROTOCOL_6, PROTOCOL_7, REQUIRED


def add_coop(parser: argparse.ArgumentParser) -> None:
    verbs = Verbs(parser, "the cooperative's folder, which holds its key", default="cooperative")
    found = verbs.add("found", _found, "make the cooperative's key, and an invitation for each of its first servers")
    found.add_argument("servers", type=Path, metavar="SERVERS.csv", help="ten or more rows of name,address,disk,zone")
    add_passphrase_option(found)
    listing = verbs.add("list", _list, "show the servers and the members")
    listing.add_argument("--usage", action="store_true", help="ask the servers what each member stores")

    def informed(verb: str, run: Callable[[argparse.Namespace], object], summary: str) -> argparse.ArgumentParser:
        command = verbs.add(verb, run, summary)
        command.add_argument(
            "--status", type=Path, metavar="FILE", help="from 'tenfold status --json', to stay offline"
        )
        return command

    def named(verb: str, run: Callable[[argparse.Namespace], object], summary: str) -> argparse.ArgumentParser:
        command = informed(verb, run, summary)
        command.add_argument("name", type=checked(parse_name), metavar="NAME")
        return command

    def name_or_table(
        verb: str,
        run: Callable[[argparse.Namespace], object],
        summary: str,
        table: str = "MEMBERS.csv",
        rows: str = "name,mail,quota; printed with codes",
    ) -> argparse.ArgumentParser:
        command = informed(verb, run, summary)
        either = command.add_mutually_exclusive_group(required=True)
        either.add_argument("name", nargs="?", type=checked(parse_name), metavar="NAME")
        either.add_argument("--table", type=Path, metavar=table, help=f"rows of {rows}")
        return command

    size = checked(parse_disk)
    invite = name_or_table("invite", _invite, "admit a member, or a table of them, and print their invitation codes")
    invite.add_argument(
        "--quota",
        type=size,
        metavar="SIZE",
        help=f"default: {show_size(DEFAULT_QUOTA_BYTES)}, or what 'quota --all' has raised it to",
    )
    quota = informed("quota", _quota, "change a member's quota, or a table of them, or raise everyone's")
    quota.usage = "%(prog)s (NAME SIZE | --table QUOTAS.csv | --all SIZE) [--status FILE] [--dir FOLDER]"
    quota.add_argument("name", type=checked(parse_name), metavar="NAME").required = False
    quota.add_argument("quota", type=size, metavar="SIZE").required = False
    quota.add_argument("--table", type=Path, metavar="QUOTAS.csv", help="rows of name,mail,quota")
    quota.add_argument("--all", type=size, metavar="SIZE", help="for all who have less, and those yet to be invited")
    rekey = named("rekey", _rekey, "shut a member's lost device out, and print the new key for their other devices")
    either = rekey.add_mutually_exclusive_group()
    either.add_argument("--server", action="store_true", help="NAME is a server's, whose own folder is lost")
    either.add_argument(
        "--id", type=checked(_parse_id), help="from 'tenfold doctor', of a former keeper's member who is not listed"
    )
    revoke = verbs.add("revoke", _revoke, "shut members out; their files stay")
    revoke.add_argument("names", nargs="*", type=checked(parse_name), metavar="NAME")
    revoke.add_argument("--table", type=Path, metavar="LEAVERS.csv", help="rows of name,mail")
    named("reinstate", _reinstate, "let a revoked member in again, with their files")
    for command in (
        name_or_table(
            "admit", _admit, "admit servers and write their invitations", "SERVERS.csv", "name,address,disk,zone"
        ),
        named("change", _change, "change what the roster says of a server"),
    ):
        command.add_argument("--address", type=checked(parse_address), metavar="HOST:PORT")
        command.add_argument("--disk", type=size, metavar="SIZE", help="how much it gives")
        command.add_argument("--zone", type=checked(parse_zone), help="shared by servers that may fail together")
        command.add_argument("--contact", type=checked(parse_contact), help="whom to write to; members can see it")
    retire = name_or_table("retire", _retire, "have servers hand their shares over", "SERVERS.csv", "name,gone")
    retire.add_argument("--gone", action="store_true", help="it has left, died or been stolen: shut its key out too")
    named("recall", _recall, "let a server that was retired with --gone run again, to hand its groups over")
    informed("refresh", _refresh, "sign a roster that only notes the servers' own keys, and which are closed")
    enable = informed("enable", _enable, "switch a new release's features on, if enough servers have them")
    enable.add_argument("feature", nargs="?", metavar="FEATURE", help="as 'tenfold status' names it (default: all)")
    enable.add_argument("--stopped", action="store_true", help="the servers are stopped, and start with this release")
    catch_up = verbs.add("catch-up", _catch_up, "bring an outdated copy of the folder up to the servers' roster")
    catch_up.add_argument("roster", type=Path, metavar="ROSTER", help="the file that 'tenfold publish' names")
    catch_up.add_argument("--own-quotas", action="store_true", help="go on with this folder's, if the file has none")
    code = name_or_table("code", _code, "print an invitation again")
    code.add_argument("--server", action="store_true", help="NAME is a server's, not a member's")
    code.add_argument("--anew", action="store_true", help="for a former keeper's members who never joined, or lost all")
    sites = informed("gateway", _gateway, "name the gateway and the page for links, and write that page's files")
    sites.usage = "%(prog)s (URL --page URL | --none) [--status FILE] [--dir FOLDER]"
    sites.add_argument("url", nargs="?", type=checked(parse_url), metavar="URL", help="where 'tenfold gateway' answers")
    sites.add_argument("--page", type=checked(parse_url), metavar="URL", help="where the cooperative hosts the page")
    sites.add_argument("--none", action="store_true", help="members can make no more links")
    add_succession_verbs(verbs)


@asynccontextmanager
async def _informed(arguments: argparse.Namespace) -> AsyncIterator[Cooperative]:
    """The cooperative, once it has heard which servers have moved or are closed. With no answer it goes on."""
    reached: set[bytes] = set()
    if getattr(arguments, "status", None):
        moves: list[Move] | None = _read_overview(arguments.status).signed_moves()
    else:
        with Cooperative.open(arguments.dir) as cooperative:
            identity, book = cooperative.identity(), cooperative.book
        with closing(Census(identity)) as census:
            moves, reached = await census.newer_moves(book), census.few_reached
        if moves is None:
            print("No server answered. If some have moved or closed lately, add --status FILE.", file=sys.stderr)
    with Cooperative.open(arguments.dir) as cooperative:
        cooperative.learn(moves or [])
        cooperative.reached = None if moves is None else reached
        yield cooperative


async def _overview(arguments: argparse.Namespace, cooperative: Cooperative) -> Overview:
    if getattr(arguments, "status", None):
        return _read_overview(arguments.status)
    with closing(Census(cooperative.identity())) as census:
        servers = listed_servers(cooperative.book)
        return Overview.of(cooperative.roster.serial, list(zip(servers, await census.statuses(servers), strict=True)))


def _read_overview(path: Path) -> Overview:
    try:
        overview = msgspec.json.decode(read_text(path, MAX_LIST_BYTES), type=Overview)
        overview.signed_moves()
    except (msgspec.DecodeError, RecursionError) as error:
        raise BadInputError(f"{path} is not from 'tenfold status --json': {error}") from None
    return overview


def _found(arguments: argparse.Namespace) -> None:
    offers = read_offers(arguments.servers)
    cooperative = _half_founded(arguments.dir, offers) or Cooperative.found(
        arguments.dir, offers, passphrase=chosen_passphrase(arguments)
    )
    print(f"Founded in {cooperative.path}. Keep that folder offline, and keep a copy of it.")
    print("Once the servers run, name five trustees with 'tenfold coop trustees': only they can replace its key.")
    write_invitations(cooperative, offers)


def _half_founded(path: Path, offers: list[Offer]) -> Cooperative | None:
    """That of an earlier run on the same table, which ended before it had written every invitation."""
    if not (path / KEY_FILE).exists():
        return None
    with Cooperative.open(path) as cooperative:
        listed = [
            Offer(*(getattr(one, field) for field in Offer.__struct_fields__)) for one in cooperative.roster.servers
        ]
        is_same = cooperative.roster.serial == 1 and listed == offers
        return cooperative if is_same and not invitation_path(cooperative, offers[-1].name).exists() else None


async def _admit(arguments: argparse.Namespace) -> None:
    if arguments.table and (arguments.address or arguments.disk or arguments.zone or arguments.contact):
        raise BadInputError("with --table, the address, disk, zone and contact go in the table's columns")
    if not (arguments.table or (arguments.address and arguments.disk)):
        raise BadInputError("say where the server is and how much it gives, with --address and --disk")
    async with _informed(arguments) as cooperative:
        if arguments.table:
            return _admit_new_rows(cooperative, read_offers(arguments.table))
        zone, contact = arguments.zone or "", arguments.contact or ""
        offer = Offer(arguments.name, arguments.address, arguments.disk, zone, contact)
        listed = (
            Offer(one.name, one.address, one.capacity_bytes, one.zone, one.contact)
            for one in cooperative.roster.placement.servers
        )
        if offer not in listed or invitation_path(cooperative, offer.name).exists():  # Or a run was cut short.
            cooperative.admit([offer])
        print(f"Send the volunteer {write_invitation(cooperative, arguments.name)}, privately.")
    print("The server brings the new roster to the others when it starts.")


def _admit_new_rows(cooperative: Cooperative, offers: list[Offer]) -> None:
    listed = {server.name.casefold(): server for server in cooperative.roster.servers}
    new = [offer for offer in offers if offer.name.casefold() not in listed]
    for offer in offers:
        if (server := listed.get(offer.name.casefold())) and server.retired:
            print(f"{server.name} was retired, and stays so. It can come back under a new name.", file=sys.stderr)
        elif server and server.address != offer.address:
            raise BadInputError(
                f"there is already a server named {server.name!r}, at {server.address}; give the one at"
                f" {offer.address} another name, or if it has moved, run 'tenfold coop change'"
            )
    if not new:
        staying = (offer for offer in offers if not listed[offer.name.casefold()].retired)
        if unwritten := [offer for offer in staying if not invitation_path(cooperative, offer.name).exists()]:
            return write_invitations(cooperative, unwritten)  # An earlier run may have been cut short.
        raise RefusedError("nothing was changed: the roster already lists every server in the table")
    cooperative.admit(new)
    write_invitations(cooperative, new)
    if old := len(offers) - len(new):
        print(f"Listed already: {counted(old, 'row')}, left unchanged.")
    print("The first to start brings the new roster to the others.")


def write_invitations(cooperative: Cooperative, offers: list[Offer]) -> None:
    print("Send each volunteer their invitation, privately:")
    print_table(
        (f"  {offer.name}", show_size(offer.capacity_bytes), offer.zone, write_invitation(cooperative, offer.name))
        for offer in offers
    )


async def _change(arguments: argparse.Namespace) -> None:
    given = {
        "address": arguments.address,
        "capacity_bytes": arguments.disk,
        "zone": arguments.zone,
        "contact": arguments.contact,
    }
    if not (changes := {field: value for field, value in given.items() if value is not None}):
        raise BadInputError("say what changes, with --address, --disk, --zone or --contact")
    async with _informed(arguments) as cooperative:
        cooperative.change_servers([replace(cooperative.server(arguments.name), **changes)])
    say_signed(cooperative)


async def _retire(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        if arguments.table:
            leavers = read_leavers(arguments.table, cooperative.server, are_gone=arguments.gone)
        else:
            leavers = {cooperative.server(arguments.name): arguments.gone}
        gone = [server.key for server, is_gone in leavers.items() if is_gone]
        cooperative.change_servers([replace(server, retired=True) for server in leavers], gone)
    if arguments.table:
        print(f"Retired {counted(len(leavers), 'server')}, {len(gone):,} of them as gone.")
    say_signed(cooperative)


async def _recall(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        cooperative.recall(arguments.name)
        path = write_invitation(cooperative, arguments.name)
    say_signed(cooperative)
    print(f"Then set the server up from {path}, on any machine.")


async def _invite(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        if arguments.table:
            _invite_new_rows(cooperative, members_table(arguments.table), arguments.quota)
        else:
            print(cooperative.invite(arguments.name, arguments.quota or cooperative.usual_quota_bytes).code())


def _invite_new_rows(cooperative: Cooperative, table: Table, quota_bytes: int | None) -> None:
    """A member's code is not printed again, so a mail merge cannot send it to a newcomer of the same name."""
    applicants = read_applicants(table, quota_bytes, cooperative.usual_quota_bytes)
    members = _members_of_rows(cooperative, [applicant.name for applicant in applicants])
    rows = list(zip(applicants, members, strict=True))
    cooperative.invite_all(new := [applicant for applicant, member in rows if not member])
    _print_codes(table, [None if member else cooperative.member_invitation(row.name).code() for row, member in rows])
    with redirect_stdout(sys.stderr):
        if old := len(rows) - len(new) - len(_revoked(cooperative, members)):
            print(f"{len(new):,} invited. Members already: {counted(old, 'row')}, left out, with quotas unchanged.")
            print("If they have yet to get their codes, 'tenfold coop code --table' prints those.")


async def _code(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        invitation = cooperative.server_invitation if arguments.server else cooperative.member_invitation
        if not arguments.table:
            name = arguments.name if arguments.server else _meant(cooperative, arguments.name)
            if not arguments.server:
                cooperative.check_not_revoked(cooperative.member(name))
                _invite_anew(cooperative, [name] * arguments.anew)
            print(invitation(name).code())
        elif arguments.server:
            table = members_table(arguments.table)
            _print_codes(table, table.parse(lambda cells: invitation(parse_name(cells["name"])).code()))
        else:
            members = _members_in(cooperative, table := members_table(arguments.table))
            revoked = _revoked(cooperative, members)
            if arguments.anew:
                await _refuse_owners(cooperative, members)
            _invite_anew(cooperative, [one.name for one in members] * arguments.anew)
            _print_codes(table, [None if one in revoked else invitation(one.name).code() for one in members])


async def _refuse_owners(cooperative: Cooperative, members: list[Member]) -> None:
    """A member who never enrolled looks, in the folder, like one who never joined."""
    if former := [*cooperative.new_ids(members)]:
        used = await ask_usage(cooperative.identity(), cooperative.book, former)
        if owner := next((one for one in former if used[one.key]), None):
            raise BadInputError(
                f"{owner.name!r} has files, which a new code would not open; if their devices are shut out, run"
                " 'tenfold coop rekey', and if they have lost all, name them alone"
            )


def _invite_anew(cooperative: Cooperative, names: list[str]) -> None:
    with redirect_stdout(sys.stderr):
        if names and cooperative.invite_anew(names):
            say_signed(cooperative)
            print("A new code opens no earlier files. Whoever has some needs 'tenfold coop rekey NAME --id ID'.")
        elif names:  # An earlier run may have been cut off.
            print("No new id was needed. An old one is shut out only once this folder's roster has been published.")


def _meant(cooperative: Cooperative, typed: str) -> str:
    return cooperative.members.meant_by(typed).name


def _members_of_rows(cooperative: Cooperative, names: list[str]) -> list[Member | None]:
    members = cooperative.members.of_rows(names)
    for name, member in zip(names, members, strict=True):
        if member and member.name.casefold() != name.casefold():
            print(f"{name} is taken to be the member {member.name}.", file=sys.stderr)
    return members


def _revoked(cooperative: Cooperative, members: Sequence[Member | None]) -> set[Member]:
    """Those of them that get no code, which it says."""
    revoked = [member for member in members if member and member.key in cooperative.roster.barred]
    for member in revoked:
        print(f"{member.name} was revoked, and is left out; 'tenfold coop reinstate' undoes that.", file=sys.stderr)
    return set(revoked)


def _members_in(cooperative: Cooperative, table: Table) -> list[Member]:
    """Each row must be one."""
    names = full_names(table)
    rows = (
        one or cooperative.member(name) for name, one in zip(names, _members_of_rows(cooperative, names), strict=True)
    )
    return table.parse(lambda _: next(rows))  # So that an error is given its line.


def _print_codes(table: Table, codes: list[str | None]) -> None:
    """A table keeps its other columns, such as the addresses to mail the codes to."""
    sys.stdout.buffer.write(table.with_column("invitation", codes).encode())


async def _quota(arguments: argparse.Namespace) -> None:
    ways = [way for way in (arguments.name, arguments.table, arguments.all) if way]
    if len(ways) != 1 or (arguments.name and not arguments.quota):
        raise BadInputError("give a member's NAME and a SIZE, or else --table QUOTAS.csv, or else --all SIZE")
    async with _informed(arguments) as cooperative:
        if arguments.table:
            _set_quotas(cooperative, members_table(arguments.table))
        elif arguments.all:
            count = cooperative.raise_quotas(arguments.all)
            print(f"Raised to {show_size(arguments.all)}: {counted(count, 'member')}. The others keep what they have.")
            print(f"Those who are invited from now on get {show_size(cooperative.usual_quota_bytes)}.")
        else:
            cooperative.set_quota(_meant(cooperative, arguments.name), arguments.quota)
    say_signed(cooperative)


def _parse_id(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise BadInputError("a member's id has 64 hexadecimal digits")
    return bytes.fromhex(text)


def _set_quotas(cooperative: Cooperative, table: Table) -> None:
    """A row with no quota leaves the member's as it is."""
    if not any(sizes := read_quotas(table)):
        raise BadInputError("no row of the table has a quota; it needs a column named quota")
    rows = zip(_members_in(cooperative, table), sizes, strict=True)
    if not (quotas := {member: size for member, size in rows if size and size != cooperative.quota_of(member)}):
        raise RefusedError("nothing was changed: every member in the table has that quota already")
    lowered = sum(size < cooperative.quota_of(member) for member, size in quotas.items())
    cooperative.set_quotas(quotas)
    print(f"Quotas: {len(quotas) - lowered:,} raised, {lowered:,} lowered, {len(sizes) - len(quotas):,} unchanged.")


async def _rekey(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        if arguments.server:
            cooperative.rekey_server(arguments.name)
            say_signed(cooperative)
            return print(f"Then send the volunteer {write_invitation(cooperative, arguments.name)}, privately.")
        if arguments.id:
            name = cooperative.adopt(Member(arguments.name, arguments.id, cooperative.usual_quota_bytes)).name
        else:
            name = _meant(cooperative, arguments.name)
        before_bytes = cooperative.quota_of(cooperative.member(name))
        cooperative.rekey(name)
        print(cooperative.member_invitation(name).code())
    with redirect_stdout(sys.stderr):
        say_signed(cooperative)
        print("Send the member this code, by a way that the lost device cannot read.")
        if (lent_bytes := cooperative.quota_of(cooperative.member(name))) > before_bytes:
            print(f"To make room for a restore, their quota is now {show_size(lent_bytes)}.", end=" ")
            print(f"The first roster that you sign after {LOAN_DAYS} days sets it back.")


async def _revoke(arguments: argparse.Namespace) -> None:
    if not (arguments.names or arguments.table):
        raise BadInputError("name the members to revoke, or give a table of them with --table")
    async with _informed(arguments) as cooperative:
        if table := arguments.table and members_table(arguments.table):
            table.check_all_meant("revoke")
        listed = _members_in(cooperative, table) if table else []
        members, barred = [*map(cooperative.members.meant_by, arguments.names), *listed], cooperative.roster.barred
        cooperative.revoke(*(member.name for member in members))
    if again := [member.name for member in members if member.key in barred]:
        print(f"Revoked already in this folder's roster: {some(again)}.")
    say_signed(cooperative)


async def _reinstate(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        cooperative.reinstate(_meant(cooperative, arguments.name))
    say_signed(cooperative)
    print("All their devices and codes then work again. If one was lost or stolen, run 'tenfold coop rekey' first.")


async def _refresh(arguments: argparse.Namespace) -> None:
    async with _informed(arguments) as cooperative:
        if arguments.status and cooperative.roster.successions:
            print("The status file has no server's own key. To list those, run this without it.", file=sys.stderr)
        cooperative.refresh(await _own_keys(arguments, cooperative))
    say_signed(cooperative)


async def _gateway(arguments: argparse.Namespace) -> None:
    if not bool(arguments.url) == bool(arguments.page) != arguments.none:
        raise BadInputError("give the gateway's address and --page, or else only --none")
    sites = None if arguments.none else Sites(arguments.url, arguments.page)
    async with _informed(arguments) as cooperative:
        if sites:
            write_page(cooperative.path / "page", sites.gateway)
            print(f"Put the files of {cooperative.path / 'page'} at {sites.page}, and again after each upgrade.")
        if sites != sites_in(cooperative.roster):
            cooperative.name_gateway(sites)
    say_signed(cooperative)


async def _own_keys(arguments: argparse.Namespace, cooperative: Cooperative) -> dict[bytes, bytes]:
    return await ask_own_keys(cooperative) if cooperative.roster.successions and not arguments.status else {}


async def _enable(arguments: argparse.Namespace) -> None:
    if arguments.stopped:
        if arguments.feature or arguments.status:
            raise BadInputError("--stopped switches every feature on and asks no server, so it goes alone")
        return _enable_stopped(arguments.dir)
    async with _informed(arguments) as cooperative:
        is_on = {*cooperative.roster.features}
        wanted = {arguments.feature, *REQUIRED} if arguments.feature else (REQUIRED - is_on or FEATURES)
        wanted = wanted | {PROTOCOL_6} if PROTOCOL_7 in wanted else wanted
        lacking, overview = _not_yet_on(wanted, cooperative.roster), await _overview(arguments, cooperative)
        if all(server.state == "down" for server in overview.servers):
            raise RefusedError("nothing was changed: no server is up. If they were stopped to upgrade, add --stopped")
        for feature in lacking:
            check_enough_have(feature, cooperative.roster, overview)
        cooperative.enable(lacking, await _own_keys(arguments, cooperative))
    say_signed(cooperative)
    _say_enabled(lacking)


def _enable_stopped(path: Path) -> None:
    """Nothing is known of the servers' releases, so the roster shuts out every older one."""
    with Cooperative.open(path) as cooperative:
        cooperative.enable(lacking := _not_yet_on(FEATURES, cooperative.roster))
    print(f"Signed roster {cooperative.roster.serial}. Copy {cooperative.path / ROSTER_FILE} over the file")
    print(f"'{ROSTER_FILE}' in one server's folder, and start that server first. The others fetch it when they start.")
    _say_enabled(lacking)


def _not_yet_on(features: Iterable[str], roster: Roster) -> list[str]:
    if not (lacking := sorted({*features} - {*roster.features})):
        raise RefusedError("nothing was changed: that is already on in this folder's roster, which may need publishing")
    return lacking


def _say_enabled(features: list[str]) -> None:
    print(f"It switches on {', '.join(features)}.")
    if PROTOCOL_6 in features or PROTOCOL_7 in features:
        release = "0.9.0" if PROTOCOL_7 in features else "0.8.0"
        print(f"Servers and devices with a release before {release} are then shut out, until they upgrade.")


def _catch_up(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        own, quotas = cooperative.roster, {one: cooperative.quota_of(one) for one in cooperative.members.all}
        grid, raw = read_roster(arguments.roster, own.cooperative)
        rekeyed = cooperative.catch_up(grid, raw, own_quotas=arguments.own_quotas)
    names = {key: member.name for member in cooperative.members.all for key in cooperative.possible_ids(member)}
    roster = cooperative.roster
    for before, quota_bytes in quotas.items():
        if (member := cooperative.member(before.name)).key != before.key:
            print(f"The other copy has invited {member.name} anew. 'tenfold coop code' prints the code that now works.")
        if quota_bytes != (new_bytes := cooperative.quota_of(member)):
            print(f"The quota of {member.name} is the servers': {show_size(new_bytes)}.")
    for key in sorted((own.barred - roster.barred) - roster.by_key.keys()):
        print(f"The other copy has reinstated {names.get(key, key.hex())}. If they should stay out, revoke them again.")
    for key in sorted((roster.barred - (own.barred & grid.barred)) - {*roster.by_key, *cooperative.ids.replaced()}):
        print(f"Only one copy had revoked {names.get(key, key.hex())}, who is shut out unless you reinstate them.")
    for server in own.servers:
        if _server_row(roster, roster.by_key[server.key]) != _server_row(own, server):
            print(
                f"A server is now listed as: {', '.join(filter(None, _server_row(roster, roster.by_key[server.key])))}."
            )
    if (sites := sites_in(roster)) != sites_in(own):
        used = f"the gateway {sites.gateway} and the page {sites.page}" if sites else "no gateway"
        print(f"Links use {used}, as in the other copy. 'tenfold coop gateway' changes that.")
    for server in grid.servers:
        if server.key in roster.barred - grid.barred:
            print(f"This shuts out {server.name}. If it should stay, run 'tenfold coop recall' before you publish.")
    for key in {names.get(key, key): key for key in rekeyed}.values():
        name = roster.by_key[key].name if key in roster.by_key else names.get(key, key.hex())
        where = write_invitation(cooperative, name) if key in roster.by_key else "'tenfold coop code'"
        print(f"Both copies had rekeyed {name}. Send them the new key: {where}.")
    print("Members who were invited from the other copy keep their keys; list them by the same names and quotas.")
    if roster is grid:
        print(f"This folder now has roster {roster.serial}, as the servers do.")
    else:
        say_signed(cooperative)


def _server_row(roster: Roster, server: ServerEntry) -> tuple[str, ...]:
    state = "gone" if server.key in roster.barred else "retired" if server.retired else ""
    return server.name, server.address, show_size(server.capacity_bytes), server.zone, server.contact, state


async def _list(arguments: argparse.Namespace) -> None:
    with Cooperative.open(arguments.dir) as cooperative:
        roster, members = cooperative.roster, cooperative.members.all
    used = None
    if arguments.usage:
        async with _informed(arguments) as cooperative:
            identity, book = cooperative.identity(), cooperative.book
        used = await ask_usage(identity, book, members)
    print(f"Roster {roster.serial}\n")
    print_table(
        [
            ("SERVER", "ADDRESS", "DISK", "ZONE", "CONTACT", "", ""),
            *((*_server_row(roster, server), ", ".join(server.handicaps)) for server in roster.servers),
        ]
    )
    print()
    print_members(members, cooperative.book, used)
