"""When a server asks its router, and asks again."""

import asyncio
from types import SimpleNamespace

import pytest

from tenfold.format.crypto import Signer
from tenfold.net import mapping, names, udp
from tenfold.net.mapping import Mapper, Mapping
from tenfold.server.membership.router import Router
from tests.net.wire import wired


def start(wire, monkeypatch, own="192.168.1.2", listen="0.0.0.0:7", address="192.0.2.1:7", lease_s=600):
    async def ask(_, wished, is_renewal):
        asked_at.append(round(wire.now() - began_at))
        return Mapping("PCP", wished, lease_s)

    asked_at, began_at = [], wire.now()
    monkeypatch.setattr(Mapper, "ask", ask)
    monkeypatch.setattr(mapping, "default_router", lambda: "192.168.1.1")
    monkeypatch.setattr(udp, "source_host", lambda _: own)
    router = Router(
        SimpleNamespace(host=wire, identity=SimpleNamespace(signer=Signer(bytes(32)))),
        names.numeric(listen),
        SimpleNamespace(address=address, public_address=lambda: address),
        bool,
    )
    return router, asked_at, asyncio.create_task(router.run())


@pytest.mark.parametrize(("lease_s", "expected"), [(600, [0, 300, 400, 700]), (10**9, [0, 400])])
@wired()
async def test_it_renews_at_half_time_and_when_peers_fail(wire, monkeypatch, lease_s, expected):
    router, asked_at, _running = start(wire, monkeypatch, lease_s=lease_s)
    await asyncio.sleep(400)
    router.renew_soon()
    await asyncio.sleep(400)
    assert asked_at == expected


@pytest.mark.parametrize(
    "case", [{"own": "192.0.2.1"}, {"listen": "127.0.0.1:7"}, {"address": "127.0.0.1:7"}, {"address": "10.0.0.5:7"}]
)
@wired()
async def test_only_a_server_on_a_private_address_that_is_called_from_outside_asks(wire, monkeypatch, case):
    _, asked_at, _running = start(wire, monkeypatch, **case)
    await asyncio.sleep(4000)
    assert not asked_at
