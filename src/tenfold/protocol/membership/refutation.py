"""When a server may drop a doubt: a version that it adopted without a share, and that may never have been saved.

A saved version was acknowledged by seven of the ten holders. So ask the ten whether they ever had it. It is refuted if

- seven never had it. Three liars and three that missed the save make only six; or
- four never had it, and so many others have lost their disks that fewer than three shares can be left. Four denials
  show that it was not saved unless one is a lie, and waiting could not bring it back.

A holder that took over its slot with the doubt, or in debt, cannot speak for the server before it. It has kept the
*configuration* of that moment, which is the ten holders, and this *jury* is asked in the same way. If its answers
refute the version, the holder counts as one that never had it. So every such takeover must be remembered: a gap would
leave that tenure without a denial for good, and with it all that followed.

Slots may change hands without end, so a server merges its oldest takeovers of each slot. A merged jury counts every
server that fails to deny the version in any of its configurations, and so refutes it only if each of them would.

A save is never refuted without a lie: in the first configuration after it, none of the seven that acknowledged it says
"never", and so their successors do not count as saying it either. Merged juries can wait for each other in a circle,
though no configuration waits for a later one. So a jury refutes the version unless answers lead to an objection.
"""

from collections.abc import Container, Mapping
from typing import NamedTuple

from tenfold.format.chunks import NEEDED_SHARES, TOTAL_SHARES
from tenfold.protocol.file.reading import READ_QUORUM, WRITE_QUORUM
from tenfold.protocol.wire.group_messages import (
    MAX_JURORS,
    MAX_TAKEOVERS,
    Configuration,
    History,
    Juror,
    Jury,
    Past,
    Spell,
    Takeover,
)

Heard = Mapping[bytes, History]
"""The answers of servers that knew of the asker's bid, and so can no longer complete a save with its predecessor."""

_Testimony = tuple[Past, set[int]]
"""What a juror says, and the numbers of the juries that must refute the version before that counts."""

_HUNG = Jury((), 0)
"""In place of a jury that is too large to tell. It refutes nothing."""


class Lineage(NamedTuple):
    """Every takeover of one server, from the first at which it could not deny a version."""

    takeovers: tuple[Takeover, ...] = ()
    spells: tuple[Spell, ...] = ()

    def after(self, new: Takeover) -> "Lineage":
        """It keeps fewer than `MAX_TAKEOVERS` apart. So many mean that release 0.5.0 has dropped some, and stay so."""
        takeovers = tuple(dict.fromkeys((*self.takeovers, new)))
        if len(takeovers) < MAX_TAKEOVERS:
            return Lineage(takeovers, self.spells)
        oldest, spells = _spell_of(takeovers[0]), {spell.slot: spell for spell in self.spells}
        spells[oldest.slot] = _merged(spells.get(oldest.slot, oldest), oldest)
        return Lineage(takeovers[1:], tuple(spells.values()))

    def history(self, stamp: int, past: Past) -> History:
        """The answer of a server that has had no share since the first takeover. `past` is for the time before."""
        if len(self.takeovers) == MAX_TAKEOVERS:
            return History(stamp, Past.MAYBE)
        return History(stamp, Past.MAYBE if self.spells else past, self.takeovers, self.spells, past)


class _Trial:
    """The jury of the present holders, which is number 0, and each earlier one that the answers so far lead to."""

    def __init__(self, holders: Configuration, heard: Heard, gone: Container[bytes]) -> None:
        self.juries = [_jury_of(holders)]
        self.testimony: dict[Juror, _Testimony] = {}
        self._heard, self._gone = heard, gone
        self._spells = {key: (*told.spells, *map(_spell_of, told.takeovers)) for key, told in heard.items()}
        self._numbers: dict[tuple[bytes, int], int] = {}
        for jury in self.juries:
            self.testimony |= {juror: self._hear(juror) for juror in jury.jurors if juror not in self.testimony}

    def _hear(self, juror: Juror) -> _Testimony:
        if not (told := self._heard.get(juror.server)):
            return Past.LOST if juror.server in self._gone else Past.MAYBE, set()
        past, needed = told.before if told.spells else told.past, set()
        for at, spell in enumerate(self._spells[juror.server]):
            if spell.slot == juror.slot and spell.first <= juror.last and juror.first <= spell.last:
                past = Past.NEVER if spell.first <= juror.first else past
                needed.add(number := self._numbers.setdefault((juror.server, at), len(self.juries)))
                if number == len(self.juries):
                    self.juries.append(spell.jury)
        return past, needed

    def by_server(self, jury: Jury) -> list[_Testimony]:
        """The worst that each says in any of its tenures. A liar's jury may name it hundreds of times."""
        worst: dict[bytes, _Testimony] = {}
        for juror in jury.jurors:
            past, needed = self.testimony[juror]
            other, also_needed = worst.get(juror.server, (past, needed))
            worst[juror.server] = max(past, other), needed | also_needed
        return list(worst.values())


def _refutes(jury: Jury, said: list[_Testimony], refuting: set[int]) -> bool:
    pasts = [past if needed <= refuting else Past.MAYBE for past, needed in said]
    lost = pasts.count(Past.LOST)
    never = jury.size - lost - pasts.count(Past.MAYBE)
    return never >= WRITE_QUORUM or (never >= READ_QUORUM and TOTAL_SHARES - never - lost < NEEDED_SHARES)


def is_refuted(holders: Configuration, heard: Heard, gone: Container[bytes]) -> bool:
    """Whether the version was not saved before the asker joined. Servers that are `gone` have lost their disks."""
    trial = _Trial(holders, heard, gone)
    said, refuting = [trial.by_server(jury) for jury in trial.juries], set(range(len(trial.juries)))
    while objecting := {number for number in refuting if not _refutes(trial.juries[number], said[number], refuting)}:
        if 0 in objecting:
            return False
        refuting -= objecting
    return True


def to_ask(holders: Configuration, heard: Heard) -> list[bytes]:
    """The present holders, and the earlier ones that the answers so far lead to."""
    return list(dict.fromkeys(juror.server for juror in _Trial(holders, heard, ()).testimony))


def _jury_of(holders: Configuration) -> Jury:
    jurors = tuple(Juror(slot, key, tenure, tenure) for slot, (tenure, key) in enumerate(holders))
    return Jury(jurors, len({juror.server for juror in jurors}))


def _spell_of(takeover: Takeover) -> Spell:
    return Spell(takeover.slot, takeover.tenure, takeover.tenure, _jury_of(takeover.holders))


def _merged(one: Spell, other: Spell) -> Spell:
    tenures: dict[tuple[int, bytes], list[int]] = {}
    for juror in *one.jury.jurors, *other.jury.jurors:
        tenures.setdefault((juror.slot, juror.server), []).extend((juror.first, juror.last))
    jurors = tuple(Juror(*place, min(ends), max(ends)) for place, ends in tenures.items())
    jury = Jury(jurors, min(one.jury.size, other.jury.size)) if len(jurors) <= MAX_JURORS else _HUNG
    return Spell(one.slot, min(one.first, other.first), max(one.last, other.last), jury)
