"""What one server knows about one file. `accept.py` has the rules that change it."""

from operator import attrgetter

import msgspec

from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.deed import owner_of
from tenfold.format.statements import NO_ID, NO_VERSION, Claim, Header, Notice, Version, parse_statement
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet, Packed, first_chunks
from tenfold.protocol.file.grants import Grant
from tenfold.protocol.file.locks import Lock
from tenfold.protocol.file.twins import Votes, votes_by_order

SPARE_VERSIONS = 8
_FOLLOWING_CHUNKS = 256
_LISTED_SPANS = 8
FILE_OVERHEAD_BYTES = 2048
"""Charged for every file and version besides its records, so that empty ones are not free."""


def _allowed_bytes(chunks: int) -> int:
    """A file with two overwrites and a few small versions, or with the four that a device sends without waiting."""
    overwritten = 3 * chunks * RECORD_BYTES + SPARE_VERSIONS * (FILE_OVERHEAD_BYTES + RECORD_BYTES)
    return max(overwritten, (chunks + 4 * min(chunks, _FOLLOWING_CHUNKS)) * RECORD_BYTES + 5 * FILE_OVERHEAD_BYTES)


class Copy(msgspec.Struct, frozen=True, gc=False):
    """One share of one version. Every record in it has been validated, but it may be incomplete."""

    header: Header
    share: int
    added_chunks: int
    """How many of its chunks it does not have in common with its base."""
    missing: ChunkSet = NO_CHUNKS
    """Chunks that have no sound record here: they rotted, or this server has only taken changes."""
    day: int = 0
    """The day on which it came: see `holding.py`. 0 if a release before 0.8.0 stored it."""

    def present(self) -> ChunkSet:
        return first_chunks(self.header.chunks) - self.missing


Receipt = tuple[bytes, int]
"""A version's id, and the stamp of the view in which a witness would have acknowledged it."""


Findings = tuple[tuple[bytes, bool], ...]
"""Ids of unconfirmed versions, each with whether it stays or was never saved: see `reading.findings`."""


