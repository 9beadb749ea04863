"""The base of everything that crosses a connection."""

import msgspec


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass
