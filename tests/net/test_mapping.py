"""What a server makes of a router's answers. `homes/test_routers.py` asks a real one."""

import asyncio
import os
import socket
import threading
from types import SimpleNamespace
from unittest import mock

import pytest

from tenfold.net import mapping, names, udp
from tenfold.net.host import Host
from tenfold.net.mapping import LEASE_S, Gateway, Mapper, Mapping
from tenfold.server.membership.router import Router
from tests.net.wire import COOPERATIVE, wired

GATEWAY = Gateway("192.168.1.1", "192.168.1.2")


@pytest.mark.parametrize("entry", [None, ("192.168.1.9", 7310), ("192.168.1.2", 7310)])
def test_a_forward_counts_only_if_it_can_be_read_back(entry):
    mapper = Mapper(Host(), GATEWAY, 7310, bytes(12))
    mapper._upnp = mock.Mock(getspecificportmapping=lambda *_: entry)
    assert bool(mapper._add_by_upnp("TCP", 7310)) == (entry == (GATEWAY.own_host, 7310))


async def test_a_port_that_only_tcp_can_have_is_given_back():
    async def forward(protocol, wished, lease_s=LEASE_S):
        port = granted.setdefault(protocol, 9999 if (protocol, wished) == (socket.IPPROTO_UDP, 7310) else wished)
        return Mapping("PCP", port if lease_s else granted.pop(protocol), lease_s)

    granted = {}
    assert await mapping._for_both(forward, (7310, 12345)) == Mapping("PCP", 12345, LEASE_S)
    assert set(granted.values()) == {12345}


@pytest.fixture
def router(monkeypatch):
    def start(wire, address, answers):
        monkeypatch.setattr(Mapper, "ask", mock.AsyncMock(side_effect=answers))
        local = SimpleNamespace(host=wire, identity=SimpleNamespace(signer=COOPERATIVE))
        where = mock.Mock(address=address, return_value=address, public_address=lambda: "198.18.0.1:7310")
        started = Router(local, names.numeric("0.0.0.0:7310"), where, lambda port: None)
        return started, asyncio.create_task(started.run())

    monkeypatch.setattr(mapping, "default_router", lambda: GATEWAY.host)
    monkeypatch.setattr(udp, "source_host", lambda _: GATEWAY.own_host)
    return start


@wired()
async def test_the_router_is_asked_although_the_servers_name_is_local_on_its_own_machine(wire, router):
    started, task = router(wire, "127.0.1.1:7310", [Mapping("PCP", 7310, LEASE_S)])
    await asyncio.sleep(1)
    assert task.cancel() and started.mapping


@wired()
async def test_a_renewal_that_fails_is_repeated_before_the_lease_ends(wire, router):
    granted = Mapping("PCP", 7310, LEASE_S)
    started, task = router(wire, "198.18.0.1:7310", [granted, None, None, granted])
    await asyncio.sleep(LEASE_S - 60)
    assert task.cancel() and started.mapping


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_does_not_wait_for_its_parents_lookup(monkeypatch):
    def look_up(address, flags=0):
        if flags:
            raise OSError
        if os.getpid() == parent:
            forked.wait()
        return [names.Endpoint(socket.AF_INET, ("127.0.0.1", 1))]

    parent, forked = os.getpid(), threading.Event()
    monkeypatch.setattr(names, "_look_up", look_up)
    assert not names.known("forked.invalid:1")
    if not (child := os.fork()):
        try:
            names.known("forked.invalid:1")
            names._names["forked.invalid:1"].lookup.result(60)
        finally:
            os._exit(not names.known("forked.invalid:1"))
    forked.set()
    assert os.waitpid(child, 0)[1] == 0
