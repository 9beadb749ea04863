"""A request is carried out once, and gets its own reply, whatever the network does to the packets."""

import asyncio
import socket
from functools import partial
from unittest import mock

import pytest

from tenfold.net import packets
from tenfold.net.channel import KEPT_S, LONG_IDLE_S, LONG_KEPT_S
from tenfold.net.pieces import MAX_DATAGRAM_MESSAGE_BYTES
from tenfold.protocol.wire.messages import MAX_FRAME_BYTES, Refused
from tests.net.wire import reply_to, request, wired

UNIT = packets.UNIT_BYTES
LENGTHS = [16, UNIT - 1, UNIT, UNIT + 1, 3 * UNIT, 25_000, MAX_DATAGRAM_MESSAGE_BYTES + 1, 400_000]


async def ask(wire, link, length=2500, reply_length=100, kind="Look", **options):
    """How long a right answer took."""
    body, began_at = request(wire.random, length, reply_length, kind), wire.now()
    reply = asyncio.get_running_loop().create_future()
    link.send(body, reply.set_result, **options)
    assert await reply == reply_to(body)
    return wire.now() - began_at


@pytest.mark.parametrize(("length", "reply_length"), [(200, 3000), (2500, 100), (25_000, 100), (200, 25_000)])
@wired()
async def test_a_first_request_takes_one_round_trip(wire, length, reply_length):
    (link,) = wire.device()
    assert await ask(wire, link, length, reply_length, reply_bytes=reply_length) < 0.06
    assert wire.sent["dials"] == 0


@wired()
async def test_a_session_outlasts_a_request_that_overtakes_its_opening_and_a_welcome_that_overtakes_the_answer(wire):
    def meddle(data, deliver):
        delay_s = {packets.OPENING: 0.002, packets.UNKNOWN: 0.004}.get(data[0], 0)
        asyncio.get_running_loop().call_later(delay_s, deliver, data)

    wire.meddle = meddle
    (link,) = wire.device()
    await ask(wire, link, 200)
    assert wire.sent["sessions"] == 1


