"""Moving a name from one directory to another. Within one directory it is a rename: see `renames/`.

`moving.py` has the steps, and `tickets.py` the keys of the files that decide them. `replacing.py` keeps what a forced
move replaces. `leaving.py` says whether a move leaves a share, and `copying_out.py` then gives it fresh keys.
"""
