"""The lists of what to leave out come first. A device that went by an old one would send what the others leave out."""

from collections.abc import Callable, Iterable, Mapping

from tenfold.frontends.sync.ignoring import is_list
from tenfold.frontends.sync.planner import Do, Step
from tenfold.frontends.sync.trees import Remote
from tenfold.frontends.sync.workers import paths_of

_IRREVERSIBLE = Do.ADD_REMOTE, Do.REMOVE_LOCAL, Do.REMOVE_REMOTE
"""These wait for as long as a list cannot be had. The others wait only while it is coming."""
_BRINGING = Do.FETCH, Do.ADD_LOCAL, Do.MOVE_LOCAL, Do.SET_ASIDE, Do.CONFIRM


def needs_lists(steps: list[Step]) -> bool:
    """Whether the grid must first be asked if its lists have changed."""
    return any(step.do in _IRREVERSIBLE or step.do is Do.SEND for step in steps)


def hold_for_lists(
    steps: list[Step], remote: Mapping[str, Remote], busy: Iterable[str], is_coming: Callable[[Step], bool]
) -> list[Step]:
    """Those that may start. `busy` are the paths that the last scan may be wrong about."""
    for_lists = [step for step in steps if any(map(is_list, paths_of(step)))]
    bringing = [step for step in for_lists if step.do in _BRINGING or (step.do is Do.REMOVE_LOCAL and step.remote)]
    if any(map(is_coming, bringing)) or any(map(is_list, busy)):
        return for_lists
    if bringing or any(node.skip for path, node in remote.items() if is_list(path)):
        return [step for step in steps if step.do not in _IRREVERSIBLE or step in for_lists]
    return steps
