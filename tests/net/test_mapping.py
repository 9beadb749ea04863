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


def mapper_of(granted, *, tcp_port=None):
    """Its router refuses UDP. `granted` has the forwards, by protocol."""

    async def forward(protocol, wished, lease_s):
        if protocol == socket.IPPROTO_UDP:
            return None
        deletions.extend([wished] * (not lease_s))
        port = granted.setdefault(protocol, tcp_port or wished)
        return Mapping("PCP", port if lease_s else granted.pop(protocol), lease_s)

    mapper, deletions = Mapper(Host(), GATEWAY, 7310, bytes(12)), []
    mapper._by_pcp, mapper._by_nat_pmp, mapper._by_upnp = forward, *[mock.AsyncMock(side_effect=OSError)] * 2
    return mapper, deletions


async def test_a_refused_renewal_for_udp_leaves_the_forward_for_tcp():
    mapper, deletions = mapper_of({socket.IPPROTO_TCP: 7310})
    renewed = await mapper.ask(7310, is_renewal=True)
    assert (renewed.port, deletions) == (7310, []) and renewed.lease_s < LEASE_S


async def test_the_port_that_is_granted_for_tcp_alone_is_reported():
    mapper, _ = mapper_of(granted := {}, tcp_port=4444)
    assert (await mapper.ask(7310)).port == granted[socket.IPPROTO_TCP] == 4444


@pytest.mark.parametrize("is_permanent", [True, False])
async def test_a_forward_that_would_never_lapse_ends_with_the_server(router, monkeypatch, is_permanent):
    def add(port, protocol, host, own_port, name, remote, lease_s):
        if lease_s and is_permanent:
            raise Exception("OnlyPermanentLeasesSupported")
        forwards[port, protocol] = host, own_port

    forwards, ask = {}, Mapper.ask
    upnp = mock.Mock(addportmapping=add, getspecificportmapping=lambda *key: forwards[key])
    upnp.deleteportmapping = lambda *key: forwards.pop(key)
    started, task = router(Host(), "198.18.0.1:7310", [])
    monkeypatch.setattr(Mapper, "ask", ask)
    monkeypatch.setattr(Mapper, "_exchange", mock.AsyncMock(side_effect=OSError))
    monkeypatch.setattr(Mapper, "_discover", lambda _: upnp)
    while not started.was_asked:
        await asyncio.sleep(0.01)
    assert len(forwards) == 2 and task.cancel()
    await asyncio.wait([task])
    assert len(forwards) == (0 if is_permanent else 2)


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
