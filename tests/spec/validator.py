"""A validator written from docs/format.md alone. It shares no code with the product or with the vectors' generator."""

import base64
import hashlib
import re

from nacl.bindings import crypto_aead_chacha20poly1305_ietf_encrypt
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

EMPTY = bytes(32)
HOLE_RECORD = bytes(1475)
TAGS = {ord("H"): "header", ord("C"): "claim", ord("N"): "notice"}


class Rejected(Exception):
    """Its argument is the refusal's name."""


def require(condition, refusal):
    if not condition:
        raise Rejected(refusal)


def sha(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def tagged(tag, data):
    return b"tenfold/1/" + tag.encode() + b"\0" + data


def hash_of(tag, data):
    return sha(tagged(tag, data))


def verifies(key, tag, data, signature):
    try:
        VerifyKey(key).verify(tagged(tag, data), signature)
    except BadSignatureError:
        return False
    return True


def public_key(seed):
    return bytes(SigningKey(seed).verify_key)


def number(data):
    return int.from_bytes(data, "big")


# Caps


def parse_cap(text):
    """Returns the two letters and the body."""
    text = "".join(text.split()).strip("\"'").lower()
    version = re.match(r"tf(\d+)", text)
    require(version, "malformed")
    require(version[1] == "1", "unknown-format")
    match = re.fullmatch(r"(tf1([fd][wrv])-)([a-z2-7]+)", text)
    require(match, "malformed")
    prefix, letters, digits = match.groups()
    body_length = 64 if letters[1] == "r" else 32
    require(len(digits) == -(-(body_length + 3) * 8 // 5), "malformed")
    body = base64.b32decode(digits.upper() + "=" * (-len(digits) % 8))[:body_length]
    checksum = hash_of("cap", prefix.encode() + body)[:3]
    require(base64.b32encode(body + checksum).decode().rstrip("=").lower() == digits, "malformed")
    return letters, body


# Chunks


def seal(read_key, position, salt, plaintext):
    key = sha(b"K", read_key, salt)
    return salt + crypto_aead_chacha20poly1305_ietf_encrypt(plaintext, position.to_bytes(8, "big"), bytes(12), key)


def multiply(a, b):
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = a << 1 ^ (0x11D if a & 0x80 else 0)
    return product


def matrix_row(share):
    if share < 3:
        return [int(share == column) for column in range(3)]
    return [next(x for x in range(256) if multiply(x, share ^ column) == 1) for column in range(3)]


def piece_of(sealed, share):
    total = 0
    for column, factor in enumerate(matrix_row(share)):
        table = bytes(multiply(factor, byte) for byte in range(256))
        total ^= number(sealed[1379 * column : 1379 * (column + 1)].translate(table))
    return total.to_bytes(1379, "big")


def records_of(sealed):
    pieces = [piece_of(sealed, share) for share in range(10)]
    records, level = list(pieces), [sha(b"P", piece)[:24] for piece in pieces]
    for k in range(4):
        level += [bytes(24)] * (len(level) % 2)
        records = [record + level[(share >> k) ^ 1] for share, record in enumerate(records)]
        level = [sha(b"N", level[i], level[i + 1])[:24] for i in range(0, len(level), 2)]
    return records


def leaf_of(record, share):
    require(len(record) == 1475, "incomplete")
    if record == HOLE_RECORD:
        return EMPTY
    node = sha(b"P", record[:1379])[:24]
    for k in range(4):
        sibling = record[1379 + 24 * k :][:24]
        pair = sibling + node if share >> k & 1 else node + sibling
        node = sha(b"L", pair) if k == 3 else sha(b"N", pair)[:24]
    return node


def seal_with_opener(secret, position, salt, plaintext):
    """Returns the sealed chunk and its latch."""
    opener = sha(b"o", hash_of("history-key", secret), salt[:17])[:16]
    key = sha(b"K", hash_of("read-key", secret), salt, opener)
    box = crypto_aead_chacha20poly1305_ietf_encrypt(plaintext, position.to_bytes(8, "big"), bytes(12), key)
    tag = number(box[4096:]) ^ number(sha(b"m", opener, salt, box[:4096])[:16])
    return salt + box[:4096] + tag.to_bytes(16, "big"), (number(opener) ^ tag).to_bytes(16, "big")


def closed(record):
    require(record[1379:1387] == b"unlocked", "bad-proof")
    return record[:1379] + sha(b"O", record[1387:1403])[:24] + record[1403:]


def leaf_of_closed(record, share):
    lock = record[1379:1403]
    node = sha(b"p", bytes([share]), lock[:16], record[:1379])[:18]
    for k, first_above in enumerate((10, 16, 20, None)):
        sibling = record[1403 + 18 * k :][:18]
        pair = sibling + node if share >> k & 1 else node + sibling
        if first_above:
            node = sha(b"n", bytes([first_above + (share >> k + 1)]), lock[:16], pair)[:18]
    return sha(b"l", lock, pair)


# The file tree. Sets of chunks are plain sets, which suits the vectors' small files.


def height(n):
    return max(n - 1, 0).bit_length()


def cover(chunks, level=20, i=0):
    inside = {chunk for chunk in chunks if chunk >> level == i}
    if len(inside) in (0, 1 << level):
        return [(level, i)] if inside else []
    return cover(inside, level - 1, 2 * i) + cover(inside, level - 1, 2 * i + 1)


def around(chunks, n):
    return [(level, i) for level, i in cover(set(range(1 << height(n))) - chunks) if i << level < n]


def fold(nodes, n):
    def node(level, i):
        if i << level >= n:
            return EMPTY
        if (level, i) in nodes:
            return nodes[level, i]
        require(level > 0, "bad-proof")
        pair = node(level - 1, 2 * i) + node(level - 1, 2 * i + 1)
        return EMPTY if pair == EMPTY * 2 else sha(b"T", pair)

    return node(height(n), 0)


def name_hashes(nodes, proof):
    require(len(proof) == 32 * len(nodes), "bad-proof")
    return {node: proof[32 * at : 32 * at + 32] for at, node in enumerate(nodes)}


def leaves_of(records, share):
    return {(0, chunk): leaf_of(record, share) for chunk, record in records.items()}


def chunk_count(header):
    return number(header[350:354]) if header[0] == 3 else -(-number(header[45:53]) // 4096)


def check_records(header, share, records, proof):
    """`records` maps chunk numbers to records."""
    n = chunk_count(header)
    require(all(chunk < n for chunk in records), "malformed")
    nodes = name_hashes(around(set(records), n), proof) | leaves_of(records, share)
    require(fold(nodes, n) == header[61:93], "bad-proof")


def check_change(base, header, share, records, new_holes, proof):
    """Steps 2 and 3. Returns `kept` and `replaced`."""
    m, n, written = chunk_count(base), chunk_count(header), set(records)
    require(not written & new_holes and all(chunk < n for chunk in written | new_holes), "malformed")
    changed = written | new_holes | set(range(min(m, n), max(m, n)))
    holes = new_holes | (set(range(m, n)) - written)
    kept, replaced = around(changed, max(m, n)), cover({chunk for chunk in changed if chunk < m})
    old = name_hashes(kept + replaced, proof)
    require(fold(old, m) == base[61:93], "bad-proof")
    new = {node: old[node] for node in kept} | leaves_of(records, share) | {(0, chunk): EMPTY for chunk in holes}
    require(fold(new, n) == header[61:93], "bad-proof")
    return kept, replaced


# Statements


def sections_of(header):
    if header[0] == 1:
        return {1: header[350:-64]}
    sections, rest = {}, header[354:-64]
    while rest:
        tag, length = rest[0], number(rest[1:3])
        require(tag > max(sections, default=0) and 0 < length <= len(rest) - 3, "malformed")
        sections[tag], rest = rest[3 : 3 + length], rest[3 + length :]
    require(sections.keys() - {1}, "malformed")
    require(sum(3 + len(body) for tag, body in sections.items() if tag != 1) <= 2048, "too-large")
    return sections


def check_header_fields(raw):
    editors = sections_of(raw).get(1, b"")
    require(len(raw) >= 414 and len(editors) % 16 == 0 and len(editors) <= 16 * 256, "malformed")
    require(raw[42:44] == bytes([3, 10]), "unknown-format")
    deleted, size = raw[44], number(raw[45:53])
    require(size <= 4 << 30 and chunk_count(raw) <= 1 << 20, "too-large")
    require(deleted == 0 or (deleted == 1 and size == chunk_count(raw) == 0), "malformed")
    require(number(raw[125:133]) < number(raw[34:42]), "malformed")


def check_deed(deed, index, cooperative_key):
    require(deed[0] == 1 and verifies(cooperative_key, "pass", deed[:41], deed[41:105]), "bad-deed")
    require(verifies(deed[1:33], "deed", index, deed[105:]), "bad-deed")


def check_statement(raw, index, cooperative_key):
    """Returns the statement's id."""
    require(raw and raw[0] > 0, "malformed")
    require(raw[0] == 1 or raw[:2] == b"\3H", "unknown-format")
    require(len(raw) > 1 and raw[1] in TAGS, "malformed")
    tag = TAGS[raw[1]]
    if tag == "header":
        check_header_fields(raw)
    else:
        require(len(raw) == {"claim": 114, "notice": 138}[tag], "malformed")
    require(1 <= number(raw[34:42]) <= 2**63 - 2, "malformed")
    require(hash_of("index", raw[2:34]) == index, "wrong-key")
    statement_id = hash_of(tag, raw[:-64])
    require(verifies(raw[2:34], tag, statement_id, raw[-64:]), "bad-signature")
    if tag == "header":
        check_deed(raw[165:334], index, cooperative_key)
    return statement_id


def next_editors(base, tag, replaced, sequence, clock_us):
    """The editors and `forgotten` of a version that is built on the header `base`."""
    listed = sections_of(base).get(1, b"")
    editors = {listed[at : at + 8]: number(listed[at + 8 : at + 16]) for at in range(0, len(listed), 16)}
    mark = max(sequence, min(clock_us, 2**52), 1 + max([0, *editors.values()]))
    old = max([one - 30_000_000 for one in editors.values() if one <= mark - 120_000_000], default=0)
    last = sorted(editors.items(), key=lambda entry: entry[1])[-1:]
    for earlier in replaced:
        editors.pop(earlier, None)
    own, forgotten = {tag: mark}, number(base[334:342])
    while len(editors | own) > 256 or (len(editors) > 12 and min(editors.values()) <= old):
        forgotten = max(forgotten, editors.pop(min(editors, key=editors.get)))
    if 13 <= len(editors) <= 254 and last[0][1] >= max(editors.values()) + 30_000_000:
        editors |= dict(last)
    return editors | own, forgotten
