"""The typed reasons for turning a peer's input down."""

import enum
from collections.abc import Sequence


class Reason(enum.StrEnum):
    """Why a request, or a reply, was not accepted. The values travel on the wire."""

    MALFORMED = "malformed"
    UNKNOWN_FORMAT = "unknown-format"
    TOO_LARGE = "too-large"
    WRONG_KEY = "wrong-key"
    BAD_SIGNATURE = "bad-signature"
    BAD_DEED = "bad-deed"
    BAD_PROOF = "bad-proof"
    WRONG_SHARE = "wrong-share"
    STALE = "stale"
    FENCED = "fenced"
    UNKNOWN_BASE = "unknown-base"
    INCOMPLETE = "incomplete"
    NOT_HELD = "not-held"
    DAMAGED = "damaged"
    NOT_ADMITTED = "not-admitted"
    OVER_QUOTA = "over-quota"
    HISTORY_FULL = "history-full"
    DISK_FULL = "disk-full"
    BUSY = "busy"
    CROWDED = "crowded"
    OVERLOADED = "overloaded"
    FAILED = "failed"


class Refusal(Exception):
    """Raised on a peer's input. A server sends the reason back; a client stops trusting that reply."""

    def __init__(self, reason: Reason, detail: str = "", missing: Sequence[tuple[int, int]] = ()) -> None:
        super().__init__(f"{reason}: {detail}" if detail else str(reason))
        self.reason = reason
        self.detail = detail
        self.missing = list(missing)
        """With DAMAGED, spans of chunks that the copy lacks."""
