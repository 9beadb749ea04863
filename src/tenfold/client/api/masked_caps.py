"""The read cap of a small file that belongs to another, kept in that one's header for those who may only read."""

from tenfold.client.directory.removal.removing import lease_cap
from tenfold.format.caps import Cap, ReadCap
from tenfold.format.crypto import tagged_hash, xor

CHANGE_LOG, LEASE = "change-log-mask", "lease-mask"


def masked(purpose: str, body: bytes, owner: Cap) -> bytes:
    """Hides or reveals it. A file only ever has one cap for each purpose, so no mask is used for two."""
    key = owner.read_cap().read_key
    return xor(body, tagged_hash(purpose, key + b"\0") + tagged_hash(purpose, key + b"\1"))


def revealed(purpose: str, section: bytes, owner: Cap) -> ReadCap | None:
    return ReadCap(masked(purpose, section, owner)) if len(section) == ReadCap.body_bytes else None


def lease_section(locked: Cap) -> bytes:
    return masked(LEASE, lease_cap(locked.write_cap()).read_cap().body, locked)
