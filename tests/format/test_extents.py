"""Tables of extents and their planner, on files too large to hold, and the checksums that find moved content."""

import json
import random

import pytest

from tenfold.client.write.placing import MAX_SPACE, plan_splice
from tenfold.format import checksums, chunks, tree
from tenfold.format.chunks import CHUNK_BYTES, SALT_BYTES, chunk_count
from tenfold.format.extents import DamagedTableError, Layout, Missing, Place, spans_under
from tests.format.make_vectors import FOLDER, material

VECTORS = json.loads((FOLDER / "extents.json").read_text())
KEY = bytes.fromhex(VECTORS["read_key"])


def places_in(table):
    pages = {int(chunk): bytes.fromhex(raw).ljust(CHUNK_BYTES, b"\0") for chunk, raw in table["pages"].items()}
    layout = Layout.open(KEY, bytes.fromhex(table["section"]), table["size"], table["chunks"])
    assert layout.sealed(KEY).hex() == table["section"]
    return [list(place) for place in layout.stretch(-1, layout.size + 1, pages.get).places(0, layout.size)]


@pytest.mark.parametrize("table", VECTORS["tables"], ids=lambda table: table["why"])
def test_the_vectors_tables(table):
    if table["places"]:
        assert places_in(table) == table["places"]
    else:
        with pytest.raises(DamagedTableError):
            places_in(table)


def test_the_vectors_checksum():
    salt, plaintext = material(VECTORS["label"])
    coded, _ = chunks.code_new(KEY, 0, plaintext, salt)
    assert coded[:SALT_BYTES].hex() == VECTORS["salt"]
    assert coded == chunks.code(KEY, 0, plaintext, coded[:SALT_BYTES])[0]
    expected = [int(VECTORS["checksum"], 16)]
    assert list(checksums.of_chunks(KEY, plaintext)) == list(checksums.in_salts(KEY, coded[:SALT_BYTES])) == expected


def test_salts_do_not_show_that_chunks_are_equal():
    rng = random.Random(0)
    salts = [chunks.code_new(KEY, 0, bytes(CHUNK_BYTES), rng.randbytes(SALT_BYTES))[0][:SALT_BYTES] for _ in range(200)]
    assert all(len({salt[at] for salt in salts}) > 100 for at in range(SALT_BYTES))
    assert len(set(checksums.in_salts(KEY, b"".join(salts)))) == 1
    assert len(set(checksums.in_salts(bytes(32), b"".join(salts)))) == len(salts)


def test_heads_are_found_at_any_offset_once():
    rng = random.Random(0)
    wanted = [rng.randbytes(CHUNK_BYTES) for _ in range(3)] + [bytes(CHUNK_BYTES)] * 2
    heads = checksums.Heads(KEY, list(enumerate(checksums.of_chunks(KEY, b"".join(wanted)))))
    data = wanted[2] + b"odd" + bytes(9000) + wanted[0] + wanted[2] + wanted[1][: checksums.HEAD_BYTES]
    found = [heads.find(data, 0) for _ in range(4)]
    assert found == [(0, 2), (13_099, 0), (len(data) - checksums.HEAD_BYTES, 1), None]


class Table:
    """A file without content."""

    def __init__(self, size):
        self.layout, self.pages = Layout.open(KEY, b"", size, chunk_count(size)), {}

    def stretch(self, start, stop):
        return self.layout.stretch(start, stop, self.pages.get)

    def place(self, offset):
        return self.stretch(offset, offset + 1).places(offset, offset + 1)

    def splice(self, offset, length, count):
        plan = plan_splice(self.layout, self.stretch(offset - 1, offset + length + 1), offset, length, count)
        self.pages = {at: page for at, page in self.pages.items() if not tree.clip(plan.emptied, at, 1)} | plan.pages
        self.layout = plan.layout
        return plan


def test_a_table_of_three_levels_keeps_every_other_byte_in_its_place():
    rng, table, written = random.Random(0), Table(2 * 10**9), []
    for _ in range(7000):
        offset, count = rng.randrange(table.layout.size - 9000), rng.choice([100, 100, rng.randrange(1, 9000)])
        length, count = rng.choice([(0, count), (count, 0)])
        others = offset - rng.randrange(40_000, 10**6), offset + length + rng.randrange(40_000, 10**6)
        before = [table.place(at) for at in others]
        written.append(table.splice(offset, length, count).written_chunks)
        assert [table.place(others[0]), table.place(others[1] + count - length)] == before
    assert table.layout.depth == 2 and sum(written) < 4 * len(written)
    assert isinstance(table.layout.stretch(0, 1, {}.get), Missing)
    whole = table.stretch(-1, table.layout.size + 1)
    spans = [(extent.chunk, extent.free or chunk_count(extent.length)) for extent in whole.extents]
    spans += [(chunk, 1) for level in whole.levels for chunk in level.opened]
    assert tree.total(spans) == tree.total(tree.merge(spans)) > table.layout.chunks - 10
    assert not table.splice(5000, table.layout.size // 2, 0).is_compact


def test_a_file_stays_compact_and_in_few_runs_however_much_it_is_edited():
    rng, table = random.Random(0), Table(2 << 20)
    for _ in range(10_000):
        offset, count = rng.randrange(table.layout.size - 200), rng.randint(1, 200)
        assert table.splice(offset, *rng.choice([(0, count), (count, 0)])).is_compact
    assert table.layout.chunks < 0.95 * MAX_SPACE * chunk_count(table.layout.size)
    places = table.stretch(0, 1 << 20).places(0, 1 << 20)
    assert len(spans_under(places)) < 15 and tree.total(spans_under(places)) < 1.12 * 256


def test_the_first_insertion_writes_two_chunks_and_the_next_one_there_writes_one():
    table = Table(2 * 10**9)
    assert table.splice(10**9, 0, 100).written_chunks == 2
    assert table.place(5) == [Place(5, 1)] and table.place(10**9 + 5100) == [Place(10**9 + 5000, 1)]
    assert table.splice(10**9 + 100, 0, 100).written_chunks == 1


@pytest.mark.parametrize("length", [100, 5000, 1 << 20])
def test_appends_fill_their_chunks_and_make_one_extent(length):
    table = Table(10**7)
    table.splice(5, 0, 100)
    for _ in range(300):
        table.splice(table.layout.size, 0, length)
    assert len(table.layout.root) <= 6 and table.layout.chunks <= chunk_count(table.layout.size) + 2 * 17
