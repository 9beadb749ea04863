"""Taking caps back, by moving a file or a tree to fresh keys.

`unsharing.py` has the steps, and `sealing.py` keeps the finished part of a tree apart. `relinking.py` keeps links
working, `outward_links.py` finds those that cannot be taken back, and `ancestry.py` records what a directory was made
from.
"""
