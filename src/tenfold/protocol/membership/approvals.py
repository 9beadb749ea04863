"""What a keeper may change without the trustees, so that a thief of the keeper's key cannot destroy files.

An honest keeper must be able to replace every server, and a thief would do the same with servers of their own. So once
there are trustees, every roster carries an *approval*: a list of the servers, and the number of groups. A server is
*changed* if it has been admitted, retired, revoked or given another key since. `model/approvals.py` tries the rules:

1. A roster has at most three changed servers, and no more groups than its approval. Files outlast three bad holders.
2. Nothing is undone, or a thief could spend the same three changes again and again, or let a key sign again that has
   ended. The approval has a hash of the roster's *past*: the founders, the serial from which eight sign a certificate,
   and those at which keys began and ended. What has happened since it was asked for stays as a machine has seen it.
3. The next approval needs the signatures of three trustees. Only a keeper's first needs none: it comes with the naming
   of the trustees, or with the succession that they have signed.
4. A keeper can derive the key of an invitation, so servers move on to their own keys. That is no change, since a thief
   who named another key would only keep what they had.
"""

from collections.abc import Iterator
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from tenfold.format.crypto import is_signed, tagged_hash
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.file.quorums import LIARS
from tenfold.protocol.membership.keepers import QUORUM, TRUSTEES, Key, Signature, term_of
from tenfold.protocol.membership.placement import BUCKET_BITS
from tenfold.protocol.membership.roster import Roster, ServerEntry
from tenfold.protocol.wire.features import PROTOCOL_6

SECTION = "approval"
MOST_CHANGED = LIARS
_MARK_BYTES = 16


class Consent(msgspec.Struct, frozen=True, array_like=True):
    """One trustee's signature over an approval's digest."""

    key: Key
    signature: Signature


class Approval(msgspec.Struct, frozen=True, array_like=True):
    cooperative: Key
    serial: Annotated[int, msgspec.Meta(ge=0)]
    """That of the roster for which it was asked. Higher is newer."""
    bits: Annotated[int, msgspec.Meta(ge=0, le=BUCKET_BITS)]
    marks: bytes
    """For each server, a hash of its id, its keys, and whether it is retired or revoked."""
    past: Key
    """A hash of the events before `serial`. Rosters that are signed while the trustees think add none to those."""
    consents: Annotated[tuple[Consent, ...], msgspec.Meta(max_length=TRUSTEES)] = ()

    @classmethod
    def of(cls, roster: Roster) -> Self:
        """Of just that roster's servers and groups, and not yet signed."""
        marks = (_mark(roster, one, _keys(one), is_invited=not has_own_key(one)) for one in roster.servers)
        return cls(
            roster.cooperative, roster.serial, roster.placement.bits, b"".join(marks), _past(roster, roster.serial)
        )

    @property
    def digest(self) -> bytes:
        return tagged_hash("approval", msgspec.msgpack.encode(replace(self, consents=())))

    @property
    def servers(self) -> int:
        return len(self.marks) // _MARK_BYTES

    @property
    def signers(self) -> set[bytes]:
        digest = self.digest
        return {one.key for one in self.consents if is_signed([one.key], "approval", digest, one.signature)}

    def is_signed_for(self, roster: Roster) -> bool:
        trustees = {one.key for last in roster.successions[-1:] for one in last.trustees}
        is_current = (self.cooperative, term_of(self.serial)) == (roster.cooperative, roster.term)
        return is_current and len(self.signers & trustees) >= QUORUM

    def changed(self, roster: Roster) -> list[ServerEntry]:
        marks = {self.marks[at : at + _MARK_BYTES] for at in range(0, len(self.marks), _MARK_BYTES)}
        return [server for server in roster.servers if marks.isdisjoint(_approved_forms(roster, server))]

    def put_in(self, roster: Roster) -> Roster:
        return replace(roster, sections=roster.sections | {SECTION: msgspec.msgpack.encode(self)})


def has_own_key(server: ServerEntry) -> bool:
    """Whether the key in force is one that no keeper can derive."""
    return bool(server.keys.later) and server.signing_key == server.keys.own


