"""Sharing with named people. Servers take no part in it.

Each person has a *grant*: a small file that lists the caps which one member gives them. Only that member can write it,
and its read cap is the code. So after a removal, which moves a share to fresh keys, the others find those by
themselves.

| Module | Job |
|---|---|
| `records.py` | The three kinds of files, which docs/format.md specifies |
| `rules.py` | What each command does to the list of people, and what follows for the grants. Pure |
| `reach.py` | Who can reach a place, and where a share lives |
| `giving.py` | The owner's steps, and why they can be cut off anywhere |
| `receiving.py` | Accepting a code, and keeping aliases up to date |
| `reviving.py`, `after_theft.py` | What becomes of the lists and grants after lost disks, and after a theft |
| `shares.py` | `Grid.shares`, which front ends call |
"""
