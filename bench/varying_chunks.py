"""A prototype of chunks of varying length, with sizes in the tree, beside the table of extents. Prints JSON.

It needs `pip install pyfastcdc`. The prototype cuts real content where the content says, keeps a real balanced tree,
and lists the nodes of each proof. It has no store, network or cipher: the bytes of records follow from the chunks'
lengths. The table's side is the product's own planner, priced by the same rules.
"""

import hashlib
import json
import random
import statistics
import time
from typing import NamedTuple

from pyfastcdc import FastCDC

from bench.field.rows.insertions import csv, notebook, scattered
from tenfold.client.write.placing import plan_splice
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES, chunk_count
from tenfold.format.extents import Layout, spans_under
from tenfold.format.validate import Change

HEADER_BYTES = 414
NODE_BYTES = 32 + 4 + 1
"""A hash, the bytes under it, and the tree's shape, which no longer follows from the positions."""
CUTTER = FastCDC(4096, min_size=1024, max_size=16384)
LOOKAHEAD_BYTES = 64 << 10


class Node(NamedTuple):
    hash: bytes
    size: int
    height: int
    left: "Node | None" = None
    right: "Node | None" = None


def record_bytes(length):
    return -(-(25 + length + 16) // 3) + 96


def leaves_of(data):
    return [Node(hashlib.sha256(chunk.data).digest(), chunk.length, 0) for chunk in CUTTER.cut_buf(bytes(data))]


def pair(left, right):
    own = hashlib.sha256(left.hash + left.size.to_bytes(4) + right.hash + right.size.to_bytes(4)).digest()
    return Node(own, left.size + right.size, 1 + max(left.height, right.height), left, right)


def built(leaves):
    half = len(leaves) // 2
    return pair(built(leaves[:half]), built(leaves[half:])) if half else leaves[0] if leaves else None


def balanced(left, right):
    if left.height > right.height + 1:
        if left.left.height >= left.right.height:
            return pair(left.left, pair(left.right, right))
        return pair(pair(left.left, left.right.left), pair(left.right.right, right))
    if right.height > left.height + 1:
        if right.right.height >= right.left.height:
            return pair(pair(left, right.left), right.right)
        return pair(pair(left, right.left.left), pair(right.left.right, right.right))
    return pair(left, right)


def joined(left, right):
    if not (left and right):
        return left or right
    if left.height > right.height + 1:
        return balanced(left.left, joined(left.right, right))
    if right.height > left.height + 1:
        return balanced(joined(left, right.left), right.right)
    return pair(left, right)


def replaced(node, start, stop, new):
    """The tree with `new` in place of the whole leaves in a range."""
    if start <= 0 and stop >= node.size:
        return new
    middle = node.left.size
    if stop <= middle:
        return joined(replaced(node.left, start, stop, new), node.right)
    if start >= middle:
        return joined(node.left, replaced(node.right, start - middle, stop - middle, new))
    return joined(replaced(node.left, start, stop, new), replaced(node.right, start - middle, stop - middle, None))


def leaves_in(node, start, stop, at=0):
    if at < stop and start < at + node.size:
        if node.height:
            yield from leaves_in(node.left, start, stop, at)
            yield from leaves_in(node.right, start, stop, at + node.left.size)
        else:
            yield at, node


def beside(node, start, stop, at=0):
    """The proof: the largest nodes outside a range, and those that cover it."""
    if not node.height or at >= stop or at + node.size <= start or (start <= at and at + node.size <= stop):
        return [node]
    return beside(node.left, start, stop, at) + beside(node.right, start, stop, at + node.left.size)


class Varying:
    def __init__(self, content):
        self.content, self.root = bytearray(content), built(leaves_of(content))

    def splice(self, offset, length, data):
        """Cuts afresh until the cuts meet the old ones. Returns the bytes sent to ten servers."""
        old = list(leaves_in(self.root, offset, offset + length + LOOKAHEAD_BYTES))
        start, shift, ends = old[0][0], len(data) - length, {at + leaf.size for at, leaf in old}
        self.content[offset : offset + length] = data
        new, stop = [], start
        for leaf in leaves_of(self.content[start : max(ends) + shift]):
            new.append(leaf)
            stop += leaf.size
            if stop >= offset + len(data) and stop - shift in ends:
                break
        proof = beside(self.root, start, stop - shift)
        assert sum(node.size for node in proof) == self.root.size
        self.root = replaced(self.root, start, stop - shift, built(new))
        assert self.root.size == len(self.content)
        return 10 * (HEADER_BYTES + NODE_BYTES * len(proof) + sum(record_bytes(leaf.size) for leaf in new))

    def read(self, offset, length):
        records = sum(record_bytes(leaf.size) for _, leaf in leaves_in(self.root, offset, offset + length))
        return 3 * (records + NODE_BYTES * len(beside(self.root, offset, offset + length)))

    def stored(self):
        return sum(record_bytes(leaf.size) + 2 * NODE_BYTES for _, leaf in leaves_in(self.root, 0, self.root.size))


class Extents:
    def __init__(self, content):
        self.layout, self.pages = Layout.open(b"", b"", len(content), chunk_count(len(content))), {}

    def splice(self, offset, length, data):
        old, start, stop, emptied, pages = self.layout, offset, offset + length, [], {}
        if length != len(data):
            plan = plan_splice(old, old.stretch(offset - 1, stop + 1, self.pages.get), offset, length, len(data))
            assert plan.is_compact
            self.layout, emptied, pages = plan.layout, plan.emptied, plan.pages
            self.pages |= pages
            start, stop = (plan.fresh[0][0], sum(plan.fresh[0])) if plan.fresh else (0, 0)
        written = tree.merge([*self._spans(start, stop), *((chunk, 1) for chunk in pages)])
        holes = tree.clip(tree.subtract(emptied, written), 0, self.layout.chunks)
        change = Change(old.chunks, self.layout.chunks, written, holes)
        table = 0 if self.layout.is_plain else 7 + len(self.layout.sealed(bytes(32)))
        return 10 * (
            HEADER_BYTES + table + 32 * len(change.kept + change.replaced) + RECORD_BYTES * tree.total(written)
        )

    def read(self, offset, length):
        spans = self._spans(offset, offset + length)
        return 3 * sum(RECORD_BYTES * span[1] + 32 * len(tree.around([span], self.layout.chunks)) for span in spans)

    def stored(self):
        return self.layout.chunks * (RECORD_BYTES + 64)

    def _spans(self, start, stop):
        return spans_under(self.layout.stretch(start, stop, self.pages.get).places(start, stop))


def kilobytes(counts):
    counts = sorted(counts)
    return {"mean": round(statistics.mean(counts) / 1000, 1), "p99": round(counts[len(counts) * 99 // 100] / 1000, 1)}


def measure(design):
    rng = random.Random(1)
    content = rng.randbytes(30_000_000)
    file, places = design(content), [rng.randrange(len(content) - 10**6) for _ in range(1000)]

    def reads():
        windows = sum(file.read(at, 1 << 20) for at in range(0, len(content) - 10**6, 1 << 20))
        return {"100 B": kilobytes(file.read(at, 100) for at in places), "all, MB": round(windows / 1e6, 2)}

    results = {"fresh: one share, MB": round(file.stored() / 1e6, 2), "fresh: reads": reads()}
    results["100 B in place"] = kilobytes(file.splice(at, 100, rng.randbytes(100)) for at in places)
    aligned = (at - at % CHUNK_BYTES for at in places)
    results["4 KiB aligned"] = kilobytes(file.splice(at, CHUNK_BYTES, rng.randbytes(CHUNK_BYTES)) for at in aligned)
    results["first 10 insertions"] = kilobytes(file.splice(at, 0, rng.randbytes(100)) for at in places[:10])
    sent = []
    for _ in range(100_000):
        at, length = rng.randrange(len(content) - 10**6), rng.randint(1, 200)
        sent.append(file.splice(at, 0, rng.randbytes(length)) if rng.random() < 0.5 else file.splice(at, length, b""))
    results |= {"worn: splices": kilobytes(sent[-10_000:]), "worn: one share, MB": round(file.stored() / 1e6, 2)}
    results["worn: reads"] = reads()
    for document in notebook, csv, scattered:
        content, changes = document(random.Random(1))
        file = design(content)
        results[document.__name__] = sum(file.splice(*change) for change in changes(len(content))) // 1000
    return results


if __name__ == "__main__":
    for design in Varying, Extents:
        print(json.dumps({design.__name__: measure(design)}), flush=True)
    data, started = random.randbytes(50_000_000), time.process_time()
    count = sum(1 for _ in CUTTER.cut_buf(data))
    print(json.dumps({"cutting 50 MB": {"chunks": count, "cpu_s": round(time.process_time() - started, 3)}}))
