"""Whatever happens to packets, sessions and a server's memory, a shortened request arrives as it was written."""

import asyncio
import functools

from tenfold.net import shortening
from tests.net.wire import reply_to, request, wired


@wired(seeds=range(12), loss=0.03)
async def test_requests_arrive_whole_among_losses_repeats_restarts_and_dropped_texts(wire, monkeypatch):
    def meddle(data, deliver):
        for _ in range(rng.choice((1, 1, 1, 2))):
            asyncio.get_running_loop().call_later(rng.choice((0, 0, 0, 0.01, 0.2)), deliver, data)

    def noting(body, take_text):
        restored.append(found := restore(body, take_text))
        return found

    rng, (link,), (server,), restore, restored = wire.random, wire.device(), wire.servers, shortening.restore, []
    monkeypatch.setattr(shortening, "restore", noting)
    wire.meddle, texts, sent, replies = meddle, [rng.randbytes(900) for _ in range(rng.choice((1, 3, 60)))], set(), []
    for _ in range(400):
        file, at = rng.randrange(len(texts)), rng.randrange(900)
        texts[file] = texts[file][:at] + rng.randbytes(40) + texts[file][at + 40 :]
        start = request(rng, 22, 50) + texts[file][:at]
        records = rng.randbytes(rng.choice((0, 1475, 1475, 1475, 9000, 40_000)))
        sent.add(body := start + records + texts[file][at:])
        on_reply = functools.partial(lambda body, reply: replies.append((body, reply)), body)
        link.send(body, on_reply, about=bytes([file]), records=slice(len(start), len(start) + len(records)))
        await asyncio.sleep(rng.choices((0, 0.03, 0.3, 25), (20, 20, 59, 1))[0])
        if rng.random() < 0.1:
            server.listener._shelves[0].texts.put("others' texts", 1 << 30, lambda: None)
        if rng.random() < 0.01:
            server.restart()
    await asyncio.sleep(60)
    assert len(replies) == len(sent) and set(server.served) <= sent
    assert all(reply in (None, reply_to(body)) for body, reply in replies)
    assert sum(reply is None for _, reply in replies) < 20 and None in restored and any(restored)
    assert not (link.backlog or link._owed or link._waiting_bytes or link._last_about)
