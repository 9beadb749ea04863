"""Hints of where to look. They save time, and no answer is taken from them.

`change_log.py` tells synced folders what has changed, and `hinting.py` writes to it. `guesses.py` remembers where names
led.
"""
