"""Finds what is wrong with a device or a server. It mends nothing."""

import asyncio
import os
import shutil
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from tenfold.admin import access, holdups, traffic
from tenfold.admin.census import LACK_MEMBERS, Census, NamelessError, listed_servers
from tenfold.admin.clocks import WrongClocks, show_offset
from tenfold.admin.groups import (
    Blockage,
    Losses,
    count_undecided,
    count_unrecoverable,
    counted,
    has_no_room,
    is_hung,
    no_room_advice,
    what_is_full,
)
from tenfold.admin.overview import STALLED_MS, Overview, state_of, take_overview
from tenfold.admin.status_page.render import verdict
from tenfold.admin.suspects import find_suspects
from tenfold.admin.upgrades import cost_of_waiting
from tenfold.base import system
from tenfold.config.device import Device, load_device
from tenfold.config.disks import DataDisk
from tenfold.config.flash import suits_log
from tenfold.config.keys import KEYS_FILE
from tenfold.config.running import running_pid
from tenfold.config.server import KEY_REPLACED, ServerFolder, load_server
from tenfold.config.settings import SETTINGS_FILE
from tenfold.config.text import cannot_listen
from tenfold.config.units import show_size
from tenfold.errors import TenfoldError, UnavailableError
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net.names import split_address
from tenfold.protocol.file.reading import LIARS, WRITE_QUORUM
from tenfold.protocol.membership.addresses import AddressBook, introducers_of
from tenfold.protocol.membership.handicaps import HANDICAPPED_SHARES
from tenfold.protocol.membership.placement import COUNCIL_SIZE
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import OUT_OF_TRAFFIC, GetStatus, Reach, Reached, Status

NAMED_SERVERS = 5
CALLERS = 3
NEARLY_NO_ROOM_BYTES = 1 << 20


class Finding(NamedTuple):
    grade: str
    text: str


def _ok(text: str) -> Finding:
    return Finding("ok", text)


def _note(text: str) -> Finding:
    return Finding("note", text)


def _problem(text: str) -> Finding:
    return Finding("PROBLEM", text)


async def examine_device(path: Path) -> AsyncIterator[Finding]:
    try:
        device = load_device(path)
        yield _ok(f"this member's id is {device.identity.key.hex()}")
        yield _privacy(path)
        with closing(Census(device.identity)) as census:
            book = device.book()
            yield await _roster(census, book, device)
            if cost := cost_of_waiting(book.roster.features):
                yield _note(cost)
            answers = await census.all_statuses(book)
            servers = [server for server in answers if not server.retired]
            statuses = [answers[server] for server in servers]
            blockage = await census.blockage(book.roster, answers)
            witnesses = _witnesses(statuses, blockage)
            for finding in (
                _grid(servers, statuses),
                *witnesses,
                *_hung(answers),
                *_unfit(answers),
                *_suspects(answers),
                *_room(answers, blockage),
            ):
                yield finding
            too_old = {one: status for one in answers if (status := census.too_old.get(one.key))}
            if shut_out := [one for one, status in too_old.items() if state_of(status, one.retired) != "left"]:
                yield _problem(
                    f"the roster shuts out the release on {_names(shut_out, NAMED_SERVERS)}, so those count as down;"
                    " have them upgraded, retired ones too, since they still have shares"
                )
            if resting := [server for server in servers if server.key in census.resting]:
                yield _note(
                    f"today's traffic is used up on {_names(resting, NAMED_SERVERS)}. The shares there are kept:"
                    " wait for midnight UTC, or have the volunteers raise 'traffic', and do not use --gone"
                )
            if nameless := [server for server in servers if server.key in census.nameless]:
                yield _note(f"no name server answers for {_names(nameless, NAMED_SERVERS)}, which may well be up")
            async for finding in _ports(census, [server for server in servers if answers[server]]):
                yield finding
            for finding in *_clocks(await census.wrong_clocks(answers)), *_blockage(book, blockage):
                yield finding
            if verdict(Overview.of(book.roster.serial, list(answers.items()), blockage))[0] == "bad":
                tone, headline = verdict(await take_overview(census, book))  # That counts with more care.
                if tone == "bad":
                    yield _problem(f"in all, as 'tenfold status' says: {headline.partition('; ')[0]}")
    except (TenfoldError, OSError) as error:
        yield _problem(str(error))


