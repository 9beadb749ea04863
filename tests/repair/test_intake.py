"""Choosing the servers from which to rebuild some chunks."""

from unittest.mock import AsyncMock, Mock

from tenfold.format.refusal import Reason
from tenfold.net.host import Host
from tenfold.protocol.wire.messages import Refused
from tenfold.server.limits.budget import Budget
from tenfold.server.limits.overload import Overload
from tenfold.server.repair.supply import Intake


async def test_a_source_of_a_shorter_version_is_given_up_past_its_end_too():
    link = Mock(down=False, round_trip_s=0.1, backlog=0, silent_s=lambda: 0)
    link.send.side_effect = lambda request, on_reply: on_reply(Refused(Reason.NOT_HELD))
    peers = Mock(host=Host(), key=b"own", link=lambda key: link)
    wanted = Mock(peers=peers, sources=[], find_sources=AsyncMock())
    shorter = Mock(header=Mock(chunks=7), sources=[(b"other", 3)], let_down={b"other": None})
    intake = Intake(
        wanted, [(shorter, [])], 3, Budget(peers.host.now, Overload(peers.host, None), None).inward, lambda: 5
    )
    assert await intake.records(7, 1) is None
    assert link.send.call_count == 1
