"""Finding a server: names, several addresses, and addresses that stay silent."""

import asyncio
import contextlib
import functools
import socket
import threading
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tenfold.admin.doctor import examine_device
from tenfold.config.settings import default_listen
from tenfold.net import names, tcp
from tenfold.net.round_trip import RoundTrip
from tenfold.protocol.membership.addresses import AddressBook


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


async def test_a_name_is_seldom_looked_up_and_outlasts_its_name_server(dns, listening, monkeypatch):
    lookups, clock = [], [0.0]

    def once():
        lookups.append(clock[0])
        if lookups[1:]:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return [listening]

    dns["once.test"] = once
    monkeypatch.setattr(names, "system", SimpleNamespace(now=lambda: clock[0]))
    for clock[0] in range(600):
        assert [found.address[1] for found in await names.resolve("once.test:1")] == [listening]
        await asyncio.wrap_future(names._names["once.test:1"].lookup)
    assert lookups[1] == names.FRESH_S and len(lookups) < 20


@pytest.mark.parametrize("is_slow", [False, True])
async def test_doctor_blames_no_server_for_a_name_server_that_is_off_or_slow(shared_grid, dns, monkeypatch, is_slow):
    def look_up(port):
        if not is_slow:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        time.sleep(7)
        return [port]

    def by_name(book, key):
        port = names.split_address((entry := find(book, key)).address)[1]
        dns[name := f"{port}.{is_slow}.test"] = functools.partial(look_up, port)
        return replace(entry, address=f"{name}:1")

    find = AddressBook.find
    monkeypatch.setattr(AddressBook, "find", by_name)
    findings = [finding async for finding in examine_device(shared_grid.home)]
    problems = [finding.text.partition(",")[0] for finding in findings if finding.grade == "PROBLEM"]
    assert problems == ([] if is_slow else [names.UNANSWERED])
    assert (("ok", "all 10 servers answer") in findings) == is_slow
