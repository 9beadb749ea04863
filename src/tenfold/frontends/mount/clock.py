"""The mount's time. What it believes for a second must not be believed after a night with the lid shut."""

import time

NEVER = float("-inf")


def now() -> float:
    """Unlike the event loop's clock, this one counts a suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
