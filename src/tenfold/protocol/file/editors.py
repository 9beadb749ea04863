"""How a session learns whether a version that it never saw confirmed is an ancestor of the file's current one.

Each header lists the sessions that recently wrote its ancestors, each with the *mark* of its last version. A mark is
about the time of day, and usually just the version's number. But under a standing claim the number may be days old, and
an entry with such a mark would be dropped at once. Such a version has an entry for its own session, with a fresh mark.
"""

from tenfold.format.statements import MAX_EDITORS, Header
from tenfold.protocol.file.numbers import clock_number

ALWAYS_KEPT = 12
RECENT_US = 120_000_000
_FRESH_US = RECENT_US // 4


def next_mark(base: Header | None, sequence: int, last_mark: int, wall_us: int) -> int:
    """Above all of the session's own, so that it names one version."""
    if not base:
        return max(sequence, last_mark + 1)
    mark = max(sequence, last_mark + 1, *[other + 1 for other in base.editors.values()])
    return clock_number(wall_us) if clock_number(wall_us) > mark + _FRESH_US else mark


def can_mark_freshly(base: Header, idle_us: int, wall_us: int) -> bool:
    """Whether a mark made now would be as high as those of others who have saved meanwhile.

    If not, as when the file's numbers are ahead of the clock, no header might show what became of the version.
    """
    return max(0, clock_number(wall_us) - last_by(base, base.session)) >= idle_us - (RECENT_US - _FRESH_US)


def next_editors(base: Header | None, session: bytes, sequence: int, mark: int) -> tuple[dict[bytes, int], int]:
    """The `editors` and `forgotten` of a version that `session` builds on `base`."""
    editors, forgotten = ({base.session: base.sequence} | base.editors, base.forgotten) if base else ({}, 0)
    editors.pop(session, None)
    own = {session: mark} if mark != sequence else {}
    if len(editors) > ALWAYS_KEPT:
        for editor, number in sorted(editors.items(), key=lambda entry: entry[1]):
            if len(editors) <= ALWAYS_KEPT or (len(editors) + len(own) <= MAX_EDITORS and number > mark - RECENT_US):
                break
            del editors[editor]
            forgotten = max(forgotten, number)
    return editors | own, forgotten


def last_by(header: Header, session: bytes) -> int:
    """The mark of the session's newest version among this one and its ancestors.

    0 means none above `header.forgotten`; below that the header proves nothing.
    """
    return header.editors.get(session, header.sequence if header.session == session else 0)
