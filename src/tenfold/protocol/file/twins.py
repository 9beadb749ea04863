"""Two versions that were signed under one claim, by two copies of a device: a fork, a snapshot, a container's image.

Such versions are *twins*: they have the same number, or the higher follows a version that has the lower one's number.
Neither contains the other, so at most one may be confirmed, and then it must be the one that every later version
descends from, even if it is the lower.

1. A holder acknowledges no twin of a version that it knows. Any two sets of seven share an honest holder, so only one
   twin is ever confirmed.
2. A holder never takes a version below one that it has. So each that has the lower twin did not acknowledge the
   higher, and each that lacks the lower has not acknowledged that.
3. A higher twin is passed over if the lower is known to be saved, or seven hold it. It stands if seven deny the lower.
4. Otherwise four witnesses decide in the same way, and four denials also pass over a twin that has too few shares.
   Three of the four could be liars, so this waits until the confirmed twin's notice is overdue. A writer does not wait
   to give up its own attempt, which it knows to be unconfirmed.

No rule can do without 4, since among liars the same answers fit a save of either twin. `accept.py` has 1 and 2,
`reading.py` has 3 and 4, and `model/twins.py` checks them.
"""

from collections.abc import Iterable

from tenfold.format.statements import NO_ID, Header, Version

SPAN = 8
"""Unconfirmed versions under one claim are fewer numbers apart than this. Those under different claims are more."""


def tag_of(header: Header) -> bytes | None:
    """What a version's descendants list it by: see `editors.py`. One from before release 0.3.0 may have none."""
    editors = header.editors
    return max(editors, key=editors.__getitem__, default=None)


def are_twins(one: Header, other: Header) -> bool:
    lower, higher = (one, other) if one.sequence < other.sequence else (other, one)
    if lower.sequence == higher.sequence:
        return lower.id != higher.id
    if not higher.saved.sequence < lower.sequence > higher.sequence - SPAN or higher.parent == lower.id:
        return False
    tag = tag_of(lower)
    return tag is not None and tag not in higher.editors


def has_twin(header: Header, known: Iterable[Header], floor: Version) -> bool:
    """Among what one holder knows. Its floor may come from a notice alone."""
    if floor.sequence == header.sequence and floor.id not in (header.id, NO_ID):
        return True
    return any(other.version >= floor and are_twins(header, other) for other in known)
