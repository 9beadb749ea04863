"""The servers that their fellow holders name, and what to say of them. `protocol/audit/naming.py` has the rule."""

from collections.abc import Mapping

import msgspec

from tenfold.protocol.audit.naming import REMEMBERED_DAYS, Fault, agreed, named
from tenfold.protocol.membership.roster import ServerEntry
from tenfold.protocol.wire.status_messages import Status


class Charges(msgspec.Struct, frozen=True):
    failed_for: int
    """How many fellows it has failed to prove a share to, or 0 if they could all be lying."""
    unreliable_for: int
    """The same for those that find it often away or late."""
    missed: float
    """For at least this part of the time."""

    @property
    def label(self) -> str:
        return "failed audits" if self.failed_for else "unreliable"

    @property
    def text(self) -> str:
        """Follows the server's name."""
        failed = f"failed the audits of {self.failed_for} fellow holders in the last {REMEMBERED_DAYS} days"
        missing = f"was away or late {self.missed:.0%} of the time, say {self.unreliable_for} fellow holders"
        return ", and ".join([failed] * bool(self.failed_for) + [missing] * bool(self.unreliable_for))

    @property
    def advice(self) -> str:
        return "test or replace the disk" if self.failed_for else "keep the machine awake and its line free"


def find_suspects(statuses: Mapping[ServerEntry, Status | None]) -> dict[ServerEntry, Charges]:
    told = {server.key: status.complaints for server, status in statuses.items() if status}
    failing, missing = named(told, Fault.PROOFS), named(told, Fault.ANSWERS)

    def charges(key: bytes) -> Charges:
        seen = missing.get(key, [])
        return Charges(len(failing.get(key, ())), len(seen), agreed(one.missed for one in seen) if seen else 0.0)

    return {server: charges(server.key) for server in statuses if server.key in failing or server.key in missing}
