"""Short and long packets take different ways to the cipher. Both must give what docs/format.md says."""

import random

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from tenfold.net.packets import OVERHEAD_BYTES, PADDING, SECRET_BYTES, UNIT_BYTES, Keys
from tests.refusals import flipped

HEAD_BYTES = OVERHEAD_BYTES - 16


@pytest.mark.parametrize("length", [0, 1, UNIT_BYTES, UNIT_BYTES + 1, 100_000])
def test_a_packet_is_plain_aes_gcm_and_a_forgery_leaves_the_keys_working(length):
    rng = random.Random(length)
    opening, secret, body = rng.randbytes(9), rng.randbytes(SECRET_BYTES), rng.randbytes(length)
    caller, server = Keys(opening, secret, calling=True), Keys(opening, secret, calling=False)
    for sender, receiver, key in (caller, server, secret[:32]), (server, caller, secret[32:]):
        data = sender.seal(PADDING, 7, 8, body=body)
        head = data[:HEAD_BYTES]
        assert AESGCM(key).decrypt(head[-12:], data[HEAD_BYTES:], head) == body
        assert sender.unseal(data) is None and sender.seal(PADDING, 7, 8, body=body) != data
        for at in 9, HEAD_BYTES - 1, HEAD_BYTES, len(data) - 1:
            assert receiver.unseal(flipped(data, at)) is None
            assert receiver.unseal(data).body == body
