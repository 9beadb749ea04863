"""A storage server: request handling, and the jobs that keep its shares current.

Besides its shares, a server keeps these meta values in the store. Those whose keys start with a zero byte are the
store's own.

- `roster`, `moves`: the newest signed roster, and servers' signed changes of address.
- `owner`: the server's key, since no other may use the folder.
- `original`, `leaving`: marks that this is the disk that the server was set up with, and that it is handing over.
- `view/` and a group: compressed with zlib, the view, the last slot for which this disk caught up, former holders, what
  the disk is known to have kept, since which era, the last era in which it held a slot, any debt, and whether a
  successor has caught up.
- `doubt/`, an index and a version's id: whether a lost disk may have had it, the ten holders at each takeover, and its
  age in hours.
- `progress`, `progress/neighbours`: the run and its count of changes to views, and what the fellow holders have signed
  of theirs. These show up an old folder.
- `left/` and a key: that server has said that it has handed everything over.
- `absences`: when fellow holders fell silent, for `tenfold status`.
- `repair/`: the share numbers held in each group, since when a stand-in has waited, versions that their writers coded
  wrongly, and the scrubber's place.
- 0 and `lost/`, `torn/` or `plot/`: a lost file, a dropped frame of the log that the server has yet to allow for, and a
  `Plot` by its first index.
- 0 and `log`: the ending of the names of a log on another disk, which is the start of the server's key and a random
  number.
- 0 and `suspect`: a row has rotted, so the next start reads them all.

Beside its keys, `disk.json` has the data folder's mount point and file system id at the last start, and whether the
volunteer has accepted a new one. The folder `progress/` there has these files:

- `progress`: the last change to a file and to a view, and the same for a folder that has gone missing.
- `notes` and `log-*`: the store's notes, and its log if that lies here.
- `view-` and a group: two mirrors of the view as it was when a holder, a council or the era last changed. An emptied
  server starts from it.
- `substitute`: the groups that the server has joined on other folders since one went missing.
- `enrolments` and `inherited-TERM`: members' own keys, and the members that a new keeper has inherited.
- `audits-*`: the notes of audits, from which the `complaints` of `tenfold server status --json` follow.

All but `disk.json` are MessagePack. In `progress/`, every item but the store's follows its length and a CRC-32 of both,
in four little-endian bytes each. Removing `progress/` from a cleanly stopped server is safe: the disk is then neither
old nor current, and needs seven sources or four witnesses once.
"""
