"""The lists of what to leave out come first. A device that went by an old one would send what the others leave out."""

from collections.abc import Callable, Iterable, Mapping

from tenfold.frontends.sync.acting.workers import paths_of
from tenfold.frontends.sync.leaving_out.ignoring import is_list
from tenfold.frontends.sync.planning.planner import Do, Step
from tenfold.frontends.sync.trees import Remote, above, parent_of

_IRREVERSIBLE = Do.ADD_REMOTE, Do.REMOVE_LOCAL, Do.REMOVE_REMOTE
"""These wait for as long as a list cannot be had. The others wait only while it is coming."""
_BRINGING = Do.FETCH, Do.ADD_LOCAL, Do.MOVE_LOCAL, Do.SET_ASIDE, Do.CONFIRM


def needing_lists(steps: list[Step]) -> set[str]:
    """The directories about whose lists the grid must first be asked."""
    return {at for step in steps if step.do in _IRREVERSIBLE or step.do is Do.SEND for at in above(step.path)}


def hold_for_lists(
    steps: list[Step], remote: Mapping[str, Remote], busy: Iterable[str], is_coming: Callable[[Step], bool]
) -> list[Step]:
    """Those that may start. `busy` are the paths that the last scan may be wrong about."""

    def waits_for(step: Step, directories: set[str]) -> bool:
        own = {parent_of(path) for path in paths_of(step) if is_list(path)}
        return any(at in directories and at not in own for path in paths_of(step) for at in above(path))

    coming = {parent_of(path) for path in busy if is_list(path)}
    missing = {parent_of(path) for path, node in remote.items() if node.skip and is_list(path)}
    for step in steps:
        if step.do in _BRINGING or (step.do is Do.REMOVE_LOCAL and step.remote):
            for path in filter(is_list, paths_of(step)):
                (coming if is_coming(step) else missing).add(parent_of(path))
    if not (missing := missing | coming):
        return steps
    return [step for step in steps if not waits_for(step, missing if step.do in _IRREVERSIBLE else coming)]
