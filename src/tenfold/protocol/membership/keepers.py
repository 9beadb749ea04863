"""Who may sign rosters and passes. `model/keepers.py` checks these rules.

The grid is named after its first keeper's key. That keeper names five *trustees*, once. From then on three of them can
sign a *succession*: a new keeper's key, the next five trustees, and a higher *term*. No keeper has any say in that.

1. A machine takes a succession if the trustees that it knows have signed it, or have signed one that leads to it.
   So a thief cannot name other trustees, and those who have been replaced have no power over whoever has heard of it.
2. A succession need not descend from the last one. Rivals are mended by a third, with a higher term than both.
3. Each term has its own range of serials. So a successor's first roster outranks all that a thief can sign, and so do
   the generations of groups, which are serials.

Every roster carries all the successions, so one roster is enough for a machine that was away for any time.
"""

import functools
from collections.abc import Sequence
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from tenfold.format.crypto import Signer, is_signed, tagged_hash
from tenfold.format.refusal import Reason, Refusal

TRUSTEES = 5
QUORUM = 3
TERM_BITS = 20
NO_TERM = (1 << 10) - 1
"""Above every keeper's. A serial has to fit in the 30 bits that a tenure has for its generation."""
MAX_SUCCESSIONS = 100
MAX_SIGNATURES = 3 * TRUSTEES
"""Rival successions may have named different trustees, and then three of each must sign the next."""

Key = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]
KeeperTerm = Annotated[int, msgspec.Meta(ge=0, le=NO_TERM)]
TimeS = Annotated[int, msgspec.Meta(ge=0, lt=1 << 36)]


class Trustee(msgspec.Struct, frozen=True, array_like=True):
    name: Annotated[str, msgspec.Meta(max_length=80)]
    key: Key


class Succession(msgspec.Struct, frozen=True, array_like=True):
    """That of term 0 only names the first trustees, and is signed by the first keeper."""

    cooperative: Key
    term: Annotated[int, msgspec.Meta(ge=0, lt=NO_TERM)]
    keeper: Key
    trustees: Annotated[tuple[Trustee, ...], msgspec.Meta(min_length=TRUSTEES, max_length=TRUSTEES)]
    base: tuple[int, Key] | None = None
    """The serial and digest of the roster to go on from. Whatever was signed after it is undone."""
    stolen_at_s: TimeS | None = None
    """Since when a thief may have had the former key, and so have passed for any server or member."""
    signatures: Annotated[tuple[tuple[Key, Signature], ...], msgspec.Meta(max_length=MAX_SIGNATURES)] = ()

    @property
    def digest(self) -> bytes:
        return tagged_hash("succession", msgspec.msgpack.encode(replace(self, signatures=())))

    @property
    def signers(self) -> set[bytes]:
        digest = self.digest
        return {key for key, signature in self.signatures if is_signed([key], "succession", digest, signature)}

    def signed_by(self, signer: Signer) -> Self:
        return replace(self, signatures=(*self.signatures, (signer.key, signer.sign("succession", self.digest))))


Successions = Annotated[tuple[Succession, ...], msgspec.Meta(max_length=MAX_SUCCESSIONS)]


def first_serial(term: int) -> int:
    return term << TERM_BITS


def term_of(serial: int) -> int:
    return serial >> TERM_BITS


def base_digest(roster_raw: bytes) -> bytes:
    return tagged_hash("base-roster", roster_raw)


def follows(later: Succession, known: Sequence[Succession]) -> bool:
    """Whether three trustees of one of those have signed it."""
    signers = later.signers
    return any(
        one.term < later.term and len(signers & {trustee.key for trustee in one.trustees}) >= QUORUM for one in known
    )


@functools.lru_cache(16)
def keeper_after(successions: Successions, cooperative: bytes) -> bytes:
    """The last one's keeper. Raises a refusal unless they all go back to the first keeper."""
    if len({one.digest for one in successions}) < len(successions):
        raise Refusal(Reason.MALFORMED, "a succession is repeated")
    for at, one in enumerate(successions):
        if one.cooperative != cooperative:
            raise Refusal(Reason.WRONG_KEY, "the succession is another cooperative's")
        if not at and (one.term, one.keeper, one.signers) != (0, cooperative, {cooperative}):
            raise Refusal(Reason.BAD_SIGNATURE, "the first keeper did not name these trustees")
        if at and not follows(one, successions[:at]):
            raise Refusal(Reason.BAD_SIGNATURE, f"the succession is not signed by {QUORUM} of the trustees")
    return successions[-1].keeper if successions else cooperative


def leads_on(known: Successions, offered: Successions) -> bool:
    """Whether a machine may go from the one list to the other. Both have passed `keeper_after`."""
    if not (known and offered):
        return not known
    reached = [known[-1]]
    for one in offered:
        if one.term > known[-1].term and follows(one, reached):
            reached.append(one)
    return reached[-1].digest == offered[-1].digest
