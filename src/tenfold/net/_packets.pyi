class Packet:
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

def new_cipher(key: bytes, seals: bool, /) -> object: ...
def new_tag() -> int: ...
def seal(
    cipher: object,
    session: bytes,
    /,
    kind: int,
    epoch: int,
    cookie: int,
    number: int = 0,
    tag: int = 0,
    body: bytes = b"",
    length: int = 0,
    first: int = 0,
    mark: int = 0,
) -> bytes: ...
def pieces(
    cipher: object,
    session: bytes,
    epoch: int,
    cookie: int,
    number: int,
    tag: int,
    body: bytes,
    units: range = ...,
    mark: int = 0,
    by_stream: bool = False,
    /,
) -> bytes: ...
def unseal(cipher: object, are_datagrams: bool, data: bytes | memoryview, /) -> Packet | None: ...
