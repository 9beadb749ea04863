"""How a session learns whether a version that it never saw confirmed is an ancestor of the file's current one.

Each header lists the other sessions that recently wrote its ancestors, with the last number that each used.
"""

from tenfold.format.statements import MAX_EDITORS, Header

ALWAYS_KEPT = 12
RECENT_US = 120_000_000
STANDING_US = RECENT_US * 3 // 4
"""A session that has not seen its version current for this long claims afresh. Others may have saved since and been
forgotten, and then no header could show what became of an attempt under the old number."""


def next_editors(base: Header, session: bytes, sequence: int) -> tuple[dict[bytes, int], int]:
    """The `editors` and `forgotten` of a version that `session` builds on `base`."""
    editors = base.editors | {base.session: base.sequence}
    editors.pop(session, None)
    forgotten = base.forgotten
    if len(editors) > ALWAYS_KEPT:
        for editor, number in sorted(editors.items(), key=lambda entry: entry[1]):
            if len(editors) <= ALWAYS_KEPT or (len(editors) <= MAX_EDITORS and number > sequence - RECENT_US):
                break
            del editors[editor]
            forgotten = max(forgotten, number)
    return editors, forgotten


def last_by(header: Header, session: bytes) -> int:
    """The number of the session's newest version among this one and its ancestors.

    0 means none above `header.forgotten`; below that the header proves nothing.
    """
    return header.sequence if header.session == session else header.editors.get(session, 0)
