"""The B+ tree and the entries in it."""

import random
import re
from pathlib import Path
from unittest import mock

import msgspec
import pytest

import tenfold
from tenfold.client.directory.entry import MAX_TARGET_BYTES, Entry, Kind, _Stored
from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.client.directory.names import MAX_NAME_BYTES
from tenfold.client.directory.stored.btree import BTree, scan
from tenfold.client.directory.stored.pages import Page
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.format.sections import Tag
from tests.members.household import Household
from tests.members.memory import Content

PARENT = WriteCap(bytes(range(32)), directory=True)
CHILD = WriteCap(bytes(range(32, 64)))
VALUE = Entry.for_cap("", CHILD).pack(PARENT)
LONGEST_VALUE = Entry("", Kind.SYMLINK, 0, target="x" * MAX_TARGET_BYTES).pack(PARENT)


async def change(content, items):
    tree = BTree(content)
    for key, value in items:
        await tree.set(key, value)
    await tree.flush(content)


def reachable(content, number=0):
    page = Page.parse(bytes(content.data[number * CHUNK_BYTES : (number + 1) * CHUNK_BYTES]))
    return [number, *(below for child in page.children for below in reachable(content, child))]


@pytest.mark.parametrize("prefix_bytes", [0, 100, MAX_NAME_BYTES - 8])
async def test_it_agrees_with_a_dict_and_has_no_gaps_while_growing_and_shrinking(prefix_bytes):
    rng = random.Random(prefix_bytes)
    content, model = Content(), {}
    for share_of_adds, steps in ((0.85, 2500), (0.5, 1000), (0.0, 10_000)):
        for step in range(steps):
            if rng.random() < share_of_adds:
                key = "x" * rng.choice([0, prefix_bytes, prefix_bytes]) + rng.choice("aé😀") + str(rng.randrange(9999))
                value = model[key] = LONGEST_VALUE[: rng.choice([1, 125, 125, len(LONGEST_VALUE)])]
            elif model:
                key, value = rng.choice(list(model)), None
                del model[key]
            else:
                break
            await change(content, [(key, value)])
            assert await BTree(content).get(key) == value
            if step % 100 == 0 and model:
                assert await scan(content) == sorted(model.items())
                assert sorted(reachable(content)) == list(range(content.size // CHUNK_BYTES))
    assert (content.size, await scan(content)) == (CHUNK_BYTES, [])


async def test_a_small_directory_is_one_chunk():
    await change(content := Content(), [(f"ledger-2027-{month:02}.db", VALUE) for month in range(25)])
    assert content.size == CHUNK_BYTES


async def test_a_change_among_100_000_entries_touches_a_few_chunks():
    rng = random.Random(1)
    names = [f"IMG_{rng.randrange(10**12):012}.jpg" for _ in range(103_000)]
    await change(content := Content(), [(name, VALUE) for name in names[:100_000]])
    changes = [(name, VALUE) for name in names[100_000:]] + [(name, None) for name in sorted(names)[:3000]]
    written = []
    for name, value in changes:
        content.chunks_read = content.chunks_written = 0
        await BTree(content).get(name)
        assert content.chunks_read == 3
        await change(content, [(name, value)])
        assert content.chunks_read <= 3 + 10
        written.append(content.chunks_written)
    assert max(written) <= 7
    assert sum(written) < 1.5 * len(written)


def test_a_reader_of_the_directory_gets_only_read_caps():
    assert CHILD.body not in VALUE
    assert Entry.parse("a", VALUE, PARENT).cap == CHILD
    assert Entry.parse("a", VALUE, PARENT.read_cap()).cap == CHILD.read_cap()
    for weak in (CHILD.read_cap(), CHILD.verify_cap()):
        assert Entry.parse("a", Entry.for_cap("a", weak).pack(PARENT), PARENT).cap == weak


@pytest.mark.parametrize("name", ["", ".", "..", "../x", "/etc", "a\0b"])
def test_a_stored_name_cannot_lead_out_of_its_directory(name):
    with pytest.raises(MalformedDirectoryError):
        Entry.parse(name, VALUE, PARENT)


async def test_a_newer_format_is_refused_by_name():
    await change(content := Content(), [("a", VALUE)])
    content.data[3] = 4
    with pytest.raises(TenfoldError, match="newer release"):
        await BTree(content).get("a")


def as_an_earlier_release():
    """Releases 0.2.0 to 0.5.0 read pages by the same code."""
    return mock.patch("tenfold.client.directory.stored.pages.FORMAT", 2)


async def test_one_change_makes_earlier_releases_refuse_every_name_of_a_large_directory():
    names = [f"{number:04}" for number in range(2000)]
    with as_an_earlier_release():
        await change(content := Content(), [(name, VALUE) for name in names])
    await change(content, [(names[0], VALUE)])
    with as_an_earlier_release():
        assert len(await scan(content)) == len(names), "an edit that changes nothing leaves the format"
    for pages, value in (2, VALUE[::-1]), (1, VALUE):
        content.chunks_written = 0
        await change(content, [(names[0], value)])
        assert content.chunks_written == pages
    with as_an_earlier_release():
        for read in scan(content), *(BTree(content).get(name) for name in names[::50]):
            with pytest.raises(TenfoldError, match="newer release"):
                await read


async def test_an_earlier_release_cannot_empty_or_delete_a_directory_that_has_only_a_trash():
    home = await Household.make("mkdir d", "put d/f text", "rm d/f")
    directory = await home.cap("d")
    for cap in directory, trash_cap(directory):
        path = home.session().path(cap)
        for call in path.entries(), path.remove(recursive=True):
            with as_an_earlier_release(), pytest.raises(TenfoldError, match="newer release"):
                await call
    await home.do("restore d/f")
    assert await home.files() == {"d/f": "text"}


async def test_an_earlier_release_cannot_see_the_row_of_a_removal_far_over_quota():
    with as_an_earlier_release():
        home = await Household.make("put thesis text")
    home.world.quotas["ann"] = -2_000_000
    await home.do("rm thesis")
    with as_an_earlier_release(), pytest.raises(TenfoldError, match="newer release"):
        await Table(home.session(), home.top).listing()
    assert await home.trash() == ["thesis"]


def with_fields(**fields):
    return msgspec.msgpack.encode(msgspec.msgpack.decode(VALUE) | fields)


def test_a_later_releases_optional_fields_stay_with_the_entry():
    other = WriteCap(bytes(32), directory=True)
    entry = Entry.parse("a", with_fields(Author=[b"key", 7], V=1), PARENT)
    moved = msgspec.msgpack.decode(entry.but(name="b", mode=0o600).pack(other))
    assert (entry.cap, moved["m"], moved["Author"], moved["V"]) == (CHILD, 0o600, [b"key", 7], 1)


def test_any_other_unknown_field_is_refused_by_name():
    with pytest.raises(TenfoldError, match="newer release"):
        Entry.parse("a", with_fields(content=b"inline"), PARENT)
    with pytest.raises(MalformedDirectoryError):
        Entry.parse("a", with_fields(m="rw", V=1), PARENT)


async def test_damaged_pages_give_a_typed_error_or_an_answer():
    rng = random.Random(2)
    names = [f"{number:03}" + "x" * 200 for number in range(60)]
    await change(whole := Content(), [(name, VALUE) for name in names])
    refused = 0
    for _ in range(600):
        content = Content(whole.data)
        page = rng.choice([0, rng.randrange(whole.size // CHUNK_BYTES)])
        content.data[page * CHUNK_BYTES + rng.randrange(rng.choice([60, 600]))] = rng.randrange(rng.choice([12, 256]))
        try:
            await change(content, [(name, None) for name in rng.sample(names, 40)])
            for name, raw in await scan(content):
                Entry.parse(name, raw, PARENT)
        except TenfoldError:
            refused += 1
    assert refused > 50


def test_only_legacy_code_reads_what_only_earlier_releases_wrote():
    reading = re.compile(r"\.(mover|turning|replaced_at|borrowed_key)\b")
    readers = [path for path in Path(tenfold.__file__).parent.rglob("*.py") if reading.search(path.read_text())]
    assert [path.name for path in readers if path.parent.name != "legacy"] == ["entry.py"]


def test_the_specification_lists_every_key_and_section():
    page = (Path(__file__).parents[2] / "docs" / "format.md").read_text()
    keys = page.partition("## Directory entries")[2].partition("\n## ")[0]
    sections = page.partition("#### Sections")[2].partition("| Tag | Holds |")[2].partition("\n\n")[0]
    stored = {(field.encode_name, field.name) for field in msgspec.structs.fields(_Stored)}
    assert {*re.findall(r"\| `(\w+)` \| `(\w+)`", keys)} == stored
    assert {*map(int, re.findall(r"\n\| (\d+) \| (?!Reserved)", sections))} == {*Tag}


@pytest.mark.parametrize("forged", [slice(0, 64), slice(32, 64)])
def test_a_writer_cannot_show_readers_another_child_than_writers_see(forged):
    parent, child, other = WriteCap(bytes(32), directory=True), WriteCap(b"c" * 32), WriteCap(b"o" * 32)
    raw = Entry.for_cap("f", child, owned=True).pack(parent)
    raw = raw.replace(child.read_cap().body[forged], other.read_cap().body[forged])
    for_writers, for_readers = (Entry.parse("f", raw, cap) for cap in (parent, parent.read_cap()))
    assert for_writers.cap == for_readers.cap and not for_writers.counted
