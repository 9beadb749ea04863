"""The room that a keeper lends to a member whose device was stolen.

The thief may have filled the quota, and all that holds can take beside it. Restoring then needs more. Servers know
nothing of a loan: it is a higher quota, with a note in the roster by which a later roster takes it back.
"""

import struct
from collections.abc import Callable, Mapping

from tenfold.protocol.file.holding import DAY_S, HOLD_DAYS
from tenfold.protocol.membership.quotas import ID_BYTES
from tenfold.protocol.membership.roster import Roster

LOAN_DAYS = HOLD_DAYS + 1
"""By then the holds on what the thief replaced have ended."""
_LENT_QUOTAS = 2
"""Beside a thief's files and holds, it takes the copies that `rekey` makes and the files that are restored."""
_PREFIX = "loan-"
_NOTE = struct.Struct(">QQQ")
"""When it ends, the quota without it, and the quota with it."""
_MAX_BYTES = (1 << 63) - 1


def lend(sections: Mapping[str, bytes], member: bytes, quota_bytes: int, now_s: int) -> tuple[int, dict[str, bytes]]:
    """The member's new quota, and the section that notes it. A second loan only makes the first last longer."""
    own_bytes = quota_bytes
    if note := sections.get(name := _PREFIX + member.hex()):
        _, before_bytes, lent_bytes = _NOTE.unpack(note)
        own_bytes = before_bytes if lent_bytes == quota_bytes else quota_bytes
    lent_bytes = min((1 + _LENT_QUOTAS) * own_bytes, _MAX_BYTES)
    return lent_bytes, {name: _NOTE.pack(now_s + LOAN_DAYS * DAY_S, own_bytes, lent_bytes)}


def raised(sections: Mapping[str, bytes], quotas: Mapping[bytes, int], least_bytes: int) -> dict[str, bytes]:
    """New notes for the loans that would end below this. `quotas` are those that the members have now."""
    return {
        _PREFIX + member.hex(): _NOTE.pack(until_s, least_bytes, lent_bytes)
        for member, (until_s, own_bytes, lent_bytes) in _notes(sections).items()
        if own_bytes < least_bytes <= lent_bytes == quotas.get(member)
    }


def end_due(
    sections: Mapping[str, bytes], quota_of: Callable[[bytes], int], now_s: int
) -> tuple[dict[bytes, int], dict[str, bytes]]:
    """The quotas to set back, and the sections that remain. A quota that the keeper has set since stays."""
    due = {member: note for member, note in _notes(sections).items() if note[0] <= now_s}
    quotas = {member: own for member, (_, own, lent) in due.items() if quota_of(member) == lent}
    ended = {_PREFIX + member.hex() for member in due}
    return quotas, {name: section for name, section in sections.items() if name not in ended}


def overruled(lender: Roster, other: Roster) -> dict[bytes, int]:
    """By id, the quotas that another copy of the keeper's folder has set for members to whom only this one has lent."""
    lent = _notes(lender.sections).items()
    own = {member[:ID_BYTES]: note[1] for member, note in lent if member not in _notes(other.sections)}
    return {key: other.quotas[key] for key in own if other.quotas.get(key, own[key]) != own[key]}


def _notes(sections: Mapping[str, bytes]) -> dict[bytes, tuple[int, ...]]:
    names = (name for name in sections if name.startswith(_PREFIX))
    return {bytes.fromhex(name.removeprefix(_PREFIX)): _NOTE.unpack(sections[name]) for name in names}
