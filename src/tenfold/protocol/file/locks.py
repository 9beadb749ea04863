"""The second round behind fences, which lets anyone tell later that a read may have shown a version.

Seven fences rule a rival's write out, but only for whoever has seen all seven. If one of them lies or loses its disk,
six fences and four copies of that write are left, just as after the rival's save. So a holder that has seen seven
fences *locks* the version, up to the claim that they hold against, and a read shows it only on seven equal locks.

- One honest lock proves that no write up to that claim which leaves the version out was saved or shown, or ever will
  be. So four locks pass such a write over, and let every other holder lock too.
- Seven answers without a lock prove that no read has shown the version. Nor can one under an earlier claim once those
  seven have granted a later one, since a holder never locks below a claim that it holds.
- Anything between waits for the silent holders. Ten answers always give one or the other.

`fences.py` says when a holder locks, and `model/locking.py` searches the rules with three liars.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Protocol

import msgspec

from tenfold.format.statements import Header
from tenfold.protocol.file import twins
from tenfold.protocol.file.quorums import PROMISED, READ_QUORUM, WRITE_QUORUM


class Lock(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: bytes
    sequence: int
    is_sure: bool = True
    """Otherwise the holder only cannot deny that its slot has had this lock."""

    def covers(self, header: Header) -> bool:
        return header.sequence <= self.sequence + PROMISED


class Witness(Protocol):
    @property
    def locks(self) -> Collection[Lock]: ...


def held_by(count: int, witnesses: Iterable[Witness]) -> list[Lock]:
    held = Counter(lock for witness in witnesses for lock in dict.fromkeys(witness.locks) if lock.is_sure)
    return [lock for lock, holders in held.items() if holders >= count]


def is_locked(header: Header, witnesses: Iterable[Witness]) -> bool:
    return any(lock.version == header.id for lock in held_by(WRITE_QUORUM, witnesses))


def may_be_locked(header: Header, witnesses: Sequence[Witness]) -> bool:
    return _is_undenied([any(lock.version == header.id for lock in one.locks) for one in witnesses])


def against(rival: Header, witness: Witness, known: Collection[Header]) -> list[Lock]:
    return [lock for lock in witness.locks if lock.covers(rival) and leaves_out(rival, lock.version, known)]


def may_be_locked_out(rival: Header, witnesses: Sequence[Witness], known: Collection[Header]) -> bool:
    """Whether a read may have shown a version that this one leaves out."""
    return _is_undenied([bool(against(rival, one, known)) for one in witnesses])


def is_locked_out(rival: Header, witnesses: Iterable[Witness], known: Collection[Header]) -> bool:
    if not (locking := [one for one in witnesses if one.locks]):
        return False
    by_id = {header.id: header for header in known}
    proofs = (
        any(lock.is_sure and _skips(rival, by_id[lock.version], by_id) for lock in against(rival, one, known))
        for one in locking
    )
    return sum(proofs) >= READ_QUORUM


def _is_undenied(has_lock: Sequence[bool]) -> bool:
    return any(has_lock) and has_lock.count(False) < WRITE_QUORUM


def leaves_out(rival: Header, version_id: bytes, known: Collection[Header]) -> bool:
    """Whether a version was written under a later claim than a known one, and is not known to descend from it."""
    below = any(one.id == version_id and rival.sequence >= one.sequence + twins.SPAN for one in known)
    return below and rival.parent not in twins.line_from(version_id, known)


def _skips(rival: Header, version: Header, by_id: Mapping[bytes, Header]) -> bool:
    """For a rival that leaves it out: whether no unknown version between the two could join them."""
    while (parent := by_id.get(rival.parent)) and version.sequence <= parent.sequence < rival.sequence:
        rival = parent
    if parent:
        return parent.sequence < version.sequence
    return not any(rival.parent) or (rival.parent == rival.saved.id and rival.saved.sequence < version.sequence)
