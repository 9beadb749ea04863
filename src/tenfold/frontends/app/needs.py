"""What in a folder's status needs the member, in plain words and with what to do."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from tenfold.base import system
from tenfold.client.read.finder import DELETED
from tenfold.frontends.app import desktop
from tenfold.frontends.app.rendering import link, sentence
from tenfold.frontends.sync.disk.bin import DAYS
from tenfold.frontends.sync.grid.share import REMOVED
from tenfold.frontends.sync.leaving_out.exclusions import INNER, LAST_COPY, MAY_BE
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER, original_of
from tenfold.frontends.sync.memory.copies import MissingError
from tenfold.frontends.sync.reporting.health import State
from tenfold.frontends.sync.reporting.status import IN_DOUBT, MAYBE_MOVED, STRANDED, Hindrance, Status, is_running
from tenfold.frontends.sync.trees import HOLDS_CODE, HOLDS_KEYS, TOP

_MOST = 20
"""Of each kind, in one folder. Further ones show as these are settled."""
_LOOKS = 4
"""A need is notified once it has lasted for so many. A laptop that has just woken is offline for a moment."""
_FORGET_S = 600.0
"""A need that comes back sooner, as on a bad line, raises no second notification."""


class Need(NamedTuple):
    title: str
    advice: str
    cause: str = ""
    action: str = ""
    address: str = ""


def needs_of(top: Path, status: Status) -> Iterator[Need]:
    if whole := _of_whole(top, status):
        yield whole
    for copy in status.conflicts[:_MOST]:
        yield Need(
            f"There are two versions of “{original_of(copy)}”",
            "It was changed in two places at once. Both are kept until you choose.",
            action="Choose",
            address=link("conflict", folder=top, copy=copy),
        )
    if status.state not in (State.PAUSED, State.OFFLINE):
        for hindrance in Hindrance:
            if paths := [path for path, one in status.hindrances.items() if one is hindrance]:
                yield _of_hindrance(hindrance, paths, status.problems.get(min(paths), ""))
        others = (pair for pair in status.problems.items() if pair[0] != TOP and pair[0] not in status.hindrances)
        for path, cause in islice(others, _MOST):
            yield _of_problem(top, path, cause)
    doubted = Counter(path.partition("/")[0] for path, rule in status.kept_out.items() if rule.startswith(MAY_BE))
    for path, count in islice(((at, count) for at, count in doubted.items() if count > 1), _MOST):
        advice = "A private file has gone while Tenfold was stopped, and may be among them under another name."
        address = link("release", folder=top, path=path)
        yield Need(f"{count} new files in “{path}” are not being saved", advice, "", "Sync them", address)
    for path, rule in islice(status.kept_out.items(), _MOST):
        address = link("release", folder=top, path=path)
        if rule.startswith(STRANDED):
            advice = f"You have taken it off this computer, so nothing is saved of{rule.removeprefix(STRANDED)}."
            yield Need(f"“{path}” has files that may be only on this computer", advice, "", "Keep here", address)
        elif rule == LAST_COPY:
            advice = f"It is no longer shared with you. Sync it to save it as your own, or delete it in {top}."
            yield Need(f"“{path}” is only on this computer", advice, "", "Sync it", address)
        else:
            advice = "It is, or may be, something that a rule has kept private. It is not synced until you say so."
            yield Need(f"“{path}” is still left out", advice, "", "Sync it", address)
    for path in (path for path, rule in status.left_out.items() if rule == INNER and not is_running(top / path)):
        advice = "It was synced as a folder of its own, perhaps to a more private place. So it waits until you say so."
        yield Need(f"“{path}” is not being saved", advice, "", "Sync it", link("release", folder=top, path=path))
    for path, why in islice(((at, why) for at, why in status.waiting.items() if why.endswith(MAYBE_MOVED)), _MOST):
        advice = "If you have moved it there, later changes to it are not saved. To go on saving it, move it back."
        address = link("release", folder=top, path=path, deleted=True)
        yield Need(f"Have you deleted “{path}”?", advice, why.removesuffix(MAYBE_MOVED), "I have", address)


def news_of_bin(top: Path, status: Status) -> Need | None:
    """It is shown and notified, but all is saved in spite of it."""
    advice = (
        "They were deleted or replaced elsewhere, and Tenfold cannot give them back."
        f" So this computer keeps them for {DAYS} days. To keep one for good, move it out of the bin."
    )
    return Need(f"The bin of “{top.name}” has files that may be the last copies", advice) if status.bin.files else None


def _of_hindrance(hindrance: Hindrance, paths: list[str], cause: str) -> Need:
    """One for all of its paths. The `cause` is the first's."""
    waiting = (
        f"“{min(paths) or '.'}”" + (f" and {len(paths) - 1:,} more are" if paths[1:] else " is") + " not synced yet"
    )
    if hindrance is Hindrance.OUTAGE:
        advice = "There is nothing for you to do. You can go on working, and Tenfold goes on when they are back."
        return Need("Some of the servers are down", advice, waiting)
    if hindrance is Hindrance.HISTORY_FULL:
        advice = (
            "If so much was not meant to change, stop the program that does it, and choose Go back in time under Files."
            " Otherwise ask your cooperative for more room, or wait: earlier versions make way within eight days."
        )
        return Need("There is no room for more earlier versions", advice, waiting)
    if hindrance is Hindrance.READ_ONLY:
        advice = "Move your changes to a folder of your own, or ask for a code that lets you make changes."
        return Need("Changes are refused in a folder that you may only read", advice, waiting)
    advice = (
        "Delete what you no longer need and then empty the trash, or ask your cooperative for more room."
        " A file that a colleague made counts as theirs, so then they must."
    )
    title, cause = "There is no room for some of your changes", cause.partition(". ")[0]  # The rest names commands.
    return Need(title, advice, f"{waiting}: {cause}", "Look through the trash", link("trash"))


