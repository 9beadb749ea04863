"""The sequence numbers that a session claims.

They follow the clock in microseconds, so that a first claim is usually high enough, and rivals queue in the order in
which they began. A wrong clock costs a round trip, never safety.
"""

from tenfold.errors import RefusedError
from tenfold.format.statements import MAX_SEQUENCE
from tenfold.protocol.file.accept import PROMISED
from tenfold.protocol.membership.eras import ERA_SEQUENCES


def clock_number(wall_us: int) -> int:
    """A clock that is centuries ahead must not reach the numbers of the next era."""
    return min(wall_us, ERA_SEQUENCES // 2)


class Numbers:
    """`now_s` is on a clock that never steps, and `wall_us` is the time of day."""

    def __init__(self) -> None:
        self.highest = 0
        """The highest number that is known to have been used or promised."""
        self._others: tuple[int, float] | None = None

    def used(self, sequence: int) -> None:
        self.highest = max(self.highest, sequence)

    def seen(self, sequence: int, now_s: float) -> None:
        """Another session's number. It stands in for this device's clock, if that is behind."""
        if sequence > self.highest:
            self.highest, self._others = sequence, (sequence, now_s)

    def next(self, now_s: float, wall_us: int, lead_us: int) -> int:
        """The lead keeps the claim of a distant device from being out of date when it arrives.

        The time of day can set a number, up to the middle of the first era, but is never added to one. So whatever
        clocks do, a file's numbers rise beyond that only as fast as time passes, and the rest of an era is 142 years.
        """
        others = self._others[0] + int((now_s - self._others[1]) * 1e6) if self._others else 0
        number = max(self.highest, others, clock_number(wall_us)) + PROMISED + lead_us
        if number > MAX_SEQUENCE or (number + PROMISED) // ERA_SEQUENCES > self.highest // ERA_SEQUENCES:
            raise RefusedError("the file has used up its sequence numbers")
        return number
