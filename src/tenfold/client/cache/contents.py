"""The chunks of one file that this device has read or written, with the paths that prove them.

A chunk is kept under its leaf, and a leaf is reached only from the root of a version that the holders have named. So
the cache has no say in which version is current, and cannot make a read stale.
"""

from collections.abc import Callable

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from tenfold.format.chunks import CHUNK_BYTES, HASH_BYTES
from tenfold.format.crypto import tagged_hash
from tenfold.format.statements import Header
from tenfold.format.tree import EMPTY, Node
from tenfold.peers.known_tree import KnownTree, root_of

MAX_CHUNKS = 256
_NODE_BYTES = 7 * HASH_BYTES
"""In memory."""
_SLACK_BYTES = 64 << 10
_HOLE = bytes(CHUNK_BYTES)

_Stored = tuple[bytes, dict[bytes, bytes], dict[bytes, bytes]]


class Contents:
    def __init__(self, read_key: bytes, on_change: Callable[["Contents"], None] = lambda _: None) -> None:
        self.read_key = read_key
        self.tree = KnownTree()
        self.header: Header | None = None
        """The version that was last read or saved."""
        self._chunks: dict[bytes, bytes] = {}
        """Plaintext by leaf, the least recently used first."""
        self._on_change = on_change
        self._swept_bytes = 0

    @property
    def size_bytes(self) -> int:
        return len(self._chunks) * CHUNK_BYTES + len(self.tree.children) * _NODE_BYTES

    def chunk(self, known: dict[Node, bytes], number: int) -> bytes | None:
        """`known` is as for `KnownTree.find`."""
        leaf = self.tree.find(known, (0, number))
        if leaf and (plaintext := self._chunks.pop(leaf, None)):
            self._chunks[leaf] = plaintext
            return plaintext
        return _HOLE if leaf == EMPTY else None

    def has(self, header: Header, known: dict[Node, bytes], first: int | None, count: int) -> bool:
        """Whether all of these chunks that a version has are here. A `first` of None is its last chunk."""
        first = max(0, header.chunks - 1) if first is None else first
        return all(self.chunk(known, number) for number in range(first, min(first + count, header.chunks)))

    def version_with(self, first: int | None, count: int) -> bytes | None:
        """The id of the last version, if it `has` these chunks."""
        header = self.header
        return header.id if header and self.has(header, root_of(header), first, count) else None

    def keep(self, header: Header, chunks: dict[bytes, bytes]) -> None:
        """Takes plaintext by leaf. The paths must be in the tree already."""
        self._chunks |= chunks
        if self.size_bytes > 2 * self._swept_bytes + _SLACK_BYTES:
            self._sweep(header)
        while len(self._chunks) > MAX_CHUNKS:
            del self._chunks[next(iter(self._chunks))]
        self._on_change(self)

    def sealed(self) -> bytes:
        """For the disk. Without the file's read cap it shows only its length."""
        self._sweep()
        stored = self.header.raw if self.header else b"", self.tree.children, self._chunks
        return bytes(self._box().encrypt(msgspec.msgpack.encode(stored)))

    def unseal(self, sealed: bytes) -> None:
        """What is damaged is left out."""
        try:
            header, self.tree.children, self._chunks = msgspec.msgpack.decode(self._box().decrypt(sealed), type=_Stored)
        except CryptoError:
            return
        self.header, self._swept_bytes = Header.parse(header) if header else None, self.size_bytes

    def clear(self) -> None:
        self.tree.children, self._chunks, self._swept_bytes = {}, {}, 0
        self._on_change(self)

    def _sweep(self, *headers: Header) -> None:
        leaves = self.tree.keep_only(header.root for header in (self.header, *headers) if header)
        self._chunks = {leaf: plaintext for leaf, plaintext in self._chunks.items() if leaf in leaves}
        self._swept_bytes = self.size_bytes

    def _box(self) -> SecretBox:
        return SecretBox(tagged_hash("cache", self.read_key))
