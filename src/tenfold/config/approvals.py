"""Asking the trustees to approve a roster, and keeping what they sign in the cooperative's folder until it is used."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tenfold.config.private import write_private
from tenfold.config.records import read_record, write_record
from tenfold.config.trustees import Request, code_of, fingerprint, read_code
from tenfold.errors import BadInputError, RefusedError
from tenfold.protocol.membership.approvals import Approval, Consent, approval_in, needs_approval, objection
from tenfold.protocol.membership.keepers import QUORUM, Successions
from tenfold.protocol.membership.roster import Roster, ServerEntry

REQUEST_FILE = "request.txt"
ASKED_FILE = "request-trustees.json"
APPROVAL_FILE = "approval.json"


class _Kept(msgspec.Struct):
    approval: Approval


class _Asked(msgspec.Struct):
    """Who must sign the request. A folder that is catching up may be from before they were named."""

    successions: Successions


def approved(folder: Path, roster: Roster, parents: Sequence[Roster]) -> Roster:
    """The roster with an approval that servers take after any of its parents. If there is none, it asks for one."""
    if not needs_approval(roster):
        return roster
    held = [approval for one in parents if one.term == roster.term and (approval := approval_in(one))]
    if not held:
        return Approval.of(roster).put_in(roster)
    newest = max(held, key=lambda approval: approval.serial)
    signed = [read_record(folder / APPROVAL_FILE, _Kept).approval] if (folder / APPROVAL_FILE).exists() else []
    objections = []
    for approval in newest, *signed:
        candidate = approval.put_in(roster)
        if not (found := [text for one in parents if (text := objection(one, candidate))]):
            return candidate
        objections += found
    changes = tuple(_described(roster, server) for server in newest.changed(roster))
    request = Request(Approval.of(roster), changes)
    write_record(folder / ASKED_FILE, _Asked(roster.successions))
    write_private(folder / REQUEST_FILE, code_of(request).encode() + b"\n")
    raise RefusedError(
        f"nothing was changed: {QUORUM} trustees must approve this, because it {objections[0]}. Send them"
        f" {folder / REQUEST_FILE}, and read them its fingerprint by voice: {fingerprint(request.digest)}. Give what"
        " they sign to 'tenfold coop approve', and then run this command again"
    )


def keep_approval(folder: Path, roster: Roster, consents: Sequence[Consent]) -> None:
    """Completes the folder's last request with the trustees' signatures."""
    if not roster.successions and (folder / ASKED_FILE).exists():
        roster = replace(roster, successions=read_record(folder / ASKED_FILE, _Asked).successions)
    if not (roster.successions and (folder / REQUEST_FILE).exists()):
        raise BadInputError("no command has asked for the trustees' approval; the one that needs it will say so")
    asked, trustees = read_code(str(folder / REQUEST_FILE), Request).approval, roster.successions[-1].trustees
    for number, consent in enumerate(consents, 1):
        if replace(asked, consents=(consent,)).signers.isdisjoint(one.key for one in trustees):
            raise RefusedError(f"nothing was changed: code {number} is no trustee's signature of the last request")
    approval = replace(asked, consents=tuple({one.key: one for one in consents}.values()))
    if not approval.is_signed_for(roster):
        lacking = ", ".join(one.name for one in trustees if one.key not in approval.signers)
        raise RefusedError(f"nothing was changed: {QUORUM} trustees must sign, and these have not: {lacking}")
    write_record(folder / APPROVAL_FILE, _Kept(approval))


def _described(roster: Roster, server: ServerEntry) -> str:
    state = "gone" if server.key in roster.barred else "retired" if server.retired else "new, or with a new key"
    return f"{server.name} at {server.address}: {state}"
