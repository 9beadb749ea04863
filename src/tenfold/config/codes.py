"""Bytes as text that survives mail, chat and being typed from paper.

A code is a prefix and blocks of base32, joined by dots. Each block ends in two check letters, so that a message can
say where a typo is. The bytes start with their length, which tells a code that was cut short from one that is wrong,
and end with a checksum of the whole.
"""

import base64
import math
import re
import unicodedata

from tenfold.errors import BadInputError
from tenfold.format.crypto import tagged_hash

FORMAT = 1
BLOCK_LETTERS = 30
CHECK_LETTERS = 2
LENGTH_BYTES = 3
CHECKSUM_BYTES = 4

_PREFIX = re.compile(r"tenfold(\d{1,3}?)code")
_STRIDE = BLOCK_LETTERS + CHECK_LETTERS
_LOOKALIKES = str.maketrans("018", "olb")


def encode_code(payload: bytes) -> str:
    letters = _base32(len(payload).to_bytes(LENGTH_BYTES) + payload + _checksum(payload))
    blocks = (
        letters[at : at + BLOCK_LETTERS].ljust(BLOCK_LETTERS, "a") for at in range(0, len(letters), BLOCK_LETTERS)
    )
    return ".".join([f"tenfold{FORMAT}code", *(_with_check(number, block) for number, block in enumerate(blocks))])


def is_code(text: str) -> bool:
    return bool(_PREFIX.search(_letters_and_digits(text)))


def decode_code(text: str) -> bytes:
    """Case, spaces, line breaks, quotes and the words around the code do not matter. Errors never repeat it."""
    text = _letters_and_digits(text)
    prefix = _PREFIX.search(text)
    if not prefix:
        raise BadInputError(f"that is not an invitation or a recovery code; those start with tenfold{FORMAT}code")
    if int(prefix[1]) != FORMAT:
        raise BadInputError(f"this code has format {prefix[1]}; it is mistyped or needs a newer release of Tenfold")
    text = text[prefix.end() :].translate(_LOOKALIKES)
    end = LENGTH_BYTES + int.from_bytes(_unbase32(_block(text, 0))[:LENGTH_BYTES])
    blocks = math.ceil((end + CHECKSUM_BYTES) * 8 / (5 * BLOCK_LETTERS))
    data = _unbase32("".join(_block(text, number) for number in range(blocks)))
    payload = data[LENGTH_BYTES:end]
    if data[end : end + CHECKSUM_BYTES] != _checksum(payload):
        raise BadInputError("this code has a typo: its checksum does not match")
    return payload


def _block(text: str, number: int) -> str:
    typed = text[number * _STRIDE : (number + 1) * _STRIDE]
    if len(typed) < _STRIDE:
        raise BadInputError(f"this code is cut short in block {number + 1}; copy all of it")
    if typed != _with_check(number, typed[:BLOCK_LETTERS]) or not re.fullmatch("[a-z2-7]*", typed):
        raise BadInputError(f"this code has a typo, or something missing, in block {number + 1} after the prefix")
    return typed[:BLOCK_LETTERS]


def _with_check(number: int, block: str) -> str:
    return block + _base32(tagged_hash("code-block", f"{number} {block}".encode()))[:CHECK_LETTERS]


def _checksum(payload: bytes) -> bytes:
    return tagged_hash("code", payload)[:CHECKSUM_BYTES]


def _letters_and_digits(text: str) -> str:
    return re.sub("[^a-z0-9]", "", unicodedata.normalize("NFKC", text).lower())


def _base32(data: bytes) -> str:
    return base64.b32encode(data).decode().rstrip("=").lower()


def _unbase32(letters: str) -> bytes:
    return base64.b32decode(letters + "a" * (-len(letters) % 8), casefold=True)
