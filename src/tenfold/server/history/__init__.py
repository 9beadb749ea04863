"""Keeping, serving and repairing earlier versions. `protocol/file/keeping.py` has the rules, and `undo.py` the form."""
