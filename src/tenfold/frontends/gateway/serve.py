"""The gateway's two requests over HTTP. docs/format.md describes them. No ticket or caller is ever logged."""

import asyncio
import ipaddress
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from pathlib import Path

import msgspec
from aiohttp import web

from tenfold.client.api.grid import Grid
from tenfold.config.text import cannot_listen, is_loopback
from tenfold.errors import BadInputError, TenfoldError, UnavailableError
from tenfold.frontends.gateway.allowances import Allowances
from tenfold.frontends.gateway.ledger import Ledger, SpentError
from tenfold.frontends.gateway.service import RECHECK_S, EndedError, Gateway
from tenfold.net.names import split_address

log = logging.getLogger(__name__)

_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Cache-Control": "no-store",
    "Content-Security-Policy": "sandbox",
    "X-Content-Type-Options": "nosniff",
}
_MAX_REQUEST_BYTES = 1024
_RUNS_AT_ONCE, _REPLIES_AT_ONCE = 128, 512
"""Being fetched, and in memory. Each takes about a megabyte until its caller has it. A slow caller has one or two."""
_ASKING_S, _TAKING_S, _IDLE_S, _TIDYING_S, _GRACE_S = 20, 180, 60, 30, 1


class _Ask(msgspec.Struct):
    ticket: bytes
    file: bytes
    version: bytes = b""
    first: int = 0
    count: int = 0
    download: bytes = b""


async def serve(
    grid: Grid,
    address: str,
    certificate: Path | None,
    allowances: Allowances,
    stop: asyncio.Event,
    on_ready: Callable[[], None],
) -> None:
    """`certificate` is a PEM file with the chain and its key. It is read again when it changes."""
    assert grid.folder
    if not (certificate or is_loopback(host := split_address(address)[0])):
        raise BadInputError(f"browsers would refuse a gateway on {host} without https; add --certificate")
    tls = _Tls(certificate) if certificate else None
    async with AsyncExitStack() as stack:
        ledger = stack.enter_context(closing(Ledger(grid.folder)))
        gateway = stack.enter_context(closing(Gateway(grid, ledger, allowances)))
        application = web.Application(client_max_size=_MAX_REQUEST_BYTES)
        application.router.add_post("/1/{verb:open|run}", _Handler(gateway).handle)
        await stack.enter_async_context(listening(application, address, tls.context if tls else None))
        on_ready()
        while not stop.is_set():
            try:
                if tls:
                    tls.reload()
                await gateway.tidy()
            except TenfoldError as error:
                log.warning("%s", error)
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), _TIDYING_S)


@asynccontextmanager
async def listening(
    application: web.Application, address: str, tls: ssl.SSLContext | None = None
) -> AsyncIterator[None]:
    unheard = logging.Logger("requests", logging.CRITICAL)  # Strangers could fill the log with bad requests.
    runner = web.AppRunner(
        application, access_log=None, logger=unheard, shutdown_timeout=_GRACE_S, keepalive_timeout=_IDLE_S
    )
    await runner.setup()
    try:
        try:
            host, port = split_address(address)
            if host == "::":  # asyncio would refuse IPv4 there.
                both = socket.create_server((host, port), family=socket.AF_INET6, dualstack_ipv6=True)
                await web.SockSite(runner, both, ssl_context=tls).start()
            else:
                await web.TCPSite(runner, host, port, ssl_context=tls).start()
        except OSError as error:
            raise TenfoldError(cannot_listen(address, error)) from None
        yield
    finally:
        await runner.cleanup()


class _Handler:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway, self._turns = gateway, asyncio.Semaphore(_RUNS_AT_ONCE)
        self._replies = asyncio.Semaphore(_REPLIES_AT_ONCE)

    async def handle(self, request: web.Request) -> web.StreamResponse:
        try:
            async with asyncio.timeout(_ASKING_S):
                ask = msgspec.json.decode(await request.read(), type=_Ask)
            return await (self._open if request.match_info["verb"] == "open" else self._run)(request, ask)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, TimeoutError, web.HTTPException):
            status, text = 400, "That is not a request for a link."
        except BadInputError as error:
            status, text = 400, f"{str(error).capitalize().replace('tenfold', 'Tenfold')}."
        except EndedError as error:
            status, text = 410, str(error)
        except SpentError as error:
            status, text = 429, str(error)
        except UnavailableError:
            status, text = 503, "Too few of the cooperative's servers answer. Try again later."
        except TenfoldError as error:
            log.warning("%s", error)
            status, text = 500, "The gateway has a fault. Tell the sender of this link."
        return web.Response(status=status, text=text, headers=_HEADERS)

    async def _open(self, request: web.Request, ask: _Ask) -> web.StreamResponse:
        link = await self._gateway.link(ask.ticket, _caller(request))
        steps = [step._asdict() for step in await self._gateway.open(link, ask.file)]
        return web.Response(body=msgspec.json.encode(steps), content_type="application/json", headers=_HEADERS)

    async def _run(self, request: web.Request, ask: _Ask) -> web.StreamResponse:
        link = await self._gateway.link(ask.ticket, _caller(request), within_s=RECHECK_S)
        async with link.replies, self._replies:
            async with link.turns, self._turns:  # Its turn may come late.
                link = await self._gateway.link(ask.ticket, _caller(request), within_s=RECHECK_S)
                if not request.transport:  # The caller has given up, and is not charged.
                    return web.Response(status=408)
                body = await self._gateway.run(link, ask.file, ask.version, ask.first, ask.count, ask.download)
            response = web.StreamResponse(headers=_HEADERS)
            response.content_length = len(body)
            try:
                async with asyncio.timeout(_TAKING_S):
                    await response.prepare(request)
                    await response.write_eof(body)
            except (TimeoutError, ConnectionError):
                if request.transport:
                    request.transport.abort()
            return response


def _caller(request: web.Request) -> str:
    """A proxy on this machine says who it is. One subscriber has a whole /56 of IPv6."""
    caller = request.remote or ""
    if is_loopback(caller.removeprefix("::ffff:")):
        caller = request.headers.getall("X-Forwarded-For", [caller])[-1].rpartition(",")[2].strip()
    with suppress(ValueError):
        address = ipaddress.IPv6Address(caller)
        return str(address.ipv4_mapped or address.packed[:7].hex())
    return caller.encode(errors="replace").decode()


class _Tls:
    def __init__(self, path: Path) -> None:
        self.context, self._path, self._changed_ns = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), path, -1
        self.reload()

    def reload(self) -> None:
        try:
            if self._changed_ns != (changed_ns := self._path.stat().st_mtime_ns):
                trial = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)  # A failure would spoil the one in use.
                for context in trial, self.context:
                    context.load_cert_chain(self._path, password="")
                self._changed_ns = changed_ns
        except ssl.SSLError:
            raise BadInputError(f"{self._path} must hold a certificate and its key, both in PEM form") from None
        except OSError as error:
            raise BadInputError(f"{self._path}: {error.strerror}") from None
