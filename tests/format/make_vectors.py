"""Makes docs/vectors/ from the reference implementation: `python -m tests.format.make_vectors`."""

import base64
import hashlib
import json
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tests.format import extent_vectors
from tests.format import reference as ref
from tests.format.directory_vectors import directory
from tests.refusals import flipped

FOLDER = Path(__file__).parents[2] / "docs" / "vectors"

SECRET = bytes(range(32))
COOPERATIVE = b"\xc0" * 32
MEMBER = b"\x4d" * 32
SEED = ref.tagged("signing-seed", SECRET)
INDEX = ref.tagged("index", ref.public_key(SEED))
READ_KEY = ref.tagged("read-key", SECRET)
DEED = ref.deed(COOPERATIVE, MEMBER, INDEX, 10**9)
SESSION = b"session1"


def material(label):
    """A chunk's salt and plaintext."""
    stream = hashlib.shake_128(label.encode()).digest(ref.SALT + ref.CHUNK)
    return stream[: ref.SALT], stream[ref.SALT :]


def sealed_chunk(position, label):
    salt, plaintext = material(label)
    return ref.seal(READ_KEY, position, plaintext, salt)


def leaves_of(labels):
    return [ref.code(sealed_chunk(at, label))[0] if label else ref.EMPTY for at, label in enumerate(labels)]


def header(sequence=7, format_byte=1, **changes):
    fields = {"size": 0, "root": ref.EMPTY, "deed": DEED, "session": SESSION} | changes
    return ref.statement(SEED, "header", sequence, ref.header_fields(**fields), format_byte)


def with_sections(*sections, chunks=0, sequence=7, **changes):
    fields = {"size": 0, "root": ref.EMPTY, "deed": DEED, "session": SESSION} | changes
    framed = b"".join(bytes([tag]) + len(body).to_bytes(2) + body for tag, body in sections)
    return ref.statement(SEED, "header", sequence, ref.header_fields(**fields) + chunks.to_bytes(4) + framed, 3)


def header_of(sequence, labels):
    return header(sequence, size=len(labels) * ref.CHUNK, root=ref.root(leaves_of(labels)))


def caps():
    bodies = {"w": SECRET, "r": INDEX + READ_KEY, "v": INDEX}
    texts = {s + k: ref.cap_text(f"tf1{s}{k}-", body) for s in "fd" for k, body in bodies.items()}
    bad = {
        "one digit changed": texts["fw"][:20] + ("a" if texts["fw"][20] != "a" else "b") + texts["fw"][21:],
        "cut short": texts["fr"][:-1],
        "another kind's prefix": "tf1fw-" + texts["fv"][6:],
        "a file's digits under a directory's prefix": "tf1dw-" + texts["fw"][6:],
        "spare bits set in the last digit": texts["fr"][:-1] + chr(ord(texts["fr"][-1]) + 1),
        "a body of the wrong length": ref.cap_text("tf1fw-", SECRET[:27]),
        "a later format": ref.cap_text("tf2fw-", SECRET),
    }
    keys = {"secret": SECRET, "signing_seed": SEED, "public_key": ref.public_key(SEED)}
    return keys | {"index": INDEX, "read_key": READ_KEY, "good": texts, "bad": bad}


def chunk():
    sealed = sealed_chunk(5, "a")
    leaf, records = ref.code(sealed)
    start = {"read_key": READ_KEY, "position": 5, "label": "a", "matrix": [bytes(row) for row in ref.MATRIX]}
    return start | {"sealed": sealed, "leaf": leaf, "records": records}


def opener():
    salt, plaintext = material("a")
    derived = ref.sha256(b"o" + ref.tagged("history-key", SECRET) + salt[:17])[:16]
    sealed, latch = ref.seal_with_opener(READ_KEY, 5, plaintext, salt, derived)
    leaf, records, closed = ref.code_with_latch(sealed, latch)
    ends = {"open": [one[ref.PIECE :] for one in records], "closed": [one[ref.PIECE :] for one in closed]}
    short = plaintext[:1000] + bytes(3096)
    ends["first_1000_bytes_with_a_gap"] = ref.seal_with_opener(READ_KEY, 5, short, salt, derived, 32)[0]
    return {"position": 5, "label": "a", "opener": derived, "sealed": sealed, "leaf": leaf} | ends


