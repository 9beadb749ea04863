"""Which servers a file prefers."""

from tenfold.format.crypto import tagged_hash
from tenfold.protocol.roster import Roster, ServerEntry


def group_of(index: bytes) -> int:
    return index[0]


def server_order(roster: Roster, group: int) -> list[ServerEntry]:
    """The group's ten preferred servers, by share number, and then its stand-ins."""
    return sorted(roster.servers, key=lambda server: tagged_hash("placement", bytes([group]) + server.key))
