"""A second implementation of docs/format.md, as plain as possible. It shares no code with the product."""

import base64
import hashlib
import struct

from nacl.bindings import crypto_aead_chacha20poly1305_ietf_encrypt
from nacl.signing import SigningKey

CHUNK = 4096
SALT = 25
PIECE = 1379
EMPTY = bytes(32)


def sha256(data):
    return hashlib.sha256(data).digest()


def tagged(tag, data):
    return sha256(f"tenfold/1/{tag}\0".encode() + data)


def public_key(seed):
    return bytes(SigningKey(seed).verify_key)


def sign(seed, tag, data):
    return SigningKey(seed).sign(f"tenfold/1/{tag}\0".encode() + data).signature


def cap_text(prefix, body):
    digits = base64.b32encode(body + tagged("cap", prefix.encode() + body)[:3])
    return prefix + digits.decode().lower().rstrip("=")


def seal(read_key, position, plaintext, salt):
    key = sha256(b"K" + read_key + salt)
    return salt + crypto_aead_chacha20poly1305_ietf_encrypt(plaintext, position.to_bytes(8), bytes(12), key)


def multiply(a, b):
    product = 0
    for bit in range(8):
        if b >> bit & 1:
            product ^= a
        a = a << 1 ^ (0x11D if a & 0x80 else 0)
    return product


TIMES = [bytes(multiply(a, b) for b in range(256)) for a in range(256)]
MATRIX = [[int(row == j) if row < 3 else TIMES[row ^ j].index(1) for j in range(3)] for row in range(10)]


def piece(sealed, share):
    total = 0
    for j, factor in enumerate(MATRIX[share]):
        total ^= int.from_bytes(sealed[j * PIECE : (j + 1) * PIECE].translate(TIMES[factor]))
    return total.to_bytes(PIECE)


def code(sealed):
    """The leaf and the ten records of one sealed chunk."""
    pieces = [piece(sealed, share) for share in range(10)]
    records = list(pieces)
    nodes = [sha256(b"P" + one)[:24] for one in pieces]
    for level in range(4):
        nodes += [bytes(24)] * (len(nodes) % 2)
        records = [record + nodes[(share >> level) ^ 1] for share, record in enumerate(records)]
        pairs = [nodes[at] + nodes[at + 1] for at in range(0, len(nodes), 2)]
        nodes = [sha256(b"N" + pair)[:24] if level < 3 else sha256(b"L" + pair) for pair in pairs]
    return nodes[0], records


def xor(a, b):
    return bytes(x ^ y for x, y in zip(a, b, strict=True))


def seal_with_opener(read_key, position, plaintext, salt, opener, steps=0):
    """The sealed chunk and its latch."""
    bare = salt + seal(read_key, position, plaintext[: 4096 - 96 * steps], salt + opener)[SALT + 16 :]
    for start in range(1363 - 32 * steps, 3 * PIECE, PIECE):
        bare = bare[:start] + bytes(32 * steps) + bare[start:]
    tag = xor(bare[-16:], sha256(b"m" + opener + bare[:-16])[:16])
    return bare[:-16] + tag, xor(opener, tag)


def code_with_latch(sealed, latch):
    """The leaf, the ten open records and the ten closed ones."""
    lock, numbers = sha256(b"O" + latch)[:24], iter(range(22))
    pieces, paths = [piece(sealed, share) for share in range(10)], [b""] * 10
    below = pieces
    for level in range(4):
        nodes = [sha256((b"n" if level else b"p") + bytes([next(numbers)]) + lock[:16] + one)[:18] for one in below]
        if len(nodes) % 2:
            nodes.append(bytes(18))
            next(numbers)
        paths = [path + nodes[(share >> level) ^ 1] for share, path in enumerate(paths)]
        below = [nodes[at] + nodes[at + 1] for at in range(0, len(nodes), 2)]
    pairs = list(zip(pieces, paths, strict=True))
    records = ([one + middle + path for one, path in pairs] for middle in (b"unlocked" + latch, lock))
    return sha256(b"l" + lock + below[0]), *records


def node(leaves, level, index):
    if index << level >= len(leaves):
        return EMPTY
    if level == 0:
        return leaves[index]
    pair = node(leaves, level - 1, 2 * index) + node(leaves, level - 1, 2 * index + 1)
    return EMPTY if pair == EMPTY * 2 else sha256(b"T" + pair)


def height(count):
    return next(level for level in range(64) if 1 << level >= count)


def root(leaves):
    return node(leaves, height(len(leaves)), 0)


def largest_nodes(chunks, level, index=0):
    """The largest nodes under (level, index) that lie wholly within a set of chunks, from left to right."""
    if chunks.issuperset(range(index << level, (index + 1) << level)):
        return [(level, index)]
    if level == 0:
        return []
    return largest_nodes(chunks, level - 1, 2 * index) + largest_nodes(chunks, level - 1, 2 * index + 1)


def around(chunks, count):
    others = set(range(1 << height(count))) - chunks
    return [(level, index) for level, index in largest_nodes(others, height(count)) if index << level < count]


def change_nodes(old_count, new_count, touched):
    """The kept and the replaced nodes of a change that writes, or makes holes of, the chunks in `touched`."""
    changed = touched | set(range(min(old_count, new_count), max(old_count, new_count)))
    replaced = largest_nodes(changed & set(range(old_count)), height(old_count))
    return around(changed, max(old_count, new_count)), replaced


def admission(cooperative_seed, role, key, quota_bytes):
    signed = struct.pack(">B32sQ", role, key, quota_bytes)
    return signed + sign(cooperative_seed, "pass", signed)


def deed(cooperative_seed, member_seed, index, quota_bytes, role=1):
    return admission(cooperative_seed, role, public_key(member_seed), quota_bytes) + sign(member_seed, "deed", index)


def statement(seed, tag, sequence, fields, format_byte=1):
    signed = bytes([format_byte]) + tag[0].upper().encode() + public_key(seed) + sequence.to_bytes(8) + fields
    return signed + sign(seed, tag, tagged(tag, signed))


def header_fields(
    *, size, root, deed, session, coding=(3, 10), deleted=0, modified_us=0, parent=EMPTY, saved=(0, EMPTY), **history
):
    start = bytes([*coding, deleted]) + size.to_bytes(8) + modified_us.to_bytes(8) + root + parent
    editors = b"".join(editor + number.to_bytes(8) for editor, number in history.get("editors", ()))
    return start + saved[0].to_bytes(8) + saved[1] + deed + history.get("forgotten", 0).to_bytes(8) + session + editors