def _of_problem(top: Path, path: str, cause: str) -> Need:
    release = link("release", folder=top, path=path)
    keeping = f"Your copy is only on this computer now. To save it as your own, give it another name in {top}."
    if cause.startswith(IN_DOUBT):
        advice = "No change in it is sent until you say so. If it is another folder, give it another name."
        return Need(f"Is “{path}” the folder that was shared under that name?", advice, "", "It is", release)
    if cause == DELETED:
        advice = f"{keeping} Or ask for a new code, and add it under this name."
        return Need(f"“{path}” is deleted, or no longer shared with you", advice, "", "Add a code", link("sharing"))
    if cause == REMOVED:
        return Need(
            f"“{path}” has been deleted by its owner", f"{keeping} Or ask them to put it back, and share it again."
        )
    if cause in (HOLDS_CODE, HOLDS_KEYS):
        advice = "Whoever gets that can read and change all your files. So it is not sent. Move it out of this folder."
        secret = "a recovery code" if cause == HOLDS_CODE else "a computer's keys"
        return Need(f"“{path}” has {secret} in it", advice, "", "Sync it all the same", release)
    return Need(f"“{path}” is not synced", "Once this is mended, Tenfold tries again by itself.", cause)


def _of_whole(top: Path, status: Status) -> Need | None:
    if status.state is State.OFFLINE:
        advice = "Check your network. You can go on working: your changes are sent as soon as it is back."
        return Need("The servers cannot be reached", advice)
    if status.cause == REMOVED:
        advice = "Your copy is only on this computer now. Ask them to put it back, or move it to a folder of your own."
        return Need(f"“{top.name}” has been deleted by its owner", advice)
    if status.cause.startswith(str(top / OWN_FOLDER)) and " is damaged. " in status.cause:
        advice = "Nothing is synced until Tenfold has compared all its files afresh. Nothing is lost by that."
        address = link("mend", folder=top)
        return Need(f"Tenfold's notes on “{top.name}” are damaged", advice, "", "Compare afresh", address)
    causes = (status.problems.get(path, "") for path in status.hindrances)
    if status.state is State.REFUSED and not any(cause.startswith(status.cause) for cause in causes):
        return Need(f"Changes in “{top.name}” are refused", "Ask your cooperative, or whoever shared it.", status.cause)
    if status.cause == str(MissingError(top)):
        advice = f"Nothing has been deleted from Tenfold. Plug its disk in, or move it back to {top}."
        return Need(f"“{top.name}” is missing", advice, "", "Fetch all of it again", link("refill", folder=top))
    if status.state is State.BEHIND and TOP in status.problems:
        advice = "Your files stay as they are. Once this is mended, Tenfold goes on by itself."
        return Need(f"“{top.name}” is not being synced", advice, status.problems[TOP])
    return None


class Notifier:
    def __init__(self) -> None:
        self._seen_at: dict[tuple[str, str], float] = {}
        self._looks: dict[tuple[str, str], int] = {}

    def tell(self, needs: Iterable[Need]) -> None:
        """Raises one notification for all that are new."""
        now, current = system.now(), {(need.title, need.address): need for need in needs}
        self._looks = {key: self._looks.get(key, 0) + 1 for key in current}
        current = {key: need for key, need in current.items() if self._looks[key] >= _LOOKS}
        self._seen_at = {key: at for key, at in self._seen_at.items() if at > now - _FORGET_S}
        if new := [need for key, need in current.items() if key not in self._seen_at]:
            more = f", and {len(new) - 1} more" * (len(new) > 1)
            desktop.notify(new[0].title + more, f"{sentence(new[0].cause)} {new[0].advice}".strip())
        self._seen_at |= dict.fromkeys(current, now)
