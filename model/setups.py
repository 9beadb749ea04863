"""The groups to search. Two slots with a quorum of two keep what matters of 7 and 4 of ten: an overlap of one."""

from model.state import Setup

_PAIR = Setup(slots=2, write=2, servers=3, councils=((0, 1, 2),), least_majority=2, outvoted=1)
_APART = _PAIR._replace(servers=4, councils=((3,),), least_majority=1, outvoted=0)
"""With a council of one that holds no slot, there is room for more happening to the holders."""
_THREE = Setup(slots=3, write=2, servers=4, councils=((0, 1, 2),), least_majority=2, outvoted=1)

SMALL = {
    "restarts": _PAIR._replace(servers=2, councils=((0, 1),), joins=2, rollbacks=1, restarts=1),
    "empty disks": _PAIR._replace(servers=2, councils=((0, 1),), joins=2, wipes=2),
    "power cut": _PAIR._replace(servers=2, councils=((0, 1),), joins=2, rollbacks=1, power_cuts=1),
    "current disks": _PAIR._replace(joins=2, rollbacks=1, power_cuts=1, key_notes=True, bystanders=1),
    "new grid": _PAIR._replace(servers=2, councils=((0, 1),), joins=3, rollbacks=1, running=False),
    "two joins": _APART._replace(joins=2),
    "early stand-ins": _APART._replace(joins=2, early=True, key_notes=True),
    "three slots": _THREE._replace(joins=1, rollbacks=1),
    "stand-in": _PAIR._replace(joins=1, rollbacks=1, polls=1, gossips=1),
    "renewal": _APART._replace(joins=1, renewals=1),
    "one round": _PAIR._replace(joins=1, rollbacks=1, polls=1, hasty=True),
    "handover": _APART._replace(servers=5, councils=((3,), (4,)), bystanders=2, joins=1, handovers=1),
}

LARGER = {
    "two joins, old disk": _PAIR._replace(joins=2, rollbacks=1),
    "two joins in one round": _PAIR._replace(joins=2, hasty=True),
    "three joins": _APART._replace(servers=3, councils=((2,),), joins=3),
    "three early joins": _APART._replace(servers=3, councils=((2,),), joins=3, early=True, key_notes=True),
    "early, old disk": _PAIR._replace(joins=1, rollbacks=1, restarts=1, early=True, key_notes=True),
}

_TEN = Setup(
    10, 7, 10, (tuple(range(10)),), least_majority=7, outvoted=3, rollbacks=2, wipes=1, power_cuts=2, hasty=True
)

FULL = {
    "10 servers": _TEN,
    "10 servers, new": _TEN._replace(running=False, rollbacks=3, wipes=0),
    "10 servers, key notes": _TEN._replace(key_notes=True),
    "14 servers, key notes": _TEN._replace(servers=14, councils=(tuple(range(14)),), key_notes=True),
    "14 servers": _TEN._replace(servers=14, councils=(tuple(range(14)),)),
    "21 servers, early": _TEN._replace(servers=21, councils=(tuple(range(21)),), key_notes=True, early=True),
    "21 servers": _TEN._replace(servers=21, councils=(tuple(range(21)),)),
    "growing": _TEN._replace(servers=31, councils=(tuple(range(10)), tuple(range(5, 26)), tuple(range(10, 31)))),
}
