"""What to do next, as a pure function of the three trees. Every rule of a synced folder is here, but for `times.py`.

A side has *changed* a path if its node differs from the one that it had when the sides last agreed.

| The folder | The grid | Step |
|---|---|---|
| changed the file | did not | Send it, on condition that the grid still has that version |
| either | changed the file | Fetch it. If the contents differ and both changed, the folder's gets a conflict name |
| removed it | did not change it | Remove it from the grid, on the same condition |
| removed it | changed it | Fetch it: an edit beats a deletion |
| removed it | has another file there | Compare that with what was removed, and go by one of the two rules above |
| moved it | still has that very thing in the old place | Move it on the grid |
| moved it | moved it elsewhere | The grid's name holds, and the folder's copy gets a conflict name |
| has one kind of thing | has another | Remove the unchanged one, or else give the folder's a conflict name |

The rules for removing and moving also hold with the sides swapped. A directory counts as changed if anything under it
is. It leaves the grid whole if all that it holds is to go, and otherwise, as in the folder, only once it is empty.
A record that was copied, restored or left behind proves no deletion: what the grid then lacks counts as changed here.

A file whose old name is in use again has been saved, as editors do it. A directory has been moved or removed all the
same, and *vacates* that name first. Otherwise the new one would take over its cap, and be shown to all who hold that.
Only its identity says whether a directory is new, so the outcome is the same as if a pass had come in between.

Where identities do not last, or the record has none, a directory may be either. If the grid's is shared, the folder's
is then *in doubt*, and changes nothing there until the member vouches for it. While that question is open, nothing is
fetched into it, and if it leaves the folder the grid's stays. It is not in doubt if it holds just what was synced, or
has its old inode and a file that has not been touched since.
The same doubt arises if a shared directory has taken the name on the grid, unless `unshare` made it from the old one.
One that is new on both sides is in no doubt if it has only the readers of the directory above.

A *link* leads to a directory that lives elsewhere, and is synced like one. But if the folder has removed it, only the
link goes, and what is moved into or out of it is copied and only then removed, so that no key changes hands.
If a link has left the grid and its share has ended, the folder's copy may be the last, and is kept out.
What the member moves out of a link that has *ended* is sent as their own, as is that link's directory under a new name.

A directory that the member has *skipped* is left out, unless it is in the record. Then it first sends its changes, but
for deletions, and after that its files are *evicted* from the folder.

A change to the grid is noted as an *attempt* before it begins. If the grid shows an attempt's effect, the agreement
that it would have recorded is recorded first. Otherwise it would pass for a colleague's change, and undo what the
member has done since. A fetch notes both files that the folder may be left with, so that neither passes for the
member's edit. Attempts end when their path is next recorded or forgotten.

A plan holds only the steps that can start now, in any order. The caller carries some out, looks again, and asks for a
new plan. So no list of work is kept, and being killed is no special case. The trees may be out of date, since each step
checks that what it destroys is what the plan saw.
"""

import enum
import itertools
import operator
import re
import zlib
from collections.abc import Callable, Collection, Container, Iterator, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.trees import (
    DELETED,
    LEFT_OUT,
    LINKED,
    LITTER,
    MOUNTED,
    TOP,
    UNKNOWN,
    Attempt,
    Local,
    Remote,
    Synced,
    Tree,
    above,
    child_of,
    footing_of,
    is_unknown,
    is_within,
    name_of,
    parent_of,
    with_all_above,
)

Attempts = Mapping[str, Sequence[Attempt]]
_SPARE_NAME_START = 50
"""So many characters of any name leave room for an ending."""
_REPLACED = re.compile(r" \(replaced [0-9a-f]{4,}\)(/|$)")


class Do(enum.Enum):
    """Each value is what a member is told of a step that waits."""

    RECORD = "record"
    FORGET = "forget"
    REFILL = "fetch everything again, because the folder was emptied"
    MERGE = "compare it afresh, because it was revived, unmounted or skipped"
    SEND = "send the change"
    CONFIRM = "check whether the last change arrived"
    FETCH = "fetch"
    ADD_REMOTE = "add to the grid"
    ADD_LOCAL = "add to the folder"
    REMOVE_REMOTE = "remove from the grid"
    REMOVE_LOCAL = "remove from the folder"
    MOVE_REMOTE = "move on the grid"
    MOVE_LOCAL = "move in the folder"
    MOVE_RECORD = "note that both sides have moved it"
    MOVE_ASIDE = "give it a conflict name, because both sides have renamed it"
    MODE_REMOTE = "set the mode on the grid"
    MODE_LOCAL = "set the mode in the folder"
    TIME_REMOTE = "set the time on the grid"
    TIME_LOCAL = "set the time in the folder"
    SET_ASIDE = "give it a conflict name"
    LEAVE_LINK = "check whether its share has ended"
    EVICT = "take it off this device"
    ASK = "ask whether it is the directory that was shared"


