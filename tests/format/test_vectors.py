"""The product agrees with the published vectors, and those are what the reference implementation makes."""

import json
from types import SimpleNamespace

import pytest

from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import MalformedDirectoryError
from tenfold.client.directory.register import Register
from tenfold.client.directory.stored.btree import scan
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format import chunks, tree, validate
from tenfold.format.caps import WriteCap, parse_cap
from tenfold.format.crypto import Signer
from tenfold.format.deed import Pass, Role, make_deed, verify_deed
from tenfold.format.statements import Claim, Header, Notice, Version, parse_statement
from tenfold.protocol.file.editors import next_editors
from tests.format.make_vectors import FOLDER, files, material
from tests.members.memory import Content
from tests.refusals import refused

CAPS, CHUNK, STATEMENTS, CHANGES, EDITORS, DIRECTORY = (
    json.loads((FOLDER / f"{name}.json").read_text())
    for name in ("caps", "chunk", "statements", "changes", "editors", "directory")
)
unhex = bytes.fromhex


def test_the_published_vectors_are_the_references():
    assert {path.name: path.read_text() for path in FOLDER.glob("*.json")} == files()


@pytest.mark.parametrize("shape", "fd")
def test_caps(shape):
    cap = WriteCap(unhex(CAPS["secret"]), directory=shape == "d")
    assert (cap.signer.seed.hex(), cap.signer.key.hex()) == (CAPS["signing_seed"], CAPS["public_key"])
    assert cap.read_cap().read_key.hex() == CAPS["read_key"]
    for letter, weaker in zip("wrv", (cap, cap.read_cap(), cap.read_cap().verify_cap()), strict=True):
        assert str(weaker) == CAPS["good"][shape + letter]
        assert parse_cap(str(weaker)) == weaker
        assert weaker.index.hex() == CAPS["index"]


@pytest.mark.parametrize("why", CAPS["bad"])
def test_bad_caps(why):
    with pytest.raises(BadInputError):
        parse_cap(CAPS["bad"][why])


def test_a_chunk():
    salt, plaintext = material(CHUNK["label"])
    coded, leaf = chunks.code(unhex(CHUNK["read_key"]), CHUNK["position"], plaintext, salt)
    assert coded[: chunks.SEALED_BYTES - chunks.LATCH_BYTES].hex() == CHUNK["sealed"]
    assert leaf.hex() == CHUNK["leaf"]
    assert [chunks.records(coded, share).hex() for share in range(10)] == CHUNK["records"]


def test_a_chunk_with_an_opener():
    vector, cap = json.loads((FOLDER / "opener.json").read_text()), WriteCap(unhex(CAPS["secret"]))
    salt, plaintext = material(vector["label"])
    opener = chunks.openers(cap.history_key, salt)
    coded, leaf = chunks.code(cap.read_cap().read_key, vector["position"], plaintext, salt, opener)
    assert coded.hex().startswith(vector["sealed"])
    short = unhex(vector["first_1000_bytes_with_a_gap"])
    short += b"unlocked" + bytes(a ^ b for a, b in zip(opener, short[-16:], strict=True)) + b"\1"
    assert chunks.unseal(cap.read_cap().read_key, vector["position"], short) == plaintext[:1000] + bytes(3096)
    assert (opener.hex(), leaf.hex()) == (vector["opener"], vector["leaf"])
    assert [record[-96:].hex() for record in chunks.all_records(coded)] == vector["open"]
    assert [chunks.close(record)[-96:].hex() for record in chunks.all_records(coded)] == vector["closed"]


def test_statements():
    cap = WriteCap(unhex(STATEMENTS["secret"]))
    cooperative, member = Signer(unhex(STATEMENTS["cooperative_seed"])), Signer(unhex(STATEMENTS["member_seed"]))
    deed = make_deed(member, Pass.issue(cooperative, Role.MEMBER, member.key, 10**9), cap.index)
    assert deed.hex() == STATEMENTS["deed"]
    verify_deed(deed, cap.index, cooperative.key)
    fields = {"sequence": 900, "size": 5000, "root": b"\x11" * 32, "deed": deed, "session": b"session1"}
    fields |= {"parent": b"\x22" * 32, "saved": Version(800, b"\x33" * 32), "editors": {b"session2": 800}}
    fields |= {"forgotten": 5, "modified_us": 1_700_000_000_000_000}
    header = Header.sign(cap.signer, **fields)
    assert {name: getattr(header, name) for name in fields} == fields
    for made in header, Claim.sign(cap.signer, 901, b"session1"), Notice.sign(cap.signer, header.version):
        assert {"bytes": made.raw.hex(), "id": made.id.hex()} == STATEMENTS["good"][made.tag]
        assert parse_statement(made.raw) == made
        made.verify(cap.index)


