"""The trash, from which a removed name can be restored for 30 days. Each directory has its own.

- In: `trashed.py` says how a removed name is written down, and `filing.py` moves it to the trash.
- Back: `listing.py` and `restoring.py`. `missing_trash.py` tells an empty trash from a lost one.
- Out: `expiring.py` after 30 days, `giving_way.py` sooner, and `emptying.py` on request.
  `discarding.py` deletes for them. `member_trash.py` does these for all that a member can reach.
- `fingerprints.py` and `unchanged.py` spare whatever has been saved to since it was removed.
"""
