"""Which signatures still prove a member's name once a keeper has been replaced.

A keeper can derive the key of everyone whom it invites. Its successor gives such a member a badge only along with a
device key. So after a succession, proof takes the present keeper's badge, and no device key.
"""

from typing import NamedTuple

from tenfold.format.authors import Member, credited
from tenfold.protocol.membership.roster import Roster


class Credited(NamedTuple):
    member: Member
    is_proved: bool

    def __str__(self) -> str:
        return str(self.member) if self.is_proved else f"{self.member} (unverified)"


def check_credit(credit: bytes, digest: bytes, read_key: bytes, roster: Roster) -> Credited | None:
    if member := credited(credit, read_key, digest, roster.keeper):
        return Credited(member, not roster.term or (bool(member.name) and member.key not in roster.device_keys))
    member = credited(credit, read_key, digest, *roster.keepers) if roster.term else None
    return Credited(member, False) if member else None
