"""Removing names, and freeing what has lost its last one. What is kept for a while goes to `trash/`.

`unlinking.py` decides which it is, helped by `births.py`. `closing.py` removes an empty directory. `removing.py` frees
files and trees, and `freeing.py` is the chore that calls it.
"""
