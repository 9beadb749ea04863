"""The document stands alone: a validator that knows nothing else agrees with every vector."""

import hashlib
import json
from pathlib import Path

import pytest

from tests.spec import directories, extents
from tests.spec import validator as v

VECTORS = Path(__file__).parents[2] / "docs" / "vectors"
CAPS, CHUNK, STATEMENTS, CHANGES, EDITORS, DIRECTORY = (
    json.loads((VECTORS / f"{name}.json").read_text())
    for name in ("caps", "chunk", "statements", "changes", "editors", "directory")
)
EXTENTS = json.loads((VECTORS / "extents.json").read_text())
unhex = bytes.fromhex
SECRET, INDEX, READ_KEY = (unhex(CAPS[name]) for name in ("secret", "index", "read_key"))
COOPERATIVE = v.public_key(unhex(STATEMENTS["cooperative_seed"]))
BASE = unhex(CHANGES["base"]["header"])


def sealed(label, position):
    stream = hashlib.shake_128(label.encode()).digest(4121)
    return v.seal(READ_KEY, position, stream[:25], stream[25:])


def records(labels, chunks, share):
    return {at: v.records_of(sealed(labels[at], at))[share] if labels[at] else v.HOLE_RECORD for at in chunks}


def refusal(check, *arguments):
    with pytest.raises(v.Rejected) as caught:
        check(*arguments)
    return caught.value.args[0]


def test_keys():
    seed = v.hash_of("signing-seed", SECRET)
    assert seed.hex() == CAPS["signing_seed"]
    assert v.public_key(seed).hex() == CAPS["public_key"]
    assert v.hash_of("index", v.public_key(seed)) == INDEX
    assert v.hash_of("read-key", SECRET) == READ_KEY


@pytest.mark.parametrize("letters", CAPS["good"])
def test_good_caps(letters):
    body = {"w": SECRET, "r": INDEX + READ_KEY, "v": INDEX}[letters[1]]
    assert v.parse_cap(CAPS["good"][letters]) == (letters, body)


@pytest.mark.parametrize("why", CAPS["bad"])
def test_bad_caps(why):
    assert refusal(v.parse_cap, CAPS["bad"][why]) == ("unknown-format" if why == "a later format" else "malformed")


def test_chunk():
    assert [bytes(v.matrix_row(share)).hex() for share in range(10)] == CHUNK["matrix"]
    assert sealed(CHUNK["label"], CHUNK["position"]).hex() == CHUNK["sealed"]
    made = v.records_of(unhex(CHUNK["sealed"]))
    assert [record.hex() for record in made] == CHUNK["records"]
    for share, record in enumerate(made):
        assert [other for other in range(10) if v.leaf_of(record, other).hex() == CHUNK["leaf"]] == [share]


def test_chunk_with_an_opener():
    vector = json.loads((VECTORS / "opener.json").read_text())
    stream = hashlib.shake_128(vector["label"].encode()).digest(4121)
    made, latch = v.seal_with_opener(SECRET, vector["position"], stream[:25], stream[25:])
    assert made.hex() == vector["sealed"]
    for share in range(10):
        record, closed = (v.piece_of(made, share) + unhex(vector[state][share]) for state in ("open", "closed"))
        assert (record[1387:1403], v.closed(record)) == (latch, closed)
        assert [other for other in range(10) if v.leaf_of_closed(closed, other).hex() == vector["leaf"]] == [share]


@pytest.mark.parametrize("kind", STATEMENTS["good"])
def test_good_statements(kind):
    good = STATEMENTS["good"][kind]
    assert v.check_statement(unhex(good["bytes"]), INDEX, COOPERATIVE).hex() == good["id"]


def test_a_header_with_sections():
    raw = unhex(STATEMENTS["with_sections"]["bytes"])
    assert v.check_statement(raw, INDEX, COOPERATIVE).hex() == STATEMENTS["with_sections"]["id"]
    assert (v.chunk_count(raw), list(v.sections_of(raw))) == (3, [1, 200])


