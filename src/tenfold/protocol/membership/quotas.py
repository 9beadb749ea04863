"""The members whose quota is no longer the one in their pass.

Files keep the pass that they were made with, so a server must know of every change, and must not depend on the member
to show it one. A device needs only its own member's. So the list lies with the servers, and the roster has only its
hash: a list that is old, cut short or made up fits no newer roster.

The list is sorted by key and cut into shelves, which are the leaves of a hash tree. One shelf and its path prove to a
device what its quota is, or that it has none but its pass's.
"""

import struct
from collections.abc import Mapping
from functools import cached_property

from tenfold.format.crypto import tagged_hash
from tenfold.format.deed import Pass
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.editions import Edition
from tenfold.protocol.membership.roster import Roster

SECTION = "quotas"
"""Of the roster. It has the list's hash, unless the list is empty."""
ID_BYTES = 12
"""So much of a key stands for it. Finding a key that passes for any of 100,000 others takes 2^79 tries."""
MAX_QUOTAS = 90_000
"""So many fit in one message, even if they cannot be compressed."""

_ENTRY = struct.Struct(f">{ID_BYTES}sQ")
_LEVELS = 10
_HASH_BYTES = 32


class QuotaList:
    def __init__(self, edition: Edition | None = None) -> None:
        self.edition = edition or Edition()
        count, rest = divmod(len(self.edition.raw), _ENTRY.size)
        if rest or count > MAX_QUOTAS:
            raise Refusal(Reason.MALFORMED, f"a list of quotas has at most {MAX_QUOTAS:,} entries, all of one length")

    @cached_property
    def by_id(self) -> dict[bytes, int]:
        return dict(_ENTRY.iter_unpack(self.edition.raw))

    @property
    def root(self) -> bytes:
        return self._tree[-1][0] if self.edition.raw else b""

    def belongs_to(self, roster: Roster) -> bool:
        return self.root == roster.sections.get(SECTION, b"")

    def changed(self, quotas: Mapping[bytes, int]) -> "QuotaList":
        """With these quotas, by key or by id."""
        entries = self.by_id | {key[:ID_BYTES]: size for key, size in quotas.items()}
        if entries == self.by_id:
            return self
        return QuotaList(self.edition.then(b"".join(_ENTRY.pack(*entry) for entry in sorted(entries.items()))))

    def proof(self, key: bytes) -> tuple[bytes, bytes]:
        """The member's shelf, and its path."""
        at = _shelf_of(key)
        return self._shelves[at], b"".join(self._tree[level][at >> level ^ 1] for level in range(_LEVELS))

    @cached_property
    def _shelves(self) -> list[bytes]:
        raw, ends = self.edition.raw, [0] * (1 << _LEVELS)
        for start in range(0, len(raw), _ENTRY.size):
            ends[_shelf_of(raw[start : start + 2])] = start + _ENTRY.size
        shelves, start = [], 0
        for end in ends:  # Together they are the whole list in its order, whatever a liar has made that.
            shelves.append(raw[start:end])
            start = max(start, end)
        return shelves

    @cached_property
    def _tree(self) -> list[list[bytes]]:
        tree = [[tagged_hash("quota-shelf", shelf) for shelf in self._shelves]]
        while len(below := tree[-1]) > 1:
            tree.append([tagged_hash("quota-node", below[at] + below[at + 1]) for at in range(0, len(below), 2)])
        return tree


def proven_quota(roster: Roster, member: Pass, shelf: bytes, path: bytes) -> int | None:
    """None unless the proof is from this roster's list."""
    at, node = _shelf_of(member.key), tagged_hash("quota-shelf", shelf)
    for level in range(_LEVELS):
        other = path[level * _HASH_BYTES : (level + 1) * _HASH_BYTES]
        node = tagged_hash("quota-node", other + node if at >> level & 1 else node + other)
    if node != roster.sections.get(SECTION):
        return None
    return QuotaList(Edition(shelf)).by_id.get(member.key[:ID_BYTES], member.quota_bytes)


def _shelf_of(key: bytes) -> int:
    return int.from_bytes(key[:2]) >> 16 - _LEVELS
