"""Which paths are left out, on both sides."""

import functools
from pathlib import Path

from pathspec import GitIgnoreSpec

from tenfold.client.directory.names import fold
from tenfold.config.text import read_text
from tenfold.errors import BadInputError
from tenfold.frontends.sync.trees import name_of

OWN_FOLDER = ".tenfold-sync"
IGNORE_FILE = ".tenfoldignore"

DEFAULTS = r"""
*~
*.tmp
.*.sw[a-p]
.*.swx
4913
.#*
\#*#
.~*
~$*
.*.kate-swp
.goutputstream-*
*___jb_tmp___
*___jb_old___
*.crdownload
.ipynb_checkpoints/
**/.git/**/*.lock
.DS_Store
._*
Thumbs.db
desktop.ini
.fuse_hidden*
.nfs????????*
/.Trash-*/
/lost+found/
/$RECYCLE.BIN/
/System Volume Information/
"""


class Rules:
    """The default patterns, then the member's, in the syntax of `.gitignore`."""

    def __init__(self, text: str = "") -> None:
        self.text = text
        try:
            self._spec = GitIgnoreSpec.from_lines((DEFAULTS + fold(text)).splitlines())
        except ValueError as error:
            raise BadInputError(str(error)) from None
        self.leaves_out = functools.lru_cache(1 << 19)(self._leaves_out)

    def reread(self, folder: Path) -> "Rules":
        """This same object, unless the member's list has changed."""
        path = folder / IGNORE_FILE
        text = read_text(path) if path.is_file() else ""
        return self if text == self.text else Rules(text)

    def _leaves_out(self, path: str, is_directory: bool) -> bool:
        return name_of(path).lower() == OWN_FOLDER or self._spec.match_file(path + "/" * is_directory)
