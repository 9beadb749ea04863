"""Turning HOST:PORT into addresses. Each name is looked up on a thread of its own, so a slow one delays no other.

A server proves its key wherever it is reached, so an outdated address does no harm. Each name's last good addresses
are therefore kept, used at once, and renewed in the background. Nobody waits for a name server twice, and however
often an absent server is dialled, its name is looked up only now and then.
"""

import asyncio
import contextlib
import ipaddress
import math
import os
import socket
import threading
from collections.abc import Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

from tenfold.base import system

FRESH_S = 60.0
UNANSWERED = "this machine's name server (DNS) does not answer"
_FIRST_RETRY_S = 1.0
"""After a lookup has failed. It doubles with each failure, up to FRESH_S."""
_PRIVATE = tuple(map(ipaddress.ip_network, ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10")))


class Endpoint(NamedTuple):
    family: socket.AddressFamily
    address: tuple[Any, ...]

    def __str__(self) -> str:
        host, port = self.address[:2]
        return f"[{host}]:{port}" if self.family == socket.AF_INET6 else f"{host}:{port}"


class _Name:
    def __init__(self, address: str) -> None:
        self.endpoints: list[Endpoint] = []
        self.failure = ""
        self.is_unanswered = False
        """No lookup has worked, and the last got no word on whether the name exists."""
        self.lookup: Future[None] = Future()
        self._address = address
        self._due_at, self._retry_s = -math.inf, _FIRST_RETRY_S

    def renew(self) -> None:
        with _lock:
            if system.now() < self._due_at:
                return
            self._due_at, self.lookup = math.inf, Future()
            self.lookup.set_running_or_notify_cancel()  # So that a caller who gives up does not cancel it for others.
        try:
            threading.Thread(target=self._settle, args=(self.lookup,), name="tenfold-lookup", daemon=True).start()
        except RuntimeError as error:  # The process may have no more threads.
            self.failure, self._due_at = str(error), system.now() + _FIRST_RETRY_S
            self.lookup.set_result(None)

    def _settle(self, lookup: Future[None]) -> None:
        try:
            self.endpoints, rest_s, self._retry_s = _look_up(self._address), FRESH_S, _FIRST_RETRY_S
            self.is_unanswered = False
        except OSError as error:
            self.is_unanswered = error.errno in (socket.EAI_AGAIN, socket.EAI_FAIL) and not self.endpoints
            self.failure, rest_s, self._retry_s = str(error), self._retry_s, min(2 * self._retry_s, FRESH_S)
        self._due_at = system.now() + rest_s
        lookup.set_result(None)


_names: dict[str, _Name] = {}
_lock = threading.Lock()


def _forget_lookups() -> None:
    """A forked child has none of the threads that would end them."""
    global _lock
    _lock = threading.Lock()
    _names.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_lookups)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def is_private(host: str) -> bool:
    """Whether it is an IPv4 address that means something only inside one home, or one provider's network."""
    with contextlib.suppress(ValueError):
        return any(ipaddress.ip_address(host) in network for network in _PRIVATE)
    return False


def numeric(address: str) -> Endpoint | None:
    """None for a name, or for what is no address at all."""
    try:
        return _look_up(address, socket.AI_NUMERICHOST)[0]
    except OSError:
        return None


def known(address: str) -> list[Endpoint]:
    """Without waiting, so none for a name until a lookup has worked. In the system's order of preference."""
    if endpoint := numeric(address):
        return [endpoint]
    name = _names.get(address) or _names.setdefault(address, _Name(address))
    name.renew()
    return name.endpoints


async def resolve(address: str) -> list[Endpoint]:
    """Raises OSError if there are none."""
    return await resolve_any([address])


async def is_unanswered(address: str) -> bool:
    """Whether a name server keeps this machine from the address, so that nothing can be said of its server."""
    try:
        await resolve(address)
    except OSError:
        return _names[address].is_unanswered
    return False


def is_awaited(address: str) -> bool:
    """The same without waiting, so also while its first lookup is under way."""
    name = _names.get(address)
    return name is not None and not name.endpoints and (name.is_unanswered or not name.failure)


async def resolve_any(addresses: Sequence[str]) -> list[Endpoint]:
    """Those of whichever is found first. Raises OSError if none is."""
    found = [endpoints for address in addresses if (endpoints := known(address))]
    lookups = set() if found else {asyncio.wrap_future(_names[address].lookup) for address in addresses}
    while lookups and not found:
        _, lookups = await asyncio.wait(lookups, return_when=asyncio.FIRST_COMPLETED)
        found = [endpoints for address in addresses if (endpoints := _names[address].endpoints)]
    if not found:
        raise OSError(_names[addresses[0]].failure)
    return found[0]


def _look_up(address: str, flags: int = 0) -> list[Endpoint]:
    try:
        found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM, flags=flags)
    except ValueError:
        raise OSError(f"{address!r} is not an address") from None
    return [Endpoint(family, where) for family, _, _, _, where in found]