async def examine_server(path: Path) -> AsyncIterator[Finding]:
    try:
        server = load_server(path)
        yield _ok(f"the settings of {server.entry.name} are readable")
        yield _privacy(path)
        yield _data_folder(server)
        if not server.settings.is_log_apart and suits_log(path, server.settings.data):
            yield _note(f"its own folder is on flash; for quicker saves, set 'log = here' in {path / SETTINGS_FILE}")
        if _is_full(path):
            yield _problem(f"the disk of its own folder {path} is full; free some room, or it cannot keep its notes")
        if not server.has_key_under(server.roster):
            raise TenfoldError(KEY_REPLACED)
        with closing(Census(server.identity)) as census:
            status = await census.ask(server.local_entry, GetStatus())
            if isinstance(status, Status):
                for finding in _running(status, server):
                    yield finding
            elif traffic.is_resting(status):
                yield _problem(f"{OUT_OF_TRAFFIC}; to go on now, {traffic.RAISE_ADVICE}")
            else:
                yield await _not_answering(server)
            book = await census.book_of(server) if isinstance(status, Status) else server.book()
            yield await _roster(census, book, server)
            others = [other for other in listed_servers(book) if other.key != server.entry.key]
            if isinstance(status, Status):
                if lacking := sorted({*book.roster.features} - {*status.features}):
                    yield _problem(f"release {status.release} lacks {', '.join(lacking)}, which the grid uses; upgrade")
                statuses = dict(zip(others, await census.statuses(others), strict=True))
                callers = sorted(
                    (other for other in others if statuses[other]), key=lambda one: bool(introducers_of(one))
                )
                yield await _reachability(census, callers, server, status)
                if silent := [other for other in others if not (statuses[other] or other.retired)]:
                    yield _note(
                        f"this machine cannot reach {_names(silent, NAMED_SERVERS)}. If 'tenfold status' shows them"
                        " as up from elsewhere, a router or a firewall is in the way"
                    )
                if charges := find_suspects({**statuses, server.entry: status}).get(server.entry):
                    yield _problem(f"this server {charges.text}; {charges.advice}")
                if status.unreached:
                    yield _note(
                        f"it cannot call {access.named(status.unreached, book.roster)} directly, though they call it;"
                        " a firewall, a broken route or a lack of IPv6 is in the way"
                    )
                if own_s := (await census.wrong_clocks(statuses)).own_s:
                    yield _own_clock(own_s)
    except (TenfoldError, OSError) as error:
        yield _problem(str(error))


def _privacy(path: Path) -> Finding:
    if not any(system.is_private(part) for part in (path, path / KEYS_FILE)):
        return _problem(f"other users can read the keys; run: {system.command_to_make_private(path)}")
    return _ok("the keys are private")


async def _roster(census: Census, book: AddressBook, folder: Device | ServerFolder) -> Finding:
    try:
        await census.exchange_news(book)
    except NamelessError:
        raise
    except UnavailableError as error:
        return _problem(
            f"{error}; check this machine's network, whether roster {book.roster.serial} is too old,"
            " and that the servers run release 0.7.0 or later"
        )
    if await census.find_rival(book.roster, await census.all_serials(book)):
        return _problem(
            "some servers' roster and the one here were signed from different copies of the cooperative's folder;"
            " the cooperative must join the two, as 'tenfold publish' on the roster here explains"
        )
    own, newest = folder.roster.serial, book.roster.serial
    if own < newest:
        return _note(f"the roster here is old: number {own}, and the grid has {newest}; it is fetched on the next use")
    return _ok(f"roster {own} is the newest")


def _grid(servers: list[ServerEntry], statuses: list[Status | None]) -> Finding:
    silent = [server for server, status in zip(servers, statuses, strict=True) if not status]
    if not silent:
        return _ok(f"all {len(servers)} servers answer")
    text = f"{len(silent)} of {len(servers)} servers cannot be reached: {_names(silent, NAMED_SERVERS)}"
    if len(servers) - len(silent) < WRITE_QUORUM:
        return _problem(f"{text}; saves need {WRITE_QUORUM} or more")
    return _note(text)


async def _ports(census: Census, answering: list[ServerEntry]) -> AsyncIterator[Finding]:
    if closed := [server for server in answering if introducers_of(server)]:
        text = f"{counted(len(closed), 'closed server')}, reached through introducers: {_names(closed, NAMED_SERVERS)}"
        is_many = TOTAL_SHARES * len(closed) > HANDICAPPED_SHARES * len(answering)
        yield (
            _note(f"{text}. Beyond three in ten, their disks go partly unused; have some ports opened")
            if is_many
            else _ok(text)
        )
    answering = [server for server in answering if not introducers_of(server)]
    found = dict(zip(answering, await asyncio.gather(*map(census.knock, answering)), strict=True))
    for way, grade, effect, shut in (
        ("UDP", _note, "first requests are slower", [server for server in found if found[server] == (False, True)]),
        ("TCP", _problem, "large reads and saves fail", [server for server in found if found[server] == (True, False)]),
    ):
        if shut and len(shut) == len(found):
            yield grade(f"this machine's network blocks {way}, so {effect}; let {way} out in its firewall")
        elif shut:
            yield _note(f"{way} does not get through to {_names(shut, NAMED_SERVERS)}; their volunteers must open it")


