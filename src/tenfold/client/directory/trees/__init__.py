"""Questions about a whole tree of directories.

`walking.py` finds all that is in it, `belongings.py` every file that it depends on, and `nesting.py` whether one
directory lies inside another.
"""
