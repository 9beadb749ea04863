"""What directories need of a connection to the grid. `client/api/grid.py` provides it."""

from typing import Protocol

from tenfold.client.api.file import File
from tenfold.client.directory.chores import Chores
from tenfold.format.caps import Cap
from tenfold.peers.peers import Peers


class Session(Protocol):
    peers: Peers
    chores: Chores

    def file(self, cap: Cap) -> File: ...


def new_token(session: Session) -> int:
    return session.peers.host.random.randrange(1, 1 << 63)