TO_GRID = Do.SEND, Do.ADD_REMOTE, Do.REMOVE_REMOTE, Do.MOVE_REMOTE
_TO_FOLDER = Do.FETCH, Do.ADD_LOCAL, Do.MOVE_LOCAL
REMOVALS = Do.REMOVE_LOCAL, Do.REMOVE_REMOTE


class Step(NamedTuple):
    do: Do
    path: str
    local: Local | None = None
    remote: Remote | None = None
    synced: Synced | None = None
    to: str = ""
    """Where a move leads."""
    below: tuple[str, ...] = ()
    """What has left the folder with this directory."""
    is_replaced: bool = False
    """This directory has left the folder, and is moved only because another has its name."""
    contents: tuple[tuple[str, Local], ...] = ()
    directories: tuple[tuple[str, Remote], ...] = ()
    """What is added together with this new directory: to the grid, or to the folder. See `new_trees.py`."""


def plan(
    local: Mapping[str, Local],
    remote: Mapping[str, Remote],
    synced: Mapping[str, Synced],
    attempts: Attempts,
    arrivals: Container[str] = (),
    *,
    is_another: Callable[[str, str], bool] = operator.ne,
    is_same: Callable[[str, str], bool] = operator.eq,
    is_shared: Callable[[str], bool] = lambda _: False,
    is_heir: Callable[[str, str], bool] = lambda *_: False,
    links: Collection[str] = (),
    ended: Collection[str] = (),
    skipped: Collection[str] = (),
    unskipped: Collection[str] = (),
    deleted: Collection[str] = (),
    keeps_modes: bool = True,
    is_checkout: Callable[[bool], bool] = lambda _: False,
    paths: Collection[str] | None = None,
) -> list[Step]:
    """`arrivals` have only just been fetched, so they do not show that the folder has not been emptied.

    `is_another` says, of the identity that a local directory had and the one it has, whether it must be a new one.
    `is_same` says whether it must be the old one. `is_shared` says whether someone may have been given a cap of the
    grid's directory at a path, or of one of its files. `is_heir` says whether it may have the work on the one with an
    identity. The `unskipped` were skipped at some time since the last plan. The `deleted` are meant to go all the same.
    `is_checkout` says whether git has taken the missing files away, given whether the folder has new ones.
    `paths` has at least those at which the trees differ.
    """

    def is_new(was: str, now: str) -> bool:
        """What is skipped would follow an old directory to its spare name. So one that holds any is never replaced."""
        return was not in holding and is_another(was, now)

    holding = {synced[at].local.identity for top in skipped if top in remote for at in above(top) if at in synced}
    paths = {*local, *remote, *synced} if paths is None else paths
    planning = _Planning(Tree.of(local), Tree.of(remote), Tree.of(synced), attempts, paths, is_new, links, ended)
    if lost := planning.revived() + planning.unmounted() + planning.superseded() + planning.disowned():
        return [Step(Do.MERGE, path) for path in lost]
    if followed := planning.followed() or planning.copied_out():
        return followed
    if forgotten := planning.missing_from({*skipped, *unskipped}, {*deleted}):
        return [Step(Do.FORGET, path) for path in forgotten]
    if planning.is_emptied(arrivals, is_checkout):
        return [Step(Do.REFILL, TOP)]
    # Moves can wait for each other, as when each side has moved one directory into the other. Then they become copies.
    steps = planning.steps(hopeless=())
    steps = planning.steps(hopeless) if (hopeless := planning.hopeless(steps)) else steps
    if not keeps_modes:  # Windows calls a file executable by its name.
        steps = [step._replace(do=Do.RECORD) if step.do is Do.MODE_REMOTE else step for step in steps]
    steps = planning.sparing(doubted, steps) if (doubted := planning.in_doubt(is_shared, is_same, is_heir)) else steps
    for top in sorted(at for at in skipped if at in synced and not is_within(parent_of(at), skipped)):
        steps = planning.evicting(top, steps)
    return steps


class _Held(NamedTuple):
    """A move that cannot start yet."""

    source: str
    to: str
    lacks: str = ""
    """The first directory on its way that the other side does not have, if that is what it waits for."""


def has_changed(node: Local | Remote, was: Local | Remote | None) -> bool:
    """Editors give a local file a new identity at each save, so only its content counts."""
    if was is None or (node.kind, node.content) != (was.kind, was.content):
        return True
    return isinstance(node, Remote) and node.kind is Kind.FILE and (node.identity != was.identity or not node.content)


def lies_in_replaced(path: str) -> bool:
    """Whether it is, or is under, a directory that has given up its name to a new one."""
    return bool(_REPLACED.search(path))


def is_litter(path: str, node: Local | Remote | None) -> bool:
    return isinstance(node, Local) and node.skip == LEFT_OUT and node.kind is Kind.FILE and name_of(path) in LITTER


def is_revived(node: Remote, was: Remote) -> bool:
    """The copy that `unshare` makes has another identity, and keeps the mark."""
    return node.revival != was.revival and (node.identity == was.identity or bool(node.revival))


