from collections.abc import Callable
from typing import TypeVar

from tenfold.format.tree import Node
from tenfold.store.trees import Block, Fork, Mapped, Tree

T = TypeVar("T")

def build(
    fork: type[Fork],
    part: Callable[[Tree, bytes, int, int], Tree],
    base: Tree,
    top: int,
    chunks: int,
    tiles: dict[Node, Tree | bytes],
    /,
) -> Tree:
    """Hashes its way up from the tiles. Raises ValueError unless they cover the chunks."""

def fold(
    fork: type[Fork],
    done: dict[Tree, T],
    at_tip: Callable[[tuple[Block | Mapped, int, int]], T],
    at_fork: Callable[[Fork, T, T], T] | None,
    tree: Tree,
    top: int,
    /,
) -> T:
    """Gives each node a value, children first, unless it has one in `done`. A tip comes with its level and index."""

def locate(
    fork: type[Fork],
    mapped: type[Mapped],
    open: Callable[[Mapped, int, int], Tree],
    tree: Tree,
    top: int,
    first: int,
    stop: int,
    chunks: int,
    /,
) -> tuple[bytes, list[tuple[Block | None, int, int]], bytes]:
    """The tips that hold some chunks, each with where it starts and stops, between the hashes on either side of them.

    Nodes from `chunks` on are left out of those hashes.
    """
