"""What is added together with a new directory, in one step, so that a tree does not take a plan for each level.

The grid gets directories and small files (`client/directory/adding/planting.py`), and the folder directories. These are
only what later plans would simply have added: the record knows neither their paths nor their identities. Whatever is
left out here is found by those plans.
"""

from collections.abc import Container, Iterable, Iterator
from itertools import islice
from typing import TypeVar

from tenfold.base.database_files import database_of
from tenfold.client.directory.adding.copier import SMALL_BYTES
from tenfold.client.directory.adding.planting import FEWEST_NAMES, MOST_BYTES, MOST_NAMES
from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.planning.planner import Attempts, Do, Step
from tenfold.frontends.sync.trees import Local, Remote, Synced, Tree, with_all_above

_Node = TypeVar("_Node", Local, Remote)


def with_contents(
    steps: list[Step],
    local: Tree[Local],
    remote: Tree[Remote],
    synced: Tree[Synced],
    attempts: Attempts,
    differing: Iterable[str],
    held: Container[str],
) -> list[Step]:
    """`differing` has at least the paths at which the trees differ. The `held` paths, and all under them, stay out."""

    def is_plain(path: str, node: Local | Remote) -> bool:
        if node.skip or node.identity in known or path in recorded or path in held or database_of(path):
            return False
        if isinstance(node, Remote):
            return node.kind is Kind.DIRECTORY and not node.is_link
        return node.kind is Kind.DIRECTORY or (node.kind is Kind.FILE and node.size <= SMALL_BYTES)

    def under(top: str, tree: Tree[_Node]) -> Iterator[tuple[str, _Node]]:
        """Depth first, so that a cut leaves few directories unfinished."""
        waiting = [top]
        while waiting:
            if (path := waiting.pop()) != top:
                yield path, tree[path]
            inside = (one for one in tree.children(path) if is_plain(one, tree[one]))
            waiting += sorted(inside, key=lambda one: tree[one].kind is Kind.FILE)

    def filled(step: Step) -> Step:
        if step.do is Do.ADD_LOCAL:
            return step._replace(directories=tuple(islice(under(step.path, remote), MOST_NAMES)))
        contents, size = list[tuple[str, Local]](), 0
        for path, node in islice(under(step.path, local), MOST_NAMES):
            if (size := size + node.size) > MOST_BYTES:
                break
            contents.append((path, node))
        return step._replace(contents=tuple(contents)) if len(contents) >= FEWEST_NAMES else step

    if not (new := {step.path for step in steps if _adds_directory(step)}):
        return steps
    were = {path: synced[path] for path in differing if path in synced}
    known = {side.identity for was in were.values() for side in (was.local, was.remote)}
    known |= {one.sent.identity for begun in attempts.values() for one in begun if one.sent}
    recorded = with_all_above([*were, *attempts])
    return [filled(step) if step.path in new and step.path not in recorded else step for step in steps]


def _adds_directory(step: Step) -> bool:
    node = step.local or step.remote
    return bool(step.do in (Do.ADD_REMOTE, Do.ADD_LOCAL) and node and node.kind is Kind.DIRECTORY)
