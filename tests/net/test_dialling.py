"""Finding a server: names, several addresses, and addresses that stay silent."""

import asyncio
import contextlib
import socket
import threading

import pytest

from tenfold.config.settings import default_listen
from tenfold.net import names, tcp
from tenfold.net.round_trip import RoundTrip


@pytest.fixture
def dns(monkeypatch):
    """A table in place of the system's resolver: a name gives a function that returns ports on 127.0.0.1."""
    table, system = {}, socket.getaddrinfo

    def look_up(host, port, *arguments, flags=0, **options):
        if host not in table or flags & socket.AI_NUMERICHOST:
            return system(host, port, *arguments, flags=flags, **options)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in table[host]()]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    return table


@pytest.fixture
def listening():
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield server.getsockname()[1]


@pytest.fixture
def silent():
    """A listener whose queue is full, so that Linux drops every SYN."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as server, socket.create_connection(server.getsockname()):
        yield server


async def reached(address):
    with contextlib.closing(await tcp.connect(address)) as stream:
        return stream.peer.address[1]


async def test_silent_and_refusing_addresses_do_not_hide_a_good_one(dns, listening, silent, unused_tcp_port):
    dns["many.test"] = lambda: [silent.getsockname()[1], unused_tcp_port, listening]
    assert await reached("many.test:1") == listening


async def test_an_address_that_stays_silent_fails(silent):
    with pytest.raises(TimeoutError):
        await tcp.connect(f"127.0.0.1:{silent.getsockname()[1]}")


@pytest.mark.parametrize("address", ["", "127.0.0.1:x", "a..b:1"])
async def test_what_is_no_address_fails_like_any_other(address):
    with pytest.raises(OSError, match="not an address"):
        await tcp.connect(address)


async def test_slow_names_delay_no_other_and_each_is_looked_up_once(dns, listening):
    answer, lookups = threading.Event(), []

    def slowly():
        lookups.append(1)
        answer.wait()
        return [listening]

    dns.update({f"slow{n}.test": slowly for n in range(50)}, **{"quick.test": lambda: [listening]})
    slow = [asyncio.create_task(names.resolve(f"slow{n % 50}.test:1")) for n in range(100)]
    assert await reached("quick.test:1") == listening
    slow.pop(0).cancel()
    answer.set()
    assert {found[0].address[1] for found in await asyncio.gather(*slow)} == {listening}
    assert len(lookups) == 50


@pytest.mark.parametrize(("address", "listen"), [("h.example:7", "[::]:7"), ("192.0.2.1:7", "0.0.0.0:7")])
def test_a_server_known_by_name_listens_for_both_families(address, listen):
    assert default_listen(address) == listen


def test_a_reply_is_overdue_later_on_an_uneven_link_and_one_stall_is_soon_forgotten():
    even, uneven = RoundTrip(), RoundTrip()
    for at in range(40):
        even.add(0.05)
        uneven.add(0.03 + at % 2 * 0.04)
    assert even.overdue_s() < 0.06 < 0.1 < uneven.overdue_s()
    even.add(20)
    even.add(0.05)
    assert even.overdue_s() <= 0.5
