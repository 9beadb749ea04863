"""Renaming within one directory, above all over a file, which is how editors save.

`pointers.py` has the theory, `renaming.py` the rules, and `pointing.py` carries them out. `asides.py` and `origin.py`
remember which name a file came from.
"""
