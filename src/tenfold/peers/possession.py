"""Making a server prove that it holds a share, by sending chunks that it could not have known would be asked for."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from itertools import accumulate
from random import Random

from tenfold.base.waiting import together
from tenfold.errors import OverloadedError
from tenfold.format import tree, validate
from tenfold.format.chunks import RECORD_BYTES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Span
from tenfold.peers.fetch import compute, records_in
from tenfold.peers.patience import Patience
from tenfold.peers.peers import Peers
from tenfold.peers.round import TOO_MANY_SHED, is_shed
from tenfold.peers.timing import PIN_EVERY_S
from tenfold.protocol.file.chunk_set import NO_CHUNKS, ChunkSet
from tenfold.protocol.wire.messages import MAX_RUN_CHUNKS, Fetch, Message, Pin, Pinned, Refused

WHOLE_CHUNKS = 2048
SAMPLES = 300
"""Of a larger share. Losing 1% of it is noticed 95 times in 100."""
_TIMEOUTS = 3


class Busy:
    """The servers that plead overload during one inspection. Up to three may lie, and only fail their proofs."""

    def __init__(self) -> None:
        self._pleading: set[bytes] = set()
        self._given_up: set[bytes] = set()

    async def ask(self, peers: Peers, key: bytes, request: Message) -> Message | None:
        patience = Patience(peers.host, peers.timeout_s)
        while is_shed(reply := await peers.ask(key, request, _TIMEOUTS * peers.timeout_s)):
            self._pleading.add(key)
            if is_general := len(self._pleading) >= TOO_MANY_SHED:
                patience.allow((_TIMEOUTS - 1) * peers.timeout_s)
            if key in self._given_up or patience.spent():
                if is_general:
                    raise OverloadedError
                self._given_up.add(key)
                return None
            await patience.pause()
        return reply


async def proves(
    peers: Peers,
    key: bytes,
    header: Header,
    share: int,
    samples: int = SAMPLES,
    whole_chunks: int = WHOLE_CHUNKS,
    excused: ChunkSet = NO_CHUNKS,
) -> bool:
    """Whether a server has all of a share but for the `excused` chunks."""
    missing = await gaps(peers, key, header, share, samples, whole_chunks)
    return missing is not None and not ChunkSet.of(missing) - excused


async def gaps(
    peers: Peers,
    key: bytes,
    header: Header,
    share: int,
    samples: int = SAMPLES,
    whole_chunks: int = WHOLE_CHUNKS,
    busy: Busy | None = None,
) -> list[Span] | None:
    """The chunks of a share that a server admits to lacking, or None if it does not prove that it has the rest."""
    pin, pinned_at = Pin(header.index, header.id), peers.host.now()
    ask = partial((busy or Busy()).ask, peers, key)
    if (admitted := admitted_gaps(await ask(pin), header, share)) is None:
        return None
    missing = admitted

    async def challenge(span: Span) -> None:
        nonlocal pinned_at, missing
        if peers.host.now() - pinned_at > PIN_EVERY_S:
            pinned_at = peers.host.now()
            peers.link(key).send(pin, lambda _: None)
        while pieces := tree.subtract([span], tree.clip(missing, *span)):
            first, count = pieces[0]
            reply = await ask(Fetch(header.index, header.id, share, first, count))
            if isinstance(reply, Refused) and tree.clip(tree.merge(reply.missing), first, count):
                missing = tree.merge([*missing, *reply.missing])
                continue
            reply = records_in(reply, count * RECORD_BYTES)
            check = partial(validate.check_records, header, share, first, reply.records, reply.proof)
            await compute(peers.host, count, check)
            span = first + count, sum(span) - first - count

    present = tree.subtract([(0, header.chunks)], missing)
    whole = tree.total(present) <= max(whole_chunks, samples)
    if whole:
        spans = [(at, min(MAX_RUN_CHUNKS, header.chunks - at)) for at in range(0, header.chunks, MAX_RUN_CHUNKS)]
    else:
        spans = [(at, 1) for at in _sample(peers.host.random, present, samples)]
    try:
        await together(map(challenge, spans), 1 if whole else 16)
    except Refusal:
        return None
    return tree.clip(missing, 0, header.chunks)


def admitted_gaps(pinned: Message | None, header: Header, share: int) -> list[Span] | None:
    """What the answer to a Pin says that a share lacks, or None if it does not claim the share at all."""
    if not (isinstance(pinned, Pinned) and share in pinned.shares):
        return None
    if bitmap := dict(zip(pinned.shares, pinned.bitmaps, strict=False)).get(share):
        return list(ChunkSet.unpack(bitmap).spans(0, header.chunks))
    return tree.merge(dict(zip(pinned.shares, pinned.missing, strict=False)).get(share, ()))


def _sample(random: Random, spans: Sequence[Span], count: int) -> list[int]:
    before = [0, *accumulate(length for _, length in spans)]
    places = sorted(random.sample(range(before[-1]), count))
    return [spans[at][0] + place - before[at] for place in places for at in [bisect_right(before, place) - 1]]
