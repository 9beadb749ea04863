"""The verbs of `tenfold coop` that name trustees, take their approvals, and replace the keeper."""

import argparse
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from tenfold.admin.census import Census
from tenfold.admin.estate import Heir
from tenfold.admin.groups import counted
from tenfold.base.times import microseconds
from tenfold.cli.options import Verbs, checked
from tenfold.cli.passphrase import add_passphrase_option, add_passphrase_verb, chosen_passphrase
from tenfold.cli.signed import say_signed, write_invitation
from tenfold.cli.table import print_table
from tenfold.cli.trustee import print_succession
from tenfold.config.approvals import keep_approval
from tenfold.config.cooperative import KEY_FILE, MEMBERS_FILE, UNFINISHED_FILE, Cooperative
from tenfold.config.keys import ROSTER_FILE, read_roster
from tenfold.config.members import read_members
from tenfold.config.moves import read_moves, write_moves
from tenfold.config.private import locked
from tenfold.config.proposal import BASE_FILE, SUCCESSION_FILE, Proposal, propose, read_proposal
from tenfold.config.text import read_bounded
from tenfold.config.trustees import fingerprint, read_code, read_trustees
from tenfold.errors import BadInputError, OutcomeUnknownError, RefusedError, UnavailableError
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership.approvals import Consent
from tenfold.protocol.membership.keepers import QUORUM, TRUSTEES, Succession, Successions, first_serial
from tenfold.protocol.membership.roster import Roster
from tenfold.protocol.membership.takeover import Estate

_NAMED = 20


def add_succession_verbs(verbs: Verbs) -> None:
    add_passphrase_verb(verbs, KEY_FILE)
    trustees = verbs.add("trustees", _trustees, "name the five trustees, once; or show how ready a succession is")
    trustees.add_argument("codes", nargs="*", metavar="CODE", help="from 'tenfold trustee new', or files with them")
    approve = verbs.add("approve", _approve, "take three trustees' signatures for the change that was last refused")
    approve.add_argument("codes", nargs="+", metavar="CODE", help="from 'tenfold trustee sign', or files with them")
    proposal = verbs.add("propose", _propose, "make a new keeper's key, and a succession for the trustees to sign")
    proposal.add_argument("roster", type=Path, metavar="ROSTER", help="the last one that no thief has signed")
    theft = proposal.add_mutually_exclusive_group(required=True)
    theft.add_argument(
        "--stolen", type=checked(_past_s), metavar="TIME", help="the earliest that the former key can have been misused"
    )
    theft.add_argument("--not-stolen", action="store_true", help="it is lost, or its keeper hands over in good faith")
    proposal.add_argument("--members", type=Path, metavar="FILE", help="the former folder's members.json, if at hand")
    proposal.add_argument("--trustees", nargs=TRUSTEES, metavar="CODE", help="the next five, if they change")
    proposal.add_argument("--term", type=int, help="a higher one than the next, to outrank a rival succession")
    add_passphrase_option(proposal)
    take_over = verbs.add("take-over", _take_over, "become the keeper, with three trustees' signatures")
    take_over.add_argument("codes", nargs="+", metavar="CODE", help="from 'tenfold trustee sign', or files with them")
    take_over.add_argument(
        "--force", action="store_true", help="even if members or servers would be shut out, or rosters be undone"
    )


def _past_s(text: str) -> int:
    time_s = microseconds(text) // 10**6
    if not 0 <= time_s <= time.time():
        raise BadInputError(f"{text!r} is not between 1970 and now")
    return time_s


async def ask_own_keys(cooperative: Cooperative) -> dict[bytes, bytes]:
    with closing(Census(cooperative.identity())) as census:
        return await Heir(census, cooperative.book, cooperative.roster.successions).own_keys(trusting=True)


async def _trustees(arguments: argparse.Namespace) -> None:
    trustees = read_trustees(arguments.codes) if arguments.codes else ()
    with Cooperative.open(arguments.dir) as cooperative:
        if trustees and [one.trustees for one in cooperative.roster.successions] != [trustees]:  # It may be a repeat.
            cooperative.check_may_name_trustees()
            cooperative.name_trustees(trustees, await ask_own_keys(cooperative))
    if not (roster := cooperative.roster).successions:
        raise BadInputError("there are no trustees, so this key cannot be replaced; name five by their codes")
    print_table((one.name, fingerprint(one.key)) for one in roster.successions[-1].trustees)
    if trustees:
        _say_unlisted(roster, Estate())
        return say_signed(cooperative)
    with closing(Census(cooperative.identity())) as census:
        estate = await Heir(census, cooperative.book, roster.successions).estate(None)
    _say_unlisted(roster, estate)
    _say_members(cooperative, estate)


