"""Tagged hashes and signatures. Every kind has its own tag, so none can stand in for another."""

import functools
from collections.abc import Iterable
from contextlib import suppress

from nacl import bindings
from nacl._sodium import ffi, lib

from tenfold.format._crypto import tagged_hash as tagged_hash
from tenfold.format.refusal import Reason, Refusal

KEY_BYTES = 32
SIGNATURE_BYTES = 64
_TAGGED = b"tenfold/1/%b\0%b"


def xor(data: bytes, mask: bytes) -> bytes:
    """The two must be equally long."""
    return (int.from_bytes(data) ^ int.from_bytes(mask)).to_bytes(len(data))


@functools.lru_cache(1024)
def storage_index(key: bytes) -> bytes:
    return tagged_hash("index", key)


class Signer:
    """An Ed25519 key pair, made from a 32-byte seed."""

    __slots__ = ("_secret", "key", "seed")

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.key, self._secret = bindings.crypto_sign_seed_keypair(seed)

    def sign(self, tag: str, data: bytes) -> bytes:
        message = _TAGGED % (tag.encode(), data)
        signed = ffi.from_buffer(buffer := bytearray(SIGNATURE_BYTES + len(message)))
        lib.crypto_sign(signed, ffi.NULL, message, len(message), self._secret)  # It cannot fail.
        return bytes(buffer[:SIGNATURE_BYTES])


def verify(key: bytes, tag: str, data: bytes, signature: bytes) -> None:
    """Raise a refusal unless `key` signed `data` under `tag`."""
    if len(key) != KEY_BYTES or len(signature) != SIGNATURE_BYTES:
        raise Refusal(Reason.MALFORMED, f"the {tag}'s key or signature has the wrong length")
    signed = signature + _TAGGED % (tag.encode(), data)
    # PyNaCl's own wrapper makes two buffers for a copy of the message, which libsodium skips when given none.
    if lib.crypto_sign_open(ffi.NULL, ffi.NULL, signed, len(signed), key):
        raise Refusal(Reason.BAD_SIGNATURE, f"the {tag}'s signature is wrong")


def is_signed(keys: Iterable[bytes], tag: str, data: bytes, signature: bytes) -> bool:
    """By any of these."""
    for key in keys:
        with suppress(Refusal):
            verify(key, tag, data, signature)
            return True
    return False
