"""What a release adds that a grid cannot use while too many run an older one. docs/upgrading.md has the procedure.

A release names each such addition here. It takes effect only while the name is in `Roster.features`, which the
cooperative sees to once enough servers report it. A new grid has them all from the start.
"""

from collections.abc import Collection

PROTOCOL = 7
OLDEST_PROTOCOL = 5
"""Two ends use the newest that both speak. A request that leaves before they have agreed must be of the oldest."""

REQUIRED = frozenset(["protocol-5", "history", "quota-list", "veiled-moves"])
"""The features of earlier releases. This one always uses them, so a server does not run under a roster without them."""

PROTOCOL_6 = "protocol-6"
"""Every change of protocol and format in release 0.8.0. It shuts out the servers and devices of earlier releases."""

PROTOCOL_7 = "protocol-7"
"""The same for release 0.9.0: dropping a council takes a certificate, and revoked members' files take notices."""

FEATURES: frozenset[str] = REQUIRED | {PROTOCOL_6, PROTOCOL_7}


def oldest_protocol(switched_on: Collection[str]) -> int:
    """The oldest that a machine with this roster may speak with another.

    Release 0.7.0 is tolerated only in the middle of an upgrade. Under a roster without the required features, a peer
    of its protocol could as well run 0.6.0 or be unable to store what this release writes.
    """
    if PROTOCOL_7 in switched_on:
        return 7
    is_upgrading = REQUIRED.issubset(switched_on) and PROTOCOL_6 not in switched_on
    return OLDEST_PROTOCOL if is_upgrading else 6


def shuts_out(switched_on: Collection[str], had: Collection[str]) -> bool:
    """Whether a roster with these features turns away a release that has only those."""
    return any(feature in switched_on and feature not in had for feature in (PROTOCOL_6, PROTOCOL_7))