def _approve(arguments: argparse.Namespace) -> None:
    consents = [read_code(text, Consent) for text in arguments.codes]
    with Cooperative.open(arguments.dir) as cooperative:
        keep_approval(cooperative.path, cooperative.roster, consents)
    print("The trustees have approved. Now run the command that asked for it again.")


def _say_unlisted(roster: Roster, estate: Estate) -> None:
    servers = [server for server in roster.servers if not server.retired]
    lacking = [one.name for one in servers if estate.own_keys.get(one.key, one.keys.own or b"") != one.keys.own]
    print(f"The roster has the own keys of {len(servers) - len(lacking)} of {counted(len(servers), 'server')}.")
    if lacking:
        print(f"Run 'tenfold coop refresh' with a network, while these are up: {some(lacking)}.")


def _say_members(cooperative: Cooperative, estate: Estate) -> None:
    members = [member for member in cooperative.members.all if member.key not in cooperative.roster.barred]
    lacking = [member.name for member in members if member.key not in estate.enrolments]
    print(f"{len(members) - len(lacking):,} of {counted(len(members), 'member')} have enrolled their own keys.")
    if lacking:
        print(f"After a succession these need 'tenfold coop rekey', or a new invitation: {some(lacking)}.")
    if twice := [member.name for member in members if len(estate.enrolments.get(member.key, ())) > 1]:
        print(f"These have joined anew, or someone has passed for them; the last key counts: {some(twice)}.")


def some(names: list[str]) -> str:
    return ", ".join(names[:_NAMED]) + (f" and {len(names) - _NAMED:,} more" if len(names) > _NAMED else "")


def _propose(arguments: argparse.Namespace) -> None:
    proposal = propose(
        arguments.dir,
        arguments.roster,
        term=arguments.term,
        trustees=read_trustees(arguments.trustees) if arguments.trustees else (),
        stolen_at_s=arguments.stolen,
        members=read_members(arguments.members) if arguments.members else [],
        passphrase=chosen_passphrase(arguments),
    )
    write_moves(arguments.dir, read_moves(arguments.roster.parent))
    print_succession(proposal.succession)
    print(f"\nSend the trustees {arguments.dir / SUCCESSION_FILE},")
    print(f"and give what {QUORUM} of them sign to 'tenfold coop take-over'. Read them its fingerprint, by voice:")
    print(fingerprint(proposal.succession.digest))


async def _take_over(arguments: argparse.Namespace) -> None:
    """The roster is on disk before any server has it. Until one has, a second run asks and checks all over again."""
    proposal, path = read_proposal(arguments.dir), arguments.dir
    signed = {f"code {number}": read_code(text, Succession) for number, text in enumerate(arguments.codes, 1)}
    successions, base = proposal.completed(signed), proposal.base.roster
    before = Cooperative(path, proposal.signer, base, read_bounded(path / BASE_FILE), read_members(path / MEMBERS_FILE))
    with closing(Census(before.identity())) as census:
        heir = Heir(census, before.book, successions)
        with locked(path):
            estate = await _sign_first_roster(heir, proposal, successions, before, force=arguments.force)
        with Cooperative.open(path, taking_over=True) as cooperative:
            cooperative.keep_split(heir.bits)
            if estate:
                _say_estate(cooperative, base, estate)
            await heir.deliver(cooperative.inherited())
            if estate and proposal.is_trusting and not arguments.force:  # The former keeper is still in office.
                _check_none_undone(await heir.later_rosters(trusting=True), proposal)
            takers = await heir.publish(cooperative.book)
            if cooperative.roster.serial > first_serial(cooperative.roster.term):
                await heir.deliver(cooperative.inherited())  # Servers with an earlier run's roster have ignored it.
            if len(takers) > LIARS or (takers and arguments.force):
                _invite_keyless(cooperative)  # Not before: an invitation carries the roster.
                cooperative.finish_taking_over()
    if len(takers) <= LIARS:
        raise OutcomeUnknownError("too few servers confirmed that they took the new roster; run this again")
    print(f"You are the keeper. {len(takers)} servers have roster {cooperative.roster.serial}, and pass it on.")


