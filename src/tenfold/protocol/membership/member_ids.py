"""The two ids that a former keeper's member can have, as the roster lists them.

One is from the former keeper's invitation, and owns their files. The other follows from their name and the present
keeper's key, and is theirs if they are invited *anew*. Every copy of the keeper's folder can work out the second, but
may not know the first, nor which is in use. So a roster that lets either id in lists the pair.
"""

from collections.abc import Mapping
from typing import NamedTuple

from tenfold.format.crypto import KEY_BYTES
from tenfold.protocol.membership.roster import Roster

SECTION = "member-ids"
_START_BYTES = 12
_ENTRY_BYTES = _START_BYTES + KEY_BYTES + 1


class FormerId(NamedTuple):
    key: bytes
    is_replaced: bool
    """The member has been invited anew."""


class MemberIds:
    """All that these rosters list."""

    def __init__(self, *rosters: Roster) -> None:
        self._by_start: dict[bytes, FormerId] = {}
        for raw in (roster.sections.get(SECTION, b"") for roster in rosters):
            for entry in (raw[at : at + _ENTRY_BYTES] for at in range(0, len(raw), _ENTRY_BYTES)):
                self.note(entry, FormerId(entry[_START_BYTES:-1], bool(entry[-1])))

    def former(self, new_id: bytes) -> FormerId | None:
        return self._by_start.get(new_id[:_START_BYTES])

    def replaced(self) -> set[bytes]:
        """The former ids of those who have been invited anew."""
        return {former.key for former in self._by_start.values() if former.is_replaced}

    def note(self, new_id: bytes, former: FormerId) -> None:
        """An id that has been replaced stays so."""
        if not (known := self.former(new_id)) or not known.is_replaced:
            self._by_start[new_id[:_START_BYTES]] = former

    def put_in(self, sections: Mapping[str, bytes]) -> dict[str, bytes]:
        raw = b"".join(start + one.key + bytes([one.is_replaced]) for start, one in self._by_start.items())
        return {**sections, SECTION: raw} if raw else {**sections}
