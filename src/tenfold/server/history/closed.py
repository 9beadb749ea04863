"""What is held of the files that their owners have closed by an unsharing. See rule 8 of `ceiling.py`.

Such a file's last header says so: it is a deletion that its owner has signed as a way back. No card
records that, so after a start those of files without content are looked up again. Until then they count as any other.
"""

from collections import Counter
from contextlib import suppress

from tenfold.format.statements import Header
from tenfold.protocol.file import holding
from tenfold.store.arm import Urgency
from tenfold.store.errors import StoreError
from tenfold.store.store import Store


def is_closed(header: Header | None) -> bool:
    return bool(header and header.deleted and holding.takes_back(header))


class ClosedFiles:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._files: dict[bytes, tuple[bytes, int]] = {}
        """By index, the member who is charged for its holds, and what they take."""
        self._sums = Counter[bytes]()

    def held_bytes(self, owner: bytes) -> int:
        return self._sums[owner]

    def note(self, index: bytes, owner: bytes, held_bytes: int) -> None:
        if before := self._files.pop(index, None):
            self._sums[before[0]] -= before[1]
        if held_bytes:
            self._files[index] = owner, held_bytes
            self._sums[owner] += held_bytes

    async def find_all(self) -> None:
        store, archive = self._store, self._store.archive
        with suppress(StoreError), store.working_for(Urgency.CLEANING):
            async for card in archive.cards():
                if card.held_bytes and not any(card.anchor) and is_closed((await store.load(card.file)).newest()):
                    now = archive.card(card.file) or card._replace(held_bytes=0)
                    self.note(card.file, now.owner, now.held_bytes)