def needs_approval(roster: Roster) -> bool:
    """Whether its keeper must give it one."""
    return bool(roster.successions) and PROTOCOL_6 in roster.features


def approval_in(roster: Roster) -> Approval | None:
    """A successor's first roster starts without the former keeper's. Raises a refusal for one that cannot be read."""
    if SECTION not in roster.sections:
        return None
    try:
        approval = msgspec.msgpack.decode(roster.sections[SECTION], type=Approval)
    except (msgspec.DecodeError, RecursionError):
        raise Refusal(Reason.MALFORMED, "the roster's approval cannot be read") from None
    return approval if term_of(approval.serial) == roster.term else None


def objection(earlier: Roster, roster: Roster) -> str:
    """Why a machine with the earlier roster refuses this one, as the end of a sentence. Empty if it takes it."""
    approval, before = approval_in(roster), approval_in(earlier)
    if not before or earlier.term < roster.term:
        return ""
    if not approval or not {*earlier.features} <= {*roster.features}:
        return "drops the trustees' approval or a feature"
    if approval != before and not (approval.serial > before.serial and approval.is_signed_for(roster)):
        return f"has no newer approval that {QUORUM} trustees have signed"
    if roster.placement.bits > approval.bits:
        return "splits the groups of files"
    if len(changed := approval.changed(roster)) > MOST_CHANGED:
        return f"admits, retires or rekeys {len(changed)} servers since the trustees last signed"
    if len(roster.by_key) < len(roster.servers) or not earlier.by_key.keys() <= roster.by_key.keys():
        return "repeats or forgets a server"
    if _changes_the_past(roster, approval) or _undoes_something(earlier, roster, approval):
        return "undoes a change to a server, or changes the founders, or how many servers sign for a group"
    return ""


def _changes_the_past(roster: Roster, approval: Approval) -> bool:
    """An honest keeper does so only by reinstating a server, or by joining two copies of the folder that disagree."""
    return _past(roster, approval.serial) != approval.past


def _undoes_something(earlier: Roster, roster: Roster, approval: Approval) -> bool:
    if any(serial >= approval.serial for serial, _ in _events(earlier) - _events(roster)):
        return True
    was_changed, is_changed = ({server.key for server in approval.changed(one)} for one in (earlier, roster))
    return approval == approval_in(earlier) and not was_changed <= is_changed


def _past(roster: Roster, serial: int) -> bytes:
    founders = [
        (one.key, one.capacity_bytes, one.zone, one.spot, one.retired, one.gains, one.sheds, one.handicaps)
        for one in roster.founding.servers
    ]
    events = sorted(event for event in _events(roster) if event[0] < serial)
    return tagged_hash("approved-past", msgspec.msgpack.encode((founders, events)))


def _events(roster: Roster) -> set[tuple[int, bytes]]:
    """All that decides who may sign in which generation, each with the serial from which it counts."""
    events = {(end, b"end" + key) for key, end in roster.ends.items()}
    for server in roster.servers:
        events |= {(since, server.key + key + b"%d" % at) for at, (since, key) in enumerate(server.keys.later)}
    return events if roster.eight_sign_from is None else events | {(roster.eight_sign_from, b"eight sign")}


def _approved_forms(roster: Roster, server: ServerEntry) -> Iterator[bytes]:
    """The marks of which an approval must have one, if the server is to count as unchanged."""
    keys = _keys(server)
    yield _mark(roster, server, keys, is_invited=not has_own_key(server))
    if has_own_key(server):
        yield _mark(roster, server, keys[:-1], is_invited=True)


def _keys(server: ServerEntry) -> list[bytes]:
    return [server.key, *(key for _, key in server.keys.later)]


def _mark(roster: Roster, server: ServerEntry, keys: list[bytes], *, is_invited: bool) -> bytes:
    state = bytes([is_invited, server.retired, server.key in roster.barred, server.key in roster.ends])
    return tagged_hash("approved-server", state + b"".join(keys))[:_MARK_BYTES]
