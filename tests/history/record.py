"""What happened in a run, as plain data: the calls that devices made, and what each server held over time."""

import enum
import hashlib
import math

import msgspec

Version = tuple[int, str]
"""A sequence number and an id. Tuple order is the order of versions."""

Span = tuple[int, int]
"""Consecutive chunks, as (first, count)."""

NO_VERSION = (0, "")
EDITS = ("write", "append", "truncate", "replace", "update", "delete")
READS = ("read", "stat", "watch")


class Outcome(enum.Enum):
    DONE = "done"
    FAILED = "failed"
    """Unavailable or refused. Such an edit is certainly not applied."""
    CONFLICT = "conflict"
    ABSENT = "absent"
    """The caller was told that there is no such file."""
    UNKNOWN = "unknown"
    CANCELLED = "cancelled"
    """The caller stopped waiting or died. The edit may still be on its way."""
    BROKE = "broke"
    """The call raised something that is not one of Tenfold's errors."""


class Call(msgspec.Struct, eq=False):
    file: str
    session: str
    """The open file that the call was made on, as PROCESS/NUMBER."""
    kind: str
    """`create`, or one of EDITS or READS."""
    start_s: float
    offset: int = 0
    """For `truncate`, the size."""
    length: int | None = None
    data: bytes = b""
    if_version: Version | None = None
    if_digest: bytes | None = None
    """What the caller had read of `if_version`."""
    end_s: float = math.inf
    outcome: Outcome = Outcome.CANCELLED
    error: str = ""
    version: Version | None = None
    size: int | None = None
    landed: int | None = None
    """Where an append said that its bytes are."""
    digest: bytes | None = None
    """Of the bytes that a read returned."""

    def __str__(self):
        asked = f"{self.kind}(offset={self.offset}, length={len(self.data) or self.length})"
        condition = f" if {short(self.if_version)}" if self.if_version else ""
        result = f" {short(self.version)} size {self.size}" if self.version else ""
        return (
            f"[{self.start_s:.4f}..{self.end_s:.4f}] {self.session} {self.file[:6]} {asked}{condition}"
            f" -> {self.outcome.value}{result} {self.error}"
        )


class Holding(msgspec.Struct):
    """One server's state for one file, from this moment on."""

    at_s: float
    server: str
    file: str
    shares: list[tuple[Version, int]]
    known: Version = NO_VERSION
    """The newest version that it knows of, held or not."""
    floor: Version = NO_VERSION
    """The newest version that it has been told is saved."""
    lost: list[Version] = []
    """Versions that it knows of without holding a share."""
    missing: dict[tuple[Version, int], list[Span]] = {}
    """The chunks that each incomplete one of its `shares` lacks."""
    claimed: int = 0
    """The number of the claim that it holds."""
    ended: bool = False
    """Its `floor` is a deletion, which outranks any number."""
    slot: int | None = None
    """The share number that it has to keep, if that is known."""
    disk: int = 0
    """Goes up whenever the server's disk is replaced, rolled back or damaged."""
    run: int = 0
    """Goes up whenever the server starts."""
    told: bool = True
    """The server has said so to someone, so it must be on the disk. Otherwise it may only be in memory."""
    whole: bool = True
    """Otherwise this is an acknowledgement of one share, and says nothing of the rest."""


class Change(msgspec.Struct):
    """A version as its writer sent it."""

    base: str | None
    chunks: int
    written: list[Span]
    holes: list[Span]


class History(msgspec.Struct):
    calls: list[Call] = []
    holdings: list[Holding] = []
    complete: bool = False
    """`holdings` has every change on every server. Otherwise it has samples."""
    liars: int = 0
    siblings: bool = False
    """Somebody signed two versions under one number on purpose."""
    lost_notices: bool = False
    """Some saves returned without their notices, as with release 0.4.0."""
    false_notices: set[Version] = set()
    """Versions that a holder of the write key called saved on purpose. A server cannot tell that from the truth."""
    conflicts: dict[Version, tuple[Version, bytes]] = {}
    """For each version that was displaced by a twin: the version that was kept for it, and what was read there."""
    sizes: dict[str, set[int]] = {}
    """Of each file's stored versions. They only guide the search, and cannot change its verdict."""
    changes: dict[str, Change] = {}
    """By version id."""

    def bury(self, process, at_s):
        """A device's process has died, so the edits that it was not waiting for can make no more progress."""
        for call in self.calls:
            if call.session.startswith(f"{process}/") and call.kind in EDITS and call.outcome is Outcome.CANCELLED:
                call.outcome, call.end_s = Outcome.UNKNOWN, at_s


class Violation(msgspec.Struct):
    check: str
    detail: str

    def __str__(self):
        return f"{self.check}: {self.detail}"


def digest_of(data):
    return hashlib.sha256(data).digest()


def updated(old, data):
    """The function behind every recorded `update`. Its result depends on every byte that it was given."""
    return old[len(old) // 3 :] + digest_of(old)[:8] + data


def short(version):
    return f"{version[0]}:{version[1][:6]}"
