"""The root of everything that a checkpoint wrote. Two copies are overwritten in turn, so one is always whole."""

import struct
import zlib
from functools import partial

import msgspec

from tenfold.store.errors import DamagedError, ForgottenError, StoreError
from tenfold.store.log import LOG_NAMES, Position
from tenfold.store.packs import PackRow
from tenfold.store.volume import Volume

FORMAT = 1
MANIFEST_NAMES = ("manifest-0", "manifest-1")

_MAGIC = b"tenfold store\n"
# Every later format keeps this envelope, so that a newer store can be told from a rotten one.
_ENVELOPE = struct.Struct(f"<{len(_MAGIC)}sHII")


class Manifest(msgspec.Struct, array_like=True):
    number: int
    log: Position
    tables: msgspec.Raw
    """An encoded `Tables`."""
    packs: list[PackRow]
    filling: list[int]
    next_pack: int
    index_keys: list[bytes]
    index_places: list[int]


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


async def _read_body(volume: Volume, name: str) -> bytes:
    try:
        data = await volume.read(name, 0, volume.disk.size(name))
    except (FileNotFoundError, DamagedError):
        return b""
    version, body = unwrap(data) or (FORMAT, b"")
    if version != FORMAT:
        raise StoreError(f"the data folder is in format {version}, which needs a newer release of Tenfold")
    return body


async def read_manifest(volume: Volume) -> Manifest | None:
    """The newer of the whole copies. Both equal it, durably, on return."""
    bodies = [await _read_body(volume, name) for name in MANIFEST_NAMES]
    manifests = {body: msgspec.msgpack.decode(body, type=Manifest) for body in dict.fromkeys(bodies) if body}
    if not manifests:
        return None
    best = max(manifests, key=lambda body: manifests[body].number)
    for name, body in sorted(zip(MANIFEST_NAMES, bodies, strict=True), key=lambda copy: copy[1] != best):
        await volume.write(partial(volume.sync, name) if body == best else partial(_put, volume, name, wrap(best)))
    await volume.write(partial(volume.sync, None))
    return manifests[best]


async def write_manifest(volume: Volume, manifest: Manifest) -> None:
    data = wrap(msgspec.msgpack.encode(manifest))
    for name in MANIFEST_NAMES:
        await volume.write(partial(_put, volume, name, data))
    if not volume.blocking:
        await volume.write(partial(_check_names, volume))


def _check_names(volume: Volume) -> None:
    """Writes to a deleted file succeed, and are gone with the process."""
    try:
        for name in (*MANIFEST_NAMES, *LOG_NAMES):
            volume.disk.size(name)
    except FileNotFoundError as error:
        raise ForgottenError("files have been removed from the data folder") from error


def _put(volume: Volume, name: str, data: bytes) -> None:
    volume.disk.write(name, 0, data)
    volume.sync(name)
