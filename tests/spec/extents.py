"""Tables of extents and checksums, from docs/format.md alone."""

from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tests.spec.validator import Rejected, hash_of, number, require, sha


def entries_in(raw, length):
    entries = [[number(raw[at + k : at + k + 4]) for k in (0, 4, 8)] for at in range(0, len(raw), 12)]
    require(len(raw) % 12 == 0 and sum(entry[1] for entry in entries) == length, "malformed")
    require(not any(length and free for _, length, free in entries), "malformed")
    return entries


def places(read_key, section, size, n, chunks):
    """Where the file's bytes lie, in order. `chunks` has the pages' plaintext."""
    try:
        root = SecretBox(hash_of("extents", read_key)).decrypt(section[24:], section[:24])
    except CryptoError:
        raise Rejected("malformed") from None
    require(root and root[0] <= 3, "malformed")
    entries = entries_in(root[1:], size)
    for _ in range(root[0]):
        require(len({chunk for chunk, _, _ in entries if chunk < n}) == len(entries), "malformed")
        above, entries = entries, []
        for chunk, length, _ in above:
            count = number(chunks[chunk][:4])
            require(1 <= count <= 341, "malformed")
            entries += entries_in(chunks[chunk][4 : 4 + 12 * count], length)
    require(all(4096 * (chunk + free) + length <= 4096 * n for chunk, length, free in entries), "malformed")
    return [[4096 * chunk, length] for chunk, length, _ in entries if length]


def salt_with_checksum(read_key, seed, plaintext):
    m = number(sha(b"M", read_key)[:8]) & ~7 | 5

    def poly(units):
        total = 0
        for unit in units:
            total = (total + unit) * m % 2**64
        return total.to_bytes(8, "big")

    whole = poly(number(plaintext[at : at + 4]) for at in range(0, 4096, 4))
    checksum = bytes(2) + whole[:2] + poly(plaintext[:256])[:4]
    return seed + (number(checksum) ^ number(sha(b"S", read_key, seed)[:8])).to_bytes(8, "big")
