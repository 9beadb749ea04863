"""Reading an earlier version whose chunks lie in copies of other versions.

A holder may confirm an edit while it lacks the rest of the file. Until repair has run, the rest is then only in older
copies, on other servers. A leaf covers all ten shares, so a record proves itself under any version that has its chunk.
"""

from tenfold.format.statements import Header
from tenfold.peers.any_version import MAX_VERSIONS, AnyVersion
from tenfold.peers.fetch import rejoined
from tenfold.peers.gathering import FetchError
from tenfold.peers.kept import KeptFetcher, Lists


class DroppedError(FetchError):
    pass


class Borrower(KeptFetcher):
    """If `records` fails and `unanswered` stays empty, each server has been asked for each copy that it lists."""

    def __init__(self, lists: Lists, header: Header) -> None:
        super().__init__(lists.peers, header, lists.copies_of(header.id))
        self._lists, self._lenders = lists, list[KeptFetcher]()
        self._pool: AnyVersion | None = None

    async def records(self, first: int, count: int) -> list[tuple[int, bytes]]:
        if self._pool and (pieces := await self._pool.gather((first, count))):
            return rejoined(pieces, self.closed)
        try:
            return await super().records(first, count)
        except FetchError:
            if not self._lenders and await self._lists.is_dropped(self.header.id):
                raise DroppedError("the holders have dropped this version") from None
            self._lenders = self._lenders or await self._find_lenders()
            # Each is compared with all before it. A thief can add any number, so none may be left out in the end.
            for most in sorted({min(MAX_VERSIONS, len(self._lenders)), len(self._lenders)}):
                pool = AnyVersion([self, *self._lenders[:most]], self.known)
                if pieces := await pool.gather((first, count)):
                    self._pool = pool
                    return rejoined(pieces, self.closed)
            raise

    async def _find_lenders(self) -> list[KeptFetcher]:
        """The nearest first, and older ones before newer. This version is among them, for those who list it late."""
        await self._lists.ask_all(self._lists.witnesses)
        copies, own = self._lists.copies(), self.header
        headers = [one for one in await self._lists.headers([*copies.values()]) if bool(one.history) == self.closed]
        headers.sort(key=lambda one: (one.version > own.version, abs(one.sequence - own.sequence)))
        lenders = [KeptFetcher(self.peers, one, copies[one.id]) for one in headers if one.chunks]
        for lender in lenders:
            lender.unanswered = self.unanswered
        return lenders
