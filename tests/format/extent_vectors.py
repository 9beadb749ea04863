"""The vectors for tables of extents and for checksums, made without the product's code."""

from nacl.secret import SecretBox

from tests.format import reference as ref

PAGE_CHUNKS = 8, 9


def entries(listed):
    return b"".join(number.to_bytes(4) for entry in listed for number in entry)


def section(read_key, depth, root):
    key, plaintext = ref.tagged("extents", read_key), bytes([depth]) + entries(root)
    return bytes(SecretBox(key).encrypt(plaintext, ref.tagged("nonce", key + plaintext)[:24]))


def page(listed):
    return len(listed).to_bytes(4) + entries(listed)


def checksum(read_key, plaintext):
    m = int.from_bytes(ref.sha256(b"M" + read_key)[:8]) // 8 * 8 + 5
    words = [int.from_bytes(plaintext[at : at + 4]) for at in range(0, ref.CHUNK, 4)]
    whole, head = (sum(x * pow(m, len(xs) - at, 2**64) for at, x in enumerate(xs)) for xs in (words, plaintext[:256]))
    return bytes(2) + (whole % 2**64).to_bytes(8)[:2] + (head % 2**64).to_bytes(8)[:4]


def extents(read_key, salt, plaintext):
    left, right = [(0, 4096, 0), (1, 2098, 0), (6, 2098, 0), (7, 0, 1)], [(2, 0, 1), (3, 9000, 0)]
    places = [(0, 4096), (4096, 2098), (6 * 4096, 2098), (3 * 4096, 9000)]
    pages, above = [page(left), page(right)], [(8, 8292, 0), (9, 9000, 0)]

    def table(why, depth, root, pages=(), good=False, key=read_key):
        listed = {str(chunk): raw for chunk, raw in zip(PAGE_CHUNKS, pages, strict=False)}
        fields = {"size": 17292, "chunks": 10, "section": section(key, depth, root), "pages": listed}
        return {"why": why, **fields, "places": places if good else None}

    tables = [
        table("all in the header", 0, left + right, good=True),
        table("two pages", 1, above, pages, good=True),
        table("sealed under another key", 0, left + right, key=bytes(32)),
        table("too deep", 4, above, pages),
        table("shorter than the file", 0, left),
        table("past the last chunk", 0, [*left, (8, 9000, 0)]),
        table("free chunks past the last one", 0, [*left, *right, (9, 0, 2)]),
        table("an entry with both bytes and free chunks", 0, [*left, (2, 9000, 1)]),
        table("a page with other bytes than its entry says", 1, above, pages[::-1]),
        table("a page with no entries", 1, [(8, 17292, 0), (9, 0, 0)], [page(left + right), page([])]),
        table("a page named twice", 1, [(8, 8646, 0)] * 2, [page([(0, 8646, 0)])]),
    ]
    sum_ = checksum(read_key, plaintext)
    hidden = bytes(a ^ b for a, b in zip(sum_, ref.sha256(b"S" + read_key + salt[:17]), strict=False))
    return {"read_key": read_key, "label": "a", "checksum": sum_, "salt": salt[:17] + hidden, "tables": tables}
