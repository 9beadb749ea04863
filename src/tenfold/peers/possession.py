"""Making a server prove that it holds a share, by sending chunks that it could not have known would be asked for."""

from functools import partial

from tenfold.base.waiting import together
from tenfold.errors import OverloadedError
from tenfold.format import validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.peers.fetch import compute, records_in
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.round import is_shed
from tenfold.peers.suppliers import PIN_EVERY_S
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Fetch, Pin

WHOLE_CHUNKS = 2048
SAMPLES = 300
"""Of a larger share. Losing 1% of it is noticed 95 times in 100."""
_TIMEOUTS = 3


async def proves(
    peers: Peers, key: bytes, header: Header, share: int, samples: int = SAMPLES, whole_chunks: int = WHOLE_CHUNKS
) -> bool:
    pinned_at = peers.host.now()

    async def challenge(first: int, count: int) -> None:
        nonlocal pinned_at
        if peers.host.now() - pinned_at > PIN_EVERY_S:
            pinned_at = peers.host.now()
            peers.link(key).send(Pin(header.index, header.id), lambda _: None)
        request = Fetch(header.index, header.id, share, first, count)
        patience = Patience(peers.host, _TIMEOUTS * peers.timeout_s)
        while is_shed(reply := await peers.ask(key, request, _TIMEOUTS * peers.timeout_s)):
            if patience.spent():
                raise OverloadedError
            await patience.pause()
        reply = records_in(reply, count * RECORD_BYTES)
        check = partial(validate.check_records, header, share, first, reply.records, reply.proof)
        await compute(peers.host, count, check)

    spans: list[Span]
    if header.chunks <= max(whole_chunks, samples):
        spans = [(at, min(MAX_RUN_CHUNKS, header.chunks - at)) for at in range(0, header.chunks, MAX_RUN_CHUNKS)]
    else:
        spans = [(at, 1) for at in sorted(peers.host.random.sample(range(header.chunks), samples))]
    try:
        await together((challenge(*span) for span in spans), 1 if header.chunks <= whole_chunks else 16)
    except Refusal:
        return False
    return True
