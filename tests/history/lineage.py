"""Whether one file's calls can be explained by a single line of versions.

Each confirmed edit names a version that contains it. In order, those versions and the ones that watches gave are
*checkpoints*. From one checkpoint to the next the file takes every edit confirmed there, and perhaps others that had
begun: ones confirmed later, and ones whose outcome nobody knows. Never one that failed, and never one twice. The
search keeps every state that is still possible, and the sizes, offsets and bytes that callers saw rule states out.

A read shows a checkpoint that is no older than the last one confirmed before it began. On top it may show edits that
were under way, even ones that later fail. A session tries its next edit on its own last version without asking for
a newer one, so such an edit may lack those that others had confirmed since. No confirmed version may.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Container
from typing import NamedTuple

from tests.history.record import EDITS, NO_VERSION, READS, Outcome, Violation, digest_of, short, updated

MAX_STATES = 200_000
IMPOSSIBLE = object()
NOT_APPLIED = (Outcome.FAILED, Outcome.CONFLICT, Outcome.ABSENT)


def apply(content, edit):
    """A deleted file's content is None."""
    if content is None or (edit.if_digest and edit.if_digest != digest_of(content)):
        return IMPOSSIBLE
    match edit.kind:
        case "write" if edit.data:
            return (
                content[: edit.offset].ljust(edit.offset, b"\0") + edit.data + content[edit.offset + len(edit.data) :]
            )
        case "write" | "append":
            return content + edit.data
        case "truncate":
            return content[: edit.offset].ljust(edit.offset, b"\0")
        case "replace":
            return edit.data
        case "update":
            return updated(content, edit.data)
    return None


def precedes(first, second):
    """Whether `first` cannot be applied after `second`."""
    if first.session == second.session:
        return first.start_s < second.start_s
    return first.end_s < second.start_s and first.outcome is not Outcome.CANCELLED


def shows(read, content):
    if content is None or read.outcome is Outcome.ABSENT:
        return content is None and read.outcome is Outcome.ABSENT
    if read.size not in (None, len(content)):
        return False
    stop = None if read.length is None else read.offset + read.length
    return read.digest is None or read.digest == digest_of(content[read.offset : stop])


class Leeway(NamedTuple):
    """Limits that make a search quick. One that finds an order within them has found a true one."""

    guesses: float = math.inf
    """How many edits a checkpoint may take that it does not itself confirm."""
    sizes: Container[int] | None = None
    """The sizes of all versions. One version has the edits of one session, so only at these may another take over."""


def extensions(content, waiting, usable, leeway, certain=(), author=None):
    """Every (content, edits still waiting) that usable edits lead to.

    The `certain` ones are no guesses, and nor is an append at the offset that it gave.
    Given the session that signed `content`, an edit straight after its own session's may miss others' confirmed ones.
    """
    states = [(content, waiting, leeway.guesses, author, frozenset(), None)]
    seen = set(states)
    for content, waiting, guesses, author, missed, unfinished in states:
        if not unfinished:
            yield content, waiting
        for edit in waiting:
            is_sure = edit in certain or edit.landed == len(content or b"")
            if not (usable(edit) and (guesses or is_sure) and unfinished in (None, edit.session)):
                continue
            if not author and edit.version and edit.landed not in (None, len(content or b"")):
                continue
            passed = [other for other in (*waiting, *missed) if precedes(other, edit)]
            confirmed = [other for other in passed if other.outcome is Outcome.DONE]
            if any(edit.session != author or other.session == author for other in confirmed):
                continue
            if (after := apply(content, edit)) is IMPOSSIBLE:
                continue
            state = (
                after,
                waiting.difference(passed, [edit]),
                guesses - (not is_sure),
                author and edit.session,
                missed.union(confirmed),
                edit.session if leeway.sizes and len(after or b"") not in leeway.sizes else None,
            )
            if state not in seen:
                seen.add(state)
                states.append(state)
        if len(states) > MAX_STATES:
            raise OverflowError("too many edits at once to check")


class Checkpoint:
    def __init__(self, version, calls):
        """`calls` are those that showed the version to be saved: edits, watches, or the creation."""
        self.version = version
        self.edits = frozenset(call for call in calls if call.kind in EDITS)
        self.author = next((call.session for call in calls if call.kind != "watch"), "unknown")
        self.sizes = {call.size for call in calls if call.version}
        self.confirmed_s = min((call.end_s for call in calls if call.version), default=-math.inf)
        self.signed_after_s = max((edit.start_s for edit in self.edits), default=self.confirmed_s)
        self.first_chance = []
        self.last_chance = set()
        """The reads that this is the first, and the last, checkpoint to be able to explain."""

    def fits(self, content):
        return self.sizes <= {len(content or b"")}


