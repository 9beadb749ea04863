"""Short lists of what a server has, and what another server's list shows to be missing here."""

from collections.abc import AsyncIterator, Sequence

from tenfold.format.refusal import Reason, Refusal
from tenfold.peers.peers import Peers
from tenfold.protocol.file.state import FileState
from tenfold.protocol.membership.placement import bucket_of
from tenfold.protocol.wire.repair_messages import ID_BYTES, MAX_ITEMS, Inventory, Item, Stock
from tenfold.store.store import Store

Buckets = tuple[int, int]
"""From one bucket up to another."""

TIMEOUT_S = 30.0
_MAX_PAGES = 4096
_SCAN_FILES = 128


async def scan(store: Store, lo: int, hi: int, after: bytes = b"") -> AsyncIterator[tuple[bytes, FileState]]:
    while True:
        page = await store.scan(lo, hi, after, _SCAN_FILES)
        for entry in page:
            yield entry
        if len(page) < _SCAN_FILES:
            return
        after = page[-1][0]


async def take_stock(store: Store, request: Inventory) -> Stock:
    items: list[Item] = []
    at = 0
    for lo, hi in request.buckets:
        if not at <= lo < hi:
            raise Refusal(Reason.MALFORMED, "the buckets must rise")
        at = hi
        if hi <= bucket_of(request.after):
            continue
        async for index, state in scan(store, lo, hi, request.after):
            if len(items) == MAX_ITEMS:
                return Stock(items, more=True)
            if head := state.head:
                items.append(Item(index, head.sequence, head.id[:ID_BYTES], state.floor().sequence))
    return Stock(items, more=False)


async def pages(peers: Peers, key: bytes, buckets: Sequence[Buckets]) -> AsyncIterator[list[Item]]:
    """Another server's stock. Raises a refusal if it does not answer, or not in order."""
    after = b""
    for _ in range(_MAX_PAGES):
        reply = await peers.ask(key, Inventory(list(buckets), after), TIMEOUT_S)
        if not isinstance(reply, Stock):
            break
        for item in reply.items:
            if item.index <= after or not buckets[0][0] <= bucket_of(item.index) < buckets[-1][1]:
                raise Refusal(Reason.MALFORMED, "the files are out of order")
            after = item.index
        if reply.items:
            yield reply.items
        if not (reply.more and reply.items):
            return
    raise Refusal(Reason.NOT_HELD, "a holder did not list its files")


def is_news(item: Item, state: FileState, share: int) -> bool:
    """Whether a peer has a version that this server may need, or knows a later one to be saved."""
    floor = state.floor()
    if item.floor > floor.sequence:
        return True
    has_it = any(copy.share == share and copy.header.id.startswith(item.version) for copy in state.copies)
    return not has_it and item.sequence >= floor.sequence
