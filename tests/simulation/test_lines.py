"""The simulated lines themselves."""

import pytest

from tests.simulation.network import QUEUE_S, Line


def test_a_line_carries_no_more_than_its_rate():
    line = Line(8)
    done = [line.carry(end, 100_000, 0.0) for _ in range(10) for end in "abc"]
    assert max(done) == pytest.approx(3.15, rel=0.02)


def test_a_small_frame_waits_for_the_routers_queue_but_not_for_another_connections_bulk():
    line = Line(8)
    bulk = line.carry("bulk", 5_000_000, 0.0)
    assert QUEUE_S < line.carry("other", 100, 0.0) < 1.1 * QUEUE_S
    assert line.carry("bulk", 100, 0.0) > bulk
