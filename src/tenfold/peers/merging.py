"""Fetching many small parts of one version with one request to each server, for a process that lags."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from tenfold.errors import TenfoldError
from tenfold.format import tree, validate
from tenfold.format.chunks import NEEDED_SHARES, RECORD_BYTES, SEALED_BYTES
from tenfold.peers.fetch import Fetcher, decoded, records_in
from tenfold.peers.gathering import EDITED_CHUNKS, FetchError, Gathering, RottenError
from tenfold.protocol.wire.features import PROTOCOL_6
from tenfold.protocol.wire.messages import MAX_PLACES, Fetch, Message

_COLLECTING_S = 0.02


@dataclass
class _Batch:
    places: set[int] = field(default_factory=set)
    sealed: dict[int, bytes] = field(default_factory=dict)
    failure: FetchError | None = None
    task: asyncio.Task[None] = field(init=False)


class Merger:
    def __init__(self, fetcher: Fetcher) -> None:
        self._fetcher = fetcher
        self._open: _Batch | None = None

    @staticmethod
    def takes(fetcher: Fetcher, count: int) -> bool:
        peers = fetcher.peers
        is_plain = count <= EDITED_CHUNKS and not fetcher.kept
        if not (is_plain and peers.strain.is_lagging and PROTOCOL_6 in peers.groups.roster.features):
            return False
        if not peers.host.downlink.small.is_clear:
            peers.strain.keep()
        return not (fetcher.gaps and fetcher.is_patchy(0, fetcher.header.chunks))

    async def sealed(self, first: int, count: int) -> bytes | None:
        """The validated chunks. None after damage, which a fetch of their own can deal with."""
        groups, places = self._fetcher.peers.groups, range(first, first + count)
        if not self._open or len(self._open.places) + count > MAX_PLACES:
            self._open = _Batch()
            self._open.task = groups.spawn(self._fetch(self._open))
        (batch := self._open).places.update(places)
        await groups.join(asyncio.shield(batch.task))
        if batch.failure:
            raise batch.failure
        return b"".join([batch.sealed[place] for place in places]) if batch.sealed else None

    async def _fetch(self, batch: _Batch) -> None:
        async def check(share: int, reply: Message) -> bytes:
            reply = records_in(reply, len(places) * RECORD_BYTES)
            if (leaves := validate.leaves_of(reply.records, share)) not in proved:
                tiling = tree.unpack(around, reply.proof) | tree.unpack([(0, place) for place in places], leaves)
                validate.check_tiling(header, tiling)
                fetcher.remember(tiling)
                proved.append(leaves)
            return reply.records

        await asyncio.sleep(_COLLECTING_S)
        self._open = None if self._open is batch else self._open
        fetcher, header, places, proved = self._fetcher, self._fetcher.header, sorted(batch.places), list[bytes]()
        around = tree.around(tree.merge((place, 1) for place in places), header.chunks)
        request = partial(Fetch, header.index, header.id, first=places[0], count=len(places), places=places)
        span = places[0], places[-1] + 1 - places[0]
        with suppress(TenfoldError):
            try:
                sealed = decoded(await Gathering(fetcher, request, check, NEEDED_SHARES, len(places), span).result())
            except FetchError as error:
                batch.failure = None if isinstance(error, RottenError) else error
                return
            batch.sealed = {place: sealed[at * SEALED_BYTES :][:SEALED_BYTES] for at, place in enumerate(places)}