def is_recreated(local: Local | None, remote: Remote | None, was: Synced | None) -> bool:
    """Whether a file that the folder has removed has another identity on the grid, as after `unshare`.

    Only its content can tell whether that is an edit.
    """
    return bool(
        not local
        and remote
        and was
        and remote.kind is was.remote.kind is Kind.FILE
        and not _is_same(remote, was.remote)
    )


def after_comparing(was: Synced, content: bytes, remote: Remote) -> Synced:
    """What to record of a recreated file. If it is another, it counts as changed, and must not follow a move."""
    if content == was.local.content.removeprefix(DELETED):
        return Synced(was.local, remote)
    return Synced(replace(was.local, identity=""), replace(remote, content=UNKNOWN))


def _with_notice(step: Step) -> Step:
    """A deletion is recorded before it is followed.

    Otherwise, if the step were cut off and the deleted thing came back, the other side would seem to have deleted it.
    This way whatever comes back counts as changed, and stays.
    """
    assert step.synced
    local, remote = step.synced.local, step.synced.remote
    if step.do is Do.REMOVE_LOCAL:
        remote = remote if is_unknown(remote.content) else replace(remote, content=DELETED + remote.content)
    elif not is_unknown(local.content):
        local = replace(local, content=DELETED + local.content if local.kind is Kind.FILE else UNKNOWN, settled=False)
    return step if Synced(local, remote) == step.synced else Step(Do.RECORD, step.path, local, remote, step.synced)


def _is_same(node: Local | Remote | None, was: Local | Remote) -> bool:
    """A symlink on the grid has no identity, only its target."""
    return node is not None and (node.kind, node.identity or node.content) == (was.kind, was.identity or was.content)


class _Past(Mapping[str, Local | Remote]):
    """One side of the record."""

    def __init__(self, synced: Tree[Synced], *, is_local: bool) -> None:
        self._synced, self._is_local, self.under = synced, is_local, synced.under

    def __getitem__(self, path: str) -> Local | Remote:
        return self._synced[path].local if self._is_local else self._synced[path].remote

    def __contains__(self, path: object) -> bool:
        return path in self._synced

    def __iter__(self) -> Iterator[str]:
        return iter(self._synced)

    def __len__(self) -> int:
        return len(self._synced)


class _Side:
    """The folder or the grid, with the steps that bring its changes to the other."""

    def __init__(
        self, tree: Tree[Local] | Tree[Remote], synced: Tree[Synced], paths: Collection[str], *, is_local: bool
    ) -> None:
        self.tree: Mapping[str, Local | Remote] = tree
        self._children = tree.children
        self.was = _Past(synced, is_local=is_local)
        self.add_there = Do.ADD_REMOTE if is_local else Do.ADD_LOCAL
        self.move_there = Do.MOVE_REMOTE if is_local else Do.MOVE_LOCAL
        self.remove_here = Do.REMOVE_LOCAL if is_local else Do.REMOVE_REMOTE
        self.unlike = sorted(
            path for path in paths if path in tree and (path not in synced or tree[path] != self.was[path])
        )
        self.gone = {path for path in paths if path in synced and path not in tree}
        changed = [path for path in self.unlike if not tree[path].skip and has_changed(tree[path], self.was.get(path))]
        self.kept = with_all_above(changed)
        """What must outlast a deletion on the other side."""

    def is_empty(self, path: str) -> bool:
        return path != TOP and all(is_litter(at, self.tree[at]) for at in self._children(path))

    @cached_property
    def identities(self) -> set[str]:
        return {self.tree[path].identity for path in self.unlike}

    def still_has(self, path: str) -> bool:
        """Whether the path has what was synced there, edited or not. Anything else must not be moved in its place.

        A local file gets a new identity as it is saved, and on some disks a directory does as names are added to it.
        That is an edit, unless the old one has been kept under another name, or the directory has none of its files.
        """
        node, was = self.tree.get(path), self.was[path]
        if _is_same(node, was) or not (node and isinstance(was, Local) and node.kind is was.kind):
            return _is_same(node, was)
        others = (self.tree[at] for at in self.unlike) if was.identity in self.identities else ()
        if any(one.identity == was.identity and not one.skip for one in others):
            return False
        files = (at for at in self.was.under(path) if self.was[at].kind is not Kind.DIRECTORY)
        return was.kind is not Kind.DIRECTORY or any(_is_same(self.tree.get(at), self.was[at]) for at in files)

    def is_directory(self, path: str) -> bool:
        return path in self.tree and self.tree[path].kind is Kind.DIRECTORY

    def moves(self) -> Iterator[tuple[str, str]]:
        """A name that is used again has been saved to, as editors do it, so only one that is gone can have moved."""
        sources = {(self.was[path].kind, self.was[path].identity): path for path in sorted(self.gone)}
        for path in sorted(self.unlike):
            node = self.tree[path]
            new = node.identity and path not in self.was
            if new and (source := sources.pop((node.kind, node.identity), None)):
                yield source, path

    @cached_property
    def _reused(self) -> dict[str, str]:
        """By the identities with which they were synced, the paths of directories that now show another."""
        changed = ((path, self.was.get(path)) for path in self.unlike)
        return {
            was.identity: path
            for path, was in changed
            if was and was.kind is Kind.DIRECTORY and self.tree[path].identity != was.identity != ""
        }

    def vacated(self) -> dict[str, str]:
        """Where the directories are whose old names something else has taken."""
        found = ((path, self.tree[path]) for path in self.unlike if self._reused)
        moved = {self._reused.get(node.identity, ""): path for path, node in found if node.kind is Kind.DIRECTORY}
        return {source: to for source, to in moved.items() if source and not self._is_renumbered(source, to)}

    def replaced(self, is_another: Callable[[str, str], bool]) -> set[str]:
        """The directories whose names others have taken, whether those were synced or are new."""
        if not (paths := {path for path in self._reused.values() if self.is_directory(path)}):
            return set()
        moved = ((path, self.was.get(path)) for path in (*self.unlike, *self.gone))
        places = {was.identity: path for path, was in moved if was and was.kind is Kind.DIRECTORY}
        moved_onto = {
            at for at in paths if (old := places.get(self.tree[at].identity)) and not self._is_renumbered(old, at)
        }
        return moved_onto | {at for at in paths if is_another(self.was[at].identity, self.tree[at].identity)}

    def _is_renumbered(self, source: str, to: str) -> bool:
        """Whether the files have stayed, with new identities. After a mount of FAT, two directories may swap theirs."""
        stayed = went = 0
        for path in self.was.under(source):
            if isinstance(was := self.was[path], Local) and was.kind is Kind.FILE:
                old, new = self.tree.get(path), self.tree.get(to + path[len(source) :])
                stayed += bool(old and old.content == was.content and old.identity != was.identity)
                went += bool(new and (new.content == was.content or new.identity == was.identity))
        return stayed > went


