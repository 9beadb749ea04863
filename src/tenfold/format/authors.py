"""Who saved a version. Every writer has the file's key, so a header also has the signature of the member's own.

A *credit* is a member's key, their signature over a digest, and their *badge*: the cooperative's signed word of their
name. It is sealed under the file's read key, and servers do not check it. A credit that is missing, false, or copied
from another version names nobody, so a writer can stay unknown but cannot pass for someone else.
"""

import hashlib
from collections.abc import Iterable, Mapping
from itertools import accumulate
from typing import NamedTuple

from tenfold.format.crypto import KEY_BYTES, SIGNATURE_BYTES, Signer, is_signed, tagged_hash, xor
from tenfold.format.history import NAME_BYTES
from tenfold.format.sections import Tag, pack
from tenfold.format.statements import Header

MAX_NAME_BYTES = 64
NONCE_BYTES = 8
NO_APPENDERS = bytes(NONCE_BYTES)
"""A step has this section. Release 0.6.0 does not know its flag, but keeps any version that lists appenders."""
UNKNOWN = "unknown"
OTHERS = "others"
_MAX_EARLIER_BYTES = 240
_NAME_STEP_BYTES = 16
"""Names are padded to a multiple of this, so that a credit's length tells few members apart."""
_BADGE_AT = KEY_BYTES + SIGNATURE_BYTES


class Member(NamedTuple):
    key: bytes
    name: str
    """Empty for one whose device has no badge."""

    def __str__(self) -> str:
        return self.name or f"member {self.key[:8].hex()}"


def make_badge(cooperative: Signer, member_key: bytes, name: str) -> bytes:
    name = name.encode()[:MAX_NAME_BYTES].decode(errors="ignore")
    return cooperative.sign("badge", member_key + name.encode()) + padded(name)


def padded(name: str) -> bytes:
    return name.encode() + bytes(-len(name.encode()) % _NAME_STEP_BYTES)


def name_in(badge: bytes) -> str:
    return badge[SIGNATURE_BYTES:].rstrip(b"\0").decode(errors="replace")


def is_badge(badge: bytes, member_key: bytes, *keepers: bytes) -> bool:
    return is_signed(keepers, "badge", member_key + name_in(badge).encode(), badge[:SIGNATURE_BYTES])


def make_credit(signer: Signer, badge: bytes, read_key: bytes, digest: bytes, member_key: bytes = b"") -> bytes:
    """No two members may seal the same digest, so it must cover something that this one drew at random.

    The member's key is the signer's, unless another is given: see `protocol/membership/credits.py`.
    """
    return _veil((member_key or signer.key) + signer.sign("credit", digest) + badge, read_key, digest)


def opened(credit: bytes, read_key: bytes, digest: bytes) -> tuple[bytes, bytes, bytes]:
    """Its member's key, signature and badge, unchecked."""
    plain = _veil(credit, read_key, digest)
    return plain[:KEY_BYTES], plain[KEY_BYTES:_BADGE_AT], plain[_BADGE_AT:]


def credited(credit: bytes, read_key: bytes, digest: bytes, *keepers: bytes) -> Member | None:
    key, signature, badge = opened(credit, read_key, digest)
    is_true = is_signed([key], "credit", digest, signature) and (not badge or is_badge(badge, key, *keepers))
    return Member(key, name_in(badge)) if is_true else None


def version_digest(
    index: bytes, sequence: int, session: bytes, parent: bytes, size: int, root: bytes, sections: Mapping[int, bytes]
) -> bytes:
    """What an author signs. The `sections` are all but the editors and the author."""
    fixed = index, sequence.to_bytes(8), session, parent, size.to_bytes(8), root
    return tagged_hash("authored", b"".join(fixed) + pack(sections))


def claimed_author(header: Header, read_key: bytes) -> bytes:
    """The key that its credit names, unchecked."""
    credit, digest = credit_in(header)
    return _veil(credit[:KEY_BYTES], read_key, digest)


def credit_in(header: Header) -> tuple[bytes, bytes]:
    """With the digest that it should sign."""
    sections = header.sections()
    credit = sections.pop(Tag.AUTHOR, b"")
    fields = header.index, header.sequence, header.session, header.parent, header.size, header.root
    return credit, version_digest(*fields, sections)


def _veil(data: bytes, read_key: bytes, digest: bytes) -> bytes:
    """Hides or reveals it."""
    return xor(data, hashlib.shake_256(b"tenfold/1/credit\0" + read_key + digest).digest(len(data)))


def appenders_section(members: Iterable[str], read_key: bytes, nonce: bytes) -> bytes:
    """Those whose appends an author has combined. Their credits would not fit, so the author vouches for the names."""
    return nonce + _veil(padded("\0".join(members)), read_key, nonce)


def appenders_of(header: Header, read_key: bytes) -> list[str]:
    """They are only the word of the version's author, and nobody's if it has none."""
    return _names_in(header.section(Tag.APPENDERS), read_key)


def earlier_authors_section(members: Iterable[str], kept: bytes, read_key: bytes, nonce: bytes) -> bytes:
    """Those who have changed the file since the version `kept`, in versions that history does not keep."""
    names = list(members)
    fitting = sum(size <= _MAX_EARLIER_BYTES for size in accumulate(len(name.encode()) + 1 for name in names))
    return kept + appenders_section(names[:fitting] + [OTHERS] * (fitting < len(names)), read_key, nonce)


def earlier_authors_of(header: Header, read_key: bytes) -> list[str]:
    """Only the author's word too. An older program copies the section unread, so it counts only beside its `kept`."""
    section = header.section(Tag.EARLIER_AUTHORS)
    is_valid = header.history and section.startswith(header.history.kept)
    return _names_in(section[NAME_BYTES:], read_key) if is_valid else []


def _names_in(section: bytes, read_key: bytes) -> list[str]:
    if not section:
        return []
    names = _veil(section[NONCE_BYTES:], read_key, section[:NONCE_BYTES]).decode(errors="replace")
    return [name for name in names.split("\0") if name and name.isprintable()]
