"""Whatever a server answers, a client hands out only what the writer signed, and applies an edit once."""

import random

import pytest
from msgspec.structs import replace

import tenfold
from tenfold.format.chunks import CHUNK_BYTES, RECORD_BYTES
from tenfold.protocol.wire.messages import Done, Fetch, Records, Refused, Report, Write
from tests.cluster.tampering import tampered


@pytest.mark.parametrize("honest", [1, 2, 3, 7])
async def test_a_self_consistent_forgery_is_refused_whatever_is_cached(shared_grid, raw, honest):
    """Tahoe-LAFS ticket 1654. The forgery even unseals, as if the liars had the read cap."""
    true = await raw.store(raw.build(range(8)))
    forged = raw.build([5], true)
    lying = False

    def forge(server, request, reply):
        if not lying or server < honest:
            return None
        if isinstance(request, Fetch) and isinstance(reply, Records):
            part = forged.part(request.share, reply.first, len(reply.records) // RECORD_BYTES)
            return Records(part.first, part.records, part.proof)
        if isinstance(reply, Report) and reply.data:
            part = forged.part(reply.copies[-1][1], reply.data.first, len(reply.data.records) // RECORD_BYTES)
            return replace(reply, data=Records(part.first, part.records, part.proof))

    async with tampered(shared_grid, on_reply=forge, timeout_s=10 if honest >= 3 else 0.5) as client:
        file = await client.open(true.cap)
        assert await file.read(4 * CHUNK_BYTES, 10) == true.plaintext[4 * CHUNK_BYTES :][:10]
        lying = True
        if honest >= 3:
            assert await file.read() == true.plaintext
        else:
            for operation in file.read(5 * CHUNK_BYTES, 10), file.write(5 * CHUNK_BYTES + 1, b"edit"):
                with pytest.raises(tenfold.UnavailableError):
                    await operation
            lying = False
            assert await file.read() == true.plaintext


@pytest.mark.parametrize("honest", [0, 3])
async def test_a_long_read_refuses_a_forgery_that_unseals(shared_grid, raw, honest):
    true = await raw.store(raw.build(range(100)))
    forged = raw.build([70], true)

    def forge(server, request, reply):
        if server >= honest and isinstance(request, Fetch) and isinstance(reply, Records):
            part = forged.part(request.share, request.first, request.count)
            return Records(part.first, part.records, part.proof)

    async with tampered(shared_grid, on_reply=forge, timeout_s=10 if honest else 0.5) as client:
        file = await client.open(true.cap)
        if honest:
            assert await file.read() == true.plaintext
        else:
            with pytest.raises(tenfold.UnavailableError):
                await file.read()


async def test_a_server_takes_no_forgery_on_the_strength_of_a_good_part(raw):
    true = raw.build(range(8))
    assert await raw.ask(true.cap, 0, true.part(0, 0, 4)) == Done()
    forged = replace(raw.build([5], true).part(0, 4, 4), header=true.header.raw)
    assert (await raw.ask(true.cap, 0, forged)).reason == "bad-proof"


async def test_three_servers_that_replay_an_old_version_are_outvoted(shared_grid, raw):
    old = await raw.store(raw.build(range(2)))
    new = await raw.store(raw.build([1], old), [share for share in range(10) if raw.number(old.cap, share) >= 3])

    def replay(server, request, reply):
        if isinstance(reply, Report) and server in (3, 4, 5):
            return replace(reply, copies=[(old.header.raw, reply.standing.slot)], notice=b"", data=None)

    for _ in range(20):
        async with tampered(shared_grid, on_reply=replay) as client:
            assert await (await client.open(old.cap)).read() == new.plaintext


async def test_an_append_that_liars_keep_but_say_they_refused_is_not_applied_twice(shared_grid):
    """Five servers never get the first attempt, two acknowledge it, and three store it and deny that."""
    attempts = []

    def is_first_attempt(request):
        if isinstance(request, Write) and request.base:
            attempts.append(request.header)
            return request.header == attempts[0]

    def garble(server, request):
        return b"\xc0" if is_first_attempt(request) and server >= 5 else None

    def deny(server, request, reply):
        return Refused("busy") if is_first_attempt(request) and server < 3 else None

    for _ in range(10):
        attempts.clear()
        async with tampered(shared_grid, on_request=garble, on_reply=deny) as client:
            file = await client.create(b"a")
            await file.append(b"b")
            assert await file.read() == b"ab"


async def test_replacing_with_false_salts_still_saves_the_right_bytes(shared_grid, other):
    rng = random.Random(1)

    def falsify(server, request, reply):
        if isinstance(request, Fetch) and request.salts and isinstance(reply, Records):
            return replace(reply, records=bytes(len(reply.records)))

    old = rng.randbytes(100_000)
    new = old[:50_000] + b"changed" + old[50_007:]
    async with tampered(shared_grid, on_reply=falsify) as client:
        file = await client.create(old)
        await file.replace(new)
    assert await (await other.open(file.cap)).read() == new
