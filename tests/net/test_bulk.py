"""Bulk fills a line, and keeps its queue short while small frames are about. On a modelled line, in virtual time."""

import heapq
import itertools

import pytest

from tenfold.net.bulk import BULK, BUSY_DELAY_S, QUIET_DELAY_S, BulkSender, Traffic


@pytest.mark.parametrize("bytes_s", [2.5e6, 12e6, 100e6])
@pytest.mark.parametrize("busy", [False, True])
def test_ten_connections_fill_an_uplink_and_keep_its_queue_near_the_chosen_delay(bytes_s, busy):
    now = free_at = 0.0
    acknowledgements, order, traffic, late = [], itertools.count(), Traffic(), []

    def connection(round_trip_s):
        def send(number, piece):
            nonlocal free_at
            if now > 5:
                late.append((max(0, free_at - now), len(piece)))
            free_at = max(free_at, now) + len(piece) / bytes_s
            heapq.heappush(acknowledgements, (free_at + round_trip_s, next(order), sender))

        sender = BulkSender(send, lambda: now, traffic, round_trip_s)
        for _ in range(2000):
            sender.add(BULK, frame)

    frame = bytes(377_000)
    traffic.small_at = 100 if busy else -100
    for n in range(10):
        connection(0.02 + 0.01 * n)
    while now < 10:
        now, _, sender = heapq.heappop(acknowledgements)
        sender.acknowledged()
    assert sum(length for _, length in late) > 0.9 * 5 * bytes_s
    assert sum(wait_s for wait_s, _ in late) / len(late) < 2 * (BUSY_DELAY_S if busy else QUIET_DELAY_S)


@pytest.mark.parametrize("round_trip_s", [0.02, 0.25])
def test_a_frame_beside_small_ones_takes_no_more_round_trips_than_tcps_slow_start(round_trip_s):
    now, flying, traffic = 0.0, [], Traffic()
    traffic.small_at = 100
    sender = BulkSender(lambda number, piece: flying.append(number), lambda: now, traffic, round_trip_s)
    sender.add(BULK, bytes(377_000))
    for _ in range(4):
        now += round_trip_s
        for _ in range(len(flying)):
            flying.pop(0)
            sender.acknowledged()
    assert sender.queued_bytes == 0
