"""The parts of a file's hash trees that have been proved so far.

Nodes are kept under their own hashes. So whatever a later version has in common with an earlier one is found again by
walking down from its signed root, and nothing that is found can be out of date.
"""

from collections.abc import Iterable
from itertools import islice

from tenfold.format import tree
from tenfold.format.chunks import HASH_BYTES
from tenfold.format.statements import Header
from tenfold.format.tree import Node, height

MAX_NODES = 25_000


def root_of(header: Header) -> dict[Node, bytes]:
    return {(height(header.chunks), 0): header.root}


class KnownTree:
    def __init__(self) -> None:
        self.children: dict[bytes, bytes] = {}
        """The two hashes below each inner node. Those on the paths that were last proved come last."""

    def add(self, tiling: dict[Node, bytes]) -> None:
        """Takes a tiling that has been folded, and so has the nodes in between."""
        if len(self.children) > MAX_NODES:
            for own in list(islice(self.children, len(self.children) - MAX_NODES * 3 // 4)):
                del self.children[own]
        tree.note_children(self.children, tiling)

    def find(self, known: dict[Node, bytes], node: Node) -> bytes | None:
        """A node's hash in one version. `known` starts as that version's `root_of`, and gains the nodes on the way."""
        return known.get(node) or tree.find(self.children, known, (node,)).get(node)

    def keep_only(self, roots: Iterable[bytes]) -> set[bytes]:
        """Forget what no longer lies under these roots. Returns the lowest known hashes, which include the leaves."""
        kept, lowest, waiting = set[bytes](), set[bytes](), list(roots)
        while waiting:
            own = waiting.pop()
            if not (pair := self.children.get(own)):
                lowest.add(own)
            elif own not in kept:
                kept.add(own)
                waiting += pair[:HASH_BYTES], pair[HASH_BYTES:]
        self.children = {own: pair for own, pair in self.children.items() if own in kept}
        return lowest
