"""`tenfold server`: a volunteer's commands."""

import argparse
import asyncio
import json
import math
import sys
import time
from contextlib import closing, suppress
from datetime import timedelta
from importlib.resources import files
from typing import cast

import msgspec

from tenfold.admin import access, holdups, traffic
from tenfold.admin.backlog import Backlog
from tenfold.admin.census import Census, listed_servers
from tenfold.admin.groups import Losses, counted
from tenfold.admin.overview import state_of
from tenfold.cli.options import SERVER_FOLDER, Verbs, checked, folder
from tenfold.cli.pasted import add_code, read_invitation
from tenfold.cli.systemd import unit_arguments, unit_word
from tenfold.cli.table import print_table
from tenfold.config.disks import accept_disk
from tenfold.config.flash import suits_log
from tenfold.config.members import read_members
from tenfold.config.running import running_pid
from tenfold.config.server import KEY_REPLACED, ServerFolder, create_server, load_server, mount_point_of, rekey_server
from tenfold.config.settings import SETTINGS, SETTINGS_FILE, check_new_bandwidth, default_listen
from tenfold.config.units import show_size
from tenfold.errors import OutcomeUnknownError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.format.deed import Role
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.group_messages import Reopen
from tenfold.protocol.wire.messages import Message, Refused
from tenfold.protocol.wire.status_messages import OUT_OF_TRAFFIC, GetGroups, GetStatus, GroupStatuses, Leave, Status
from tenfold.server.limits.traffic import TrafficAccount
from tenfold.server.run import run_server

POLL_S = 0.25
START_S = 60
DECLARING_S = 30
CHOSEN_ON_JOINING = ("log", "disk", "bandwidth", "traffic", "renewal", "listen", "address", "router", "metrics")


class _NewRosterError(RefusedError):
    """The server has a newer roster than the command."""


class _RestingError(UnavailableError):
    pass


class _Once(argparse.Action):
    def __call__(
        self, parser: argparse.ArgumentParser, namespace: argparse.Namespace, value: object, _: str | None = None
    ) -> None:
        if getattr(namespace, self.dest) is not None:
            raise argparse.ArgumentError(self, "a server has one data folder; for a second disk, run a second server")
        setattr(namespace, self.dest, value)


def add_server(parser: argparse.ArgumentParser) -> None:
    verbs = Verbs(parser, "the server's own folder, with its keys and settings", default=SERVER_FOLDER)
    join = verbs.add("join", _join, "set a server up from its invitation")
    add_code(join)
    join.add_argument(
        "--data", type=folder, required=True, action=_Once, metavar="FOLDER", help="a new folder for its shares"
    )
    for name in CHOSEN_ON_JOINING:
        join.add_argument(f"--{name}", type=checked(SETTINGS[name].check), help=SETTINGS[name].meaning)
    add_code(verbs.add("rekey", _rekey, "give the server the key in a new invitation, and keep its data"))
    verbs.add("run", lambda arguments: run_server(arguments.dir), "run the server in the foreground")
    verbs.add("accept-disk", _accept_disk, "let the server start on a new disk, or on a folder that it has refused")
    verbs.add("declare-lost", _declare_lost, "give up the lost disks of this server's groups, so that new files work")
    status = verbs.add("status", _status, "show how the running server is")
    status.add_argument("--json", action="store_true", help="print JSON")
    status.add_argument("--wait", action="store_true", help="first wait until it runs and has caught up")
    verbs.add("leave", _leave, "hand every share over, and return when the server can be switched off for good")
    usage = verbs.add("usage", _usage, "show what each member stores on the whole grid")
    usage.add_argument("members", type=folder, metavar="FILE", help="members.json from the cooperative's folder")
    verbs.add("unit", _unit, "print a systemd unit that runs this server")


def _join(arguments: argparse.Namespace) -> None:
    check_new_bandwidth(arguments.bandwidth or "unlimited")
    invitation = read_invitation(arguments.code, Role.SERVER)
    keys = invitation.keys
    entry = Roster.verify(invitation.roster, keys.cooperative).by_key[keys.identity().key]
    values = {"data": str(arguments.data), "listen": default_listen(arguments.address or entry.address)}
    if mount := mount_point_of(arguments.data):
        values["mount"] = str(mount)
    values |= {name: value for name in CHOSEN_ON_JOINING if (value := getattr(arguments, name))}
    if "log" not in values and suits_log(arguments.dir, arguments.data):
        values["log"] = "here"
    create_server(arguments.dir, invitation, values)
    print(f"Joined as {entry.name}. The settings are in {arguments.dir / SETTINGS_FILE}.")
    if load_server(arguments.dir).settings.is_log_apart:
        print(f"New saves go first to a log in {arguments.dir}, which takes up to 128 MiB there.")
    print(f"It works best if others can reach {arguments.address or entry.address} by both UDP and TCP.")
    print("Start it with 'tenfold server run'.")


def _rekey(arguments: argparse.Namespace) -> None:
    rekey_server(arguments.dir, read_invitation(arguments.code, Role.SERVER))
    print("The server has its new key. Start it again.")


