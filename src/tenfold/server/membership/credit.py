"""How urgent a duty's next step is, and so how long it waits for the server's budget."""

from collections.abc import Callable

from tenfold.protocol.file.reading import WRITE_QUORUM
from tenfold.protocol.membership.view import NO_SLOT
from tenfold.server.limits.budget import Chore
from tenfold.server.membership.seat import Seat

_STEP_COST = 4
"""Its requests are charged as they are sent. This only keeps all duties from starting on the same credit."""


async def wait_for_credit(seat: Seat, is_absent: Callable[[bytes], bool], *, is_stuck: bool) -> None:
    """A group that cannot save does not wait, and nor does a server that is taking a slot, until that has failed.

    Nor does one that is about to lose its slot. Of the others, joins go first, and then the groups with the most away.
    """

    def is_joining() -> bool:
        return bool(seat.invitation and seat.invitation.urgent) or (seat.slot != NO_SLOT and not seat.witness)

    def present() -> int:
        return sum(not is_absent(key) for key in seat.holders)

    def is_pressing() -> bool:
        is_needed = seat.hurried_until > budget.now() or present() < WRITE_QUORUM
        return is_needed or (is_joining() and not is_stuck) or seat.has_missed_turn

    budget = seat.local.budget
    await budget.turn(Chore.MEMBERSHIP, _STEP_COST, 0 if is_joining() else present(), is_pressing)