class _Planning:
    def __init__(
        self,
        local: Tree[Local],
        remote: Tree[Remote],
        synced: Tree[Synced],
        attempts: Attempts,
        paths: Collection[str],
        is_another: Callable[[str, str], bool],
        links: Collection[str],
        ended: Collection[str],
    ) -> None:
        self._is_another, self._links, self._ended = is_another, links, ended
        self._local, self._remote, self._synced, self._attempts = local, remote, synced, attempts
        self._here = _Side(local, synced, paths, is_local=True)
        self._there = _Side(remote, synced, paths, is_local=False)
        lost = (at for at in paths if at in local and at in synced and synced[at].remote.is_unproven)
        self._here.kept |= with_all_above(at for at in lost if at not in remote or remote[at].kind != local[at].kind)
        self._sides = (self._here, self._there), (self._there, self._here)
        skips = [(path, side.tree[path].skip) for side, _ in self._sides for path in side.unlike]
        self._skipped = {path for path, skip in skips if skip}
        self._held_moves: list[_Held] = []
        self._left_out = {path for path, skip in skips if skip == LEFT_OUT}
        self._paths = sorted({path for side, _ in self._sides for path in (*side.unlike, *side.gone, *attempts)})

    def revived(self) -> list[str]:
        """What these lack on the grid was lost with its disks. Nobody has deleted it, and it may be only here."""
        pairs = ((path, self._remote[path], self._synced.get(path)) for path in self._there.unlike)
        return [path for path, node, was in pairs if was and not node.skip and is_revived(node, was.remote)]

    def unmounted(self) -> list[str]:
        """Mounts that have gone with their mount points. Nobody has deleted their files."""
        here = self._here
        mounts = {path for path in here.gone if here.was[path].identity.endswith(MOUNTED)}
        moved = {source for source, _ in here.moves()} if mounts else set()
        return sorted(path for path in mounts - moved if not is_within(path, self._skipped))

    def superseded(self) -> list[str]:
        """Links whose directories have come by another name. Their records would hold up the fetch there."""
        return [path for path in self._there.unlike if path in self._synced and self._remote[path].skip == LINKED]

    def disowned(self) -> list[str]:
        """Directories that have left the folder while in doubt. That says nothing about the grid's, or their files."""
        here = self._here
        gone = (path for path in here.gone if here.was[path].kind is Kind.DIRECTORY and not here.was[path].identity)
        return sorted(path for path in gone if path and not is_within(path, self._skipped))

    def followed(self) -> list[Step]:
        """Records the moves that this device has made in the folder just before it was cut off."""
        begun = ((at, one.followed) for at in self._here.gone & self._attempts.keys() for one in self._attempts[at])
        tried = {move for move in begun if move[1]}
        return [self._step(Do.MOVE_RECORD, *move) for move in self._here.moves() if move in tried] if tried else []

    def copied_out(self) -> list[Step]:
        """Records this device's moves out of shares that were cut off. The copies' contents are then compared."""
        begun = ((at, one.to) for at, attempts in self._attempts.items() for one in attempts if one.is_copied)
        return [
            self._step(Do.MOVE_RECORD, source, to)
            for source, to in begun
            if source in self._synced and to in self._remote and to not in self._synced
            if not (_is_same(self._remote.get(source), self._synced[source].remote) or is_within(source, self._skipped))
        ]

    def is_emptied(self, arrivals: Container[str], is_checkout: Callable[[bool], bool]) -> bool:
        """Whether every synced file is gone from the folder. Hidden ones do not count, since `rm -r *` leaves them.

        Nor do those that the scan could not see, or that were moved to where it cannot.
        """

        def shown(tree: Mapping[str, Local | Remote]) -> Iterator[str]:
            files = (path for path, node in tree.items() if node.kind is not Kind.DIRECTORY and not node.skip)
            return (path for path in files if not path.startswith("."))

        here = self._here
        if not here.gone:
            return False
        unseen, moved = {path for path in here.unlike if here.tree[path].skip}, set[str]()
        for source, to in here.moves():
            (unseen if here.tree[to].skip else moved).add(source)
        replacing = (path for path in self._attempts if path not in here.was and path in here.tree)
        if any(path not in arrivals and any(one.agreed for one in self._attempts[path]) for path in replacing):
            return False
        had, has_any = 0, any(shown(here.tree))
        for path in shown(here.was):
            if is_within(path, moved):
                return False
            if (
                is_within(path, unseen)
                or path in arrivals
                or (has_any and path in here.gone and lies_in_replaced(path))
            ):
                continue
            if path in here.tree:
                return False
            had += 1
        if is_checkout(any(path not in here.was and path not in arrivals for path in shown(here.tree))):
            return False
        return had > 1 or (had == 1 and not has_any and not any(is_within(at, unseen) for at in here.was))

    def missing_from(self, skipped: Collection[str], deleted: set[str]) -> list[str]:
        """What has left a skipped directory, other than by a move of that, stays on the grid."""
        missing = [path for path in self._here.gone if is_within(path, skipped)] if skipped else []
        meant = deleted | {source for source, _ in self._here.moves()} if missing else set()
        return sorted(path for path in missing if not is_within(path, meant))

    def evicting(self, top: str, steps: list[Step]) -> list[Step]:
        def is_inside(step: Step) -> bool:
            return is_within(step.path, [top]) or is_within(step.to, [top])

        steps = [one for one in steps if one.local or one.do not in (Do.FETCH, Do.ADD_LOCAL) or not is_inside(one)]
        troubled = self._skipped - self._left_out
        if is_within(top, troubled) or any(is_inside(step) or (step.to and step.path in above(top)) for step in steps):
            return steps
        paths = [at for at in (top, *self._local.under(top)) if at in self._local and not is_within(at, self._left_out)]
        agreed = (at for at in paths if at not in self._here.kept and not is_within(at, troubled))
        evictions = [self._step(Do.EVICT, at) for at in agreed if at in self._remote and self._here.is_empty(at)]
        is_done = not evictions and all(self._here.is_directory(at) and at not in troubled for at in paths)
        return steps + evictions + [Step(Do.MERGE, top)] * is_done

    def in_doubt(
        self, is_shared: Callable[[str], bool], is_same: Callable[[str, str], bool], is_heir: Callable[[str, str], bool]
    ) -> set[str]:
        here, there, doubted = self._here, self._there, set()
        others = (at for at in there.unlike if at in there.was and not _is_same(there.tree[at], there.was[at]))
        taken = {at for at in others if not is_heir(at, there.was[at].identity)}
        for path in (at for at in {*here.unlike, *taken} if at and here.is_directory(at) and is_shared(at)):
            was = here.was[path].identity if path in here.was and path not in taken else ""
            now = here.tree[path].identity
            if was == now or is_same(was, now) or (path not in here.was and is_heir(path, "")):
                continue
            files = [at for at in here.was.under(path) if here.was[at].kind is Kind.FILE]
            is_as_synced = files and path not in here.kept and not any(path in above(at) for at in here.gone)
            witnesses = (at for at in files if parent_of(at) == path and self._is_untouched(at))
            if not (is_as_synced or (footing_of(was) == footing_of(now) and any(witnesses))):
                doubted.add(path)
        return doubted

    def _is_untouched(self, path: str) -> bool:
        """A move changes a file's stamp, if the disk keeps a time for that."""
        return path in self._local and self._local[path].stamp == self._synced[path].local.stamp != ""

    def sparing(self, doubted: set[str], steps: list[Step]) -> list[Step]:
        """Such a directory is recorded with no identity, so the doubt lasts. One question stands for all that waits.

        So is a new one under it. Otherwise the grid's would follow if the member answers by renaming.
        """

        def is_unsure(path: str) -> bool:
            was = self._here.was[path].identity if path in self._synced else ""
            is_new = self._here.is_directory(path) and self._local[path].identity != was
            return path in doubted or (is_new and is_within(path, doubted))

        left, asked = [], set()
        for step in steps:
            if step.do is Do.RECORD and is_unsure(step.path) and step.local is (node := self._local[step.path]):
                unknown = replace(node, identity="")
                if step.path in self._attempts or step.synced != Synced(unknown, self._remote[step.path]):
                    left.append(step._replace(local=unknown))
            elif step.do in TO_GRID and (reached := doubted & {*above(step.path), *above(step.to)}):
                asked |= reached
            else:
                left.append(step)
        left = [step for step in left if step.do not in _TO_FOLDER or not asked & {*above(step.path), *above(step.to)}]
        return left + [self._step(Do.ASK, path) for path in sorted(asked)]

    def hopeless(self, steps: list[Step]) -> set[str]:
        """The sources of the moves that wait for a directory which none of these steps will lead to."""
        left, live = self._held_moves, {path for step in steps for path in (step.path, step.to) if path}
        while left:
            holding = {directory for path in live for directory in above(path)}
            near = [[move.lacks] if move.lacks else [move.source, move.to] for move in left]
            has_hope = [any(at in holding or is_within(at, live) for at in paths) for paths in near]
            if not any(has_hope):
                break
            live |= {end for move, hope in zip(left, has_hope, strict=True) if hope for end in (move.source, move.to)}
            left = [move for move, hope in zip(left, has_hope, strict=True) if not hope]
        return {move.source for move in left if move.lacks}

    def steps(self, hopeless: Container[str]) -> list[Step]:
        held, self._held_moves = set(self._skipped), []
        steps = self._moves(held, hopeless)
        leaving = {step.path for step in steps} | {move.source for move in self._held_moves if move.lacks}
        steps += self._unlinking(held, leaving | {move.source for move in self._held_moves if move.source in held})
        steps += self._leaving_links(held)
        steps += (confirming := self._confirmations(held))
        # Whether their directories are still wanted depends on the outcome.
        unsure = [step.path for step in confirming] + [path for path in self._attempts if is_within(path, leaving)]
        waiting = {directory for path in unsure for directory in above(path)}
        emptying = {directory for path in leaving for directory in above(path)}
        for path in self._paths:
            if not is_within(path, held):
                do = None if path in waiting else self._decide(path)
                do = None if do is Do.SET_ASIDE and path in emptying else do
            else:
                # Or taking a pattern out again would delete what was removed here while it was left out.
                known = path in self._synced or path in self._attempts
                do = Do.FORGET if known and is_within(path, self._left_out) else None
            if do:
                steps.append(self._step(do, path))
            if do is Do.SET_ASIDE:
                held.add(path)
        return self._with_whole_trees(steps, held | waiting)

    def _unlinking(self, held: set[str], moving: set[str]) -> list[Step]:
        """Adds to `held` all that has left the folder with a link. That goes first, even if it leads nowhere now."""
        steps = []
        gone = {path for path in self._links if path in self._synced and not self._here.is_directory(path)}
        ended = (at for at in self._ended if at in self._synced and self._synced[at].local.kind is Kind.FILE)
        gone.update(at for at in ended if at not in self._local or self._local[at].kind is not Kind.FILE)
        for path in sorted(gone):
            is_unseen = is_within(parent_of(path), self._skipped) or (path in self._local and self._local[path].skip)
            is_known = _is_same(self._remote[path], self._synced[path].remote)
            if not (is_unseen or is_within(path, moving) or is_within(parent_of(path), gone)):
                # It may have been renamed to a name that something else has yet to give up.
                if path in self._skipped or self._synced[path].local.identity not in self._here.identities - {""}:
                    steps.append(self._step(Do.REMOVE_REMOTE if is_known else Do.MERGE, path))
                held.update([path], self._here.gone.intersection(above(path)))
        return steps

    def _leaving_links(self, held: set[str]) -> list[Step]:
        """Adds to `held` the links that have left the grid, until it is known whether their files are to go."""
        there, steps = self._there, []
        for path in sorted({*there.gone, *there.unlike}):
            was = self._synced[path].remote if path in self._synced else None
            if was and was.is_link and was.identity not in there.identities:
                steps += [self._step(Do.LEAVE_LINK, path)] * (path in self._local and not is_within(path, held))
        held.update(step.path for step in steps)
        return steps

    def _saved_across_links(self) -> set[str]:
        """The files that were moved over a name beyond a link, and have yet to be sent as that file's content."""
        here = self._here
        sources = {here.was[at].identity: at for at in here.gone if self._links and here.was[at].kind is Kind.FILE}
        saved = (at for at in here.unlike if at in here.was and at in here.kept and here.tree[at].identity)
        moves = ((sources.get(here.tree[at].identity), at) for at in saved)
        return {source for source, to in moves if source and self._crosses_link(source, to)}

    def _crosses_link(self, source: str, to: str) -> bool:
        return any(at in self._links for at in {*above(source)} ^ {*above(to)})

    def _with_whole_trees(self, steps: list[Step], held: set[str]) -> list[Step]:
        """Puts one step in the place of all the removals from under a directory that is to go too."""
        missing = (step.path for step in steps if step.remote and step.path in self._here.gone)
        holders = {directory for path in missing for directory in above(path)} - self._there.kept
        gone = {at for at in holders if not self._here.is_directory(at) and not is_within(at, held)}
        gone -= {directory for path in held for directory in above(path)} if gone else set()
        trees: dict[str, list[str]] = {top: [] for top in sorted(gone) if not is_within(parent_of(top), gone)}
        if not trees:
            return steps
        for path in sorted(self._here.gone & self._remote.keys()):
            if top := next((at for at in above(path) if at in trees), None):
                trees[top].append(path)
        steps = [step for step in steps if not is_within(step.path, trees)]
        for top, below in trees.items():
            removals = [self._step(Do.REMOVE_REMOTE, path) for path in (top, *below)]
            first = [step for step in removals if step.do is Do.RECORD]
            first = first or (self._of_duplicates(removals) if lies_in_replaced(top) else [])
            steps += first or [removals[0]._replace(below=tuple(below))]
        return steps

    def _of_duplicates(self, removals: list[Step]) -> list[Step]:
        """Those of files whose contents the folder still has, as when a directory was put back from a backup.

        They go singly and first. The trash then gives them up for the new directory's upload, and not the whole tree.
        """
        held = {DELETED + node.content for node in self._local.values() if node.kind is Kind.FILE and not node.skip}
        return [step for step in removals if step.synced and step.synced.local.content in held]

    def _confirmations(self, held: set[str]) -> list[Step]:
        """Adds their paths to `held`, and the new names of what was sent, which will then be moves."""
        steps = [step for path in sorted(self._attempts) if not is_within(path, held) and (step := self._confirm(path))]
        sent = {one.sent.identity for step in steps for one in self._attempts[step.path] if one.sent} - {""}
        for path in sorted(self._here.gone - self._attempts.keys()):
            if is_recreated(None, self._remote.get(path), self._synced[path]) and not is_within(path, held):
                steps.append(self._step(Do.CONFIRM, path))
        held.update(step.path for step in steps)
        held.update(at for at in self._here.unlike if at not in self._synced and self._local[at].identity in sent)
        return steps

    def _confirm(self, path: str) -> Step | None:
        here, remote, was = self._local.get(path), self._remote.get(path), self._synced.get(path)
        for agreed in (attempt.agreed for attempt in self._attempts[path] if attempt.agreed):
            if here and _is_same(here, agreed.local) and not has_changed(here, agreed.local):
                return Step(Do.RECORD, path, agreed.local, agreed.remote, was)
        if was and not _is_same(remote, was.remote) and any(attempt.trashed for attempt in self._attempts[path]):
            return self._step(Do.CONFIRM, path)
        if not remote:
            return None
        for attempt in self._attempts[path]:
            if (sent := attempt.sent) and sent.kind is remote.kind and has_changed(remote, was.remote if was else None):
                if sent.kind is Kind.FILE:
                    return self._step(Do.CONFIRM, path)  # Only its content can tell.
                if sent.content == remote.content:
                    return Step(Do.RECORD, path, sent, remote, was)
            if (
                was
                and _is_same(remote, was.remote)
                and attempt.executable == remote.executable != was.remote.executable
            ):
                local = replace(was.local, executable=remote.executable, settled=False)
                return Step(Do.RECORD, path, local, replace(was.remote, executable=remote.executable), was)
        return None

    def _own_moves(self) -> Iterator[tuple[str, str]]:
        """The attempted moves that the grid shows, wherever the folder has the thing now."""
        for source in sorted(self._attempts.keys() & self._synced.keys()):
            for to in (attempt.to for attempt in self._attempts[source] if attempt.to):
                if to not in self._synced and _is_same(self._remote.get(to), self._synced[source].remote):
                    yield source, to

    def _vacating(self, moving: set[str]) -> list[Step]:
        """Adds to `moving` all that must wait for these steps.

        A directory that is gone, or cannot go straight to its new name, as in a swap, gets a spare one. From there the
        ordinary rules move or remove it. If the other side has moved or removed it too, only the record needs that.
        """
        steps, own = [], dict(self._own_moves())
        for side, other in self._sides:
            gone = side.replaced(self._is_another) if side is self._here else ()
            vacated = dict.fromkeys(gone, "") | side.vacated()
            for source, to in sorted(vacated.items()):
                is_gone = not to or to in self._left_out
                ends = {source} if is_gone else {source, to}
                if not any(is_within(at, self._skipped) or is_within(at, moving) for at in ends):
                    spare = self._spare_name(source, "replaced" if is_gone else "being renamed", moving)
                    is_free = to not in other.tree and to not in self._synced and not is_within(to, vacated)
                    if source in own or not other.still_has(source):
                        step = self._step(Do.MOVE_RECORD, source, own.get(source, spare))
                    elif is_gone:
                        below = tuple(at for at in sorted(side.gone) if source in above(at))
                        step = self._step(side.move_there, source, spare)._replace(below=below, is_replaced=True)
                    else:
                        is_ready = is_free and other.is_directory(parent_of(to)) and not self._crosses_link(source, to)
                        step = self._step(side.move_there, source, to if is_ready else spare)
                    steps.append(step)
                    ends.add(step.to)
                arrived = {side.tree[at].identity for at in side.unlike if is_within(at, [source])} - {""}
                moving |= ends | {at for at in side.gone if side.was[at].identity in arrived}
        return steps

    def _spare_name(self, path: str, why: str, taken: Container[str]) -> str:
        first = zlib.crc32(self._synced[path].local.identity.encode()) >> 16  # Another device picks another.
        start = child_of(parent_of(path), name_of(path)[:_SPARE_NAME_START])
        names = (f"{start} ({why} {number:04x})" for number in itertools.count(first))
        return next(
            at for at in names if not any(at in used for used in (self._local, self._remote, self._synced, taken))
        )

    def _moves(self, held: set[str], hopeless: Container[str]) -> list[Step]:
        """Adds both ends of each move to `held`, whether it starts now or has to wait."""
        moving: set[str] = set()
        steps = self._vacating(moving)
        unmatched, copied = [], self._saved_across_links()
        found = [(source, to, side, other) for side, other in self._sides for source, to in side.moves()]
        own = [(source, to, self._here, self._there) for source, to in self._own_moves()]
        for source, to, side, other in own + sorted(found, key=lambda move: move[:2]):
            was, old, new = other.was[source], other.tree.get(source), other.tree.get(to)
            if to in self._left_out and not old:
                continue  # Neither side has it any more. Until then it is held, since it has not been deleted.
            if (
                side is self._here
                and is_within(source, self._ended)
                and not is_within(source, moving | held - self._skipped)
            ):
                continue
            # The grid has both names after a move that release 0.5.0 left unfinished, and then the move is repeated.
            to_do = not new and other.still_has(source)
            to_do = to_do or (other is self._there and _is_same(old, was) and _is_same(new, was))
            if any(is_within(path, self._skipped) or is_within(path, moving) for path in (source, to)):
                held |= {source, to}
                self._held_moves.append(_Held(source, to))
            elif to_do and side is self._here and self._crosses_link(source, to):
                copied.add(source)
            elif not (to_do or _is_same(new, was)):
                unmatched.append((source, to, side))
                self._held_moves.append(_Held(source, to))
            elif other.is_directory(parent_of(to)):
                steps.append(self._step(side.move_there if to_do else Do.MOVE_RECORD, source, to))
                moving |= {source, to}
            elif source not in hopeless:
                held |= {source, to}
                self._held_moves.append(_Held(source, to, [at for at in above(to) if not other.is_directory(at)][-1]))
        held |= moving | copied  # An original stays until its copy is recorded, since that may be refused.
        theirs = {source: to for source, to, side in unmatched if side is self._there}
        for source, to, side in unmatched:
            if side is self._here and source in theirs:
                # While another move or a skipped path is in the way, the two may yet turn out to be one name.
                if not any(is_within(path, held) for path in (source, to, theirs[source])):
                    steps.append(self._step(Do.MOVE_ASIDE, source, to))
                held |= {source}
        held.update([to for source, to, _ in unmatched if is_within(source, held)])
        return steps

    def _decide(self, path: str) -> Do | None:
        local, remote = self._local.get(path), self._remote.get(path)
        if not (local or remote):
            return Do.FORGET
        if local and remote and local.kind is remote.kind:
            if local.kind is Kind.FILE:
                return self._decide_file(local, remote, self._synced.get(path))
            if local.content == remote.content:
                return Do.RECORD
        for side, other in self._sides:
            if path in side.tree and path not in side.kept:
                if side.is_empty(path):
                    return side.remove_here
                if path not in other.tree or not any(path in above(skipped) for skipped in self._skipped):
                    return None  # What it holds goes first. What is skipped never does.
        if local and remote:
            return Do.SET_ASIDE
        side, other = self._sides[not local]
        if not other.is_directory(parent_of(path)):
            return None
        return Do.FETCH if remote and remote.kind is Kind.FILE else side.add_there

    @staticmethod
    def _decide_file(local: Local, remote: Remote, was: Synced | None) -> Do:
        if not was or has_changed(remote, was.remote):
            return Do.FETCH
        if has_changed(local, was.local):
            return Do.SEND
        if local.executable != remote.executable:
            if local.executable != was.local.executable:
                return Do.MODE_REMOTE
            if remote.executable != was.remote.executable:
                return Do.MODE_LOCAL
        return Do.RECORD

    def _step(self, do: Do, path: str, to: str = "") -> Step:
        step = Step(do, path, self._local.get(path), self._remote.get(path), self._synced.get(path), to)
        return _with_notice(step) if do in REMOVALS else step
