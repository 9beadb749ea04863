"""How a writer learns whether a version that it never saw confirmed is an ancestor of the file's current one.

Each attempt to save draws a random *tag* as it is signed, so no copy of the device has the same. A header lists its own
tag and those of its recent ancestors, each with a *mark* that tells its age: about the time of day, and above every
earlier mark. A writer takes out its own earlier tags once it no longer needs them, so a file that one device edits
has one entry.

One fast clock makes every mark look old. So an entry is forgotten only if a later one, the *milestone*, is old too. The
first mark of a fast clock must itself grow old before those just under it can go. While a list is long, a writer
therefore leaves one of its own tags in now and then.

A writer makes its list in these steps:

1. Its mark is the highest of its sequence number, its clock in microseconds capped at 2**52, and one more than any mark
   in the base's editors.
2. It copies the base's editors and `forgotten`. It leaves out the tags that it *replaces*: its own earlier ones, except
   those of other edits that still wait for their outcome.
3. It drops the entry with the lowest mark, and raises `forgotten` to that mark, while there are 256, or while there are
   more than 12 and the lowest is at least 30 s below a mark of the base that is at least 120 s below its own. If 13 to
   254 are left, it puts the base's own tag back, provided that its mark is at least 30 s above them all.
4. It adds its tag with its mark.

A version that combines appends also leaves out the tags that the offers replace, makes room for the offers in step 3,
and lists each with the mark that its device chose. The writer's mark is raised above them all.

A new or revived file has no base. It lists the tags that it replaces, each with the mark 0. A revived file's
`forgotten` is one below its own number.
"""

from collections.abc import Collection, Mapping

from tenfold.format.statements import MAX_EDITORS, Header
from tenfold.protocol.file.numbers import clock_number
from tenfold.protocol.file.twins import tag_of

ALWAYS_KEPT = 12
RECENT_US = 120_000_000
_SLACK_US = RECENT_US // 4


def next_editors(
    base: Header | None,
    tag: bytes,
    replaced: Collection[bytes],
    sequence: int,
    wall_us: int,
    offers: Mapping[bytes, int] = {},
) -> tuple[dict[bytes, int], int]:
    """The `editors` and `forgotten` of a version that is built on `base`, and needs none of the `replaced` tags.

    With no base it lists them instead, so that a second try at creating a file is no twin of the first.
    `offers` has the tags and marks of other devices' appends in the version: see `offers.py`.
    """
    editors, forgotten = (base.editors, base.forgotten) if base else (dict.fromkeys(replaced, 0), 0)
    mark = max(sequence, clock_number(wall_us), max(editors.values(), default=0) + 1)
    listed = editors
    if base:
        editors = {other: number for other, number in listed.items() if other not in replaced}
    if len(editors) > ALWAYS_KEPT:
        room = MAX_EDITORS - len(offers)
        milestone = max((number for number in listed.values() if number <= mark - RECENT_US), default=_SLACK_US)
        for other, number in sorted(editors.items(), key=lambda entry: entry[1]):
            if len(editors) <= ALWAYS_KEPT or (len(editors) < room and number > milestone - _SLACK_US):
                break
            del editors[other]
            forgotten = max(forgotten, number)
        last = max(listed, key=listed.__getitem__)
        if ALWAYS_KEPT < len(editors) < room - 1 and listed[last] >= max(editors.values()) + _SLACK_US:
            editors[last] = listed[last]
    if offers:
        editors, mark = {**editors, **offers}, max(mark, max(offers.values()) + 1)
    return editors | {tag: mark}, forgotten


def can_mark_freshly(idle_us: int) -> bool:
    """Whether a mark made now is sure to be above all that others' saves have made the file forget meanwhile.

    Their clocks may be ahead. If it were not, no header could show what became of the version.
    """
    return idle_us <= RECENT_US - _SLACK_US


def is_only_save(base: Header | None, newer: Header) -> bool:
    """Whether `newer` contains no batch of edits, besides its own, that its ancestor `base` does not."""
    others = newer.editors.keys() - {tag_of(newer)}
    return not others if not base else newer.forgotten == base.forgotten and others <= base.editors.keys()