def _accept_disk(arguments: argparse.Namespace) -> None:
    accept_disk(server := load_server(arguments.dir))
    print(f"The server will start on {server.settings.data} as it is, and fetch what that lacks. Start it now.")


async def _declare_lost(arguments: argparse.Namespace) -> None:
    """Every server is asked, since a holder that has kept its disk may be the last to notice.

    Servers remember a declaration for a while, and it cannot be taken back. So it waits until they could obey it.
    """
    server, declared, deadline = load_server(arguments.dir), set[Group](), time.monotonic() + DECLARING_S
    with closing(Census(server.identity)) as census:
        await census.exchange_news(book := await census.book_of(server))
        roster, asked = book.roster, listed_servers(book)
        while asked:
            heard = {one: status for one, status in zip(asked, await census.statuses(asked), strict=True) if status}
            lost = {Group(roster.placement.bits, prefix) for one in heard.values() for prefix in one.bereft_groups}
            if not (lost := {group for group in lost if roster.has_sat(server.entry.key, group)}):
                break
            if time.monotonic() > deadline:
                raise _unfinished(lost, declared)
            if lost - declared:
                declared |= lost & await _with_all_holders(census, roster, heard)
            pairs = [(one, group) for one in heard for group in lost & declared if roster.has_sat(one.key, group)]
            await asyncio.gather(*(census.ask(one, Reopen.of(group)) for one, group in pairs), asyncio.sleep(POLL_S))
            asked = [one for one in asked if any(roster.has_sat(one.key, group) for group in lost)]
    if declared:
        print(f"New files can be made again in {counted(len(declared), 'group')}. Older ones need 'tenfold revive'.")
    else:
        print("None of this server's groups is waiting for lost disks.")


async def _with_all_holders(census: Census, roster: Roster, heard: dict[ServerEntry, Status]) -> set[Group]:
    """The groups whose holders have all answered or are revoked, by the word of one that reports lost disks."""
    present = {one.key for one in heard} | roster.barred
    replies = await census.ask_all([one for one, status in heard.items() if status.bereft_groups], GetGroups())
    told = (one for reply in replies if isinstance(reply, GroupStatuses) for one in reply.groups)
    return {one.group for one in told if present.issuperset(one.holders)}


def _unfinished(lost: set[Group], declared: set[Group]) -> TenfoldError:
    """For the groups that are still waiting when the time is up."""
    if lost & declared:
        return OutcomeUnknownError(
            f"the disks of {counted(len(declared), 'group')} were declared lost, which may yet take effect;"
            " see 'tenfold doctor', and run this again"
        )
    done = f"the disks of {counted(len(declared), 'group')} were declared lost, but not those of the rest"
    return UnavailableError(
        f"{done if declared else 'no disk was declared lost'}:"
        " every holder must run or be revoked first; 'tenfold doctor' names the others"
    )


async def _ask(server: ServerFolder, request: Message) -> Message:
    if not running_pid(server.path):
        raise UnavailableError(f"the server in {server.path} is not running; start it with 'tenfold server run'")
    if not server.has_key_under(server.roster):
        raise RefusedError(KEY_REPLACED)
    with closing(Census(server.identity)) as census:
        reply = await census.ask(server.local_entry, request)
    if traffic.is_resting(reply):
        raise _RestingError(f"{OUT_OF_TRAFFIC}; to go on now, {traffic.RAISE_ADVICE}")
    if isinstance(reply, Refused):
        raise (_NewRosterError if reply.roster > server.roster.serial else RefusedError)(reply.detail or reply.reason)
    if not reply:
        raise UnavailableError(f"the server does not answer on {server.local_entry.address}; try 'tenfold doctor'")
    return reply


async def _ask_status(server: ServerFolder) -> Status:
    """A command may wait for days. If the keeper changes meanwhile, it goes on once the folder has the new roster."""
    for _ in range(round(START_S / POLL_S)):
        with suppress(_NewRosterError):
            return cast(Status, await _ask(load_server(server.path), GetStatus()))
        await asyncio.sleep(POLL_S)
    return cast(Status, await _ask(server, GetStatus()))


async def _when_ready(server: ServerFolder) -> Status:
    """Catching up may take any time, but starting does not."""
    deadline = time.monotonic() + START_S
    while True:
        try:
            if (status := await _ask_status(server)).is_caught_up:
                return status
        except UnavailableError as error:
            if isinstance(error, _RestingError) or time.monotonic() > deadline:
                raise
        await asyncio.sleep(POLL_S)


async def _status(arguments: argparse.Namespace) -> None:
    server = load_server(arguments.dir)
    try:
        status = await (_when_ready if arguments.wait else _ask_status)(server)
    except _RestingError:
        figures = TrafficAccount(server.path, server.settings).figures()
        if arguments.json:
            _print_json(server, "resting", {"traffic": figures})
        else:
            print_table([("Server", server.entry.name), ("State", "resting"), ("Traffic", traffic.described(figures))])
        raise
    state = state_of(status, server.entry.retired)
    if arguments.json:
        _print_json(server, state, msgspec.structs.asdict(status))
    else:
        _print_status(server, state, status)
    if arguments.wait and status.missed:
        raise UnavailableError("the server runs, but lacks what it names above; replace no other disk meanwhile")


