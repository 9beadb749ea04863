"""Tagged hashes and signatures. Every kind has its own tag, so none can stand in for another."""

import functools
import hashlib

from nacl import bindings
from nacl.exceptions import CryptoError

from tenfold.format.refusal import Reason, Refusal

KEY_BYTES = 32
SIGNATURE_BYTES = 64


def _tagged(tag: str, data: bytes) -> bytes:
    return b"tenfold/1/" + tag.encode() + b"\0" + data


def tagged_hash(tag: str, data: bytes) -> bytes:
    return hashlib.sha256(_tagged(tag, data)).digest()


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
        return bindings.crypto_sign(_tagged(tag, data), self._secret)[:SIGNATURE_BYTES]


def verify(key: bytes, tag: str, data: bytes, signature: bytes) -> None:
    """Raise a refusal unless `key` signed `data` under `tag`."""
    # PyNaCl's low-level call does not check the key's length itself.
    if len(key) != KEY_BYTES or len(signature) != SIGNATURE_BYTES:
        raise Refusal(Reason.MALFORMED, f"the {tag}'s key or signature has the wrong length")
    try:
        bindings.crypto_sign_open(signature + _tagged(tag, data), key)
    except CryptoError:
        raise Refusal(Reason.BAD_SIGNATURE, f"the {tag}'s signature is wrong") from None
