"""The events that a group's duty is told of, and the actions that it asks of its server. See `duty.py`."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tenfold.protocol.membership.seating import Answers, Invitation
from tenfold.protocol.wire.group_messages import Invite
from tenfold.protocol.wire.message import Message

# ---- Events ----


@dataclass(frozen=True)
class Woke:
    """A rest is over, or something has cut it short."""


@dataclass(frozen=True)
class Done:
    """The task has ended well. A poll or a probe has answers."""

    answers: Answers


@dataclass(frozen=True)
class Examined:
    rest_s: float
    """How long to leave the doubts alone."""
    unheard: Collection[bytes]
    """Those whose answers might settle one."""


@dataclass(frozen=True)
class Failed:
    """The task has not ended well. If that `is_expected`, too few answered or someone else got there first."""

    reason: str
    is_expected: bool = True


@dataclass(frozen=True)
class Invited:
    inviter: bytes
    request: Invite
    is_copying: bool


@dataclass(frozen=True)
class Alarmed:
    """A roll call has shown that these holders block the group's saves."""

    answers: Answers
    blockers: Collection[bytes]


@dataclass(frozen=True)
class Settled:
    """The second copy of a planned move has ended, well or not."""

    invitation: Invitation


Event = Woke | Done | Examined | Failed | Invited | Alarmed | Settled

# ---- Actions, which take no time ----


@dataclass(frozen=True)
class Send:
    key: bytes
    message: Message


@dataclass(frozen=True)
class Wake:
    """Begin another round after so long, or once the present one has ended."""

    after_s: float | None = None


@dataclass(frozen=True)
class Announce:
    """Tell the rest of the server that its part in the group has changed."""


@dataclass(frozen=True)
class StopCopying:
    pass


@dataclass(frozen=True)
class Settle:
    """Copy the slot's shares once more, in the background. That ends in `Settled`."""

    invitation: Invitation


@dataclass(frozen=True)
class AgeDoubts:
    """An hour has passed."""


Action = Send | Wake | Announce | StopCopying | Settle | AgeDoubts

# ---- Tasks, each of which ends in an event ----


@dataclass(frozen=True)
class Look:
    """Poll the council. Once the answers are enough, wait up to `patience_s` more for the `awaited`, or for all."""

    patience_s: float
    awaited: Sequence[bytes] | None = None
    to_bid: bool = False


@dataclass(frozen=True)
class Probe:
    """Ask only these what their part in the group is."""

    keys: Sequence[bytes]


@dataclass(frozen=True)
class Copy:
    slot: int


@dataclass(frozen=True)
class Found:
    """Begin the group with an empty slot."""


@dataclass(frozen=True)
class Join:
    slot: int
    answered: Collection[bytes] = ()


@dataclass(frozen=True)
class Regain:
    """Adopt the files whose records are lost."""

    answers: Answers


@dataclass(frozen=True)
class Examine:
    """Ask about the doubts. That ends in `Examined`."""


@dataclass(frozen=True)
class HandOver:
    """Move the view to the newest roster's council, if this poll allows that."""

    answers: Answers


Task = Look | Probe | Copy | Found | Join | Regain | Examine | HandOver


class Rest(NamedTuple):
    """The round is over. The next begins after so long, which may be for ever, or when the duty is woken."""

    length_s: float
    setback: str = ""


class Step(NamedTuple):
    actions: list[Action]
    then: Task | Rest | None
    """None after `Invited`, `Alarmed` and `Settled`, which leave the present task or rest as it is."""
