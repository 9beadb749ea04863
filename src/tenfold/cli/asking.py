"""Asking the person at the terminal."""

import sys


def agrees(question: str) -> bool:
    """Either answer has a price, so a bare Enter is neither. The end of the input is a no."""
    while True:
        print(f"{question} [yes/no] ", end="", file=sys.stderr, flush=True)
        line = sys.stdin.readline().casefold()
        if not line or line.strip() in ("y", "yes", "n", "no"):
            return "y" in line
