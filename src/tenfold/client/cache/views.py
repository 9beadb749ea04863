"""Who held each group when this device last heard. A new process would otherwise begin by asking the founders."""

import contextlib
from collections.abc import Mapping
from functools import partial

import msgspec

from tenfold.client.cache.database import Database
from tenfold.protocol.membership.placement import Group
from tenfold.protocol.membership.view import View

_MAX_VIEWS = 4096
_encode = msgspec.msgpack.encode


class Views:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._marks: dict[Group, int] = {}

    def recall(self, group: Group) -> View | None:
        """It is to be checked like a view from any server."""
        with contextlib.suppress(msgspec.DecodeError):
            view = msgspec.msgpack.decode(self._database.get("views", _encode(group)) or b"", type=View)
            self._marks[group] = view.mark
            return view
        return None

    def save(self, views: Mapping[Group, View]) -> None:
        def change(rows: Mapping[bytes, bytes]) -> None:
            self._database.put("views", rows)
            self._database.keep_newest("views", _MAX_VIEWS)

        if rows := {
            _encode(group): _encode(view) for group, view in views.items() if view.mark != self._marks.get(group)
        }:
            self._database.changing(partial(change, rows))