def _witnesses(statuses: list[Status | None], blockage: Blockage) -> Iterator[Finding]:
    """Servers that answer but cannot catch up leave files unavailable."""
    if (losses := Losses.of(statuses)).warning:
        yield _problem(losses.warning)
    elif renewed := {prefix for status in statuses if status for prefix, _ in status.old_files}:
        yield _note(f"{counted(len(renewed), 'group')} began afresh after losing disks; older files may be gone")
    if undecided := count_undecided(statuses):
        yield _problem(
            f"failed saves keep {counted(undecided, 'file')} from being read. Start any servers that are down. If that"
            " does not help, members find the files with 'tenfold check -r', and read or save each with its write cap"
        )
    if lost := count_unrecoverable(statuses):
        yield _problem(
            f"repair finds fewer than three shares of {counted(lost, 'file')}. Start any servers that are down, retired"
            " ones too. If disks were put back, run three of their servers on the folders that they used meanwhile."
            " If that does not help, members find the files with 'tenfold check -r', and 'tenfold revive' them from a"
            " copy"
        )
    if lacking := sum(status.lacks_history for status in statuses if status):
        yield _note(
            f"shares or history have yet to reach {counted(lacking, 'server')}; replace no other disk meanwhile"
        )
    if missing := sum(bool(status.missed) for status in statuses if status):
        yield _problem(
            f"some earlier versions cannot be brought to {counted(missing, 'server')}; start any servers that are down,"
            " retired ones too, and replace no other disk meanwhile. 'tenfold server status' there says why"
        )
    ready = [status.ready for status in statuses if status]
    if not all(ready):
        text = f"{ready.count(False)} servers are catching up, and do not count until they have"
        advice = "if that lasts, too many of their peers are away or emptied: tell the cooperative"
        yield _problem(f"{text}; {advice}") if ready.count(False) > LIARS and blockage.thin else _note(text)


def _hung(statuses: dict[ServerEntry, Status | None]) -> Iterator[Finding]:
    if hung := [server for server, status in statuses.items() if status and is_hung(status)]:
        yield _note(f"the disks of {_names(hung, NAMED_SERVERS)} have hung, so those servers count as down")


def _unfit(statuses: dict[ServerEntry, Status | None]) -> Iterator[Finding]:
    up = {server: status for server, status in statuses.items() if status}
    if failing := [server for server, status in up.items() if status.failing_disk]:
        yield _problem(f"damage keeps coming back on the disks of {_names(failing, NAMED_SERVERS)}; have them replaced")
    if damaged := [server for server, status in up.items() if status.damage_found and not status.failing_disk]:
        yield _note(f"some damage was found on the disks of {_names(damaged, NAMED_SERVERS)}")
    if lacking := [server for server, status in up.items() if status.lacks_quotas]:
        yield (_problem if len(lacking) == len(up) else _note)(
            f"the newest quotas have yet to reach {_names(lacking, NAMED_SERVERS)}; if that lasts, publish the"
            " cooperative's roster file again"
        )
    if lacking := [server for server, status in up.items() if status.lacks_members]:
        yield _problem(f"{_names(lacking, NAMED_SERVERS)} {LACK_MEMBERS}")
    if closed := [server for server, status in up.items() if status.unreachable]:
        yield _problem(f"other servers cannot connect to {_names(closed, NAMED_SERVERS)}; have their ports forwarded")


def _suspects(statuses: dict[ServerEntry, Status | None]) -> Iterator[Finding]:
    suspects = find_suspects({server: status for server, status in statuses.items() if status or not server.retired})
    if failing := [server for server, charges in suspects.items() if charges.failed_for]:
        yield _problem(
            f"{_names(failing, NAMED_SERVERS)} failed fellow holders' audits; have the disks tested or replaced"
        )
    if missing := [server for server, charges in suspects.items() if charges.unreliable_for]:
        grade = _problem if TOTAL_SHARES * len(missing) > LIARS * len(statuses) else _note
        yield grade(
            f"fellow holders often find {_names(missing, NAMED_SERVERS)} away or late; 'tenfold status' says more"
        )


def _room(statuses: dict[ServerEntry, Status | None], blockage: Blockage) -> Iterator[Finding]:
    causes = {server: cause for server, status in statuses.items() if status and (cause := what_is_full(status))}
    grade = _problem if blockage.full or len(causes) > TOTAL_SHARES - WRITE_QUORUM else _note
    for cause in sorted(set(causes.values())):
        names = _names([server for server in causes if causes[server] == cause], NAMED_SERVERS)
        yield grade(f"no new files fit in the {cause} of {names}; add {cause} or servers, or delete files")
    if filled := [
        one for one, status in statuses.items() if status and has_no_room(status.used_bytes, status.disk_bytes)
    ]:
        yield grade(no_room_advice(_names(filled, NAMED_SERVERS)))


def _clocks(wrong: WrongClocks) -> Iterator[Finding]:
    if wrong.own_s:
        yield _own_clock(wrong.own_s)
    grade = _problem if len(wrong.servers_s) > LIARS else _note
    offsets = {server: show_offset(ahead_s) for server, ahead_s in wrong.servers_s.items()}
    for offset in dict.fromkeys(offsets.values()):
        names = _names([server for server in offsets if offsets[server] == offset], NAMED_SERVERS)
        yield grade(f"the date is {offset} on {names}; their volunteers must set the clocks")


def _own_clock(ahead_s: int) -> Finding:
    return _problem(f"by the servers' dates, this machine's is {show_offset(ahead_s)}; set its clock")


def _blockage(book: AddressBook, blockage: Blockage) -> Iterator[Finding]:
    def entries(keys: Sequence[bytes]) -> list[ServerEntry]:
        return [server for key in keys if (server := book.find(key) or book.roster.by_key.get(key))]

    if blockage.doubtful and (groups := blockage.groups or blockage.unsavable):
        yield _problem(
            f"too few servers answered in time for the files in {counted(groups, 'group')}, but this machine's line"
            " may be to blame: other answers came late. Repeat this when the line is idle, or from another"
        )
    elif needed := entries(blockage.servers):
        advice = "Start them, or have the cooperative retire with --gone those that will not return"
        if blockage.unpolled:
            advice = (
                "Start them. For those that will not return, --gone is not enough: their keys must run once more, after"
                " 'tenfold coop recall' if they are revoked. See 'When many servers are lost' in the keeper's guide"
            )
        names = _names(needed, COUNCIL_SIZE)
        yield _problem(
            f"files in {counted(blockage.groups, 'group')} wait for some of these servers: {names}. {advice}"
        )
    elif missed := entries(blockage.councillors):
        yield _problem(
            f"files in {counted(blockage.unsavable, 'group')} cannot be saved: that takes all ten of a file's holders,"
            " or else eight of 11 servers, nine of 12, and more of a larger grid. Start some of these, or have the"
            f" cooperative retire with --gone those that will not return: {_names(missed, COUNCIL_SIZE)}"
        )
    elif blockage.unsavable:
        yield _problem(
            f"files in {counted(blockage.unsavable, 'group')} cannot be saved: fewer than {WRITE_QUORUM} of their"
            " servers are up and have caught up. Start the others, or admit servers that can stand in"
        )


def _names(servers: list[ServerEntry], most: int) -> str:
    names = ", ".join(f"{server.name} ({server.address})" for server in servers[:most])
    return names + (f" and {len(servers) - most} more" if len(servers) > most else "")


def _data_folder(server: ServerFolder) -> Finding:
    data = server.settings.data
    try:
        server.check_mounted()
        DataDisk(server).check_not_empty()
    except TenfoldError as error:
        return _problem(str(error))
    if not server.never_started and not (data.is_dir() and any(data.iterdir())):
        return _problem(f"the data folder {data} is empty or missing, though the server has run; is its disk mounted?")
    if not os.access(data, os.R_OK | os.W_OK | os.X_OK):
        return _problem(f"the data folder {data} cannot be written to; is its disk read-only, or another user's?")
    if _is_full(data):
        return _problem(
            f"the disk of the data folder {data} is full; has another program filled it? Free some room outside that"
            " folder, or the server may be unable to save, delete or start"
        )
    return _ok(f"the data folder {data} is there")


