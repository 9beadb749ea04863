"""What a server waits for, in its volunteer's words."""

from collections.abc import Iterator, Mapping

from tenfold.protocol.wire.status_messages import HeldUp, Holdup, Status

_OWED: dict[str, str] = {
    Holdup.COPYING: "Files whose earlier versions are being copied",
    Holdup.CURRENT: "Files that their new holders still lack",
    Holdup.FEW_SHARES: "Files with earlier versions of which their new holders find too few shares",
    Holdup.NO_ROOM: "Files with earlier versions for which their new holders have no room",
    Holdup.SILENT: "Files whose new holders do not answer",
    Holdup.SWAPPING: "Files whose new holders must first hand other shares of them over",
    Holdup.UNCONFIRMED: "Files whose last save is undecided, which saving them again ends",
    Holdup.UNREADABLE: "Files with earlier versions that this server's disk fails to read",
}
_MISSED: dict[str, str] = _OWED | {
    Holdup.CURRENT: "Files whose earlier versions wait for the current one to be repaired",
    Holdup.FEW_SHARES: "Files with earlier versions of which it finds too few shares",
    Holdup.NO_ROOM: "Files whose earlier versions it has fetched, and has no room to record",
    Holdup.NO_ROOM_FOR_SHARE: "Files for whose shares it has no room",
    Holdup.SILENT: "Files whose earlier versions too few holders list",
    Holdup.SWAPPING: "Files whose earlier versions wait until it has handed another share of them over",
}


def owed(status: Status) -> Iterator[str]:
    return (_described(held_up, _OWED) for held_up in status.owed)


def missed(status: Status) -> Iterator[str]:
    return (_described(held_up, _MISSED) for held_up in status.missed)


def _described(held_up: HeldUp, words: Mapping[str, str]) -> str:
    examples = ", ".join(index.hex()[:16] for index in held_up.examples)
    return f"{words.get(held_up.cause, f'Files held up ({held_up.cause})')}: {held_up.files:,}, such as {examples}"
