"""Who gets the disk next."""

import enum
from contextvars import ContextVar


class Urgency(enum.IntEnum):
    MEMBER = 1
    REPAIR = 3
    SCRUB = 5


urgency = ContextVar("urgency", default=Urgency.MEMBER)