@pytest.mark.parametrize("bad", STATEMENTS["bad"], ids=lambda bad: bad["why"])
def test_bad_statements(bad):
    assert refusal(v.check_statement, unhex(bad["bytes"]), INDEX, COOPERATIVE) == bad["reason"]


@pytest.mark.parametrize("vector", CHANGES["proofs"], ids=lambda vector: f"{vector['first']}+{vector['count']}")
def test_proofs_of_records(vector):
    chunks = range(vector["first"], vector["first"] + vector["count"])
    assert [list(node) for node in v.around(set(chunks), v.chunk_count(BASE))] == vector["nodes"]
    sent, proof = records(CHANGES["base"]["labels"], chunks, 7), unhex(vector["proof"])
    v.check_records(BASE, 7, sent, proof)
    sent[chunks[0]] = b"\xff" + sent[chunks[0]][1:]
    assert refusal(v.check_records, BASE, 7, sent, proof) == "bad-proof"


@pytest.mark.parametrize("share", [0, 4, 9])
@pytest.mark.parametrize("change", CHANGES["changes"], ids=lambda change: change["why"])
def test_changes(change, share):
    header = unhex(change["header"])
    for raw in BASE, header:
        v.check_statement(raw, INDEX, COOPERATIVE)
    sent = records(change["labels"], change["written"], share)
    arguments = BASE, header, share, sent, set(change["holes"]), unhex(change["hashes"])
    if change["reason"]:
        assert refusal(v.check_change, *arguments) == change["reason"]
    else:
        lists = [[list(node) for node in nodes] for nodes in v.check_change(*arguments)]
        assert lists == [change["kept"], change["replaced"]]


@pytest.mark.parametrize("case", EDITORS, ids=lambda case: case["why"])
def test_editors(case):
    v.check_statement(base := unhex(case["base"]), INDEX, COOPERATIVE)
    made = v.next_editors(base, unhex(case["tag"]), map(unhex, case["replaced"]), case["sequence"], case["clock_us"])
    assert made == ({unhex(session): mark for session, mark in case["editors"]}, case["forgotten"])


def padded(pages):
    return b"".join(unhex(page).ljust(4096, b"\0") for page in pages)


def test_a_directory():
    found = directories.read(padded(DIRECTORY["pages"]), unhex(DIRECTORY["secret"]))
    for entry, listed in zip(found, DIRECTORY["entries"], strict=True):
        expected = listed | {name: unhex(listed.get(name, "")) for name in ("borrowed_key", "digest")}
        expected["kind"] = listed["kind"].encode()
        if listed["cap"]:
            letters, body = v.parse_cap(listed["cap"])
            expected["cap"] = letters[1], body
        assert {name: entry[name] for name in entry if entry[name]} == {n: e for n, e in expected.items() if e}
    linked = found[2]
    assert directories.register_secret(linked["cap"][1], linked["register"]).hex() == DIRECTORY["register_secret"]


def test_a_directory_without_its_secret():
    found = directories.read(padded(DIRECTORY["pages"]))
    assert [entry["name"] for entry in found] == [e["name"] for e in DIRECTORY["entries"] if "\0" not in e["name"]]
    assert found[0]["cap"] == ("r", v.parse_cap(DIRECTORY["child_read_cap"])[1])


@pytest.mark.parametrize("bad", DIRECTORY["bad"], ids=lambda bad: bad["why"])
def test_bad_pages(bad):
    assert refusal(directories.read, padded([bad["page"]]), unhex(DIRECTORY["secret"])) == bad["reason"]


@pytest.mark.parametrize("table", EXTENTS["tables"], ids=lambda table: table["why"])
def test_tables_of_extents(table):
    pages = {int(chunk): unhex(raw) for chunk, raw in table["pages"].items()}
    arguments = READ_KEY, unhex(table["section"]), table["size"], table["chunks"], pages
    if table["places"]:
        assert extents.places(*arguments) == table["places"]
    else:
        assert refusal(extents.places, *arguments) == "malformed"


def test_the_checksum_in_a_salt():
    stream = hashlib.shake_128(EXTENTS["label"].encode()).digest(4121)
    assert extents.salt_with_checksum(READ_KEY, stream[:17], stream[25:]).hex() == EXTENTS["salt"]