def check_lineage(calls, sizes=None, contested=()):
    """A read may show a higher twin in place of a `contested` version, which liars can bring about."""
    created = next(call for call in calls if call.kind == "create")
    edits = sorted((call for call in calls if call.kind in EDITS), key=lambda call: call.start_s)
    by_version = defaultdict(list)
    by_version[NO_VERSION].append(created)
    for call in (*edits, *(call for call in calls if call.kind == "watch")):
        if call.outcome is Outcome.DONE:
            by_version[call.version].append(call)
    checkpoints = [Checkpoint(*item) for item in sorted(by_version.items())]
    # From each checkpoint on, the earliest confirmation; and up to each, the latest start.
    confirmed = [*itertools.accumulate((point.confirmed_s for point in reversed(checkpoints)), min)][::-1]
    signed = [*itertools.accumulate((point.signed_after_s for point in checkpoints), max)]
    versions = [point.version for point in checkpoints]
    for call in calls:
        oldest = bisect.bisect_left(confirmed, call.start_s) - 1
        if call.version and call.version < versions[oldest]:
            check = "stale read" if call.kind in READS else "save below a saved version"
            yield Violation(check, f"{call} although {short(versions[oldest])} was confirmed before")
            return
        if call.outcome is Outcome.ABSENT or (call.kind in READS and call.outcome is Outcome.DONE):
            newest = max(oldest, bisect.bisect_left(signed, call.end_s) - 1)
            if call.version:
                oldest = newest = bisect.bisect_right(versions, call.version) - 1
            while versions[oldest] in contested and versions[oldest] != call.version:
                oldest -= 1
            checkpoints[oldest].first_chance.append(call)
            checkpoints[newest].last_chance.add(call)
    # Most histories are explained with little leeway. Only a search without limits can refuse one.
    tries = [Leeway(1), Leeway(2), *([Leeway(sizes=sizes)] if sizes else []), Leeway(3), Leeway(4)]
    if all(any(_search(created.data, edits, checkpoints, leeway)) for leeway in tries):
        yield from _search(created.data, edits, checkpoints, Leeway())


def _search(content, edits, checkpoints, leeway):
    states = {(content, frozenset(), frozenset())}
    begun = 0
    starts = [edit.start_s for edit in edits]
    for point in checkpoints:
        stop = max(begun, bisect.bisect_left(starts, point.confirmed_s))
        new, begun = edits[begun:stop], stop
        states = {
            (after, left, unexplained.union(point.first_chance))
            for content, waiting, unexplained in states
            for after, left in extensions(content, waiting.union(new), _may_be_in(point), leeway, point.edits)
            if left.isdisjoint(point.edits) and point.fits(after)
        }
        if not states:
            wanted = ", ".join(map(str, point.edits)) or f"{short(point.version)}, which a watch gave"
            yield Violation("edit not applied exactly once", f"no order of edits gives {wanted}")
            return
        unexplained_reads, survivors = set(), set()
        for content, waiting, reads in states:
            reads = frozenset(
                read for read in reads if not _explains(read, point, content, waiting, edits, begun, leeway)
            )
            if reads.isdisjoint(point.last_chance):
                survivors.add((content, waiting, reads))
            unexplained_reads |= reads & point.last_chance
        states = survivors
        if not states:
            read = max(unexplained_reads, key=lambda read: read.end_s)
            yield Violation("wrong data", f"no version since {short(point.version)} could give {read}")
            return


def _may_be_in(point):
    return lambda edit: edit.outcome not in NOT_APPLIED and edit.start_s < point.confirmed_s


def _explains(read, point, content, waiting, edits, begun, leeway):
    if read.version == point.version:
        return shows(read, content)
    later = itertools.takewhile(lambda edit: edit.start_s < read.end_s, (edits[at] for at in range(begun, len(edits))))

    def visible(edit):
        return edit.start_s < read.end_s and not (edit.outcome in NOT_APPLIED and edit.end_s < read.start_s)

    shown = extensions(content, waiting.union(later), visible, leeway, author=point.author)
    return any(shows(read, after) for after, _ in shown)
