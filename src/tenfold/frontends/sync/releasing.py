"""The member's word that something which is kept out, or in doubt, is to be synced."""

import os
import time
from contextlib import closing
from pathlib import Path

from tenfold.base import system
from tenfold.client.directory.errors import ReplacedError
from tenfold.client.directory.names import fold
from tenfold.errors import BadInputError
from tenfold.frontends.sync.choices import changing_choices
from tenfold.frontends.sync.disk.content import stamp_of
from tenfold.frontends.sync.disk.scanning import LocalTree
from tenfold.frontends.sync.disk.system import identity_at, write_durably
from tenfold.frontends.sync.leaving_out.exclusions import MAY_BE, ask_to_release
from tenfold.frontends.sync.leaving_out.ignoring import HANDED_OVER, OWN_FOLDER, Rules, has_own_record, read_lists
from tenfold.frontends.sync.memory.record import RECORD_FILE, Record
from tenfold.frontends.sync.reporting.status import (
    IN_DOUBT,
    MAYBE_MOVED,
    STRANDED,
    Status,
    describe,
    is_running,
    read_status,
)
from tenfold.frontends.sync.trees import HOLDS_CODE, HOLDS_KEYS, TOP, above

RELEASE_S = 10.0
"""A running folder that is busy for longer takes a release up after the command has ended."""


def mark_at(place: Path) -> str:
    """Tells what is there from whatever takes its place, and a file from its later versions."""
    return _mark(place, identity_at(str(place)))


def _mark(place: Path, identity: str) -> str:
    return f"{identity}+{stamp_of(place.lstat()) if identity and not place.is_dir() else ''}"


def release(places: list[Path], pin: str = "") -> None:
    """All of them or none. It waits for a running folder, which keeps out what is made before it has ended a line.

    With a `pin` from `mark_at`, nothing else is released.
    """
    statuses: dict[Path, Status] = {}
    releases = [_releasable(place, statuses) for place in places]
    releases.sort(key=lambda one: not one[2])  # Directories first, as the folder does.
    identities = {place: identity_at(str(place)) for *_, place in releases}
    for place, identity in identities.items():
        if pin and _mark(place, identity) != pin:
            raise ReplacedError(place.name)
    for top, path, is_directory, _ in releases[:]:  # One answer will do for all that only may have been left out.
        doubted = (at for at, rule in statuses[top].kept_out.items() if rule.startswith(MAY_BE))
        if is_directory and path not in statuses[top].kept_out | statuses[top].problems:
            releases += [(top, at, False, top / at) for at in doubted if path in above(at)]
    requests = {}
    for top, path, is_directory, place in releases:
        if (problem := statuses[top].problems.get(path, "")).startswith(IN_DOUBT):
            with changing_choices(top) as choices:
                choices.vouched[path] = identities[place]
        elif problem in (HOLDS_CODE, HOLDS_KEYS):
            with changing_choices(top) as choices:
                choices.codes.append(path)
        elif statuses[top].kept_out.get(path, "").startswith(STRANDED):
            with changing_choices(top) as choices:
                choices.unskip([path])
        else:
            if is_directory and has_own_record(place):
                write_durably(place / OWN_FOLDER / HANDED_OVER, b"")
            requests[ask_to_release(top, path, is_directory=is_directory)] = top
    running = {top for top in set(requests.values()) if read_status(top).running}
    deadline = system.now() + RELEASE_S
    while any(top in running and request.exists() for request, top in requests.items()) and system.now() < deadline:
        time.sleep(0.05)


def _releasable(given: Path, statuses: dict[Path, Status]) -> tuple[Path, str, bool, Path]:
    """Its folder, its path there, whether it is a directory, and its place. It goes by the status, like the member."""
    place = Path(os.path.abspath(given))
    place = place.parent.resolve() / place.name
    if not (top := next((at for at in place.parents if has_own_record(at)), None)):
        raise BadInputError(f"{given} is not inside a synced folder")
    path, rules = fold(place.relative_to(top).as_posix()), rules_above(top, place)
    statuses[top] = status = statuses.get(top) or read_status(top)
    is_directory = place.is_dir() and not place.is_symlink()
    if path in (kept := status.kept_out):
        is_directory = path in (status.kept_directories or ())
    if not (os.path.lexists(place) or path in kept or status.waiting.get(path, "").endswith(MAYBE_MOVED)):
        raise BadInputError(f"{given} does not exist")
    for at in filter(None, (path, *above(path))):
        if rule := rules.rule_for(at, at != path or is_directory):
            raise BadInputError(f"{given} is still left out by {rule!r}")
        if at != path and at in kept:
            raise BadInputError(f"{given} is inside {at!r}, which is kept out; release that")
    if is_directory and has_own_record(place):
        _check_can_hand_over(place)
    return top, path, is_directory, place


def _check_can_hand_over(inner: Path) -> None:
    if is_running(inner):
        raise BadInputError(f"{inner} is being synced as a folder of its own; stop that first")
    with closing(Record(inner / OWN_FOLDER / RECORD_FILE)) as record:
        (tree := LocalTree(inner, record.synced)).scan([TOP])
    if kept := list(describe(tree, {}, record.synced, {}, {}).kept_out):
        raise BadInputError(f"{inner} has kept {kept[0]!r} out, which would now be sent; move that away first")


def rules_above(top: Path, place: Path) -> Rules:
    lists: dict[str, bytes | str] = {}
    for at in place.relative_to(top).parents:
        if (top / at).is_dir():
            lists |= read_lists(fold("/".join(at.parts)), str(top / at), os.listdir(top / at))
    return Rules(lists)
