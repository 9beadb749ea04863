"""The sparse tree and its proofs against a naive tree."""

import random
from types import SimpleNamespace

import pytest

from tenfold.format import tree, validate
from tenfold.format.chunks import MAX_CHUNKS
from tenfold.format.refusal import Refusal
from tenfold.format.tree import EMPTY
from tenfold.peers import known_tree
from tests.format import reference
from tests.refusals import flipped, refused


def header_of(leaves):
    return SimpleNamespace(chunks=len(leaves), root=reference.root(leaves))


def random_leaves(rng):
    count = rng.choice([0, 1, 2, 15, 16, 17, rng.randrange(70)])
    holes = rng.choice([0, 0.3, 0.9])
    return [EMPTY if rng.random() < holes else rng.randbytes(32) for _ in range(count)]


def random_chunks(rng, count):
    starts = [rng.randrange(count) for _ in range(rng.randrange(4) if count else 0)]
    return {at for start in starts for at in range(start, min(count, start + rng.choice([1, 2, 9])))}


def spans(numbers):
    return tree.merge((at, 1) for at in numbers)


def numbers(spans):
    return [at for first, count in spans for at in range(first, first + count)]


def hashes(leaves, nodes):
    return b"".join(reference.node(leaves, *node) for node in nodes)


def test_span_arithmetic_agrees_with_sets():
    rng = random.Random(1)
    for _ in range(2000):
        a, b = random_chunks(rng, 40), random_chunks(rng, 40)
        assert tree.subtract(spans(a), spans(b)) == spans(a - b)
        assert numbers(tree.merge([*spans(a), (rng.randrange(40), 0), *spans(b)])) == sorted(a | b)
        assert tree.around(spans(a), 40) == reference.around(a, 40)
        end, touching = rng.randrange(45), [(at, 1) for at in sorted(a)]
        fewest = [node for span in tree.clip(spans(a), 0, end) for node in tree.cover(*span)]
        assert (tree.inside(touching, end), tree.total(touching)) == (fewest, len(a))


def test_every_run_of_every_small_file_proves_itself_and_nothing_else():
    rng = random.Random(2)
    for size in range(1, 19):
        leaves = [rng.randbytes(32) for _ in range(size)]
        header = header_of(leaves)
        for first in range(size):
            for stop in range(first + 1, size + 1):
                run, proof = b"".join(leaves[first:stop]), hashes(leaves, reference.around({*range(first, stop)}, size))
                proved = validate.check_leaves(header, first, run, proof)
                assert b"".join(proved.values()) == hashes(leaves, proved)
                wrong = [(first, flipped(run, rng.randrange(len(run))), proof), (first, run, proof + EMPTY)]
                wrong += [(first + 1, run, proof), (first - 1, run, proof), (first, bytes(len(run)), proof)]
                wrong += [(first, run, flipped(proof, at)) for at in range(0, len(proof), 32)]
                for arguments in wrong:
                    with pytest.raises(Refusal):
                        validate.check_leaves(header, *arguments)


def random_change(rng):
    old = random_leaves(rng)
    count = rng.choice([len(old), len(random_leaves(rng))])
    written = random_chunks(rng, count)
    holes = random_chunks(rng, count) - written
    padded = (old + [EMPTY] * count)[:count]
    new = [rng.randbytes(32) if at in written else EMPTY if at in holes else leaf for at, leaf in enumerate(padded)]
    return old, new, written, holes


def check(old, new, written, holes, source):
    """What a server does with a change whose sender took the kept hashes from `source`."""
    change = validate.Change(len(old), len(new), spans(written), spans(holes))
    kept = change.check_kept(header_of(old), hashes(source, change.kept) + hashes(old, change.replaced))
    covering = {}
    for first, count in spans(written):
        covering |= tree.cover_hashes(first, b"".join(new[first : first + count]))
    change.check(header_of(new), kept, covering)
    tiling = change.new_tiling(tree.unpack(change.kept, kept), covering)
    tree.fold(tiling, len(new))
    return change, {node: hashed for node, hashed in tiling.items() if node not in change.kept}


