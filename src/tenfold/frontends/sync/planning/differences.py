"""The paths at which the three trees differ. All rules concern only those, so a pass looks at no others."""

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.planning.planner import has_changed
from tenfold.frontends.sync.trees import Local, Remote, Synced, Tree, parent_of


class Differences:
    def __init__(self, local: Tree[Local], remote: Tree[Remote], synced: Tree[Synced]) -> None:
        self._local, self._remote, self._synced = local, remote, synced
        self._paths: set[str] = set()
        self.touched: set[str] = set()
        """Every path that any tree has changed. Its user empties it."""

    def paths(self) -> set[str]:
        """Not during a scan, which changes its tree from another thread."""
        changed = self._local.take_changed() | self._remote.take_changed() | self._synced.take_changed()
        for path in changed:
            here, there, was = self._local.get(path), self._remote.get(path), self._synced.get(path)
            if (here, there) == ((was.local, was.remote) if was else (None, None)):
                self._paths.discard(path)
            else:
                self._paths.add(path)
        if changed:
            self._paths = set(self._paths)  # A set that was once large stays slow to go through.
            self.touched |= changed
        return self._paths

    def at_most(self) -> set[str]:
        """These and some more, at any time."""
        return self._paths.union(self._local.changed, self._remote.changed, self._synced.changed)

    def directories(self) -> set[str]:
        """Those whose entries a step may need. A new stamp needs none, nor does what only the folder leaves out."""
        found = set()
        for path in self.paths():
            here, there, was = self._local.get(path), self._remote.get(path), self._synced.get(path)
            if here and here.kind is Kind.FILE and was and there == was.remote and not here.skip:
                if not has_changed(here, was.local) and here.executable == was.local.executable:
                    continue
            elif here and here.skip and not (there or was):
                continue
            found.add(path if there and there.kind is Kind.DIRECTORY else parent_of(path))
        return found

    def on_grid(self) -> set[str]:
        """Where the record is not what the grid has."""
        pairs = ((path, self._synced.get(path)) for path in self.paths())
        return {path for path, was in pairs if self._remote.get(path) != (was and was.remote)}