def _print_status(server: ServerFolder, state: str, status: Status) -> None:
    rate = server.settings.bandwidth_bytes_s
    limit = f"at most {show_size(rate)}/s each way, for repair and large transfers" if rate else "no limit"
    if status.traffic and 0 < (slowed_to := status.traffic.slowed_to_bytes_s) < (rate or math.inf):
        limit = f"repair and large transfers are slowed to {show_size(slowed_to)}/s, so that the month's traffic lasts"
    repaired = f"{status.repairs_done:,} done, {show_size(status.repair_bytes)} fetched"
    advice = "It should be open for both UDP and TCP; 'tenfold doctor' has other servers try it"
    if status.closed or status.unreachable:
        advice = access.improvement(status, server.settings.listen)
    allowed = show_size(min(status.disk_bytes, server.disk_bytes))
    print_table(
        [
            ("Server", f"{server.entry.name} at {status.address}"),
            ("Release", status.release),
            ("Port", f"{access.how_reached(status, server.roster)}. {advice}"),
            ("State", f"{state}, running for {timedelta(seconds=status.uptime_s)}, with roster {status.roster}"),
            ("Disk", f"{show_size(status.used_bytes)} of {allowed} in {server.settings.data}"),
            ("Groups", status.groups),
            ("Connections", status.connections),
            ("Repair", f"{status.repairs_waiting:,} waiting, {repaired}"),
            *(("", sentence) for sentence in Backlog.of([status]).sentences()),
            ("Bandwidth", limit),
            ("Traffic", traffic.described(status.traffic) if status.traffic else "not counted by this release"),
            ("Scrubbing", f"{show_size(status.scrubbed_bytes)} checked, {status.damage_found:,} damaged"),
        ]
    )
    for holdup in *holdups.owed(status), *holdups.missed(status):
        print(f"\n{holdup}.")
    if status.traffic and (shortage := traffic.shortage(status.traffic)):
        print(f"\nIn this grid, {shortage}.")
    if status.traffic and (narrowness := traffic.narrowness(status.traffic, rate)):
        print(f"\nIn this grid, {narrowness}.")
    if (losses := Losses.of([status])).warning:
        print(f"\nOn this server, {losses.warning}")


def _print_json(server: ServerFolder, state: str, figures: dict[str, object]) -> None:
    def plain(value: bytes | msgspec.Struct) -> object:
        return value.hex() if isinstance(value, bytes) else msgspec.structs.asdict(value)

    facts = {"name": server.entry.name, "id": server.entry.key.hex(), "state": state}
    print(json.dumps(facts | figures, indent=2, default=plain))


async def _leave(arguments: argparse.Namespace) -> None:
    server = load_server(arguments.dir)
    status = await _ask_status(server)
    if status.councils is None:
        raise RefusedError(
            f"the running server is of release {status.release}, which cannot tell when its shares have moved; "
            "restart it first"
        )
    if not status.departing and (staying := await _count_staying(server)) < TOTAL_SHARES:
        raise RefusedError(
            f"only {staying} servers would stay, not counting those that are down or leaving; "
            "the cooperative must admit another one first"
        )
    await _ask(server, Leave())
    shown = ""
    while (status := await _ask_status(server)).groups or not status.departing:
        if not status.departing:  # It has started again on another data folder.
            raise RefusedError("the server no longer knows that it is leaving; is its own disk mounted?")
        if (progress := _progress(status)) != shown:
            print(shown := progress, flush=True)
        await asyncio.sleep(POLL_S)
    print("Every share is handed over. Stop the server, and ask the cooperative to retire it with --gone.")


async def _count_staying(server: ServerFolder) -> int:
    with closing(Census(server.identity)) as census:
        await census.exchange_news(book := await census.book_of(server))
        others = [other for other in listed_servers(book) if other.key != server.entry.key and not other.retired]
        return sum(status is not None and not status.leaving for status in await census.statuses(others))


def _progress(status: Status) -> str:
    text = ". ".join([f"Groups still to hand over: {status.groups}", *holdups.owed(status)])
    if status.councils:
        text += (
            f". In {status.councils}, too few other servers are known to stay; "
            "if that lasts, ask the cooperative to retire this one without --gone"
        )
    return text


async def _usage(arguments: argparse.Namespace) -> None:
    from tenfold.cli.members import ask_usage, print_members

    server, members = load_server(arguments.dir), read_members(arguments.members)
    with closing(Census(server.identity)) as census:
        book = await census.book_of(server)
    print_members(members, book, await ask_usage(server.identity, book, members))


def _unit(arguments: argparse.Namespace) -> None:
    server = load_server(arguments.dir)
    data = server.settings.data.resolve()
    template = (files("tenfold.server") / "tenfold.service").read_text()
    unit = template.format(
        user=server.path.owner(),
        command=unit_arguments(sys.executable, "-m", "tenfold", "server", "run", "--dir", server.path),
        folder=unit_word(server.path),
        data=unit_word(data),
        optional_data=unit_word(f"-{data}"),
        data_argument=unit_arguments(data),
    )
    print(unit, end="")
