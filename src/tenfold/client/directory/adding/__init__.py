"""Putting new files into a directory.

`arriving.py` gives one its name, `copier.py` uploads many small ones, and `resuming.py` a large one.
"""
