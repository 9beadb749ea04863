from collections.abc import Callable
from typing import Any, TypeVar

from tenfold.format.tree import Node
from tenfold.store.trees import Block, Fork, Map, Mapped, Tree

T = TypeVar("T")

def build(
    fork: type[Fork],
    mapped: type[Mapped],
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

def flatten(
    fork: type[Fork],
    mapped: type[Mapped],
    at_block: Callable[[Block, int], tuple[Any, ...]],
    numbers: dict[Tree, int],
    nodes: list[Any],
    maps: dict[Map, int],
    tree: Tree,
    top: int,
    /,
) -> int:
    """Adds the nodes that have no number yet, children first, and numbers their maps. Returns the tree's number."""

def unflatten(
    fork: type[Fork], mapped: type[Mapped], block: type[Block], nodes: list[Any], maps: list[Map], /
) -> list[Tree]:
    """Each node's tree, after the hole that has number 0."""

def survey(
    fork: type[Fork], mapped: type[Mapped], seen: set[Tree], maps: dict[Map, int], chunks: int, tree: Tree, top: int, /
) -> int:
    """Counts the tips that are not yet `seen`. Adds to `maps` how many of the first `chunks` each stands for."""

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

def beside(leaves: bytes, start: int, end: int, first: int, stop: int, chunks: int, /) -> tuple[bytes, bytes, bytes]:
    """The same inside a tip, from its leaves, of which a hole has none: its hash, and those on either side."""