def statements():
    fields = {"size": 5000, "root": b"\x11" * 32, "modified_us": 1_700_000_000_000_000, "parent": b"\x22" * 32}
    full = header(900, **fields, saved=(800, b"\x33" * 32), forgotten=5, editors=[(b"session2", 800)])
    good = {
        "header": full,
        "claim": ref.statement(SEED, "claim", 901, SESSION),
        "notice": ref.statement(SEED, "notice", 900, ref.tagged("header", full[:-64])),
    }
    editor, later = (1, b"session2" + (800).to_bytes(8)), (200, b"from a later release")
    sectioned = with_sections(editor, later, chunks=3, sequence=900, **fields)
    other_key = ref.statement(MEMBER, "header", 7, header()[42:-64])
    bad = [
        ("signed by another file's key", "wrong-key", other_key),
        ("a bit flipped in the signature", "bad-signature", flipped(full, len(full) - 40)),
        ("a bit flipped in the root", "bad-signature", flipped(full, 61)),
        ("signed under another tag", "bad-signature", full[:-64] + ref.sign(SEED, "claim", good["notice"][42:74])),
        ("cut short", "malformed", full[:-1]),
        ("a claim with a byte too many", "malformed", ref.statement(SEED, "claim", 901, SESSION + b"!")),
        ("format 2", "unknown-format", header(format_byte=2)),
        ("other coding parameters", "unknown-format", header(coding=(4, 10))),
        ("sequence number 0", "malformed", header(0)),
        ("sequence number 2^63 - 1", "malformed", header(2**63 - 1)),
        ("one byte over the largest size", "too-large", header(size=2**32 + 1)),
        ("deleted but not empty", "malformed", header(deleted=1, size=1)),
        ("a deleted flag of 2", "malformed", header(deleted=2)),
        ("says that its own number is saved", "malformed", header(saved=(7, b"\x33" * 32))),
        ("257 editors", "malformed", header(editors=[(at.to_bytes(8), 1) for at in range(257)])),
        ("format 4", "unknown-format", header(format_byte=4)),
        ("a claim of format 3", "unknown-format", ref.statement(SEED, "claim", 901, SESSION, 3)),
        ("format 3 with editors alone", "malformed", with_sections(editor)),
        ("sections out of order", "malformed", with_sections(later, editor)),
        ("a section twice", "malformed", with_sections(later, later)),
        ("an empty section", "malformed", with_sections((200, b""))),
        ("a section with tag 0", "malformed", with_sections((0, b"x"))),
        ("a section cut short", "malformed", ref.statement(SEED, "header", 900, sectioned[42:-65], 3)),
        ("half an editor in a section", "malformed", with_sections((1, b"session2"), later)),
        ("2,049 bytes of sections", "too-large", with_sections((200, bytes(2046)))),
        ("one chunk over the most", "too-large", with_sections(later, chunks=2**20 + 1)),
        ("deleted but with chunks", "malformed", with_sections(later, chunks=1, deleted=1)),
        ("a deed for another file", "bad-deed", header(deed=ref.deed(COOPERATIVE, MEMBER, bytes(32), 1))),
        ("a pass from another cooperative", "bad-deed", header(deed=ref.deed(MEMBER, MEMBER, INDEX, 1))),
        ("a server's deed", "bad-deed", header(deed=ref.deed(COOPERATIVE, MEMBER, INDEX, 1, role=2))),
    ]
    return {
        "secret": SECRET,
        "cooperative_seed": COOPERATIVE,
        "member_seed": MEMBER,
        "deed": DEED,
        "good": {tag: {"bytes": raw, "id": ref.tagged(tag, raw[:-64])} for tag, raw in good.items()},
        "with_sections": {"bytes": sectioned, "id": ref.tagged("header", sectioned[:-64])},
        "bad": [{"why": why, "reason": reason, "bytes": raw} for why, reason, raw in bad],
    }


