"""Reads a directory's content by docs/format.md. It imports nothing of the product."""

import unicodedata

from msgspec import DecodeError, msgpack

from tests.spec.validator import hash_of, number, require

DEFAULTS = {"kind": b"", "tail": b"", "mode": 0, "owned": False, "mtime_ns": 0, "sequence": 0, "ctime_ns": 0}
DEFAULTS |= {"state": 0, "until_s": 0, "mover": 0, "register": 0, "token": 0}
DEFAULTS |= {"borrowed_key": b"", "digest": b"", "spelling": ""}
KEYS = {"k": "kind", "t": "tail", "m": "mode", "n": "spelling", "s": "state", "o": "owned", "w": "mtime_ns"}
KEYS |= {"q": "sequence", "c": "ctime_ns", "u": "until_s", "r": "register", "i": "token", "d": "digest"}
"""Those of names that are at rest."""
EXPECTED = 3


def unpack(raw):
    try:
        return msgpack.decode(raw)
    except DecodeError:
        return require(False, "malformed")


def rows(content, at=0, height=None):
    """The (key, value) pairs under a page, in order."""
    page = content[4096 * at : 4096 * (at + 1)]
    require(len(page) == 4096 and page[:3] == b"TFD" and page[3] > 0, "malformed")
    require(page[3] <= 3, "unknown-format")
    own_height, keys, values, children = unpack(page[6 : 6 + number(page[4:6])])
    require(height in (None, own_height) and keys == sorted(set(keys), key=str.encode), "malformed")
    require((len(values), len(children)) == ((0, len(keys) + 1) if own_height else (len(keys), 0)), "malformed")
    below = [row for child in children for row in rows(content, child, own_height - 1)]
    return below if own_height else list(zip(keys, values, strict=True))


def fields_of(value):
    if not value[:1].isalpha() and isinstance(stored := unpack(value), dict):
        require(all(key in KEYS or key[:1].isupper() for key in stored), "unknown-format")
        return DEFAULTS | {KEYS[key]: field for key, field in stored.items() if key in KEYS}
    if not value[:1].isalpha():
        return DEFAULTS | dict(zip(DEFAULTS, unpack(value), strict=False))
    old = {"kind": value[:1], "owned": bool(value[1] and not number(value[20:28])), "mode": number(value[2:4])}
    old |= {"mtime_ns": int.from_bytes(value[4:12], signed=True), "sequence": number(value[12:20])}
    return DEFAULTS | old | {"tail": value[28:]}


def entry_of(key, value, directory_secret):
    """The entry's fields. In place of `tail` it has `target`, or `cap` as (letter, body)."""
    entry = fields_of(value)
    tail, hidden = entry.pop("tail"), entry["state"] >= EXPECTED
    entry["name"] = name = entry.pop("spelling") or key
    require(unicodedata.normalize("NFC", name) == key and hidden == ("\0" in key), "malformed")
    require(name not in ("", ".", "..") and "/" not in name and entry["kind"] in (b"f", b"d", b"l"), "malformed")
    if entry["kind"] == b"l":
        require(1 <= len(tail) <= 1023 and 0 not in tail, "malformed")
        return entry | {"target": tail.decode()}
    require(len(tail) in ((64,) if hidden else (32, 64, 96)), "malformed")
    if directory_secret and (hidden or len(tail) == 96):
        mask = hash_of("child-mask", directory_secret + tail[:32])
        return entry | {"cap": ("w", bytes(a ^ b for a, b in zip(mask, tail[-32:], strict=True)))}
    return entry | {"cap": ("v", tail) if len(tail) == 32 else ("r", tail[:64])}


def read(content, directory_secret=None):
    """Every entry. With the directory's secret, the hidden rows too."""
    found = rows(content) if content else []
    return [entry_of(key, value, directory_secret) for key, value in found if directory_secret or "\0" not in key]


def register_secret(file_secret, register):
    return hash_of("names", file_secret + register.to_bytes(8))