def _running(status: Status, server: ServerFolder) -> Iterator[Finding]:
    if status.is_caught_up:
        yield _ok("the server runs and has caught up")
    elif status.ready:
        yield _note("the server runs and counts, but is still fetching shares or earlier versions of files")
    else:
        yield _note("the server runs, and does not count until it has caught up with its peers")
    yield from (_note(f"it is still handing over. {holdup}") for holdup in holdups.owed(status))
    yield from (_problem(f"it lacks history. {holdup}") for holdup in holdups.missed(status))
    if (losses := Losses.of([status])).warning:
        yield _problem(f"on this server, {losses.warning}")
    if status.lacks_members:
        yield _problem(f"this server and all that it has asked {LACK_MEMBERS}")
    if status.uncarried_bytes:
        yield _problem(
            f"{show_size(status.uncarried_bytes)} of shares that were saved while this disk was missing wait in the"
            " server's own folder; they are taken in once the disk has room, so free some or raise 'disk'"
        )
    if status.disk_stalled_ms >= STALLED_MS:
        stalled_s = status.disk_stalled_ms // 1000
        if _is_full(server.path):
            yield _problem(f"the server has waited {stalled_s} s for room in its own folder; free some on its disk")
        else:
            yield _problem(f"the disk has not finished a write for {stalled_s} s")
    if status.traffic and (shortage := traffic.shortage(status.traffic)):
        yield _problem(shortage)
    if status.traffic and (narrowness := traffic.narrowness(status.traffic, server.settings.bandwidth_bytes_s)):
        yield _note(narrowness)
    if status.twin_address:
        yield _problem(f"another machine runs with this server's key, at {status.twin_address}; stop one of the two")
    if status.failing_disk:
        yield _problem("damage keeps coming back in shares that were fetched again; replace the disk")
    elif status.damage_found:
        yield _note(f"the disk was found damaged in {status.damage_found} places; if that grows, replace it")
    use = f"{show_size(status.used_bytes)} of {show_size(status.disk_bytes)} are in use"
    if what_is_full(status) == "memory":
        yield _problem(
            f"its list of files has reached {show_size(status.list_bytes)} of memory, so no new files fit here;"
            " add memory, or have the cooperative add servers"
        )
    if status.used_bytes > server.disk_bytes:
        yield _problem(
            f"{show_size(status.used_bytes)} are in use, which is more than the {show_size(server.disk_bytes)} allowed;"
            " shares move away only when the cooperative lowers this server's size with 'tenfold coop change --disk'"
        )
    elif what_is_full(status) == "disk":
        yield _problem(f"{use}, so files cannot grow here; free some disk or raise 'disk' in the settings")
    else:
        yield _ok(use)


def _is_full(folder: Path) -> bool:
    return shutil.disk_usage(folder).free < NEARLY_NO_ROOM_BYTES


async def _not_answering(server: ServerFolder) -> Finding:
    listen = server.settings.listen
    if pid := running_pid(server.path):
        return _problem(
            f"process {pid} does not answer on {listen}; it is paused, or the settings changed since it started"
        )
    try:
        (await asyncio.get_running_loop().create_server(asyncio.Protocol, *split_address(listen))).close()
    except OSError as error:
        return _problem(f"the server is not running, and {cannot_listen(listen, error)}")
    return _problem("the server is not running; start it with 'tenfold server run'")


async def _reachability(census: Census, answering: list[ServerEntry], server: ServerFolder, status: Status) -> Finding:
    """Only a call from outside shows whether a router or a firewall is in the way."""
    if status.closed or status.router:
        await census.ask(server.local_entry, Reach())
    replies = await census.ask_all(answering[:CALLERS], Reach(status.address))
    verdicts = [reply for reply in replies if isinstance(reply, Reached)]
    if status.introducers and not any(verdict.by_tcp for verdict in verdicts):
        advice = access.improvement(status, server.settings.listen)
        grade = _problem if status.unreachable else _note
        return grade(f"its port is {access.how_reached(status, server.roster)}. {advice}")
    if answering and not verdicts:
        return _note("other servers answer, but none could try this one's port in time; their name servers may be slow")
    if not verdicts:
        return _problem("no other server answers, so none could try this one's port")
    address = verdicts[0].address
    by_udp, by_tcp = any(verdict.by_udp for verdict in verdicts), any(verdict.by_tcp for verdict in verdicts)
    if by_udp and by_tcp:
        asked = f"; the router forwards that, as asked by {status.router}" if access.is_mapped(status) else ""
        return _ok(f"other servers reach it at {address}, by UDP and TCP{asked}")
    if by_udp or by_tcp:
        works, shut = ("UDP", "TCP") if by_udp else ("TCP", "UDP")
        return _problem(
            f"other servers reach {address} by {works}, but not by {shut}. Forward that port to "
            f"{server.settings.listen} for {shut} too, in the router and the firewall"
        )
    seen = f". They see it at {status.outside}" if status.outside not in ("", address) else ""
    return _problem(
        f"its port is unreachable: other servers get no answer at {address}. Forward that port, for UDP and TCP, to "
        f"{server.settings.listen} in the router and the firewall, or correct 'address' in the settings{seen}"
    )
