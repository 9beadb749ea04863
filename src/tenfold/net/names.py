"""Turning HOST:PORT into addresses. Each name is looked up on a thread of its own, so a slow one delays no other."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any, NamedTuple


class Endpoint(NamedTuple):
    family: socket.AddressFamily
    address: tuple[Any, ...]


_lookups: dict[str, Future[list[Endpoint]]] = {}
"""Those under way. Dialling a slow name again joins its lookup, so there are never more threads than names."""


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def numeric(address: str) -> Endpoint | None:
    """None for a name, or for what is no address at all."""
    try:
        return _look_up(address, socket.AI_NUMERICHOST)[0]
    except OSError:
        return None


async def resolve(address: str) -> list[Endpoint]:
    """In the system's order of preference. Raises OSError if there are none."""
    if endpoint := numeric(address):
        return [endpoint]
    fresh: Future[list[Endpoint]] = Future()
    fresh.set_running_or_notify_cancel()  # So that a caller who gives up does not cancel it for the others.
    lookup = _lookups.setdefault(address, fresh)
    if lookup is fresh:
        threading.Thread(target=_settle, args=(address, lookup), name="tenfold-lookup", daemon=True).start()
    return await asyncio.wrap_future(lookup)


def _settle(address: str, lookup: Future[list[Endpoint]]) -> None:
    try:
        found = _look_up(address)
    except OSError as error:
        del _lookups[address]
        lookup.set_exception(error)
    else:
        del _lookups[address]
        lookup.set_result(found)


def _look_up(address: str, flags: int = 0) -> list[Endpoint]:
    try:
        found = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM, flags=flags)
    except ValueError:
        raise OSError(f"{address!r} is not an address") from None
    return [Endpoint(family, where) for family, _, _, _, where in found]
