"""A small file that a member's devices read and change whole, such as their list of people or of links."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar

from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import Sections, making, overdrawing
from tenfold.client.directory.shortages.remnants import begin_if_unvouched, revive_if_made
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.errors import BygoneError, DeletedError, NotFoundError, RefusedError, UnvouchedError
from tenfold.format.caps import Cap

T = TypeVar("T")

MOST_BYTES = 1 << 22


class _Unchanged(Exception):
    """Ends an edit without a save."""


class StoredList(ABC, Generic[T]):
    """Until it is made, it counts as empty. It can be changed at a full quota."""

    def __init__(self, session: Session, cap: Cap, name: str) -> None:
        self.file = session.file(cap)
        self._session, self._name = session, name

    @abstractmethod
    def decode(self, raw: bytes) -> T:
        """No bytes are an empty list."""

    @abstractmethod
    def encode(self, value: T) -> bytes:
        """For the next version."""

    @property
    def is_derived(self) -> bool:
        """Whether each change writes it whole from another list. If not, only `revive` begins one that may be lost."""
        return False

    async def read(self) -> T:
        try:
            return await self.file.look(self.parse)
        except DeletedError:
            raise
        except (BygoneError, UnvouchedError):
            raise self._bygone() from None
        except NotFoundError:
            return self.decode(b"")

    async def change(self, function: Callable[[T], object]) -> T:
        """Returns what it has become. `function` changes it in place, and runs again if another device saves first."""
        outcome = self.decode(b"")

        async def save(sections: Sections) -> None:
            async def edit(draft: Draft) -> None:
                nonlocal outcome
                function(outcome := self.decode(before := await _bytes_of(draft)))
                if before and outcome == self.decode(before):
                    raise _Unchanged
                if len(raw := self.encode(outcome)) > MOST_BYTES:
                    raise RefusedError(f"{self._name} is full")
                await draft.truncate(0)
                await draft.write(0, raw)
                draft.sections |= sections

            with suppress(_Unchanged):
                await self.file.edit(edit, keep_base=False)

        try:
            await overdrawing(save)
        except BygoneError:
            raise self._bygone() from None
        except NotFoundError as error:
            if isinstance(error, DeletedError) or not self.is_derived:
                await self.read()
            await self.make()
            await overdrawing(save)
        return outcome

    async def make(self) -> bool:
        return await making(lambda sections: self.file.create(b"", None, new_key=False, sections=sections))

    async def revive(self) -> bool:
        """As `File.revive`. One of which too little is left begins empty."""
        cap = self.file.cap
        return await revive_if_made(self._session, cap) or await begin_if_unvouched(self._session, cap)

    async def parse(self, version: Snapshot) -> T:
        return self.decode(await _bytes_of(version))

    def _bygone(self) -> BygoneError:
        return BygoneError(self._name, "'tenfold revive' with no argument")


async def _bytes_of(version: Snapshot | Draft) -> bytes:
    return await version.read(0, min(version.size, MOST_BYTES)) if version.size else b""
