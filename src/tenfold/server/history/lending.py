"""Getting an earlier version's chunks from this server's other copies, when too few holders have them under its name.

A holder may confirm an edit while it lacks the rest of the file. So each chunk of a version has seven shares, but some
lie in older copies. Each holder first moves those into this version, and then all can fetch what they still lack.
`model/lending.py` checks that this brings every chunk back.
"""

from collections.abc import Sequence
from contextlib import suppress

from tenfold.format import tree
from tenfold.format.refusal import Refusal
from tenfold.format.tree import Node
from tenfold.peers.diff import Side, any_hashes
from tenfold.peers.gathering import RottenError
from tenfold.server.history.undo import Source, damaged, opened


def borrowed(version: Side, lenders: Sequence[Source]) -> Source:
    """It fetches only hashes. The chunks that no lender has count as damaged."""
    proved = {(tree.height(version.header.chunks), 0): version.header.root}

    async def prove(node: Node) -> bytes:
        """Each step down from the root is proved by whoever can."""
        if node not in proved:
            parent = node[0] + 1, node[1] >> 1
            above = {parent: await prove(parent)}
            for side in *(lender.side for lender in lenders), version:
                with suppress(RottenError):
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

    async def records(first: int, count: int) -> bytes:
        leaves, lacking = await hashes([(0, at) for at in range(first, first + count)]), count
        for lender in lenders:
            with suppress(Refusal):
                if same := leaves.items() & (await any_hashes(lender.side, list(leaves))).items():
                    lacking = 1  # So each half is asked for by itself.
                if len(same) == count:
                    return await lender.records(first, count)
        raise damaged((first, lacking))

    return Source(Side(version.header, hashes), records)
