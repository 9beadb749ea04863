"""Where the servers are: the newest roster, and the changes of address that servers have signed since."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from tenfold.format.crypto import Signer, verify
from tenfold.format.refusal import Reason, Refusal
from tenfold.protocol.membership.roster import Key, Roster, ServerEntry
from tenfold.protocol.membership.view import Number, Record, Signature

Address = Annotated[str, msgspec.Meta(max_length=260, pattern=r"^[!-~]+:[0-9]{1,5}\Z")]


class Move(Record, frozen=True):
    key: Key
    number: Number
    """Higher is newer."""
    listed: Address
    """The address in the roster. A roster that lists another overrides this move."""
    address: Address
    signature: Signature

    @classmethod
    def sign(cls, signer: Signer, number: int, listed: str, address: str) -> Self:
        signature = signer.sign("move", msgspec.msgpack.encode((number, listed, address)))
        return cls(signer.key, number, listed, address, signature)

    def verify(self) -> None:
        verify(self.key, "move", msgspec.msgpack.encode((self.number, self.listed, self.address)), self.signature)


class AddressBook:
    def __init__(self, roster: Roster, roster_raw: bytes = b"") -> None:
        self.roster = roster
        self.roster_raw = roster_raw
        """The roster with its signature, to pass on."""
        self.moves: dict[bytes, Move] = {}
        self.digest = 0
        """Of the moves; 0 if there are none."""
        self.revision = object()
        """Another object whenever `find` may give other answers."""
        self._moved: dict[bytes, ServerEntry] = {}

    def find(self, key: bytes) -> ServerEntry | None:
        """A server at its present address, unless it is unknown or revoked."""
        return None if key in self.roster.barred else self._moved.get(key) or self.roster.by_key.get(key)

    def take_roster(self, raw: bytes) -> bool:
        """Whether it was newer."""
        if raw and raw == self.roster_raw:
            return False
        roster = Roster.verify(raw, self.roster.cooperative)
        if roster.serial <= self.roster.serial:
            return False
        if not roster.continues(self.roster):
            raise Refusal(Reason.MALFORMED, "this roster was not made by amending the grid's earlier ones")
        self.roster, self.roster_raw = roster, raw
        self._index()
        return True

    def take_moves(self, moves: Iterable[Move]) -> bool:
        """Whether any was news. A forged one ends the list."""
        digest = self.digest
        for move in moves:
            known = self.moves.get(move.key)
            if move.key not in self.roster.by_key or (known and _rank(move) <= _rank(known)):
                continue
            try:
                move.verify()
            except Refusal:
                break
            self.moves[move.key] = move
        self._index()
        return self.digest != digest

    def _index(self) -> None:
        self._moved, self.revision = {}, object()
        for key, move in self.moves.items():
            if (entry := self.roster.by_key[key]).address == move.listed:
                self._moved[key] = replace(entry, address=move.address)
        signatures = b"".join(sorted(move.signature for move in self.moves.values()))
        self.digest = int.from_bytes(hashlib.sha256(signatures).digest()[:7]) if signatures else 0


def _rank(move: Move) -> tuple[int, bytes]:
    return move.number, move.signature
