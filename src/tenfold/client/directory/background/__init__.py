"""Finishing what was begun in a directory, by this session or by one that died.

`upkeep.py` sees what is left to do, `chores.py` runs it in the background, and `holder.py` is what a chore may ask of
its directory. `contested.py` keeps the files that only a conflict names.
"""
