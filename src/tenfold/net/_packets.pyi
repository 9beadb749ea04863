from collections.abc import Callable
from typing import NamedTuple

class Packet(NamedTuple):
    kind: int
    epoch: int
    """Drawn by the server as it accepts an opening. 0 until the caller has heard it."""
    cookie: int
    """The server's proof that it can reach the caller's address, which the caller shows again."""
    number: int
    tag: int
    """Drawn by the caller for each request."""
    length: int
    """Of the whole message."""
    first: int
    """The unit at which the body begins."""
    mark: int
    body: bytes

def seal(
    encrypt_into: Callable[..., object],
    session: bytes,
    kind: int,
    epoch: int,
    cookie: int,
    number: int,
    tag: int,
    length: int,
    first: int,
    mark: int,
    body: bytes,
    start: int,
    stop: int,
    each: int,
    /,
) -> bytes: ...
def unseal(
    decrypt_into: Callable[..., object], forged: type[Exception], are_datagrams: bool, data: bytes | memoryview, /
) -> Packet | None: ...
