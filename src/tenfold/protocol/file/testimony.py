"""The votes against a version: rule 5 of `vouching.py`. `model/holding.py` and `model/midnights.py` check it.

A holder that was away lists a version for midnights that it never saw, so what the others had instead counts too.

- A server *denies* a version from the midnight at which it had only later ones.
- A version is *outlived* from the midnight at which seven had one and the same later version, and four denied it.

Four of those seven are honest, so the later version came before any thief's, and is held itself. Three liars could
otherwise erase a version for the sake of one that only they have. One of the four is honest too. Without that, a save
that lay on all ten and was then refused would erase the version beneath it.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping
from itertools import accumulate

from tenfold.format.statements import MAX_SEQUENCE, Version
from tenfold.protocol.file.holding import NO_NIGHTS, Nights
from tenfold.protocol.file.quorums import LIARS, WRITE_QUORUM

NEVER = 1 << 32
"""Later than any midnight that an honest server lists."""

Listing = Mapping[Version, Nights]
"""All that one server lists."""


class _Spans:
    """Answers in logarithmic time, since each liar can list thousands of versions, and each is asked about."""

    def __init__(self, listed: Listing) -> None:
        spans = sorted((one, nights) for one, nights in listed.items() if 0 < nights.first <= nights.last)
        self.spans = dict(spans)
        self._versions = list(self.spans)
        self._ends = list(accumulate((nights.last + 1 for _, nights in spans), max, initial=0))
        self._firsts = list(accumulate((nights.first for _, nights in reversed(spans)), min, initial=NEVER))[::-1]

    def only_later_from(self, version: Version) -> int:
        at = bisect_right(self._versions, version)
        return max(self._ends[at], self._firsts[at])

    def later_from(self, version: Version) -> int:
        return self._firsts[bisect_right(self._versions, version)]


class Testimony:
    """What some servers list of one file.

    With `whole`, only those versions can outlive another. A holder frees a copy only for the sake of one that it has
    all of, since the copy may have chunks that the later version lacks.
    """

    def __init__(self, lists: Iterable[Listing], whole: Container[Version] | None = None) -> None:
        self._lists = list(map(_Spans, lists))
        firsts = defaultdict[Version, list[int]](list)
        self._numbers = defaultdict[bytes, Counter[int]](Counter)
        for listed in self._lists:
            for version, nights in listed.spans.items():
                firsts[version].append(nights.first)
            for version_id, sequence in {one.id: one.sequence for one in listed.spans}.items():
                self._numbers[version_id][sequence] += 1
        on_seven = (one for one in firsts if len(firsts[one]) >= WRITE_QUORUM and (whole is None or one in whole))
        self._on_seven = _Spans({one: Nights(sorted(firsts[one])[WRITE_QUORUM - 1], NEVER) for one in on_seven})

    def numbered(self, version_id: bytes) -> Version:
        """With the number that four give it. Failing that the highest, so that no lie makes it seem outlived."""
        numbers = self._numbers.get(version_id, Counter())
        agreed = [sequence for sequence, count in numbers.items() if count > LIARS]
        return Version(max(agreed or numbers, default=MAX_SEQUENCE), version_id)

    def denials(self, version: Version, night: int) -> int:
        return sum(listed.only_later_from(version) <= night for listed in self._lists)

    def had(self, version: Version, night: int) -> int:
        """How many servers list it for that midnight."""
        return sum(listed.spans.get(version, NO_NIGHTS).covers(night) for listed in self._lists)

    def outlived_from(self, version: Version) -> int:
        if (night := self._on_seven.later_from(version)) >= NEVER:
            return NEVER
        return max(night, sorted(listed.only_later_from(version) for listed in self._lists)[LIARS])

    def until_outlived(self, version: Version, nights: Nights) -> Nights:
        """Those of the midnights at which it was not outlived. A hold that saw no midnight stays as it is."""
        if nights.first > nights.last or (night := self.outlived_from(version)) > nights.last or night >= NEVER:
            return nights
        return Nights(nights.first, night - 1) if nights.first < night else NO_NIGHTS
