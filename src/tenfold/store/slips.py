"""Short texts that outlast bad sectors, wherever they lie. Pure.

Cells that fill a sector would make a header of 500 bytes take 3 kB. So these *slips* are a quarter as long, each with a
checksum, and have eight spares to a stripe (`parity.py`). A bad sector takes five of them at most.
"""

import zlib

from tenfold.store import parity

SPARES = 8
_SLIP_BYTES = 128
_CHECKSUM_BYTES = _LENGTH_BYTES = 4
_PAYLOAD_BYTES = _SLIP_BYTES - _CHECKSUM_BYTES


def _checksum(payload: bytes, seed: int, position: int) -> bytes:
    return zlib.crc32(payload, seed ^ position).to_bytes(_CHECKSUM_BYTES, "little")


def encode(data: bytes, seed: int) -> bytes:
    """The seed, of 32 bits, tells its slips from those of any other text."""
    text = len(data).to_bytes(_LENGTH_BYTES, "little") + data
    text += bytes(-len(text) % _PAYLOAD_BYTES) + parity.spares_of(text, _PAYLOAD_BYTES, SPARES)
    payloads = (text[at : at + _PAYLOAD_BYTES] for at in range(0, len(text), _PAYLOAD_BYTES))
    return b"".join([_checksum(payload, seed, position) + payload for position, payload in enumerate(payloads)])


def decode(stored: bytes, seed: int) -> bytes | None:
    """None if too much has rotted."""
    total, sound = len(stored) // _SLIP_BYTES, {}
    for position in range(total):
        payload = stored[position * _SLIP_BYTES + _CHECKSUM_BYTES : (position + 1) * _SLIP_BYTES]
        if stored.startswith(_checksum(payload, seed, position), position * _SLIP_BYTES):
            sound[position] = payload
    count = total - SPARES * -(-total // (parity.STRIPE_CELLS + SPARES))
    parity.mend(sound, count)
    if not all(position in sound for position in range(count)):
        return None
    text = b"".join([sound[position] for position in range(count)])
    return text[_LENGTH_BYTES : _LENGTH_BYTES + int.from_bytes(text[:_LENGTH_BYTES], "little")]
