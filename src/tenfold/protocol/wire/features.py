"""What a release adds that a grid cannot use while too many run an older one. docs/upgrading.md has the procedure.

A release names each such addition here. It takes effect only while the name is in `Roster.features`, which the
cooperative sees to once enough servers report it. A new grid has them all from the start.
"""

from collections.abc import Container

from tenfold.protocol.membership.quotas import QUOTA_LIST
from tenfold.protocol.wire.messages import OLDEST_PROTOCOL

PROTOCOL_5 = "protocol-5"
"""Servers refuse devices before release 0.6.0. They still work with servers of 0.5.0."""

HISTORY = "history"
"""New files keep their earlier versions. Servers and devices before release 0.6.0 cannot use such files."""

VEILED_MOVES = "veiled-moves"
"""A move shows its destination nothing until it is done. Devices before release 0.7.0 refuse the row that hides it."""

PROTOCOL_6 = "protocol-6"
"""Every change of protocol and format in release 0.8.0."""

FEATURES: frozenset[str] = frozenset([PROTOCOL_5, HISTORY, QUOTA_LIST, VEILED_MOVES, PROTOCOL_6])


def oldest_device_protocol(switched_on: Container[str]) -> int:
    return 5 if PROTOCOL_5 in switched_on else OLDEST_PROTOCOL


def may_have_0_6(switched_on: Container[str]) -> bool:
    """Whether over three of a group's servers may still run that release."""
    return VEILED_MOVES not in switched_on
