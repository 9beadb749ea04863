"""Makes docs/vectors/directory.json: a tree of three pages with every kind of entry, and pages that are refused."""

import struct

from msgspec import msgpack

from tests.format import reference as ref

SECRET = bytes(range(32))
CHILD = bytes(range(32, 64))
INDEX = ref.tagged("index", ref.public_key(ref.tagged("signing-seed", CHILD)))
READ = INDEX + ref.tagged("read-key", CHILD)
MASKED = bytes(a ^ b for a, b in zip(CHILD, ref.tagged("child-mask", SECRET + INDEX), strict=True))
REGISTER = 0x0123456789ABCDEF


def page(height, keys, values=(), children=(), format_byte=3):
    body = msgpack.encode([height, keys, values, children])
    return b"TFD" + bytes([format_byte]) + len(body).to_bytes(2) + body


def leaf(rows, format_byte=3):
    return page(0, list(rows), list(rows.values()), format_byte=format_byte)


def entry(*fields):
    return msgpack.encode(fields)


def keyed(**fields):
    return msgpack.encode(fields)


def directory():
    plain, owned = entry(b"f", INDEX, 0o644), (b"f", READ + MASKED, 0o644, True)
    first = {
        "caf\u00e9": entry(*owned, -5, 7, 9, 0, 0, 0, 0, 0, b"\x44" * 32, b"\x55" * 16, "cafe\u0301"),
        "gone\x000000002a": entry(b"f", INDEX + MASKED, 0, True, 0, 0, 0, 4, 1_700_000_900),
        "hard link": entry(*owned, 0, 0, 0, 0, 0, 12, REGISTER, 11),
        "link": entry(b"d", READ, 0o755),
        "make": entry(b"l", b"../Makefile", 0o777),
        "new": keyed(k=b"f", t=READ + MASKED, m=0o644, o=True, w=-5, q=7, c=9, r=REGISTER, i=11, Z="optional"),
        "new\x000000002b": keyed(k=b"d", t=INDEX + MASKED, o=True, s=5, u=1_700_000_005),
        "no key": plain,
    }
    second = {
        name: struct.pack(">c?HqQQ", b"f", True, 0o600, -5, 7, mover) + READ + MASKED
        for name, mover in (("old", 0), ("old, half moved", 1))
    }

    def listed(name, kind, mode, cap, **fields):
        return {"name": name, "kind": kind, "mode": mode, "cap": cap} | fields

    write, timed = ref.cap_text("tf1fw-", CHILD), {"mtime_ns": -5, "sequence": 7}
    extras = {"ctime_ns": 9, "borrowed_key": b"\x44" * 32, "digest": b"\x55" * 16}
    entries = [
        listed("cafe\u0301", "f", 0o644, write, owned=True, **timed, **extras),
        listed("gone\x000000002a", "f", 0, write, owned=True, state=4, until_s=1_700_000_900),
        listed("hard link", "f", 0o644, write, owned=True, mover=12, register=REGISTER, token=11),
        listed("link", "d", 0o755, ref.cap_text("tf1dr-", READ)),
        listed("make", "l", 0o777, None, target="../Makefile"),
        listed("new", "f", 0o644, write, owned=True, **timed, ctime_ns=9, register=REGISTER, token=11),
        listed("new\x000000002b", "d", 0, ref.cap_text("tf1dw-", CHILD), owned=True, state=5, until_s=1_700_000_005),
        listed("no key", "f", 0o644, ref.cap_text("tf1fv-", INDEX)),
        listed("old", "f", 0o600, write, owned=True, **timed),
        listed("old, half moved", "f", 0o600, write, **timed),
    ]
    bad = [
        ("format 4", "unknown-format", leaf({"a": plain}, 4)),
        ("a key that must be known", "unknown-format", leaf({"a": keyed(k=b"f", t=INDEX, zz=1)})),
        ("format 0", "malformed", leaf({"a": plain}, 0)),
        ("keys out of order", "malformed", leaf({"b": plain, "a": plain})),
        ("a key without a value", "malformed", page(0, ["a", "b"], [plain])),
        ("a name that leads out", "malformed", leaf({"..": plain})),
        ("a name with a slash", "malformed", leaf({"a/b": plain})),
        ("a key that is not in form NFC", "malformed", leaf({"e\u0301": plain})),
        ("a spelling of another name", "malformed", leaf({"a": entry(*owned, *[0] * 8, b"", b"", "b")})),
        ("a hidden state under a name", "malformed", leaf({"a": entry(b"f", INDEX + MASKED, 0, True, 0, 0, 0, 5)})),
        ("an unknown kind", "malformed", leaf({"a": entry(b"x", INDEX, 0)})),
        ("a tail of 33 bytes", "malformed", leaf({"a": entry(b"f", INDEX + b"!", 0)})),
        ("a symlink to nothing", "malformed", leaf({"a": entry(b"l", b"", 0)})),
    ]
    return {
        "secret": SECRET,
        "pages": [page(1, ["o"], children=[1, 2]), leaf(first), leaf(second, 1)],
        "entries": entries,
        "child_read_cap": ref.cap_text("tf1fr-", READ),
        "register_secret": ref.tagged("names", CHILD + REGISTER.to_bytes(8)),
        "bad": [{"why": why, "reason": reason, "page": raw} for why, reason, raw in bad],
    }