def changes():
    old = ["a", "b", None, "c", "d"]
    leaves = leaves_of(old)

    def case(why, new, written, holes=(), reason=None, actual=None):
        touched = set(written) | set(holes)
        kept, replaced = ref.change_nodes(len(old), len(new), touched)
        return {
            "why": why,
            "reason": reason,
            "labels": new,
            "header": header_of(8, actual or new),
            "written": written,
            "holes": list(holes),
            "kept": kept,
            "replaced": replaced,
            "hashes": b"".join(ref.node(leaves, *node) for node in kept + replaced),
        }

    edit = ["a", "e", None, "c", "d"]
    smuggled = ["a", "e", None, "c", "f"]
    good = case("one chunk rewritten", edit, [1])
    forged = b"".join(ref.node(leaves_of(smuggled), *node) for node in good["kept"]) + good["hashes"][-32:]
    cases = [
        good,
        case("growth past a power of two, over holes", [*old, None, None, None, "e"], [8]),
        case("shrinking, with a new last chunk", ["a", "e"], [1]),
        case("two chunks made holes", [None, None, *old[2:]], [], [0, 1]),
        case("truncated to nothing", [], []),
        case("an unsent chunk differs too", edit, [1], reason="bad-proof", actual=smuggled),
        case("kept hashes of the new tree", edit, [1], reason="bad-proof", actual=smuggled) | {"hashes": forged},
        case("a gained chunk is not sent", [*old, "e"], [], reason="bad-proof"),
        case("a hash is missing", edit, [1], reason="bad-proof") | {"hashes": good["hashes"][:-32]},
        case("a chunk both written and a hole", edit, [1], [1], reason="malformed"),
    ]
    base = {"labels": old, "leaves": leaves, "root": ref.root(leaves), "header": header_of(7, old)}
    proofs = [
        {"first": first, "count": count, "nodes": nodes, "proof": b"".join(ref.node(leaves, *node) for node in nodes)}
        for first, count in [(0, 1), (1, 3), (2, 1), (4, 1), (0, 5)]
        for nodes in [ref.around(set(range(first, first + count)), len(old))]
    ]
    return {"read_key": READ_KEY, "base": base, "proofs": proofs, "changes": cases}


def editors():
    def case(why, base_editors, sequence, clock_us, expected, forgotten=0, replaced=()):
        """A writer builds on version 900, and draws `own`. The answers are worked out from the document."""
        base = header(900, editors=list(base_editors.items()))
        writer = {"tag": own, "replaced": list(replaced), "sequence": sequence, "clock_us": clock_us}
        return {"why": why, "base": base, **writer, "editors": sorted(expected.items()), "forgotten": forgotten}

    one, two, own, late = b"tag-no-1", b"tag-no-2", b"tag-no-3", 200_000_000
    crowd = {b"other-%02d" % at: at for at in range(1, 15)}
    newest = {tag: mark for tag, mark in crowd.items() if mark > 2}
    return [
        case("its number is the highest", {one: 900}, 901, 0, {one: 900, own: 901}),
        case("the clock is ahead of its number", {}, 901, 1000, {own: 1000}),
        case("a mark is ahead of both", {one: 5000}, 901, 1000, {one: 5000, own: 5001}),
        case("it replaces its earlier tag", {one: 800, two: 5000}, 901, 0, {one: 800, own: 5001}, replaced=[two]),
        case("a clock past the limit", {}, 901, 2**60, {own: 2**52}),
        case("recent editors stay", crowd, 901, 901, crowd | {own: 901}),
        case("one clock alone makes none old", crowd, late, late, crowd | {own: late}),
        case(
            "a replaced tag stays as a milestone",
            crowd | {two: late},
            late,
            late,
            crowd | {two: late, own: late + 1},
            replaced=[two],
        ),
        case("old editors go, down to twelve", crowd | {two: late}, 2 * late, 0, newest | {own: 2 * late}, 2, [two]),
    ]


def extents():
    return extent_vectors.extents(READ_KEY, *material("a"))


def link():
    ticket, key, nonce, expires, most = b"i" * 32 + b"r" * 32, b"k" * 16, b"n" * 12, 1_800_000_000, 10**9
    index, read_key = (base64.b64encode(raw).decode() for raw in (INDEX, READ_KEY))
    file = {"path": "d/é", "index": index, "key": read_key, "size": None, "floors": [[index, "7"]]}
    manifest = json.dumps({"name": "top", "is_folder": True, "files": [file]}, ensure_ascii=False, separators=",:")
    record = b"tfln\1" + expires.to_bytes(8) + most.to_bytes(8) + (1).to_bytes(4) + INDEX
    record += nonce + AESGCM(key).encrypt(nonce, manifest.encode(), None)
    digits = base64.b32encode(ticket + key + ref.tagged("link", ticket + key)[:3]).decode().lower().rstrip("=")
    terms = {"expires": expires, "bytes": most, "manifest": manifest, "record": record}
    return {"ticket": ticket, "key": key, "code": f"tf1ln-{digits}", **terms}


def files():
    makers = caps, chunk, opener, statements, changes, editors, extents, directory, link
    return {f"{make.__name__}.json": json.dumps(make(), indent=1, default=bytes.hex) + "\n" for make in makers}


if __name__ == "__main__":
    for name, text in files().items():
        (FOLDER / name).write_text(text)