async def _sign_first_roster(
    heir: Heir, proposal: Proposal, successions: Successions, before: Cooperative, *, force: bool
) -> Estate | None:
    """None if some server has taken that of an earlier run, which cannot be called back."""
    path, base = before.path, before.roster
    earlier = read_roster(path / ROSTER_FILE, base.cooperative)[0] if (path / ROSTER_FILE).exists() else None
    if earlier:
        await heir.own_keys(trusting=proposal.is_trusting)
        later = await heir.later_rosters(trusting=proposal.is_trusting)
        if _has_begun(later, proposal, earlier):
            print("An earlier run has signed the roster. 'tenfold coop trustees' names the members that it lacks.")
            if serials := [one.serial for one in later if one.keeper != earlier.keeper]:
                print(
                    f"Some servers still have roster {max(serials)}. All that was signed after {base.serial} is undone."
                )
            return None
    estate = await heir.estate(proposal.succession.stolen_at_s)
    if _has_begun(estate.undone, proposal, earlier):
        return None
    if not force:
        _check_whole(estate, proposal)
    if not earlier or earlier.serial == first_serial(earlier.term) or (path / UNFINISHED_FILE).exists():
        before.take_over(successions, estate, earlier)  # Otherwise that would drop what other commands have signed.
    return estate


def _has_begun(later: Sequence[Roster], proposal: Proposal, earlier: Roster | None) -> bool:
    own = [one for one in later if one.keeper == proposal.signer.key]
    if own and not (earlier and any(one.continues(earlier) or earlier.continues(one) for one in own)):
        raise RefusedError(
            "nothing was changed: this key has already taken over, from another copy of this folder. Go on"
            " with that copy. If it is lost, propose again in a new folder, with a server's roster"
        )
    return bool(own)


def _invite_keyless(cooperative: Cooperative) -> None:
    for server in cooperative.roster.servers:
        if server.keys.later and not (server.keys.own or server.key in cooperative.roster.barred):
            print(f"{server.name} is shut out until its volunteer has {write_invitation(cooperative, server.name)}.")


def _check_none_undone(later: Sequence[Roster], proposal: Proposal) -> None:
    if serials := [one.serial for one in later if one.keeper != proposal.signer.key]:
        raise RefusedError(
            f"nothing was changed: this would undo the servers' roster {max(serials)}, since it goes on from roster"
            f" {proposal.base.roster.serial}. Propose again with the newest, or add --force"
        )


def _check_whole(estate: Estate, proposal: Proposal) -> None:
    base = proposal.base.roster
    if not proposal.base.quotas.belongs_to(base):
        raise RefusedError(
            f"nothing was changed: '{BASE_FILE}' is a device's copy, which lacks the members' quotas. Copy the same"
            " roster over it from a server's or the former keeper's folder, or add --force to undo all changes of quota"
        )
    if proposal.is_trusting:
        _check_none_undone(estate.undone, proposal)
    if estate.may_lose_files(base):
        raise RefusedError(
            f"nothing was changed: files could be lost, since these servers were admitted after roster {base.serial}"
            f" and would be shut out: {_admitted_since(estate, base)}. If the rightful keeper admitted them, propose"
            " again with a roster that has them. If they are the thief's, add --force"
        )
    if estate.may_miss_members(base):
        silent = [one.name for one in base.placement.servers if one.key not in estate.registrars]
        raise UnavailableError(
            "nothing was changed: members could be shut out, since too many servers did not answer with their own"
            f" keys: {some(silent)}. Try again when they are up, or add --force. If some are closed and a thief has"
            " changed their keys, have their ports forwarded first"
        )
    if missed := estate.missed_under(base):
        ended = [one.name for one in missed if any(one.key in roster.ends for roster in estate.undone)]
        retired = f" The rosters that this undoes had retired {some(ended)}." if ended else ""
        raise RefusedError(
            "nothing was changed: saves would fail without these servers, which are down, have left or lack an own key:"
            f" {some([one.name for one in missed])}.{retired} To go on at that price, add --force"
        )
    if not estate.enrolments:
        raise RefusedError(
            "nothing was changed: no member had enrolled in time, so all would be shut out. Devices enrol at their"
            " first use after the trustees are named. To go on and rekey each member, add --force"
        )


def _admitted_since(estate: Estate, base: Roster) -> str:
    """A thief may have chosen their names."""
    names = (one.name if one.name.isprintable() else "" for one in estate.admitted_since(base))
    return some([name[:80] or "?" for name in names])


def _say_estate(cooperative: Cooperative, base: Roster, estate: Estate) -> None:
    roster = cooperative.roster
    if estate.undone:
        print(f"All that was signed after roster {base.serial} is undone.")
    if dropped := _admitted_since(estate, base):
        print(f"These servers were admitted since, and are shut out: {dropped}.")
    if silent := [one.name for one in base.placement.servers if one.keys.own and one.key not in estate.own_keys]:
        print(
            "These did not answer to their own keys. Any that is running, and is not back in 'tenfold status' in a few"
            f" minutes, has lost that key, and needs 'tenfold coop rekey NAME --server': {some(silent)}."
        )
    if unlisted := [one.name for one in base.servers if roster.by_key[one.key].keys.own != one.keys.own]:
        print(f"These servers' own keys were not in the roster, and are taken on their word: {some(unlisted)}.")
    _say_members(cooperative, estate)
