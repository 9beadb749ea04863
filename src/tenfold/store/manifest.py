"""Two copies of a small file that says which format the folder is in."""

import struct
import zlib
from functools import partial

from tenfold.store.errors import StoreError
from tenfold.store.volume import Volume, unreadable

FORMAT = 5
NEWEST_FORMAT = LOG_APART_FORMAT = 6
"""The same, while the log may lie on another disk. Release 0.7.0 would take that log for lost, so it must refuse."""
MANIFEST_NAMES = ("manifest-0", "manifest-1")

_MAGIC = b"tenfold store\n"
# Every later format keeps this envelope, so that a newer store can be told from a rotten one.
_ENVELOPE = struct.Struct(f"<{len(_MAGIC)}sHII")


def _checksum(version: int, body: bytes) -> int:
    return zlib.crc32(version.to_bytes(2, "little") + body)


def wrap(body: bytes, version: int = FORMAT) -> bytes:
    return _ENVELOPE.pack(_MAGIC, version, len(body), _checksum(version, body)) + body


def unwrap(data: bytes) -> tuple[int, bytes] | None:
    """The format and the body, unless they are damaged."""
    if len(data) < _ENVELOPE.size:
        return None
    magic, version, length, checksum = _ENVELOPE.unpack_from(data)
    body = data[_ENVELOPE.size : _ENVELOPE.size + length]
    return (version, body) if magic == _MAGIC and _checksum(version, body) == checksum else None


async def read_manifests(volume: Volume) -> list[tuple[int, bytes]]:
    """The format and the body of each sound copy."""
    reads = {name: await volume.try_read(name, 0, volume.size(name)) for name in MANIFEST_NAMES}
    sound = [copy for data, _ in reads.values() if (copy := unwrap(data))]
    if not sound and (failed := [name for name, (_, blocks) in reads.items() if blocks]):
        raise unreadable(*failed)
    for version, _ in sound:
        if version > NEWEST_FORMAT:
            raise StoreError(f"the data folder is in format {version}, which needs a newer release of Tenfold")
    return sound


async def write_manifests(volume: Volume, version: int = FORMAT) -> None:
    data = wrap(b"", version)
    for name in MANIFEST_NAMES:
        await volume.put(name, 0, data)
        await volume.write(partial(volume.disk.truncate, name, len(data)))
    await volume.write(partial(volume.sync, None))
