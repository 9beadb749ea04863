# A colleague could move any amount of holds onto a member

**Seen.** By reading `server/history/ceiling.py`, and then in the simulator. With write caps of eight files, a colleague left 5.3 MB held under a member's ceiling of 1.5 MB, and none under their own. Nothing bounded it.

**Cause.** All of a file's holds are charged by the deed of its newest held version, and anyone can copy a deed from the file's header. The colleague uploads under their own deed, and then cuts the file short under the member's.
Cutting short was never refused. A version without history or a signed day is held even on the day of its save, so each round took a minute.

**Cure.** A save under another deed needs room under that owner's ceiling for all of the file's holds, even if it cuts the file short. Deletions still pass, since they are never held.
Charging each version to its own owner would be more exact, but a file's card has room for one owner.

**Still open.** Holds move when the file is settled, up to a minute later. A burst can therefore pass the member's ceiling by what fits under the colleague's. This is from reading the code.
