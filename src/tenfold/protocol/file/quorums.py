"""How many of a file's ten holders make a save, may lie, and make a read, and how far a claim reaches."""

from tenfold.format.chunks import TOTAL_SHARES

WRITE_QUORUM = 7
LIARS = TOTAL_SHARES - WRITE_QUORUM
"""How many of a file's holders may lie, refuse or be away without harm. One more can block a save."""
READ_QUORUM = LIARS + 1
PROMISED = 16
"""How many numbers above a claim or a saved version its session may use, each on the one before."""