def test_a_header_with_a_section_that_this_release_does_not_know():
    cap = WriteCap(unhex(STATEMENTS["secret"]))
    fields = {"sequence": 900, "size": 5000, "chunks": 3, "root": b"\x11" * 32, "deed": unhex(STATEMENTS["deed"])}
    fields |= {"parent": b"\x22" * 32, "editors": {b"session2": 800}, "session": b"session1"}
    header = Header.sign(
        cap.signer, **fields, modified_us=1_700_000_000_000_000, sections={200: b"from a later release"}
    )
    assert {"bytes": header.raw.hex(), "id": header.id.hex()} == STATEMENTS["with_sections"]
    assert {name: getattr(header, name) for name in fields} == fields
    assert (header.tags, header.section(200), header.section(201)) == (bytes([200]), b"from a later release", b"")
    header.verify(cap.index)


@pytest.mark.parametrize("case", STATEMENTS["bad"], ids=lambda case: case["why"])
def test_bad_statements(case):
    index = unhex(CAPS["index"])
    with refused(case["reason"]):
        statement = parse_statement(unhex(case["bytes"]))
        statement.verify(index)
        verify_deed(statement.deed, index, Signer(unhex(STATEMENTS["cooperative_seed"])).key)


def record(labels, at, share):
    if not labels[at]:
        return bytes(chunks.RECORD_BYTES)
    salt, plaintext = material(labels[at])
    return chunks.records(chunks.code(unhex(CHANGES["read_key"]), at, plaintext, salt)[0], share)


@pytest.mark.parametrize("case", CHANGES["proofs"], ids=lambda case: f"{case['first']}+{case['count']}")
def test_proofs(case):
    base, first, stop = CHANGES["base"], case["first"], case["first"] + case["count"]
    records = b"".join(record(base["labels"], at, 9) for at in range(first, stop))
    leaves, _ = validate.check_records(Header.parse(unhex(base["header"])), 9, first, records, unhex(case["proof"]))
    assert leaves.hex() == "".join(base["leaves"][first:stop])


@pytest.mark.parametrize("case", CHANGES["changes"], ids=lambda case: case["why"])
def test_changes(case):
    base, header = Header.parse(unhex(CHANGES["base"]["header"])), Header.parse(unhex(case["header"]))
    written = {(0, at): validate.leaves_of(record(case["labels"], at, 4), 4) for at in case["written"]}
    spans = [tree.merge((at, 1) for at in case[name]) for name in ("written", "holes")]
    with refused(case["reason"]):
        change = validate.Change(base.chunks, header.chunks, *spans)
        assert [list(node) for node in change.kept + change.replaced] == case["kept"] + case["replaced"]
        change.check(header, change.check_kept(base, unhex(case["hashes"])), written)


@pytest.mark.parametrize("case", EDITORS, ids=lambda case: case["why"])
def test_editors(case):
    base = Header.parse(unhex(case["base"]))
    replaced = [unhex(tag) for tag in case["replaced"]]
    made = next_editors(base, unhex(case["tag"]), replaced, case["sequence"], case["clock_us"])
    assert made == ({unhex(session): mark for session, mark in case["editors"]}, case["forgotten"])


async def entries_of(pages):
    content = Content(b"".join(unhex(page).ljust(4096, b"\0") for page in pages))
    cap = WriteCap(unhex(DIRECTORY["secret"]), directory=True)
    return [Entry.parse(key, raw, cap) for key, raw in await scan(content)]


async def test_a_directory():
    found = await entries_of(DIRECTORY["pages"])
    for entry, listed in zip(found, DIRECTORY["entries"], strict=True):
        decoded = {name: unhex(listed.get(name, "")) for name in ("borrowed_key", "digest")}
        decoded |= {"kind": Kind(listed["kind"].encode()), "cap": listed["cap"] and parse_cap(listed["cap"])}
        assert entry.but(unknown=b"") == Entry(**listed | decoded)
    caps_for_files = SimpleNamespace(file=lambda cap: cap)
    assert Register(caps_for_files, found[2]).file.body.hex() == DIRECTORY["register_secret"]


@pytest.mark.parametrize("bad", DIRECTORY["bad"], ids=lambda bad: bad["why"])
async def test_bad_pages(bad):
    error, words = (MalformedDirectoryError, None) if bad["reason"] == "malformed" else (TenfoldError, "newer release")
    with pytest.raises(error, match=words):
        await entries_of([bad["page"]])
