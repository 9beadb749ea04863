"""A server's part in deciding who holds what. `protocol/membership/quorum.py` has the rules; this carries them out."""

from tenfold.server.membership.local import Files
from tenfold.server.membership.old_disks import Folder
from tenfold.server.membership.seat import Seat, found
from tenfold.server.membership.service import Membership

__all__ = ["Files", "Folder", "Membership", "Seat", "found"]
