"""Learning the holders' time before a save that asks them nothing else first: rule 3 of `holding.py`."""

import asyncio

from tenfold.peers.peers import Peers
from tenfold.peers.survey import Survey
from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.features import PROTOCOL_6


async def learn_the_time(peers: Peers, index: bytes) -> None:
    """It costs a process one round trip, however many saves begin together. It does not wait for late holders."""
    days = peers.days

    def is_known() -> bool:
        return days.are_known(peers.groups.holders(index).servers)

    async def ask() -> None:
        (survey := Survey(peers, index)).look()
        await survey.signal.until(lambda: is_known() or not survey.expects_more(), LATE_S)

    if PROTOCOL_6 in peers.groups.roster.features and not is_known():
        if not days.asking or days.asking.done():
            days.asking = peers.groups.spawn(ask())
        await peers.groups.join(asyncio.shield(days.asking))
