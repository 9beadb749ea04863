"""Getting an earlier version's chunks from other versions, when too few servers have them under its name.

A holder may confirm an edit while it lacks the rest of the file. So each chunk of a version has seven shares, but some
lie in older copies. Each holder first moves those into this version, and then all can fetch what they still lack.
`model/lending.py` checks that this brings every chunk back.

A former holder moves nothing. So a held version's chunks are also taken from any copy that another server holds, and
the former holder keeps its copies until that is done. `model/holding.py` checks that.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from tenfold.format import chunks, tree
from tenfold.format.chunks import NEEDED_SHARES
from tenfold.format.refusal import Refusal
from tenfold.format.statements import Header
from tenfold.format.tree import Node
from tenfold.peers.diff import Side, any_hashes
from tenfold.peers.fetch import decoded
from tenfold.peers.gathering import FetchError, RottenError
from tenfold.peers.kept import KeptFetcher
from tenfold.server.history.undo import Source, damaged, opened
from tenfold.server.history.vouched_lists import VouchedLists

Lenders = Mapping[int, Sequence[Source]]
"""Copies of any versions of one file, by their share numbers."""


async def lenders_elsewhere(lists: VouchedLists, wanted: Header) -> Lenders:
    """The copies that other servers hold or have yet to replace. The nearest versions come first."""

    async def records(fetcher: KeptFetcher, server: tuple[bytes, int], first: int, count: int) -> bytes:
        if not fetcher.lacks(server, (first, count)):
            if isinstance(found := await fetcher.records_from(server, (first, count)), bytes):
                return found
            fetcher.note_gaps(server, found, (first, count))
        raise damaged((first, count))

    lenders = defaultdict[int, list[Source]](list)
    headers = await lists.headers(list(map(lists.sources, lists.holds)))
    for header in sorted(headers, key=lambda one: (one.version > wanted.version, abs(one.sequence - wanted.sequence))):
        fetcher = KeptFetcher(lists.peers, header, lists.sources(header.id))
        fetcher.thrifty = True
        for server in fetcher.listed if header.chunks else ():
            lenders[server[1]].append(Source(Side.of(fetcher), partial(records, fetcher, server)))
    return lenders


def borrowed(version: Side, share: int, lenders: Lenders) -> Source:
    """A chunk comes from a lender of the same share, or else from three others. Any other counts as damaged."""
    proved = {(tree.height(version.header.chunks), 0): version.header.root}
    sides = [*dict.fromkeys(lender.side for own in lenders.values() for lender in own), version]

    async def prove(node: Node) -> bytes:
        """Each step down from the root is proved by whoever can."""
        if node not in proved:
            parent = node[0] + 1, node[1] >> 1
            above = {parent: await prove(parent)}
            for side in sides:
                with suppress(RottenError if side is version else FetchError):
                    proved.update(await opened(side, above, node[0]))
                if node in proved:
                    break
            else:
                raise damaged(tree.span_of(parent))
        return proved[node]

    async def hashes(nodes: Sequence[Node]) -> dict[Node, bytes]:
        with suppress(RottenError):
            if not all(map(proved.__contains__, nodes)):
                return await version.hashes(nodes)
        return {node: await prove(node) for node in nodes}

    async def in_common(side: Side, leaves: dict[Node, bytes]) -> int | None:
        """None if it has only some of the hashes, and so may have some of the chunks."""
        try:
            return len(leaves.items() & (await any_hashes(side, list(leaves))).items())
        except RottenError:
            return None
        except (Refusal, FetchError):
            return 0

    async def records(first: int, count: int) -> bytes:
        leaves = await hashes([(0, at) for at in range(first, first + count)])
        same, found = dict[Side, int | None](), dict[int, bytes]()
        for number in sorted(lenders, key=share.__ne__):
            for lender in lenders[number]:
                if lender.side not in same:
                    same[lender.side] = await in_common(lender.side, leaves)
                if same[lender.side] == count:
                    with suppress(Refusal):
                        found[number] = await lender.records(first, count)
                        break
            if share in found:
                return found[share]
            if len(found) == NEEDED_SHARES:
                sealed = decoded(list(found.items()), closed=bool(version.header.history))
                return chunks.records(chunks.encode(sealed), share)
        raise damaged((first, count if set(same.values()) <= {0} else 1))  # Then each half is asked for by itself.

    return Source(Side(version.header, hashes), records)