@wired(seeds=range(30), servers=2, loss=0.05)
async def test_any_lengths_survive_loss_copies_delays_and_damage(wire):
    rng, loop = wire.random, asyncio.get_running_loop()

    def meddle(data, deliver):
        if data[0] == packets.UNKNOWN:
            return  # It answers a damaged id, and the same damage again would make it a forgery.
        damaged = bytearray(data)
        damaged[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        for copy in [data] + [data] * (rng.random() < 0.2) + [bytes(damaged), data[: rng.randrange(90)]]:
            loop.call_later(rng.expovariate(100) * (30 if rng.random() < 0.05 else 1), deliver, copy)

    async def work(link):
        for _ in range(12):
            await ask(wire, link, rng.choice(LENGTHS), rng.choice(LENGTHS))

    links = wire.device()
    await asyncio.gather(*(ask(wire, link) for link in links))
    sessions, wire.meddle = wire.sent["sessions"], meddle
    await asyncio.gather(*(work(link) for link in links * 3))
    assert wire.sent["sessions"] == sessions
    for server in wire.servers:
        assert len(set(server.served[-36:])) == 36 and len(set(server.served)) == 37


@wired(mbit_s=1000)
async def test_the_longest_messages_arrive_and_longer_ones_do_not(wire):
    (link,) = wire.device()
    await ask(wire, link, MAX_FRAME_BYTES, MAX_FRAME_BYTES - 20)
    assert await link.ask(request(wire.random, MAX_FRAME_BYTES + 1), 20) is None
    assert len(wire.servers[0].served) == 1
    await asyncio.sleep(2)
    assert await link.ask(request(wire.random, 100, MAX_FRAME_BYTES), 20) is None


@pytest.mark.parametrize("lost", range(6))
@wired()
async def test_one_lost_packet_costs_a_round_trip_or_two_and_only_itself_is_sent_again(wire, lost):
    (link,) = wire.device()
    for _ in range(10):
        await ask(wire, link)
    fates, before = iter([True] * lost + [False]), wire.sent["bytes"]
    wire.meddle = lambda data, deliver: next(fates, True) and deliver(data)
    assert 0.07 < await ask(wire, link, 3 * UNIT, 3 * UNIT - 20) < 0.16
    assert wire.sent["bytes"] - before <= 4 * packets.DATAGRAM_BYTES + 100


@wired()
async def test_a_lost_opening_costs_one_round_trip(wire):
    (link,), fates = wire.device(), iter([False])
    wire.meddle = lambda data, deliver: next(fates, True) and deliver(data)
    assert await ask(wire, link) < 0.1
    assert (wire.sent["sessions"], len(wire.servers[0].served)) == (1, 1)


@wired()
async def test_a_slow_server_does_the_work_once_and_is_not_dialled(wire):
    (link,), (server,) = wire.device(), wire.servers
    await ask(wire, link)
    server.work_s, before = 25, wire.sent["datagrams"]
    await ask(wire, link, patient=True)
    assert (len(server.served), wire.sent["dials"], wire.sent["sessions"]) == (2, 0, 1)
    assert wire.sent["datagrams"] - before < 15


@wired()
async def test_where_udp_is_blocked_only_the_first_request_waits(wire):
    (link,) = wire.device()
    wire.udp = False
    assert await ask(wire, link) < 0.8
    assert await ask(wire, link) < 0.06
    await asyncio.sleep(2 * KEPT_S)
    assert await ask(wire, link) < 0.1
    wire.udp = True
    await asyncio.sleep(2 * KEPT_S)
    await ask(wire, link)
    wire.tcp = False
    assert await ask(wire, link) < 0.06


@wired()
async def test_a_busy_link_goes_back_to_datagrams_when_they_work_again(wire):
    (link,) = wire.device()
    wire.udp = False
    for second in range(20):
        wire.udp = second >= 5
        await ask(wire, link)
        await asyncio.sleep(1)
    wire.tcp = False
    assert await ask(wire, link) < 0.06 and wire.sent["sessions"] == 1


@wired()
async def test_a_path_that_drops_large_datagrams_is_got_round(wire):
    (link,) = wire.device()
    wire.meddle = lambda data, deliver: len(data) < 1000 and deliver(data)
    for lengths in (2500, 100), (100, 2500), (100, 2 * UNIT - 20), (100, 100):
        assert await ask(wire, link, *lengths) < 1.5


@wired(servers=10, seeds=range(3))
async def test_after_three_seconds_without_a_packet_all_is_answered_within_two(wire):
    links, asked = wire.device(), []
    await asyncio.gather(*(ask(wire, link, 40_000) for link in links))
    wire.udp = wire.tcp = False
    for _ in range(10):
        asked += [asyncio.ensure_future(ask(wire, link, wire.random.choice([200, 2500]))) for link in links]
        await asyncio.sleep(0.3)
    wire.udp = wire.tcp = True
    await asyncio.wait_for(asyncio.gather(*asked), 2)
    assert {len(server.served) for server in wire.servers} == {11}


@wired()
async def test_a_new_address_costs_a_small_request_nothing_and_an_upload_goes_on_where_it_was(wire):
    (link,) = wire.device()
    await ask(wire, link)
    uploading = asyncio.ensure_future(ask(wire, link, 2_000_000))
    await asyncio.sleep(0.5)
    link._host.address, wire.generation = "10.9.9.9", 1
    assert await ask(wire, link) < 0.08
    await uploading
    assert wire.sent["bytes"] < 2_400_000 and wire.sent["sessions"] == 1


@pytest.mark.parametrize(("reports_errors", "most_s"), [(False, 1), (True, 0.2)])
@wired()
async def test_sockets_that_stop_working_cost_a_small_request_little(wire, reports_errors, most_s):
    (link,) = wire.device()
    await ask(wire, link, 100_000)
    wire.generation, wire.sockets, wire.reports_errors = 1, 1, reports_errors
    assert await ask(wire, link) < most_s


@wired()
async def test_a_server_that_is_gone_is_down_within_seconds(wire):
    (link,) = wire.device()
    await ask(wire, link)
    wire.servers[0].up, began_at = False, wire.now()
    assert await link.ask(request(wire.random, 100), 60) is None
    assert link.down and wire.now() - began_at < 5


@wired()
async def test_a_new_session_repeats_only_the_requests_that_are_still_worth_an_answer(wire):
    (link,), (server,) = wire.device(), wire.servers
    ignored, replies = [request(wire.random, 100, 100) for _ in range(40)], {}
    for body in ignored:
        server.work_s = 0.005
        await ask(wire, link)
        server.work_s = 1000
        link.send(body, partial(replies.__setitem__, body), patient=True)
        await asyncio.sleep(4)
    server.restart()
    server.served, server.work_s = [], 0.005
    await ask(wire, link)
    await asyncio.sleep(1)
    old, recent = ignored[:-7], ignored[-7:]
    assert replies == dict.fromkeys(old) | {body: reply_to(body) for body in recent}
    assert set(old).isdisjoint(server.served)


@wired()
async def test_a_rejection_answers_every_request(wire):
    (link,) = wire.device()
    wire.servers[0].admits = False
    assert await link.ask(request(wire.random, 100), 10) == Refused("not-admitted")
    assert await link.ask(request(wire.random, 100), 10) == Refused("not-admitted")
    assert not wire.servers[0].served


@pytest.mark.parametrize(("kind", "early"), [("Look", 1), ("Mend", 0)])
@wired()
async def test_of_recorded_packets_only_a_harmless_first_request_is_carried_out_again(wire, kind, early):
    (link,), (server,) = wire.device(), wire.servers
    for _ in range(5):
        await ask(wire, link, kind=kind)
    served = list(server.served)
    for restarted in False, True, False:
        if restarted:
            server.restart()
        for data, _ in list(wire.recorded):
            server.take(data, ("10.6.6.6", 1), lambda *packets: None)
    assert server.served == served + served[:early]


@wired()
async def test_the_cookie_for_one_address_is_sent_to_no_other(wire):
    (link,), (server,), cookies = wire.device(), wire.servers, set()
    await ask(wire, link, 100_000)
    server.work_s = 1
    asking = asyncio.gather(ask(wire, link), ask(wire, link, 100_000))
    await asyncio.sleep(0.9)
    server.take(wire.recorded[0][0], ("10.6.6.6", 1), lambda packet: cookies.add(int.from_bytes(packet[17:25])))
    await asking
    assert len(cookies) == 1 and link.known.cookie not in cookies


@wired()
async def test_a_copy_of_the_caller_gets_no_reply_that_was_made_for_the_other(wire):
    (link,), heard = wire.device(), []
    await ask(wire, link)
    wire.meddle = lambda data, deliver: (heard.append((data, deliver)), deliver(data))
    await ask(wire, link)
    link._session.number -= 1  # As a snapshot from before that request would have it.
    asking = asyncio.ensure_future(ask(wire, link))
    await asyncio.sleep(0)
    for data, deliver in list(heard):
        deliver(data)
    await asking


@pytest.mark.parametrize("reply_length", [100, 30_000, 1_000_000])
@wired()
async def test_an_address_that_is_not_proved_gets_at_most_three_times_what_came_from_it(wire, reply_length):
    (link,), (server,), victim, sent = wire.device(), wire.servers, [], 0
    for _ in range(3):
        await ask(wire, link, 100, reply_length)
    for restarted in False, True:
        if restarted:
            server.restart()
        for data, _ in wire.recorded * 3:
            server.take(data, ("10.6.6.6", 1), lambda *packets: victim.extend(packets))
            await asyncio.sleep(0.01)
            sent += len(data)
            assert sum(map(len, victim)) <= 3 * sent
    assert victim


@wired()
async def test_a_server_frees_the_session_of_a_caller_that_has_vanished(wire):
    (link,), (server,) = wire.device(), wire.servers
    await ask(wire, link, 400_000)
    wire.udp = wire.tcp = False
    await asyncio.sleep(KEPT_S - 5)
    assert not server.closed
    await asyncio.sleep(30)
    assert server.closed == 1


@wired()
async def test_a_session_of_datagrams_outlasts_a_longer_silence_and_is_then_freed(wire):
    (link,), (server,) = wire.device(), wire.servers
    for _ in range(3):
        assert await ask(wire, link) < 0.06
        await asyncio.sleep(LONG_IDLE_S - 20)
    assert wire.sent["sessions"] == 1
    wire.udp = wire.tcp = False
    await asyncio.sleep(LONG_KEPT_S - LONG_IDLE_S + 30)
    assert server.closed == 1 and not link.connected


@wired()
async def test_a_resting_session_that_has_made_way_costs_its_caller_one_round_trip(wire):
    (link,), (server,) = wire.device(), wire.servers
    with mock.patch("tenfold.net.listener.MAX_RESTING", 1):
        await ask(wire, link)
        await asyncio.sleep(10)
        await ask(wire, other := wire.device()[0])
        await asyncio.sleep(KEPT_S + 10)
        assert server.closed == 1
        assert await ask(wire, other) < 0.06 < await ask(wire, link) < 0.12
    assert (len(server.served), wire.sent["sessions"]) == (4, 3)


@wired()
async def test_an_address_is_proved_only_for_a_while_however_long_its_session_lives(wire):
    (link,), (server,), got = wire.device(), wire.servers, []
    for _ in range(2):
        await ask(wire, link)
    address, cookie = link._host.calls.socket(socket.AF_INET)._port, link.known.cookie
    call, address = link._session.channel, (link._host.address, address)

    async def amplification(number):
        """Of a request from someone who has left the address, and so hears no newer cookie."""
        body = request(wire.random, 100, 30_000)
        got.clear()
        data = call._keys.seal(packets.PIECE, call._epoch, cookie, number, 0, body, len(body))
        server.take(data, address, lambda *packets: got.extend(packets))
        await asyncio.sleep(30)
        return sum(map(len, got)) / len(data)

    address = address[0], address[1] ^ 1
    link._session.channel.close = lambda: None
    found = [await amplification(number) for number in range(3, 125)]
    assert found[0] > 100 and found[-1] < 10  # Only the last piece of the reply, out of what has been saved up.


@wired()
async def test_a_session_in_use_keeps_its_address_proved(wire):
    (link,) = wire.device()
    for _ in range(400):
        assert await ask(wire, link, 100, 25_000, reply_bytes=25_000) < 0.06
        await asyncio.sleep(20)
    assert wire.sent["sessions"] == 1


@wired()
async def test_replayed_openings_hold_few_sessions_and_displace_none_that_is_in_use(wire):
    (server,) = wire.servers
    for _ in range(30):
        await ask(wire, wire.device()[0])
    server.restart()
    recorded, (link,) = list(wire.recorded), wire.device()
    for _ in range(2):
        await ask(wire, link)
    sessions, closed = wire.sent["sessions"], server.closed
    with mock.patch("tenfold.net.listener.MAX_UNPROVED", 5):
        for data, _ in recorded:
            server.take(data, ("10.6.6.6", 1), lambda *packets: None)
        await ask(wire, link)
    assert (server.closed - closed, wire.sent["sessions"]) == (25, sessions)