class Fence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Under claims up to this number, a holder takes only what is built on the version: see `fences.py`."""

    sequence: int
    version: bytes = NO_ID
    """The id of the version that it protects. One that was inherited has none."""


class _Difference(msgspec.Struct, omit_defaults=True):
    """What a copy lacks, given by what another does."""

    more: Packed = ()
    less: Packed = ()


def _pack_missing(missing: ChunkSet, like: Copy | None) -> Packed | _Difference:
    """A state is logged with every change, so a long list is given as its difference from a similar one."""
    if not like or missing.has_at_most(_LISTED_SPANS):
        return missing.pack()
    return _Difference((missing - like.missing).pack(), (like.missing - missing).pack())


def _unpack_missing(packed: Packed | _Difference, like: Copy | None, chunks: int) -> ChunkSet:
    """If damage has cost the other copy, only the chunks that it lacked are known to be here."""
    if not isinstance(packed, _Difference):
        return ChunkSet.unpack(packed)
    missing = like.missing & first_chunks(chunks) if like else first_chunks(chunks)
    return missing - ChunkSet.unpack(packed.less) | ChunkSet.unpack(packed.more)


class _Stored(msgspec.Struct, array_like=True):
    copies: list[tuple[bytes, int, int]]
    doubts: list[bytes]
    claim: bytes
    notice: bytes
    high: Version
    receipt: Receipt | None = None
    missing: list[Packed | _Difference] = []
    """For each copy. Empty if all are complete."""
    votes: Votes | None = None
    grant: Grant | None = None
    findings: Findings = ()
    fence: Fence | None = None
    days: list[int] = []
    """For each copy."""
    locks: tuple[Lock, ...] = ()


_header = attrgetter("header")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Stored).decode


class FileState(msgspec.Struct, frozen=True, gc=False):
    copies: tuple[Copy, ...] = ()
    """Oldest first."""
    doubts: tuple[Header, ...] = ()
    """Versions that this server knows of but holds no share of: adopted on joining, lost to rot, or handed over."""
    claim: Claim | None = None
    notice: Notice | Header | None = None
    """A statement that a version is saved, when no header above says as much."""
    high: Version = NO_VERSION
    """The newest version that this server has ever held a share of."""
    receipt: Receipt | None = None
    """What this server acknowledged until it granted a claim, which may never be used."""
    votes: Votes | None = None
    """None unless it has met twins."""
    grant: Grant | None = None
    """Which versions it knew in time, for as long as it holds a claim."""
    findings: Findings = ()
    fence: Fence | None = None
    locks: tuple[Lock, ...] = ()

    @property
    def claimed(self) -> int:
        return self.claim.sequence if self.claim else 0

    @property
    def head(self) -> Header | None:
        return self.copies[-1].header if self.copies else None

    def headers(self) -> list[Header]:
        return [*map(_header, self.copies), *self.doubts]

    def newest(self) -> Header | None:
        """The newest version known here, held or not."""
        if self.doubts:
            return max(self.headers(), key=lambda header: header.version)
        return self.copies[-1].header if self.copies else None

    def floor(self) -> Version:
        """The newest version that a signed statement shows to be saved."""
        floor = self.notice.saved if self.notice else NO_VERSION
        for copy in self.copies:
            if copy.header.saved > floor:
                floor = copy.header.saved
        for header in self.doubts:
            if header.saved > floor:
                floor = header.saved
        return floor

    def floor_proof(self) -> Notice | Header | None:
        """The statement that shows it."""
        floor = self.floor()
        return next((known for known in (self.notice, *self.headers()) if known and known.saved == floor), None)

    def final_deletion(self) -> Header | None:
        """A deletion that is known to be saved: see `deletion.py`."""
        for copy in self.copies:
            if copy.header.deleted and copy.header.version == self.floor():
                return copy.header
        for header in self.doubts:
            if header.deleted and header.version == self.floor():
                return header
        return None

    def twin_votes(self) -> Votes:
        return self.votes or votes_by_order([copy.header for copy in self.copies])

    def copy(self, version_id: bytes, share: int) -> Copy | None:
        for copy in reversed(self.copies):
            if copy.header.id == version_id and copy.share == share:
                return copy
        return None

    def find(self, version_id: bytes, share: int) -> Header | None:
        copy = self.copy(version_id, share)
        return copy.header if copy else None

    def with_content_of(self, header: Header, share: int) -> Copy | None:
        """A complete copy that has all the records of this version."""
        for copy in self.copies:
            is_same = copy.header.root == header.root and copy.header.chunks == header.chunks
            if is_same and copy.share == share and not copy.missing:
                return copy
        return None

    def held(self, share: int) -> Header | None:
        """The newest version of which this share number is held."""
        return next((copy.header for copy in reversed(self.copies) if copy.share == share), None)

    def charges(self) -> dict[bytes, int]:
        """Bytes of this server's disk, by the member who pays: the largest copy, or all of them if they have piled up.

        A deletion is free if it is the newest or saved. `server/limits/quota.py` bounds how fast those can be made.
        """
        charges: dict[bytes, int] = {}
        for (owner, _), (chunks, size) in self._piles().items():
            charged = size if size > _allowed_bytes(chunks) else chunks * RECORD_BYTES + FILE_OVERHEAD_BYTES
            charges[owner] = charges.get(owner, 0) + charged
        return charges

    def is_piled_up(self) -> bool:
        """Whether unconfirmed versions take more than the saves of honest devices do while they are under way."""
        return len(self.copies) > 1 and any(size > _allowed_bytes(chunks) for chunks, size in self._piles().values())

    def _piles(self) -> dict[tuple[bytes, int], tuple[int, int]]:
        """By owner and share: the chunks of the largest copy, and the bytes that all of them take."""
        piles: dict[tuple[bytes, int], tuple[int, int]] = {}
        for copy in self.copies:
            if copy.header.deleted and copy.header in (self.head, self.final_deletion()):
                continue
            key = owner_of(copy.header.deed).key, copy.share
            stored = copy.added_chunks if key in piles else copy.header.chunks
            chunks, size = piles.get(key, (0, 0))
            piles[key] = max(chunks, copy.header.chunks), size + stored * RECORD_BYTES + FILE_OVERHEAD_BYTES
        return piles

    def encode(self, before: "FileState | None" = None) -> bytes:
        """Copies that the state `before` has too get only their ids. `changed_to` undoes that."""
        copies, missing, previous = [], [], None
        for copy in self.copies:
            header = copy.header
            earlier = before.copy(header.id, copy.share) if before else None
            copies.append((header.id if earlier else header.raw, copy.share, copy.added_chunks))
            missing.append(_pack_missing(copy.missing, earlier or previous) if copy.missing else ())
            previous = copy
        claim, notice = self.claim.raw if self.claim else b"", self.notice.raw if self.notice else b""
        doubts = [header.raw for header in self.doubts] if self.doubts else []
        gaps = missing if any(missing) else []
        records = self.votes, self.grant, self.findings, self.fence, [copy.day for copy in self.copies], self.locks
        return _encode(_Stored(copies, doubts, claim, notice, self.high, self.receipt, gaps, *records))

    @classmethod
    def decode(cls, raw: bytes) -> "FileState":
        """Undo `encode`. The caller vouches for the bytes: no signature is checked."""
        return _restored(_decode(raw), FileState())

    def changed_to(self, raw: bytes) -> tuple["FileState", bool]:
        """A state that was encoded after this one, and whether this has all the headers that it left out."""
        stored = _decode(raw)
        state = _restored(stored, self)
        return state, len(state.copies) == len(stored.copies)


def _restored(stored: _Stored, before: FileState) -> FileState:
    notice = parse_statement(stored.notice) if stored.notice else None
    copies: list[Copy] = []
    previous = None
    gaps, days = stored.missing or [()] * len(stored.copies), stored.days or [0] * len(stored.copies)
    for (raw, share, added), packed, day in zip(stored.copies, gaps, days, strict=True):
        earlier = None
        if len(raw) == len(NO_ID) and not (earlier := before.copy(raw, share)):
            previous = None
            continue
        header = earlier.header if earlier else Header.parse(raw)
        missing = _unpack_missing(packed, earlier or previous, header.chunks) if packed else NO_CHUNKS
        copies.append(previous := Copy(header, share, added, missing, day))
    return FileState(
        tuple(copies),
        tuple(Header.parse(header) for header in stored.doubts),
        Claim.parse(stored.claim) if stored.claim else None,
        None if isinstance(notice, Claim) else notice,
        stored.high,
        stored.receipt,
        stored.votes,
        stored.grant,
        stored.findings,
        stored.fence,
        stored.locks,
    )
