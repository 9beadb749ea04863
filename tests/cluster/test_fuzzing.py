"""Garbage gets a typed refusal: no crash, no hang, no large allocation, and no wrong byte."""

import asyncio
import contextlib
import random
import tracemalloc
import typing

import msgspec
import pytest

from tenfold.format.refusal import Reason, Refusal
from tenfold.format.statements import Claim, Notice
from tenfold.protocol.wire import messages
from tenfold.protocol.wire.messages import Announce, Fetch, GetHashes, Look, Pin, Propose, Refused, Watch, Withdraw
from tests.cluster.raw import raw_member
from tests.cluster.tampering import tampered
from tests.cluster.wire import frame, greeted, next_frame
from tests.refusals import mutated

EDGES = [0, 1, 2, 3, 9, 10, 20, 21, 255, 256, 257, 2**16, 2**20 - 1, 2**20, 2**32, 2**63, 2**64 - 1, -1, -(2**63)]


def twisted(rng, value):
    """Decoded MessagePack with one field changed, mostly to another of its type, so that it gets past the decoder."""
    if isinstance(value, list) and value and rng.random() < 0.85:
        at = rng.randrange(len(value))
        return [*value[:at], twisted(rng, value[at]), *value[at + 1 :]]
    if rng.random() < 0.1 or value is None:
        return rng.choice([None, True, 1.5, "", b"", bytes(32), [], [[]], [[0, 1]], {}, 0])
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return rng.choice(EDGES)
    if isinstance(value, bytes):
        return rng.choice([mutated(rng, value), b"", value * 2, bytes(len(value))])
    return value[1:] if rng.random() < 0.5 or not isinstance(value, list) else value * 3


def fuzzed(rng, message):
    body = messages.encode(message)
    if rng.random() < 0.2:
        return mutated(rng, body)
    name, *fields = msgspec.msgpack.decode(body)
    return msgspec.msgpack.encode(
        [name, *fields] if not isinstance(new := twisted(rng, fields), list) else [name, *new]
    )


def invented(rng, kind):
    """A well-typed value with extreme contents, from msgspec's description of a type."""
    name = type(kind).__name__
    if name == "UnionType":
        return invented(rng, rng.choice(kind.types))
    if name in ("StructType", "NamedTupleType"):
        fields = {field.encode_name: invented(rng, field.type) for field in kind.fields}
        if name == "StructType" and not kind.array_like:
            return fields
        return ([kind.tag] if getattr(kind, "tag", None) else []) + list(fields.values())
    if name in ("ListType", "VarTupleType"):
        return [invented(rng, kind.item_type) for _ in range(kind.min_length or rng.randrange(4))]
    if name == "TupleType":
        return [invented(rng, item) for item in kind.item_types]
    if name == "BytesType":
        return rng.randbytes(kind.min_length or rng.choice([0, 8, 32]))
    if name == "IntType":
        return rng.choice([n for n in EDGES if (kind.ge or 0) <= n <= (kind.le or n) and n < (kind.lt or n + 1)] + [-1])
    return {"BoolType": rng.random() < 0.5, "StrType": rng.choice(["", ":", "\0"]), "FloatType": 0.0}.get(name)


def file_requests(base, edit, share):
    index, version = base.cap.index, base.header.id
    return [
        Look(0, index, 1, 2),
        Look(0, index, None, 1),
        Propose(0, Claim.sign(base.cap.signer, 50, bytes(8)).raw, 1, 0, 1),
        Withdraw(index, bytes(8)),
        Announce(Notice.sign(base.cap.signer, base.header.version).raw),
        Fetch(index, version, share, 1, 3),
        GetHashes(index, version, share, [(2, 0), (1, 2), (0, 6)]),
        Pin(index, version),
        Watch(index, 0),
        *(
            made
            for built in (base, edit)
            for made in (built.write(share), built.part(share, 2, 2), built.commit(share))
        ),
    ]