def test_any_true_change_is_accepted_and_yields_the_new_trees_nodes():
    rng = random.Random(3)
    for _ in range(2000):
        old, new, written, holes = random_change(rng)
        change, nodes = check(old, new, written, holes, old)
        assert (change.kept, change.replaced) == reference.change_nodes(len(old), len(new), written | holes)
        assert numbers(change.holes) == sorted(holes | {*range(len(old), len(new))} - written)
        assert b"".join(nodes.values()) == hashes(new, nodes)


def test_a_change_that_leaves_a_server_short_of_one_chunk_is_refused():
    rng = random.Random(4)
    for _ in range(2000):
        old, new, written, holes = random_change(rng)
        if unsent := sorted({*range(len(new))} - written):
            at = rng.choice(unsent)
            new[at] = rng.randbytes(32) if new[at] == EMPTY or rng.random() < 0.5 else EMPTY
            for source in old, new:
                with refused("bad-proof"):
                    check(old, new, written, holes, source)


@pytest.mark.parametrize(
    ("written", "holes"),
    [([(0, 0)], []), ([(-1, 2)], []), ([(7, 2)], []), ([(0, 2), (1, 1)], []), ([(0, 2)], [(1, 2)]), ([], [(8, 1)])],
)
def test_spans_that_overlap_or_leave_the_file_are_malformed(written, holes):
    with refused("malformed"):
        validate.Change(8, 8, written, holes)


def test_proofs_for_the_largest_file_are_logarithmic():
    edit = validate.Change(MAX_CHUNKS, MAX_CHUNKS, [(654_321, 1)])
    assert (len(edit.kept), len(edit.replaced)) == (20, 1)
    for old, new in (3, MAX_CHUNKS - 1), (MAX_CHUNKS - 1, 3):
        change = validate.Change(old, new, [])
        assert len(change.new_tiling(dict.fromkeys(change.kept + change.replaced), {})) <= 40


@pytest.mark.parametrize(
    "nodes",
    [
        [(1, 0), (0, 3)],
        [(1, 0), (0, 1), (1, 1)],
        [(1, 0), (1, 1), (1, 1)],
        [(2, 0), (0, 3)],
        [(2, 0), (0, 4)],
        [(3, 0)],
        [],
    ],
)
def test_a_root_needs_every_chunk_covered_and_every_node_used(nodes):
    """A node that the fold passed over would be data that nothing had checked."""
    with pytest.raises(Refusal, match="exactly once"):
        tree.root_of(nodes, b"x" * 32 * len(nodes), 4)


@pytest.mark.parametrize("seed", range(40))
def test_noted_children_lead_from_the_root_to_every_proved_node_and_to_no_other(seed):
    rng = random.Random(seed)
    leaves = random_leaves(rng) or [EMPTY]
    whole, top = {(0, at): leaf for at, leaf in enumerate(leaves)}, (tree.height(len(leaves)), 0)
    root, chunk, children = tree.fold(whole, len(leaves)), rng.randrange(len(leaves)), {}
    proved = {node: whole.get(node, EMPTY) for node in [(0, chunk), *tree.around([(chunk, 1)], len(leaves))]}
    tree.fold(proved, len(leaves))
    tree.note_children(children, proved)
    found = tree.find(children, {top: root}, [*whole, (top[0] + 1, 0), (0, 1 << 70), (0, -1)])
    assert proved.items() <= found.items() <= whole.items()
    assert all(found[node] == EMPTY for node in found.keys() - proved.keys())


def test_a_known_tree_that_is_full_keeps_the_paths_that_were_proved_last(monkeypatch):
    def prove(chunk):
        tiling = {node: whole[node] for node in [(0, chunk), *tree.around([(chunk, 1)], 1024)]}
        tree.fold(tiling, 1024)
        known.add(tiling)

    monkeypatch.setattr(known_tree, "MAX_NODES", 200)
    known, whole = known_tree.KnownTree(), {(0, chunk): (chunk + 1).to_bytes(32) for chunk in range(1024)}
    root = tree.fold(whole, 1024)
    for chunk in range(1024):
        prove(chunk)
        recent = range(max(0, chunk - 100), chunk + 1)
        assert all(known.find({(10, 0): root}, (0, at)) for at in recent) and len(known.children) <= 210
