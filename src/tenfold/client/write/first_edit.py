"""An edit with `once` that is numbered 1, and has to make sure that it reaches the right file.

Any other number is refused by a wrong file, which lacks the one before it. Number 1 would be applied, and so would its
repeat in the right file. That can happen only where a name passes from one file to another while both live on: the old
one has a hard link, or has been moved aside. If it ends instead, its last save orders the edit and the rename.

- Whoever relies on a file having no count *fences* it: they save it with a new random `FENCE`, unless it has one. A
  rename does so after it has read the row or the pointer that it changes, and before it saves that.
- An edit numbered 1 first saves the row that led it to the file, if that still does, and at a fence the pointer too. It
  is then applied only under that same fence.

So either the rename starts again and finds the count, or the edit finds the rename.
`model/renames.py` checks this.
"""

from typing import Protocol

from tenfold.client.write.draft import Draft
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag

FENCE_BYTES = 8


class Origin(Protocol):
    """The name by which a file was opened. See `directory/renames/origin.py`."""

    async def confirm(self, caps: set[Cap], program: str, *, is_fenced: bool) -> None: ...


class Unconfirmed(Exception):
    """Nothing was applied. No caller of `File` sees this."""

    def __init__(self, program: str, fence: bytes) -> None:
        self.program, self.fence = program, fence


class FirstEdit:
    def __init__(self, origin: Origin | None) -> None:
        self.fence = None if origin else b""
        """The one that it has confirmed its way under. None until it has saved the row of its name."""

    def check(self, program: str, draft: Draft) -> None:
        fence = draft.sections.get(Tag.FENCE, b"")
        if self.fence is None or fence not in (b"", self.fence):
            raise Unconfirmed(program, fence)