async def test_the_decoders_refuse_or_decode_in_little_memory(raw):
    rng = random.Random(1)
    base = raw.build(range(7))
    samples = file_requests(base, raw.build([2, 3], base), 0)
    replies = msgspec.inspect.type_info(messages.Reply)
    bodies = [fuzzed(rng, rng.choice(samples)) for _ in range(5000)]
    bodies += [mutated(rng, msgspec.msgpack.encode(invented(rng, replies))) for _ in range(5000)]
    # Each list claims as many items as four bytes can count, or nests as deep as a frame allows.
    for name in "Write", "GetHashes", "Report", "States", "Beat", "News":
        for fields in [], [0, b"", None, 0], [bytes(32), bytes(32), 0], [0], [0, 0, 0], [0, b""]:
            start = b"\x9f" + msgspec.msgpack.encode([name, *fields])[1:]
            bodies += [start + b"\xdd\xff\xff\xff\xff", start + b"\xc6\xff\xff\xff\xff", start + b"\x91" * 100_000]
    tracemalloc.start()
    try:
        for body in bodies:
            for decode in messages.decoder(messages.Hello), messages.decode_request, messages.decode_reply:
                with contextlib.suppress(Refusal):
                    assert isinstance(decode(body), messages.Message)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()


async def answers(member, server, bodies):
    async with greeted(member.identity, server) as (reader, writer):
        writer.write(b"".join(frame(number, body) for number, body in enumerate(bodies, 1)))
        return [(bodies[number - 1], reply) for number, reply in [await next_frame(reader) for _ in bodies]]


async def test_a_server_answers_every_fuzzed_request_and_keeps_only_true_records(make_grid):
    grid, rng = make_grid(), random.Random(2)
    kinds = [msgspec.inspect.type_info(kind) for kind in typing.get_args(messages.Request)]
    with raw_member(grid) as member:

        async def fuzz_one_file(share, rng):
            base = await member.store(member.build(range(7)))
            edit = member.build([2, 3], base)
            samples = file_requests(base, edit, share)
            bodies = [fuzzed(rng, rng.choice(samples)) for _ in range(600)]
            bodies += [msgspec.msgpack.encode(invented(rng, rng.choice(kinds))) for _ in range(300)]
            replies = await answers(member, member.link(base.cap, share).server, bodies)
            assert set((await member.holds(base.cap, share))[-1]) <= {base.records(share), edit.records(share)}
            return replies

        batches = await asyncio.gather(*(fuzz_one_file(share, random.Random(rng.random())) for share in range(10)))
        await member.store(member.build(range(3)))
    refusals = [(body, reply.reason) for batch in batches for body, reply in batch if isinstance(reply, Refused)]
    assert [body[:80] for body, reason in refusals if reason in (Reason.FAILED, Reason.DAMAGED)] == []
    assert len({reason for _, reason in refusals}) >= 7
    assert not any("Traceback" in grid.log(index) for index in range(10))


@pytest.mark.parametrize("seed", range(3))
async def test_a_client_gets_right_answers_while_three_servers_send_garbage(shared_grid, seed):
    rng, noise = random.Random(seed), random.Random(seed)
    kinds = msgspec.inspect.type_info(messages.Reply)
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: failures.append(context))

    def garble(server, request, reply):
        if server // 3 == seed and noise.random() < 0.7:
            for _ in range(20):  # What does not decode only ends the connection.
                body = fuzzed(noise, reply) if noise.random() < 0.9 else msgspec.msgpack.encode(invented(noise, kinds))
                with contextlib.suppress(Refusal):
                    messages.decode_reply(body)
                    break
            return body

    async with tampered(shared_grid, on_reply=garble) as one, tampered(shared_grid, on_reply=garble) as two:
        content = bytearray(rng.randbytes(1_200_000))
        files = [file := await one.create(content), await two.open(file.cap)]
        for step in range(150):
            offset, data = rng.randrange(len(content) - 9000), rng.randbytes(rng.choice([1, 4096, 9000]))
            content[offset : offset + len(data)] = data
            await (rng.choice(files).write(offset, data) if step % 30 else rng.choice(files).replace(content))
            offset, length = rng.randrange(len(content)), rng.choice([10, 9000, 400_000])
            assert (await rng.choice(files).read(offset, length) == content[offset : offset + length]) is True
    assert failures == []


def test_a_refusal_lists_only_so_many_gaps():
    """Whoever asked adds them to a list, which a liar could otherwise make long and slow with a few replies."""
    gaps = [(2 * at, 1) for at in range(messages.MAX_RUN_CHUNKS + 1)]
    assert messages.decode_reply(messages.encode(messages.Refused("damaged", missing=gaps[1:]))).missing == gaps[1:]
    with pytest.raises(Refusal):
        messages.decode_reply(messages.encode(messages.Refused("damaged", missing=gaps)))
