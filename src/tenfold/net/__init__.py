"""Framed, authenticated connections, and the surroundings that a simulation replaces."""
