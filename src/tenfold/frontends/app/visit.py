"""One request as a page's handler sees it, and what becomes of the handler's errors."""

import logging
import re
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from aiohttp import web

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.names import clean_name, fold
from tenfold.client.directory.path import GridPath
from tenfold.config.gateway import sites_in
from tenfold.errors import BadInputError, ConflictError, NotFoundError, RefusedError, TenfoldError, UnavailableError
from tenfold.frontends.app.device import RunningDevice
from tenfold.frontends.app.folder import RunningFolder
from tenfold.frontends.app.rendering import explained, link, render, sentence
from tenfold.frontends.sync.memory.copies import MissingError
from tenfold.frontends.sync.memory.record import DamagedError

log = logging.getLogger(__name__)

T = TypeVar("T")

DEVICE = web.AppKey("device", RunningDevice)
PAGE_ROWS = 50
_CODE = re.compile(r"tf\d+[a-z]{2}-[a-z2-7]{30}|tenfold\d+code\.[a-z2-7]{30}", re.IGNORECASE)
_STATUSES = {
    BadInputError: 400,
    NotFoundError: 404,
    ConflictError: 409,
    RefusedError: 409,
    UnavailableError: 503,
    MissingError: 409,
    DamagedError: 409,
}
_current: ContextVar[object] = ContextVar("visit", default=None)


class Part(NamedTuple, Generic[T]):
    """One page's worth of a list."""

    rows: Sequence[T]
    start: int
    total: int


@dataclass
class Visit:
    request: web.Request
    device: RunningDevice
    form: Mapping[str, object]

    def __getitem__(self, name: str) -> str:
        return str(self.form.get(name) or self.request.query.get(name, ""))

    @property
    def grid(self) -> Grid:
        return self.device.grid

    @property
    def has_gateway(self) -> bool:
        return bool(sites_in(self.grid.peers.groups.roster))

    @property
    def place(self) -> GridPath:
        if not isinstance((place := self.grid.path(self["at"] or f"{HOME}:")).root, str):
            raise BadInputError("a code does not belong in an address; add it under Sharing")
        return place.pinned(self["meant"] or self[f"meant at {place}"])

    @property
    def folder(self) -> RunningFolder:
        if not (folder := self.device.folders.get(self["folder"])):
            raise BadInputError("that folder is not synced on this computer")
        return folder

    def typed(self, field: str) -> str:
        """It will be in addresses, so it must not be a code that was pasted into the wrong field."""
        if _CODE.search(text := self[field]):
            raise BadInputError("that is a code, and this needs a name")
        return text

    def new_name(self) -> str:
        return clean_name(self.typed("name"))

    def chosen_name(self) -> str:
        """One that the member has typed, unlike that of an uploaded file."""
        if not self["name"].strip():
            raise BadInputError("give it a name that is more than spaces")
        return self.new_name()

    async def tops(self) -> list[GridPath]:
        """The directories that the member has aliases for, `home:` first."""
        aliases = await self.grid.aliases.entries()
        shared = {one.alias for one in await self.grid.shares.received()} if any(one.grant for one in aliases) else ()
        names = [one.name for one in aliases if one.kind is Kind.DIRECTORY and (not one.grant or one.name in shared)]
        return [self.grid.path(f"{name}:") for name in sorted(names, key=HOME.__ne__)]

    def part(self, rows: Sequence[T], name: Callable[[T], str]) -> Part[T]:
        """The rows that the member has searched for and paged to."""
        if wanted := fold(self.typed("find")).casefold():
            rows = [row for row in rows if wanted in fold(name(row)).casefold()]
        start = int(text) if (text := self["start"][:12]).isdecimal() and int(text) < len(rows) else 0
        return Part(rows[start : start + PAGE_ROWS], start, len(rows))

    def page(self, template: str, /, *, status: int = 200, **values: object) -> web.Response:
        def notices() -> list[str]:
            said, self.device.notices = self.device.notices, []
            return said

        def again(**changes: object) -> str:
            return link(self.request.url.name, **{**self.request.query, **changes})

        text = render(template, visit=self, notices=notices, again=again, page_rows=PAGE_ROWS, **values)
        return web.Response(text=text, content_type="text/html", status=status)

    def go(self, page: str, notice: str = "", /, **query: object) -> web.Response:
        self.device.notices[:0] = filter(None, [notice])
        return web.Response(status=303, headers={"Location": link(page, **query)})


Handler = Callable[[Visit], Awaitable[web.StreamResponse]]


class Pages:
    """A module's handlers. Until the device has joined, all but the one for joining lead to that.

    If its invitation has been used on another device, they lead to the page that says so.
    """

    def __init__(self) -> None:
        self.routes: list[web.RouteDef] = []

    def __call__(self, method: str, page: str) -> Callable[[Handler], Handler]:
        def add(handler: Handler) -> Handler:
            async def handle(request: web.Request) -> web.StreamResponse:
                visit = Visit(request, request.app[DEVICE], await request.post() if method == "POST" else {})
                try:
                    await visit.device.connect()
                    if visit.device.has_joined == (page == "join"):
                        return visit.go("" if visit.device.has_joined else "join")
                    if page not in ("join", "used", "leave") and await visit.device.is_second():
                        return visit.go("used")
                    if method == "GET":
                        return await handler(visit)
                    with _changing(visit):
                        return await handler(visit)
                except Exception as error:
                    return _failed(visit, error)

            self.routes.append(web.route(method, f"/{page}", handle))
            return handler

        return add


@contextmanager
def _changing(visit: Visit) -> Iterator[None]:
    """The client logs a warning when it does only part of a job. The member must see that too."""

    class Notices(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            if _current.get() is visit:
                visit.device.notices.append(sentence(record.getMessage()))

    client, token = logging.getLogger("tenfold.client"), _current.set(visit)
    client.addHandler(notices := Notices(logging.WARNING))
    visit.device.changes += 1
    try:
        yield
    finally:
        visit.device.changes -= 1
        client.removeHandler(notices)
        _current.reset(token)
        visit.device.space.note_change()
        visit.device.walked = {}


def _failed(visit: Visit, error: Exception) -> web.Response:
    if not isinstance(error, TenfoldError | OSError):
        log.exception("a page failed")
    status = next((status for kind, status in _STATUSES.items() if isinstance(error, kind)), 500)
    if visit.request.headers.get("X-Requested-With"):  # The page's script shows it.
        return web.Response(text=sentence(explained(error)), status=status)
    return visit.page("error", status=status, cause=explained(error), code=status)
